//! A cell's status. Field names are those of `weir status --json`.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize, Serializer};
use weir_core::compat::Added;
use weir_core::{Incarnation, Term};
use weir_wire::types::disk::DiskReport;
use weir_wire::types::latency::Latencies;
use weir_wire::types::{Counters, NodeLoad, NodeState};
use weir_wire::{Subject, Warning, WarningCode};

use crate::mirrors::MirrorsReport;
use crate::moves::MovesReport;
use crate::shipments::BackupsReport;
use crate::upgrade::UpgradeReport;
use crate::volumes::Compression;

/// Stands for no bound at all. It is a number, so that whoever compares it with a deadline gets the right answer.
pub const NO_BOUND_SECONDS: u64 = u32::MAX as u64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    pub active_controller: String,
    pub term: Term,
    pub upgrade: UpgradeReport,
    /// How much new user data will really be accepted from now on, for each number of copies.
    pub free_bytes: BTreeMap<String, u64>,
    /// About how much new user data will fit if it is given time to be striped, for each number of copies. This is
    /// not a promise.
    pub free_once_striped_bytes: BTreeMap<String, u64>,
    /// How much clients could write without any controller. It is a part of the free space, and is given back as that is needed.
    #[serde(default)]
    pub credit_bytes: Added<10, u64>,
    /// Data that is waiting to be rewritten because its volume's copies or stripe have been changed.
    pub converting_bytes: u64,
    /// A cell has this once it has credentials and version 11.
    #[serde(default)]
    pub encryption: Added<11, EncryptionReport>,
    /// Data of an earlier release that is waiting to be rewritten as sorted runs.
    #[serde(default)]
    pub unsorted_bytes: Added<11, u64>,
    #[serde(default)]
    pub compression: Added<11, Compression>,
    /// Where the raw space goes, for each number of copies.
    pub space: BTreeMap<String, SpaceReport>,
    /// Data in extents that lack their full count of good pieces on nodes that are up.
    pub degraded_bytes: u64,
    /// The part of that which cannot be repaired, unless lost nodes or missing disks return.
    #[serde(default)]
    pub unrepairable_bytes: Added<10, u64>,
    /// If nothing else fails, nothing is degraded after this time. It is [`NO_BOUND_SECONDS`] while the bound is
    /// withdrawn.
    pub redundancy_bound_seconds: u64,
    /// When nothing will be degraded if repair goes on at its present pace. There is none without a bound.
    pub redundancy_estimate_seconds: Option<u64>,
    /// Why the bound is withdrawn, if it is.
    pub no_bound_reason: Option<String>,
    /// The bytes repaired since `degraded_bytes` was last zero.
    pub repaired_bytes: u64,
    pub rebalance: RebalanceReport,
    pub scrub: ScrubReport,
    pub counters: Counters,
    /// The latencies of all requests so far. Like the counters, they only rise.
    pub latencies: Latencies,
    pub load: ClientLoad,
    pub volumes: u64,
    pub snapshots: SnapshotsReport,
    pub deleted: DeletedReport,
    #[serde(default)]
    pub backups: Added<11, BackupsReport>,
    #[serde(default)]
    pub mirrors: Added<11, MirrorsReport>,
    #[serde(default)]
    pub moves: Added<11, MovesReport>,
    pub extents: u64,
    pub gateways: Vec<String>,
    pub nodes: Vec<NodeReport>,
    /// What is wrong or being waited for, and what would help. JSON has only their messages here.
    #[serde(serialize_with = "messages_in_json")]
    pub warnings: Vec<Warning>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptionReport {
    /// The size of the extents that are not encrypted, with their garbage and without their redundancy.
    pub clear_bytes: u64,
    /// The root keys without which the present metadata is of no use.
    pub root_keys: Vec<RootKeyReport>,
    /// Every volume's key is under the root key that the controllers want, in the store and on the recorders.
    pub is_root_key_settled: bool,
    /// Some of the volumes and snapshots that still have data of a purged volume, whose key therefore remains.
    pub heirs_of_keys: Added<12, Vec<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootKeyReport {
    pub id: String,
    /// How many volumes' keys are under it. Those of purged volumes count while clones need them.
    pub volumes: u64,
}

fn messages_in_json<S: Serializer>(warnings: &[Warning], serializer: S) -> Result<S::Ok, S::Error> {
    match serializer.is_human_readable() {
        true => serializer.collect_seq(warnings.iter().map(|warning| &warning.message)),
        false => warnings.serialize(serializer),
    }
}

impl Status {
    /// Returns the first warning that has this code.
    pub fn warning(&self, code: WarningCode) -> Option<&Warning> {
        self.warnings.iter().find(|warning| warning.code == code)
    }

    pub fn warning_about(&self, code: WarningCode, subject: Subject, name: &str) -> Option<&Warning> {
        self.warnings.iter().find(|warning| warning.code == code && warning.is_about(subject, name))
    }

    pub fn warns(&self, code: WarningCode) -> bool {
        self.warning(code).is_some()
    }

    pub fn warns_about(&self, code: WarningCode, subject: Subject, name: &str) -> bool {
        self.warning_about(code, subject, name).is_some()
    }
}

/// The deleted volumes that can still be brought back. Their space counts as used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletedReport {
    pub volumes: u64,
    pub raw_bytes: u64,
}

