//! What nodes have said about their copies. Only labels and promises that controllers have signed get here.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::{DiskId, Hearing, MetadataVersion, StoreId};
use weir_host::Instant;
use weir_wire::recorder::{Ballot, Label, Standing, UnsavedUses};

use super::{Errand, IN_TOUCH_FOR};
use crate::context::LONGEST_LEASE;
use crate::records::MAX_NODES;

/// A node that has stopped calling is no longer asked for its copy, unless it is a recorder.
const CALLER_COUNTS_FOR: Duration = Duration::from_secs(5);
/// A node that has failed to take a copy is not made a recorder for this long.
const PASSED_OVER_FOR: Duration = Duration::from_secs(5);
/// A node that is needed as a recorder has been tried again by then, even if its disk hangs.
const TRIED_AGAIN_WITHIN: Duration = Duration::from_secs(20);
/// A leader that has not called for this long has stopped giving leases, and no standby of its own has taken over.
const LED_FOR: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Report {
    /// The errand that `label` comes from. Answers may be noted out of order.
    serial: u64,
    label: Option<Label>,
    has_restarted: bool,
    has_been_frozen: bool,
    has_unwritten_note: bool,
    /// The last errand with a ballot that it has obeyed.
    obeyed: Option<Errand>,
    denies_lead: bool,
    led_until: Option<Instant>,
    uses: Option<UnsavedUses>,
}

/// Why a node's label cannot be verified.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unverified {
    OtherSecret,
    /// It was written before the cell had credentials, and any node could forge the like.
    Unsealed(MetadataVersion),
}

struct Caller {
    /// Its disks have been in a cell that had recorders, or was about to.
    may_have_copy: bool,
    /// The identity of its disks, if it lacks none of them.
    whole_disks: Option<DiskId>,
    address: String,
    called_at: Instant,
    has_been_asked: bool,
    /// When it first and last failed to take a copy, since it last took one.
    failures: Option<(Instant, Instant)>,
}

#[derive(Default)]
pub struct Reports {
    all: BTreeMap<String, Report>,
    /// The nodes that call this controller, whether or not it accepts them.
    callers: BTreeMap<String, Caller>,
    /// For each recorder, a revision that it is to reach, and when that was set.
    goals: BTreeMap<String, (u64, Instant)>,
    /// The labels whose copies have turned out to be something else.
    false_labels: BTreeMap<String, Label>,
    unverified: BTreeMap<String, Unverified>,
    outdated_serial: u64,
    highest_ballot: u64,
}

impl Reports {
    /// Returns whether the node is new.
    pub fn note_caller(
        &mut self,
        now: Instant,
        name: &str,
        address: &str,
        may_have_copy: bool,
        whole_disks: Option<DiskId>,
    ) -> bool {
        if let Some(caller) = self.callers.get_mut(name) {
            address.clone_into(&mut caller.address);
            (caller.called_at, caller.may_have_copy) = (now, may_have_copy);
            if std::mem::replace(&mut caller.whole_disks, whole_disks) != whole_disks {
                // That it has no copy was said of other disks.
                self.all.retain(|other, it| other != name || it.label.is_some() || it.obeyed.is_some());
            }
            return false;
        }
        let caller = Caller {
            may_have_copy,
            whole_disks,
            address: address.into(),
            called_at: now,
            has_been_asked: false,
            failures: None,
        };
        self.callers.len() < MAX_NODES && self.callers.insert(name.into(), caller).is_none()
    }

    pub fn callers(&self) -> impl Iterator<Item = &String> {
        self.callers.keys()
    }

    pub fn address_of(&self, name: &str) -> Option<&String> {
        self.callers.get(name).map(|caller| &caller.address)
    }

    /// Whether the node has shown a copy that can be used, or has said that it has none.
    pub fn has_shown_all(&self, name: &str) -> bool {
        let has_another = self.unverified.contains_key(name) || self.false_labels.contains_key(name);
        self.label_of(name).is_some() || self.has_answered(name) && !has_another
    }

    /// Whether the node calls, and may have a copy that it has not shown.
    pub fn may_hide_copy(&self, name: &str) -> bool {
        let hides = |it: &Caller| !it.has_been_asked || it.may_have_copy && !self.has_shown_all(name);
        self.callers.get(name).is_some_and(hides)
    }

