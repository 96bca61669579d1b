//! The calls that the directory of a cluster of several cells answers, and those that it makes to each cell's
//! controller.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::{CellId, MetadataVersion, StoreId, VolumeId};
use weir_wire::control::spares::GetReadiness;
use weir_wire::control::{ListNames, Ping};
use weir_wire::types::uses::HeldNames;
use weir_wire::types::{Answer, Outcome, VolumeInfo};
use weir_wire::{AdminError, ErrorCode};

use crate::admin::ListCells;
use crate::guarded::{GrowIfUnchanged, IfUnchanged, Revisions};
use crate::moves::{Arrival, GetManifest, TakeStep};
use crate::names::{AwaitArrival, CheckIsStaying, DeleteAndPurge, RenameVolume, UndeleteVolume};
use crate::seen::FindBearers;
use crate::snapshots::CloneSnapshot;
use crate::spread::Room;
use crate::tenants::{AdjustQuota, ListQuotas, Quotas, SetQuota, SetTenant};
use crate::turns::AskAboutTurn;
use crate::upgrade::{GetSoftware, ListCompanions, SwitchOn};
use crate::volumes::{CreateVolumes, DeleteVolumes, GrowVolume};

weir_rpc::service! {
    DirectoryCall at Controller {
        500: FindCell by Gateway | Operator | Platform | TenantAdmin | Backup | Reader | Mirror => Answer<Option<CellId>>,
        621: ListCellStores by Gateway | Operator | Platform | TenantAdmin | Backup | Reader | Mover | Mirror => Answer<BTreeMap<CellId, StoreId>>,
        1725: CheckIsStaying by Operator | Platform | TenantAdmin => Outcome<()>,
        1730: AwaitArrival by Operator | Platform | TenantAdmin => Outcome<()>,
        1720: DeleteAndPurge by Operator | Platform => Outcome<()>,
        679: FindCellFor by Gateway => Answer<Option<CellId>>,
    }
    and as a controller does {
        Ping, ListCells, ListNames, CreateVolumes, DeleteVolumes, CloneSnapshot, RenameVolume, UndeleteVolume,
        GrowVolume, SetTenant, SetQuota, ListQuotas, GetSoftware, SwitchOn, FindBearers, GetReadiness,
        IfUnchanged, GrowIfUnchanged, AdjustQuota, AskAboutTurn, ListCompanions,
    }
}

weir_rpc::service! {
    CellCall at Controller {
        510: GetRoom by Controller | Operator | Platform | Backup | Reader => Outcome<Room>,
        511: GetVolumeList by Controller => Outcome<VolumeList>,
        512: ChangeVolumes by Controller => Outcome<Declined>,
        1721: ChangeAndPurge by Controller => Outcome<Declined>,
        513: MarkForDeletion by Controller => Outcome<Marking>,
        514: CheckClone by Controller => Outcome<VolumeInfo>,
        515: CheckDeletion by Controller => Outcome<()>,
        594: WatchCell by Controller => Answer<bool>,
        5211: NoteStoredElsewhere by Controller => Answer<()>,
        620: IdentifyCell by Controller => Outcome<CellIdentity>,
        680: CosignDirectory by Controller => Outcome<Option<MetadataVersion>>,
        678: ChangeTenant by Controller => Outcome<Marking>,
        1431: ChangeAdmitted by Controller => Outcome<Marking>,
        731: GrowAdmitted by Controller => Outcome<Marking>,
        1942: GrowAdmittedIfUnchanged by Controller => Outcome<Marking>,
        2454: GetManifest by Controller => Outcome<Vec<u8>>,
        2455: TakeStep by Controller => Outcome<()>,
    }
}

/// How often a directory sends each cell a [`WatchCell`].
pub const WATCH_EVERY: Duration = Duration::from_secs(1);

/// Finds the cell of a volume. The name may be a snapshot's, which is in the cell of its volume if it exists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCell {
    pub name: String,
}

/// Works like [`FindCell`] for a tenant, to whom another's volume must look like none even while its cell is down.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCellFor {
    pub gate: Gate<9>,
    pub name: String,
    pub tenant: String,
}

/// Lists the store of each cell that the directory has met, by which a caller can tell it from another cluster's.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListCellStores {
    pub gate: Gate<9>,
}

/// Asks how much room a cell has. The call is refused if the cell could not take a volume with that many copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetRoom {
    pub cell: CellId,
    pub copies: u8,
}

impl GetRoom {
    /// Anybody may ask this to find out whether the directory can use a cell.
    pub fn as_probe(cell: CellId) -> Self {
        Self { cell, copies: 2 }
    }

