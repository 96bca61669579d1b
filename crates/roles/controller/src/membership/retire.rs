//! The two ways in which an operator takes a node out of the cell, and the way back.

use std::collections::BTreeSet;

use weir_wire::status::NodeState;

use crate::state::ControllerState;

impl ControllerState {
    /// Its pieces are rebuilt elsewhere while they are still good, so redundancy never dips.
    pub fn drain_node(&mut self, name: &str) -> Result<(), String> {
        let id = self.nodes.named(name)?;
        if self.nodes[id].record.draining {
            return Ok(());
        }
        let staying = self.nodes.iter().filter(|&(other, node)| other != id && !node.is_leaving());
        let domains = staying.map(|(_, node)| &node.domain).collect::<BTreeSet<_>>().len();
        if let Some(copies) = self.volumes.copies_in_use().find(|&copies| domains <= copies.into()) {
            return Err(format!(
                "{name} cannot be drained: {copies} copies need {} failure domains, and {domains} would be left",
                copies + 1
            ));
        }
        self.space_map.can_drain(id).map_err(|why| format!("{name} cannot be drained: {why}"))?;
        self.nodes[id].record.draining = true;
        // Otherwise it could look empty, and be taken away just as a layout is switched to a piece on it.
        self.abandon_jobs_of(id);
        self.save_node(id);
        self.node_has_changed(id);
        self.dispatch();
        Ok(())
    }

    /// Ends its drain and its maintenance. What has moved off it stays where it is.
    pub fn resume_node(&mut self, name: &str) -> Result<(), String> {
        let id = self.nodes.named(name)?;
        let record = &mut self.nodes[id].record;
        if record.forgotten {
            return Err(format!("{name} has been forgotten: erase its disks for it to join again"));
        }
        (record.draining, record.maintenance) = (false, None);
        self.save_node(id);
        self.node_has_changed(id);
        self.dispatch();
        Ok(())
    }

    /// Gateways stop waiting for what it may have held.
    pub fn forget_node(&mut self, name: &str) -> Result<(), String> {
        let id = self.nodes.named(name)?;
        let node = &mut self.nodes[id];
        if node.is_up() && !node.pieces.is_empty() {
            return Err(format!("{name} is up and holds data: drain it, or stop it first"));
        }
        tracing::warn!(node = name, "a node has been forgotten");
        node.record.forgotten = true;
        node.record.maintenance = None;
        node.inventory.outdate();
        self.set_state(id, NodeState::Lost);
        self.save_node(id);
        self.describe_node(id);
        self.dispatch();
        Ok(())
    }
}
