//! What a leader has told its recorders about the leases that they [may extend](weir_wire::recorder::Holder), and what they
//! have answered.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::SessionId;
use weir_core::compat::Added;
use weir_host::Instant;
use weir_wire::recorder::{Delegated, HolderRun, Orders, Recall, Roll};

use super::{Errand, Recording};

/// A change of recorders waits this long for gateways to hear of it, and for a quorum to take the new roll.
const SPARED_FOR: Duration = Duration::from_secs(1);
/// It waits for longer on a slow store. A leader that has lost its store has resigned by then.
const SPARED_AT_MOST: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
struct Answer {
    serial: u64,
    run: HolderRun,
    digest: Option<u64>,
    recalled_at: Instant,
}

#[derive(Default)]
pub(super) struct Delegation {
    /// Answers to earlier errands than this are from before the store was last validated.
    first_serial: u64,
    /// Every errand from this one on names the present roster.
    roster_serial: u64,
    /// Nothing is ordered until the sessions have been looked at.
    recall: Option<Recall>,
    /// The roll that the recorders are to have, with its digest. Without one they keep what they have.
    roll: Option<(Roll, u64)>,
    /// When the grace period ends, if there is one and recorders can be told of it.
    grace_ends: Added<12, Instant>,
    /// This rises whenever the orders change.
    edition: u64,
    answers: BTreeMap<String, Answer>,
    /// The sessions whose leases a quorum is ready to extend, as far as is known.
    covered: Roll,
    /// Since when the recorders may go on under the last roster. Gateways would otherwise have no lease if an outage began now.
    spares_since: Option<Instant>,
}

/// A roll that a recorder lacks. It is compared, to see that nothing has changed while the term was being confirmed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct DueRoll {
    run: HolderRun,
    edition: u64,
}

impl Recording {
    pub(super) fn forget_delegation(&mut self) {
        let (first_serial, edition) = (self.next_serial(), self.delegation.edition + 1);
        self.delegation =
            Delegation { first_serial, roster_serial: first_serial, edition, ..Delegation::default() };
    }

    pub(super) fn note_new_roster(&mut self) {
        self.delegation.roster_serial = self.next_serial();
        self.delegation.edition += 1;
    }

    /// Call this as the roster changes.
    pub(super) fn spare_former_roll(&mut self, now: Instant) {
        self.delegation.spares_since =
            (!self.is_stalled && !self.delegation.covered.0.is_empty()).then_some(now);
    }

    /// Has the former roll dropped, once it is of no more use. `is_known` says whether every gateway has heard of the roster.
    pub fn review_former_roll(
        &mut self,
        now: Instant,
        is_store_slow: bool,
        is_known: impl FnOnce(u64) -> bool,
    ) {
        let it = &mut self.delegation;
        let Some(since) = it.spares_since else { return };
        let is_replaced = !it.covered.0.is_empty() && is_known(it.roster_serial);
        let is_overdue = now - since >= if is_store_slow { SPARED_AT_MOST } else { SPARED_FOR };
        if is_replaced || is_overdue {
            (it.spares_since, it.edition) = (None, it.edition + 1);
        }
    }

    /// Returns a number that changes with the roster.
    pub fn roster_serial(&self) -> u64 {
        self.delegation.roster_serial
    }

    pub fn next_serial(&self) -> u64 {
        self.serial + 1
    }

    /// Whether a roll that was given now could name no session whose volumes a later leader would not know of.
    pub fn may_give_rolls(&self) -> bool {
        self.roster.is_some() && self.is_shipping() && self.lead.is_none()
    }

