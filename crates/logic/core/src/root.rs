//! The root of a checkpoint. Its owner writes it, and the controller keeps it.

use serde::{Deserialize, Serialize};

use crate::compat::{self, Added};
use crate::{ExtentNumber, Location};

/// The root of a checkpoint, which is all that the controller keeps of a volume's map.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Root {
    /// The map holds the effect of every record before this.
    pub replay_from: Location,
    /// The slots of the summary, in order. They lie after `replay_from`, which keeps them from deletion.
    pub summary: Vec<Location>,
    /// How many times those slots hold the summary, if that is more than once.
    pub repeats: Added<10, u8>,
}

impl Default for Root {
    fn default() -> Self {
        Self { replay_from: Location::ORIGIN, summary: Vec::new(), repeats: Added::default() }
    }
}

/// A [`Root`] as it is encoded.
#[derive(Serialize, Deserialize)]
pub struct StoredRoot {
    replay_from: Location,
    /// The summary's slots, as the first of each run and its length.
    runs: Vec<(Location, u32)>,
    repeats: Added<10, u8>,
}

const MAX_SUMMARY_SLOTS: usize = 1 << 20;

impl Root {
    /// Returns how many times a summary of so many slots is stored, so that a lost slot does not cost the volume. A bad
    /// sector takes two neighbours with it, so two of the repeats must be further apart than that.
    pub fn repeats_for(slots: usize) -> u8 {
        if slots == 1 { 3 } else { 2 }
    }

    /// Returns the slots of each repeat of the summary.
    pub fn repeats(&self) -> impl Iterator<Item = &[Location]> + Clone {
        self.summary.chunks(self.summary_slots().max(1))
    }

    /// Returns the length of one repeat.
    pub fn summary_slots(&self) -> usize {
        self.summary.len() / self.repeats.get().map_or(1, |&repeats| repeats.into())
    }

    /// Returns the slots that hold the `nth` part of the summary. Any one of them will do.
    pub fn places_of(&self, nth: usize) -> impl Iterator<Item = Location> + Clone {
        self.repeats().map(move |slots| slots[nth])
    }

    pub fn encode(&self) -> Vec<u8> {
        let runs = self.summary.chunk_by(|one, next| one.extent() == next.extent() && one.plus(1) == *next);
        let runs: Vec<_> = runs.map(|run| (run[0], run.len() as u32)).collect();
        compat::encode(&StoredRoot { replay_from: self.replay_from, runs, repeats: self.repeats })
    }

    /// Returns how many slots of one repeat lie below an extent, for an encoded root. It does not list them.
    pub fn summary_slots_below(bytes: &[u8], bound: ExtentNumber) -> u64 {
        let Ok(StoredRoot { runs, repeats, .. }) = compat::decode(bytes) else { return 0 };
        let below = runs.iter().filter(|(first, _)| first.extent() < bound);
        let slots: u64 = below.map(|&(_, count)| u64::from(count)).sum();
        slots.min(MAX_SUMMARY_SLOTS as u64) / repeats.get().map_or(1, |&repeats| repeats.max(1).into())
    }

    /// Returns `None` if the bytes are malformed.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if bytes.is_empty() {
            return Some(Root::default());
        }
        let StoredRoot { replay_from, runs, repeats } = compat::decode(bytes).ok()?;
        let mut summary = Vec::new();
        for (first, count) in runs {
            if summary.len() + count as usize > MAX_SUMMARY_SLOTS {
                return None;
            }
            for slot in first.slot()..first.slot() + count {
                summary.push(Location::checked(first.extent(), slot)?);
            }
        }
        if repeats.get().is_some_and(|&repeats| summary.len().checked_rem(repeats.into()) != Some(0)) {
            return None;
        }
        Some(Root { replay_from, summary, repeats })
    }
}
