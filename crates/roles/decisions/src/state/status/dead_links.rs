//! Which nodes and gateways reach this controller only through a standby.

use std::time::Duration;

use weir_host::Instant;
use weir_wire::{Subject, Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

/// A caller that took a relay during a short stall is back on its direct path by then.
const WARN_AFTER: Duration = Duration::from_secs(2);

impl ControllerState {
    pub(super) fn dead_link_warning(&self) -> Option<Warning> {
        let has_lasted =
            |since: Option<Instant>| since.is_some_and(|since| self.cx.now - since >= WARN_AFTER);
        let nodes =
            self.nodes.iter().filter(|(_, node)| node.answers(self.cx.now) && has_lasted(node.relayed_since));
        let live = self.sessions.values().filter(|session| session.steady_for(self.cx.now).is_some());
        let gateways = live.filter(|session| has_lasted(session.relayed_since));
        let gateways = list(gateways.map(|session| &*session.record.name));
        let nodes = list(nodes.map(|(_, node)| node.name()));
        let names = list(gateways.iter().chain(nodes.iter()));
        (!names.is_empty()).then(|| {
            warning!(ControllerLinkDead, "{names} cannot reach the active controller, {}, except through a standby. Mend the network between them.",
                self.cx.config.name
            ).nodes(nodes.iter()).naming(Subject::Gateway, gateways.iter())
        })
    }
}
