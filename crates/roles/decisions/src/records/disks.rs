//! What a node's record says of its disks: which it has, and how many errors each has had.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_wire::types::disk::{DiskReport, Disks, ErrorCounts, Tier};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskList {
    /// How often commands have changed it, as the node counts.
    pub changes: u64,
    pub disks: Vec<ListedDisk>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedDisk {
    pub identity: u64,
    pub path: String,
    pub tier: Tier,
    pub size_bytes: u64,
    pub service: Service,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    Active,
    /// It is to be drained, and its node has not reported that yet.
    DrainOrdered,
    Draining,
    /// It has failed, or is missing.
    Lost,
}

impl DiskList {
    /// Whether a node has this list, or one that commands have made of it. An old image of its disks has neither.
    pub fn allows(&self, reported: &Disks) -> bool {
        let members = reported.each.iter().filter(|disk| disk.is_member()).map(|disk| disk.identity);
        reported.list_changes.get().is_some_and(|&changes| changes > self.changes)
            || BTreeSet::from_iter(members) == self.disks.iter().map(|disk| disk.identity).collect()
    }
}

/// The errors of one disk that has had any.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskErrors {
    pub identity: u64,
    /// The errors from before the disk was last opened.
    earlier: ErrorCounts,
    opening: u64,
    latest: ErrorCounts,
}

impl DiskErrors {
    pub fn total(&self) -> ErrorCounts {
        self.earlier.combine(self.latest, u64::saturating_add)
    }

    /// Hearing the same report twice counts nothing twice, even across a failover.
    pub fn after(&self, report: &DiskReport) -> Self {
        let (earlier, latest) = match report.opening == self.opening {
            true => (self.earlier, self.latest.combine(report.errors, u64::max)),
            false => (self.total(), report.errors),
        };
        Self { identity: report.identity, earlier, opening: report.opening, latest }
    }
}
