//! Decides when a node's hot blocks should be brought to other nodes' flash, and when those may give them up again.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

use super::{Node, Verdict};

/// A node that keeps coming and going is not taken to be back in between.
const BACK_AFTER: Duration = Duration::from_millis(500);
const DEADLINES_UNTIL_SURE: u32 = 4;

#[derive(Default)]
pub struct Absence {
    /// Whether the node has been announced as away since it was ejected, since it became late, and since its
    /// maintenance began.
    is_announced_down: Cell<bool>,
    is_announced_late: Cell<bool>,
    is_announced_in_maintenance: Cell<bool>,
    /// When the node was last seen to be away. This is kept until its return has been announced.
    seen_away_at: Cell<Option<Instant>>,
}

impl Node {
    /// Whether the node is read around, or may be stopped at any moment.
    pub fn is_away(&self) -> bool {
        self.is_read_around() || self.is_in_maintenance()
    }

    pub fn is_in_maintenance(&self) -> bool {
        self.viewed(|view| view.in_maintenance)
    }

    pub fn lacks_flash(&self) -> bool {
        self.viewed(|view| view.lacks_flash.get().is_some())
    }

    /// Returns true once for each ejection, each spell of lateness and each maintenance.
    pub(in crate::cell) fn announce_away(&self) -> bool {
        self.watch_absence();
        let is_new = |is_announced: &Cell<bool>, holds: bool| !is_announced.replace(holds) && holds;
        is_new(&self.absence.is_announced_down, self.is_surely_away())
            | is_new(&self.absence.is_announced_late, self.is_late_with_reads())
            | is_new(&self.absence.is_announced_in_maintenance, self.is_in_maintenance())
    }

    /// Returns true once for each absence that has ended. It must be called a few times a second.
    pub(in crate::cell) fn announce_return(&self) -> bool {
        self.watch_absence();
        let is_back = self.absence.seen_away_at.get().is_some_and(|at| self.host.now() - at >= BACK_AFTER);
        if is_back {
            self.absence.seen_away_at.set(None);
        }
        is_back
    }

    pub(super) fn note_responsive_again(&self) {
        self.absence.is_announced_down.set(false);
    }

    /// To bring a node's hot blocks elsewhere is much work, which could silence other nodes in turn. So mere silence must
    /// last, and be this node's alone, unless the controller misses it too.
    fn is_surely_away(&self) -> bool {
        let has_lasted = |since| {
            self.host.now() - since >= self.yardstick.deadline() * DEADLINES_UNTIL_SURE
                && self.yardstick.count(|node| node.is_up() && node.is_unresponsive()) == 1
        };
        self.is_ejected()
            && (!self.is_up()
                || self.absence.is_announced_down.get()
                || self.probes.owed_since.get().is_none_or(has_lasted))
    }

    fn watch_absence(&self) {
        if self.is_away() || self.probes.verdict_on_reads() == Verdict::Silent {
            self.absence.seen_away_at.set(Some(self.host.now()));
        }
    }
}
