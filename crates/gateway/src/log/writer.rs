//! The state machine that turns queued records into acknowledged ones.
//!
//! It never waits for a node to recover. When a copy is stalled or refuses, every extent with unacknowledged
//! records is ended at its acknowledged length, and those records go first into the next.

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use weir_core::{ExtentNumber, Heat, NodeId};
use weir_host::{Backoff, Instant, Sleep};
use weir_wire::control::{Grade, Intake, Purpose};

use super::open_extent::{InFlightAppend, OpenExtent, take_unused_preallocations};
use super::openings::Openings;
use super::queue::{Destination, Entry, Need, Queue};
use super::{Log, WINDOW_SLOTS};
use crate::cell::{Lane, Node};
use crate::error::IoError;
use crate::extents::{Extents, Location, OpenError, Placed};
use crate::ownership::Ownership;

const MAX_APPEND_SLOTS: u32 = 256;
/// A volume may have this much in flight to a node whose window is full. Quiet volumes need no more, so they do not
/// queue behind the busy ones.
const MIN_WINDOW_SLOTS: u32 = 8;
/// This is the pause after an opening that was refused, or whose extent took nothing.
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(80) };
/// The timeout doubles with each extent in a row that takes nothing, up to this many times.
const MAX_DOUBLINGS: u32 = 5;
/// A node that is working through a backlog is waited for this long. Leaving sooner would only send the same
/// records to another busy node, and leave a small extent behind.
const LONGEST_WAIT: Duration = Duration::from_millis(700);
/// While openings are slow, this many more slots are asked for than are queued. A checkpoint goes ahead of queued
/// writes, and would otherwise leave the last of them waiting for a second opening.
const ROOM_FOR_A_CHECKPOINT: u32 = 32;
/// The copies that owe an answer are probed after this part of the timeout. The probe has the whole timeout, so a
/// write waits for a frozen node for the two together.
const PROBED_AFTER: f32 = 0.4;
/// While most nodes are slow to answer anything, the queue is probably in this gateway's own network, and records that
/// were sent again would only lengthen it. So a late copy is waited for this long, if all the copies are late or
/// its node is one of the slow ones.
const LONGEST_WAIT_IN_OVERLOAD: Duration = Duration::from_secs(3);
/// A copy that has been waited for this long may well be given up on.
const OPEN_REPLACEMENT_AFTER: Duration = Duration::from_millis(150);
const LOOK_AGAIN: Duration = Duration::from_millis(10);
/// However slow the controller is, no more room is opened in advance than for this long.
const LONGEST_LEAD: Duration = Duration::from_secs(2);

pub enum Event {
    Acknowledged(Acknowledgement),
    /// The controller has no room for another extent until some garbage is given back.
    WaitingForRoom,
}

/// Consecutive records that are durable on every copy, as are all before them.
pub struct Acknowledgement {
    pub first: Location,
    entry: Entry,
}

impl Acknowledgement {
    pub fn slots(&self) -> &[u8] {
        &self.entry.slots
    }

    pub fn heat(&self) -> &[Heat] {
        &self.entry.heat
    }

    /// Tells whoever submitted the records, which must be in the map by now.
    pub fn complete(mut self) {
        self.entry.complete(Ok(self.first));
    }
}

pub struct Writer {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    /// These are in log order: those that wait for acknowledgements, the one being filled, and one opened in advance.
    open_extents: VecDeque<OpenExtent>,
    in_flight: VecDeque<InFlightAppend>,
    openings: Openings,
    progressed_at: Instant,
    /// How many times appends have been abandoned since the last acknowledgement.
    failures: u32,
    /// How many openings in a row have found no room.
    refusals: u32,
    /// The nodes behind the last failure.
    blamed: Vec<NodeId>,
    timer: Option<(Instant, Sleep)>,
    events: Vec<Event>,
}

impl Writer {
    pub fn new(ownership: Rc<Ownership>, extents: Rc<Extents>, log: Rc<Log>) -> Self {
        Self {
            ownership,
            extents,
            log,
            open_extents: VecDeque::new(),
            in_flight: VecDeque::new(),
            openings: Openings::default(),
            progressed_at: Instant::default(),
            failures: 0,
            refusals: 0,
            blamed: Vec::new(),
            timer: None,
            events: Vec::new(),
        }
    }

