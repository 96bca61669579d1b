//! The state machine that turns queued records into acknowledged ones. It does no I/O, and reads no clock.
//!
//! It is told of new extents and of answers. It returns the appends to send, the records that are acknowledged, and
//! the extents to seal. It never waits for a node to recover: when a copy is given up on, every extent with
//! unacknowledged records ends at its acknowledged length, and those records go first into the next.

use std::collections::VecDeque;
use std::time::Duration;

use weir_core::{ExtentNumber, Heat, NodeId};
use weir_host::Instant;
use weir_wire::control::{Grade, WriteAdmission};

use super::WINDOW_SLOTS;
use super::open_extent::{Copies, MAX_URGENT_IN_FLIGHT_SLOTS, OpenExtent};
use super::queue::{Destination, Entry, Queue};
use crate::cell::Lane;
use crate::extents::Location;

pub const MAX_APPEND_SLOTS: u32 = 256;
/// Writes that are ready together share an append up to this size. A longer one is not worth the copy.
pub const MAX_SHARED_APPEND_SLOTS: u32 = 32;
/// A volume may have this much in flight to a node whose window is full. Quiet volumes need no more, so they do not
/// queue behind the busy ones.
const MIN_WINDOW_SLOTS: u32 = 8;
/// Appends that are abandoned still take their turn on the network, and their repeats queue behind them. So the window
/// shrinks to this, or a slow link would carry little else.
const WINDOW_SLOTS_AFTER_FAILURE: u32 = 32;
/// It grows again by each append that has spent less than this on the network, which is far from being late.
const PROMPT: Duration = Duration::from_millis(200);
/// It shrinks while appends queue for longer than this. Records that have been sent cannot be dropped when their client
/// leaves, and a longer queue carries no more.
const LONGEST_QUEUE: Duration = Duration::from_millis(50);

/// Consecutive records that have been given their place in the log.
pub struct Sent {
    pub first: Location,
    pub sent_at: Instant,
    pub entry: Entry,
}

/// Consecutive records that are durable on every copy, as are all before them.
pub struct Acknowledgement(pub(super) Sent);

impl Acknowledgement {
    pub fn first(&self) -> Location {
        self.0.first
    }

    pub fn slots(&self) -> &[u8] {
        &self.0.entry.slots
    }

    pub fn heat(&self) -> &[Heat] {
        &self.0.entry.heat
    }

    /// Tells whoever submitted the records, which must be in the map by now.
    pub fn complete(mut self) {
        self.0.entry.complete(Ok(self.0.first));
    }
}

/// The open extents of a log, and the records that are in flight to them.
pub struct LogState<C> {
    /// These are in log order: those that wait for acknowledgements, the one being filled, and those opened in advance.
    extents: VecDeque<OpenExtent<C>>,
    in_flight: VecDeque<Sent>,
    unacknowledged_slots: u32,
    /// No more slots than this may be unacknowledged.
    window_slots: u32,
    /// How long an append takes that waits behind no other of this log.
    unqueued_time: Duration,
    /// When records were last acknowledged.
    progressed_at: Instant,
    /// How many times appends have been abandoned since the last acknowledgement.
    failures: u32,
    /// How many openings in a row have found no room.
    refusals: u32,
    /// The nodes that caused the last failure.
    failed_nodes: Vec<NodeId>,
    /// The nodes of the newest extent, which may have ended.
    last_nodes: Vec<NodeId>,
    /// This is a cut that has been fixed, while records below it are in flight.
    cut: Option<ExtentNumber>,
}

impl<C> Default for LogState<C> {
    fn default() -> Self {
        Self {
            extents: VecDeque::new(),
            in_flight: VecDeque::new(),
            unacknowledged_slots: 0,
            window_slots: WINDOW_SLOTS,
            unqueued_time: Duration::MAX,
            progressed_at: Instant::default(),
            failures: 0,
            refusals: 0,
            failed_nodes: Vec::new(),
            last_nodes: Vec::new(),
            cut: None,
        }
    }
}

impl<C: Copies> LogState<C> {
    pub fn extents(&self) -> &VecDeque<OpenExtent<C>> {
        &self.extents
    }

