//! The calls by which operators start backups and restores, and by which movers get them to do. `journal/backups.md` has the design.

pub mod hydration;

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, Policy, VolumeId, is_plain_name};
use weir_host::bucket::Address;
use weir_wire::{AdminError, refusal};

use self::hydration::{Contents, Foreign, HydrationWork};
use crate::copies::{CopyWork, Remote};
use crate::identities::SnapshotIdentity;
use crate::mirrors::{DescribeForMirror, Description, Letter, Reply};
use crate::schedules::Plan;
use crate::settings::Settings;
use crate::snapshots::parse_snapshot_name;

const MAX_TARGET_NAME_BYTES: usize = 64;
const MAX_ADDRESS_BYTES: usize = 4096;
/// No list has more in one reply.
pub const PER_PAGE: usize = 500;
/// An error about a damaged pack has this among its causes if the bucket has taken no mark of that.
pub const UNMARKED: &str = "unmarked";

/// It comes from the request that starts the shipment, so a repeat finds its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ShipmentId(pub u64);

impl fmt::Display for ShipmentId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for ShipmentId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// It encrypts all that a target holds.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupKey(pub [u8; 32]);

impl fmt::Debug for BackupKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("BackupKey")
    }
}

/// A place for backups. Only movers are ever told its secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub name: String,
    pub address: Address,
    pub key: BackupKey,
    /// The cell draws this and has a mover leave it in the bucket. No place that lacks it is taken for the target.
    pub identity: Added<12, u64>,
}

impl Target {
    pub fn check(&self) -> Result<(), AdminError> {
        if !is_plain_name(&self.name, MAX_TARGET_NAME_BYTES) {
            return Err(refusal!(
                InvalidName,
                "{:?} is not a target's name: use up to {MAX_TARGET_NAME_BYTES} letters, digits, '-', '_' and '.', \
                 starting with a letter or digit",
                self.name
            ));
        }
        match weir_core::compat::encode(&self.address).len() {
            ..=MAX_ADDRESS_BYTES => Ok(()),
            _ => Err(refusal!(InvalidRequest, "the target's URL or access key is too long")),
        }
    }
}

/// A backup is named like a snapshot.
pub fn check_backup_name(name: &str) -> Result<(), AdminError> {
    parse_snapshot_name(name)
        .map(drop)
        .map_err(|_| refusal!(InvalidName, "{name:?} is not a backup's name: see `weir backup list`"))
}

/// Where a backup's objects are in its bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Only backups of one family share objects. It is the identity of the first of them.
    pub family: SnapshotIdentity,
    /// That of the snapshot which it holds.
    pub identity: SnapshotIdentity,
}

/// What a bucket says of a backup. This is a part of the bucket's format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    pub name: String,
    pub place: Place,
    /// When its snapshot was taken.
    pub unix_seconds: u64,
    pub size_bytes: u64,
    pub policy: Policy,
    pub shared: bool,
    pub tenant: Option<String>,
    pub settings: Added<12, Settings>,
}

impl Backup {
    /// Returns those that its volume had.
    pub fn settings(&self) -> Settings {
        let usual = || Settings::usual(self.policy, self.shared, self.tenant.clone());
        self.settings.get().cloned().unwrap_or_else(usual)
    }
}

/// A repeat changes nothing. A target may get new credentials this way, but no other URL or key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddTarget {
    pub gate: Gate<11>,
    pub target: Target,
}

/// Leaves the bucket as it is. It is refused while a schedule or a shipment needs the target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveTarget {
    pub gate: Gate<11>,
    pub name: String,
    /// It is only answered as the removal would be, so that no cell removes a target which another needs.
    pub is_trial: Added<12, ()>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListTargets {
    pub gate: Gate<11>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TargetReport {
    pub name: String,
    pub url: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// The volume is given by its lasting identifier.
    BackUp(VolumeId),
    /// It fills the volume that the caller creates next, with the shipment's identifier as the number of its request.
    Restore {
        backup: Backup,
        volume: String,
        /// The volume takes clients meanwhile, so the backup must be [pinned](hydration::PinBackup) before its creation.
        is_instant: bool,
    },
    Verify(Backup),
    /// Without a place, only the name is taken away.
    Delete {
        name: String,
        place: Option<Place>,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartShipment {
    pub gate: Gate<11>,
    pub id: ShipmentId,
    pub target: String,
    pub order: Order,
}

/// Backs volumes up as they are at one instant. The caller repeats it until it returns the shipments, which is once their
/// snapshots have been taken. Nothing of it is stored before that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartBackups {
    pub gate: Gate<12>,
    /// This is drawn at random, so that the failure of one try is not that of the next.
    pub attempt: u64,
    pub target: String,
    /// Each volume is given by its lasting identifier.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub backups: Vec<(ShipmentId, VolumeId)>,
}

/// Asks whether a cell counts a backup among those of a schedule, has it as a base, or is still at work under that name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CountsOnBackup {
    pub gate: Gate<12>,
    pub target: String,
    pub name: String,
}

/// Does nothing to one that has ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CancelShipment {
    pub gate: Gate<11>,
    pub id: ShipmentId,
}

