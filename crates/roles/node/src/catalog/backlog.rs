//! Tracks the slots that are in the journal and not yet on a spindle, and chooses which pieces to destage
//! next.
//!
//! Most logs are flushed and deleted while they are still here, and then cost the spindles
//! nothing. So a slot stays until the journal needs its room or it has grown old.
//!
//! A destage costs one seek however little it moves. For a given journal size, the seeks are fewest when each
//! piece is destaged at a size proportional to the square root of its write rate. Choosing the piece with the
//! highest product of slots and age achieves that, but leaves segments partly live, for compaction to move. Where pieces are
//! few and fast, that would move most slots. They then go *in order*: each stays until the journal is about to come round to it.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_host::Instant;

use super::space::{Access, Space};
use super::write_buffer::WriteBuffer;
use crate::format::{Address, DeviceId};

/// Pieces are scheduled for destaging while more than this share of the journal is waiting. The rest absorbs
/// bursts.
const HIGH_FILL: f32 = 0.68;
/// The rest has proved too little if appends have all but run out of segments. This share then takes its place for a while,
/// which costs four tenths more seeks, and spares compaction seven tenths of its moves.
const HIGH_FILL_AFTER_SHORTAGE: f32 = 0.38;
const SHORTAGE_IS_RECENT_FOR: Duration = Duration::from_secs(30);
/// If pieces have this many slots in the journal on average, a seek for each costs little beside its transfer.
const LONG_TAIL_SLOTS: usize = 128;
/// It is then cheaper to destage them in order than to compact segments that have more than one live slot in so many.
/// Compaction would also fall behind, and appends would wait for it. This holds for as long as a shortage does.
const COSTLY_ABOVE_ONE_IN: usize = 10;
/// In order, a piece is due once this share of the journal has been written since its first slot. Compaction begins at about 1.
const DUE_AT_DEPTH: f32 = 0.65;
/// A smaller journal has too little room beyond that depth to last until a round has ended.
const LEAST_SLOTS_TO_GO_IN_ORDER: u32 = 2000;
/// A piece that takes a third of what its spindle can transfer does not wait for its turn in that order.
const STREAM_SLOTS_PER_SECOND: f32 = 15_000.0;
const LOOKS_IN_A_LAP: u32 = 64;
/// An open piece with fewer slots is cheaper to move than to destage.
const LEAST_SLOTS_WORTH_A_SEEK: usize = 32;
/// A crowded cell's cleaners delete a log's extents within seconds. Busy spindles then destage only above this fill.
const FILL_WHILE_AWAITING_CLEANERS: f32 = 0.85;
/// A smaller journal does not hold a second of a busy node's writes, so no flush would come in time.
const LEAST_SLOTS_TO_AWAIT_FLUSHES: u32 = 4000;
/// A log's extent must be sealed, read, written as a stripe and deleted. That takes most of this time, so a journal that is filled
/// sooner has destaged it by then.
const LEAST_TIME_TO_AWAIT_FLUSHES: Duration = Duration::from_secs(2);
/// In a small journal, busy spindles take no piece below this fill. Above it a small piece waits for a round, and shares its sync.
const LOW_FILL: f32 = 0.5;
const CLEANING_IS_RECENT_FOR: Duration = Duration::from_secs(3);
/// Above this fill, every spindle destages, and freeing space soon matters more than saving seeks later.
const CRITICAL_FILL: f32 = 0.9;
/// Compaction wears flash in order to save seeks, which an idle spindle can spare. So for this long after a slot has been
/// moved, each spindle gets a spare round whenever it has rested from its last.
const COMPACTION_IS_RECENT_FOR: Duration = Duration::from_secs(10);
/// This holds the seeks of spare rounds to about a sixth of a spindle's time.
const REST_PER_SEEK: Duration = Duration::from_millis(60);
const BETWEEN_LOOKS_FOR_SPARE_ROUNDS: Duration = Duration::from_millis(50);
/// None of a round's room is freed until its sync, and a longer one would let a fast piece fill a small journal meanwhile.
const ROUND_WHILE_BUSY: RoundLimits = RoundLimits { pieces: 5, least_score_share: 0.4 };
/// Rounds end sooner on spindles that have time, so more pieces can share a sync and a look at the label.
const ROUND: RoundLimits = RoundLimits { pieces: 8, least_score_share: 0.25 };
/// A piece that cannot grow any more counts as this many times as old.
const CLOSED_AGE_FACTOR: f32 = 4.0;
/// A piece with this many slots in the journal gains little by waiting for more.
const READY_SLOTS: usize = 256;
/// A piece that takes an eighth of the journal in this time would fill it before its log could be flushed.
const OUTRUNS_FLUSHES_WITHIN: Duration = Duration::from_millis(250);
/// The most slots that one destage of a piece takes.
pub const MAX_STEP_SLOTS: u32 = 1024;
/// A run of this many slots is read on its own, because copying it would cost more than a separate read.
const LONG_RUN_SLOTS: usize = 32;
/// How long a slot may stay in a journal for each [`GIB_SLOTS`] of its size, even if there is room to spare.
const MAX_AGE: Duration = Duration::from_secs(10);
const GIB_SLOTS: u32 = 1 << 18;

