//! The steps of the fence that ends a right to write. `ownership/fences.rs` has its rules.

use weir_core::{ExtentId, PieceId, VolumeId};

use super::ControllerState;

impl ControllerState {
    pub fn is_fenced(&self, id: VolumeId) -> bool {
        self.volumes.is_fenced(id) && !self.volumes.may_have_former_hosts(id)
    }

    pub fn is_fenced_where_possible(&self, id: VolumeId) -> bool {
        self.volumes.is_fenced_where_possible(&self.cx, &self.sessions, &self.extents, &self.nodes, id)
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

    pub fn former_owner_fenced(&mut self, extent: ExtentId, piece: PieceId, is_done: bool) {
        self.volumes.note_fenced_copy(extent, piece, is_done);
        self.volumes.complete_fence(&mut self.cx, &self.sessions, &self.extents, &self.nodes, extent.volume);
        self.cx.wake();
    }
}