    /// Does all that can be done now, and has the task woken when there is more. The log already counts the records
    /// that are acknowledged here as applied, so the caller must apply them before any other task runs.
    pub fn advance(&mut self, cx: &mut Context<'_>) -> Result<impl Iterator<Item = Event>, IoError> {
        let log = self.log.clone();
        log.for_writer.register(cx);
        loop {
            let now = self.ownership.host.now();
            let mut refusal = None;
            while let Some(opened) = self.openings.take_next(cx, now) {
                refusal = self.take_opened(opened, now)?;
            }
            let mut queue = log.queue.borrow_mut();
            let queue = queue.as_mut().ok_or(IoError::Closed)?;
            if let Some(intake) = refusal {
                queue.refuse(intake);
            }
            self.take_answers(cx, queue, now);
            let sent = self.send(queue, now);
            self.retire_finished(queue);
            if !(self.open_if_needed(queue, now) || sent || self.is_overdue(cx, queue)) {
                return Ok(self.events.drain(..));
            }
        }
    }

    /// Returns the intake, if the controller has answered that the cell is full.
    fn take_opened(
        &mut self,
        opened: Result<Placed, OpenError>,
        now: Instant,
    ) -> Result<Option<Intake>, IoError> {
        self.refusals = if let Err(OpenError::NoRoomYet) = opened { self.refusals + 1 } else { 0 };
        let placed = match opened {
            Ok(placed) => placed,
            Err(OpenError::NoRoomYet) => {
                self.events.push(Event::WaitingForRoom);
                return Ok(None);
            }
            Err(OpenError::Full(intake)) => return Ok(Some(intake)),
            Err(OpenError::Closed) => return Err(IoError::Closed),
        };
        // An extent that takes only upkeep must not keep writes from one that takes them too.
        self.open_extents
            .iter_mut()
            .filter(|extent| extent.grade < Grade::Overwrites)
            .for_each(OpenExtent::close);
        let is_last = self.open_extents.back().is_none_or(|last| last.number < placed.extent.number);
        assert!(is_last, "the log is replayed in the order of its extents' numbers");
        self.open_extents.push_back(OpenExtent::new(
            &placed,
            self.ownership.info.id.into(),
            &self.ownership.cell.nodes,
            now,
        ));
        Ok(None)
    }

    fn take_answers(&mut self, cx: &mut Context<'_>, queue: &mut Queue, now: Instant) {
        while let Some(Poll::Ready(answer)) = self.in_flight.front_mut().map(|append| append.poll(cx, now)) {
            if let Err(node) = answer {
                return self.abandon_appends(queue, &[node]);
            }
            let InFlightAppend { entry, at, sent_at, longest_at_node, .. } =
                self.in_flight.pop_front().expect("it has just answered");
            let extent = self.open_extents.iter_mut().find(|extent| extent.number == at.extent());
            extent.expect("an extent stays open while it has appends in flight").acknowledged +=
                entry.count();

            entry.submission.last_append.set((sent_at, longest_at_node));
            let log = &self.log;
            self.ownership.note_progress();
            log.applied.set(at.plus(entry.count()));
            log.unacknowledged_slots.set(log.unacknowledged_slots.get() - entry.count());
            self.ownership.cell.nodes.note_append(now - sent_at.max(self.progressed_at));
            if std::mem::take(&mut self.failures) > 0 {
                self.timer = None;
            }
            self.progressed_at = now;
            self.blamed.clear();
            self.events.push(Event::Acknowledged(Acknowledgement { first: at, entry }));
        }
    }

    fn abandon_appends(&mut self, queue: &mut Queue, culprits: &[Rc<Node>]) {
        self.failures += 1;
        self.openings.expect_nothing();
        self.blamed = culprits.iter().map(|node| node.id).collect();
        tracing::debug!(volume = %self.ownership.info.id, blamed = ?self.blamed, "moving the log to another extent");
        for extent in &mut self.open_extents {
            extent.abandon_appends();
            if self.blamed.iter().any(|&node| extent.uses(node)) {
                extent.close();
            }
        }
        queue.put_back(self.in_flight.drain(..).map(|append| append.entry));
        self.log.unacknowledged_slots.set(0);
    }

    fn send(&mut self, queue: &mut Queue, now: Instant) -> bool {
        let (log, intake) = (self.log.clone(), self.ownership.intake());
        let unwanted = log.to_close.take();
        let small_slots = self.ownership.cell.space().small_extent_slots;
        self.open_extents
            .iter_mut()
            .filter(|extent| {
                extent.is_unhealthy(&self.ownership.cell.nodes, small_slots, now)
                    || unwanted.contains(&extent.number)
            })
            .for_each(OpenExtent::close);
        if intake == Intake::Overwrites || self.ownership.cell.space().pressed {
            // The room in these may be all that keeps others waiting.
            self.open_extents
                .iter_mut()
                .filter(|extent| extent.is_idle_reservation(now))
                .for_each(OpenExtent::close);
        }
        let before = self.in_flight.len();
        loop {
            let mut extent = self.open_extents.iter_mut().find(|extent| extent.room() > 0);
            let unacknowledged = log.unacknowledged_slots.get();
            let most = match extent.as_ref().is_some_and(|extent| extent.is_window_full(now)) {
                true => MIN_WINDOW_SLOTS.saturating_sub(unacknowledged),
                false if unacknowledged + MAX_APPEND_SLOTS <= WINDOW_SLOTS => MAX_APPEND_SLOTS,
                false => 0,
            };
            let room = extent.as_mut().map(|extent| Destination {
                grade: extent.grade,
                slots: extent.choose_lane(|| queue.slots_up_to(Lane::MAX_URGENT_SLOTS + 1)).min(most),
            });
            let (Some(entry), Some(extent)) = (queue.next(room, intake), extent) else {
                if self.make_way(queue, intake) {
                    continue;
                }
                return self.in_flight.len() > before;
            };
            log.rate.borrow_mut().note(now, entry.count(), entry.need == Need::NewBlocks);
            log.unacknowledged_slots.set(log.unacknowledged_slots.get() + entry.count());
            self.in_flight.push_back(extent.send(entry, now));
        }
    }