    pub fn unacknowledged_slots(&self) -> u32 {
        self.unacknowledged_slots
    }

    pub fn failures(&self) -> u32 {
        self.failures
    }

    pub fn refusals(&self) -> u32 {
        self.refusals
    }

    pub fn failed_nodes(&self) -> &[NodeId] {
        &self.failed_nodes
    }

    pub fn last_nodes(&self) -> &[NodeId] {
        &self.last_nodes
    }

    /// Returns the extent of the oldest append in flight, and since when that has held up the log.
    pub fn awaited(&self) -> Option<(&OpenExtent<C>, Instant)> {
        let oldest = self.in_flight.front()?;
        Some((&self.extents[self.index_of(oldest)], oldest.sent_at.max(self.progressed_at)))
    }

    fn index_of(&self, sent: &Sent) -> usize {
        let index = self.extents.iter().position(|extent| extent.number == sent.first.extent());
        index.expect("an extent stays open while it has appends in flight")
    }

    pub fn current_grade(&self) -> Option<Grade> {
        self.extents.iter().find(|extent| extent.room() > 0).map(|extent| extent.grade)
    }

    /// Returns the room in the extents of at least that grade.
    pub fn room_for(&self, least: Grade) -> u32 {
        self.extents.iter().filter(|extent| extent.grade >= least).map(OpenExtent::room).sum()
    }

    /// Whether the log could leave these nodes without asking the controller.
    pub fn has_way_round(&self, nodes: &[NodeId]) -> bool {
        self.extents.iter().any(|extent| extent.is_unused() && !extent.uses_any(nodes))
    }

    /// Takes the controller's answer to an opening that has brought no extent.
    pub fn note_refusal(&mut self, may_find_room_later: bool) {
        self.refusals = if may_find_room_later { self.refusals + 1 } else { 0 };
    }

    pub fn add_extent(&mut self, extent: OpenExtent<C>) {
        self.refusals = 0;
        // An extent that takes only checkpoints and trims must not keep writes from one that takes them too.
        self.close_where(|extent| extent.grade < Grade::Overwrites && !extent.is_set_aside);
        let is_last = self.extents.back().is_none_or(|last| last.number < extent.number);
        assert!(is_last, "the log is replayed in the order of its extents' numbers");
        self.last_nodes = extent.copies.nodes().collect();
        self.extents.push_back(extent);
    }

    /// The extents for which `is_unwanted` holds take no more records.
    pub fn close_where(&mut self, is_unwanted: impl Fn(&OpenExtent<C>) -> bool) {
        self.extents.iter_mut().filter(|extent| is_unwanted(extent)).for_each(OpenExtent::close);
    }

    /// Places all records that may go now, and gives each append to `send`, which must send it to every copy of the extent.
    pub fn send_ready(
        &mut self,
        queue: &mut Queue,
        write_admission: WriteAdmission,
        now: Instant,
        mut send: impl FnMut(&[Sent], &mut OpenExtent<C>),
    ) {
        loop {
            // A node's window counts only what has been sent, so no more than one shared append is placed unsent.
            let (mut entries, mut slots) = (0, 0);
            while slots < MAX_SHARED_APPEND_SLOTS
                && let Some(Sent { entry, .. }) = self.next_append(queue, write_admission, now)
            {
                (entries, slots) = (entries + 1, slots + entry.count());
            }
            self.group_last(entries, &mut send);
            if slots < MAX_SHARED_APPEND_SLOTS {
                return;
            }
        }
    }

    /// Gives the next records their place, if any may go now.
    fn next_append(
        &mut self,
        queue: &mut Queue,
        write_admission: WriteAdmission,
        now: Instant,
    ) -> Option<&Sent> {
        let (entry, index) = loop {
            let current = self.extents.iter().position(|extent| extent.room() > 0);
            let destination = current.map(|index| self.destination(index, queue));
            match queue.next(destination, write_admission).zip(current) {
                Some(next) => break next,
                None if self.make_way(queue, write_admission) => {}
                None => return None,
            }
        };
        let extent = &mut self.extents[index];
        self.unacknowledged_slots += entry.count();
        self.in_flight.push_back(Sent { first: extent.take(&entry, now), sent_at: now, entry });
        self.in_flight.back()
    }

