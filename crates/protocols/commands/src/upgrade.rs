//! The calls that report which release each process runs, and that switch a new version on. See
//! [`weir_core::compat`].

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::CellId;
use weir_core::compat::{Added, ClusterVersion, Gate, Software};
use weir_wire::types::ProcessRole;
use weir_wire::{AdminError, refusal};

/// Asks a controller or a directory process which release it runs. It answers even while it stands by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetSoftware;

/// Asks a controller or a directory process for the releases of those of which no store has a record. It answers even while it
/// stands by.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListCompanions {
    pub gate: Gate<12>,
    /// Whether it is to ask the members of its etcd, which can take two seconds.
    pub asks_etcd: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Companions {
    /// Each comes with the time since it was last heard.
    pub heard: Vec<(ProcessReport, Duration)>,
    /// The addresses of the members of etcd that have not said what they run, each with the reason.
    pub unheard: Vec<(String, String)>,
    /// It has only just started, so movers that run may have yet to call it.
    pub has_just_started: bool,
}

impl Companions {
    /// Takes what each member of etcd has answered, by its address.
    pub fn add_etcd(
        &mut self,
        gate: Gate<12>,
        answers: impl IntoIterator<Item = (String, Result<(String, Software), String>)>,
    ) {
        for (address, answer) in answers {
            match answer {
                Ok((name, software)) => {
                    let member =
                        ProcessReport { role: ProcessRole::Etcd(gate), name, software, is_away: false };
                    self.heard.push((member, Duration::ZERO));
                }
                Err(why) => self.unheard.push((address, why)),
            }
        }
    }
}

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
    /// A controller lists itself, its nodes and its gateways. The other controllers are asked by [`GetSoftware`], and
    /// all of them by [`ListCompanions`] for the rest.
    pub processes: Vec<ProcessReport>,
    /// The data that is degraded until it has been rewritten, since one bad sector beyond its policy could cost a whole volume.
    pub fragile_bytes: Added<11, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessReport {
    #[serde(serialize_with = "ProcessRole::serialize_by_name")]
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

    /// Whether it is a mover or an API server that has stopped calling. Only an operator can tell that it will not return.
    pub fn is_silent_caller(&self) -> bool {
        self.is_away && matches!(self.role, ProcessRole::Mover(_) | ProcessRole::Api(_))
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
        let or_without = match self.behind(version).find(|it| it.is_silent_caller()) {
            Some(silent) => format!(", or give --without {} if that is gone for good", silent.name),
            None => String::new(),
        };
        Err(refusal!(
            UpgradeBlocked,
            "not all have version {version} yet: {}. Upgrade them{or_forget}{or_without}",
            names.join(", ")
        ))
    }
}
