//! Letting a node be away for a stated time without being lost.
//!
//! It takes no new pieces meanwhile, and stays a member, so its room still counts. Data is never left without
//! redundancy for longer than it would be otherwise: after `rebuild_after`, such extents are rebuilt all the same.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{NodeId, Piece};
use weir_wire::admin::MaintainNode;
use weir_wire::status::NodeState;

use crate::state::ControllerState;

const LONGEST: Duration = Duration::from_secs(24 * 3600);
/// Controllers share no clock, so the time left is recorded this often. A failover adds at most this much.
const RECORDED_EVERY_SECONDS: u64 = 10;

impl ControllerState {
    /// A repeat starts the time afresh.
    pub fn maintain_node(&mut self, MaintainNode { name, period }: MaintainNode) -> Result<(), String> {
        let id = self.nodes.named(&name)?;
        if period.is_zero() || period > LONGEST {
            return Err("maintenance lasts from a moment to 24 hours, and can be renewed".into());
        }
        match self.nodes[id].state {
            NodeState::Lost => {
                return Err(format!("{name} is lost already, and its pieces are being rebuilt"));
            }
            NodeState::Up if self.nodes[id].record.maintenance.is_none() => {
                self.can_do_without(id).map_err(|why| format!("{name} cannot be spared just now: {why}"))?;
            }
            NodeState::Up | NodeState::Suspect => {}
        }
        self.nodes[id].record.maintenance = Some(period);
        self.save_node(id);
        self.node_has_changed(id);
        self.dispatch();
        Ok(())
    }

    /// Takes the other nodes in maintenance to be down.
    fn can_do_without(&self, id: NodeId) -> Result<(), String> {
        let others = self.nodes.iter().filter(|&(other, node)| other != id && node.takes_pieces());
        let domains = others.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = self.volumes.copies_in_use().find(|&copies| domains < copies.into()) {
            return Err(format!(
                "{copies} copies need {copies} failure domains, and {domains} would be left"
            ));
        }
        let stays = |&&piece: &&Piece| {
            piece.node != id && self.is_good(piece) && self.nodes[piece.node].record.maintenance.is_none()
        };
        let layouts = self.nodes[id].pieces.values().map(|extent| &self.extents.all[extent].layout);
        match layouts
            .filter(|layout| layout.pieces().iter().filter(stays).count() < layout.scheme().data_pieces())
            .count()
        {
            0 => Ok(()),
            extents => Err(format!("{extents} extents could not be read without it")),
        }
    }

    /// Comes before the node's downtime is judged, so that it is lost at once if it has overstayed.
    pub(super) fn count_down_maintenance(&mut self, id: NodeId, elapsed: Duration) {
        let record = &mut self.nodes[id].record;
        let Some(before) = record.maintenance else { return };
        let left = before.saturating_sub(elapsed);
        record.maintenance = Some(left).filter(|left| !left.is_zero());
        if left.is_zero()
            || left.as_secs() / RECORDED_EVERY_SECONDS != before.as_secs() / RECORDED_EVERY_SECONDS
        {
            self.save_node(id);
        }
        if left.is_zero() {
            self.node_has_changed(id);
        }
    }

    /// It has been away for `rebuild_after`, and would be lost by now.
    pub(super) fn note_overdue(&mut self, id: NodeId) {
        if !std::mem::replace(&mut self.nodes[id].is_overdue, true) {
            self.node_has_changed(id);
        }
    }
}
