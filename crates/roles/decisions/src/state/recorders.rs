//! Keeps the recorders' part in step with the nodes and the cell: whom to call, when the store is validated, and who records.

use std::collections::BTreeSet;
use std::slice::from_ref;
use std::time::Duration;

use weir_core::compat::Gate;
use weir_core::{AfterBlackout, NodeId, Panel};
use weir_wire::control::{Heartbeat, NodeProfile};
use weir_wire::recorder::{Ballot, Delegated, Label, Standing};
use weir_wire::types::disk::DiskReport;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::context::SaveTicket;
use crate::membership::MAX_TEXT_BYTES;
use crate::recording::{
    Candidate, Errand, Fitness, Recording, Unverified, choose_panel, reopen_cramped_seats,
};

const FIRST_ANSWERS_WITHIN: Duration = Duration::from_millis(500);

/// How a call to a recorder has ended.
pub enum RecorderEvent {
    Answered(Errand, Standing),
    Shipped(Errand, Label),
    Delegated(Errand, Delegated),
    Outvoted(Errand, Ballot),
    /// Its label has been checked, if it has one.
    Verified(Option<Unverified>),
    Silent,
    FailedToRecord,
    GaveFalseCopy(Label),
}

impl ControllerState {
    pub fn recording(&self) -> &Recording {
        &self.nodes.recording
    }

    pub fn note_caller(&mut self, beat: &Heartbeat) {
        let NodeProfile { name, address, .. } = &beat.profile;
        if name.len().max(address.len()) <= MAX_TEXT_BYTES {
            // A store that has had volumes takes no other store's copy.
            let counts = |store| store == self.cx.metadata_version.store || self.cell.has_never_had_volumes();
            let may_have_copy = beat.disks.cluster_version.get().is_some()
                && beat.seen.is_some_and(|seen| counts(seen.store));
            let whole_disks = Some(beat.disk).filter(|_| !beat.disks.each.iter().any(DiskReport::is_lacked));
            let reports = &mut self.nodes.recording.reports;
            let is_new = reports.note_caller(self.cx.now, name, address, may_have_copy, whole_disks);
            self.cx.wake_if(is_new);
        }
    }

    /// Returns the nodes to call about their copies. A store that is not validated may not know who the recorders are.
    pub fn nodes_to_canvass(&self) -> BTreeSet<&String> {
        let callers = (!self.is_validated()).then(|| self.recording().reports.callers());
        let all = self.recording().recipients().chain(callers.into_iter().flatten());
        all.filter(|name| self.is_validated() || !self.left_out().contains(name)).collect()
    }

    /// A caller that is refused must not draw the calls away from the node whose name it has.
    pub fn address_of_recorder(&self, name: &str) -> Option<&String> {
        let node = self.nodes.named(name).ok().map(|id| &self.nodes[id]);
        let told = self.recording().reports.address_of(name);
        told.filter(|_| node.is_none_or(|node| !node.answers(self.cx.now)))
            .or(node.map(|node| &node.record.profile.address))
    }

    pub fn errand_to(&mut self, name: &str) -> Errand {
        self.nodes.recording.errand_to(&self.cx, name)
    }

    pub fn note_recorder(&mut self, name: &str, event: RecorderEvent) {
        let (now, reports) = (self.cx.now, &mut self.nodes.recording.reports);
        match event {
            RecorderEvent::Answered(errand, standing) => reports.note_standing(now, name, errand, standing),
            RecorderEvent::Shipped(errand, label) => reports.note_shipped(name, errand, label),
            RecorderEvent::Delegated(errand, answer) => {
                self.nodes.recording.note_delegated(now, name, errand, answer);
                self.review_leases();
            }
            RecorderEvent::Verified(failure) => return reports.note_verification(name, failure),
            RecorderEvent::Silent => reports.note_silence(name),
            RecorderEvent::FailedToRecord => reports.note_failure_to_record(now, name),
            RecorderEvent::GaveFalseCopy(label) => reports.note_false_label(name, label),
            RecorderEvent::Outvoted(errand, ballot) => {
                reports.note_ballot(ballot);
                if errand.ballot == self.recording().news_for(name).0 {
                    self.restart_grace_period();
                }
            }
        }
        self.review_validation();
    }

