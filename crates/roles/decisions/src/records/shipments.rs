//! The records of backups: their targets, their schedules, and the shipments that movers carry out.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_commands::schedules::Plan;
use weir_commands::shipments::{Backup, Place, ShipmentId, Target};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::AdminError;

#[derive(Clone, Debug, Default)]
pub struct ShippingRecords {
    pub targets: BTreeMap<u64, TargetRecord>,
    pub shipments: BTreeMap<ShipmentId, ShipmentRecord>,
    pub schedules: BTreeMap<u64, BackupScheduleRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetRecord {
    pub gate: Gate<11>,
    pub target: Target,
}

/// It stays for a while after its end, and a backup's for as long as its snapshot does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShipmentRecord {
    pub gate: Gate<11>,
    pub target: String,
    pub job: Job,
    /// When it began or ended, by the cell's clock.
    pub since: Duration,
    /// A mover goes on from here.
    pub saved_bytes: u64,
    pub end: Option<Result<(), AdminError>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Job {
    BackUp(Box<BackupJob>),
    /// `id` is there once the volume has been created.
    Restore {
        backup: Backup,
        volume: String,
        id: Option<VolumeId>,
    },
    Verify(Backup),
    Delete {
        name: String,
        place: Option<Place>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupJob {
    /// Its lasting identifier.
    pub volume: VolumeId,
    /// The name of the volume's template, or else its own. It only suggests a base, so a namesake does no harm.
    pub kin: String,
    pub name: String,
    pub unix_seconds: u64,
    pub is_scheduled: bool,
    pub cut: Option<Cut>,
    /// A mover has been given it, so its base and its family stay as they are.
    pub is_begun: bool,
    pub base: Option<Cut>,
    /// It has succeeded, and its snapshot is kept for the next backup to compare with.
    pub is_base: bool,
}

/// A snapshot, and the backup that holds it or is going to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cut {
    pub snapshot: VolumeId,
    pub backup: Backup,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupScheduleRecord {
    pub gate: Gate<11>,
    /// Its lasting identifier.
    pub volume: VolumeId,
    pub target: String,
    pub plan: Plan,
    /// These two are by the cell's clock.
    pub due: Duration,
    /// When the newest whole backup was begun, or the schedule made.
    pub fresh_at: Duration,
    pub last: Option<ShipmentId>,
    /// Its backups, oldest first. It deletes no others.
    pub kept: Vec<(String, Place)>,
    pub failure: Option<String>,
}

impl ShipmentRecord {
    pub fn backup_name(&self) -> &str {
        match &self.job {
            Job::BackUp(job) => &job.name,
            Job::Restore { backup, .. } | Job::Verify(backup) => &backup.name,
            Job::Delete { name, .. } => name,
        }
    }

    pub fn backup_job(&self) -> Option<&BackupJob> {
        if let Job::BackUp(job) = &self.job { Some(job) } else { None }
    }

    pub fn total_bytes(&self) -> u64 {
        match &self.job {
            Job::BackUp(job) => job.cut.as_ref().map_or(0, |cut| cut.backup.size_bytes),
            Job::Restore { backup, .. } | Job::Verify(backup) => backup.size_bytes,
            Job::Delete { .. } => 0,
        }
    }
}
