//! The task that turns queued records into acknowledged ones.
//!
//! It never waits for a node to recover. When a copy is stuck or refuses, every extent with unacknowledged
//! records is ended at its acknowledged length, and those records go first into the next.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::LocalBoxFuture;
use weir_core::{ExtentNumber, NodeId};
use weir_host::{Backoff, Instant, Sleep};
use weir_wire::control::{Grade, Intake, Purpose};

use super::WINDOW_SLOTS;
use super::open_extent::{InFlightAppend, OpenExtent, take_spoilt_spares};
use super::queue::{Queue, Room};
use crate::cell::Node;
use crate::volume::{IoError, NoRoom, Placed, Volume};

const MAX_APPEND_SLOTS: u32 = 256;
/// What a volume may have in flight to a node that is swamped. Quiet volumes need no more, so they do not queue
/// behind the busy ones.
const TRICKLE_SLOTS: u32 = 8;
/// Between openings that were refused, or whose extents took nothing.
const BACKOFF: Backoff = Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(80) };
/// Patience doubles with each extent in a row that takes nothing, up to this many times.
const MAX_DOUBLINGS: u32 = 5;
/// A node that is working through a backlog is waited for this long. Leaving sooner would only send the same
/// records to another busy node, and leave a sliver of an extent behind.
const LONGEST_WAIT: Duration = Duration::from_millis(700);
const LOOK_AGAIN: Duration = Duration::from_millis(10);

pub async fn keep_writing(volume: Rc<Volume>) -> Result<(), IoError> {
    let mut writer = Writer {
        tails: VecDeque::new(),
        flights: VecDeque::new(),
        opening: None,
        progressed_at: Instant::default(),
        setbacks: 0,
        refusals: 0,
        blamed: Vec::new(),
        alarm: None,
        volume,
    };
    poll_fn(|cx| writer.poll(cx)).await
}

type Opening = LocalBoxFuture<'static, Result<Result<Placed, NoRoom>, IoError>>;

struct Writer {
    volume: Rc<Volume>,
    /// In log order: those that wait for acknowledgements, the one being filled, and a spare.
    tails: VecDeque<OpenExtent>,
    flights: VecDeque<InFlightAppend>,
    opening: Option<Opening>,
    progressed_at: Instant,
    /// Failures since the last acknowledgement.
    setbacks: u32,
    /// Openings in a row for which there was no room.
    refusals: u32,
    /// The nodes behind the last failure.
    blamed: Vec<NodeId>,
    alarm: Option<(Instant, Sleep)>,
}

impl Writer {
    fn poll(&mut self, cx: &mut Context<'_>) -> Poll<Result<(), IoError>> {
        let volume = self.volume.clone();
        volume.log.for_writer.register(cx);
        loop {
            let now = volume.host().now();
            let refusal = self.take_opened(cx, now)?;
            let mut queue = volume.log.queue.borrow_mut();
            let queue = queue.as_mut().ok_or(IoError::Closed)?;
            if let Some(intake) = refusal {
                queue.refuse(intake);
            }
            self.take_answers(cx, queue, now);
            let sent = self.send(queue, now);
            self.retire_finished(queue);
            if !(self.open_if_needed(queue, now) || sent || self.is_overdue(cx, queue)) {
                return Poll::Pending;
            }
        }
    }

    /// Returns the intake, if the controller has answered that the cell is full.
    fn take_opened(&mut self, cx: &mut Context<'_>, now: Instant) -> Result<Option<Intake>, IoError> {
        let Some(Poll::Ready(opened)) = self.opening.as_mut().map(|opening| opening.poll_unpin(cx)) else {
            return Ok(None);
        };
        self.opening = None;
        let opened = opened?;
        self.refusals = if let Err(NoRoom::JustNow) = opened { self.refusals + 1 } else { 0 };
        let placed = match opened {
            Ok(placed) => placed,
            Err(NoRoom::JustNow) => return Ok(None),
            Err(NoRoom::Full(intake)) => return Ok(Some(intake)),
        };
        // An extent that takes only upkeep must not keep writes from one that takes them too.
        self.tails.iter_mut().filter(|tail| tail.grade < Grade::Overwrites).for_each(OpenExtent::close);
        self.tails.push_back(OpenExtent::new(&placed, &self.volume.cell.nodes, now));
        Ok(None)
    }