    /// Groups the last `count` entries that [`LogState::next_append`] has placed into appends, and gives each to `send`.
    fn group_last(&mut self, count: usize, mut send: impl FnMut(&[Sent], &mut OpenExtent<C>)) {
        self.in_flight.make_contiguous();
        let mut rest = &self.in_flight.as_slices().0[self.in_flight.len() - count..];
        while let [first, others @ ..] = rest {
            let mut slots = first.entry.count();
            let joins = |other: &&Sent| {
                slots += other.entry.count();
                other.first.extent() == first.first.extent() && slots <= MAX_SHARED_APPEND_SLOTS
            };
            let (index, length) = (self.index_of(first), 1 + others.iter().take_while(joins).count());
            send(&rest[..length], &mut self.extents[index]);
            rest = &rest[length..];
        }
    }

    fn destination(&mut self, index: usize, queue: &Queue) -> Destination {
        let (extent, unacknowledged) = (&mut self.extents[index], self.unacknowledged_slots);
        let most = match extent.copies.is_window_full() {
            // More than this may have been sent before the node's window filled.
            true => MIN_WINDOW_SLOTS.saturating_sub(unacknowledged),
            false if self.window_slots < WINDOW_SLOTS => {
                self.window_slots.saturating_sub(unacknowledged).min(MAX_APPEND_SLOTS)
            }
            false if unacknowledged + MAX_APPEND_SLOTS <= WINDOW_SLOTS => MAX_APPEND_SLOTS,
            false => 0,
        };
        let slots = extent.choose_lane(unacknowledged, || queue.slots_up_to(Lane::MAX_URGENT_SLOTS + 1));
        Destination { grade: extent.grade, slots: slots.min(most) }
    }

    /// Leaves an extent that new blocks may not use, if the next will take them, or if its room may be what they
    /// are waiting for. Returns whether it did.
    fn make_way(&mut self, queue: &Queue, write_admission: WriteAdmission) -> bool {
        if write_admission != WriteAdmission::Overwrites
            || !queue.is_held_up(self.current_grade(), write_admission)
        {
            return false;
        }
        let is_worthwhile = self.room_for(Grade::NewBlocks) > 0 || self.refusals > 0;
        let current = self.extents.iter_mut().find(|extent| extent.room() > 0);
        current.filter(|_| is_worthwhile).map(OpenExtent::close).is_some()
    }

    /// Acknowledges the oldest entry in flight, which every copy must have by now. The slowest node took `at_node` over it.
    pub fn acknowledge(&mut self, now: Instant, at_node: Duration) -> Acknowledgement {
        let sent = self.in_flight.pop_front().expect("only an append in flight is answered");
        let (took, count) = (now - sent.sent_at, sent.entry.count());
        let has_not_queued = self.window_slots == WINDOW_SLOTS_AFTER_FAILURE
            || sent.sent_at >= self.progressed_at && self.in_flight.is_empty();
        self.unqueued_time = if has_not_queued { took } else { took.min(self.unqueued_time) };
        if took > 2 * self.unqueued_time + LONGEST_QUEUE {
            self.window_slots =
                WINDOW_SLOTS_AFTER_FAILURE.max(self.window_slots.saturating_sub(count.div_ceil(2)));
        } else if took.saturating_sub(at_node) < PROMPT {
            self.window_slots = WINDOW_SLOTS.min(self.window_slots + count);
        }
        let index = self.index_of(&sent);
        self.extents[index].acknowledge(sent.entry.count());
        self.unacknowledged_slots -= sent.entry.count();
        (self.progressed_at, self.failures) = (now, 0);
        self.failed_nodes.clear();
        Acknowledgement(sent)
    }