    fn current_grade(&self) -> Option<Grade> {
        self.open_extents.iter().find(|extent| extent.room() > 0).map(|extent| extent.grade)
    }

    /// Leaves an extent that new blocks may not use, if the next will take them, or if its room may be what they
    /// are waiting for. Returns whether it did.
    fn make_way(&mut self, queue: &Queue, intake: Intake) -> bool {
        if intake != Intake::Overwrites || !queue.is_held_up(self.current_grade(), intake) {
            return false;
        }
        let has_grant =
            self.open_extents.iter().any(|extent| extent.grade == Grade::NewBlocks && extent.room() > 0);
        let current = self.open_extents.iter_mut().find(|extent| extent.room() > 0);
        current.filter(|_| has_grant || self.refusals > 0).map(OpenExtent::close).is_some()
    }

    fn retire_finished(&mut self, queue: &Queue) {
        let log = &self.log;
        if log.wants_to_quiesce.get() && queue.is_empty() && self.in_flight.is_empty() {
            self.open_extents.iter_mut().for_each(OpenExtent::close);
            log.rate.take();
            log.wants_to_quiesce.set(!self.openings.is_empty());
        }
        while let Some(extent) = self.open_extents.pop_front_if(|extent| extent.is_finished()) {
            log.skip_to(ExtentNumber(extent.number.0 + 1));
            log.to_seal.borrow_mut().push((extent.number, extent.acknowledged));
            log.for_sealer.raise();
        }
        for unused in take_unused_preallocations(&mut self.open_extents) {
            log.to_seal.borrow_mut().push((unused.number, 0));
            log.for_sealer.raise();
        }
        log.open_extents.set(self.open_extents.len() + self.openings.len());
        log.sealed.raise();
    }

    fn open_if_needed(&mut self, queue: &mut Queue, now: Instant) -> bool {
        if self.open_more_if_slow(queue, now) {
            return true;
        }
        if !self.openings.is_empty() {
            return false;
        }
        let room = |least| {
            self.open_extents.iter().filter(|extent| extent.grade >= least).map(OpenExtent::room).sum::<u32>()
        };
        let (most, intake) = (self.ownership.max_extent_slots(), self.ownership.intake());
        let takes_writes = matches!(intake, Intake::Everything | Intake::Overwrites);
        let is_held_up = queue.is_held_up(self.current_grade(), intake);
        let (upkeep, trims) = (queue.upkeep_slots(), queue.trim_slots());
        let writes = if takes_writes { queue.write_slots() } else { 0 };
        let ahead_of_need = takes_writes
            && !self.in_flight.is_empty()
            && !self.ownership.cell.space().pressed
            && self.log.rate.borrow().wants_more_than(now, room(Grade::Overwrites), most);
        let purpose = match () {
            // Upkeep may be put off for ever, and the writes behind it are owed an answer.
            _ if is_held_up && self.refusals % 2 == 1 => Purpose::Growth,
            _ if upkeep > 0 && room(Grade::Upkeep) == 0 => Purpose::Upkeep,
            _ if trims > 0 && room(Grade::Trims) == 0 => Purpose::Trims,
            _ if is_held_up => Purpose::Growth,
            _ if (writes > 0 && room(Grade::Overwrites) == 0) || ahead_of_need => Purpose::Writes,
            _ => return false,
        };
        let waiting = upkeep + trims + writes;
        let slots = self.log.rate.borrow().extent_slots(now, most).max(waiting.min(most));
        let failures = self.refusals.max(self.failures.saturating_sub(1));
        let delay = failures.checked_sub(1).map_or(Duration::ZERO, |earlier| BACKOFF.after(earlier));
        queue.note_asking();
        self.open(delay, purpose, slots, waiting);
        true
    }

