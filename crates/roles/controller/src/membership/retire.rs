//! Draining and forgetting, which are the two ways to take a node out of the cell, and resuming one.

use std::collections::BTreeSet;

use weir_core::NodeId;
use weir_wire::status::NodeState;

use super::{Membership, NodeChange};
use crate::context::Context;
use crate::ownership::Volumes;
use crate::space::SpaceAccounts;

impl Membership {
    /// Its pieces are rebuilt elsewhere while they are still good, so redundancy never dips.
    /// Returns the node, unless it is draining already.
    pub fn start_drain(
        &mut self,
        cx: &mut Context,
        volumes: &Volumes,
        space: &SpaceAccounts,
        name: &str,
    ) -> Result<Option<NodeId>, String> {
        let id = self.named(name)?;
        if self[id].record.draining {
            return Ok(None);
        }
        let staying = self.iter().filter(|&(other, node)| other != id && !node.is_leaving());
        let domains = staying.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = volumes.copies_in_use().find(|&copies| domains <= copies.into()) {
            return Err(format!(
                "{name} cannot be drained: {copies} copies need {} failure domains, and {domains} would be left",
                copies + 1
            ));
        }
        space.map().can_drain(id).map_err(|why| format!("{name} cannot be drained: {why}"))?;
        self.node_mut(id).record.draining = true;
        self.save_node(cx, id);
        Ok(Some(id))
    }

    /// Ends its drain and its maintenance. What has moved off it stays where it is.
    pub fn uncordon(&mut self, cx: &mut Context, name: &str) -> Result<NodeId, String> {
        let id = self.named(name)?;
        let record = &mut self.node_mut(id).record;
        if record.forgotten {
            return Err(format!("{name} has been forgotten: erase its disks for it to join again"));
        }
        (record.draining, record.maintenance) = (false, None);
        self.save_node(cx, id);
        Ok(id)
    }

    /// Removes a node for good, so that gateways stop waiting for what it may have held.
    pub fn forget(&mut self, cx: &mut Context, name: &str) -> Result<(NodeId, NodeChange), String> {
        let id = self.named(name)?;
        let node = self.node_mut(id);
        if node.is_up() && !node.pieces.is_empty() {
            return Err(format!("{name} is up and holds data: drain it, or stop it first"));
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
