//! Draining and forgetting, which are the two ways to take a node out of the cell, and resuming one.

use weir_core::NodeId;
use weir_wire::types::NodeState;
use weir_wire::{AdminError, refusal};

use super::{Membership, NodeChange};
use crate::context::Context;

/// What a drain would take out of use.
#[derive(Clone, Copy)]
pub enum Withdrawal {
    Node(NodeId),
    /// It is one of several, and has so many usable bytes.
    Spindle(NodeId, u64),
    LastFlash(NodeId),
}

impl Membership {
    /// Its pieces are rebuilt elsewhere while they are still good, so redundancy never dips.
    /// Returns the node, unless it is draining already.
    pub fn start_drain(
        &mut self,
        cx: &mut Context,
        name: &str,
        check: impl FnOnce(&Self, Withdrawal) -> Result<(), AdminError>,
    ) -> Result<Option<NodeId>, AdminError> {
        let id = self.named(name)?;
        if self[id].record.draining {
            return Ok(None);
        }
        check(self, Withdrawal::Node(id))
            .map_err(|why| why.reworded(|why| format!("{name} cannot be drained: {why}")).node(name))?;
        self.node_mut(id).record.draining = true;
        self.save_node(cx, id);
        Ok(Some(id))
    }

    /// Ends its drain and its maintenance. What has moved off it stays where it is. A node that
    /// has been forgotten is taken back while some layout still names it, since it may have what no other has.
    pub fn uncordon(
        &mut self,
        cx: &mut Context,
        name: &str,
        may_hold_more: bool,
    ) -> Result<NodeId, AdminError> {
        let id = self.named(name)?;
        let is_empty = self[id].pieces.is_empty() && !may_hold_more;
        if self[id].record.forgotten && is_empty {
            return Err(refusal!(
                NodeForgotten,
                "{name} has been forgotten: erase its disks for it to join again"
            )
            .node(name));
        }
        let record = &mut self.node_mut(id).record;
        (record.draining, record.maintenance, record.forgotten) = (false, None, false);
        let node = self.node_mut(id);
        if node.is_up() && !node.has_new_state {
            (node.has_new_state, node.came_empty) = (true, node.pieces.is_empty());
        }
        self.save_node(cx, id);
        Ok(id)
    }

    /// Removes a node, so that gateways stop waiting for what it may have held.
    pub fn forget(&mut self, cx: &mut Context, name: &str) -> Result<(NodeId, NodeChange), AdminError> {
        let id = self.named(name)?;
        let node = self.node_mut(id);
        if node.is_up() && !node.pieces.is_empty() {
            return Err(
                refusal!(NodeRunning, "{name} is up and holds data: drain it, or stop it first").node(name)
            );
        }
        tracing::warn!(node = name, "a node has been forgotten");
        node.record.forgotten = true;
        node.record.maintenance = None;
        node.inventory.outdate();
        let change = self.set_state(cx, id, NodeState::Lost);
        self.save_node(cx, id);
        Ok((id, change))
    }
}