/// Which pieces are destaged along with the best one on their spindle, in a round that is meant to free space.
struct RoundLimits {
    pieces: usize,
    /// Each has at least this share of the best one's score.
    least_score_share: f32,
}

/// A piece's slots in the journal.
struct Tail {
    spindle: DeviceId,
    /// The index of the first slot. It is the piece's count of destaged slots, or one less while the page in
    /// which the last of those ends is to be written again.
    first: u32,
    addresses: VecDeque<Address>,
    since: Instant,
    /// About how many slots the journal had been given before the first of these.
    slots_before: u64,
    /// Whether it is destaged however empty the journal is, step after step.
    is_leaving: bool,
    may_grow: bool,
    /// While the tail is scheduled for destaging, this is the size that it had when it was scheduled.
    scheduled: Option<u32>,
}

impl Tail {
    /// Returns the tail's score. The piece with the highest score is destaged first.
    fn score(&self, fill: f32, now: Instant) -> f32 {
        let age =
            (now - self.since).as_secs_f32().max(1e-9) * if self.may_grow { 1.0 } else { CLOSED_AGE_FACTOR };
        self.addresses.len() as f32 * if fill > CRITICAL_FILL { age.sqrt() } else { age }
    }
}

#[derive(Default)]
pub struct Backlog {
    /// How many slots the journal is sure to take.
    nominal_slots: u32,
    tails: FxHashMap<PieceId, Tail>,
    slots: u32,
    /// How many it has ever been given, and at which count the oldest pieces are looked for again.
    given_slots: u64,
    next_look_for_oldest: u64,
    is_in_order: bool,
    scheduled_slots: u32,
    /// How many pieces are scheduled on each spindle that has any.
    scheduled_pieces: FxHashMap<DeviceId, u32>,
    /// How long it has lately taken to fill a quarter of the journal, when the present one began, and how many slots that has.
    quarters: (Duration, Instant, u32),
    rested_at: FxHashMap<DeviceId, Instant>,
    spare_rounds_until: Instant,
    shortage_is_recent_until: Instant,
    costly_compaction_is_recent_until: Instant,
    urgent_cleaning_is_recent_until: Instant,
    next_look_for_spare_rounds: Instant,
    /// The pieces that are leaving, and are ready for their next step. Some may have been deleted since.
    leaving: Vec<PieceId>,
    due: Vec<(DeviceId, PieceId)>,
    pub are_spindles_busy: bool,
    pub write_buffer: WriteBuffer,
}

impl Backlog {
    pub fn new(nominal_slots: u32) -> Self {
        Self {
            nominal_slots,
            quarters: (LEAST_TIME_TO_AWAIT_FLUSHES / 4, Instant::default(), 0),
            ..Self::default()
        }
    }

    pub fn slots(&self) -> u32 {
        self.slots
    }

    /// How many slots cannot be destaged, because their spindles are out of service.
    pub fn blocked_slots(&self, space: &Space) -> u32 {
        if space.has_only_writable_spindles() {
            return 0;
        }
        let blocked = self.tails.values().filter(|tail| space.access(tail.spindle) < Access::Draining);
        blocked.map(|tail| tail.addresses.len() as u32).sum()
    }

    /// Which of a piece's slots are in the journal, if any.
    pub fn range_of(&self, piece: PieceId) -> Option<Range<u32>> {
        self.tails.get(&piece).map(|tail| tail.first..tail.first + tail.addresses.len() as u32)
    }

    pub fn address(&self, piece: PieceId, index: u32) -> Option<Address> {
        let tail = self.tails.get(&piece)?;
        tail.addresses.get(index.checked_sub(tail.first)? as usize).copied()
    }

