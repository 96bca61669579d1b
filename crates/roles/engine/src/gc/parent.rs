//! Measures what a version needs of its parent's extents, in stored bytes. The rest is what deleting the parent would free.
//!
//! The parent's cold extents are [estimated](super::estimates) and [counted](super::counting) as the version's own are.

use weir_core::compat::{Added, Gate};
use weir_wire::control::versions::InParent;
use weir_wire::types::Keeping;

use super::accounting::{Accounting, FLOOR_SLOTS, Kept};
use crate::blocks::BLOCK;
use crate::error::IoError;

/// The figure is in doubt once that is one part in this many of what would be freed. So ever more must die between two counts.
const DOUBTFUL_ONE_IN: u64 = 16;

fn is_in_doubt(extents: &[Kept]) -> bool {
    let sum = |bytes: fn(&Kept) -> u64| extents.iter().map(bytes).sum::<u64>();
    sum(|it| it.doubtful_bytes)
        > sum(|it| it.least_dead_bytes) / DOUBTFUL_ONE_IN + u64::from(FLOOR_SLOTS) * BLOCK
}

impl Accounting {
    pub(super) fn in_parent(&self, keeping: Keeping) -> Added<12, InParent> {
        let gate = Gate::open(self.ownership.cell.settings().cluster_version).ok();
        let Some(gate) = gate.filter(|_| keeping.parent_from < keeping.from) else { return Added::default() };
        let (cold, map, table) = (self.cold_of_parent(keeping), self.map.borrow(), self.extents.all());
        let log = table.entries_from(keeping.parent_from).take_while(|it| it.number < keeping.from);
        let in_log: u64 = log.map(|it| map.summary().usage.live_bytes(it.number)).sum();
        let in_runs: u64 = cold.iter().filter(|it| !it.is_twice_stored).map(|it| it.source.live_bytes).sum();
        Added::new(
            gate,
            InParent { stored_bytes: in_log + in_runs, is_in_doubt: is_in_doubt(&cold), has_log: in_log > 0 },
        )
    }

    /// Returns the parent's cold extents, if they are worth counting.
    pub(super) fn doubtful_of_parent(&self) -> Vec<Kept> {
        Some(self.cold_of_parent(self.ownership.limits.keeping()))
            .filter(|it| is_in_doubt(it))
            .unwrap_or_default()
    }

    fn cold_of_parent(&self, Keeping { from, parent_from }: Keeping) -> Vec<Kept> {
        let runs = self.runs();
        runs.iter()
            .filter(|run| (parent_from..from).contains(&run.births.start))
            .flat_map(|run| self.of_run(run))
            .collect()
    }

    /// The news that the parent has been flushed may have been missed.
    pub(super) async fn refresh_log_of_parent(&self) -> Result<(), IoError> {
        let keeping = self.ownership.limits.keeping();
        let has_log = self.in_parent(keeping).get().is_some_and(|it| it.has_log);
        match has_log {
            true if self.extents.refresh_cold().await == Err(IoError::Closed) => Err(IoError::Closed),
            _ => Ok(()),
        }
    }
}
