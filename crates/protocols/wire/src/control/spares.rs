//! The calls that watch what a cell needs only after a failure: its standbys, the ways to them, and etcd's members.
//!
//! Every process tries each controller that it has been given, and tells the active one what has come of it. None of
//! this is stored, and nothing acts on it but status. So these calls are made in a cell of any version.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;

use crate::types::ProcessRole;

/// How often each process sends [`ReportSpares`].
pub const REPORT_EVERY: Duration = Duration::from_secs(5);

/// A controller or a directory process answers this whether or not it is active.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetReadiness {
    pub gate: Gate<10>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Readiness {
    pub name: String,
    pub duty: Duty,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Active,
    /// It could take over from the leader at this address.
    StandingBy(String),
    /// It could not lead, for this reason.
    Unfit(String),
}

/// It replaces the last report of that role and name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportSpares {
    pub gate: Gate<10>,
    pub role: ProcessRole,
    pub name: String,
    /// One for each address that the process has for the cell's controllers. A controller has none.
    pub controllers: Vec<Probe>,
    /// One for each address that it has for the directory.
    pub directories: Vec<Probe>,
    /// Only controllers and directory processes have this.
    pub etcd: Option<EtcdHealth>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub address: String,
    /// The name that was last heard at that address.
    pub name: Option<String>,
    pub finding: Finding,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Finding {
    Ready,
    /// It has an older release, or has only just failed.
    Unknown,
    Unfit(String),
    Unreached(String),
}

/// An etcd cluster, as one of its clients sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EtcdHealth {
    /// The members that are of no use to this client, by name or else by address, each with the reason.
    pub unusable: Vec<(String, String)>,
    /// The member that is nearest to its quota.
    pub fullest: Option<EtcdSpace>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EtcdSpace {
    pub member: String,
    pub used_bytes: u64,
    pub quota_bytes: u64,
}

impl EtcdSpace {
    pub fn share(&self) -> f64 {
        self.used_bytes as f64 / self.quota_bytes.max(1) as f64
    }
}
