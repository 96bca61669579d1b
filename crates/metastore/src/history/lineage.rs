//! Telling a store's own past from a future that it lost by being rolled back.
//!
//! A reign commits each revision at most once, because its leader stops as soon as the head is not what it
//! left there. So a stamp belongs to this history exactly if its reign does, and had not ended yet.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use weir_core::{ReignId, Stamp};

const MAX_REIGNS: usize = 4096;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Stamps below this revision are taken on trust: their reigns are forgotten, or came before a restore.
    trusted_below: u64,
    /// Each reign with its first revision, oldest first.
    reigns: VecDeque<(ReignId, u64)>,
}

impl Lineage {
    pub fn restored_at(stamp: Stamp) -> Self {
        Self { trusted_below: stamp.revision, reigns: [(stamp.reign, stamp.revision)].into() }
    }

    pub fn begin(&mut self, first: Stamp) {
        if self.reigns.len() >= MAX_REIGNS {
            self.reigns.pop_front();
            self.trusted_below = self.reigns[0].1;
        }
        self.reigns.push_back((first.reign, first.revision));
    }

    /// Whether the history that has come to `now` passed through `seen`.
    pub fn includes(&self, now: Stamp, seen: Stamp) -> bool {
        let reigning = self.reigns.iter().rev().find(|(_, first)| *first <= seen.revision);
        now.follows(seen)
            && (seen.revision < self.trusted_below || reigning.is_some_and(|(reign, _)| *reign == seen.reign))
    }
}