    /// Returns a ticket that has been taken since this was last called, and that recorders must save.
    pub fn take_new_ticket(&mut self) -> Option<SaveTicket> {
        self.nodes.take_new_ticket()
    }

    pub fn note_ticket_saved(&mut self, ticket: SaveTicket) {
        self.nodes.note_saved(&mut self.cx, ticket);
        self.change_roster();
    }

    pub(super) fn review_recorders(&mut self) {
        // Each promise up to a quorum is examined, in case the disk of an earlier one goes back.
        if !self.is_validated() || !self.recording().is_shipping() {
            self.review_need_of_recovery();
        }
        self.raise_objections_of_controllers();
        if self.check_store().is_err() {
            // Whoever objects may have a better copy, which must not be written over.
            if self.recording().has_ballot() {
                self.nodes.await_validation();
            }
            return;
        }
        let must_wait =
            || self.unconvinced_founders().next().is_some() || self.may_have_heard_only_forgotten_recorders();
        if !self.recording().has_ballot() && must_wait() {
            return;
        }
        let awaited = self.roll_of_store().filter(|_| !self.recording().is_validated());
        let absences = awaited.map(|roll| self.absences(&roll, self.excused_nodes())).unwrap_or_default();
        if self.volumes.heads() == 0 && self.nodes.iter().all(|(_, node)| node.record.forgotten) {
            self.nodes.recording.save_without_recorders(&self.cx);
        }
        self.nodes.recording.advance(&self.cx, &absences);
        self.nodes.review_grace_period(&mut self.cx, &self.cell);
        self.change_roster();
    }

    /// Returns the founders that have not accepted this term on their own disks, or may have a copy that they have not shown.
    /// Release 0.3 confirmed changes before a cell had recorders, and only the versions in heartbeats tell of those.
    pub(super) fn unconvinced_founders(&self) -> impl Iterator<Item = &String> {
        self.recording().founders().iter().filter(|name| {
            self.may_hide_copy_that_counts(name)
                || !self.nodes.is_named_and(name, |it| it.has_acknowledged_term)
        })
    }

    /// Forgetting recorders lets fewer than a quorum save changes. If the forgotten ones are started again, they agree with a
    /// store from before that. So the others get a moment to answer. And they are waited for if they could have all copies of
    /// a write, to any volume or with `go-on` to every one, or if all that are heard have been frozen. None is if a leader
    /// has only just been calling those that are heard. After a blackout the standbys get a
    /// moment too. They may remember what only a silent recorder has, whose copy a ballot would outrank.
    fn may_have_heard_only_forgotten_recorders(&self) -> bool {
        let (Some(roster), reports) = (self.recording().roster(), &self.recording().reports) else {
            return false;
        };
        let unheard = self.unheard_recorders();
        let is_heard = |name: &String| !unheard.contains(name);
        let copies = match self.cx.config.after_blackout {
            AfterBlackout::Wait => self.volumes.copies_in_use().min(),
            AfterBlackout::GoOn => self.volumes.copies_in_use().max(),
        };
        let may_have_a_copy = |name: &String| {
            !reports.has_answered(name)
                && !self.nodes.is_named_and(name, |it| it.runs_without_its_disks(self.cx.now))
        };
        let may_know_more = copies.is_some_and(|copies| {
            // Only a recorder that is unheard can have made others recorders unknown to the rest.
            !unheard.is_empty() && self.nodes.count_unheard_domains(&unheard) >= copies.into()
                || !self.have_all_nodes_called() && unheard.iter().any(may_have_a_copy)
        });
        let may_know_more = may_know_more
            || !unheard.is_empty()
                && self.cx.config.after_blackout == AfterBlackout::Wait
                && reports.have_all_been_away(roster.members().into_iter().filter(|name| is_heard(name)));
        !roster.is_saved(is_heard) && self.cx.now - self.began < FIRST_ANSWERS_WITHIN
            || may_know_more
                && !roster
                    .members()
                    .into_iter()
                    .any(|name| is_heard(name) && reports.is_led(self.cx.now, name))
    }

