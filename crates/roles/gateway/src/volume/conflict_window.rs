//! Remembers the latest writes to a shared volume, to tell whether another connection has written some bytes since a
//! given write sequence.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::Range;

use weir_core::{Epoch, FencingToken};
use weir_host::Instant;
use weir_wire::forward::{Conflict, WriteSequence, Writer};

use super::range_locks::overlap;

/// Any write that is older than these is assumed to conflict.
const REMEMBERED_WRITES: usize = 4096;

#[derive(Default)]
pub struct ConflictWindow {
    epoch: Epoch,
    count: Cell<u64>,
    recent: RefCell<VecDeque<Write>>,
}

struct Write {
    bytes: Range<u64>,
    fencing_token: FencingToken,
    arrived: Instant,
}

impl ConflictWindow {
    pub fn new(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    pub fn sequence(&self) -> WriteSequence {
        WriteSequence { epoch: self.epoch, writes: self.count.get() }
    }

    /// Counts a write, and fails if it has a conflict. It counts even then, since it may yet be carried out.
    pub fn enter(&self, bytes: Range<u64>, writer: Writer, now: Instant) -> Result<(), Conflict> {
        let (Writer { fencing_token, sequence }, mut recent) = (writer, self.recent.borrow_mut());
        let unheard = self.count.get().checked_sub(sequence.writes).filter(|_| sequence.epoch == self.epoch);
        let age = unheard.map(|unheard| {
            let clashes =
                |other: &&Write| other.fencing_token != fencing_token && overlap(&other.bytes, &bytes);
            let known = recent.iter().rev().take(unheard as usize).find(clashes);
            let forgotten = recent.front().filter(|_| unheard > recent.len() as u64);
            known.or(forgotten).map(|other| now - other.arrived)
        });
        if recent.len() == REMEMBERED_WRITES {
            recent.pop_front();
        }
        recent.push_back(Write { bytes, fencing_token, arrived: now });
        self.count.update(|writes| writes + 1);
        match age {
            Some(None) => Ok(()),
            age => Err(Conflict { sequence: self.sequence(), age: age.flatten() }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_let_through(
        conflict_window: &ConflictWindow,
        fencing_token: u64,
        bytes: Range<u64>,
        sequence: WriteSequence,
    ) -> bool {
        conflict_window
            .enter(bytes, Writer { fencing_token: FencingToken(fencing_token), sequence }, Instant(0))
            .is_ok()
    }

    #[test]
    fn a_write_conflicts_only_if_another_connection_has_written_its_bytes_since_its_sequence() {
        let conflict_window = ConflictWindow::new(Epoch(1));
        let before = conflict_window.sequence();
        assert!(is_let_through(&conflict_window, 1, 10..20, before));
        assert!(is_let_through(&conflict_window, 1, 10..20, before));
        assert!(is_let_through(&conflict_window, 2, 20..30, before));
        assert!(!is_let_through(&conflict_window, 2, 19..30, before));
        assert!(is_let_through(&conflict_window, 2, 19..30, conflict_window.sequence()));
    }

    #[test]
    fn a_sequence_from_before_what_is_remembered_lets_nothing_through() {
        let conflict_window = ConflictWindow::new(Epoch(2));
        assert!(!is_let_through(&conflict_window, 1, 0..1, ConflictWindow::new(Epoch(1)).sequence()));
        let before = conflict_window.sequence();
        (0..=REMEMBERED_WRITES)
            .for_each(|_| assert!(is_let_through(&conflict_window, 1, 0..1, conflict_window.sequence())));
        assert!(!is_let_through(&conflict_window, 2, 5..6, before));
    }
}