    /// Gives up on all appends in flight, and on every extent that has a copy on one of the `failed_nodes`.
    pub fn abandon_appends(&mut self, queue: &mut Queue, failed_nodes: Vec<NodeId>) {
        self.extents.iter_mut().for_each(OpenExtent::abandon_appends);
        self.close_where(|extent| extent.uses_any(&failed_nodes));
        queue.put_back(self.in_flight.drain(..).map(|sent| sent.entry));
        (self.unacknowledged_slots, self.window_slots) = (0, WINDOW_SLOTS_AFTER_FAILURE);
        self.failures += 1;
        self.failed_nodes = failed_nodes;
    }

    /// Widens the window after a failure that was one copy's alone. The others have shown that the link carries this much.
    pub fn keep_urgent_window(&mut self) {
        self.window_slots = self.window_slots.max(MAX_URGENT_IN_FLIGHT_SLOTS);
    }

    /// Fixes a cut. No record from the queue goes below `cut` from now on.
    pub fn fix_cut(&mut self, cut: ExtentNumber) {
        assert!(self.cut.replace(cut).is_none(), "a cut is passed before the next is fixed");
        self.extents.iter_mut().for_each(|extent| extent.is_set_aside |= extent.number < cut);
    }

    /// Once nothing below the cut is in flight, removes the extents below it and returns them with the cut. It must be
    /// asked before each acknowledgement, so that the cut is passed exactly between two records.
    pub fn pass_cut(&mut self) -> Option<(ExtentNumber, VecDeque<OpenExtent<C>>)> {
        let oldest = self.in_flight.front();
        let cut = self.cut.take_if(|cut| oldest.is_none_or(|sent| sent.first.extent() >= *cut))?;
        let below = self.extents.iter().take_while(|extent| extent.number < cut).count();
        let mut below: VecDeque<_> = self.extents.drain(..below).collect();
        below.iter_mut().for_each(|extent| extent.is_set_aside = false);
        Some((cut, below))
    }

    /// Removes the first extent if it has ended. No record will ever again be put in it, or before it.
    pub fn take_finished(&mut self) -> Option<OpenExtent<C>> {
        self.extents.pop_front_if(|extent| extent.is_finished())
    }

    /// Removes an extent that was closed before it took anything, wherever it is. Until it is sealed such an extent
    /// cannot be repaired, and the ones before it may take minutes to fill.
    pub fn take_unused_preallocation(&mut self) -> Option<OpenExtent<C>> {
        let is_unused = |extent: &OpenExtent<C>| extent.is_finished() && extent.acknowledged() == 0;
        self.extents.remove(self.extents.iter().position(is_unused)?)
    }
}

#[cfg(test)]
mod tests {
    use weir_core::slot::SLOT_BYTES;

    use super::super::queue::{Need, Submission};
    use super::*;

    const NOW: Instant = Instant(0);

    impl Copies for [u32; 2] {
        fn nodes(&self) -> impl Iterator<Item = NodeId> {
            self.map(NodeId).into_iter()
        }

        fn is_window_full(&self) -> bool {
            false
        }
    }

    /// Returns a log with an extent of four slots on each pair of nodes, and a queue with writes of these sizes.
    fn log_with(nodes: &[[u32; 2]], writes: &[u32]) -> (LogState<[u32; 2]>, Queue) {
        let (mut log, mut queue) = (LogState::default(), Queue::default());
        for (number, &copies) in (1..).zip(nodes) {
            log.add_extent(OpenExtent::new(ExtentNumber(number), Grade::NewBlocks, 4, copies, NOW));
        }
        for &count in writes {
            let (slots, submission) =
                (vec![0; count as usize * SLOT_BYTES].into(), Submission::new(None, count));
            queue.push(Entry { slots, heat: Vec::new(), need: Need::Overwrite, submission, was_sent: false });
        }
        (log, queue)
    }

    /// Returns the extent, the first slot and the count of each append.
    fn send_all(log: &mut LogState<[u32; 2]>, queue: &mut Queue) -> Vec<(u64, u32, u32)> {
        let describe = |sent: &Sent| (sent.first.extent().0, sent.first.slot(), sent.entry.count());
        std::iter::from_fn(|| Some(describe(log.next_append(queue, WriteAdmission::Everything, NOW)?)))
            .collect()
    }

