//! The lease, which says for how long this gateway may serve the volumes that it owns in a cell.

use std::time::Duration;

use weir_core::{Policy, SessionId};
use weir_host::Instant;
use weir_wire::control::{HEARTBEAT_INTERVAL, LeaseGrant};
use weir_wire::recorder::UNANIMOUS_AFTER;
use weir_wire::types::SHORT_LEASE;

/// A leader that takes longer over a renewal would hold a write up for longer than a dead one does.
const USEFUL_WITHIN: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Lease {
    pub session: SessionId,
    /// When the lease ends. The first entry is for volumes with 2 copies, and the second for those with 3.
    until: [Instant; 2],
    /// When the last renewal was sent that a controller has answered with a whole lease, and how long that was.
    renewed: Option<(Instant, Duration)>,
    /// When a controller last answered a renewal, with whatever lease.
    pub answered_at: Instant,
    /// When that renewal was sent.
    sent_at: Instant,
    /// When one last did so in good time.
    pub served_at: Instant,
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
        let held = held.filter(|held| held.session == session);
        let (mut until, mut renewed) = held.map_or(([sent_at; 2], None), |held| (held.until, held.renewed));
        for (until, revives) in until.iter_mut().zip(grant.revives) {
            if revives || now < *until {
                *until = (sent_at + grant.lasts).max(*until);
                renewed = renewed.max(Some((sent_at, grant.lasts)).filter(|_| grant.lasts >= SHORT_LEASE));
            }
        }
        let served_at = held.filter(|_| now - sent_at > USEFUL_WITHIN).map_or(now, |held| held.served_at);
        Self { session, until, renewed, answered_at: now, sent_at, served_at }
    }

    /// Returns the lease once a quorum of recorders has extended it. That revives one which has run out.
    pub fn extended(self, end: Instant) -> Self {
        Self { until: self.until.map(|until| until.max(end)), ..self }
    }

    /// Returns when the next renewal is overdue, which is halfway through the lease that the last one gave.
    pub fn overdue_at(&self) -> Instant {
        self.renewed.map_or(Instant::default(), |(sent_at, lasts)| sent_at + lasts / 2)
    }

    /// Whether an extension that is asked for now needs every recorder's agreement.
    pub fn needs_unanimity(&self, now: Instant) -> bool {
        now - self.sent_at >= UNANIMOUS_AFTER
    }

    pub fn was_just_renewed(&self, now: Instant) -> bool {
        self.renewed.is_some_and(|(sent_at, _)| now - sent_at < 3 * HEARTBEAT_INTERVAL)
    }

    pub fn was_just_answered(&self, now: Instant) -> bool {
        now - self.sent_at < 3 * HEARTBEAT_INTERVAL
    }

    /// Whether the lease holds at that time, at least for some volumes.
    pub fn holds_at(&self, time: Instant) -> bool {
        self.until.iter().any(|&until| time < until)
    }

    pub fn holds_for(&self, policy: Policy, now: Instant) -> bool {
        now < self.until[policy.rank()]
    }
}
