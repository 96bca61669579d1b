//! What deserves a place on flash. No I/O.
//!
//! Gateways count heat; the cache only remembers each entry's last and lets it fade. Free room is given to
//! anyone. After that a miss must be more than twice as hot as what it would evict, and promotions are
//! rationed, which is what keeps a working set larger than flash from churning.
//!
//! The cache may be wrong about what a berth holds. That costs a read from the spindle, and nothing else.

mod chunked;
mod fading;
mod index;
mod ranks;
mod run;
#[cfg(test)]
mod tests;
mod vacancies;
mod window;

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use fading::{Clock, Tick};
use index::Index;
use rand::rngs::SmallRng;
pub use run::Run;
use run::{Key, MAX_RUN_SLOTS};
use smallvec::SmallVec;
use weir_core::{Heat, PieceId};
use weir_host::Instant;

/// The victim is the coldest of this many, drawn at random.
const SAMPLES: usize = 64;
const READS_PER_PROMOTION: u32 = 10;
/// Budget that was not needed is saved up to here, for when a dead node's readers arrive all at once.
const MAX_SAVED_PROMOTIONS: u32 = 2000;
const MAX_DEMOTED: usize = 8192;
/// Bounds the memory of data on its way to the cache.
const MAX_FILLING_SLOTS: u32 = 8192;
/// The index may have the memory of a run for each granule that fits, a little more for its windows,
/// and at least 32 MiB.
const BERTHS_PER_GRANULE: u32 = 8;
const BERTHS_PER_SPARE_RUN: u32 = 128;
const MIN_INDEX_RUNS: u32 = 1 << 22;
/// Until the controller has said.
const ASSUMED_HALF_LIFE: Duration = Duration::from_secs(60);

pub type Reserved = SmallVec<[Run; 2]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Motive {
    /// A client's read missed.
    Miss,
    /// The slots were on flash before they were rewritten, moved or lost.
    Carried,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    Ready { berth: u32, slots: u32 },
    Filling,
    Nothing,
}

pub struct Cache {
    index: Index,
    berths: u32,
    rng: SmallRng,
    clock: Clock,
    /// Reads that have not yet paid for a promotion.
    budget: u32,
    demoted: VecDeque<Key>,
    filling_slots: u32,
}

impl Cache {
    pub fn new(berths: u32, rng: SmallRng) -> Self {
        let runs = berths / BERTHS_PER_GRANULE + berths / BERTHS_PER_SPARE_RUN;
        let (index, clock) = (Index::new(berths, runs.max(MIN_INDEX_RUNS)), Clock::new(ASSUMED_HALF_LIFE));
        Self { index, berths, rng, clock, budget: 0, demoted: VecDeque::new(), filling_slots: 0 }
    }

    pub fn set_half_life(&mut self, half_life: Duration, now: Instant) {
        self.clock.set_half_life(half_life, now);
    }

    pub fn cached_slots(&self) -> u32 {
        self.berths - self.index.free_berths()
    }

    pub fn count_client_read(&mut self) {
        self.budget = (self.budget + 1).min(MAX_SAVED_PROMOTIONS * READS_PER_PROMOTION);
    }

    /// Looks for a slot and those that follow it, and notes their heat if the reader knows it.
    pub fn find(&mut self, piece: PieceId, index: u32, heat: Option<Heat>, now: Instant) -> Found {
        let note = |run: &mut Run| {
            if let Some(heat) = heat {
                (run.heat, run.heated_at) = (heat, self.clock.tick(now));
            }
        };
        let Some(run) = self.index.update(piece, index, note) else { return Found::Nothing };
        match run.filling {
            true => Found::Filling,
            false => Found::Ready { berth: run.berth + (index - run.first), slots: run.end() - index },
        }
    }

    /// Reserves berths for all of `wanted` that is not here yet, or for none of it. The ranges do not overlap.
    /// Each run must be passed to [`Cache::filled`].
    pub fn admit(
        &mut self,
        piece: PieceId,
        wanted: &[Range<u32>],
        heat: Heat,
        motive: Motive,
        now: Instant,
    ) -> Reserved {
        let (missing, now) = (self.missing(piece, wanted), self.clock.tick(now));
        let slots: u32 = missing.iter().map(|range| range.end - range.start).sum();
        let mut reserved = Reserved::new();
        if slots == 0
            || self.filling_slots + slots > MAX_FILLING_SLOTS
            || !self.make_room(slots, heat, motive, now)
        {
            return reserved;
        }
        for Range { start: mut first, end } in missing {
            while first < end {
                let slots = (end - first).min(MAX_RUN_SLOTS) as u8;
                let like = Run { piece, first, berth: 0, slots, filling: true, heat, heated_at: now };
                let run = self.index.place(like);
                first = run.end();
                reserved.push(run);
            }
        }
        self.filling_slots += slots;
        self.shed_excess(now);
        reserved
    }

