//! When a gateway has certainly stopped serving.
//!
//! A gateway counts its lease from when it sent a renewal. Here it runs from the renewal's arrival, and for a margin
//! longer. So a gateway always stops serving before it can be replaced.
//!
//! A new term must assume a renewal at the last moment at which its predecessor could confirm one. That would start a
//! dead gateway's lease again with every failover. So what is left of a silent session's lease is recorded as it runs
//! down, and the record is deleted before a renewal is answered. Until the nodes have heard of that commit, a rollback
//! could bring the record back unnoticed. For that long, no more is granted than the record had left.

use std::time::Duration;

use weir_host::Instant;
use weir_wire::control::{LEASE, LEASE_MARGIN, PULSE};

/// Two renewals are overdue by then.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// A failover adds up to this much to the lease of a session that is known to be silent.
const RECORD_EVERY: Duration = Duration::from_millis(250);
/// By then every node that is in touch has had a later stamp.
const WITNESSED_AFTER: Duration = PULSE.saturating_add(Duration::from_millis(100));
/// A shorter lease might not last until the next renewal, so the answer waits until a whole one can be granted.
const LEAST_GRANT: Duration = Duration::from_secs(2);

pub struct Lease {
    end: Instant,
    /// None unless it has been silent while a controller was listening.
    recorded_left: Option<Duration>,
    deleted: Option<Deleted>,
}

/// A record.
#[derive(Clone, Copy)]
struct Deleted {
    left: Duration,
    /// None until the deletion has been confirmed.
    witnessed_at: Option<Instant>,
}

impl Lease {
    pub fn new(now: Instant) -> Self {
        Self::inherited(None, Duration::ZERO, now)
    }

    /// The last term had committed and confirmed nothing for `interregnum`.
    pub fn inherited(recorded_left: Option<Duration>, interregnum: Duration, now: Instant) -> Self {
        let left = recorded_left.unwrap_or(LEASE + LEASE_MARGIN);
        Self { end: now + left.saturating_sub(interregnum), recorded_left, deleted: None }
    }

    /// Returns whether there is a record to delete.
    #[must_use]
    pub fn renew(&mut self, now: Instant) -> bool {
        let deleted = self.recorded_left.map(|left| Deleted { left, witnessed_at: None });
        *self = Self { deleted: deleted.or(self.deleted), ..Self::new(now) };
        deleted.is_some()
    }

    /// When to answer a renewal that has just been confirmed.
    pub fn answer_at(&mut self, now: Instant) -> Instant {
        let Some(deleted) = &mut self.deleted else { return now };
        let witnessed_at = *deleted.witnessed_at.get_or_insert(now + WITNESSED_AFTER);
        if deleted.left < LEAST_GRANT { witnessed_at } else { now }
    }

    /// How long the gateway may serve, from when it sent the renewal that is answered now.
    pub fn grant(&self, now: Instant) -> Duration {
        match self.deleted.filter(|deleted| deleted.witnessed_at.is_none_or(|at| now < at)) {
            Some(deleted) => deleted.left.saturating_sub(LEASE_MARGIN).min(LEASE),
            None => LEASE,
        }
    }

    /// Returns what to record, if that is due. `silence` leaves out the controller's own pauses.
    #[must_use]
    pub fn run_down(&mut self, now: Instant, silence: Duration) -> Option<Duration> {
        let left = self.end - now;
        let is_due = match self.recorded_left {
            Some(recorded) => left < recorded && (left.is_zero() || recorded - left >= RECORD_EVERY),
            None => silence >= SILENT_AFTER,
        };
        is_due.then(|| *self.recorded_left.insert(left))
    }

    fn is_recorded(&self) -> bool {
        self.recorded_left.is_some()
    }

    pub fn end(&self) -> Instant {
        self.end
    }

    /// After a pause of our own, its renewal may be waiting to be read. So it must have been found silent too.
    pub fn has_run_out(&self, now: Instant) -> bool {
        now > self.end && self.is_recorded()
    }
}
