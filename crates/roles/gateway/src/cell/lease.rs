//! The lease, which says for how long this gateway may serve the volumes that it owns in a cell.

use weir_core::{Policy, SessionId};
use weir_host::Instant;
use weir_wire::control::LeaseGrant;

#[derive(Clone, Copy)]
pub struct Lease {
    pub session: SessionId,
    /// When the lease ends. The first entry is for volumes with 2 copies, and the second for those with 3.
    until: [Instant; 2],
}

impl Lease {
    /// Returns the lease that follows `held`, given the answer to a renewal that was `sent_at` that time.
    pub fn renewed(
        held: Option<Lease>,
        session: SessionId,
        sent_at: Instant,
        grant: LeaseGrant,
        now: Instant,
    ) -> Self {
        let mut until = held.filter(|held| held.session == session).map_or([sent_at; 2], |held| held.until);
        for (until, revives) in until.iter_mut().zip(grant.revives) {
            if revives || now < *until {
                *until = (sent_at + grant.lasts).max(*until);
            }
        }
        Self { session, until }
    }

    /// Whether the lease holds at that time, at least for some volumes.
    pub fn holds_at(&self, time: Instant) -> bool {
        self.until.iter().any(|&until| time < until)
    }

    pub fn holds_for(&self, policy: Policy, now: Instant) -> bool {
        now < self.until[policy.rank()]
    }
}
