//! The steps of the fence that ends a right to write. `ownership/fences.rs` has its rules.

use weir_core::{ExtentId, PieceId, VolumeId};
use weir_wire::AdminError;
use weir_wire::node::NodeError;

use super::ControllerState;

impl ControllerState {
    pub fn is_fenced(&self, id: VolumeId) -> bool {
        self.volumes.is_fenced(id) && !self.volumes.may_have_former_hosts(id)
    }

    /// Begins or goes on to fence those of these volumes that a deletion would keep. None may have a client. Returns whether they
    /// may be deleted in this step.
    pub fn fence_for_deletion(&mut self, ids: &[VolumeId]) -> Result<bool, AdminError> {
        for id in self.kept_if_deleted(ids) {
            self.volumes.demand_fence_for_deletion(&mut self.cx, &self.sessions, id);
            self.enforce_fence(id);
        }
        let Some((id, awaited)) = self.awaited_for_deletion(ids) else { return Ok(true) };
        self.volumes.check_fence_for_deletion(self.cx.now, id, &awaited).map(|()| false)
    }

    /// Returns a volume whose deletion waits for its fence, and for whom that waits.
    pub fn awaited_for_deletion(&self, ids: &[VolumeId]) -> Option<(VolumeId, String)> {
        let awaited = |id| self.volumes.awaited_for_deletion(&self.sessions, &self.extents, &self.nodes, id);
        self.kept_if_deleted(ids).into_iter().find_map(|id| Some((id, awaited(id)?)))
    }

    fn kept_if_deleted(&self, ids: &[VolumeId]) -> Vec<VolumeId> {
        let records = ids.iter().filter_map(|&id| self.volumes.get(id)).map(|volume| &volume.record);
        let heads = records.filter(|record| record.is_listed && !record.info.is_snapshot);
        heads.filter(|_| !self.cx.config.keep_deleted.is_zero()).map(|record| record.info.id).collect()
    }

    /// A command that finds a right ended already needs this too, since its gateway may have lost the volume only just now.
    pub(super) fn fence_former_owners(&mut self, id: VolumeId) {
        self.volumes.demand_fence_of_former_owners(&mut self.cx, &self.sessions, &self.extents, id);
        self.enforce_fence(id);
    }

    pub(super) fn enforce_fences(&mut self) {
        self.volumes.review_fences(&self.extents).into_iter().for_each(|id| self.enforce_fence(id));
    }

    pub(super) fn enforce_fence(&mut self, id: VolumeId) {
        self.volumes.stop_owner(&mut self.cx, &mut self.sessions, id);
        if self.nodes.is_store_validated(self.cx.now, &self.cell) {
            self.volumes.fence_log(&mut self.cx, &self.sessions, &self.extents, &self.nodes, id);
        }
    }

    pub fn former_owner_fenced(
        &mut self,
        extent: ExtentId,
        piece: PieceId,
        answer: Option<Result<(), NodeError>>,
    ) {
        self.volumes.note_fenced_copy(extent, piece, answer);
        self.volumes.complete_fence(&mut self.cx, &self.sessions, &self.extents, &self.nodes, extent.volume);
        self.cx.wake();
    }
}
