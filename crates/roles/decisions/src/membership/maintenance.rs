//! Letting a node be away for a stated time without being lost.
//!
//! It takes no new pieces meanwhile, and stays a member, so its room still counts. Data is never left without
//! redundancy for longer than it would be otherwise: after `rebuild_after`, such extents are rebuilt all the same.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_commands::admin::MaintainNode;
use weir_core::{NodeId, Piece};
use weir_wire::types::NodeState;
use weir_wire::{AdminError, refusal};

use super::{Membership, Node, NodeChange};
use crate::context::Context;
use crate::extents::Extents;

const LONGEST: Duration = Duration::from_secs(24 * 3600);
/// Controllers share no clock, so the time left is recorded this often. A failover adds at most this much.
const RECORDED_EVERY_SECONDS: u64 = 10;

impl Membership {
    /// Fails if new extents would find too few domains once this node takes no pieces.
    pub fn check_others_take_writes(
        &self,
        mut copies_in_use: impl Iterator<Item = u8>,
        id: NodeId,
    ) -> Result<(), AdminError> {
        let others =
            self.iter().filter(|&(other, node)| other != id && node.takes_pieces() && !node.is_unchecked());
        let domains = others.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = copies_in_use.find(|&copies| domains < copies.into()) {
            return Err(refusal!(
                TooFewFailureDomains,
                "{copies} copies need {copies} failure domains, and {domains} would be left"
            ));
        }
        Ok(())
    }

    /// Fails if the cell could not do without the node. The other nodes in maintenance are taken to be down, and so
    /// are those that a new leader has yet to check.
    fn can_do_without(
        &self,
        copies_in_use: impl Iterator<Item = u8>,
        extents: &Extents,
        id: NodeId,
    ) -> Result<(), AdminError> {
        self.check_others_take_writes(copies_in_use, id)?;
        let is_away = |node: &Node| !node.is_up() || node.is_unchecked() || node.record.maintenance.is_some();
        let name = self[id].name();
        if self.could_save(|node| !is_away(node))
            && !self.could_save(|node| !is_away(node) && node.name() != name)
        {
            return Err(refusal!(
                TooFewFailureDomains,
                "too few of the nodes that record the metadata would be left"
            ));
        }
        let stays = |&&piece: &&Piece| piece.node != id && self.is_good(piece) && !is_away(&self[piece.node]);
        let layouts = self.extents_at_risk(id, is_away).into_iter().map(|extent| &extents[&extent].layout);
        match layouts
            .filter(|layout| layout.nodes().any(|node| node == id) && !self.has_too_few_left(layout))
            .filter(|layout| layout.pieces().iter().filter(stays).count() < layout.scheme().data_pieces())
            .count()
        {
            0 => Ok(()),
            extents => Err(refusal!(LastCopy, "{extents} extents could not be read without it")),
        }
    }

    /// Call this before the node's downtime is checked, so that it is lost at once if it is still away when its
    /// maintenance ends.
    pub fn count_down_maintenance(&mut self, cx: &mut Context, id: NodeId, elapsed: Duration) -> NodeChange {
        let record = &mut self.node_mut(id).record;
        let Some(before) = record.maintenance else { return NodeChange::None };
        let left = before.saturating_sub(elapsed);
        record.maintenance = Some(left).filter(|left| !left.is_zero());
        if left.is_zero()
            || left.as_secs() / RECORDED_EVERY_SECONDS != before.as_secs() / RECORDED_EVERY_SECONDS
        {
            self.save_node(cx, id);
        }
        if left.is_zero() { NodeChange::Availability } else { NodeChange::None }
    }

    /// The node has been away for `rebuild_after`, and would be lost by now without its maintenance.
    pub(super) fn note_overdue(&mut self, id: NodeId) -> NodeChange {
        let was_overdue = std::mem::replace(&mut self.node_mut(id).is_overdue, true);
        if was_overdue { NodeChange::None } else { NodeChange::Availability }
    }

    /// Begins a node's maintenance, and returns the node. A repeat starts the time afresh.
    pub fn start_maintenance(
        &mut self,
        cx: &mut Context,
        copies_in_use: impl Iterator<Item = u8>,
        extents: &Extents,
        MaintainNode { name, period }: MaintainNode,
    ) -> Result<NodeId, AdminError> {
        let id = self.named(&name)?;
        if period.is_zero() || period > LONGEST {
            return Err(refusal!(
                InvalidRequest,
                "maintenance lasts from a moment to 24 hours, and can be renewed"
            ));
        }
        match self[id].state {
            NodeState::Lost => {
                return Err(
                    refusal!(NodeLost, "{name} is lost already, and its pieces are being rebuilt").node(name)
                );
            }
            NodeState::Up => {
                self.can_do_without(copies_in_use, extents, id).map_err(|why| {
                    why.reworded(|why| format!("{name} cannot be spared just now: {why}")).node(name)
                })?;
            }
            NodeState::Suspect => {}
        }
        self.node_mut(id).record.maintenance = Some(period);
        self.save_node(cx, id);
        Ok(id)
    }
}