    /// The addresses of those of `slots` that are in the journal, each with its index.
    pub fn addresses(&self, piece: PieceId, slots: Range<u32>) -> impl Iterator<Item = (u32, Address)> {
        self.tails.get(&piece).into_iter().flat_map(move |tail| {
            let held = slots.start.max(tail.first)..slots.end.min(tail.first + tail.addresses.len() as u32);
            held.map(|index| (index, tail.addresses[(index - tail.first) as usize]))
        })
    }

    /// Splits `slots` so that each long run that is contiguous in the journal is a range of its own, which
    /// can be read without a copy.
    pub fn cut_at_long_runs(&self, piece: PieceId, slots: Range<u32>) -> Vec<Range<u32>> {
        let placed: Vec<_> = self.addresses(piece, slots.clone()).collect();
        let runs = placed.chunk_by(|(_, one), (_, next)| *one != Address::LOST && one.after(1) == *next);
        let long = runs.filter(|run| run.len() >= LONG_RUN_SLOTS);
        let cuts = long.flat_map(|run| [run[0].0, run[0].0 + run.len() as u32]);
        let mut bounds: Vec<_> =
            [slots.start].into_iter().chain(cuts.filter(|&cut| cut < slots.end)).collect();
        bounds.dedup();
        bounds.push(slots.end);
        bounds.windows(2).map(|pair| pair[0]..pair[1]).collect()
    }

    /// Changes the address of a slot, unless it has left the old one.
    pub fn relocate(&mut self, piece: PieceId, index: u32, from: Address, to: Address) -> bool {
        let is_there = self.address(piece, index) == Some(from);
        if let Some(tail) = self.tails.get_mut(&piece).filter(|_| is_there) {
            tail.addresses[(index - tail.first) as usize] = to;
        }
        is_there
    }

    /// Notes that this many slots are being moved, out of segments that hold `among`.
    pub fn note_compaction(&mut self, moved: usize, among: usize, now: Instant) {
        if moved * COSTLY_ABOVE_ONE_IN > among {
            self.costly_compaction_is_recent_until = now + SHORTAGE_IS_RECENT_FOR;
        }
        self.spare_rounds_until = now + COMPACTION_IS_RECENT_FOR;
    }

    pub fn note_urgent_cleaning(&mut self, now: Instant) {
        self.urgent_cleaning_is_recent_until = now + CLEANING_IS_RECENT_FOR;
    }

    /// Whether slots stay for as long as the journal can keep them, since they are likely to be deleted meanwhile.
    fn awaits_cleaners(&self, now: Instant) -> bool {
        self.slots_that_can_await_flushes(now) > 0
            && self.are_spindles_busy
            && now < self.urgent_cleaning_is_recent_until
    }

    pub fn note_shortage(&mut self, now: Instant) {
        self.shortage_is_recent_until = now + SHORTAGE_IS_RECENT_FOR;
    }

    /// Adds a slot at either end of the piece's tail.
    pub fn add(&mut self, piece: PieceId, spindle: DeviceId, index: u32, address: Address, now: Instant) {
        let tail = self.tails.entry(piece).or_insert_with(|| Tail {
            spindle,
            first: index,
            addresses: VecDeque::new(),
            since: now,
            slots_before: self.given_slots,
            is_leaving: false,
            may_grow: true,
            scheduled: None,
        });
        if index + 1 == tail.first {
            tail.first = index;
            tail.addresses.push_front(address);
        } else {
            assert_eq!(index, tail.first + tail.addresses.len() as u32, "a tail has no gaps");
            tail.addresses.push_back(address);
        }
        self.slots += 1;
        self.given_slots += 1;
        let (usual, began, slots) = self.quarters;
        self.quarters = match slots < self.nominal_slots / 4 {
            true => (usual, began, slots + 1),
            false => ((3 * usual + (now - began).min(LEAST_TIME_TO_AWAIT_FLUSHES)) / 4, now, 0),
        };
    }

    /// Returns the size of the journal, unless it is too small or is being filled too fast for logs to be flushed in time.
    pub fn slots_that_can_await_flushes(&self, now: Instant) -> u32 {
        if self.is_small() || self.is_filled_fast(now) { 0 } else { self.nominal_slots }
    }

    fn is_small(&self) -> bool {
        self.nominal_slots < LEAST_SLOTS_TO_AWAIT_FLUSHES
    }

