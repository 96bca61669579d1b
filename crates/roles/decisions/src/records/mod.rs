//! All that survives a controller: one record for each node, session, volume and extent.
//!
//! `docs/reference/formats/metadata.md` has the layout. Everything else is rebuilt from these and from what nodes and
//! gateways say.

mod copies;
mod disks;
pub mod growth;
mod key;
mod keys;
mod locked;
mod mirrors;
mod moves;
mod objections;
mod restore;
#[cfg(test)]
mod samples;
mod schedules;
pub mod secrets;
mod shipments;
mod uses;
mod version_tree;
mod writers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub use copies::{CopySummary, UNSAVED_PIECES, record_objections, skip_unsaved_ids, supersede_copies};
pub use disks::{DiskErrors, DiskList, ListedDisk, Service};
use growth::Growth;
pub use key::{Key, check_readable_at};
pub use keys::KeyRecord;
pub use locked::Locked;
pub use mirrors::{Member, MirrorRecord, Moment, Point, RemoteRecord, Round, RoundCopies};
pub use moves::{Carried, DepartureRecord, Manifest, MoveRecord};
pub use restore::{SKIPPED_PIECES, Summary, restore};
pub use schedules::{Schedule, ScheduleId, Schedules};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
pub use shipments::{
    BackupJob, BackupScheduleRecord, Closed, Contents, CopyJob, Cut, DamageRecord, DamagedData, HydrationJob,
    Job, ShipmentRecord, ShippingRecords, TargetRecord,
};
pub use uses::{HeldNamesRecord, SingleUseRecord, Use, UseId, UsesRecord};
pub use version_tree::{Inheritance, Misfit, Outcome, Version, VersionKind, VersionTree, anchor_of};
use weir_commands::directory::Unsettled;
use weir_commands::holds::Holds;
use weir_commands::identities::{CloneSource, SnapshotIdentity, VolumeIdentity};
use weir_commands::snapshots::volume_name_of;
use weir_commands::spent::SpentRequests;
use weir_commands::tenants::Quotas;
use weir_core::compat::{
    self, Added, ClusterVersion, DecodeError, Gate, Mismatch, Software, UnknownFormat, VERSION,
};
use weir_core::{
    CellId, DiskId, Epoch, ExtentId, ExtentNumber, Incarnation, MetadataVersion, NodeId, PieceId, Roster,
    SessionId, Term, VolumeId,
};
use weir_format::protection::KeyId;
use weir_wire::control::versions::Holding;
use weir_wire::control::{Garbage, NodeProfile, RunId};
use weir_wire::types::credit::Credit;
use weir_wire::types::disk::Mount;
use weir_wire::types::{Extent, VolumeInfo};
pub use writers::{ChangeRefusal, Writers};

use crate::FailureDomain;

/// This is far more than a cell should have. It bounds what a stream of made-up names can cost.
pub const MAX_NODES: usize = 2048;
/// No stored counter is higher, which leaves every term room to count on.
pub const MAX_NUMBER: u64 = u64::MAX - (1 << 48);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CellRecord {
    pub id: CellId,
    pub cluster_version: ClusterVersion,
    #[serde(with = "compat::widened")]
    pub next_volume: u64,
    pub next_session: u64,
    /// No piece is given an identifier below this, whether or not those below it were issued.
    pub piece_floor: PieceId,
    /// The name of a process that has seen a later state of this store. Only an operator's dismissal or restore ends it.
    pub rolled_back: Option<String>,
    /// The other processes that have said so since.
    pub other_objectors: Added<9, Vec<String>>,
    /// The processes whose word an operator has dismissed.
    pub dismissed: Added<9, Vec<String>>,
    /// What no two pieces of an extent may share.
    pub failure_domain: Added<9, FailureDomain>,
    /// No operator has asked for that level, so a node that lacks its label is a domain by itself.
    pub takes_unlabelled_nodes: Added<10, ()>,
    /// How far the directory's store had come when it last listed the cell's volumes.
    pub directory: Added<9, MetadataVersion>,
    pub unsettled: Added<9, Unsettled>,
    /// The revision of the directory's quotas of which the cell's are a copy.
    pub quota_revision: Added<9, u64>,
    /// An operator has finished the last restore, and given up the pieces below this that the store never issued.
    pub given_up_below: Added<9, PieceId>,
    /// An operator has said that the cell is new, and not one whose store has been erased.
    pub is_begun: Added<11, ()>,
    /// This is set once the cell has had a cold extent.
    pub next_cold_number: Added<11, ExtentNumber>,
    pub is_draining: Added<11, ()>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub profile: NodeProfile,
    pub disk: DiskId,
    pub incarnation: Incarnation,
    pub lost: bool,
    pub draining: bool,
    /// The time that is left of the node's maintenance. This runs ahead of the store, and is saved now and then.
    pub maintenance: Option<Duration>,
    pub forgotten: bool,
    /// The error counts also run ahead of the store.
    pub disk_errors: Vec<DiskErrors>,
    /// The last few identities that its disks have had before `disk`, newest first.
    pub former_disks: Added<9, Vec<DiskId>>,
    /// Nothing sets this field any more, nor the next two, `mounts`, `trust` or `drained_disks`.
    pub standing: Added<9, Standing>,
    pub swapped_up_to: Added<9, Option<PieceId>>,
    pub left_disks: Added<9, Option<DiskId>>,
    /// Its downtime in whole seconds, from when it is suspect until it is up again.
    pub downtime: Added<9, Duration>,
    pub mounts: Added<9, KnownMounts>,
    pub trust: Added<9, Trust>,
    pub drained_disks: Added<9, DiskId>,
    pub disk_list: Added<10, DiskList>,
    /// The machine of the other members at its address. It counts while the node has no label of its own.
    pub presumed_machine: Added<11, String>,
    /// An operator has said that logs go on without its pieces below this one, for as long as those are silent.
    pub excused_below: Added<11, PieceId>,
}

