//! A node's cache: its index, and the evidence by which it [admits](crate::admission) and evicts.
//!
//! The cache may be wrong about what an address holds. That costs a read from a spindle, and nothing else.

use std::ops::Range;

use rand::rngs::SmallRng;
use weir_core::{Heat, PieceId, Promotion};

use crate::admission::{Candidate, PERIODS_OF_DOUBT, Rules, is_doubted, is_kept};
use crate::index::{Index, Runs};
use crate::priority::{self, Clock, LOWEST_LEVEL, Priority, TICKS_PER_HALF_LIFE};
use crate::probes::{Probes, VICTIM_PROBES_PER_TICK};
use crate::promotion::{Ranges, Wanted};
use crate::run::{MAX_RUN_SLOTS, Origin, Run};
use crate::victims::Victims;

/// These bound the memory of data on its way to flash. Slots that nobody has read are the first to be refused.
const MAX_FILLING_SLOTS: u32 = 8192;
const MAX_FILLING_SLOTS_FOR_UNREAD: u32 = MAX_FILLING_SLOTS / 2;
/// The index may have the memory of a run for each granule that fits, a little more for its windows, and at least
/// 32 MiB.
const SLOTS_PER_SPARE_RUN: u32 = 128;
const MIN_INDEX_RUNS: u32 = 1 << 22;
/// Large writes, and unread slots that are out of favour, leave this share of the cache free for better ones.
const SLOTS_PER_RESERVED_SLOT: u32 = 32;
/// The half-life of a read, in multiples of the cache's size. While new slots are favoured, how recently a
/// run was read predicts its future. Otherwise how often does, and that takes a long memory.
const SHORT_HALF_LIFE: f64 = 1.0 / 3.0;
const LONG_HALF_LIFE: f64 = 4.0;
/// The clock stops after this many ticks without a read, because writes that come while nobody reads show
/// nothing about their own worth. So they may replace what was read once or twice, but never what was read
/// often.
const MAX_TICKS_WITHOUT_READS: u32 = 3 * TICKS_PER_HALF_LIFE as u32;
/// Each slot that is read pays for this many that are cached only because they were written. So a node whose guests
/// hardly read does not write everything to flash twice. Large writes have a limit of their own on the node.
const WRITTEN_SLOTS_PER_READ_SLOT: u32 = 8;
/// Before any read, such slots may take this share of the cache, and at least 8 MiB.
const SLOTS_PER_FIRST_CREDIT: u32 = 16;
const LEAST_FIRST_CREDIT: u32 = 2048;

/// Runs that have room but are not written yet. Each must be passed to [`Cache::filled`].
pub type Reserved = Runs;

pub struct Cache {
    pub(crate) index: Index,
    pub(crate) clock: Clock,
    /// This counts real time, for the runs that are kept.
    pub(crate) period: u32,
    /// Nothing is admitted while a saved index is being read, since it is not known yet which addresses are free.
    pub(crate) is_restoring: bool,
    ticks_since_read: u32,
    probe_clock: Clock,
    slots: u32,
    probes: Probes,
    victims: Victims,
    filling_slots: u32,
    /// How many more slots may be cached only because they were written. It never exceeds the size of the cache.
    credit_for_written: u32,
}

impl Cache {
    pub fn new(slots: u32, rng: SmallRng) -> Self {
        Self::with_index_of(Self::max_runs(slots), slots, rng)
    }

    pub(crate) fn max_runs(slots: u32) -> u32 {
        (slots / MAX_RUN_SLOTS + slots / SLOTS_PER_SPARE_RUN).max(MIN_INDEX_RUNS)
    }

    pub(crate) fn with_index_of(max_runs: u32, slots: u32, rng: SmallRng) -> Self {
        Self {
            index: Index::new(slots, max_runs),
            clock: Clock::new(slots),
            period: 0,
            probe_clock: Clock::new(slots),
            ticks_since_read: 0,
            is_restoring: false,
            slots,
            probes: Probes::new(slots),
            victims: Victims::new(rng),
            filling_slots: 0,
            credit_for_written: (slots / SLOTS_PER_FIRST_CREDIT).max(LEAST_FIRST_CREDIT).min(slots),
        }
    }