    #[test]
    fn a_write_goes_on_in_the_next_extent_and_a_full_one_ends_once_it_is_acknowledged() {
        let (mut log, mut queue) = log_with(&[[0, 1], [2, 3]], &[3, 2]);
        assert_eq!(send_all(&mut log, &mut queue), [(1, 0, 3), (1, 3, 1), (2, 0, 1)]);
        assert_eq!(log.acknowledge(NOW, Duration::ZERO).first(), Location::new(ExtentNumber(1), 0));
        assert!(log.take_finished().is_none());
        log.acknowledge(NOW, Duration::ZERO);
        assert_eq!(log.take_finished().map(|extent| extent.acknowledged()), Some(4));
        assert_eq!(log.unacknowledged_slots(), 1);
    }

    #[test]
    fn small_writes_that_are_placed_together_share_an_append_within_their_extent() {
        let (mut log, mut queue) = log_with(&[[0, 1]], &[1, 2, 1, 1, 31, 1, 40, 1]);
        log.add_extent(OpenExtent::new(ExtentNumber(2), Grade::NewBlocks, 100, [2, 3], NOW));
        let (placed, mut appends) = (send_all(&mut log, &mut queue).len(), Vec::new());
        log.group_last(placed - 1, |entries, extent| appends.push((extent.number.0, entries.len())));
        assert_eq!(appends, [(1, 2), (2, 2), (2, 1), (2, 1), (2, 1)]);
    }

    /// The copies of an extent on a lagging node, whose window is full once it has been sent 64 slots.
    #[derive(Default)]
    struct Lagging {
        sent_slots: u32,
    }

    impl Copies for Lagging {
        fn nodes(&self) -> impl Iterator<Item = NodeId> {
            std::iter::empty()
        }

        fn is_window_full(&self) -> bool {
            self.sent_slots >= 64
        }
    }

    #[test]
    fn writes_that_are_ready_together_do_not_overrun_a_lagging_nodes_window() {
        let (mut log, (_, mut queue)) = (LogState::default(), log_with(&[], &[4; 100]));
        log.add_extent(OpenExtent::new(ExtentNumber(1), Grade::NewBlocks, 1000, Lagging::default(), NOW));
        log.send_ready(&mut queue, WriteAdmission::Everything, NOW, |entries, extent| {
            extent.copies.sent_slots += entries.iter().map(|sent| sent.entry.count()).sum::<u32>();
        });
        assert_eq!((log.extents()[0].copies.sent_slots, log.unacknowledged_slots()), (64, 64));
    }

    #[test]
    fn small_writes_that_pile_up_at_the_nodes_pause_their_log_once_at_most() {
        let (mut log, mut queue) = log_with(&[], &[]);
        (1..=2).for_each(|number| {
            log.add_extent(OpenExtent::new(ExtentNumber(number), Grade::NewBlocks, 200, [0, 1], NOW))
        });
        let mut is_sent = |log: &mut LogState<_>| {
            if queue.is_empty() {
                queue = log_with(&[], &[8]).1;
            }
            !send_all(log, &mut queue).is_empty()
        };
        assert_eq!((0..30).take_while(|_| is_sent(&mut log)).count(), 20);
        log.extents[0].close();
        assert!((0..25).all(|_| is_sent(&mut log)));
        assert_eq!(log.extents()[1].lane(), Lane::Bulk);
    }

    #[test]
    fn a_shared_trim_that_must_ask_for_room_waits_with_the_writes_and_stays_ahead_of_them() {
        let (mut log, mut queue) = log_with(&[[0, 1]], &[2]);
        let (slots, submission) = (vec![0; SLOT_BYTES].into(), Submission::new(None, 1));
        queue.push(Entry { slots, heat: Vec::new(), need: Need::SharedTrim, submission, was_sent: false });
        queue.treat_shared_trims_as_new_blocks();
        assert!(log.next_append(&mut queue, WriteAdmission::Paused, NOW).is_none());
        assert_eq!(send_all(&mut log, &mut queue), [(1, 0, 1), (1, 1, 2)]);
    }