/// Lists up to `most` shipments, in the order of their identifiers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListShipments {
    pub gate: Gate<11>,
    pub from: ShipmentId,
    pub most: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Backup,
    Restore,
    Verification,
    Deletion,
    /// A snapshot of another cell or cluster is copied into a volume.
    Copy,
    Import,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShipmentReport {
    pub id: ShipmentId,
    pub kind: Kind,
    /// For a copy these are the snapshot that it makes, and its remote if it has one.
    pub backup: String,
    pub target: String,
    /// The volume that is backed up or restored, under the name that it had at the start.
    pub volume: Option<String>,
    pub mover: Option<String>,
    /// How far into the volume it has come.
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// What it is waiting for, or why its last try has failed.
    pub setback: Option<String>,
    /// A hydration cannot end until somebody has mended this.
    pub fault: Option<AdminError>,
    pub end: Option<Result<(), AdminError>>,
}

/// Makes, changes or removes the schedule of a volume's backups to one target.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetBackupSchedule {
    pub gate: Gate<11>,
    /// Its lasting identifier.
    pub volume: VolumeId,
    pub target: String,
    /// With none, the schedule is removed if it is there. Its backups stay.
    pub plan: Option<Plan>,
    pub company: Added<12, Company>,
    /// Without this, a plan that would delete backups is refused.
    pub may_delete: Added<12, ()>,
}

impl SetBackupSchedule {
    /// Returns all that get the plan, in the order of their identifiers.
    pub fn volumes(&self) -> Vec<VolumeId> {
        let others = if let Some(Company::With(others)) = self.company.get() { &others[..] } else { &[] };
        Vec::from_iter(BTreeSet::from_iter(others.iter().copied().chain([self.volume])))
    }
}

/// With whom a schedule's volume is backed up. If nothing is said, that stays as it is for as long as the interval does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Company {
    Nobody,
    /// These volumes get the plan too, and all are taken at one instant.
    With(#[serde(deserialize_with = "crate::bounded::list")] Vec<VolumeId>),
}

/// Lists a page of schedules, in the order of their volumes' lasting identifiers and then of their targets.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBackupSchedules {
    pub gate: Gate<11>,
    pub after: (VolumeId, String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackupScheduleReport {
    pub volume_id: VolumeId,
    pub volume: String,
    pub target: String,
    pub plan: Plan,
    pub newest: Option<String>,
    /// How many other volumes are taken at the same instant, if any are.
    pub together_with: Added<12, u32>,
    /// The time since the newest was taken, or since the schedule was made.
    pub age_seconds: u64,
    pub is_overdue: bool,
    /// Why the last backup has failed, if it has.
    pub failure: Option<String>,
}

/// A cell's part of status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackupsReport {
    pub movers: u64,
    /// The shipments that have not ended.
    pub shipments: u64,
    pub schedules: u64,
    pub overdue_schedules: u64,
    /// The highest age of any schedule's newest backup.
    pub oldest_seconds: u64,
}

impl BackupsReport {
    /// Every mover serves every cell.
    pub fn plus(self, other: Self) -> Self {
        Self {
            movers: self.movers.max(other.movers),
            shipments: self.shipments + other.shipments,
            schedules: self.schedules + other.schedules,
            overdue_schedules: self.overdue_schedules + other.overdue_schedules,
            oldest_seconds: self.oldest_seconds.max(other.oldest_seconds),
        }
    }
}

/// Has a mover look into a bucket. Nothing of it is stored, and the caller repeats it until there is a finding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquire {
    pub gate: Gate<11>,
    /// This is drawn at random.
    pub number: u64,
    pub target: String,
    pub selection: Selection,
}