    /// Whether the term takes no ballot until more recorders answer, even if the roster's rule is met.
    pub(super) fn awaits_more_recorders(&self) -> bool {
        !self.recording().has_ballot()
            && self.cx.now - self.began >= FIRST_ANSWERS_WITHIN
            && self.may_have_heard_only_forgotten_recorders()
    }

    pub fn departing_recorders(&self) -> Vec<String> {
        let Some(best) = self.best_panel() else { return Vec::new() };
        let present = self.recording().panels().flat_map(Panel::members);
        present.filter(|&name| best.members().all(|member| member != name)).cloned().collect()
    }

    pub fn watch_recorders(&mut self) {
        let called = BTreeSet::from_iter(self.nodes_to_canvass().into_iter().cloned());
        self.nodes.recording.reports.prune(self.cx.now, |name| called.contains(name));
        if self.is_validated() {
            self.nodes.recording.watch_recorders(self.cx.now);
            let panel = self.best_panel();
            self.nodes.recording.want(panel.clone());
            self.change_roster();
            self.settle_node_states(panel.as_ref());
            self.cx.wake_if(self.nodes.recording.is_changing());
        }
    }

    pub(super) fn best_panel(&self) -> Option<Panel<String>> {
        let (now, recording, members) = (self.cx.now, self.recording(), self.recording().members());
        let candidates = self.nodes.iter().filter_map(|(_, node)| {
            let NodeProfile { name, labels, flash_bytes, .. } = &node.record.profile;
            let is_in_service = node.is_in_service() && !node.record.draining;
            let is_at_hand = node.is_up() && node.answers(now) && recording.reports.could_record(now, name);
            let fitness = match members.contains(name) {
                true if !is_in_service => Fitness::OutOfService,
                true if recording.is_due_for_replacement(now, name) => Fitness::Lagging,
                true => Fitness::Serving,
                false if is_in_service && is_at_hand => Fitness::Available,
                false => return None,
            };
            Some(Candidate { name, domain: &node.domain, labels, fitness, flash_bytes: *flash_bytes })
        });
        let mut candidates = Vec::from_iter(candidates);
        if self.cell.has_never_had_volumes() || self.cramped_copy().is_some() {
            reopen_cramped_seats(&mut candidates);
        }
        choose_panel(&candidates)
    }

    /// Whether a new cell is still making recorders of the nodes that have just joined. Its first volume waits for that.
    pub(super) fn is_choosing_first_recorders(&self) -> bool {
        let members = self.recording().roster().map_or(0, |roster| roster.present.members().count());
        self.cell.has_never_had_volumes()
            && self.best_panel().is_some_and(|panel| panel.members().count() > members)
    }

    /// Each step waits until the last is saved. Nothing can be before the first.
    fn change_roster(&mut self) {
        if !self.is_validated() {
            return;
        }
        let last = self.roster_ticket.unwrap_or_else(|| self.ask_to_save());
        let is_settled =
            !self.nodes.has_recorders() || self.nodes.is_saved(last) && self.nodes.is_term_saved();
        let has_had_volumes = self.has_had_volumes();
        let has_changed = is_settled && self.nodes.recording.change_roster(&mut self.cx, has_had_volumes);
        self.roster_ticket = Some(if has_changed { self.ask_to_save() } else { last });
    }

