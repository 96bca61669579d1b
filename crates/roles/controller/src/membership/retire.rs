//! Draining and forgetting, which are the two ways to take a node out of the cell, and resuming one.

use std::collections::BTreeSet;

use weir_core::{ExtentId, NodeId, Piece};
use weir_host::Instant;
use weir_wire::control::Extent;
use weir_wire::status::NodeState;
use weir_wire::{AdminError, refusal};

use super::witnesses::{Seat, Standing};
use super::{Membership, Node, NodeChange};
use crate::context::Context;
use crate::extents::{Extents, is_open};
use crate::ownership::Volumes;
use crate::space::SpaceAccounts;

impl Node {
    fn can_vouch(&self, now: Instant) -> bool {
        self.answers(now) && !self.cannot_be_called() && !self.is_isolated() && self.trouble.is_none()
    }
}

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
        self.check_knows_of_drains(cx.now, None)
            .map_err(|why| why.reworded(|why| format!("{name} cannot be drained yet: {why}")).node(name))?;
        self.check_can_do_without(volumes, space, id)
            .map_err(|why| why.reworded(|why| format!("{name} cannot be drained: {why}")).node(name))?;
        // This drain has counted on the others, so an earlier drain of theirs must not come back.
        for other in self.ids().filter(|&other| other != id) {
            if !self[other].swap.is_in_doubt && self.node_mut(other).forget_drained_disks() {
                self.save_node(cx, other);
            }
        }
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
        let refusal = |why| self.with_doubts(id, why);
        let staying = self
            .iter()
            .filter(|&(other, node)| other != id && node.counts_as_room() && !node.swap.is_in_doubt);
        let domains = staying.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = volumes.copies_in_use().find(|&copies| domains <= copies.into()) {
            let needed = copies + 1;
            return Err(refusal(refusal!(
                TooFewFailureDomains,
                "{copies} copies need {needed} failure domains, and {domains} would be left"
            )));
        }
        space.check_can_drain(volumes, id, &self.others_in_doubt(id)).map_err(refusal)
    }

    /// Nodes in doubt take no data until an operator acts, so a drain must do without them.
    pub(super) fn others_in_doubt(&self, id: NodeId) -> Vec<NodeId> {
        let in_doubt = self.iter().filter(|(_, node)| node.swap.is_in_doubt && !node.is_leaving());
        in_doubt.map(|(other, _)| other).filter(|&other| other != id).collect()
    }

    /// Adds to the reason for a refusal which nodes were not counted.
    pub(super) fn with_doubts(&self, id: NodeId, why: AdminError) -> AdminError {
        match Vec::from_iter(self.others_in_doubt(id).into_iter().map(|other| self[other].name())).join(", ")
        {
            names if names.is_empty() => why,
            names => why.reworded(|why| {
                format!("{why}. That is without {names}, whose disks are in doubt: see `weir status`")
            }),
        }
    }

    /// Ends its drain and its maintenance, but no doubt of its disks. What has moved off it stays where it is. A node that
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
        self.node_mut(id).forget_drained_disks();
        let record = &mut self.node_mut(id).record;
        (record.draining, record.maintenance, record.forgotten) = (false, None, false);
        self.save_node(cx, id);
        Ok(id)
    }

    /// Fails if some extent cannot be read without a node that is away. Other nodes that are away do not count, since
    /// nobody knows that they will return.
    pub fn check_has_no_last_copy(
        &self,
        cx: &Context,
        extents: &Extents,
        name: &str,
    ) -> Result<(), AdminError> {
        let id = self.named(name)?;
        let node = &self[id];
        if node.is_up() || node.record.forgotten {
            return Ok(());
        }
        let needs_node = |extent: &&ExtentId| {
            let extent = &extents[*extent];
            let others = extent.layout.pieces().iter().filter(|piece| piece.node != id);
            extent.layout.nodes().any(|node| node == id)
                && others.filter(|&&piece| self.may_stand_in(cx.now, extent, piece)).count()
                    < extent.layout.scheme().data_pieces()
        };
        let is_doubtful = |node: &Node| !node.can_vouch(cx.now) || node.inventory.emptied_up_to.is_some();
        match self.extents_at_risk(id, is_doubtful).iter().filter(needs_node).count() {
            0 => Ok(()),
            count => Err(refusal!(LastCopy, "{name} may have the last copy of data, in {count} of its extents: start it or the other nodes \
                 that are away, or add --lose-data to give that up"
            ).node(name)),
        }
    }

    /// Whether a piece is there, as far as the controller can tell. No inventory checks an open piece, and none is taken
    /// while the store is in doubt, but the controller knows if a node has returned empty.
    fn may_stand_in(&self, now: Instant, extent: &Extent, piece: Piece) -> bool {
        let node = &self[piece.node];
        let is_checked = node.inventory.is_current() && !is_open(extent);
        let is_emptied = !is_checked && Some(piece.id) <= node.inventory.emptied_up_to;
        node.can_vouch(now) && !node.faults.contains_key(&piece.id) && !is_emptied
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
