//! The admission policy, which decides whether new slots may evict a run.
//!
//! Any new slots may take free room. After that, those that the [probes](crate::probes) favour evict the
//! coldest runs, though writes never evict a run that is worth more than one read. Out of
//! favour, a miss must be more than twice as hot as a victim that has been read, and unread slots may only
//! replace others like them. That is what keeps a working set larger than flash from thrashing.

use weir_core::Heat;

use crate::priority::{self, LOWEST_LEVEL, Level, TICKS_PER_HALF_LIFE, Tick};
use crate::probes::Probes;
use crate::run::{Origin, Run};

/// A write is worth half a read, and a prefetch a quarter. Each is worth a quarter of that when it is out of favour.
const WRITTEN_LEVEL: Level = -TICKS_PER_HALF_LIFE;
const PREFETCHED_LEVEL: Level = -2 * TICKS_PER_HALF_LIFE;
const OUT_OF_FAVOUR: Level = -2 * TICKS_PER_HALF_LIFE;
/// The hottest run that a write may evict: one that was read once, just now.
const ONE_READ_LEVEL: Level = 0;
/// Heat travels in whole reads, so slots that have been moved seem a little hotter than their equals that have stayed.
const CARRIED_MARGIN: Level = TICKS_PER_HALF_LIFE / 6;
/// Slots of an unreachable node take several seeks to fetch, so they must be clearly hotter than a victim that has been read.
const REWARMED_MARGIN: Level = 3 * TICKS_PER_HALF_LIFE / 4;

/// A kept run lapses once this many periods have begun since it was last asked for.
const PERIODS_KEPT: u32 = 4;
/// A run is made this old when it is doubted. That still leaves a whole period in which to ask for it.
pub const PERIODS_OF_DOUBT: u32 = 2;
const KEPT_LEVEL: Level = Level::MAX;

/// Slots that are offered to the cache, by the reason why.
#[derive(Clone, Copy)]
pub enum Candidate {
    /// A client's read has missed them.
    Missed(Heat),
    /// They were being read before they were rewritten or moved, and their old version gives up its room.
    Carried(Heat),
    /// They were being read on a node that is unreachable.
    FromUnreachableNode(Heat),
    Written,
    Prefetched,
    /// They are part of a large write.
    Bulk,
    /// They are of a volume that is always on flash, however they have come.
    Kept,
}

impl Candidate {
    /// Returns the candidate that newly written slots with this heat are, or None if they are cold.
    pub fn written_with(heat: Heat) -> Option<Self> {
        match heat {
            Heat::COLD => None,
            Heat::BULK => Some(Self::Bulk),
            Heat::UNREAD => Some(Self::Written),
            heat => Some(Self::Carried(heat)),
        }
    }

    pub fn or_kept(self) -> Self {
        match self {
            Self::Missed(Heat::KEPT) | Self::Carried(Heat::KEPT) | Self::FromUnreachableNode(Heat::KEPT) => {
                Self::Kept
            }
            _ => self,
        }
    }

    pub fn origin(self) -> Origin {
        match self {
            Self::Missed(_) | Self::Carried(_) | Self::FromUnreachableNode(_) => Origin::Read,
            Self::Written | Self::Bulk => Origin::Written,
            Self::Prefetched => Origin::Prefetched,
            Self::Kept => Origin::Kept,
        }
    }

    pub fn level(self) -> Level {
        match self {
            Self::Missed(heat) | Self::Carried(heat) | Self::FromUnreachableNode(heat) => {
                priority::level_of(heat.reads().into())
            }
            Self::Written | Self::Bulk => WRITTEN_LEVEL,
            Self::Prefetched => PREFETCHED_LEVEL,
            Self::Kept => KEPT_LEVEL,
        }
    }

    /// Whether admission depends on the probes, which must then watch these slots.
    pub fn is_probed(self) -> bool {
        matches!(self, Self::Missed(_) | Self::Written | Self::Prefetched)
    }
}

pub fn is_kept(run: &Run, period: u32) -> bool {
    run.origin == Origin::Kept && run.priority.periods_before(period) < PERIODS_KEPT
}

pub fn is_doubted(run: &Run, period: u32) -> bool {
    run.origin == Origin::Kept && run.priority.periods_before(period) >= PERIODS_OF_DOUBT
}

/// The rules as they stand at one moment.
#[derive(Clone, Copy)]
pub struct Rules<'a> {
    pub probes: &'a Probes,
    pub now: Tick,
    pub period: u32,
}

impl Rules<'_> {
    /// Returns a run's level. The run with the lowest is evicted first.
    pub fn level_of(self, run: &Run) -> Level {
        match run.origin {
            Origin::Kept if is_kept(run, self.period) => KEPT_LEVEL,
            Origin::Kept => LOWEST_LEVEL,
            origin => run.priority.level(self.now) + if self.is_unwanted(origin) { OUT_OF_FAVOUR } else { 0 },
        }
    }

    /// Whether these slots must leave some free room for better ones.
    pub fn leaves_room(self, candidate: Candidate) -> bool {
        matches!(candidate, Candidate::Bulk) || self.is_unwanted(candidate.origin())
    }

    pub fn may_evict(self, candidate: Candidate, victim: &Run) -> bool {
        let victim_level = self.level_of(victim);
        match candidate {
            _ if victim_level == KEPT_LEVEL => false,
            Candidate::Kept => true,
            Candidate::Bulk => false,
            _ if victim.origin == Origin::Kept => true,
            Candidate::Carried(_) => candidate.level() > victim_level + CARRIED_MARGIN,
            Candidate::FromUnreachableNode(_) if self.probes.favours(Origin::Read) => {
                candidate.level() > victim_level + REWARMED_MARGIN
            }
            // Writes are in favour until reads show otherwise, and in a cache of hot runs even the coldest is hot.
            Candidate::Written if victim_level > ONE_READ_LEVEL => false,
            _ if self.probes.favours(candidate.origin()) => true,
            Candidate::Missed(heat) | Candidate::FromUnreachableNode(heat) => {
                victim.origin != Origin::Read
                    || victim_level <= LOWEST_LEVEL
                    || f32::from(heat.reads()) > 2.0 * priority::reads_at(victim_level) + 2.0
            }
            // The victim must be older, or a few unread runs would replace each other for ever.
            Candidate::Written | Candidate::Prefetched => {
                victim.origin != Origin::Read
                    && victim.priority.level(self.now) < candidate.level() - TICKS_PER_HALF_LIFE / 2
            }
        }
    }

    /// Whether slots of this origin have not been read, and such slots are out of favour.
    fn is_unwanted(self, origin: Origin) -> bool {
        origin != Origin::Read && !self.probes.favours(origin)
    }
}
