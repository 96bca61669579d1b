//! What operators are told about each volume.

use weir_commands::admin::Provisioned;
use weir_commands::pages::Window;
use weir_commands::scope::Scope;
use weir_commands::snapshots::{SnapshotReport, volume_name_of};
use weir_commands::volumes::{Compression, VolumeReport};
use weir_core::VolumeId;
use weir_core::compat::Added;

use crate::space::Sum;
use crate::state::ControllerState;

impl ControllerState {
    pub fn list_volume_page(&self, window: &Window) -> Vec<VolumeReport> {
        self.volumes.heads_in(window).into_iter().map(|id| self.report_on(id)).collect()
    }

    pub fn list_snapshot_page(&self, window: &Window, prefix: &str) -> Vec<SnapshotReport> {
        let ids = self.volumes.snapshots_in(window, prefix).into_iter();
        ids.map(|id| self.versions.report_on_snapshot(&self.volumes, id, self.store_of_anchors())).collect()
    }

    pub fn provisioned(&self) -> Provisioned {
        let sums = self.space.sums(&self.volumes);
        Provisioned {
            volumes: self.volumes.heads() as u64,
            size_bytes: sums.get(Sum::SizeBytes),
            stored_bytes: sums.get(Sum::OwnBytes),
        }
    }

    pub fn describe_volume(&self, name: &str) -> Option<VolumeReport> {
        self.volumes.find(name).ok().map(|id| self.report_on(id))
    }

    /// Returns as much of a report as the caller may see. A clone's origin follows the renames of its source, whoever has that.
    pub fn limit_report(&self, scope: &Scope, report: VolumeReport) -> Option<VolumeReport> {
        let mut report = scope.report(report)?;
        let parent_of = |&id: &VolumeId| self.versions.tree()[id].parent();
        let sees = |id: VolumeId| scope.sees(&self.volumes[id].record.info);
        let mut ancestors = std::iter::successors(parent_of(&report.info.id), parent_of);
        report.origin = report.origin.filter(|origin| {
            let source = self.volumes.find(volume_name_of(origin)).ok();
            let deleted_source = || ancestors.find(|&id| self.volumes[id].record.info.name == *origin);
            scope.tenant().is_none() || source.or_else(deleted_source).is_some_and(sees)
        });
        Some(report)
    }

    pub fn report_on(&self, id: VolumeId) -> VolumeReport {
        let volume = &self.volumes[id];
        let snapshots = || self.volumes.snapshots_of(&volume.record.info.name);
        // After a rollback or a flattening, the head no longer descends from all of its snapshots.
        let spans = self.versions.tree().spans_of(snapshots().chain([id]));
        VolumeReport {
            info: volume.record.info.clone(),
            first_id: volume.record.first_id,
            former_ids: volume.record.former_ids.clone(),
            cloned_from: volume.record.cloned_from,
            closed_for: volume.record.closed.map(|it| it.purpose),
            flash: Added::if_switched_on(self.cell.cluster_version(), self.on_flash(id)),
            owner: self
                .volumes
                .owner_of(&self.sessions, id)
                .map(|owner| self.sessions[&owner].record.name.clone()),
            attachments: volume.record.attachments_to_show(),
            stored_bytes: volume.record.stored_bytes,
            raw_bytes: volume.kept.raw_bytes,
            garbage_bytes: volume.record.garbage.0,
            extents: volume.kept.extents,
            striped_extents: volume.kept.striped_extents,
            inherited_bytes: volume.record.holding.inherited_bytes,
            runs: volume.record.holding.runs,
            anchored_in: self.store_of_anchors(),
            compression: Added::if_switched_on(
                self.cell.cluster_version(),
                snapshots()
                    .map(|id| self.volumes[id].compression())
                    .fold(volume.compression(), Compression::plus),
            ),
            origin: self.versions.tree()[id].parent().and(volume.record.origin.clone()),
            snapshots: snapshots().count() as u64,
            snapshot_raw_bytes: snapshots().map(|id| self.volumes[id].kept.raw_bytes).sum(),
            converting_bytes: self.rewrites.converting_bytes(Some(&spans)),
            clear_bytes: self.clear_bytes_of(id),
            is_degraded: Added::if_switched_on(
                self.cell.cluster_version(),
                self.repairs.has_degraded_in(&spans),
            ),
            usage: self.volumes.usage_of(self.cx.now, id),
        }
    }
}
