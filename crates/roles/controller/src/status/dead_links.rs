//! Which nodes and gateways reach this controller only through a standby.

use std::time::Duration;

use weir_core::SessionId;
use weir_host::Instant;

use super::warnings::list;
use crate::state::ControllerState;

/// A caller that took a relay during a hiccup is back on its direct path by then.
const WARN_AFTER: Duration = Duration::from_secs(2);

impl ControllerState {
    pub fn note_path_of_node(&mut self, name: &str, is_relayed: bool) {
        if let Ok(id) = self.nodes.named(name) {
            note_path(&mut self.nodes[id].relayed_since, is_relayed, self.now);
        }
    }

    pub fn note_path_of_session(&mut self, id: SessionId, is_relayed: bool) {
        if let Some(session) = self.sessions.get_mut(&id) {
            note_path(&mut session.relayed_since, is_relayed, self.now);
        }
    }

    pub(super) fn dead_link_warning(&self) -> Option<String> {
        let has_lasted = |since: Option<Instant>| since.is_some_and(|since| self.now - since >= WARN_AFTER);
        let nodes =
            self.nodes.iter().filter(|(_, node)| node.answers(self.now) && has_lasted(node.relayed_since));
        let live = self.sessions.values().filter(|session| session.steady_for(self.now).is_some());
        let gateways = live.filter(|session| has_lasted(session.relayed_since));
        let names =
            list(gateways.map(|session| &*session.record.name).chain(nodes.map(|(_, node)| node.name())));
        (!names.is_empty()).then(|| {
            format!(
                "{names} cannot reach the active controller, {}, except through a standby. Mend the network between them.",
                self.config.name
            )
        })
    }
}

fn note_path(relayed_since: &mut Option<Instant>, is_relayed: bool, now: Instant) {
    *relayed_since = is_relayed.then(|| relayed_since.unwrap_or(now));
}
