//! The queue of appends that wait for the journal, which chooses those of the next commit. It does no I/O.
//!
//! Each piece's appends stay in order. Among pieces, the flow that has lately been given least goes first, so
//! flows that want more than there is get equal shares, and one that wants little never waits behind them.
//!
//! Order alone does not help once the journal is full, since room then comes back only as fast as spindles
//! destage. So a flow must also leave some room unused, and the more it has had or wants, the more it must
//! leave. That costs a heavy flow nothing, because destaging has long been at full speed by then.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_host::Instant;
use weir_wire::node::Flow;

use super::commit::Gathering;

/// What each flow has been given is halved this often.
const HALF_LIFE: Duration = Duration::from_millis(250);
/// A flow that has lately been given this many slots counts as heavy. That is about 3 MB/s.
const HEAVY_SLOTS: u32 = 256;
/// Heavy flows leave this share of the journal to the others.
const RESERVED_PERCENT: u32 = 10;
/// A large journal needs less. This many slots, or this share if that is more, last until the next destage has ended.
const AMPLE_RESERVE: (u32, u32) = (1024, 2);
/// When more slots than this are waiting, only pieces with few waiting may add more, and only up to twice
/// this total.
const MAX_WAITING_SLOTS: u32 = 16 << 10;
const LITTLE_SLOTS: u32 = 32;
/// A light flow waits for the batch that is being written, and then for its own. So while there is one, the heavy flows
/// together get only this much of a batch, which flash writes in half a millisecond.
const HEAVY_SLOTS_BESIDE_LIGHT: u32 = 60;
/// Many heavy flows are not a flood but the node's ordinary load, which one small batch after another could not carry. So
/// they get this much for each of them, if that is more.
const SLOTS_PER_HEAVY_FLOW: u32 = 10;
/// Where commits are slow, small batches would gain little and could not keep up. Heavy flows then get this
/// many slots for each millisecond by which the last small write was slow. Flash transfers them in less than that
/// time, so large batches shrink again.
const HEAVY_SLOTS_PER_MILLISECOND: u128 = 80;
/// Even quick flash may take this long over a commit, when it is busy with reads and fills. Larger batches would not
/// help then, and would need a write and a sync that each wait in that queue.
const SLOW_COMMIT_AFTER: Duration = Duration::from_millis(4);
/// A device takes this much in one request.
const MAX_SMALL_WRITE_BYTES: usize = 256 << 10;

/// A call that waits for the journal.
pub trait Waiting {
    /// How many of its slots are not in a batch yet.
    fn slots(&self) -> u32;
}

/// The limits on what the next batch may take.
#[derive(Clone, Copy)]
pub struct BatchLimits {
    pub batch_slots: u32,
    /// `free_slots` is what the journal has free, and `limit_slots` is its nominal size.
    pub free_slots: u32,
    pub limit_slots: u32,
    /// How many of the free slots need no compaction first, and how many a segment has.
    pub ready_slots: u32,
    pub segment_slots: u32,
}

impl BatchLimits {
    /// Returns what a flow may take, given the `slots` that it has lately had and now wants. A heavy one also leaves the last
    /// segment, or light ones would wait for compaction.
    fn left_to(self, slots: u32) -> u32 {
        let reserve = reserve_from(slots, self);
        let ready = self.ready_slots.saturating_sub(reserve.min(self.segment_slots));
        ready.min(self.free_slots.saturating_sub(reserve))
    }
}

struct PieceQueue<T> {
    flow: Flow,
    calls: VecDeque<T>,
    /// The slots that are waiting. Here and in the total, each call counts as one slot more, so that calls
    /// without slots are bounded too.
    slots: u32,
    /// When the piece last got slots into a batch, or else when it began to wait.
    served_at: Instant,
}

pub struct AppendQueue<T> {
    /// Calls that are for no piece share one queue.
    pieces: FxHashMap<Option<PieceId>, PieceQueue<T>>,
    /// The lists of pieces that have left the queue, and the order of the last batch, are kept for their memory.
    spare_lists: Vec<VecDeque<T>>,
    order: Vec<(u32, Option<PieceId>)>,
    slots: u32,
    calls: u32,
    gathering: Gathering,
    given_slots: FxHashMap<Flow, u32>,
    /// How many of those were heavy when they were last halved.
    heavy_flows: u32,
    halved_at: Instant,
    light_flow_seen_at: Option<Instant>,
    last_small_write_time: Duration,
}

impl<T> Default for AppendQueue<T> {
    fn default() -> Self {
        Self {
            pieces: FxHashMap::default(),
            spare_lists: Vec::new(),
            order: Vec::new(),
            calls: 0,
            gathering: Gathering::default(),
            slots: 0,
            given_slots: FxHashMap::default(),
            heavy_flows: 0,
            halved_at: Instant::default(),
            light_flow_seen_at: None,
            last_small_write_time: Duration::ZERO,
        }
    }
}

