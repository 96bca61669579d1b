//! Decides when a gateway has certainly stopped serving.
//!
//! A gateway counts its lease from when it sent a renewal. Here it runs from the renewal's arrival, and for a margin
//! longer. So a gateway always stops serving before it can be replaced.
//!
//! A new term must assume a renewal at the last moment at which its predecessor could confirm one. That would start a
//! dead gateway's lease again with every failover. So what is left of a silent session's lease is recorded as it runs
//! down, and that is withdrawn before a renewal is answered.
//!
//! A rollback could bring the record back. So a lease is limited to what it had left until the recorders have
//! saved the withdrawal, or know that the leader runs ahead. A new term knows nothing of what other histories of its store may have on record, so its
//! limit is zero.
//!
//! All that concerns the leases that controllers give. A session may also have one from the recorders, of which silence says
//! nothing. So its lease has run out only once that has been [recalled](super::recalls) too.
//! And nobody knows all of its volumes' extents until its [credit](super::credits) has ended, so it lasts until then as well.

use std::time::Duration;

use weir_host::Instant;
use weir_wire::types::{LEASE, LEASE_MARGIN, SHORT_LEASE};

use crate::context::LONGEST_LEASE;

/// Two renewals are overdue by then.
const SILENT_AFTER: Duration = Duration::from_secs(1);
/// A failover adds up to this much to the lease of a session that is known to be silent.
const RECORD_EVERY: Duration = Duration::from_millis(250);

pub struct Lease {
    /// This is a whole lease after the last renewal, even if a short one was given. A gateway that is only overloaded so keeps its
    /// volumes as long, unless somebody is waiting for one.
    end: Instant,
    /// When the leases end that have really been given.
    given_until: Instant,
    /// Somebody is waiting for one of the silent gateway's volumes.
    is_hurried: bool,
    pub(super) extension: Extension,
    pub(super) has_credit: bool,
    /// The gateway is silent, and the store has it that no more than this was left.
    recorded: Option<Duration>,
    limit: Option<Limit>,
}

/// Whether recorders may extend the lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Extension {
    /// Too few of them have the session on their rolls, and what they have given is over.
    Impossible,
    Possible,
    /// All orders recall it, from the errand with this serial on.
    BeingRecalled(u64),
}

#[derive(Clone, Copy)]
struct Limit {
    left: Duration,
    set_at: Instant,
    /// A revision that is known to come after `set_at`. Once the recorders have it, the limit may be
    /// lifted.
    revision: Option<u64>,
}

impl Lease {
    pub fn new(now: Instant) -> Self {
        let (end, extension) = (now + LONGEST_LEASE, Extension::Impossible);
        Self {
            end,
            given_until: now,
            is_hurried: false,
            extension,
            has_credit: false,
            recorded: None,
            limit: None,
        }
    }

    /// The last term had committed and confirmed nothing for `leaderless_interval`.
    pub fn inherited(
        recorded: Option<Duration>,
        leaderless_interval: Duration,
        now: Instant,
        has_recorders: bool,
    ) -> Self {
        let left = recorded.unwrap_or(LONGEST_LEASE).saturating_sub(leaderless_interval);
        let mut lease = Self { end: now + left, recorded, ..Self::new(now) };
        lease.withhold(now, has_recorders);
        lease
    }

    pub fn withhold(&mut self, now: Instant, has_recorders: bool) {
        self.limit = Some(Limit { left: Duration::ZERO, set_at: now, revision: None });
        self.given_until = self.end;
        self.extension = if has_recorders { Extension::Possible } else { Extension::Impossible };
    }

    /// Renews the lease, and returns whether there is a record of it to withdraw from the store.
    #[must_use]
    pub fn renew(&mut self, now: Instant) -> bool {
        (self.end, self.is_hurried) = (now + LONGEST_LEASE, false);
        if let Extension::BeingRecalled(_) = self.extension {
            self.extension = Extension::Possible;
        }
        let Some(left) = self.recorded.take() else { return false };
        let left = self.limit.map_or(left, |limit| limit.left.min(left));
        self.limit = Some(Limit { left, set_at: now, revision: None });
        true
    }

    /// All that had been decided when a renewal `arrived` is in the store at `revision`.
    pub fn note_confirmed(&mut self, arrived: Instant, revision: u64) {
        if let Some(limit) = self.limit.as_mut().filter(|limit| limit.set_at <= arrived) {
            limit.revision.get_or_insert(revision);
        }
    }

    pub fn awaited_revision(&self) -> Option<u64> {
        self.limit?.revision
    }

    /// Whether the limit can be lifted only after another renewal, which will ask the quorum to record a revision.
    pub fn awaits_renewal(&self) -> bool {
        self.limit.is_some_and(|limit| limit.revision.is_none())
    }

    pub fn lift_limit(&mut self) {
        self.limit = None;
    }

    /// Returns how long the gateway may serve, from when it sent a renewal.
    pub fn lasts(&self) -> Duration {
        self.limit.map_or(LEASE, |limit| limit.left.saturating_sub(LEASE_MARGIN).min(LEASE))
    }

    /// Returns the lease for a renewal that has just arrived.
    pub fn give(&mut self, now: Instant, is_short: bool) -> Duration {
        let lasts = self.lasts().min(if is_short { SHORT_LEASE } else { LEASE });
        self.given_until = self.given_until.max(now + lasts + LEASE_MARGIN);
        lasts
    }

    pub fn is_recorded(&self) -> bool {
        self.recorded.is_some()
    }

    pub fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    pub(super) fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Whether the gateway is silent, and the recorders' last lease would end no sooner than is of use if it were recalled now.
    ///
    /// After an outage every lease is late, and the gateways live on the recorders until they have found the leader. So unless
    /// somebody is waiting, it takes as long a `silence` as it would have without the outage.
    pub(super) fn is_due_for_recall(&self, now: Instant, silence: Duration) -> bool {
        let is_wanted = self.is_hurried && (self.is_late(now) || self.given_until - now <= LEASE_MARGIN);
        self.recorded.is_some() && (is_wanted || self.is_late(now) && silence >= LEASE - SHORT_LEASE)
    }

    pub(super) fn is_late(&self, now: Instant) -> bool {
        self.end - now <= SHORT_LEASE + LEASE_MARGIN
    }

    /// Returns what to record, if that is due. `silence` leaves out the controller's own pauses.
    #[must_use]
    pub fn run_down(&mut self, now: Instant, silence: Duration) -> Option<Duration> {
        let left = self.end - now;
        let is_due = match self.recorded {
            Some(recorded) => left < recorded && (left.is_zero() || recorded - left >= RECORD_EVERY),
            None => silence >= SILENT_AFTER,
        };
        is_due.then(|| *self.recorded.insert(left))
    }

    pub fn end(&self) -> Instant {
        self.end
    }

    pub fn has_run_out(&self, now: Instant) -> bool {
        self.has_lapsed(now) && !self.has_credit
    }

    pub(super) fn is_about_to_run_out(&self, now: Instant) -> bool {
        self.has_lapsed(now) || matches!(self.extension, Extension::BeingRecalled(_))
    }

    /// After a pause of our own, its renewal may be waiting to be read. So it must have been found silent too.
    fn has_lapsed(&self, now: Instant) -> bool {
        let end = if self.is_hurried { self.given_until } else { self.end };
        now > end && self.recorded.is_some() && self.extension == Extension::Impossible
    }
}
