//! Drives the log's [state machine](super::state). The calls to nodes and to the controller are here.

mod late_appends;
mod resting;

use std::collections::VecDeque;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use late_appends::Trailing;
use resting::Rest;
use weir_core::{ExtentNumber, NodeId};
use weir_host::{Instant, Sleep};
use weir_wire::control::{Grade, Purpose, WriteAdmission};

use super::cut::{CutConditions, Goal, Next, NoRoom};
use super::demand::{Demand, Request};
use super::open_extent::OpenExtent;
use super::openings::{Answered, Openings};
use super::patience::Patience;
use super::queue::{Need, Queue};
use super::remainder::Remainder;
use super::replicas::{Answers, Replicas};
use super::state::{Acknowledgement, LogState, Sent};
use super::{Log, WINDOW_SLOTS};
use crate::cell::Nodes;
use crate::error::IoError;
use crate::extents::{Extents, OpenError};
use crate::ownership::Ownership;

/// A cut opens an extent for the writes that follow it, if a client has written this recently.
const WRITES_EXPECTED_FOR: Duration = Duration::from_secs(2);

pub enum Event {
    Acknowledged(Acknowledgement),
    /// The controller has no room for another extent until some garbage is given back.
    WaitingForRoom,
    /// Every record below a cut has been acknowledged by now, and none above it.
    Cut(Remainder),
}

pub struct Writer {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    log: Rc<Log>,
    state: LogState<Replicas>,
    /// These cover the entries that the state has in flight, in the same order.
    answers: VecDeque<Answers>,
    openings: Openings,
    /// Whether an opening has been refused during the cut that is under way.
    was_refused_during_cut: bool,
    timer: Option<(Instant, Sleep)>,
    patience: Patience,
    trailing: Trailing,
    rest: Rest,
    events: Vec<Event>,
}

impl Writer {
    pub fn new(ownership: Rc<Ownership>, extents: Rc<Extents>, log: Rc<Log>) -> Self {
        Self {
            ownership,
            extents,
            log,
            state: LogState::default(),
            answers: VecDeque::new(),
            openings: Openings::default(),
            was_refused_during_cut: false,
            timer: None,
            patience: Patience::default(),
            trailing: Trailing::No,
            rest: Rest::default(),
            events: Vec::new(),
        }
    }

    /// Does all that can be done now, and has the task woken when there is more. The log already counts the records
    /// that are acknowledged here as applied, so the caller must apply them before any other task runs.
    pub fn advance(&mut self, cx: &mut Context<'_>) -> Result<impl Iterator<Item = Event>, IoError> {
        let log = self.log.clone();
        log.for_writer.register(cx);
        let mut queue = log.queue.borrow_mut();
        let queue = queue.as_mut().ok_or(IoError::Closed)?;
        loop {
            let now = self.ownership.host.now();
            while let Some(opened) = self.openings.take_next(cx, now) {
                self.take_opened(opened, queue, now)?;
            }
            self.take_answers(cx, queue, now);
            self.close_unwanted_extents(now);
            let has_asked = self.advance_cut(queue, now);
            let has_sent = !log.cut.is_holding() && self.send(cx, queue, now);
            self.retire_finished(queue);
            let has_asked = self.open_if_needed(queue, now) || has_asked;
            if !(has_asked || has_sent || self.look_at_late_append(cx, queue, now)) {
                if self.answers.is_empty() {
                    self.watch_for_rest(cx);
                }
                log.unacknowledged_slots.set(self.state.unacknowledged_slots());
                return Ok(self.events.drain(..));
            }
        }
    }

    fn nodes(&self) -> &Nodes {
        &self.ownership.cell.nodes
    }

    fn take_opened(
        &mut self,
        Answered { answer, is_set_aside }: Answered,
        queue: &mut Queue,
        now: Instant,
    ) -> Result<(), IoError> {
        self.was_refused_during_cut |= !matches!(answer, Ok(_) | Err(OpenError::GivenUp(_)));
        match answer {
            Ok(placed) => {
                self.log.has_nowhere_to_go.set(false);
                let mut extent = OpenExtent::placed(placed, self.nodes(), now);
                extent.is_set_aside = is_set_aside;
                self.state.add_extent(extent);
                if self.ownership.host.buggify() {
                    self.log.rate.borrow_mut().feign_being_busy();
                }
            }
            Err(OpenError::NoRoomYet) => {
                self.state.note_refusal(true);
                self.events.push(Event::WaitingForRoom);
            }
            Err(OpenError::Full(write_admission)) => {
                self.state.note_refusal(false);
                queue.refuse(write_admission);
            }
            Err(OpenError::Nowhere(purpose)) => {
                self.state.note_refusal(true);
                self.refuse_clients(queue, purpose);
                self.events.push(Event::WaitingForRoom);
            }
            Err(OpenError::GivenUp(number)) => self.log.seal_at(number, 0),
            Err(OpenError::Closed) => return Err(IoError::Closed),
        }
        if self.ownership.refuses_shared_trims() {
            queue.treat_shared_trims_as_new_blocks();
        }
        // All that has queued up during the wait for the verdict could take the room that other volumes need to go on.
        if self.extents.is_swollen() {
            queue.refuse_unweighed();
        }
        Ok(())
    }

