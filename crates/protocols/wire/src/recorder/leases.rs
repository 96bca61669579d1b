//! The rules by which recorders hold leases while no controller renews them. The node and the model share them.
//!
//! The leader gives each recorder a **roll** of sessions. A gateway whose renewal is overdue asks the recorders to
//! [`Extend`] its lease, and has one once [a quorum](Roster::gives_lease) has agreed. So silence tells a leader nothing.
//! Before it ends a session it **recalls** the lease: it has [enough recorders](Roster::recalls_lease) strike the session
//! off, and waits out what they have given.
//!
//! All of this is in memory. A recorder that starts has no roll, and assumes that it has just given a whole lease.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{Roster, SessionId, StoreId};
use weir_host::Instant;

use super::Mandate;
use crate::types::{LEASE, LEASE_MARGIN};

/// A gateway that no leader has answered for this long needs [every recorder's agreement](Roster::gives_late_lease). So a quorum
/// that an operator has forgotten while it runs keeps no lease alive for longer.
pub const UNANIMOUS_AFTER: Duration = Duration::from_secs(3600);

/// Asks for a lease, which the gateway counts from when it sent this. The reply says whether the recorder agrees.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extend {
    pub gate: Gate<10>,
    pub session: SessionId,
    /// The recorders among which the gateway counts its quorum.
    pub roster: Roster<String>,
    pub lasts: Duration,
}

/// Tells a recorder which leases it may extend. It first makes the promise durable, as for a [`Canvass`](super::Canvass).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Delegate {
    pub gate: Gate<10>,
    pub mandate: Mandate,
    pub orders: Orders,
}

/// Has a recorder of this store drop its roll. That needs no mandate, since it can only end leases. A leader sends it when its
/// store has been exposed as older than one that somebody has seen, and the recorders' copies are no newer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RecallAll {
    pub gate: Gate<10>,
    pub store: StoreId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orders {
    /// A roll that was given under any other roster is dropped, unless it is [spared](Recall::sparing_former_roll).
    pub roster: Roster<String>,
    /// A new roll, and the run of the recorder that it is for. The leader has confirmed its term since it heard of that
    /// run. So a deposed one gives no roll to a recorder whose disk has forgotten a promise.
    pub roll: Option<(HolderRun, Roll)>,
    pub recall: Recall,
    /// What is left of the leader's grace period, if it is in one. A roll that comes with this holds only afterwards, since another
    /// gateway may be serving the same volumes until then.
    pub grace_left: Added<12, Duration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recall {
    Sessions(Vec<SessionId>),
    All,
}

impl Recall {
    /// Recalls nothing, and lets the recorder go on under the last roster too, until the next orders that say otherwise.
    /// No session has this number. So a recorder of 0.3.0 drops that roll as ever, and says so.
    pub fn sparing_former_roll() -> Self {
        Self::Sessions(vec![SessionId(u64::MAX)])
    }
}

/// A recorder that has spared a roll says this, since it cannot tell when the leases under that roll will end.
const FOR_EVER: Duration = Duration::from_secs(100 * 365 * 86_400);

/// Identifies one run of a recorder's process. It is drawn at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HolderRun(pub u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Roll(pub BTreeSet<SessionId>);

impl Roll {
    /// If two rolls had the same digest, a gateway would only be refused, or be struck off later than it might.
    pub fn digest(&self) -> u64 {
        self.0.iter().fold(0, |sum: u64, id| (sum.rotate_left(23) ^ id.0).wrapping_mul(0x9e37_79b9_7f4a_7c15))
    }
}

/// The reply to [`Delegate`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegated {
    pub run: HolderRun,
    /// The digest of the roll that it has now.
    pub digest: Option<u64>,
    /// By then every lease is over that it has given to a session which is not on that roll, or under another roster.
    pub recalled_within: Duration,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    run: HolderRun,
    roll: Option<(Roster<String>, Roll)>,
    former_roll: Option<(Roster<String>, Roll)>,
    /// It extends no lease before this.
    holds_from: Instant,
    /// When the leases end that it has given to sessions on the roll.
    given: BTreeMap<SessionId, Instant>,
    /// When all others have ended.
    recalled_at: Instant,
}

impl Holder {
    pub fn new(run: HolderRun, now: Instant) -> Self {
        Self {
            run,
            roll: None,
            former_roll: None,
            holds_from: Instant::default(),
            given: BTreeMap::new(),
            recalled_at: now + LEASE + LEASE_MARGIN,
        }
    }

    pub fn extend(&mut self, now: Instant, Extend { session, roster, lasts, .. }: &Extend) -> bool {
        let is_listed = self
            .roll
            .iter()
            .chain(&self.former_roll)
            .any(|(own, roll)| own == roster && roll.0.contains(session));
        let agrees = is_listed && *lasts <= LEASE && now >= self.holds_from;
        if agrees {
            let end = self.given.entry(*session).or_default();
            *end = (now + *lasts + LEASE_MARGIN).max(*end);
        }
        agrees
    }

    /// The recorder must have taken the mandate that came with these.
    pub fn obey(&mut self, now: Instant, Orders { roster, roll, recall, grace_left }: Orders) -> Delegated {
        if self.roll.as_ref().is_some_and(|(own, _)| *own != roster) {
            self.former_roll = self.roll.take();
        }
        if recall != Recall::sparing_former_roll() && self.former_roll.take().is_some() {
            self.recalled_at =
                std::mem::take(&mut self.given).into_values().fold(self.recalled_at, Instant::max);
        }
        let roll = roll.filter(|&(run, _)| run == self.run);
        self.holds_from = match grace_left.get() {
            None => Instant::default(),
            Some(&left) if roll.is_some() => now + left.min(FOR_EVER),
            Some(_) => self.holds_from,
        };
        if let Some((_, roll)) = roll {
            self.roll = Some((roster, roll));
        }
        match (recall, &mut self.roll) {
            (Recall::Sessions(sessions), Some((_, roll))) => {
                sessions.iter().for_each(|it| _ = roll.0.remove(it))
            }
            _ => self.roll = None,
        }
        self.note_recalled();
        let digest = self.roll.as_ref().map(|(_, roll)| roll.digest());
        let recalled_within = if self.former_roll.is_some() { FOR_EVER } else { self.recalled_at - now };
        Delegated { run: self.run, digest, recalled_within }
    }

    /// Call this too when a leader says that it runs ahead. A later one may lack what it grants, and could not recall that.
    pub fn recall_all(&mut self) {
        (self.roll, self.former_roll) = (None, None);
        self.note_recalled();
    }

    fn note_recalled(&mut self) {
        let is_listed = |id: &SessionId| self.roll.as_ref().is_some_and(|(_, roll)| roll.0.contains(id));
        let ends = self.given.extract_if(.., |id, _| !is_listed(id)).map(|(_, end)| end);
        self.recalled_at = ends.fold(self.recalled_at, Instant::max);
    }
}