    pub fn credit_for_written(&self) -> u32 {
        self.credit_for_written
    }

    /// A cache that replaces another goes on with that one's credit, and gets no first credit of its own.
    pub fn inherit_credit(&mut self, slots: u32) {
        self.credit_for_written = slots.min(self.slots);
    }

    pub fn cached_slots(&self) -> u32 {
        self.slots - self.index.free_slots()
    }

    /// Whether nothing is kept at an address, so that a write may overwrite it.
    pub fn is_free(&self, address: u32) -> bool {
        address >= self.slots || self.index.is_free(address)
    }

    /// Returns the runs that have any of `slots`, in order.
    pub fn find(&self, piece: PieceId, slots: Range<u32>) -> Runs {
        self.index.overlapping(piece, slots)
    }

    /// Like [`Cache::find`], and counts a read of the slots' whole granules. Rewrites and scattered free room cut a
    /// granule into several runs, and each would otherwise see only its own share of the reads and be evicted early.
    pub fn read(&mut self, piece: PieceId, slots: Range<u32>, promotion: &Promotion) -> Runs {
        self.probes.note_read(piece, slots.clone());
        self.ticks_since_read = 0;
        let earned = slots.len() as u32 * WRITTEN_SLOTS_PER_READ_SLOT;
        self.credit_for_written = self.credit_for_written.saturating_add(earned).min(self.slots);
        self.raise(piece, slots, promotion)
    }

    /// Like [`Cache::read`], but for slots that no client is reading now and that have turned out to be hot.
    pub fn raise(&mut self, piece: PieceId, slots: Range<u32>, promotion: &Promotion) -> Runs {
        let (now, granules, mut found) = (self.clock.now, promotion.granules_of(&slots), Runs::new());
        let mut count = |run: &mut Run| {
            let is_read = run.first < slots.end && slots.start < run.end();
            let counts = is_read || run.indices().any(|index| promotion.is_neighbour(&slots, index));
            if counts && promotion.heat == Heat::KEPT {
                (run.origin, run.priority) = (Origin::Kept, Priority::of_period(self.period));
            } else if counts && !is_kept(run, self.period) {
                let earlier = (run.origin == Origin::Read).then(|| run.priority.level(now));
                (run.origin, run.priority) =
                    (Origin::Read, Priority::new(priority::level_after_read(earlier, promotion), now));
            }
            found.extend(is_read.then_some(*run));
        };
        // Slots that were written together may have nothing else in common, and a read of some must not keep the rest.
        let is_shared = |run: &Run| {
            run.origin == Origin::Written && (run.first < granules.start || granules.end < run.end())
        };
        let mut left_from = None;
        self.index.update(piece, granules.clone(), |run| {
            left_from = left_from.or(is_shared(run).then_some(run.first));
            left_from.is_none().then(|| count(run));
        });
        if let Some(first) = left_from {
            [granules.start, granules.end]
                .into_iter()
                .for_each(|at| self.index.split(piece, at, Origin::Written));
            self.index.update(piece, granules.start.max(first)..granules.end, count);
        }
        found
    }

    /// Keeps those of the slots that are cached from being evicted, for some periods, and returns the others.
    pub fn keep(&mut self, piece: PieceId, slots: Range<u32>) -> Vec<Range<u32>> {
        // One live slot must not keep the dead ones of its run.
        for at in [slots.start, slots.end] {
            if self.find(piece, at..at + 1).iter().any(|run| is_doubted(run, self.period)) {
                self.index.split(piece, at, Origin::Kept);
            }
        }
        let kept = (Origin::Kept, Priority::of_period(self.period));
        self.index.update(piece, slots.clone(), |run| (run.origin, run.priority) = kept);
        self.missing(piece, &[slots]).into_vec()
    }