impl NodeRecord {
    /// Returns the name of the node's domain. A node of which nothing else is known is a domain by itself.
    pub fn domain(&self, level: FailureDomain) -> &str {
        let presumed = self.presumed_machine.get().filter(|_| level == FailureDomain::Machine);
        level.label_of(&self.profile).or(presumed.map(String::as_str)).unwrap_or(&self.profile.name)
    }
}

/// What a cell without recorders noted of a node before release 0.4.0. It is only read past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    Witness,
    Excused,
    Emptied(DiskId),
    Restarted,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trust {
    /// The node has left these disks, and its new ones have taken no data.
    pub asked_since: Option<DiskId>,
    pub left: Option<DiskId>,
    pub given_up: BTreeMap<String, u64>,
    /// It has put a file to use in the place of a missing one, and has taken no data since.
    pub is_asked_for_a_file: bool,
}

/// Where a node's files were last found, before version 10. Only release 0.2.0 records their mounts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownMounts {
    pub disks: DiskId,
    pub by_path: BTreeMap<String, Mount>,
    /// The identity of the disk that was last in service at each path, and the incarnation that reported it.
    pub identities: BTreeMap<String, u64>,
    pub incarnation: Incarnation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRecord {
    pub software: Software,
    pub name: String,
    pub address: String,
    pub client_address: String,
    pub run: Option<RunId>,
    pub stranded: Added<11, Stranded>,
}

/// A quorum of recorders has been forgotten, and may still be extending the session's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stranded {
    /// Its gateway needs [all recorders](weir_wire::recorder::UNANIMOUS_AFTER) after a while, and one is left that refuses.
    ForAWhile,
    ForGood,
}

/// Before version 11, a volume that may have clients under a session. It outlives that, and so names the gateway itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UseRecord {
    pub gate: Gate<9>,
    pub gateway: String,
}

