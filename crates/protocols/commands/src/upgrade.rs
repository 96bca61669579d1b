//! The calls that report which release each process runs, and that switch a new version on. See
//! [`weir_core::compat`].

use serde::{Deserialize, Serialize};
use weir_core::CellId;
use weir_core::compat::{Added, ClusterVersion, Software};
use weir_wire::types::ProcessRole;
use weir_wire::{AdminError, refusal};

/// Asks a controller or a directory process which release it runs. It answers even while it stands by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetSoftware;

/// Raises a cell's version for good. It is refused while one of the cell's nodes or gateways is behind.
///
/// A directory answers once it has recorded that all of its cells have the version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SwitchOn {
    pub version: u8,
    /// A cell that has a directory insists on its number, which shows that the caller has looked at the whole cluster.
    pub cell: Option<CellId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpgradeReport {
    /// In a report on several cells, this is the lowest of their versions.
    pub cluster_version: ClusterVersion,
    /// The highest of their versions and of those of their nodes' disks, if that is another.
    pub partly_switched_to: Added<9, u8>,
    /// A controller lists itself, its nodes and its gateways. The other controllers are asked by [`GetSoftware`].
    pub processes: Vec<ProcessReport>,
    /// The data that is degraded until it has been rewritten, since one bad sector beyond its policy could cost a whole volume.
    pub fragile_bytes: Added<11, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessReport {
    pub role: ProcessRole,
    pub name: String,
    pub software: Software,
    /// The process has not been heard from lately, and this is what it ran before that.
    pub is_away: bool,
}

impl ProcessReport {
    pub fn of_this_process(role: ProcessRole, name: &str) -> Self {
        Self { role, name: name.into(), software: Software::default(), is_away: false }
    }
}

impl UpgradeReport {
    pub fn newest_version(&self) -> u8 {
        self.processes.iter().map(|process| process.software.version).max().unwrap_or_default()
    }

    /// A gateway that is in both cells is listed once, and is away only if both say so.
    pub fn plus(mut self, other: Self) -> Self {
        let highest = self.cluster_version.max(other.cluster_version);
        let cluster_version = self.cluster_version.min(other.cluster_version);
        let gap = (highest > cluster_version).then(|| Added::always(highest.get()));
        let partly_switched_to =
            gap.unwrap_or_default().max(self.partly_switched_to).max(other.partly_switched_to);
        self.processes.extend(other.processes);
        let more = other.fragile_bytes.get().copied().unwrap_or(0);
        let fragile_bytes = self.fragile_bytes.map(|bytes| bytes + more).max(other.fragile_bytes);
        Self { cluster_version, partly_switched_to, fragile_bytes, ..self }.tidied()
    }

    /// Sorts the processes, and lists each of them once for each release that it runs.
    pub fn tidied(mut self) -> Self {
        self.processes.sort();
        self.processes.dedup_by(|later, first| {
            (later.role, &later.name, &later.software) == (first.role, &first.name, &first.software)
        });
        self
    }

    pub fn behind(&self, version: u8) -> impl Iterator<Item = &ProcessReport> {
        self.processes.iter().filter(move |process| process.software.version < version)
    }

    /// Says who keeps the version from being switched on, if anybody does.
    pub fn check_all_have(&self, version: u8) -> Result<(), AdminError> {
        const MAX_NAMES: usize = 20;
        let describe = |process: &ProcessReport| {
            let away = if process.is_away { ", away" } else { "" };
            format!("{} {} (version {}{away})", process.role.name(), process.name, process.software.version)
        };
        let mut names: Vec<_> = self.behind(version).map(describe).collect();
        if names.is_empty() {
            return Ok(());
        }
        if names.len() > MAX_NAMES {
            let others = names.drain(MAX_NAMES..).count();
            names.push(format!("and {others} more"));
        }
        let misses_a_node = self.behind(version).any(|it| it.is_away && it.role == ProcessRole::Node);
        let or_forget = if misses_a_node { ", or `weir node forget` one that is gone for good" } else { "" };
        Err(refusal!(
            UpgradeBlocked,
            "not all have version {version} yet: {}. Upgrade them{or_forget}",
            names.join(", ")
        ))
    }
}
