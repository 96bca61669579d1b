//! The state in which status shows a node. `journal/bugs/up-before-recording.md` has the reasons.
//!
//! Whoever sees that nothing is degraded and that no node is suspect may take the cell to survive its next failures. That
//! also takes enough recorders, and they change only a moment after the nodes. So a node that has just come up, been resumed or
//! been lost is shown as suspect until they have.

use weir_core::Panel;
use weir_wire::types::NodeState;

use crate::membership::Node;
use crate::state::ControllerState;

pub(super) fn shown_state(node: &Node) -> NodeState {
    if node.is_unchecked() || node.has_new_state { NodeState::Suspect } else { node.state }
}

impl ControllerState {
    /// Once a node's state could be shown, no later change of recorders hides it again.
    pub(in crate::state) fn settle_node_states(&mut self, best: Option<&Panel<String>>) {
        for id in self.nodes.ids() {
            if !self.awaits_recorders(&self.nodes[id], best) {
                self.nodes.settle_state(id);
            }
        }
    }

    /// If the recorders cannot change, there is nothing to wait for, and a warning says so.
    fn awaits_recorders(&self, node: &Node, best: Option<&Panel<String>>) -> bool {
        let Some(best) = best.filter(|_| node.has_new_state && self.is_validated()) else { return false };
        let has_it = |panel: &Panel<String>| panel.members().any(|member| member == node.name());
        let mut panels = self.recording().panels();
        let is_due = match node.state {
            NodeState::Up => has_it(best) && panels.any(|it| !has_it(it) && it.is_weaker_than(best)),
            NodeState::Lost => !has_it(best) && panels.any(has_it) && !self.recording().is_stalled(),
            NodeState::Suspect => false,
        };
        is_due && self.nodes.has_quorum_at_hand(self.cx.now)
    }
}