/// Asks in the same way whether a bucket works and a key fits. An empty bucket is prepared for that key, unless the cell
/// knows its address.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TryTarget {
    pub gate: Gate<11>,
    pub number: u64,
    pub target: Target,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Selection {
    One(String),
    /// A page of all backups, or of one volume's.
    Page {
        volume: Option<String>,
        after: Option<String>,
    },
    /// These backups, of which the finding also says which have been deleted.
    These(Gate<12>, #[serde(deserialize_with = "crate::bounded::list")] Vec<String>),
    /// A page of the backups and readers' pins that have begun, and have neither an entry nor a tombstone.
    Unfinished {
        gate: Gate<12>,
        after: Option<String>,
    },
}

impl Selection {
    /// These names become paths in a bucket.
    pub fn check(&self) -> Result<(), AdminError> {
        match self {
            Self::One(name) => check_backup_name(name),
            Self::These(_, names) => names.iter().try_for_each(|it| check_backup_name(it)),
            Self::Unfinished { .. } => Ok(()),
            Self::Page { volume, after } => {
                volume.iter().try_for_each(|it| crate::checks::check_names(std::slice::from_ref(it)))?;
                after.iter().try_for_each(|it| check_backup_name(it))
            }
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    pub backups: Vec<Backup>,
    /// The names of those whose entries cannot be read.
    pub damaged: Vec<String>,
    /// The names of those that have tombstones. Only [`Selection::These`] finds them.
    pub deleted: Added<12, Vec<String>>,
    pub unfinished: Added<12, Vec<(String, Place)>>,
    /// The next page comes after this.
    pub next: Option<String>,
}

/// What a leader has a mover find out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Question {
    /// Without a selection, the target is tried.
    Bucket(Target, Option<Selection>),
    /// Without names, the remote is tried.
    Volumes(Remote, DescribeForMirror),
    /// It goes to that cell of each of the remotes, and one that knows the mirror replies.
    Letter(Vec<Remote>, CellId, Letter),
    /// The URL of a disk that is to be imported.
    Foreign(String),
    /// It pins the backup for that reader, and finds whether it was in time.
    Pin(Target, Backup, ShipmentId),
    /// It leaves the target's identity in the bucket.
    Identify(Gate<12>, Target),
    /// It tries a target that has been added before, and labels nothing.
    TryAgain(Gate<12>, Target),
    /// It is as [`Foreign`](Self::Foreign), and finds the disk's contents too.
    Contents { gate: Gate<12>, url: String, is_raw: bool },
    /// It marks that family as damaged, under that serial, so that later backups read all that they inherit.
    Mark(Gate<12>, Target, Place, u64),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    Bucket(Finding),
    Volumes(Description),
    /// It has the name of the remote.
    Reply(String, Reply),
    Foreign(Foreign),
    Pinned,
}

/// A mover's only call for work. It renews its leases, says how far it is, and is held for a moment unless there is news.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClaimShipments {
    pub gate: Gate<11>,
    pub name: String,
    /// The gateway through which it reads and writes. This is empty while that does not answer to its name.
    pub gateway: String,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub reports: Vec<Report>,
    /// The inquiries that it has taken, each with its finding once there is one.
    #[serde(deserialize_with = "crate::bounded::list")]
    pub findings: Vec<(u64, Option<Result<Found, AdminError>>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub lease: u64,
    pub done_bytes: u64,
    /// All before this is durable, so a successor can go on from here.
    pub saved_bytes: u64,
    /// What it has taken from its source under this lease.
    pub read_bytes: u64,
    pub fault: Option<AdminError>,
    /// What an import knows of its source by now.
    pub contents: Added<12, Contents>,
    pub end: Option<Result<(), Setback>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setback {
    /// Another try may succeed.
    Passing(String),
    Final(AdminError),
}

/// All that a mover is to be doing. It drops whatever is not listed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Orders {
    pub assignments: Vec<Assignment>,
    /// The question is left out where the mover has taken it already.
    pub inquiries: Vec<(u64, Option<Question>)>,
    /// How many of the cell's spindles it may keep busy. With none, there is nobody to hold back for.
    pub spindles: Option<f32>,
}

impl Orders {
    pub fn are_known_to(&self, mover: &ClaimShipments) -> bool {
        let (leases, inquiries) =
            (self.assignments.iter().map(|it| it.lease), self.inquiries.iter().map(|it| it.0));
        leases.eq(mover.reports.iter().map(|it| it.lease))
            && inquiries.eq(mover.findings.iter().map(|it| it.0))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    /// This is random, and another for each try.
    pub lease: u64,
    pub work: Work,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Work {
    Bucket(Target, BucketWork),
    Copy(CopyWork),
    Hydrate(HydrationWork),
}

impl Work {
    /// A backup finds in its bucket how far it has come.
    pub fn go_on_from(&mut self, saved_bytes: u64) {
        match self {
            Self::Bucket(
                _,
                BucketWork::Restore { from_bytes, .. } | BucketWork::Verify { from_bytes, .. },
            )
            | Self::Copy(CopyWork { from_bytes, .. })
            | Self::Hydrate(HydrationWork { from_bytes, .. }) => *from_bytes = saved_bytes,
            Self::Bucket(_, BucketWork::BackUp { .. } | BucketWork::Delete { .. }) => {}
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BucketWork {
    /// An export is anchored, so it leads to one snapshot or to none, whoever has the name.
    BackUp {
        backup: Backup,
        export: String,
        base: Option<Base>,
    },
    Restore {
        backup: Backup,
        export: String,
        /// Those of the new volume.
        copies: u8,
        from_bytes: u64,
        pin: Added<12, ShipmentId>,
        sharing: Added<12, Sharing>,
    },
    Verify {
        backup: Backup,
        from_bytes: u64,
        pin: Added<12, ShipmentId>,
    },
    Delete {
        name: String,
        place: Option<Place>,
        /// It only clears away an unfinished backup.
        spares_whole: Added<12, ()>,
    },
}

/// What a restore has to do with the template of its backup's family.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sharing {
    Nothing,
    /// It fills a template, with the blocks that its backup has in common with this one.
    MakesTemplate(Box<Backup>),
    /// Its volume begins as a template of so many bytes, and gets only what differs.
    BeginsAsTemplate(u64),
}

/// An earlier backup of the same family, whose snapshot the cell still has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Base {
    pub backup: Backup,
    pub export: String,
    /// The base may hold data of another volume or tenant. So a section is taken from it only if all that the bucket has of
    /// that section is as in the snapshot with this export.
    pub common: Added<12, String>,
}
