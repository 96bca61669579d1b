//! Gateways that have lost their leases and have not come back.
//!
//! Such a gateway serves nobody, but its guests may be waiting for it, and to their owners their volumes are in use. It
//! may also be dead for good, and nothing tells which. So the volumes that it was serving count as in use for a while.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::{SessionId, VolumeId};
use weir_host::Instant;

use super::Sessions;
use super::sessions::Session;

/// This counts from the end of the lease. A guest's own time-outs have usually given up on its disk by then.
const MISSED_FOR: Duration = Duration::from_secs(60);

/// What is remembered of a session that has ended without a word from its gateway.
pub struct Missing {
    session: SessionId,
    gateway: String,
    volumes: BTreeSet<VolumeId>,
    until: Instant,
}

impl Session {
    fn is_missing(&self, now: Instant) -> bool {
        self.lease.has_run_out(now) && self.reported_dead_at.is_none() && now < self.lease.end() + MISSED_FOR
    }
}

impl Sessions {
    /// A gateway claims a volume for the first request of a client, even if it then only forwards. Its renewals name
    /// such volumes too, since a client may be idle, and a claim may have been released or made to an earlier leader.
    pub fn note_claim(&mut self, id: SessionId, volume: VolumeId) {
        self.all.entry(id).and_modify(|session| _ = session.claimed.insert(volume));
    }

    pub(super) fn remember_if_missing(&mut self, now: Instant, id: SessionId, session: &Session) {
        self.missing.retain(|missing| now < missing.until);
        if session.is_missing(now) {
            self.missing.push(Missing {
                session: id,
                gateway: session.record.name.clone(),
                volumes: &session.claimed | &session.volumes,
                until: session.lease.end() + MISSED_FOR,
            });
        }
    }

    /// Returns the missing gateways that were serving the volume. One that has joined again has no clients from before.
    pub fn missing_gateways_of(&self, now: Instant, volume: VolumeId) -> impl Iterator<Item = &String> {
        let lapsed = self.iter().filter(move |(_, session)| {
            session.is_missing(now)
                && (session.claimed.contains(&volume) || session.volumes.contains(&volume))
        });
        let ended = self.missing.iter().filter(move |it| now < it.until && it.volumes.contains(&volume));
        let is_back = |old, name| self.range(old..).any(|(&id, it)| id != old && &it.record.name == name);
        let all =
            lapsed.map(|(&id, it)| (id, &it.record.name)).chain(ended.map(|it| (it.session, &it.gateway)));
        all.filter(move |&(id, name)| !is_back(id, name)).map(|(_, name)| name)
    }

    /// An operator has given up the clients that missing gateways had of these volumes.
    pub fn give_up_missing_clients(&mut self, volumes: &[VolumeId]) {
        self.missing.iter_mut().for_each(|missing| missing.volumes.retain(|id| !volumes.contains(id)));
    }
}