/// The record of a volume or of a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    pub info: VolumeInfo,
    /// The number of the call that created it.
    pub request: u64,
    pub epoch: Epoch,
    /// A session that has ended owns nothing, so ending one rewrites no volume.
    pub owner: Option<SessionId>,
    pub writers: Writers,
    /// A right to write has ended, and its fence is not complete. If this session is the owner, it must release the volume.
    pub must_release: Option<SessionId>,
    /// It was unused, and must stay so while the directory decides whether to delete it.
    pub is_marked_for_deletion: bool,
    /// Its policy has been changed during this epoch, so its owner may still go by the old one.
    pub has_new_policy: bool,
    /// This is above every extent that has been deleted. A new term raises it above those that exist.
    pub next_extent: ExtentNumber,
    /// The serial of this epoch's last commit.
    pub committed: Option<u64>,
    pub checkpoint: Vec<u8>,
    pub garbage: Garbage,
    pub stored_bytes: u64,
    pub holding: Holding,
    /// Whether its name leads to it. A snapshot is listed from when its request is complete until it is deleted.
    pub is_listed: bool,
    /// When a snapshot was asked for.
    pub unix_seconds: u64,
    /// The name of the snapshot that it was cloned from.
    pub origin: Option<String>,
    /// If it has been deleted and is still kept, when it will be purged, by the clock of deleted volumes.
    pub purged_at: Option<Duration>,
    /// It gets this tenant as soon as no gateway can serve the present one.
    pub next_tenant: Added<9, NextTenant>,
    pub accepted_loss: Added<9, AcceptedLoss>,
    /// The number of the call that gave it its name, if `request` is that of a rollback since.
    pub named_by: Added<9, u64>,
    /// The identifier that it had at first, if it has been rolled back since.
    pub first_id: Added<9, VolumeId>,
    pub tenure: Added<9, Tenure>,
    pub former_hosts: Added<10, SessionsOfFormerHosts>,
    /// It has grown, and no leader has yet seen that saved.
    pub unsaved_growth: Added<10, Gate<10>>,
    /// Only a snapshot has these two.
    pub identity: Added<11, SnapshotIdentity>,
    pub holds: Added<11, Holds>,
    /// The schedule that has taken this snapshot, and so may delete it.
    pub scheduled_by: Added<11, ScheduleId>,
    /// Only a volume has these. They pass to the head that a rollback makes.
    pub schedules: Added<11, Schedules>,
    pub closed: Added<11, Closed>,
    /// Its lasting identifiers in the last cells that it has left, the latest first.
    pub former_ids: Added<11, Vec<VolumeId>>,
    pub cloned_from: Added<12, CloneSource>,
}

/// The sessions that may still serve the hypervisor or NVMe host of an attachment that has ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionsOfFormerHosts {
    pub gate: Gate<10>,
    pub sessions: BTreeSet<SessionId>,
}

/// The latest epochs of a shared volume, which have all been granted to one session and one claimant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub claimant: u64,
    pub began: Epoch,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextTenant {
    /// With none, the volume is left to operators.
    pub tenant: Option<String>,
}

/// The last loss of writes that an operator has accepted for a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedLoss {
    /// The number of the call that accepted it.
    pub request: u64,
    /// It covers the extents below this, which is zero once the volume has gone on.
    pub below: ExtentNumber,
}

impl AcceptedLoss {
    /// Marks a volume that comes from a backup, and may have been written since. Calls' numbers are random, so none has this.
    pub const AWAITED: Self = Self { request: u64::MAX, below: ExtentNumber(0) };
    /// Marks one whose backup has turned out to lack nothing.
    pub const NEEDLESS: Self = Self { request: u64::MAX - 1, below: ExtentNumber(0) };
}

impl CellRecord {
    /// Returns the next volume number after `count` more. An older release can read only those of 32 bits.
    pub fn next_volume_after(&self, count: u64) -> Option<u64> {
        let most = if Gate::<12>::open(self.cluster_version).is_ok() { MAX_NUMBER } else { u32::MAX.into() };
        self.next_volume.checked_add(count).filter(|&next| next <= most)
    }

    pub fn has_unfinished_restore(&self) -> bool {
        self.piece_floor > PieceId(0) && self.given_up_below.get().is_none()
    }
}

impl VolumeRecord {
    /// Whether it may lack writes that came after a backup. It is then given to no gateway.
    pub fn is_in_doubt(&self) -> bool {
        self.accepted_loss.get() == Some(&AcceptedLoss::AWAITED)
    }

    /// Returns the record of a volume that holds nothing, and has never had an owner.
    pub fn new(info: VolumeInfo, request: u64) -> Self {
        Self {
            info,
            request,
            epoch: Epoch(0),
            owner: None,
            writers: Writers::default(),
            must_release: None,
            is_marked_for_deletion: false,
            has_new_policy: false,
            next_extent: ExtentNumber(1),
            committed: None,
            checkpoint: Vec::new(),
            garbage: Garbage::exactly(0),
            stored_bytes: 0,
            holding: Holding::default(),
            is_listed: true,
            unix_seconds: 0,
            origin: None,
            purged_at: None,
            next_tenant: Added::default(),
            accepted_loss: Added::default(),
            named_by: Added::default(),
            first_id: Added::default(),
            tenure: Added::default(),
            former_hosts: Added::default(),
            unsaved_growth: Added::default(),
            identity: Added::default(),
            holds: Added::default(),
            scheduled_by: Added::default(),
            schedules: Added::default(),
            closed: Added::default(),
            former_ids: Added::default(),
            cloned_from: Added::default(),
        }
    }