impl DeletedReport {
    pub fn plus(self, other: Self) -> Self {
        Self { volumes: self.volumes + other.volumes, raw_bytes: self.raw_bytes + other.raw_bytes }
    }
}

/// What snapshots hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotsReport {
    pub count: u64,
    /// Snapshots that have been deleted, but whose data several other versions still share.
    pub hidden: u64,
    /// The raw bytes of the extents that snapshots keep, hidden ones too. Volumes may share them.
    pub raw_bytes: u64,
    /// The sum of what deleting each snapshot alone would free. Deleting several may free more.
    pub frees_raw_bytes: u64,
}

impl SnapshotsReport {
    pub fn plus(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            hidden: self.hidden + other.hidden,
            raw_bytes: self.raw_bytes + other.raw_bytes,
            frees_raw_bytes: self.frees_raw_bytes + other.frees_raw_bytes,
        }
    }
}

/// What clients have asked for, and how long it took, over the last few seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClientLoad {
    pub reads_per_second: f32,
    pub writes_per_second: f32,
    pub read_bytes_per_second: f32,
    pub written_bytes_per_second: f32,
    /// Percentiles are zero when there were no requests.
    pub read_p50_seconds: f32,
    pub read_p99_seconds: f32,
    pub write_p50_seconds: f32,
    pub write_p99_seconds: f32,
    /// The histograms that the percentiles come from.
    pub latencies: Latencies,
}

impl ClientLoad {
    pub fn over(window: Duration, latencies: Latencies, counted: Counters) -> Self {
        let rate = |amount: u64| amount as f32 / window.as_secs_f32();
        Self {
            reads_per_second: rate(latencies.reads.count()),
            writes_per_second: rate(latencies.writes.count()),
            read_bytes_per_second: rate(counted.client_read_bytes),
            written_bytes_per_second: rate(counted.client_written_bytes),
            ..Self::percentiles_of(latencies)
        }
    }

    /// Returns the load of two gateways, or two cells, together.
    pub fn plus(&self, other: &Self) -> Self {
        Self {
            reads_per_second: self.reads_per_second + other.reads_per_second,
            writes_per_second: self.writes_per_second + other.writes_per_second,
            read_bytes_per_second: self.read_bytes_per_second + other.read_bytes_per_second,
            written_bytes_per_second: self.written_bytes_per_second + other.written_bytes_per_second,
            ..Self::percentiles_of(self.latencies.plus(&other.latencies))
        }
    }

    fn percentiles_of(latencies: Latencies) -> Self {
        Self {
            read_p50_seconds: latencies.reads.quantile(0.5).as_secs_f32(),
            read_p99_seconds: latencies.reads.quantile(0.99).as_secs_f32(),
            write_p50_seconds: latencies.writes.quantile(0.5).as_secs_f32(),
            write_p99_seconds: latencies.writes.quantile(0.99).as_secs_f32(),
            latencies,
            ..Self::default()
        }
    }
}

/// Where a cell's raw bytes go. The fields add up to the capacity of the nodes that are members.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct SpaceReport {
    /// Live data with its copies and parity, and open extents.
    pub stored_bytes: u64,
    pub garbage_bytes: u64,
    /// The room for the first copy of new data, which is `free_bytes` in [`Status`].
    pub writable_bytes: u64,
    /// The room for the other copies of new data.
    pub redundancy_bytes: u64,
    pub headroom_bytes: u64,
    pub stranded_bytes: u64,
    /// The nodes' own metadata, and room for cleaning and checkpoints.
    pub reserve_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RebalanceReport {
    /// The bytes moved under this controller.
    pub moved_bytes: u64,
    /// The most room for data that is still to be gained. It is zero unless rebalancing is under way.
    pub gain_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ScrubReport {
    /// The number of the last pass that finished under this controller.
    pub finished_pass: u64,
    pub checked_bytes: u64,
    pub total_bytes: u64,
    pub damaged_pieces: u64,
    pub left_out: Added<9, LeftOut>,
}

/// What a pass of scrub could not check, because it was away or was being repaired or moved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeftOut {
    pub nodes: u64,
    /// The stripes whose parity was not compared with their data.
    pub stripes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub domain: String,
    pub state: NodeState,
    pub draining: bool,
    /// What is left of its maintenance.
    pub maintenance_seconds: Option<u64>,
    /// This changes when the node restarts.
    pub incarnation: Incarnation,
    pub spindles: u32,
    pub capacity_bytes: u64,
    /// Slow-tier space that is taken or reserved.
    pub used_bytes: u64,
    /// The part of the used space in stripes.
    pub striped_bytes: u64,
    pub flash_bytes: u64,
    pub load: NodeLoad,
    /// The disks as of the node's last heartbeat to this controller.
    pub disks: Vec<DiskReport>,
    /// Where the node's space goes, for each number of copies.
    pub space: BTreeMap<String, NodeSpace>,
}

/// One node's part of a [`SpaceReport`], in raw bytes. For a member they add up to its capacity.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct NodeSpace {
    /// Live data in whole copies, and open extents.
    pub copied_bytes: u64,
    pub striped_bytes: u64,
    /// An estimate: the cell's garbage, in proportion to what the node holds.
    pub garbage_bytes: u64,
    /// What new data will take here before writes are refused.
    pub free_bytes: u64,
    pub reserve_bytes: u64,
    pub headroom_bytes: u64,
    pub stranded_bytes: u64,
}