impl<T: Waiting> AppendQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub fn admits(&self, piece: Option<PieceId>) -> bool {
        let has_little = || self.pieces.get(&piece).is_none_or(|queue| queue.slots < LITTLE_SLOTS);
        self.slots < MAX_WAITING_SLOTS || (self.slots < 2 * MAX_WAITING_SLOTS && has_little())
    }

    pub fn push(&mut self, piece: Option<PieceId>, flow: Flow, call: T, now: Instant) {
        let queue = self.pieces.entry(piece).or_insert_with(|| PieceQueue {
            flow,
            calls: self.spare_lists.pop().unwrap_or_default(),
            slots: 0,
            served_at: now,
        });
        queue.slots += call.slots() + 1;
        self.slots += call.slots() + 1;
        self.calls += 1;
        queue.calls.push_back(call);
        self.gathering.note_append(flow.id, now);
    }

    /// Returns until when the waiting calls should wait for more, if at all.
    pub fn held_until(&self, now: Instant) -> Option<Instant> {
        self.gathering.holds_until(self.pieces.len(), self.slots - self.calls, now)
    }

    pub fn spares_flash(&self) -> bool {
        self.gathering.spares_flash(self.pieces.len())
    }

    pub fn take_all(&mut self) -> Vec<T> {
        (self.slots, self.calls) = (0, 0);
        std::mem::take(&mut self.pieces).into_values().flat_map(|queue| queue.calls).collect()
    }

    /// Whether a batch would take anything.
    pub fn can_go_on(&self, room: BatchLimits, now: Instant) -> bool {
        self.pieces.values().any(|queue| room.left_to(self.given_to(queue.flow) + queue.demand(now)) > 0)
    }

    /// Chooses the appends of one batch, and returns the calls of which nothing is left.
    ///
    /// `add` is given each call with the most slots that it may have. It takes as many as it can from the call, and
    /// returns false if the batch cannot have the call at all.
    pub fn fill_batch(
        &mut self,
        mut room: BatchLimits,
        now: Instant,
        mut add: impl FnMut(&mut T, u32) -> bool,
    ) -> Vec<T> {
        self.decay(now);
        self.gathering.note_commit(now);
        let mut order = std::mem::take(&mut self.order);
        order.extend(self.pieces.iter().map(|(&piece, queue)| (self.given_to(queue.flow), piece)));
        order.sort_unstable();
        let mut finished = Vec::with_capacity(self.calls.min(room.batch_slots) as usize);
        // Short queues and long ones have an allowance each, or a large append would keep small ones out of several batches.
        let mut allowances = self.allowances_beside_light();
        for (_, piece) in order.drain(..) {
            let queue = self.pieces.get_mut(&piece).expect("it has just been listed");
            let given = self.given_slots.entry(queue.flow).or_default();
            // Waiting slots count too, so that a flood is heavy from its first append.
            let is_heavy = *given + queue.slots >= HEAVY_SLOTS;
            let allowance = &mut allowances[usize::from(queue.slots > LITTLE_SLOTS)];
            if !is_heavy && piece.is_some() {
                self.light_flow_seen_at = Some(now);
            }
            let is_beside_light = self.light_flow_seen_at.is_some_and(|at| now - at < 4 * HALF_LIFE);
            let mut most = room.batch_slots.min(room.left_to(*given + queue.demand(now)));
            if is_heavy && is_beside_light {
                most = most.min(*allowance);
            }
            let (slots_before, finished_before) = (queue.slots, finished.len());
            let taken = queue.take(most, &mut add, &mut finished);
            assert_eq!(slots_before - queue.slots, taken + (finished.len() - finished_before) as u32);
            self.slots -= slots_before - queue.slots;
            *given += taken;
            if taken > 0 {
                queue.served_at = now;
            }
            *allowance = allowance.saturating_sub(if is_heavy { taken } else { 0 });
            // A call that nobody wants any more is dropped whole, so it may count for more than there was room for.
            room.batch_slots -= taken.min(most);
            room.free_slots -= taken.min(most);
            room.ready_slots -= taken.min(most);
            if queue.calls.is_empty() {
                let left = self.pieces.remove(&piece).map(|queue| queue.calls);
                self.spare_lists.extend(left.filter(|list| list.capacity() <= LITTLE_SLOTS as usize));
            }
        }
        self.order = order;
        self.calls -= finished.len() as u32;
        finished
    }

    /// Notes a durable write to the journal. A large one is slow by its size, and must not lead to a larger one still.
    pub fn note_write(&mut self, bytes: usize, took: Duration) {
        if bytes <= MAX_SMALL_WRITE_BYTES {
            self.last_small_write_time = took;
        }
    }

    /// Returns the slots that heavy flows may have for their short queues, and for their long ones. The long make room for a
    /// few others, so that the batch is still one request to the device.
    fn allowances_beside_light(&self) -> [u32; 2] {
        let most = self.most_heavy_slots_beside_light();
        let short = self.pieces.values().map(|queue| queue.slots).filter(|&slots| slots <= LITTLE_SLOTS);
        [most, most - Some(short.sum()).filter(|&slots| slots <= most * 2 / 3).unwrap_or(0)]
    }

    fn most_heavy_slots_beside_light(&self) -> u32 {
        let slow_by = self.last_small_write_time.saturating_sub(SLOW_COMMIT_AFTER);
        let slots = slow_by.as_micros() * HEAVY_SLOTS_PER_MILLISECOND / 1000;
        let for_flows = self.heavy_flows * SLOTS_PER_HEAVY_FLOW;
        u32::try_from(slots).unwrap_or(u32::MAX).max(HEAVY_SLOTS_BESIDE_LIGHT).max(for_flows)
    }

    fn given_to(&self, flow: Flow) -> u32 {
        self.given_slots.get(&flow).copied().unwrap_or(0)
    }

    fn decay(&mut self, now: Instant) {
        let halvings =
            ((now - self.halved_at).as_millis() / HALF_LIFE.as_millis()).min(u32::BITS.into()) as u32;
        if halvings > 0 {
            self.halved_at = now;
            let is_heavy = |&&given: &&u32| given >> (halvings - 1) >= HEAVY_SLOTS;
            self.heavy_flows = self.given_slots.values().filter(is_heavy).count() as u32;
            self.given_slots.retain(|_, given| {
                *given = given.checked_shr(halvings).unwrap_or(0);
                *given > 0
            });
        }
    }
}