    pub fn note_verification(&mut self, name: &str, failure: Option<Unverified>) {
        match failure {
            Some(why) => self.unverified.insert(name.into(), why),
            None => self.unverified.remove(name),
        };
    }

    pub fn unverified(&self) -> &BTreeMap<String, Unverified> {
        &self.unverified
    }

    pub fn could_record(&self, now: Instant, name: &str) -> bool {
        self.callers.get(name).is_some_and(|it| it.failures.is_none_or(|(_, at)| now - at > PASSED_OVER_FOR))
    }

    /// Drops what is known of the nodes that no longer call, or are no longer called.
    pub fn prune(&mut self, now: Instant, is_called: impl Fn(&String) -> bool) {
        self.callers.retain(|_, caller| now - caller.called_at < CALLER_COUNTS_FOR);
        self.all.retain(|name, _| is_called(name));
        self.goals.retain(|name, _| is_called(name));
        self.unverified.retain(|name, _| is_called(name));
    }

    pub(super) fn forget_up_to(&mut self, serial: u64) {
        (self.all, self.goals, self.outdated_serial) = (BTreeMap::new(), BTreeMap::new(), serial);
        self.callers.values_mut().for_each(|caller| caller.has_been_asked = false);
    }

    fn note_answer(&mut self, name: &str, errand: Errand, label: Option<Label>) -> Option<&mut Report> {
        (errand.serial > self.outdated_serial).then_some(())?;
        self.callers.get_mut(name).into_iter().for_each(|caller| caller.has_been_asked = true);
        let label = label.filter(|label| self.false_labels.get(name) != Some(label));
        let report = Some(self.all.entry(name.into()).or_default()).filter(|it| it.serial < errand.serial)?;
        (report.serial, report.label) = (errand.serial, label);
        report.obeyed = errand.ballot.and(Some(errand));
        Some(report)
    }

    pub fn note_standing(&mut self, now: Instant, name: &str, errand: Errand, standing: Standing) {
        standing.kept.promise.iter().for_each(|promise| self.note_ballot(promise.ballot));
        standing.kept.label.iter().for_each(|label| self.note_ballot(label.ballot));
        if let Some(report) = self.note_answer(name, errand, standing.kept.label) {
            let uses = standing.kept.promise.and_then(|it| it.unsaved_uses.get().cloned()?);
            report.uses = uses.map(|it| it.uses);
            report.has_restarted = standing.has_restarted;
            report.has_been_frozen = standing.has_been_frozen.get().is_some();
            report.has_unwritten_note = standing.has_unwritten_note.get().is_some();
            report.denies_lead |= errand.ballot.is_some() && standing.in_step_for >= LONGEST_LEASE;
            report.led_until = standing.leaderless_for.map(|it| now + LED_FOR.saturating_sub(it));
        }
    }

    pub fn note_shipped(&mut self, name: &str, errand: Errand, label: Label) {
        self.note_answer(name, errand, Some(label));
        if let Some((first, last)) = self.callers.get_mut(name).and_then(|it| it.failures.as_mut()) {
            *first = *last;
        }
    }

    pub fn note_ballot(&mut self, ballot: Ballot) {
        self.highest_ballot = self.highest_ballot.max(ballot.number);
    }

    /// A node that does not answer may have another disk by now. What it has promised or taken was true all the same.
    pub fn note_silence(&mut self, name: &str) {
        self.callers.get_mut(name).into_iter().for_each(|caller| caller.has_been_asked = true);
        if self.all.get(name).is_some_and(|report| report.obeyed.is_none()) {
            self.all.remove(name);
        }
    }

    pub fn note_failure_to_record(&mut self, now: Instant, name: &str) {
        let first = self.failing_since(now, name).unwrap_or(now);
        self.callers.get_mut(name).into_iter().for_each(|caller| caller.failures = Some((first, now)));
    }

    fn failing_since(&self, now: Instant, name: &str) -> Option<Instant> {
        let (first, last) = self.callers.get(name)?.failures?;
        (now - last < TRIED_AGAIN_WITHIN).then_some(first)
    }

    pub fn keeps_failing_to_record(&self, now: Instant, name: &str) -> bool {
        self.failing_since(now, name).is_some_and(|first| now - first > TRIED_AGAIN_WITHIN)
    }

