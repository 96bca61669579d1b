//! When a gateway has certainly stopped serving.
//!
//! A gateway counts its lease from when it sent a renewal. Here it runs from the renewal's arrival, and for a margin
//! longer. So a gateway always stops serving before it can be replaced.
//!
//! A new term must assume a renewal at the last moment at which its predecessor could confirm one. That would start a
//! dead gateway's lease again with every failover. So what is left of a silent session's lease is recorded as it runs
//! down, and that is withdrawn before a renewal is answered. A rollback could bring it back, so no more than it
//! had left is granted until the [jury](crate::membership::Jury) would expose one.

use std::time::Duration;

use weir_host::Instant;
use weir_wire::control::{LEASE, LEASE_MARGIN, PULSE};

use crate::records::LeaseRecord;

/// Two renewals are overdue by then.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// A failover adds up to this much to the lease of a session that is known to be silent.
const RECORD_EVERY: Duration = Duration::from_millis(250);

/// Each method that returns a record has changed it.
pub struct Lease {
    end: Instant,
    record: LeaseRecord,
    withdrawal: Withdrawal,
}

/// Of the last time that a record was withdrawn.
#[derive(Clone, Copy)]
enum Withdrawal {
    DecidedAt(Instant),
    CommittedBy { revision: u64 },
}

impl Lease {
    pub fn new(now: Instant) -> Self {
        Self::inherited(LeaseRecord::default(), Duration::ZERO, now)
    }

    /// The last term had committed and confirmed nothing for `interregnum`.
    pub fn inherited(record: LeaseRecord, interregnum: Duration, now: Instant) -> Self {
        let left = record.left.unwrap_or(LEASE + LEASE_MARGIN).saturating_sub(interregnum);
        Self { end: now + left, record, withdrawal: Withdrawal::DecidedAt(now) }
    }

    #[must_use]
    pub fn renew(&mut self, now: Instant) -> Option<LeaseRecord> {
        self.end = now + LEASE + LEASE_MARGIN;
        let left = self.record.left.take()?;
        self.record.withdrawn = Some(self.record.withdrawn.map_or(left, |earlier| earlier.min(left)));
        self.withdrawal = Withdrawal::DecidedAt(now);
        Some(self.record)
    }

    /// All that had been decided when a renewal `arrived` is in the store at `revision`.
    pub fn note_confirmed(&mut self, arrived: Instant, revision: u64) {
        if matches!(self.withdrawal, Withdrawal::DecidedAt(at) if at <= arrived) {
            self.withdrawal = Withdrawal::CommittedBy { revision };
        }
    }

    /// The revision that nodes must have seen before whole leases are granted again.
    pub fn awaits_witnesses_of(&self) -> Option<u64> {
        match self.withdrawal {
            Withdrawal::CommittedBy { revision } if self.record.withdrawn.is_some() => Some(revision),
            _ => None,
        }
    }

    #[must_use]
    pub fn note_witnessed(&mut self) -> LeaseRecord {
        self.record.withdrawn = None;
        self.record
    }

    /// How long the gateway may serve, from when it sent a renewal.
    pub fn grant(&self) -> Duration {
        self.record.withdrawn.map_or(LEASE, |left| left.saturating_sub(LEASE_MARGIN).min(LEASE))
    }

    /// What is granted would not last until the next renewal.
    pub fn is_withheld(&self) -> bool {
        self.grant() < 2 * PULSE
    }

    /// `silence` leaves out the controller's own pauses.
    #[must_use]
    pub fn run_down(&mut self, now: Instant, silence: Duration) -> Option<LeaseRecord> {
        let left = self.end - now;
        let is_due = match self.record.left {
            Some(recorded) => left < recorded && (left.is_zero() || recorded - left >= RECORD_EVERY),
            None => silence >= SILENT_AFTER,
        };
        is_due.then(|| {
            self.record.left = Some(left);
            self.record
        })
    }

    pub fn end(&self) -> Instant {
        self.end
    }

    /// After a pause of our own, its renewal may be waiting to be read. So it must have been found silent too.
    pub fn has_run_out(&self, now: Instant) -> bool {
        now > self.end && self.record.left.is_some()
    }
}