    /// Notes that nobody may need a piece's kept slots. They stay kept, and to ask for one ends its doubt.
    pub fn doubt(&mut self, piece: PieceId) {
        let period = self.period;
        self.index.update(piece, 0..u32::MAX, |run| {
            if run.origin == Origin::Kept && !is_doubted(run, period) {
                run.priority = Priority::of_period(period.wrapping_sub(PERIODS_OF_DOUBT));
            }
        });
    }

    /// Makes those that are still doubted the first to be evicted.
    pub fn release_doubted(&mut self, piece: PieceId) {
        let lowest = Priority::new(LOWEST_LEVEL, self.clock.now);
        self.index.update(piece, 0..u32::MAX, |run| {
            if is_doubted(run, self.period) {
                (run.origin, run.priority) = (Origin::Read, lowest);
                self.victims.demote(*run);
            }
        });
    }

    /// Call this once in each [`weir_core::FlashClass::RENEWED_WITHIN`].
    pub fn begin_period(&mut self) {
        self.period += 1;
    }

    /// Counts the cached slots of each piece from this one on.
    pub fn count_pieces(&self, from: PieceId) -> impl Iterator<Item = (PieceId, u32)> {
        self.index.count_pieces(from)
    }

    /// Decides what a read that has missed brings to flash.
    pub fn promote(&mut self, piece: PieceId, wanted: &Wanted, heat: Heat) -> Reserved {
        let mut reserved = self.admit(piece, &wanted.granules, Candidate::Missed(heat));
        if !wanted.prefetched.is_empty() {
            reserved.extend(self.admit(piece, &wanted.prefetched, Candidate::Prefetched));
            reserved.sort_unstable_by_key(|run| run.first);
        }
        reserved
    }

    /// Decides what to keep of slots that were hot on a node that is unreachable. Fetching them takes seeks, so under
    /// a flat load, where they are no better than what they would evict, it keeps none.
    pub fn take_over(&mut self, piece: PieceId, slots: Range<u32>, heat: Heat) -> Reserved {
        self.admit(piece, &[slots], Candidate::FromUnreachableNode(heat))
    }

    /// Decides what to keep of slots that were hot before they were rewritten. They need only be hotter than what
    /// they evict.
    pub fn rewarm(&mut self, piece: PieceId, wanted: &Wanted, heat: Heat) -> Reserved {
        self.admit(piece, &wanted.granules, Candidate::Carried(heat))
    }

    /// Decides which to prefetch of the slot `first` and those `after` it, which are given as in a [`Promotion`].
    pub fn prefetch(&mut self, piece: PieceId, first: u32, after: u128, available: Range<u32>) -> Reserved {
        let neighbours = Promotion { after, granule_reach: (0, u8::MAX), ..Promotion::default() };
        let wanted = Wanted::new(&(first..first + 1), &neighbours, &available).granules;
        self.admit(piece, &wanted, Candidate::Prefetched)
    }

    /// Decides which newly written slots to keep. There is a `heat` for each, from index `first` on.
    pub fn offer(&mut self, piece: PieceId, first: u32, heat: &[Heat]) -> Reserved {
        let (mut reserved, mut next) = (Reserved::new(), first);
        for alike in heat.chunk_by(|one, other| one == other) {
            let slots = next..next + alike.len() as u32;
            next = slots.end;
            if let Some(candidate) = Candidate::written_with(alike[0]) {
                reserved.extend(self.admit(piece, &[slots], candidate));
            }
        }
        reserved
    }

    /// Returns what is left of a reserved run. The rest has been invalidated since, and its room may have
    /// gone to another.
    pub fn still_reserved(&self, reserved: Run) -> Runs {
        let mut left = self.find(reserved.piece, reserved.indices());
        left.iter_mut().for_each(|run| *run = run.within(reserved.indices()));
        left.retain(|run| run.is_filling && run.is_part_of(&reserved));
        left
    }