    fn is_filled_fast(&self, now: Instant) -> bool {
        let (usual, began, _) = self.quarters;
        4 * usual.max(now - began) < LEAST_TIME_TO_AWAIT_FLUSHES
    }

    fn goes_in_order(&self, now: Instant) -> bool {
        self.nominal_slots >= LEAST_SLOTS_TO_GO_IN_ORDER
            && self.slots as usize >= self.tails.len() * LONG_TAIL_SLOTS
            && (now < self.costly_compaction_is_recent_until || self.is_filled_fast(now))
            && !self.awaits_cleaners(now)
    }

    /// Removes a piece's slots from `end` on, and returns their addresses.
    pub fn truncate(&mut self, piece: PieceId, end: u32) -> Vec<Address> {
        let Some(held) = self.range_of(piece) else { return Vec::new() };
        let kept = end.clamp(held.start, held.end) - held.start;
        self.remove(piece, |tail| tail.addresses.drain(kept as usize..).collect())
    }

    /// Ends a destage. Removes the slots before `end`, and returns their addresses.
    pub fn pop_destaged(&mut self, piece: PieceId, end: u32, now: Instant) -> Vec<Address> {
        self.unschedule(piece);
        let given_slots = self.given_slots;
        self.remove(piece, |tail| {
            let first = std::mem::replace(&mut tail.first, end);
            tail.slots_before +=
                (given_slots - tail.slots_before) * u64::from(end - first) / tail.addresses.len() as u64;
            tail.since = now;
            tail.addresses.drain(..(end - first) as usize).collect()
        })
    }

    pub fn unschedule(&mut self, piece: PieceId) {
        let Some(tail) = self.tails.get_mut(&piece) else { return };
        if let Some(slots) = tail.scheduled.take() {
            self.scheduled_slots -= slots;
            let pieces = self.scheduled_pieces.get_mut(&tail.spindle).expect("this piece is counted");
            *pieces -= 1;
            if *pieces == 0 {
                self.scheduled_pieces.remove(&tail.spindle);
                self.next_look_for_oldest = 0;
            }
        }
    }

    /// Notes that a piece's tail has changed, or that it cannot grow any more.
    pub fn update_readiness(&mut self, piece: PieceId, may_grow: bool) {
        let (is_busy, is_half_full) = (self.are_spindles_busy, self.has_more_waiting_than(LOW_FILL));
        let is_eager = self.is_small() && !self.is_in_order;
        let Some(tail) = self.tails.get_mut(&piece) else { return };
        tail.may_grow = may_grow;
        if tail.scheduled.is_none() {
            let is_long = tail.addresses.len() >= READY_SLOTS;
            let has_turn = if is_long { !is_busy || is_half_full } else { !is_busy && !is_half_full };
            tail.is_leaving |= has_turn && is_eager;
            tail.is_leaving &= is_long || !may_grow;
            self.leaving.extend(tail.is_leaving.then_some(piece));
        }
    }

    /// Notes that slots have been appended to a piece's tail.
    pub fn grown(&mut self, piece: PieceId, may_grow: bool, now: Instant) {
        let Some(tail) = self.tails.get_mut(&piece) else { return };
        let eighths = tail.addresses.len() as u32 / (self.nominal_slots / 8).max(1);
        let is_stream =
            tail.addresses.len() as f32 > STREAM_SLOTS_PER_SECOND * (now - tail.since).as_secs_f32();
        tail.is_leaving |=
            now - tail.since < OUTRUNS_FLUSHES_WITHIN * eighths && (is_stream || !self.is_in_order);
        self.update_readiness(piece, may_grow);
    }

    /// Notes that recovery has found all of a piece's tail. Recovery may be waiting for its segments, however empty the journal is.
    pub fn recovered(&mut self, piece: PieceId) {
        self.tails.get_mut(&piece).into_iter().for_each(|tail| tail.is_leaving = true);
        self.update_readiness(piece, false);
    }

    pub fn max_age(&self) -> Duration {
        MAX_AGE * (self.nominal_slots / GIB_SLOTS).max(1)
    }

    pub fn let_go_older_than(&mut self, age: Duration, now: Instant) {
        for (&piece, tail) in self.tails.iter_mut().filter(|(_, tail)| now - tail.since >= age) {
            tail.is_leaving = true;
            self.leaving.push(piece);
        }
    }