impl<T: Waiting> PieceQueue<T> {
    /// Returns how many waiting slots count against the flow. Without this, a heavy flow that is kept waiting
    /// would soon count as light. It halves each second, so that light flows which keep the journal full
    /// cannot starve a large append.
    fn demand(&self, now: Instant) -> u32 {
        let halvings = (now - self.served_at).as_secs().min(31) as u32;
        self.slots.min(2 * HEAVY_SLOTS) >> halvings
    }

    /// Offers up to `most` slots to `add`, and returns how many were taken.
    fn take(&mut self, most: u32, add: &mut impl FnMut(&mut T, u32) -> bool, finished: &mut Vec<T>) -> u32 {
        let mut taken = 0;
        while taken < most
            && let Some(call) = self.calls.front_mut()
        {
            let before = call.slots();
            if !add(call, most - taken) {
                break;
            }
            taken += before - call.slots();
            self.slots -= before - call.slots();
            if call.slots() > 0 {
                break;
            }
            self.slots -= 1;
            finished.extend(self.calls.pop_front());
        }
        taken
    }
}

/// How much of the journal a flow must leave free, given the `slots` that it has lately had and now wants.
fn reserve_from(slots: u32, room: BatchLimits) -> u32 {
    let share = |percent: u32| u64::from(room.limit_slots) * u64::from(percent) / 100;
    let most = share(RESERVED_PERCENT).min(share(AMPLE_RESERVE.1).max(AMPLE_RESERVE.0.into()));
    // A heavy flow that is new to the node counts as light at first. In a small journal, that must end before
    // it has taken half of the reserve.
    let heavy_slots = (most / 2).clamp(1, HEAVY_SLOTS.into());
    (most * u64::from(slots).min(heavy_slots) / heavy_slots) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    const AMPLE: BatchLimits = BatchLimits {
        batch_slots: 1024,
        free_slots: 10_000,
        limit_slots: 10_000,
        ready_slots: 200_000,
        segment_slots: 300,
    };

    /// Its flow, and the slots that are left of it.
    struct Call(u32, u32);

    impl Waiting for Call {
        fn slots(&self) -> u32 {
            self.1
        }
    }

    fn push(queue: &mut AppendQueue<Call>, flow: u32, slots: u32) {
        queue.push(
            Some(PieceId(flow.into())),
            Flow { id: flow, ..Default::default() },
            Call(flow, slots),
            Instant(0),
        );
    }

    /// Returns the slots that each of three flows gets.
    fn batch(queue: &mut AppendQueue<Call>, room: BatchLimits) -> [u32; 3] {
        let mut taken = [0; 3];
        queue.fill_batch(room, Instant(0), |Call(flow, left), most| {
            taken[*flow as usize] += most.min(*left);
            *left -= most.min(*left);
            true
        });
        taken
    }

    #[test]
    fn floods_get_equal_shares_however_much_each_has_waiting() {
        let mut queue = AppendQueue::default();
        (0..40).for_each(|_| push(&mut queue, 0, 256));
        (0..20).for_each(|_| push(&mut queue, 1, 256));
        let batches: Vec<_> = (0..8).map(|_| batch(&mut queue, AMPLE)).collect();
        assert_eq!([0, 1].map(|flow| batches.iter().map(|taken| taken[flow]).sum::<u32>()), [4096; 2]);
    }

    #[test]
    fn a_light_flow_is_in_the_next_batch_which_is_then_small_unless_commits_are_slow() {
        let mut queue = AppendQueue::default();
        (0..40).for_each(|_| push(&mut queue, 0, 256));
        assert_eq!(batch(&mut queue, AMPLE), [1024, 0, 0]);
        push(&mut queue, 2, 1);
        assert_eq!(batch(&mut queue, AMPLE), [58, 0, 1]);
        queue.note_write(4096, Duration::from_millis(30));
        assert_eq!(batch(&mut queue, AMPLE), [1024, 0, 0]);
        queue.note_write(4096, Duration::from_millis(1));
        assert_eq!(batch(&mut queue, AMPLE), [60, 0, 0]);
        // One quick commit says nothing about a device whose queue is usually long.
        queue.note_write(4096, Duration::from_millis(8));
        assert_eq!(batch(&mut queue, AMPLE), [320, 0, 0]);
    }

    #[test]
    fn many_heavy_flows_get_larger_batches_beside_a_light_one_until_they_have_ended() {
        let mut queue = AppendQueue::default();
        let mut taken_at = |millis, flows: std::ops::Range<u32>, slots| {
            flows.for_each(|flow| push(&mut queue, flow, slots));
            let mut taken = 0;
            let room =
                BatchLimits { batch_slots: 100_000, free_slots: 200_000, limit_slots: 200_000, ..AMPLE };
            queue.fill_batch(room, Instant(0) + Duration::from_millis(millis), |Call(_, left), most| {
                taken += most.min(*left);
                *left -= most.min(*left);
                true
            });
            taken
        };
        assert_eq!(taken_at(0, 1..31, 600), 18_000);
        taken_at(250, 0..1, 1);
        assert_eq!(taken_at(251, 1..31, 40), 300);
        taken_at(2000, 0..1, 1);
        assert_eq!(taken_at(2001, 1..31, 300), 60);
    }

    #[test]
    fn a_commit_that_was_slow_by_its_size_does_not_make_the_next_one_large() {
        let mut queue = AppendQueue::default();
        push(&mut queue, 0, 900);
        push(&mut queue, 2, 1);
        queue.light_flow_seen_at = Some(Instant(0));
        queue.note_write(4 << 20, Duration::from_millis(15));
        assert_eq!(batch(&mut queue, AMPLE), [58, 0, 1]);
    }

    #[test]
    fn the_small_appends_of_a_heavy_flow_do_not_wait_behind_a_large_one() {
        let mut queue = AppendQueue::default();
        push(&mut queue, 1, 900);
        batch(&mut queue, AMPLE);
        [256, 8, 1].into_iter().zip(0..).for_each(|(slots, flow)| push(&mut queue, flow, slots));
        queue.light_flow_seen_at = Some(Instant(0));
        assert_eq!(batch(&mut queue, AMPLE), [49, 8, 1]);
    }

    #[test]
    fn a_flood_leaves_the_last_of_the_journal_and_of_the_queue_to_light_flows() {
        let mut queue = AppendQueue::default();
        while queue.admits(Some(PieceId(0))) {
            push(&mut queue, 0, 256);
        }
        assert!(queue.admits(Some(PieceId(2))));
        batch(&mut queue, AMPLE);
        let tight = BatchLimits { free_slots: 1000, ..AMPLE };
        assert!(!queue.can_go_on(tight, Instant(0)));
        push(&mut queue, 2, 1);
        assert!(queue.can_go_on(tight, Instant(0)));
        assert_eq!(batch(&mut queue, tight), [0, 0, 1]);
    }

    #[test]
    fn a_flood_leaves_the_last_segment_however_much_compaction_could_free() {
        let mut queue = AppendQueue::default();
        (0..8).for_each(|_| push(&mut queue, 0, 256));
        assert_eq!(batch(&mut queue, BatchLimits { ready_slots: 600, ..AMPLE }), [300, 0, 0]);
        assert!(!queue.can_go_on(BatchLimits { ready_slots: 300, ..AMPLE }, Instant(0)));
    }

    #[test]
    fn a_flood_that_has_had_nothing_lately_leaves_the_reserve_too_but_not_for_ever() {
        let (mut queue, tight) = (AppendQueue::default(), BatchLimits { free_slots: 500, ..AMPLE });
        (0..8).for_each(|_| push(&mut queue, 0, 256));
        let after = |seconds| Instant(0) + Duration::from_secs(seconds);
        assert_eq!([1, 3].map(|seconds| queue.can_go_on(tight, after(seconds))), [false, true]);
    }
}