    /// Ends the filling of whatever is left of a reserved run.
    pub fn filled(&mut self, reserved: Run, is_written: bool) {
        self.filling_slots -= reserved.slots;
        for run in self.still_reserved(reserved) {
            if is_written {
                self.index.update(run.piece, run.indices(), |run| run.is_filling = false);
            } else {
                self.index.remove(run.piece, run.indices());
            }
        }
    }

    /// Forgets a run that has turned out not to be at its address, unless its slots have been admitted again since.
    pub fn forget_stale(&mut self, stale: Run) {
        for run in self.find(stale.piece, stale.indices()) {
            if !run.is_filling && run.within(stale.indices()).is_part_of(&stale) {
                self.index.remove(run.piece, run.indices());
            }
        }
    }

    /// Gives up the room of slots that are dead. Returns the heat of the hottest.
    pub fn forget(&mut self, piece: PieceId, slots: Range<u32>) -> Heat {
        self.probes.forget(piece, slots.clone());
        let heat = self.find(piece, slots.clone()).iter().map(|run| self.heat_of(run)).max();
        if heat.is_some() {
            self.index.remove(piece, slots);
        }
        heat.unwrap_or(Heat::COLD)
    }

    /// Lists a piece's slots with their heat, in order.
    pub fn list_heat(&self, piece: PieceId) -> Vec<(u32, Heat)> {
        let runs = self.find(piece, 0..u32::MAX);
        runs.iter().flat_map(|run| run.indices().map(|index| (index, self.heat_of(run)))).collect()
    }

    /// Lists the runs that have been read or are kept, and that a cache of only so many `slots` would lose. It goes through all runs.
    pub fn hot_runs_beyond(&self, slots: u32) -> Vec<(Run, Heat)> {
        let beyond = self
            .index
            .runs_from(Default::default())
            .filter(|run| run.address + run.slots > slots || run.is_filling);
        beyond.map(|run| (run, self.heat_of(&run))).filter(|&(_, heat)| heat > Heat::UNREAD).collect()
    }

    /// Makes a piece's slots the first to be evicted, because another piece is about to replace it.
    pub fn demote(&mut self, piece: PieceId) {
        self.probes.forget(piece, 0..u32::MAX);
        self.demote_runs(piece, true);
    }

    /// Does the same for those of its slots that are kept.
    pub fn release(&mut self, piece: PieceId) {
        self.demote_runs(piece, false);
    }

    /// Whether some of a piece's slots are kept, or have been since it was last released.
    pub fn may_keep(&self, piece: PieceId) -> bool {
        self.index.may_keep(piece)
    }

    fn demote_runs(&mut self, piece: PieceId, all: bool) {
        let lowest = Priority::new(LOWEST_LEVEL, self.clock.now);
        self.index.stop_keeping(piece, |run| {
            if all || run.origin == Origin::Kept {
                run.origin = if run.origin == Origin::Kept { Origin::Read } else { run.origin };
                run.priority = lowest;
                self.victims.demote(*run);
            }
        });
    }

    fn heat_of(&self, run: &Run) -> Heat {
        match run.origin {
            Origin::Read => priority::heat_at(run.priority.level(self.clock.now)),
            Origin::Kept if is_kept(run, self.period) => Heat::KEPT,
            Origin::Written | Origin::Prefetched | Origin::Kept => Heat::UNREAD,
        }
    }

    /// Reserves room for as much of `wanted` as is not here yet and deserves it.
    fn admit(&mut self, piece: PieceId, wanted: &[Range<u32>], candidate: Candidate) -> Reserved {
        if self.is_restoring {
            return Reserved::new();
        }
        let candidate = candidate.or_kept();
        let (missing, origin) = (self.missing(piece, wanted), candidate.origin());
        let reserved = self.reserve(piece, &missing, candidate);
        if candidate.is_probed() {
            missing.iter().for_each(|range| self.probes.note_candidates(piece, range.clone(), origin));
            // A miss counts even if it is refused, or nothing would age while the cache is refusing all.
            let slots = match candidate {
                Candidate::Missed(_) => missing.iter().map(|range| range.end - range.start).sum(),
                _ => reserved.iter().map(|run| run.slots).sum(),
            };
            self.pass_time(slots, origin);
        }
        reserved
    }

