//! The gateways that guests are attached at, and that serve nobody.

use std::collections::{BTreeMap, BTreeSet};

use weir_wire::{Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

/// Beyond this many, the rest share one warning.
const MAX_NAMED_ALONE: usize = 8;

impl ControllerState {
    pub(super) fn missing_gateway_warnings(&self) -> Vec<Warning> {
        let now = self.cx.now;
        let leased = self.sessions.values().filter(|session| !session.lease.has_run_out(now));
        let leased = BTreeSet::from_iter(leased.map(|session| &session.record.name));
        // A gateway leaves a cell in which it has no clients, if the cluster has others.
        let had_clients = self.sessions.gateways_with_clients();
        let is_missing = |name: &String| {
            !leased.contains(name) && (!self.cx.config.has_directory || had_clients.contains(name))
        };
        let mut waiting = BTreeMap::<&str, Vec<&str>>::new();
        for record in self.volumes.heads_by_name().map(|id| &self.volumes[id].record) {
            for attachment in record.writers.attachments.all().filter(|it| is_missing(&it.gateway)) {
                waiting.entry(&attachment.gateway).or_default().push(&record.info.name);
            }
        }
        let waiting = Vec::from_iter(waiting);
        let (alone, together) = waiting.split_at(waiting.len().min(MAX_NAMED_ALONE));
        let groups = alone.chunks(1).chain(Some(together).filter(|rest| !rest.is_empty()));
        let warn = |group: &[(&str, Vec<&str>)]| {
            let gateways = list(group.iter().map(|&(gateway, _)| gateway));
            let volumes = list(group.iter().flat_map(|(_, volumes)| volumes).copied());
            warning!(
                GatewayMissing,
                "Gateway {gateways} is not running or has no lease, so the guests of {volumes} wait. Start it again, or \
                 move them with `weir volume attach --force`."
            )
            .naming(weir_wire::Subject::Gateway, gateways.iter())
            .volumes(volumes.iter())
        };
        groups.map(warn).collect()
    }
}
