//! Which versions of a block a read may return.
//!
//! A read may return no version older than the last that was acknowledged before the read began. But writes
//! that were in flight together may take effect in either order, so an acknowledgement rules out only what
//! is older than all that was in flight when its write began. A write that failed may have taken effect.

use std::collections::BTreeSet;

/// Counts the writes to one block.
pub type Version = u32;

pub struct History {
    newest: Vec<Version>,
    oldest_readable: Vec<Version>,
    in_flight: BTreeSet<(usize, Version)>,
}

/// A write to one block, in flight.
#[must_use]
pub struct Write {
    pub block: usize,
    pub version: Version,
    oldest_conflict: Version,
}

impl History {
    pub fn new(blocks: usize) -> Self {
        Self { newest: vec![0; blocks], oldest_readable: vec![0; blocks], in_flight: BTreeSet::new() }
    }

    pub fn begin_write(&mut self, block: usize) -> Write {
        self.newest[block] += 1;
        let version = self.newest[block];
        self.in_flight.insert((block, version));
        let &(_, oldest_conflict) = self.in_flight.range((block, 0)..).next().expect("just inserted");
        Write { block, version, oldest_conflict }
    }

    pub fn end_write(&mut self, write: Write, acknowledged: bool) {
        self.in_flight.remove(&(write.block, write.version));
        if acknowledged {
            self.oldest_readable[write.block] = self.oldest_readable[write.block].max(write.oldest_conflict);
        }
    }

    /// Returns the oldest version that a read may return. Call it when the read begins.
    pub fn oldest_readable(&self, block: usize) -> Version {
        self.oldest_readable[block]
    }

    /// Returns the newest version that a read may return. Call it when the read ends.
    pub fn newest(&self, block: usize) -> Version {
        self.newest[block]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn readable(history: &History) -> (Version, Version) {
        (history.oldest_readable(0), history.newest(0))
    }

    #[test]
    fn only_an_acknowledgement_rules_out_the_old_version() {
        let mut history = History::new(1);
        let refused = history.begin_write(0);
        history.end_write(refused, false);
        let accepted = history.begin_write(0);
        assert_eq!(readable(&history), (0, 2));
        history.end_write(accepted, true);
        assert_eq!(readable(&history), (2, 2));
    }

    #[test]
    fn either_of_two_racing_writes_may_win_until_a_third_follows_both() {
        let mut history = History::new(1);
        let (first, second) = (history.begin_write(0), history.begin_write(0));
        history.end_write(second, true);
        history.end_write(first, true);
        assert_eq!(readable(&history), (1, 2));
        let third = history.begin_write(0);
        history.end_write(third, true);
        assert_eq!(readable(&history), (3, 3));
    }
}