    fn take_answers(&mut self, cx: &mut Context<'_>, queue: &mut Queue, now: Instant) {
        while let Some(Poll::Ready(answer)) = self.flights.front_mut().map(|flight| flight.poll(cx, now)) {
            if let Err(node) = answer {
                return self.abandon_flights(queue, &[node]);
            }
            let InFlightAppend { mut entry, at, sent_at, .. } =
                self.flights.pop_front().expect("it has just answered");
            let tail = self.tails.iter_mut().find(|tail| tail.number == at.extent());
            tail.expect("an extent stays open while it has flights").acknowledged += entry.count();

            let (volume, log) = (&self.volume, &self.volume.log);
            volume.apply(&entry.slots, at, &entry.heat);
            volume.note_progress();
            log.applied.set(at.plus(entry.count()));
            log.unacknowledged_slots.set(log.unacknowledged_slots.get() - entry.count());
            volume.cell.nodes.note_append(now - sent_at.max(self.progressed_at));
            if std::mem::take(&mut self.setbacks) > 0 {
                self.alarm = None;
            }
            self.progressed_at = now;
            self.blamed.clear();
            entry.settle(Ok(at));
        }
    }

    fn abandon_flights(&mut self, queue: &mut Queue, culprits: &[Rc<Node>]) {
        self.setbacks += 1;
        self.blamed = culprits.iter().map(|node| node.id).collect();
        tracing::debug!(volume = %self.volume.info.id, blamed = ?self.blamed, "moving the log to another extent");
        for tail in &mut self.tails {
            tail.abandon_flights();
            if self.blamed.iter().any(|&node| tail.uses(node)) {
                tail.close();
            }
        }
        queue.put_back(self.flights.drain(..).map(|flight| flight.entry));
        self.volume.log.unacknowledged_slots.set(0);
    }

    fn send(&mut self, queue: &mut Queue, now: Instant) -> bool {
        let volume = self.volume.clone();
        let (log, intake) = (&volume.log, volume.intake());
        let unwanted = log.to_close.take();
        self.tails
            .iter_mut()
            .filter(|tail| tail.is_ailing(&self.volume.cell.nodes, now) || unwanted.contains(&tail.number))
            .for_each(OpenExtent::close);
        if intake == Intake::Overwrites || volume.cell.space().pressed {
            // The room in these may be all that keeps others waiting.
            self.tails.iter_mut().filter(|tail| tail.is_hoarding(now)).for_each(OpenExtent::close);
        }
        let before = self.flights.len();
        loop {
            let tail = self.tails.iter_mut().find(|tail| tail.room() > 0);
            let unacknowledged = log.unacknowledged_slots.get();
            let most = match tail.as_ref().is_some_and(|tail| tail.is_window_full(now)) {
                true => TRICKLE_SLOTS.saturating_sub(unacknowledged),
                false if unacknowledged + MAX_APPEND_SLOTS <= WINDOW_SLOTS => MAX_APPEND_SLOTS,
                false => 0,
            };
            let room = tail.as_ref().map(|tail| Room { grade: tail.grade, slots: tail.room().min(most) });
            let (Some(entry), Some(tail)) = (queue.next(room, intake), tail) else {
                if self.make_way(queue, intake) {
                    continue;
                }
                return self.flights.len() > before;
            };
            log.pace.borrow_mut().note(now, entry.count());
            log.unacknowledged_slots.set(log.unacknowledged_slots.get() + entry.count());
            self.flights.push_back(tail.send(entry, now));
        }
    }

    fn current_grade(&self) -> Option<Grade> {
        self.tails.iter().find(|tail| tail.room() > 0).map(|tail| tail.grade)
    }

    /// Leaves an extent that new blocks may not use, if the next will take them, or if its room may be what they
    /// are waiting for. Returns whether it did.
    fn make_way(&mut self, queue: &Queue, intake: Intake) -> bool {
        if intake != Intake::Overwrites || !queue.is_held_up(self.current_grade(), intake) {
            return false;
        }
        let has_grant = self.tails.iter().any(|tail| tail.grade == Grade::NewBlocks && tail.room() > 0);
        let current = self.tails.iter_mut().find(|tail| tail.room() > 0);
        current.filter(|_| has_grant || self.refusals > 0).map(OpenExtent::close).is_some()
    }

