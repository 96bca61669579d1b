//! What a node admits to flash, and what it evicts for that.
//!
//! Free room is given to anyone. After that, newcomers that the [probes](crate::probes) favour evict the coldest
//! runs. Otherwise a miss must be more than twice as hot as its victim, and slots that nobody has read may only
//! replace others like them. That is what keeps a working set larger than flash from churning.
//!
//! The cache may be wrong about what an address holds. That costs a read from a spindle, and nothing else.

use std::ops::Range;

use rand::rngs::SmallRng;
use weir_core::{Heat, PieceId, Promotion};

use crate::index::{Index, Runs};
use crate::priority::{self, Clock, LOWEST_LEVEL, Level, Priority, TICKS_PER_HALF_LIFE};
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
/// The half-life of a read, in multiples of the cache's size. While newcomers are favoured, how lately a run was read
/// is what predicts its future. Otherwise it is how often, and that takes a long memory.
const SHORT_HALF_LIFE: f64 = 1.0 / 3.0;
const LONG_HALF_LIFE: f64 = 4.0;
/// A write is worth half a read, and a prefetch a quarter. Each is worth a quarter of that when it is out of favour.
const WRITTEN_LEVEL: Level = -TICKS_PER_HALF_LIFE;
const PREFETCHED_LEVEL: Level = -2 * TICKS_PER_HALF_LIFE;
const OUT_OF_FAVOUR: Level = -2 * TICKS_PER_HALF_LIFE;

/// Runs that have room but are not written yet. Each must be passed to [`Cache::filled`].
pub type Reserved = Runs;

pub struct Cache {
    pub(crate) index: Index,
    pub(crate) clock: Clock,
    /// Nothing is admitted while a saved index is being read, since it is not known yet which addresses are free.
    pub(crate) is_restoring: bool,
    probe_clock: Clock,
    slots: u32,
    probes: Probes,
    victims: Victims,
    filling_slots: u32,
}