    pub fn delegate(
        &mut self,
        now: Instant,
        recall: Recall,
        roll: Option<Roll>,
        grace_ends: Added<12, Instant>,
    ) {
        let (Some(roster), it) = (&self.roster, &mut self.delegation) else { return };
        it.edition += u64::from(std::mem::replace(&mut it.grace_ends, grace_ends) != grace_ends);
        match &recall {
            Recall::Sessions(sessions) => sessions.iter().for_each(|id| _ = it.covered.0.remove(id)),
            Recall::All => it.covered = Roll::default(),
        }
        if it.recall.as_ref() != Some(&recall) || it.roll.as_ref().map(|(old, _)| old) != roll.as_ref() {
            let digest = roll.as_ref().map(Roll::digest);
            (it.recall, it.roll, it.edition) = (Some(recall), roll.zip(digest), it.edition + 1);
        }
        let digest_on = |name: &String| {
            let answer = it.answers.get(name).filter(|answer| answer.serial >= it.roster_serial)?;
            answer.digest.filter(|_| self.reports.is_in_touch(now, name))
        };
        match &it.roll {
            Some((roll, digest)) if roster.gives_lease(|name| digest_on(name) == Some(*digest)) => {
                if it.covered != *roll {
                    it.covered = roll.clone();
                }
            }
            _ if roster.gives_lease(|name| digest_on(name).is_some()) => {}
            _ => it.covered = Roll::default(),
        }
    }

    /// Returns a number that changes with the recorder's orders, if there are any.
    pub fn edition_of_orders(&self, name: &str) -> Option<u64> {
        let is_member =
            self.roster.iter().flat_map(|it| it.panels()).any(|it| it.members().any(|it| it == name));
        (is_member && self.is_validated() && self.delegation.recall.is_some())
            .then_some(self.delegation.edition)
    }

    pub fn roll_due_at(&self, name: &str) -> Option<DueRoll> {
        let ((_, digest), answer) = self.delegation.roll.as_ref().zip(self.delegation.answers.get(name))?;
        let lacks_it = answer.digest != Some(*digest) || answer.serial < self.delegation.roster_serial;
        let edition = self.edition_of_orders(name).filter(|_| lacks_it && self.may_give_rolls())?;
        Some(DueRoll { run: answer.run, edition })
    }

    /// The roll goes with them only if the term has been confirmed, and its changes saved, since it was `due`.
    pub fn orders_for(&self, now: Instant, name: &str, due: Option<DueRoll>) -> Option<Orders> {
        self.edition_of_orders(name)?;
        let due = due.filter(|&due| self.roll_due_at(name) == Some(due));
        let roll = due.zip(self.delegation.roll.as_ref()).map(|(due, (roll, _))| (due.run, roll.clone()));
        let recall = match self.delegation.recall.clone()? {
            Recall::Sessions(none) if none.is_empty() && self.delegation.spares_since.is_some() => {
                Recall::sparing_former_roll()
            }
            recall => recall,
        };
        let grace_left = self.delegation.grace_ends.map(|end| end - now);
        Some(Orders { roster: self.roster.clone()?, roll, recall, grace_left })
    }

    pub fn note_delegated(&mut self, now: Instant, name: &str, errand: Errand, answer: Delegated) {
        let Delegated { run, digest, recalled_within } = answer;
        if errand.serial >= self.delegation.first_serial {
            let answer = Answer { serial: errand.serial, run, digest, recalled_at: now + recalled_within };
            self.delegation.answers.insert(name.into(), answer);
        }
    }

    /// Whether the recorders can have given no lease that still runs to a session that all orders have recalled, from the
    /// errand with this serial on.
    pub fn has_recalled_since(&self, now: Instant, serial: u64) -> bool {
        let is_over = |answer: &Answer| answer.serial >= serial && now >= answer.recalled_at;
        let has_recalled = |name: &String| self.delegation.answers.get(name).is_some_and(is_over);
        self.is_validated() && self.roster.iter().all(|roster| roster.recalls_lease(has_recalled))
    }

    /// Whether no gateway can have a lease from the recorders under an earlier roster.
    pub(super) fn has_recalled_earlier_rosters(&self, now: Instant) -> bool {
        self.has_recalled_since(now, self.delegation.roster_serial)
    }

    pub fn would_extend(&self, session: SessionId) -> bool {
        self.delegation.covered.0.contains(&session)
    }
}