    fn retire_finished(&mut self, queue: &Queue) {
        let log = &self.volume.log;
        if log.wants_rest.get() && queue.is_empty() && self.flights.is_empty() {
            self.tails.iter_mut().for_each(OpenExtent::close);
            log.pace.take();
            log.wants_rest.set(self.opening.is_some());
        }
        while let Some(tail) = self.tails.pop_front_if(|tail| tail.is_finished()) {
            log.skip_to(ExtentNumber(tail.number.0 + 1));
            log.to_seal.borrow_mut().push((tail.number, tail.acknowledged));
            log.for_sealer.raise();
        }
        for spare in take_spoilt_spares(&mut self.tails) {
            log.to_seal.borrow_mut().push((spare.number, 0));
            log.for_sealer.raise();
        }
        log.open_extents.set(self.tails.len() + usize::from(self.opening.is_some()));
        log.sealed.raise();
    }

    fn open_if_needed(&mut self, queue: &mut Queue, now: Instant) -> bool {
        if self.opening.is_some() {
            return false;
        }
        let volume = self.volume.clone();
        let room =
            |least| self.tails.iter().filter(|tail| tail.grade >= least).map(OpenExtent::room).sum::<u32>();
        let (most, intake) = (volume.max_extent_slots(), volume.intake());
        let takes_writes = matches!(intake, Intake::Everything | Intake::Overwrites);
        let is_held_up = queue.is_held_up(self.current_grade(), intake);
        let (upkeep, trims) = (queue.upkeep_slots(), queue.trim_slots());
        let writes = if takes_writes { queue.write_slots() } else { 0 };
        let ahead_of_need = takes_writes
            && !self.flights.is_empty()
            && !volume.cell.space().pressed
            && volume.log.pace.borrow().wants_more_than(now, room(Grade::Overwrites), most);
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
        let slots = volume.log.pace.borrow().extent_slots(now, most).max(waiting.min(most));
        let failures = self.refusals.max(self.setbacks.saturating_sub(1));
        let delay = failures.checked_sub(1).map_or(Duration::ZERO, |earlier| BACKOFF.after(earlier));
        let blamed = self.blamed.clone();
        queue.note_asking();
        self.opening = Some(Box::pin(async move {
            volume.host().sleep(delay).await;
            volume.open(purpose, slots, waiting, blamed).await
        }));
        true
    }

    /// Gives up on the oldest flight if it is stuck, and otherwise sees to it that we are woken to look again.
    fn is_overdue(&mut self, cx: &mut Context<'_>, queue: &mut Queue) -> bool {
        let Some(oldest) = self.flights.front() else {
            self.alarm = None;
            return false;
        };
        let (host, doubled) = (self.volume.host(), 1 << self.setbacks.min(MAX_DOUBLINGS));
        let since = oldest.sent_at.max(self.progressed_at);
        let late_at = since + self.volume.cell.nodes.patience() * doubled;
        // An alarm that was set for an earlier flight is left alone: looking again costs less than moving it.
        self.alarm.get_or_insert_with(|| (late_at, host.sleep_until(late_at)));
        let Some((rang_for, _)) = self.alarm.take_if(|(_, alarm)| alarm.poll_unpin(cx).is_ready()) else {
            return false;
        };
        if rang_for < late_at {
            return true;
        }
        let mut culprits = oldest.laggards();
        culprits.iter().for_each(Node::doubt);
        if rang_for - since < LONGEST_WAIT * doubled {
            let tail = self.tails.iter().find(|tail| tail.number == oldest.at.extent());
            culprits.retain(|node| {
                node.is_stalled(since, &self.volume.cell.nodes)
                    && tail.is_some_and(|tail| tail.could_avoid(node.id))
            });
        }
        match host.grace_after(rang_for) {
            None if !culprits.is_empty() => self.abandon_flights(queue, &culprits),
            grace => {
                let again = grace.unwrap_or(host.now() + LOOK_AGAIN);
                self.alarm = Some((again, host.sleep_until(again)));
            }
        }
        true
    }
}