    /// Schedules what the journal's `fill` calls for, and returns all that has been scheduled since the last call.
    /// Each piece stays scheduled until [`Backlog::pop_destaged`] or [`Backlog::unschedule`].
    pub fn take_due(&mut self, fill: f32, space: &Space, now: Instant) -> Vec<(DeviceId, PieceId)> {
        std::mem::take(&mut self.leaving).into_iter().for_each(|piece| self.schedule(piece, space));
        self.is_in_order = self.goes_in_order(now);
        self.schedule_for_room(fill, space, now);
        if self.is_in_order {
            self.schedule_oldest(space);
        } else if (self.next_look_for_spare_rounds..self.spare_rounds_until).contains(&now)
            && !self.awaits_cleaners(now)
        {
            self.next_look_for_spare_rounds = now + BETWEEN_LOOKS_FOR_SPARE_ROUNDS;
            self.schedule_rounds(true, |_| true, fill, space, now);
        }
        for round in self.due.chunk_by(|one, next| one.0 == next.0) {
            // The sync is one more seek. The look at the label earns no rest, which would put spare rounds off.
            self.rested_at.insert(round[0].0, now + REST_PER_SEEK * (round.len() as u32 + 1));
        }
        std::mem::take(&mut self.due)
    }

    fn has_more_waiting_than(&self, fill: f32) -> bool {
        self.slots > self.scheduled_slots + (self.nominal_slots as f32 * fill) as u32
    }

    /// Gives a round to each idle spindle that has a piece which is due. Those that are closed or half as old share its sync.
    fn schedule_oldest(&mut self, space: &Space) {
        if self.given_slots < self.next_look_for_oldest {
            return;
        }
        self.next_look_for_oldest = self.given_slots + u64::from(self.nominal_slots / LOOKS_IN_A_LAP);
        let depth_of =
            |tail: &Tail| (self.given_slots - tail.slots_before) as f32 / self.nominal_slots as f32;
        let is_ripe = |tail: &Tail| {
            !tail.may_grow
                || tail.addresses.len() >= LEAST_SLOTS_WORTH_A_SEEK && depth_of(tail) >= DUE_AT_DEPTH / 2.0
        };
        let ripe = self
            .tails
            .iter()
            .filter(|(_, it)| is_ripe(it) && !self.scheduled_pieces.contains_key(&it.spindle));
        let mut ripe = Vec::from_iter(
            ripe.map(|(&piece, it)| (it.spindle, it.slots_before, piece, depth_of(it) >= DUE_AT_DEPTH)),
        );
        ripe.sort_unstable();
        for round in ripe.chunk_by(|one, next| one.0 == next.0).filter(|round| round[0].3) {
            round.iter().take(ROUND.pieces).for_each(|&(_, _, piece, _)| self.schedule(piece, space));
        }
    }

    /// Frees journal space by scheduling a round of destages on each idle spindle. Choosing before a spindle
    /// is idle would queue small pieces ahead of those that have grown large by the time that it is free.
    fn schedule_for_room(&mut self, fill: f32, space: &Space, now: Instant) {
        let high = match () {
            // To destage more after a shortage would slow the cleaners, and so cause the next.
            _ if self.awaits_cleaners(now) => FILL_WHILE_AWAITING_CLEANERS,
            _ if now < self.shortage_is_recent_until && !self.is_in_order => HIGH_FILL_AFTER_SHORTAGE,
            _ => HIGH_FILL,
        };
        let needs_room = |backlog: &Self| fill > CRITICAL_FILL || backlog.has_more_waiting_than(high);
        if needs_room(self) {
            self.schedule_rounds(false, needs_room, fill, space, now);
        }
    }