    /// Ends the filling of whatever is left of a reserved run.
    pub fn filled(&mut self, reserved: Run, written: bool) {
        self.filling_slots -= u32::from(reserved.slots);
        for left in self.index.overlapping(reserved.piece, reserved.first..reserved.end()) {
            if left.berth.wrapping_sub(left.first) != reserved.berth.wrapping_sub(reserved.first) {
                continue; // dropped and admitted again since
            } else if !written {
                self.forget(left.piece, left.first..left.end());
            } else {
                self.index.update(left.piece, left.first, |run| run.filling = false);
            }
        }
    }

    pub fn forget(&mut self, piece: PieceId, slots: Range<u32>) {
        self.index.remove(piece, slots);
    }

    /// Lists a piece's slots with their heat, and makes them the first to be evicted.
    pub fn take_heat(&mut self, piece: PieceId, now: Instant) -> Vec<(u32, Heat)> {
        let mut taken = Vec::new();
        for run in self.index.overlapping(piece, 0..u32::MAX) {
            // Having a place is worth passing on, even when its heat has faded.
            let heat = run.heat_at(self.clock.tick(now)).max(Heat(1));
            taken.extend((run.first..run.end()).map(|index| (index, heat)));
            self.find(piece, run.first, Some(Heat::COLD), now);
            if self.demoted.len() == MAX_DEMOTED {
                self.demoted.pop_front();
            }
            self.demoted.push_back(run.key());
        }
        taken
    }

    fn missing(&self, piece: PieceId, wanted: &[Range<u32>]) -> SmallVec<[Range<u32>; 4]> {
        let mut missing = SmallVec::new();
        for range in wanted {
            let mut next = range.start;
            for run in self.index.overlapping(piece, range.clone()) {
                missing.push(next..run.first);
                next = run.end();
            }
            missing.push(next..range.end);
        }
        missing.retain(|range: &mut Range<u32>| range.start < range.end);
        missing
    }

    /// Evicts enough, or nothing.
    fn make_room(&mut self, slots: u32, heat: Heat, motive: Motive, now: Tick) -> bool {
        let mut room = if self.index.is_full() { 0 } else { self.index.free_berths() };
        if room >= slots {
            return true;
        }
        let price =
            if motive == Motive::Miss { READS_PER_PROMOTION * slots.div_ceil(MAX_RUN_SLOTS) } else { 0 };
        if self.budget < price {
            return false;
        }
        let beats = |victim: Heat| match motive {
            Motive::Miss => u32::from(heat.0) > 2 * u32::from(victim.0) + 2,
            Motive::Carried => heat > victim,
        };
        if !beats(Heat::COLD) {
            return false;
        }
        let mut victims = SmallVec::<[Run; 4]>::new();
        while room < slots {
            let victim = self.next_demoted().or_else(|| self.sample(&victims, now));
            let Some(victim) = victim.filter(|victim| beats(victim.heat_at(now))) else { return false };
            if victims.iter().all(|chosen| chosen.key() != victim.key()) {
                room += u32::from(victim.slots);
                victims.push(victim);
            }
        }
        victims.iter().for_each(|victim| self.forget(victim.piece, victim.first..victim.end()));
        self.budget -= price;
        true
    }

    /// What was admitted may have taken more runs than were evicted for it.
    fn shed_excess(&mut self, now: Tick) {
        while self.index.excess() > 0
            && let Some(victim) = self.sample(&[], now)
        {
            self.forget(victim.piece, victim.first..victim.end());
        }
    }

    /// Skips those that have gone, or have been read again.
    fn next_demoted(&mut self) -> Option<Run> {
        while let Some((piece, first)) = self.demoted.pop_front() {
            let found = self.index.overlapping(piece, first..first + 1);
            if let Some(&run) = found.iter().find(|run| run.heat == Heat::COLD && !run.filling) {
                return Some(run);
            }
        }
        None
    }

    fn sample(&mut self, chosen: &[Run], now: Tick) -> Option<Run> {
        let drawn = self.index.draw::<SAMPLES>(&mut self.rng)?;
        let is_eligible = |run: &&Run| !run.filling && chosen.iter().all(|other| other.key() != run.key());
        drawn.iter().filter(is_eligible).min_by_key(|run| run.heat_at(now)).copied()
    }
}
