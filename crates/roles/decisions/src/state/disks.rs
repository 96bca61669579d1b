//! The calls about a node's disks.

use weir_commands::admin::CommandDisk;
use weir_commands::recovery::RejoinNode;
use weir_core::NodeId;
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::control::rejoin::{CannotRejoin, RecordedDisks, WhichDisks};

use super::ControllerState;
use crate::membership::Rejoining;

impl ControllerState {
    /// A store that may be an erased one must not have a node format the blank disks beneath a late mount.
    pub fn can_tell_disks_of(&self, name: &str) -> bool {
        self.nodes.named(name).is_ok() || self.check_store().is_ok()
    }

    pub fn which_disks(&mut self, call: &WhichDisks) -> Option<RecordedDisks> {
        self.nodes.which_disks(self.cx.now, call)
    }

    pub fn note_failed_rejoin(&mut self, call: CannotRejoin) {
        self.nodes.note_failed_rejoin(self.cx.now, call)
    }

    pub fn rejoin_node(&mut self, call: &RejoinNode, given: Instant) -> Result<Rejoining, AdminError> {
        self.check_store()?;
        let node = &self.nodes[self.nodes.named(&call.name)?];
        if !call.even_with_last_copies && (node.lacks_a_disk() || node.runs_without_its_disks(self.cx.now)) {
            self.check_has_no_unlisted_copy(&call.name)?;
        }
        let progress = self.nodes.rejoin(self.cx.now, &self.extents, call, given)?;
        if call.even_with_last_copies
            && let Rejoining::Joined(id, _) = progress
        {
            self.jobs.salvages.give_up_disks_of(id);
        }
        Ok(progress)
    }

    /// Returns the node to pass the command to.
    pub fn admit_disk_command(&mut self, call: &CommandDisk) -> Result<NodeId, AdminError> {
        let id = self.nodes.named(&call.node).or_else(|unknown| self.check_store().and(Err(unknown)))?;
        let gives_up_a_disk = self.nodes[id].disk_given_up_by(&call.command).is_some();
        if call.even_with_last_copies.get().is_none() && gives_up_a_disk {
            self.check_has_no_unlisted_copy(&call.node)?;
        }
        let now = self.cx.now;
        let check =
            |nodes: &_, withdrawal| self.space.check_can_withdraw(now, &self.volumes, nodes, withdrawal);
        let id = self.nodes.admit_disk_command(&mut self.cx, &self.extents, call, check)?;
        self.follow_drain_orders(id);
        Ok(id)
    }

    /// The node has just found another node's label at the path.
    pub fn check_can_overwrite(&self, id: NodeId, path: &str) -> Result<(), AdminError> {
        self.nodes.check_no_other_node_lacks(self.cx.now, id, path)?;
        if self.cx.config.has_directory { self.nodes.check_is_of_this_cell(id, path) } else { Ok(()) }
    }

    /// The node has refused the drain.
    pub fn forget_ordered_drain(&mut self, id: NodeId, path: &str) {
        self.nodes.order_drain(&mut self.cx, id, path, false);
        self.follow_drain_orders(id);
    }

    fn follow_drain_orders(&mut self, id: NodeId) {
        self.describe_node(id);
        self.measure_members();
    }
}
