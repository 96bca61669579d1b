//! The records of backups: their targets, their schedules, and the shipments that movers carry out.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_commands::copies::Original;
use weir_commands::mirrors::MirrorId;
use weir_commands::moves::MoveId;
use weir_commands::schedules::Plan;
use weir_commands::shipments::hydration::Source;
use weir_commands::shipments::{Backup, Place, Sharing, ShipmentId, Target};
use weir_commands::volumes::ClosedFor;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::AdminError;
use weir_wire::types::writers::Attachments;

use super::{DepartureRecord, Locked, MirrorRecord, MoveRecord, RemoteRecord, VolumeRecord};

#[derive(Clone, Debug, Default)]
pub struct ShippingRecords {
    pub targets: BTreeMap<u64, TargetRecord>,
    pub shipments: BTreeMap<ShipmentId, ShipmentRecord>,
    pub schedules: BTreeMap<u64, BackupScheduleRecord>,
    pub damage: BTreeMap<u64, DamageRecord>,
    pub remotes: BTreeMap<u64, RemoteRecord>,
    pub mirrors: BTreeMap<MirrorId, MirrorRecord>,
    pub moves: BTreeMap<MoveId, MoveRecord>,
    pub departures: BTreeMap<VolumeId, DepartureRecord>,
}

/// The mark of a volume that takes no client but a mover, and no snapshot, rollback or growth but the leader's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    pub purpose: ClosedFor,
    pub contents: Contents,
}

/// What a closed volume is known to hold. With the first two, no write can land in it any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Nothing,
    Snapshot(VolumeId),
    /// That shipment has begun to write to it.
    PartOf(ShipmentId),
    /// It is as its clients have left it.
    AsClosed,
}

impl VolumeRecord {
    /// Movers use the others.
    pub fn is_for_guests(&self) -> bool {
        !self.info.is_snapshot && self.closed.get().is_none()
    }

    /// A closed volume has no attachment but its mover's, whose token would let anybody write to it.
    pub fn attachments_to_show(&self) -> Attachments {
        let all = &self.writers.attachments;
        match self.closed.get() {
            Some(_) => Attachments { revision: all.revision, ..Attachments::default() },
            None => all.clone(),
        }
    }

    /// No command changes that attachment. To a caller the volume has none, so there is nothing to detach.
    pub fn has_mover(&self) -> bool {
        self.closed.get().is_some() && self.writers.attachments.all().next().is_some()
    }

    /// It takes no more writes, and must be able to leave a cell or a site that is full.
    pub fn is_final(&self) -> bool {
        self.closed
            .get()
            .is_some_and(|it| it.purpose == ClosedFor::Leaving || it.contents == Contents::AsClosed)
    }