    /// Whether the store waits for a recorder that answers, and has no copy.
    pub(super) fn awaits_lost_copy_on(&self, id: NodeId) -> bool {
        let name = &self.nodes[id].record.profile.name;
        !self.is_validated()
            && self.nodes.has_recorders()
            && self.recording().reports.has_answered(name)
            && self.unheard_recorders().contains(name)
    }

    /// Whether the store waits for a recorder that does not even call. One whose objection has been dismissed still counts.
    fn awaits_silent_recorder(&self, id: NodeId) -> bool {
        let name = &self.nodes[id].record.profile.name;
        !self.is_validated()
            && self.nodes.has_recorders()
            && self.have_all_nodes_called()
            && self.recording().reports.address_of(name).is_none()
            && !self.cell.is_dismissed(name)
            && self.unheard_recorders().contains(name)
    }

    /// Returns those of these recorders that must be forgotten before all can be given up. A silent one may be running, and
    /// extending leases by the roll that it has.
    pub(super) fn recorders_that_may_extend_leases<'a>(&self, names: &'a [String]) -> Vec<&'a String> {
        let Some(mut roster) = self.recording().roster().cloned() else { return Vec::new() };
        let may_run = |name: &String| match self.nodes.named(name) {
            Ok(id) => !self.nodes[id].record.forgotten && !self.awaits_lost_copy_on(id),
            Err(_) => false,
        };
        let running = Vec::from_iter(names.iter().filter(|name| roster.give_up(name) && may_run(name)));
        if roster.recalls_every_lease() { Vec::new() } else { running }
    }

    fn check_leases_can_be_recalled_without(&self, names: &[String]) -> Result<(), AdminError> {
        match self.recorders_that_may_extend_leases(names).pop() {
            None => Ok(()),
            Some(name) => Err(refusal!(
                NodeDown,
                "{name} and the other recorders that are given up are a quorum, which could still let a gateway serve older \
                 bytes: bring {name} back, or stop it for good and run `weir node forget {name}`"
            )
            .node(name)),
        }
    }

    /// Gives up the copies of all these nodes, or of none. A command that is repeated would take a part for the whole.
    pub(super) fn give_up_copies(&mut self, names: &[String]) -> Result<(), AdminError> {
        self.check_leases_can_be_recalled_without(names)?;
        names.iter().for_each(|name| self.nodes.recording.give_up(&mut self.cx, name));
        Ok(())
    }

    pub(super) fn may_dismiss_silent_recorder(&self, id: NodeId) -> bool {
        let name = &self.nodes[id].record.profile.name;
        self.awaits_silent_recorder(id) && self.check_leases_can_be_recalled_without(from_ref(name)).is_ok()
    }

    /// Takes an operator's word that the store lacks nothing which the node's copy had, and returns whether it was needed.
    /// New disks alone are no such word, since they say nothing of the store.
    pub(super) fn dismiss_lost_copy(&mut self, name: &str) -> Result<bool, AdminError> {
        let is_awaited = |&id: &NodeId| self.awaits_lost_copy_on(id) || self.awaits_silent_recorder(id);
        let id = self.nodes.named(name).ok().filter(is_awaited).filter(|_| self.check_store().is_ok());
        if id.is_some() {
            self.give_up_copies(&[name.into()])?;
        }
        Ok(id.is_some())
    }

    pub(super) fn give_up_copy_on(&mut self, id: NodeId) {
        let name = self.nodes[id].name().to_owned();
        let may_strand = self.recording().members().contains(&name)
            && self.cx.config.after_blackout == AfterBlackout::Wait;
        self.nodes.recording.give_up(&mut self.cx, &name);
        let roster = self.nodes.recording.roster().filter(|_| may_strand);
        if let Some((roster, gate)) = roster.zip(Gate::open(self.cell.cluster_version()).ok()) {
            self.sessions.note_given_up_recorders(&mut self.cx, gate, roster);
        }
    }
}
