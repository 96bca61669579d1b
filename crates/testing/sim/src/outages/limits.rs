//! The cases in which a request may wait for a controller. `docs/design/control-plane.md` or the known issues state each.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use weir_host::{Host, Instant};

use super::clients::{Connected, Request};
use crate::Volume;

/// A successor leads, and has validated its store, this long after a leader has died.
const FAILOVER: Duration = Duration::from_secs(6);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Limit {
    /// The connection has not written since it or another was opened, and may have no permit in the volume's present epoch.
    WriteMustClaim,
    /// It cannot be revised, since it has been used or a drain has taken its room.
    CreditIsBeingReplaced,
    /// This gateway may have owned no volume until just now.
    FirstCreditIsDue(usize),
    /// It is on its way between two threads of its owner.
    VolumeIsMoving,
    /// The client has had no answer since this volume may have changed hands, and its gateway has not asked yet.
    OwnerIsUnknown(String),
}

impl Limit {
    /// An outage that begins later than this after the cause is not covered.
    fn window(&self) -> Duration {
        Duration::from_secs(match self {
            Self::WriteMustClaim | Self::VolumeIsMoving => 0,
            Self::CreditIsBeingReplaced | Self::FirstCreditIsDue(_) => 4,
            Self::OwnerIsUnknown(_) => 18,
        })
    }
}

pub(super) struct Limits {
    host: Host,
    /// When each had its last cause, and when its window ends.
    windows: BTreeMap<Limit, (Instant, Instant)>,
    /// When the last connection to each volume was opened.
    openings: BTreeMap<String, Instant>,
    /// These volumes may have been handed over for a new policy.
    converted: BTreeSet<String>,
    /// Whether gateways move volumes between their threads.
    has_moves: bool,
}

impl Limits {
    pub fn new(host: Host, has_moves: bool) -> Self {
        Self {
            host,
            windows: BTreeMap::new(),
            openings: BTreeMap::new(),
            converted: BTreeSet::new(),
            has_moves,
        }
    }

    pub fn note(&mut self, limit: Limit) {
        let (now, window) = (self.host.now(), limit.window());
        let (cause, end) = self.windows.entry(limit).or_default();
        (*cause, *end) = (now, (now + window).max(*end));
    }

    pub fn note_connection(&mut self, volume: &Volume) {
        self.openings.insert(volume.name.clone(), self.host.now());
        self.note_new_owner(volume);
    }

    pub fn note_new_policy(&mut self, volume: &Volume) {
        self.converted.insert(volume.name.clone());
    }

    pub fn note_new_owner(&mut self, volume: &Volume) {
        self.note(Limit::OwnerIsUnknown(volume.name.clone()));
    }

    /// Gateways use their credit until the term has begun, and a credit that has been used is replaced.
    pub fn note_new_term(&mut self) {
        self.note(Limit::CreditIsBeingReplaced);
        let now = self.host.now();
        self.windows.values_mut().filter(|(_, end)| *end > now).for_each(|(_, end)| *end += FAILOVER);
    }

    /// No controller has led for the last `time`, which therefore does not count.
    pub fn prolong(&mut self, time: Duration) {
        self.windows.values_mut().for_each(|(_, end)| *end += time);
    }

    /// Returns why such requests may wait throughout an outage that begins now.
    pub fn covering(&self, client: &Connected, request: Request) -> Option<Limit> {
        let is_write = request == Request::Write;
        let (name, last_answered) = (&client.volume().name, client.last_answered(request));
        let may_lack_permit = last_answered.is_none() || self.has_moves || self.converted.contains(name);
        if is_write && may_lack_permit && last_answered <= self.openings.get(name).copied() {
            return Some(Limit::WriteMustClaim);
        }
        let applies = |limit: &Limit, cause| match limit {
            Limit::WriteMustClaim | Limit::CreditIsBeingReplaced => is_write,
            Limit::FirstCreditIsDue(gateway) => is_write && *gateway == client.gateway(),
            Limit::VolumeIsMoving => true,
            Limit::OwnerIsUnknown(name) => {
                *name == client.volume().name && client.last_answered(request) <= Some(cause)
            }
        };
        let mut open = self.windows.iter().filter(|(_, (_, end))| *end > self.host.now());
        open.find(|(limit, (cause, _))| applies(limit, *cause)).map(|(limit, _)| limit.clone())
    }
}