    /// Gives a round to each idle spindle for as long as the journal `needs_room`. A spare one waits for its rest.
    fn schedule_rounds(
        &mut self,
        are_spare: bool,
        needs_room: impl Fn(&Self) -> bool,
        fill: f32,
        space: &Space,
        now: Instant,
    ) {
        if self.scheduled_pieces.len() >= space.writable_spindles() {
            return;
        }
        let has_rested = |spindle| !are_spare || self.rested_at.get(spindle).is_none_or(|&at| now >= at);
        let is_idle = |spindle| !self.scheduled_pieces.contains_key(spindle) && has_rested(spindle);
        let on_idle_spindles = self.tails.iter().filter(|(_, tail)| is_idle(&tail.spindle));
        let mut ranked: Vec<_> =
            on_idle_spindles.map(|(&piece, tail)| (tail.score(fill, now), piece, tail.spindle)).collect();
        ranked.sort_unstable_by(|one, other| other.0.total_cmp(&one.0).then(one.1.cmp(&other.1)));
        let limits = if self.are_spindles_busy { ROUND_WHILE_BUSY } else { ROUND };
        for (place, &(best, _, spindle)) in ranked.iter().enumerate() {
            if !needs_room(self) {
                break;
            } else if !self.scheduled_pieces.contains_key(&spindle)
                && space.access(spindle) >= Access::Draining
            {
                // A round's sync and look at the label cost seeks too. So the next best pieces are taken along.
                // A spare round takes slow pieces too, since theirs are the slots that compaction moves.
                let least = if are_spare { 0.0 } else { best * limits.least_score_share };
                let close = ranked[place..].iter().take_while(|(score, ..)| *score >= least);
                let round = close.filter(|(.., other)| *other == spindle).take(limits.pieces);
                round.for_each(|&(_, piece, _)| self.schedule(piece, space));
            }
        }
    }

    fn schedule(&mut self, piece: PieceId, space: &Space) {
        let Some(tail) = self.tails.get_mut(&piece) else { return };
        if tail.scheduled.is_none() && space.access(tail.spindle) >= Access::Draining {
            tail.scheduled = Some(tail.addresses.len() as u32);
            self.scheduled_slots += tail.addresses.len() as u32;
            *self.scheduled_pieces.entry(tail.spindle).or_default() += 1;
            self.due.push((tail.spindle, piece));
        }
    }

    fn remove(&mut self, piece: PieceId, take: impl FnOnce(&mut Tail) -> Vec<Address>) -> Vec<Address> {
        let Some(tail) = self.tails.get_mut(&piece) else { return Vec::new() };
        let removed = take(tail);
        self.write_buffer.keep_only(piece, tail.first..tail.first + tail.addresses.len() as u32);
        if tail.addresses.is_empty() {
            self.unschedule(piece);
            self.tails.remove(&piece);
        }
        self.slots -= removed.len() as u32;
        removed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{FlashGeometry, SpindleGeometry};

    /// Returns how many slots a piece has when it is first due, if it gets a hundred after each `pause`.
    fn due_at(pause: Duration, awaits_cleaners: bool) -> Option<u32> {
        let (spindle, mut space) = (DeviceId(1), Space::default());
        space.add_spindle(spindle, SpindleGeometry::of(64 << 20).unwrap());
        space.set_access(spindle, Access::Full);
        let mut backlog = Backlog { are_spindles_busy: awaits_cleaners, ..Backlog::new(4000) };
        let (first, mut now) = (Address::at(FlashGeometry::JOURNAL_OFFSET), Instant(0));
        (100..4000).step_by(100).find(|&slots| {
            now += pause;
            backlog.note_urgent_cleaning(now);
            (slots - 100..slots)
                .for_each(|index| backlog.add(PieceId(1), spindle, index, first.after(index), now));
            backlog.grown(PieceId(1), true, now);
            !backlog.take_due(slots as f32 / 4000.0, &space, now).is_empty()
        })
    }

    #[test]
    fn a_piece_stays_until_the_journal_needs_room_and_longer_for_cleaners_unless_it_outruns_any_flush() {
        let [steady, fast] = [100, 10].map(Duration::from_millis);
        assert_eq!(
            [due_at(steady, false), due_at(steady, true), due_at(fast, false)],
            [2800, 3500, 500].map(Some)
        );
    }

    #[test]
    fn long_runs_are_cut_out_and_short_ones_stay_together() {
        let (mut backlog, piece, mut index) = (Backlog::new(1000), PieceId(1), 0);
        for (nth, length) in (0..).zip([40, 50, 1, 3, 60, 2]) {
            let start = Address::at(FlashGeometry::JOURNAL_OFFSET + (nth << 20));
            for within in 0..length {
                backlog.add(piece, DeviceId(1), index, start.after(within), Instant(0));
                index += 1;
            }
        }
        assert_eq!(backlog.cut_at_long_runs(piece, 0..156), [0..40, 40..90, 90..94, 94..154, 154..156]);
        assert_eq!(backlog.cut_at_long_runs(piece, 30..154), [30..40, 40..90, 90..94, 94..154]);
        assert_eq!(backlog.cut_at_long_runs(piece, 80..100).len(), 1);
    }
}
