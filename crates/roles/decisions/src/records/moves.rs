//! The record that each of two cells has of a volume that moves between them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use weir_commands::checks::{check_names, check_size, check_tenant};
use weir_commands::copies::Original;
use weir_commands::holds::{HoldOwner, Holds};
use weir_commands::identities::{CloneSource, SnapshotIdentity};
use weir_commands::moves::Stage;
use weir_commands::schedules::Plan;
use weir_commands::shipments::ShipmentId;
use weir_commands::snapshots::parse_snapshot_name;
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, VolumeId};
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

use super::{BackupScheduleRecord, ScheduleId, Schedules};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveRecord {
    pub gate: Gate<11>,
    pub stage: Stage,
    pub other_cell: CellId,
    /// The lasting identifier of the volume in this cell.
    pub volume: VolumeId,
    /// The cell that it leaves has this once it has taken the last snapshot.
    pub manifest: Option<Manifest>,
    /// The receiving cell's copies of the first snapshots, and the shipment that makes the next or the template.
    pub made: Vec<VolumeId>,
    pub shipment: Option<ShipmentId>,
    pub failure: Option<AdminError>,
}

impl MoveRecord {
    pub fn manifest(&self) -> Result<&Manifest, AdminError> {
        self.manifest
            .as_ref()
            .ok_or_else(|| refusal!(Failed, "the move's record does not describe its volume"))
    }
}

/// It stays for good, since a deletion by one of these identifiers must not take the volume for one that is gone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepartureRecord {
    pub gate: Gate<11>,
    /// Those of its last head and of its snapshots.
    pub ids: Vec<VolumeId>,
}

/// All that the receiving cell needs to know. None of it changes while the volume is leaving.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub info: VolumeInfo,
    /// The number of the call that gave the volume its name.
    pub named_by: u64,
    pub origin: Option<String>,
    pub cloned_from: Added<12, CloneSource>,
    pub former_ids: Vec<VolumeId>,
    pub schedules: Schedules,
    pub backup_schedules: Vec<BackupScheduleRecord>,
    /// Other volumes' snapshots that it comes from, nearest first. Those that have been deleted have only their identities.
    pub ancestors: Vec<(SnapshotIdentity, Option<Original>)>,
    /// They are in the order of their age. The last is the volume itself.
    pub snapshots: Vec<Carried>,
    /// About what they hold without the ancestors, and what those hold.
    pub own_bytes: u64,
    pub inherited_bytes: u64,
}

impl Manifest {
    /// Checks the rules that do not depend on the state of a cell.
    pub fn check(&self) -> Result<(), AdminError> {
        let name = &self.info.name;
        check_names(std::slice::from_ref(name))?;
        check_tenant(self.info.tenant.as_deref())?;
        let own_names = BTreeSet::from_iter(self.snapshots.iter().map(|it| &it.own_name));
        own_names.iter().try_for_each(|own| parse_snapshot_name(&format!("{name}@{own}")).map(drop))?;
        self.snapshots.iter().try_for_each(|it| check_size(it.original.size_bytes))?;
        let plans = self.schedules.values().map(|it| it.plan);
        plans.chain(self.backup_schedules.iter().map(|it| it.plan)).try_for_each(Plan::check)?;
        let mut owners = self.snapshots.iter().flat_map(|it| it.holds.0.values());
        let are_sound =
            own_names.len() == self.snapshots.len() && !owners.any(|it| matches!(it, HoldOwner::Shipment(_)));
        match self.snapshots.last() {
            Some(last) if last.holds.0.is_empty() && are_sound => Ok(()),
            _ => Err(refusal!(InvalidRequest, "the description of volume '{name}' has the wrong snapshots")),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carried {
    pub original: Original,
    pub own_name: String,
    pub holds: Holds,
    pub scheduled_by: Option<ScheduleId>,
    /// The place in the list of the snapshot that it comes from, if a rollback has put others between the two.
    pub parent: Added<12, u32>,
}
