//! The versions of the movers and API servers that have called this controller.
//!
//! They join no cell, and until an upgrade is finished no store can have a record of them. But every call bears its sender's
//! version, whatever its release. So each controller remembers the last, whether it leads or not, for as long as it runs.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_commands::upgrade::{Companions, ListCompanions, ProcessReport};
use weir_core::compat::{Gate, Software};
use weir_core::{Identity, Role};
use weir_host::Instant;
use weir_rpc::{Replier, Responder};
use weir_wire::types::ProcessRole;

use super::Dispatcher;

/// A mover calls every second, and an API server every few.
const AWAY_AFTER: Duration = Duration::from_secs(15);
const MOVERS_HEARD_WITHIN: Duration = Duration::from_secs(3);
/// Beyond this many, the one that has been silent for longest is forgotten.
const MAX_CALLERS: usize = 1024;

pub struct Heard {
    since: Instant,
    last_calls: BTreeMap<(ProcessRole, String), (Instant, u8)>,
}

impl Heard {
    pub fn new(now: Instant) -> Self {
        Self { since: now, last_calls: BTreeMap::new() }
    }

    fn note(&mut self, now: Instant, role: ProcessRole, name: &str, version: u8) {
        self.last_calls.insert((role, name.into()), (now, version));
        if self.last_calls.len() > MAX_CALLERS {
            let oldest = self.last_calls.values().map(|&(at, _)| at).min();
            self.last_calls.retain(|_, (at, _)| Some(*at) != oldest);
        }
    }

    fn list(&self, now: Instant) -> Companions {
        let heard = self.last_calls.iter().map(|((role, name), &(at, version))| {
            let (software, is_away) = (Software { release: String::new(), version }, now - at >= AWAY_AFTER);
            (ProcessReport { role: *role, name: name.clone(), software, is_away }, now - at)
        });
        let has_just_started = now - self.since < MOVERS_HEARD_WITHIN;
        Companions { heard: heard.collect(), unheard: Vec::new(), has_just_started }
    }
}

impl Dispatcher {
    /// Without credentials, a mover is known only by the name in its call.
    pub(super) fn note_mover(&self, name: &str, from: &Replier) {
        if Identity::new(Role::Mover, name).is_ok() {
            let role = ProcessRole::Mover(Gate::early());
            self.heard.borrow_mut().note(self.host.now(), role, name, from.caller_version());
        }
    }

    pub(super) fn note_if_api_server(&self, from: &Replier) {
        if let Some(server) = from.agent().or(from.caller()).filter(|it| it.role() == Role::Api) {
            let role = ProcessRole::Api(Gate::early());
            self.heard.borrow_mut().note(self.host.now(), role, server.name(), from.caller_version());
        }
    }

    pub(super) fn list_companions(&self, call: ListCompanions, to: Responder<ListCompanions>) {
        let (mut companions, store) = (self.heard.borrow().list(self.host.now()), self.store.clone());
        self.host.spawn(async move {
            if call.asks_etcd {
                companions.add_etcd(call.gate, store.releases().await);
            }
            to.reply(companions);
        });
    }
}
