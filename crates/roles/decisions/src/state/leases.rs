//! Keeps the [recorders' rolls](weir_wire::recorder::Holder) in step with the sessions.

use weir_core::compat::Added;
use weir_core::{PieceId, Roster};
use weir_wire::recorder::Recall;

use super::ControllerState;

impl ControllerState {
    /// Whether the recorders' rolls may be of a history that has been exposed as false. If a copy has what the store lacks, they
    /// are of the true one, and reads go on during the recovery.
    pub fn must_recall_all(&self) -> bool {
        let (store, reports) = (self.cx.metadata_version.store, &self.recording().reports);
        let agree =
            |roster: &Roster<String>| roster.has_heard_enough(|name| reports.hearing(name, store, None));
        self.cell.objectors().next().is_some()
            && self.better_copy().is_none()
            && self
                .recording()
                .roster()
                .is_some_and(|roster| self.nodes.has_validated_store() || agree(roster))
    }

    pub(super) fn review_leases(&mut self) {
        if !self.nodes.has_recorders() || !self.is_validated() {
            return;
        }
        let is_in_grace = self.nodes.may_lack_a_lease();
        // A restored store has forgotten sessions, and cannot name them.
        let must_recall_all = is_in_grace && self.cell.kept_below() > PieceId(0);
        let grace_ends = self.nodes.end_of_grace_period();
        let grace_ends = grace_ends.map(|end| Added::if_switched_on(self.cell.cluster_version(), end));
        let may_give_roll = self.has_had_volumes()
            && !must_recall_all
            && grace_ends.is_none_or(|told| told.get().is_some())
            && self.recording().may_give_rolls();
        self.sessions.review_stranded(&mut self.cx, &self.nodes.recording);
        let recalled = self.sessions.review_recalls(&mut self.cx, &self.nodes.recording);
        let roll = if may_give_roll { self.sessions.call_the_roll() } else { None };
        let recall = if must_recall_all { Recall::All } else { Recall::Sessions(recalled) };
        self.nodes.recording.delegate(self.cx.now, recall, roll, grace_ends.unwrap_or_default());
        let (now, sessions) = (self.cx.now, &self.sessions);
        let is_store_slow =
            sessions.values().any(|it| it.steady_for(now).is_some()) && self.credits.is_store_slow(now);
        self.nodes
            .recording
            .review_former_roll(now, is_store_slow, |serial| sessions.have_all_heard_of_roster(now, serial));
    }
}