    /// Reserves room for the `missing` slots, and stops at the first run for which there is none.
    fn reserve(&mut self, piece: PieceId, missing: &[Range<u32>], candidate: Candidate) -> Reserved {
        let origin = candidate.origin();
        let priority = match origin {
            Origin::Kept => Priority::of_period(self.period),
            _ => Priority::new(candidate.level(), self.clock.now),
        };
        let mut reserved = Reserved::new();
        for &Range { start: mut first, end } in missing {
            while first < end {
                let slots = (end - first).min(MAX_RUN_SLOTS);
                let is_written = matches!(candidate, Candidate::Written);
                if is_written && self.credit_for_written < slots || !self.make_room(slots, candidate) {
                    return reserved;
                }
                let like = Run { piece, first, address: 0, slots, is_filling: true, origin, priority };
                let run = self.index.place(like);
                self.filling_slots += run.slots;
                self.credit_for_written -= if is_written { run.slots } else { 0 };
                first = run.end();
                reserved.push(run);
            }
        }
        reserved
    }

    fn missing(&self, piece: PieceId, wanted: &[Range<u32>]) -> Ranges {
        let mut missing = Ranges::new();
        for range in wanted {
            let mut next = range.start;
            for run in self.index.overlapping(piece, range.clone()) {
                missing.push(next..run.first);
                next = run.end();
            }
            missing.push(next..range.end);
        }
        missing.retain(|range| range.start < range.end);
        missing
    }

    fn make_room(&mut self, slots: u32, candidate: Candidate) -> bool {
        let is_read = matches!(candidate.origin(), Origin::Read | Origin::Kept);
        if self.filling_slots + slots > if is_read { MAX_FILLING_SLOTS } else { MAX_FILLING_SLOTS_FOR_UNREAD }
        {
            return false;
        }
        let rules = Rules { probes: &self.probes, now: self.clock.now, period: self.period };
        let spared = if rules.leaves_room(candidate) { self.slots / SLOTS_PER_RESERVED_SLOT } else { 0 };
        let mut evicted = 0;
        // Room that these slots have made by eviction need not be left free.
        while self.index.room() < slots + if evicted < slots { spared } else { 0 } {
            let victim = self.victims.next(&self.index, |run| rules.level_of(run));
            let Some(victim) = victim.filter(|victim| rules.may_evict(candidate, victim)) else {
                return false;
            };
            // Runs that are filling are no victims. If they are much of a small cache, the coldest other may be hot.
            if !is_read && victim.origin == Origin::Read && self.filling_slots > self.slots / 8 {
                return false;
            }
            self.index.remove(victim.piece, victim.indices());
            evicted += victim.slots;
        }
        true
    }

    fn pass_time(&mut self, offered_slots: u32, origin: Origin) {
        let half_life = if self.probes.favours(origin) { SHORT_HALF_LIFE } else { LONG_HALF_LIFE };
        if self.ticks_since_read < MAX_TICKS_WITHOUT_READS {
            self.ticks_since_read += self.clock.advance(offered_slots, half_life);
        }
        for _ in 0..self.probe_clock.advance(offered_slots, 1.0) {
            let now = self.clock.now;
            let level_if_read = |run: &Run| {
                Some(run.priority.level(now))
                    .filter(|&level| run.origin == Origin::Read && level > LOWEST_LEVEL)
            };
            for _ in 0..VICTIM_PROBES_PER_TICK {
                self.victims.typical(&self.index, level_if_read).inspect(|&key| self.probes.note_victim(key));
            }
            self.probes.tick();
            self.victims.forget_sample();
        }
    }
}
