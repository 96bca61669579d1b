//! Draining and forgetting, which are the two ways to take a node out of the cell, and resuming one.

use std::collections::BTreeSet;

use weir_core::NodeId;
use weir_wire::status::NodeState;
use weir_wire::{AdminError, refusal};

use super::witnesses::{Seat, Standing};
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
    ) -> Result<Option<NodeId>, AdminError> {
        let id = self.named(name)?;
        if self[id].record.draining {
            return Ok(None);
        }
        self.check_can_do_without(volumes, space, id)
            .map_err(|why| why.reworded(|why| format!("{name} cannot be drained: {why}")).node(name))?;
        self.node_mut(id).record.draining = true;
        self.save_node(cx, id);
        Ok(Some(id))
    }

    /// Fails unless the other nodes could hold everything, with headroom.
    pub(super) fn check_can_do_without(
        &self,
        volumes: &Volumes,
        space: &SpaceAccounts,
        id: NodeId,
    ) -> Result<(), AdminError> {
        let staying = self.iter().filter(|&(other, node)| other != id && node.counts_as_room());
        let domains = staying.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = volumes.copies_in_use().find(|&copies| domains <= copies.into()) {
            let needed = copies + 1;
            return Err(refusal!(
                TooFewFailureDomains,
                "{copies} copies need {needed} failure domains, and {domains} would be left"
            ));
        }
        space.check_can_drain(volumes, id)
    }

    /// Ends its drain and its maintenance. What has moved off it stays where it is. A node that
    /// has been forgotten is taken back while some layout still names it, since it may have what no other has.
    pub fn uncordon(&mut self, cx: &mut Context, name: &str) -> Result<NodeId, AdminError> {
        let id = self.named(name)?;
        let is_empty = self[id].pieces.is_empty();
        if self[id].record.forgotten && is_empty {
            return Err(refusal!(
                NodeForgotten,
                "{name} has been forgotten: erase its disks for it to join again"
            )
            .node(name));
        }
        let record = &mut self.node_mut(id).record;
        (record.draining, record.maintenance, record.forgotten) = (false, None, false);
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
        node.seat = Seat::new(Standing::Excused);
        node.record.maintenance = None;
        node.inventory.outdate();
        let change = self.set_state(cx, id, NodeState::Lost);
        self.save_node(cx, id);
        Ok((id, change))
    }
}