    /// A node that has been away failed for that reason, and its seat may be needed at once.
    pub fn note_return(&mut self, name: &str) {
        self.callers.get_mut(name).into_iter().for_each(|caller| caller.failures = None);
    }

    pub fn note_false_label(&mut self, name: &str, label: Label) {
        self.all.remove(name);
        self.false_labels.insert(name.into(), label);
    }

    pub(super) fn note_lag(&mut self, now: Instant, name: &str, has: Option<u64>, saved: u64) {
        let goal = self.goals.entry(name.into()).or_insert((saved, now));
        if has >= Some(goal.0) {
            *goal = (saved, now);
        }
    }

    pub(super) fn lag_of(&self, now: Instant, name: &str) -> Duration {
        self.goals.get(name).map_or(Duration::ZERO, |&(_, set_at)| now - set_at)
    }

    pub(super) fn highest_ballot(&self) -> u64 {
        self.highest_ballot
    }

    pub fn has_answered(&self, name: &str) -> bool {
        self.all.contains_key(name)
    }

    pub fn label_of(&self, name: &str) -> Option<&Label> {
        self.all.get(name)?.label.as_ref()
    }

    pub fn uses_at(&self, name: &str) -> Option<&UnsavedUses> {
        self.all.get(name)?.uses.as_ref()
    }

    pub fn has_unwritten_notes(&self) -> bool {
        self.all.values().any(|report| report.has_unwritten_note)
    }

    /// Whether none of these has been running all along since its last leader, and one of them because it was frozen.
    pub fn have_all_been_away<'a>(&self, names: impl Iterator<Item = &'a String>) -> bool {
        let reports = Vec::from_iter(names.filter_map(|name| self.all.get(name)));
        reports.iter().any(|it| it.has_been_frozen)
            && reports.iter().all(|it| it.has_been_frozen || it.has_restarted)
    }

    pub fn labels(&self) -> impl Iterator<Item = (&String, &Label)> {
        self.all.iter().filter_map(|(name, report)| Some((name, report.label.as_ref()?)))
    }

    pub fn best(&self, store: StoreId) -> Option<(&String, &Label)> {
        self.labels().filter(|(_, label)| label.version.store == store).max_by_key(|(_, label)| label.rank())
    }

    /// Whether the node has said that it has no copy of this store, and runs on all of these `disks`. Any others may lie beneath
    /// a mount that is late.
    pub fn is_blank(&self, name: &str, store: StoreId, disks: DiskId) -> bool {
        self.has_shown_all(name)
            && self.label_of(name).is_none_or(|it| it.version.store != store)
            && self.callers.get(name).is_some_and(|it| it.whole_disks == Some(disks))
    }

    /// Returns what the node's copy counts for. With a ballot, it counts only if the node has promised that.
    pub fn hearing(&self, name: &str, store: StoreId, ballot: Option<Ballot>) -> Hearing {
        let counts = self.label_of(name).is_some_and(|label| label.version.store == store)
            && ballot.is_none_or(|ballot| self.has_promised(name, ballot));
        match self.all.get(name).filter(|_| counts) {
            None => Hearing::Nothing,
            Some(report) if report.has_restarted => Hearing::AfterRestart,
            Some(_) => Hearing::Certain,
        }
    }

    fn obeyed(&self, name: &str) -> Option<Errand> {
        self.all.get(name)?.obeyed
    }

    pub(super) fn has_promised(&self, name: &str, ballot: Ballot) -> bool {
        self.obeyed(name).is_some_and(|errand| errand.ballot == Some(ballot))
    }

    pub(super) fn has_heard_pace_since(&self, name: &str, serial: u64) -> bool {
        self.obeyed(name).is_some_and(|errand| errand.serial >= serial && errand.pace.is_some())
    }

    pub fn is_in_touch(&self, now: Instant, name: &str) -> bool {
        self.obeyed(name).is_some_and(|errand| now - errand.sent_at < IN_TOUCH_FOR)
    }

    pub(super) fn denies_lead(&self, name: &str) -> bool {
        self.all.get(name).is_some_and(|report| report.denies_lead)
    }

    /// Whether a leader with a validated store may still be calling the node.
    pub fn is_led(&self, now: Instant, name: &str) -> bool {
        self.all.get(name).and_then(|report| report.led_until).is_some_and(|until| now < until)
    }
}