    pub fn is_closed_for(&self, purpose: ClosedFor) -> bool {
        self.closed.get().is_some_and(|it| it.purpose == purpose)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetRecord {
    pub gate: Gate<11>,
    pub target: Locked<Target>,
}

/// A backup that has been found damaged. It stays for as long as status is to warn of that.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamageRecord {
    pub gate: Gate<12>,
    pub target: String,
    pub name: String,
    /// Without this, its entry is damaged, which no other backup shares.
    pub data: Option<DamagedData>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DamagedData {
    pub place: Place,
    /// When the backup was taken.
    pub taken_unix_seconds: u64,
    /// When the damage was found, or marked if that was later.
    pub known_unix_seconds: u64,
    /// Whether the bucket tells later backups of it. One that is full or read-only has taken no mark.
    pub is_marked: bool,
}

/// It stays for an hour after its end, and then for as long as it has a snapshot or something names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShipmentRecord {
    pub gate: Gate<11>,
    /// This is empty for a copy and an import.
    pub target: String,
    pub job: Job,
    /// What names the pin of one that reads a backup. It is random, since another cell can have a shipment with the same identifier.
    pub pin: Added<12, ShipmentId>,
    /// The metadata has been restored from before the end of this backup, or of the one that this clears away.
    pub may_be_whole: Added<12, ()>,
    /// When it began or ended, by the cell's clock.
    pub since: Duration,
    /// A mover goes on from here.
    pub saved_bytes: u64,
    pub end: Option<Result<(), AdminError>>,
    /// The time of day of its end.
    pub ended_unix_seconds: Added<12, u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Job {
    BackUp(Box<BackupJob>),
    /// `id` is there once the volume has been created.
    Restore {
        backup: Backup,
        volume: String,
        id: Option<VolumeId>,
        /// This is decided before a mover first gets it.
        sharing: Added<12, Sharing>,
    },
    Verify(Backup),
    Delete {
        name: String,
        place: Option<Place>,
    },
    Copy(Box<CopyJob>),
    Hydrate(Box<HydrationJob>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HydrationJob {
    pub source: Source,
    pub volume: String,
    /// No deletion can take its backup's packs any more.
    pub is_pinned: bool,
    /// This is there once the volume has been created.
    pub id: Option<VolumeId>,
    /// The call by which a loss of the volume's writes was last accepted, before the cursor left the start.
    pub accepted_loss: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyJob {
    pub head: VolumeId,
    pub remote: Option<String>,
    pub snapshot: Original,
    pub base: Option<Original>,
    pub compared: Range<u64>,
    /// It has begun with a snapshot that has lost blocks, and writes those again.
    pub mends: Added<12, ()>,
    /// The name of the snapshot that commits it. The volume's part is as it was at the start.
    pub name: String,
    pub hold: Option<String>,
    /// That snapshot, once the shipment has succeeded.
    pub made: Option<VolumeId>,
    pub shipped_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupJob {
    /// Its lasting identifier.
    pub volume: VolumeId,
    /// The name of the volume's template, or else its own. Before version 12 a base was chosen by this.
    pub kin: String,
    /// The snapshot that the volume has been cloned from, if any.
    pub template: Added<12, Option<VolumeId>>,
    pub name: String,
    pub unix_seconds: u64,
    pub is_scheduled: bool,
    /// Only an earlier release has recorded backups before their snapshots.
    pub cut: Option<Cut>,
    /// A mover has been given it, so its base and its family stay as they are.
    pub is_begun: bool,
    pub base: Option<Cut>,
    /// The base may hold data of another volume or tenant, so only what it has in common with this snapshot is taken from it.
    pub common: Added<12, VolumeId>,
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
    /// Those of these volumes whose schedules have the same list are taken at one instant.
    pub together: Added<12, Vec<VolumeId>>,
    /// The time of day at which it was made.
    pub made_unix_seconds: Added<12, u64>,
    /// These two are by the cell's clock.
    pub due: Duration,
    /// When its last whole backup was taken, or the schedule made.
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
            Job::Copy(job) => &job.name,
            Job::Hydrate(job) => job.source.name(),
        }
    }

    /// Returns the backup that it restores or verifies.
    pub fn backup_read(&self) -> Option<&Backup> {
        match &self.job {
            Job::Restore { backup, .. } | Job::Verify(backup) => Some(backup),
            Job::Hydrate(job) => {
                if let Source::Backup(backup) = &job.source {
                    Some(backup)
                } else {
                    None
                }
            }
            _ => None,
        }
    }

    pub fn backup_job(&self) -> Option<&BackupJob> {
        if let Job::BackUp(job) = &self.job { Some(job) } else { None }
    }

    pub fn copy_job(&self) -> Option<&CopyJob> {
        if let Job::Copy(job) = &self.job { Some(job) } else { None }
    }

    pub fn hydration_job(&self) -> Option<&HydrationJob> {
        if let Job::Hydrate(job) = &self.job { Some(job) } else { None }
    }

    /// Returns the closed volume that it writes to, once that exists.
    pub fn filled_volume(&self) -> Option<VolumeId> {
        if let Job::Restore { id, .. } = self.job { id } else { self.copy_job().map(|job| job.head) }
    }

    pub fn total_bytes(&self) -> u64 {
        match &self.job {
            Job::BackUp(job) => job.cut.as_ref().map_or(0, |cut| cut.backup.size_bytes),
            Job::Restore { backup, .. } | Job::Verify(backup) => backup.size_bytes,
            Job::Delete { .. } => 0,
            Job::Copy(job) => job.snapshot.size_bytes,
            Job::Hydrate(job) => job.source.size_bytes(),
        }
    }
}