    /// Refuses the records that wait for an extent which the controller has given up on.
    fn refuse_clients(&self, queue: &mut Queue, purpose: Purpose) {
        // A record that has been sent could be replayed, until its extent has been sealed without it.
        let is_all_sealed = self.state.extents().is_empty() && self.log.to_seal.borrow().is_empty();
        let grade = match purpose {
            Purpose::Gc if is_all_sealed => Grade::Gc,
            Purpose::Gc | Purpose::Trims => Grade::Trims,
            _ => Grade::Overwrites,
        };
        if self.state.room_for(grade) == 0 {
            self.log.has_nowhere_to_go.set(true);
            queue.refuse_from(grade);
        }
    }

    fn take_answers(&mut self, cx: &mut Context<'_>, queue: &mut Queue, now: Instant) {
        let mut have_left = true;
        self.answers.iter_mut().for_each(|answers| have_left = answers.poll_sent(cx, have_left));
        while let Some(Poll::Ready(answer)) = self.answers.front_mut().map(|answers| answers.poll(cx, now)) {
            let longest_at_node = match answer {
                Ok(took) => took,
                Err(node) => return self.abandon_appends(queue, vec![node]),
            };
            let answers = self.answers.pop_front().expect("it has just answered");
            self.nodes().note_append();
            self.patience.note_append(answers.entries as u32, answers.gap(now));
            if std::mem::replace(&mut self.trailing, Trailing::No) != Trailing::No
                || self.state.failures() > 0
            {
                // The timer was set with a longer timeout than the next append should get.
                self.timer = None;
            }
            for _ in 0..answers.entries {
                let records = self.state.acknowledge(now, longest_at_node);
                let Acknowledgement(sent) = &records;
                sent.entry.submission.last_append.set((sent.sent_at, longest_at_node));
                self.log.applied.set(sent.first.plus(sent.entry.count()));
                self.events.push(Event::Acknowledged(records));
            }
            self.ownership.note_progress();
            self.pass_cut();
        }
    }

    fn abandon_appends(&mut self, queue: &mut Queue, failed_nodes: Vec<NodeId>) {
        tracing::debug!(volume = %self.ownership.info.id, ?failed_nodes, "moving the log to another extent");
        self.answers.clear();
        self.trailing = Trailing::No;
        self.openings.expect_nothing();
        self.state.abandon_appends(queue, failed_nodes);
        self.pass_cut();
    }

    /// Takes the next step towards a cut, if one is wanted. Returns whether it has asked for an extent.
    fn advance_cut(&mut self, queue: &Queue, now: Instant) -> bool {
        let Some(order) = self.log.cut.order() else {
            self.was_refused_during_cut &= self.log.cut.is_under_way();
            return false;
        };
        let conditions = CutConditions {
            is_opening: !self.openings.is_empty(),
            is_opening_room: self.openings.any_is_set_aside() || !self.openings.may_add(),
            was_refused: self.was_refused_during_cut,
            wants_successor: self.ownership.has_ample_room()
                && self.log.unwritten_for() < WRITES_EXPECTED_FOR
                && self.log.slots_in(WRITES_EXPECTED_FOR) > 0,
        };
        let request = match order.next(&self.state, conditions) {
            Next::OpenRoom(slots) => self.with_demand(queue, now, |demand| demand.room_for_cut(slots)),
            Next::OpenSuccessor => self.with_demand(queue, now, |demand| demand.successor()),
            Next::WaitForOpenings => return false,
            Next::GiveUp => {
                self.log.cut.answer(Err(NoRoom));
                return false;
            }
            Next::Ready(successor) => {
                if order.goal != Goal::Prepare {
                    self.state.fix_cut(successor.unwrap_or(self.extents.next_number()));
                    self.pass_cut();
                }
                self.log.cut.answer(Ok(()));
                return false;
            }
        };
        self.open(request);
        true
    }

    fn pass_cut(&mut self) {
        let Some((cut, mut below)) = self.state.pass_cut() else { return };
        below.iter().filter(|extent| extent.is_finished()).for_each(|extent| self.log.seal(extent));
        below.retain(|extent| !extent.is_finished());
        self.log.skip_to(cut);
        self.events.push(Event::Cut(Remainder::new(self.ownership.clone(), self.log.clone(), cut, below)));
    }

    /// Returns how much an extent should take while the log is a stream. That is little more than the window, so appends are
    /// mostly under way to two sets of nodes, and each piece fits in its node's write buffer. But it is more than the
    /// cleaner would merge. `journal/one-stream.md` has the figures.
    fn stream_extent_slots(&self, now: Instant) -> Option<u32> {
        let slots = || WINDOW_SLOTS.max(self.ownership.cell.space().small_extent_slots) / 2 * 3;
        self.log.rate.borrow().is_stream(now).then(slots)
    }