    /// Whether a cell that refuses the probe refuses its directory. One that only takes no new volume goes on serving.
    pub fn shows_fault(why: &AdminError) -> bool {
        matches!(why.code, ErrorCode::WrongCell | ErrorCode::StoreRefused)
    }
}

/// Lists the cell's volumes, and makes sure that no [`ChangeVolumes`] which is still on its way can change the list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetVolumeList {
    pub cell: CellId,
    /// The call is refused while a directory with another store keeps calling.
    pub directory: Added<9, DirectoryVersion>,
    /// The mark of a list that the caller has. The cell may then leave out what has not changed since.
    pub since: Added<10, ListMark>,
}

/// How many changes to names a cell's leader had counted when it made a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListMark {
    pub gate: Gate<10>,
    /// Each term draws its own.
    pub series: u64,
    pub changes: u64,
}

/// How far the directory's store has come. The cell records it, and so can expose an older store or another one.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DirectoryVersion {
    pub now: MetadataVersion,
    /// The cell records `now` only in the place of this. So it keeps its evidence until the directory has acted on it,
    /// however many answers are lost.
    pub replaces: Option<MetadataVersion>,
}

/// Has a cell record how far the directory's store has come, without a list. The answer is what it had on record before.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CosignDirectory {
    pub gate: Gate<9>,
    pub cell: CellId,
    pub directory: DirectoryVersion,
}

/// Tells a cell that its directory is still there. The answer says whether the cell needs to be listed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WatchCell {
    pub gate: Gate<9>,
    pub store: StoreId,
    /// Whether the directory could bring back any deleted volume now. Only such time counts towards a purge.
    pub can_undelete: bool,
}

/// Tells a cell what each tenant with a quota stores in the others, since no directory hears of a snapshot beforehand.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NoteStoredElsewhere {
    pub gate: Gate<12>,
    pub by_tenant: BTreeMap<String, crate::tenants::Stored>,
}

impl NoteStoredElsewhere {
    pub const EVERY: Duration = Duration::from_secs(5);
}

/// Asks whoever answers at a cell's addresses which cell it is. This changes nothing there.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct IdentifyCell {
    pub gate: Gate<9>,
    pub cell: CellId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CellIdentity {
    pub store: StoreId,
    /// The store of the directory that it has obeyed last.
    pub directory: Option<StoreId>,
    pub has_volumes: bool,
}

impl CellIdentity {
    /// Whether it may take the place of a cell with another store: it is new, or has been in that place before.
    pub fn may_join(&self, directory: StoreId) -> bool {
        self.directory.map_or(!self.has_volumes, |obeyed| obeyed == directory)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VolumeList {
    pub cluster_version: ClusterVersion,
    pub permit: Permit,
    pub names: Vec<String>,
    /// All the volumes that are [marked for deletion](MarkForDeletion).
    pub marked: Vec<String>,
    /// For each of the names, the number of the call that gave it. That tells a volume from any other which has had the
    /// name, and unlike the volume's identifier it outlasts a rollback to a snapshot.
    pub requests: Added<9, Vec<u64>>,
    /// For each of the names, the volume's tenant and the one that it is being given to.
    pub tenants: Added<9, Vec<Vec<String>>>,
    /// The version of the directory's store that the cell had on record before this call.
    pub directory: Added<9, Option<MetadataVersion>>,
    pub unsettled: Added<9, Unsettled>,
    pub quotas: Added<9, QuotaCopy>,
    pub mark: Added<10, ListMark>,
    /// If this is there, only the names that may have changed [since](GetVolumeList::since) are listed. These are the ones that
    /// no volume has now.
    pub gone: Added<10, Vec<String>>,
    /// All the names that the cell holds, since they were freed under a client.
    pub held: Added<11, HeldNames>,
    /// This is there if the cell has moves, or is being drained. It has those that lead here.
    pub moves: Added<11, Vec<Arrival>>,
}

/// A cell's copy of the whole cluster's quotas.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct QuotaCopy {
    /// This rises with each change. It is zero for the quotas that a cell had before it had a directory.
    pub revision: u64,
    pub quotas: Quotas,
}

/// The names that a cell answers no lookup for, because they may mean a volume in another cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsettled {
    /// The cell has been restored from a backup, and the directory has yet to check its names. This covers all of them.
    pub is_restored: bool,
    /// Another cell has these too.
    pub shared: BTreeSet<String>,
    /// A directory has compared the names of so many cells, which were all that it had, so no other name is shared. This
    /// is zero if none has.
    pub cells_compared: u16,
}

/// A token that is good for one [`ChangeVolumes`] or [`MarkForDeletion`], and for any [`ChangeTenant`] or
/// [`GrowAdmitted`] before that, until the next volume list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit(#[serde(with = "weir_core::compat::widened")] pub u64);