    /// While openings are slow and room is plenty, asks for all that is queued and all that will come meanwhile.
    fn open_more_if_slow(&mut self, queue: &Queue, now: Instant) -> bool {
        let Some(opening_time) = self.openings.slowness(now) else { return false };
        let has_room = self.ownership.intake() == Intake::Everything && !self.ownership.cell.space().pressed;
        let queued = queue.upkeep_slots() + queue.trim_slots() + queue.write_slots();
        if !has_room || self.refusals > 0 || self.failures > 1 || (queued == 0 && self.in_flight.is_empty()) {
            return false;
        }
        let usable = self.open_extents.iter().filter(|extent| extent.grade >= Grade::Overwrites);
        let coming = usable.map(OpenExtent::room).sum::<u32>() + self.openings.expected_slots();
        let (rate, most) = (self.log.rate.borrow(), self.ownership.max_extent_slots());
        if coming >= queued + ROOM_FOR_A_CHECKPOINT + rate.slots_in(now, opening_time.min(LONGEST_LEAD)) {
            return false;
        }
        let waiting = queued.saturating_sub(coming);
        let slots = rate.extent_slots(now, most).max(waiting.min(most));
        drop(rate);
        self.open(Duration::ZERO, Purpose::Writes, slots, waiting);
        true
    }

    /// Opens the extent that the log would move to if it gave up on `stragglers`, while it still waits for them. If
    /// they answer after all, the extent is simply the next.
    fn open_replacement(&mut self, stragglers: Vec<NodeId>, now: Instant) {
        let has_room = self.ownership.intake() == Intake::Everything && !self.ownership.cell.space().pressed;
        let has_spare = self.open_extents.iter().any(OpenExtent::is_unused);
        if has_room && !has_spare && self.openings.is_empty() && self.refusals == 0 {
            let waiting = self.log.unacknowledged_slots.get();
            let most = self.ownership.max_extent_slots();
            let slots = self.log.rate.borrow().extent_slots(now, most).max(waiting.min(most));
            self.blamed = stragglers;
            self.open(Duration::ZERO, Purpose::Writes, slots, waiting);
        }
    }

    fn open(&mut self, delay: Duration, purpose: Purpose, slots: u32, waiting: u32) {
        let (extents, blamed) = (self.extents.clone(), self.blamed.clone());
        let open = Box::pin(async move { extents.open(purpose, slots, waiting, blamed).await });
        self.openings.push(&self.ownership.host, delay, slots, open);
    }

    /// Gives up on the oldest append if it is stalled, and otherwise sees to it that we are woken to look again.
    fn is_overdue(&mut self, cx: &mut Context<'_>, queue: &mut Queue) -> bool {
        let Some(oldest) = self.in_flight.front() else {
            self.timer = None;
            return false;
        };
        let (host, doubled) = (&self.ownership.host, 1 << self.failures.min(MAX_DOUBLINGS));
        let since = oldest.sent_at.max(self.progressed_at);
        let late_at = since + self.ownership.cell.nodes.append_timeout().mul_f32(PROBED_AFTER) * doubled;
        // A timer that was set for an earlier append is left alone: looking again costs less than moving it.
        self.timer.get_or_insert_with(|| (late_at, host.sleep_until(late_at)));
        let Some((rang_for, _)) = self.timer.take_if(|(_, timer)| timer.poll_unpin(cx).is_ready()) else {
            return false;
        };
        if rang_for < late_at {
            return true;
        }
        let mut culprits = oldest.stragglers();
        culprits.iter().for_each(Node::suspect);
        let stragglers: Vec<NodeId> = culprits.iter().map(|node| node.id).collect();
        let is_every_copy_late = stragglers.len() == usize::from(self.ownership.info.policy.copies());
        if rang_for - since < LONGEST_WAIT * doubled {
            let extent = self.open_extents.iter().find(|extent| extent.number == oldest.at.extent());
            culprits.retain(|node| {
                node.is_stalled(since, &self.ownership.cell.nodes)
                    && extent.is_some_and(|extent| extent.could_avoid(node.id))
            });
        } else if rang_for - since < LONGEST_WAIT_IN_OVERLOAD * doubled
            && self.ownership.cell.nodes.are_overloaded()
        {
            culprits.retain(|node| node.is_ejected() || !(is_every_copy_late || node.is_slow()));
        }
        match host.grace_after(rang_for) {
            None if !culprits.is_empty() => self.abandon_appends(queue, &culprits),
            grace => {
                let again = grace.unwrap_or(host.now() + LOOK_AGAIN);
                self.timer = Some((again, host.sleep_until(again)));
                if !is_every_copy_late && rang_for - since >= OPEN_REPLACEMENT_AFTER {
                    self.open_replacement(stragglers, rang_for);
                }
            }
        }
        true
    }
}