    fn close_unwanted_extents(&mut self, now: Instant) {
        let (cell, named) = (&self.ownership.cell, self.log.to_close.take());
        // The room in a reservation may be all that keeps others waiting.
        let is_room_short =
            self.ownership.write_admission() == WriteAdmission::Overwrites || cell.space().under_pressure;
        // A large extent may have been opened before the log became a stream.
        let most_slots = self.stream_extent_slots(now).filter(|_| self.state.has_way_round(&[]));
        // A node that is merely behind delays a small write less than an opening does, so the next extent is opened first.
        let may_move = self.state.has_way_round(&[]) || !self.ownership.has_ample_room();
        let is_busy = self.log.rate.borrow().is_busy();
        self.state.close_where(|extent| {
            most_slots.is_some_and(|most| extent.sent() >= most)
                || extent.is_unhealthy(now)
                || (may_move && is_worth_leaving(extent, &self.ownership, now))
                || (is_busy && extent.is_unused() && extent.has_silent_copy())
                || named.contains(&extent.number)
                || (extent.is_set_aside && !self.log.cut.is_under_way())
                || (is_room_short && extent.is_idle_reservation(now))
        });
    }

    /// Sends the records that may go now, and returns whether there were any.
    fn send(&mut self, cx: &mut Context<'_>, queue: &mut Queue, now: Instant) -> bool {
        queue.lacks_lease = !queue.is_empty() && !self.ownership.is_leased();
        if queue.lacks_lease {
            self.ownership.cell.lease_changed.register(cx);
        }
        let (write_admission, flow, before) =
            (self.ownership.write_admission(), self.ownership.info.id.into(), self.answers.len());
        self.state.send_ready(queue, write_admission, now, |entries, extent| {
            for Sent { entry, .. } in entries {
                self.log.rate.borrow_mut().note(now, entry.count(), entry.need == Need::NewBlocks);
            }
            self.answers.push_back(extent.send(
                &self.ownership.host,
                entries,
                flow,
                self.ownership.limits.prefers_nearest_copy(),
            ));
        });
        self.answers.len() > before
    }

    fn retire_finished(&mut self, queue: &Queue) {
        let log = &self.log;
        if log.wants_to_quiesce.get()
            && !log.cut.is_under_way()
            && queue.is_empty()
            && self.answers.is_empty()
        {
            self.state.close_where(|_| true);
            log.rate.take();
            log.wants_to_quiesce.set(!self.openings.is_empty());
        }
        while let Some(extent) = self.state.take_finished() {
            log.skip_to(ExtentNumber(extent.number.0 + 1));
            log.seal(&extent);
        }
        std::iter::from_fn(|| self.state.take_unused_preallocation()).for_each(|extent| log.seal(&extent));
        log.open_extents.set(self.state.extents().len() + self.openings.len());
        log.sealed.raise();
    }

    /// Asks for another extent if one is needed, and returns whether it did.
    fn open_if_needed(&mut self, queue: &mut Queue, now: Instant) -> bool {
        let expected_slots = || self.openings.expected_slots();
        // A cut waits for a moment at which no opening is under way.
        let is_busy = self.log.rate.borrow().is_busy() && !self.log.cut.is_under_way();
        let more = self.openings.lead(now, is_busy).and_then(|opening_time| {
            self.with_demand(queue, now, |demand| demand.more_while_slow(opening_time, expected_slots()))
        });
        let request = more.or_else(|| {
            let next =
                self.openings.is_empty().then(|| self.with_demand(queue, now, |demand| demand.next_extent()));
            next.flatten().inspect(|_| queue.note_asking())
        });
        let request = request.or_else(|| {
            let (extent, _) = self.state.awaited().filter(|_| self.openings.is_empty())?;
            is_worth_leaving(extent, &self.ownership, now).then_some(())?;
            self.with_demand(queue, now, |demand| demand.replacement(Vec::new()))
        });
        request.map(|request| self.open(request)).is_some()
    }

    fn with_demand<T>(
        &self,
        queue: &Queue,
        now: Instant,
        decide: impl FnOnce(Demand<'_, Replicas>) -> T,
    ) -> T {
        decide(Demand {
            log: &self.state,
            queue,
            rate: &self.log.rate.borrow(),
            write_admission: self.ownership.write_admission(),
            is_under_pressure: self.ownership.cell.space().under_pressure,
            most_slots: self
                .ownership
                .max_extent_slots()
                .min(self.stream_extent_slots(now).unwrap_or(u32::MAX)),
            now,
        })
    }

    fn open(&mut self, mut request: Request) {
        // Extents that stay open are a burden to the next owner, so they grow for as long as they are filled.
        if self.ownership.lives_on_credit() && !request.is_set_aside {
            let grown_slots = self.log.last_unsealed_slots() / 8 * 9;
            request.slots = request.slots.max(grown_slots.min(self.ownership.max_extent_slots()));
        }
        self.openings.push(&self.ownership.host, self.extents.clone(), request);
    }
}

/// Whether one of the extent's nodes is behind, and it holds enough to be sealed for that.
fn is_worth_leaving(extent: &OpenExtent<Replicas>, Ownership { cell, .. }: &Ownership, now: Instant) -> bool {
    extent.has_lagging_copy(&cell.nodes) && extent.is_worth_sealing(cell.space().small_extent_slots, now)
}