/// Applies the directory's changes to a cell. If the call is refused, a part of it may have been done all the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeVolumes {
    pub permit: Permit,
    pub create: Vec<CreateVolumes>,
    /// Each comes with the identifier of its snapshot.
    pub clone: Vec<(VolumeId, CloneSnapshot)>,
    pub rename: Vec<RenameVolume>,
    pub undelete: Vec<UndeleteVolume>,
    pub delete: Vec<String>,
    /// These were marked for a deletion that has been called off.
    pub unmark: Vec<String>,
    /// This replaces what the cell has on record.
    pub unsettled: Added<9, Unsettled>,
    /// So does this.
    pub quotas: Added<9, QuotaCopy>,
}

impl ChangeVolumes {
    /// Returns one that asks for nothing.
    pub fn empty(permit: Permit) -> Self {
        let (create, clone, rename, undelete, delete, unmark, unsettled, quotas) = Default::default();
        Self { permit, create, clone, rename, undelete, delete, unmark, unsettled, quotas }
    }

    /// Returns the names that it gives to volumes.
    pub fn new_names(&self) -> BTreeSet<&String> {
        let created = self.create.iter().flat_map(|call| &call.names);
        let cloned = self.clone.iter().flat_map(|(_, call)| &call.names);
        let renamed = self.rename.iter().map(|call| &call.to);
        created.chain(cloned).chain(renamed).chain(self.undelete.iter().map(|call| &call.name)).collect()
    }

    pub fn is_empty(&self) -> bool {
        let Self { permit: _, create, clone, rename, undelete, delete, unmark, unsettled, quotas } = self;
        [create.len(), clone.len(), rename.len(), undelete.len(), delete.len(), unmark.len()] == [0; 6]
            && unsettled.get().is_none()
            && quotas.get().is_none()
    }
}

/// Works like [`ChangeVolumes`], and purges some of the volumes in the step that deletes them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeAndPurge {
    pub gate: Gate<10>,
    pub changes: ChangeVolumes,
    pub purge: Vec<String>,
}

/// The parts of a [`ChangeVolumes`] that the cell has left undone, and that asking again would not change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Declined {
    /// These snapshots or deleted volumes are gone, so they were not cloned or brought back.
    pub missing: Vec<VolumeId>,
    /// These volumes have snapshots, so they were not deleted.
    pub spared: Vec<String>,
    /// The jobs that were to fill the volumes of these requests are over, so those were not created.
    pub unawaited: Added<12, Vec<u64>>,
}

/// Describes the snapshot. It is refused if that does not exist, or if the cell has no room for clones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckClone {
    pub snapshot: String,
    /// How many clones are wanted. Without this, one is.
    pub count: Added<9, u32>,
    /// See [`CloneSnapshot::are_idle`].
    pub are_idle: Added<12, ()>,
}

/// Checks that the volumes can be deleted. The call is refused if one of them has a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckDeletion {
    pub names: Vec<String>,
}

/// Prepares a deletion that is not forced. It is refused if one of the volumes is attached, or has a client or a
/// snapshot. Otherwise none of them can get any of those, until a [`ChangeVolumes`] deletes or unmarks it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkForDeletion {
    pub permit: Permit,
    pub names: Vec<String>,
}

/// Passes on a change of tenant. It needs a permit, so that a later volume list either voids it or shows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeTenant {
    pub gate: Gate<9>,
    pub permit: Permit,
    pub call: SetTenant,
    /// The volume as it was when the quota was checked.
    pub checked: Checked,
}

/// Passes on a change of tenant or name together with its revisions, which only the cell can check as it acts. The permit
/// works as in a [`ChangeTenant`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeAdmitted {
    pub gate: Gate<10>,
    pub permit: Permit,
    pub call: IfUnchanged,
    pub checked: Checked,
}

/// Passes on a growth. A cell that has a directory lets a tenant's volume grow in no other way.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrowAdmitted {
    pub gate: Gate<9>,
    /// This lets the directory void a call that it has given up on. A volume without a tenant needs none.
    pub permit: Option<Permit>,
    pub call: GrowVolume,
    pub checked: Checked,
}

/// Passes on a growth together with its revisions.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GrowAdmittedIfUnchanged {
    pub gate: Gate<10>,
    pub revisions: Revisions,
    pub growth: GrowAdmitted,
}

/// What the directory's check of a quota has taken a volume to be. The cell refuses the call if that no longer covers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checked {
    pub tenant: Option<String>,
    pub size_bytes: u64,
}

impl From<&VolumeInfo> for Checked {
    fn from(info: &VolumeInfo) -> Self {
        Self { tenant: info.tenant.clone(), size_bytes: info.size_bytes }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marking {
    Done,
    /// Nothing was marked or changed, because the permit is no longer good.
    TryAgain,
}