    pub fn lasting_id(&self) -> VolumeId {
        self.first_id.get().copied().unwrap_or(self.info.id)
    }

    pub fn volume_identity(&self) -> VolumeIdentity {
        VolumeIdentity::new(self.lasting_id(), &self.former_ids)
    }

    /// Whether it only keeps the extents of a version that is gone, until those have been deleted too.
    pub fn is_remains(&self) -> bool {
        self.purged_at == Some(Duration::ZERO)
    }

    /// Returns the number of the call that gave the volume its name.
    pub fn naming_request(&self) -> u64 {
        self.named_by.get().copied().unwrap_or(self.request)
    }

    /// Returns the record of a new version that has the same contents.
    pub fn copied_as(&self, info: VolumeInfo, request: u64) -> Self {
        let (checkpoint, origin) = (self.checkpoint.clone(), self.origin.clone());
        Self { checkpoint, stored_bytes: self.stored_bytes, origin, ..Self::new(info, request) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockRecord {
    pub gate: Gate<10>,
    pub reading: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterRecord {
    pub gate: Gate<10>,
    /// This is None until the cell has recorders.
    pub roster: Option<Roster<String>>,
    /// An operator has chosen the backup that was last restored over every copy from before that.
    pub supersedes_copies: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditRecord {
    pub credit: Credit,
    /// The session's share of the spare room when the credit was given. Not all of that may have found a place.
    pub share_bytes: u64,
    pub is_ending: bool,
    /// The holders that are not waited for.
    pub given_up: Vec<NodeId>,
    /// The identifier of the credit's [sequel](Credit::sequel), to which its gateway may have turned.
    pub sequel: Added<12, PieceId>,
}

/// How many nodes reach a controller.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reach {
    pub direct: u32,
    /// These reach it only through another controller, or only with small packets.
    pub relayed: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WrongParity {
    pub gate: weir_core::compat::Gate<9>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dispute {
    pub gate: weir_core::compat::Gate<9>,
}

/// A record to write, or with no value, to delete.
pub type Change = (String, Option<Vec<u8>>);

pub fn put(key: Key, record: &impl Serialize) -> Change {
    (key.to_string(), Some(compat::encode(record)))
}

pub fn delete(key: Key) -> Change {
    (key.to_string(), None)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RecordError {
    #[error("the store has a record '{0}' of a kind that this version does not know")]
    UnknownKey(String),
    #[error("record '{key}' cannot be read: {why}")]
    Format { key: Key, why: UnknownFormat },
    #[error("this controller's release is refused: {0}")]
    Release(Mismatch),
    #[error("record '{0}' is malformed")]
    Malformed(Key),
    #[error("record '{0}' refers to a node, volume, extent or key that the store does not have")]
    Dangling(Key),
    #[error("record '{0}' has a counter that is too high to go on from")]
    Exhausted(Key),
    #[error("record '{0}' may not be stored before the upgrade is finished")]
    TooEarly(Key),
    #[error(
        "it needs root key {0}, which this controller lacks. Add that key to the file root-keys among its credentials, \
         or renew those from the authority that the cell has had, or from its successor"
    )]
    NoRootKey(KeyId),
}

/// The store's contents, decoded. A standby keeps this up to date.
#[derive(Clone, Debug, Default)]
pub struct Records {
    /// This is None in an empty store.
    pub cell: Option<CellRecord>,
    /// The first and one past the last piece identifier that each term issued.
    pub issued: BTreeMap<PieceId, PieceId>,
    pub nodes: BTreeMap<NodeId, NodeRecord>,
    pub rollback_quorum: Option<u32>,
    pub roster: Option<RosterRecord>,
    pub reach: Option<(Term, Reach)>,
    pub quotas: Quotas,
    pub trash_clock: Duration,
    pub clock: Option<ClockRecord>,
    pub growth: Option<Growth>,
    pub sessions: BTreeMap<SessionId, SessionRecord>,
    /// The most that was left of each silent session's lease, when that was committed.
    pub leases: BTreeMap<SessionId, Duration>,
    pub credits: BTreeMap<SessionId, CreditRecord>,
    pub sightings: BTreeMap<(SessionId, VolumeId), UseRecord>,
    pub uses: BTreeMap<VolumeId, UsesRecord>,
    pub single_uses: BTreeMap<(VolumeId, UseId), SingleUseRecord>,
    pub held_names: BTreeMap<VolumeId, HeldNamesRecord>,
    pub spent: SpentRequests,
    pub volumes: BTreeMap<VolumeId, VolumeRecord>,
    pub versions: BTreeMap<VolumeId, Version>,
    pub extents: BTreeMap<ExtentId, Extent>,
    pub keys: BTreeMap<VolumeId, KeyRecord>,
    pub inconsistent: BTreeSet<ExtentId>,
    pub wrong_parity: BTreeMap<PieceId, WrongParity>,
    pub disputes: BTreeMap<ExtentId, Dispute>,
    pub shipping: ShippingRecords,
}

impl Records {
    pub fn apply(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), RecordError> {
        self.set(Key::read(key)?, value)
    }

    pub fn set(&mut self, key: Key, value: Option<&[u8]>) -> Result<(), RecordError> {
        fn set<K: Ord, V>(table: &mut BTreeMap<K, V>, id: K, record: Option<V>) {
            match record {
                Some(record) => table.insert(id, record),
                None => table.remove(&id),
            };
        }
        match key {
            Key::Cell => self.cell = decode(key, value)?,
            Key::Issued(first) => set(&mut self.issued, first, decode(key, value)?),
            Key::Node(id) => set(&mut self.nodes, id, decode(key, value)?),
            Key::RollbackQuorum => self.rollback_quorum = decode(key, value)?,
            Key::Roster => self.roster = decode(key, value)?,
            Key::Reach => self.reach = decode(key, value)?,
            Key::Quotas => self.quotas = decode(key, value)?.unwrap_or_default(),
            Key::TrashClock => self.trash_clock = decode(key, value)?.unwrap_or_default(),
            Key::Clock => self.clock = decode(key, value)?,
            Key::Growth => self.growth = decode(key, value)?,
            Key::Session(id) => set(&mut self.sessions, id, decode(key, value)?),
            Key::Lease(id) => set(&mut self.leases, id, decode(key, value)?),
            Key::Credit(id) => set(&mut self.credits, id, decode(key, value)?),
            Key::Sighting(session, id) => set(&mut self.sightings, (session, id), decode(key, value)?),
            Key::Uses(id) => set(&mut self.uses, id, decode(key, value)?),
            Key::Use(volume, id) => set(&mut self.single_uses, (volume, id), decode(key, value)?),
            Key::HeldNames(id) => set(&mut self.held_names, id, decode(key, value)?),
            Key::Spent(request) => self.spent.apply(request, decode(key, value)?),
            Key::Volume(id) => set(&mut self.volumes, id, decode(key, value)?),
            Key::Version(id) => set(&mut self.versions, id, decode(key, value)?),
            Key::Extent(id) => set(&mut self.extents, id, decode(key, value)?),
            Key::VolumeKey(id) => set(&mut self.keys, id, decode(key, value)?),
            Key::Dispute(id) => set(&mut self.disputes, id, decode(key, value)?),
            Key::WrongParity(id) => set(&mut self.wrong_parity, id, decode(key, value)?),
            Key::Target(number) => set(&mut self.shipping.targets, number, decode(key, value)?),
            Key::Shipment(id) => set(&mut self.shipping.shipments, id, decode(key, value)?),
            Key::BackupSchedule(number) => set(&mut self.shipping.schedules, number, decode(key, value)?),
            Key::Remote(number) => set(&mut self.shipping.remotes, number, decode(key, value)?),
            Key::Move(id) => set(&mut self.shipping.moves, id, decode(key, value)?),
            Key::Damage(number) => set(&mut self.shipping.damage, number, decode(key, value)?),
            Key::Departure(id) => set(&mut self.shipping.departures, id, decode(key, value)?),
            Key::Mirror(id) => set(&mut self.shipping.mirrors, id, decode(key, value)?),
            Key::Inconsistent(id) => match decode(key, value)? {
                Some(()) => _ = self.inconsistent.insert(id),
                None => _ = self.inconsistent.remove(&id),
            },
        }
        Ok(())
    }

    /// A release that is too old cannot even read the cell's record. This refuses one that is too new.
    pub fn check_release(&self) -> Result<(), RecordError> {
        self.cell
            .as_ref()
            .map_or(Ok(()), |cell| cell.cluster_version.admit(VERSION).map_err(RecordError::Release))
    }

    /// Whether nodes are numbered densely, all that a record refers to exists, and counters can go on.
    pub fn check(&self) -> Result<(), RecordError> {
        let is_node = |node: NodeId| (node.0 as usize) < self.nodes.len();
        if let Some(&node) = self.nodes.keys().find(|&&node| !is_node(node)) {
            return Err(RecordError::Dangling(Key::Node(node)));
        }
        if let Some(&id) = self.inconsistent.iter().find(|id| !self.extents.contains_key(id)) {
            return Err(RecordError::Dangling(Key::Inconsistent(id)));
        }
        if let Some(&id) = self.uses.keys().find(|id| !self.volumes.contains_key(id)) {
            return Err(RecordError::Dangling(Key::Uses(id)));
        }
        if let Some(&(volume, id)) = self.single_uses.keys().find(|(id, _)| !self.volumes.contains_key(id)) {
            return Err(RecordError::Dangling(Key::Use(volume, id)));
        }
        for (&id, CreditRecord { credit, .. }) in &self.credits {
            let of_groups = credit.groups.iter().flat_map(|group| &group.nodes);
            if !of_groups.chain(credit.incarnations.keys()).all(|&node| is_node(node)) {
                return Err(RecordError::Dangling(Key::Credit(id)));
            }
        }
        let cell = self.cell.iter().map(|cell| (Key::Cell, cell.piece_floor.0.max(cell.next_session)));
        let issued = self.issued.iter().map(|(&first, end)| (Key::Issued(first), end.0));
        let epochs = self.volumes.iter().map(|(&id, volume)| (Key::Volume(id), volume.epoch.0));
        let is_misnumbered = |(id, extent): &(&ExtentId, &Extent)| match extent.cold.get() {
            Some(_) => !id.number.is_cold() || extent.rectangle.get().is_none(),
            None => id.number.is_cold(),
        };
        if let Some((&id, _)) = self.extents.iter().find(is_misnumbered) {
            return Err(RecordError::Malformed(Key::Extent(id)));
        }
        if let Some((key, _)) = cell.chain(issued).chain(epochs).find(|&(_, number)| number > MAX_NUMBER) {
            return Err(RecordError::Exhausted(key));
        }
        let tree = self.check_versions()?;
        let mut keeper_of = tree.keepers_in_order();
        let has_key = |id: &ExtentId, extent: &Extent| {
            extent.lock().is_none_or(|lock| self.keys.get(&id.volume).is_some_and(|key| key.id == lock))
        };
        let dangling = self.extents.iter().find(|(id, extent)| {
            keeper_of(anchor_of(**id, extent)).is_none()
                || !extent.layout.nodes().all(is_node)
                || !has_key(id, extent)
        });
        dangling.map_or(Ok(()), |(&id, _)| Err(RecordError::Dangling(Key::Extent(id))))
    }

    /// Volumes and versions must agree one for one, and a listed snapshot must have its volume.
    fn check_versions(&self) -> Result<VersionTree, RecordError> {
        if let Some(&id) = self.versions.keys().find(|id| !self.volumes.contains_key(id)) {
            return Err(RecordError::Dangling(Key::Version(id)));
        }
        let heads = self.volumes.values().filter(|record| record.is_listed && !record.info.is_snapshot);
        let heads: BTreeSet<&str> = heads.map(|record| record.info.name.as_str()).collect();
        let agrees = |id, VolumeRecord { info, is_listed, purged_at, .. }: &VolumeRecord| {
            let (version, has_head) = (self.versions.get(id)?, heads.contains(volume_name_of(&info.name)));
            let fits_kind = match version.kind() {
                VersionKind::Head => !info.is_snapshot && *is_listed == purged_at.is_none(),
                _ if purged_at.is_some() => false,
                VersionKind::Snapshot => info.is_snapshot && (has_head || !is_listed),
                VersionKind::Hidden => info.is_snapshot && !is_listed,
            };
            (fits_kind && info.id == *id && info.keeping.from == version.kept_from()).then_some(())
        };
        if let Some((&id, _)) = self.volumes.iter().find(|&(id, record)| agrees(id, record).is_none()) {
            return Err(RecordError::Dangling(Key::Volume(id)));
        }
        VersionTree::restore(&self.versions).map_err(|Misfit(id)| RecordError::Malformed(Key::Version(id)))
    }
}

fn decode<T: DeserializeOwned>(key: Key, value: Option<&[u8]>) -> Result<Option<T>, RecordError> {
    value.map(compat::decode).transpose().map_err(|error| match error {
        DecodeError::Format(why) => RecordError::Format { key, why },
        DecodeError::Malformed(_) => RecordError::Malformed(key),
    })
}