    #[test]
    fn abandoned_records_go_first_into_an_extent_without_the_failed_node() {
        let (mut log, mut queue) = log_with(&[[0, 1], [1, 2], [2, 3]], &[1, 2, 1]);
        send_all(&mut log, &mut queue);
        log.acknowledge(NOW, Duration::ZERO);
        log.abandon_appends(&mut queue, vec![NodeId(1)]);
        assert_eq!(send_all(&mut log, &mut queue), [(3, 0, 2), (3, 2, 1)]);
        let ends = std::iter::from_fn(|| log.take_finished()).map(|extent| extent.acknowledged());
        assert_eq!(ends.collect::<Vec<_>>(), [1, 0]);
    }

    #[test]
    fn little_is_sent_after_a_failure_until_the_network_is_prompt_however_slow_the_nodes_are() {
        let (mut log, mut queue) = log_with(&[], &[1000]);
        log.add_extent(OpenExtent::new(ExtentNumber(1), Grade::NewBlocks, 1000, [0, 1], NOW));
        send_all(&mut log, &mut queue);
        log.abandon_appends(&mut queue, vec![NodeId(1)]);
        log.add_extent(OpenExtent::new(ExtentNumber(2), Grade::NewBlocks, 1000, [2, 3], NOW));
        assert_eq!(send_all(&mut log, &mut queue), [(2, 0, 32)]);
        log.acknowledge(NOW + PROMPT, Duration::ZERO);
        assert_eq!(send_all(&mut log, &mut queue), [(2, 32, 32)]);
        log.acknowledge(NOW + PROMPT, PROMPT);
        assert_eq!(send_all(&mut log, &mut queue), [(2, 64, 64)]);
    }

    /// While it is open, its volume keeps the last reserve from the cleaners for whom its next write waits.
    #[test]
    fn an_extent_that_takes_no_new_writes_becomes_idle_though_it_has_taken_an_abandoned_one() {
        let (mut log, mut queue) = log_with(&[[0, 1]], &[1]);
        send_all(&mut log, &mut queue);
        log.abandon_appends(&mut queue, vec![NodeId(1)]);
        log.add_extent(OpenExtent::new(ExtentNumber(2), Grade::Trims, 4, [2, 3], NOW));
        assert_eq!(send_all(&mut log, &mut queue), [(2, 0, 1)]);
        log.acknowledge(NOW, Duration::ZERO);
        assert!(log.extents()[1].is_idle_reservation(NOW + Duration::from_secs(1)));
    }

    #[test]
    fn a_cut_is_passed_exactly_between_the_records_that_were_sent_before_it_and_those_after() {
        let (mut log, mut queue) = log_with(&[[0, 1], [2, 3]], &[1, 1]);
        log.next_append(&mut queue, WriteAdmission::Everything, NOW);
        log.fix_cut(ExtentNumber(2));
        assert_eq!(send_all(&mut log, &mut queue), [(2, 0, 1)]);
        assert!(log.pass_cut().is_none());
        log.acknowledge(NOW, Duration::ZERO);
        let (_, below) = log.pass_cut().unwrap();
        assert_eq!(below.iter().map(OpenExtent::room).collect::<Vec<_>>(), [3]);
    }

    #[test]
    fn records_that_are_abandoned_below_a_cut_go_above_it() {
        let (mut log, mut queue) = log_with(&[[0, 1], [2, 3], [4, 5]], &[1]);
        send_all(&mut log, &mut queue);
        log.fix_cut(ExtentNumber(3));
        log.abandon_appends(&mut queue, vec![NodeId(1)]);
        assert_eq!(send_all(&mut log, &mut queue), [(3, 0, 1)]);
    }

    #[test]
    fn an_unused_preallocation_is_given_up_even_between_two_good_extents() {
        let (mut log, mut queue) = log_with(&[[0, 1], [2, 3], [4, 5]], &[1]);
        send_all(&mut log, &mut queue);
        log.close_where(|extent| extent.uses_any(&[NodeId(2)]));
        let unused = std::iter::from_fn(|| log.take_unused_preallocation()).map(|extent| extent.number.0);
        assert_eq!((unused.collect::<Vec<_>>(), log.extents().len()), (vec![2], 2));
    }
}
