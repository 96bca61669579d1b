//! Gives the space accounts what they need of the other parts of the state.

use weir_core::NodeId;

use super::ControllerState;

impl ControllerState {
    pub(super) fn measure_members(&mut self) {
        self.space.measure_members(&self.cx, &self.cell, &self.nodes, &self.volumes, &self.versions)
    }

    pub(super) fn update_admission(&mut self) {
        self.with_repairs(|repairs, env| repairs.review_wide_extents(env));
        self.space.update_admission(self.backlog(), &mut self.cx, &self.nodes, &self.volumes, &self.extents)
    }

    pub(super) fn writable_bytes(&self, copies: u8) -> u64 {
        self.writable_bytes_without(&[], copies)
    }

    /// What status offers is a promise, so it does not count on a suspect node's return.
    pub(super) fn offered_bytes(&self, copies: u8) -> u64 {
        let suspects = self.nodes.iter().filter(|(_, node)| !node.is_up() && !node.is_leaving());
        self.writable_bytes_without(&Vec::from_iter(suspects.map(|(id, _)| id)), copies)
    }

    pub(super) fn writable_bytes_without(&self, suspects: &[NodeId], copies: u8) -> u64 {
        if self.space.has_given_up(self.cx.now, copies) {
            return 0;
        }
        self.space.writable_bytes(self.backlog(), &self.volumes, copies, suspects)
    }
}
