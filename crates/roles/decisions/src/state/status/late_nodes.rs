//! Which nodes answer later than the others, and for which gateways.

use weir_wire::{Subject, Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

impl ControllerState {
    pub(super) fn late_node_warnings(&self) -> impl Iterator<Item = Warning> {
        self.nodes.iter().filter_map(|(_, node)| {
            let sessions = node.late_for().filter_map(|session| self.sessions.get(&session));
            let (name, gateways) = (node.name(), list(sessions.map(|session| &*session.record.name)));
            (node.is_up() && !gateways.is_empty()).then(|| {
                warning!(
                    NodeLate,
                    "{name} keeps answering {gateways} later than other nodes do, and is gone around. Look at its \
                     processor, its flash and its network."
                )
                .node(name)
                .naming(Subject::Gateway, gateways.iter())
            })
        })
    }
}