#[derive(Clone, Copy)]
enum Newcomer {
    /// A client's read has missed it.
    Missed(Heat),
    /// It was being read before it was rewritten, moved or lost.
    Carried(Heat),
    Unread(Origin),
    /// It is part of a large write.
    Bulk,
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
            probe_clock: Clock::new(slots),
            is_restoring: false,
            slots,
            probes: Probes::new(slots),
            victims: Victims::new(rng),
            filling_slots: 0,
        }
    }

    pub fn cached_slots(&self) -> u32 {
        self.slots - self.index.free_slots()
    }

    /// Whether nothing is kept at an address, so that a write may spoil it.
    pub fn is_free(&self, address: u32) -> bool {
        address >= self.slots || self.index.is_free(address)
    }

    /// The runs that have any of `slots`, in order.
    pub fn find(&self, piece: PieceId, slots: Range<u32>) -> Runs {
        self.index.overlapping(piece, slots)
    }

    /// Like [`Cache::find`], and counts a read of the slots.
    pub fn read(&mut self, piece: PieceId, slots: Range<u32>, promotion: &Promotion) -> Runs {
        self.probes.note_read(piece, slots.clone());
        let now = self.clock.now;
        self.index.update(piece, slots, |run| {
            let earlier =
                if run.origin == Origin::Read { priority::reads_at(run.priority.level(now)) } else { 0.0 };
            let reads = earlier + f32::from(!promotion.is_repeat);
            let level = priority::level_of(reads.max(f32::from(promotion.heat.reads())));
            (run.origin, run.priority) = (Origin::Read, Priority::new(level, now));
        })
    }

    /// Decides what a read that has missed brings to flash. Only the `available` slots of the piece can be had.
    pub fn promote(
        &mut self,
        piece: PieceId,
        read: Range<u32>,
        promotion: &Promotion,
        available: Range<u32>,
    ) -> Reserved {
        let Wanted { granules, prefetched } = Wanted::new(&read, promotion, &available);
        let mut reserved = self.admit(piece, &granules, Newcomer::Missed(promotion.heat));
        if !prefetched.is_empty() {
            reserved.extend(self.admit(piece, &prefetched, Newcomer::Unread(Origin::Prefetched)));
            reserved.sort_unstable_by_key(|run| run.first);
        }
        reserved
    }

    /// Like [`Cache::promote`], for a read that nobody waits for. The slots were hot on another node, or before they
    /// were rewritten, so they need only be hotter than what they evict.
    pub fn rewarm(
        &mut self,
        piece: PieceId,
        read: Range<u32>,
        promotion: &Promotion,
        available: Range<u32>,
    ) -> Reserved {
        self.admit(
            piece,
            &Wanted::new(&read, promotion, &available).granules,
            Newcomer::Carried(promotion.heat),
        )
    }

    /// Decides which to prefetch of the slot `first` and those `after` it, which are given as in a [`Promotion`].
    pub fn prefetch(&mut self, piece: PieceId, first: u32, after: u128, available: Range<u32>) -> Reserved {
        let neighbours = Promotion { after, granule_reach: (0, u8::MAX), ..Promotion::default() };
        let wanted = Wanted::new(&(first..first + 1), &neighbours, &available).granules;
        self.admit(piece, &wanted, Newcomer::Unread(Origin::Prefetched))
    }

    /// Decides which newly written slots to keep. There is a `heat` for each, from index `first` on.
    pub fn offer(&mut self, piece: PieceId, first: u32, heat: &[Heat]) -> Reserved {
        let (mut reserved, mut next) = (Reserved::new(), first);
        for alike in heat.chunk_by(|one, other| one == other) {
            let slots = next..next + alike.len() as u32;
            next = slots.end;
            let newcomer = match alike[0] {
                Heat::COLD => continue,
                Heat::BULK => Newcomer::Bulk,
                Heat::UNREAD => Newcomer::Unread(Origin::Written),
                heat => Newcomer::Carried(heat),
            };
            reserved.extend(self.admit(piece, &[slots], newcomer));
        }
        reserved
    }

    /// What is left of a reserved run. The rest has been forgotten since, and its room may have gone to another.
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

    /// Makes a piece's slots the first to be evicted, because another piece is about to replace it.
    pub fn demote(&mut self, piece: PieceId) {
        self.probes.forget(piece, 0..u32::MAX);
        let lowest = Priority::new(LOWEST_LEVEL, self.clock.now);
        for run in self.index.update(piece, 0..u32::MAX, |run| run.priority = lowest) {
            self.victims.demote(run);
        }
    }

    fn heat_of(&self, run: &Run) -> Heat {
        match run.origin {
            Origin::Read => priority::heat_at(run.priority.level(self.clock.now)),
            Origin::Written | Origin::Prefetched => Heat::UNREAD,
        }
    }

    /// Reserves room for as much of `wanted` as is not here yet and deserves it.
    fn admit(&mut self, piece: PieceId, wanted: &[Range<u32>], newcomer: Newcomer) -> Reserved {
        let (mut reserved, missing) = (Reserved::new(), self.missing(piece, wanted));
        if self.is_restoring {
            return reserved;
        }
        let (origin, level) = newcomer.origin_and_level();
        let is_probed = !matches!(newcomer, Newcomer::Carried(_) | Newcomer::Bulk);
        for range in missing.iter().filter(|_| is_probed) {
            self.probes.note_newcomers(piece, range.clone(), origin);
        }
        'ranges: for Range { start: mut first, end } in missing.clone() {
            while first < end {
                let slots = (end - first).min(MAX_RUN_SLOTS);
                if !self.make_room(slots, newcomer) {
                    break 'ranges;
                }
                let priority = Priority::new(level, self.clock.now);
                let run = self.index.place(Run {
                    piece,
                    first,
                    address: 0,
                    slots,
                    is_filling: true,
                    origin,
                    priority,
                });
                self.filling_slots += run.slots;
                first = run.end();
                reserved.push(run);
            }
        }
        if is_probed {
            let offered: u32 = missing.iter().map(|range| range.end - range.start).sum();
            let admitted: u32 = reserved.iter().map(|run| run.slots).sum();
            // A miss counts even if it is refused, or nothing would age while the cache is refusing all.
            self.pass_time(if origin == Origin::Read { offered } else { admitted }, origin);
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

    fn make_room(&mut self, slots: u32, newcomer: Newcomer) -> bool {
        let (origin, level) = newcomer.origin_and_level();
        let max_filling_slots =
            if origin == Origin::Read { MAX_FILLING_SLOTS } else { MAX_FILLING_SLOTS_FOR_UNREAD };
        if self.filling_slots + slots > max_filling_slots {
            return false;
        }
        let is_bulk = matches!(newcomer, Newcomer::Bulk);
        let is_favoured = self.probes.favours(origin) && !is_bulk;
        let is_unwelcome = origin != Origin::Read && !is_favoured;
        let needed = if is_unwelcome { slots + self.slots / SLOTS_PER_RESERVED_SLOT } else { slots };
        if is_bulk {
            return self.index.room() >= needed;
        }
        let (probes, now, mut evicted) = (&self.probes, self.clock.now, 0);
        let is_unwanted = |run: &Run| run.origin != Origin::Read && !probes.favours(run.origin);
        let level_of = |run: &Run| run.priority.level(now) + if is_unwanted(run) { OUT_OF_FAVOUR } else { 0 };
        while self.index.room() < if evicted >= slots { slots } else { needed } {
            let Some(victim) = self.victims.next(&self.index, level_of) else { return false };
            let may_evict = match newcomer {
                Newcomer::Carried(_) => level > level_of(&victim),
                _ if is_favoured => true,
                Newcomer::Missed(heat) => {
                    let reads = f32::from(heat.reads());
                    is_unwanted(&victim)
                        || level_of(&victim) <= LOWEST_LEVEL
                        || reads > 2.0 * priority::reads_at(level_of(&victim)) + 2.0
                }
                Newcomer::Unread(_) | Newcomer::Bulk => {
                    victim.origin != Origin::Read
                        && victim.priority.level(now) < level - TICKS_PER_HALF_LIFE / 2
                }
            };
            if !may_evict {
                return false;
            }
            self.index.remove(victim.piece, victim.indices());
            evicted += victim.slots;
        }
        true
    }

    fn pass_time(&mut self, offered_slots: u32, origin: Origin) {
        let half_life = if self.probes.favours(origin) { SHORT_HALF_LIFE } else { LONG_HALF_LIFE };
        self.clock.advance(offered_slots, half_life);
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

impl Newcomer {
    fn origin_and_level(self) -> (Origin, Level) {
        match self {
            Newcomer::Missed(heat) | Newcomer::Carried(heat) => {
                (Origin::Read, priority::level_of(f32::from(heat.reads())))
            }
            Newcomer::Unread(Origin::Prefetched) => (Origin::Prefetched, PREFETCHED_LEVEL),
            Newcomer::Bulk => (Origin::Written, WRITTEN_LEVEL),
            Newcomer::Unread(origin) => (origin, WRITTEN_LEVEL),
        }
    }
}
