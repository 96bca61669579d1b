//! Keeps the [recorders' rolls](weir_wire::recorder::Holder) in step with the sessions.

use weir_core::PieceId;
use weir_wire::recorder::Recall;

use super::ControllerState;

impl ControllerState {
    pub(super) fn review_leases(&mut self) {
        if !self.nodes.has_recorders() || !self.is_validated() {
            return;
        }
        let is_in_grace = self.nodes.may_lack_a_lease();
        let may_give_roll = self.has_had_volumes() && !is_in_grace && self.recording().may_give_rolls();
        let recalled = self.sessions.review_recalls(&mut self.cx, &self.nodes.recording);
        let roll = if may_give_roll { self.sessions.call_the_roll() } else { None };
        // A restored store has forgotten sessions, and cannot name them.
        let is_restored = self.cell.kept_below() > PieceId(0);
        let recall = if is_restored && is_in_grace { Recall::All } else { Recall::Sessions(recalled) };
        self.nodes.recording.delegate(self.cx.now, recall, roll);
    }
}
