//! What waits for the recorders, and what would end the wait.

use weir_wire::{Warning, WarningCode, warning};

use super::warnings::list;
use crate::state::ControllerState;

impl ControllerState {
    pub(super) fn store_warnings(&self) -> Vec<Warning> {
        let mut warnings = Vec::from_iter(self.recorder_warning());
        if self.speaks_for_cell() && !self.knows_all_names() {
            warnings.push(warning!(
                CellNotBegun,
                "This cell is new, or its metadata store has been erased. It lists, finds and takes no volume until it \
                 knows which. Start all its nodes. If it is new, then run `weir metadata begin`."
            ));
        }
        warnings.extend(self.failing_recorders_warning());
        warnings.extend(self.explain_unverified_copies(&[]).map(|why| {
            warning!(
                StoreUnvalidated,
                "The metadata store cannot be compared with the nodes' copies, since {why}."
            )
        }));
        if self.check_store().is_err()
            && self.cell.recovery().is_none()
            && self.nodes.has_validated_store()
            && self.volumes.heads() > 0
        {
            warnings.push(warning!(
                StoreMustBeKept,
                "This store had been validated before that, and may hold the only record of newer writes. \
                 Keep it, and read docs/design/metadata-store.md before you put in another."
            ));
        }
        warnings
    }

    fn recorder_warning(&self) -> Option<Warning> {
        // Nodes that refuse the store are unheard too, and must not be forgotten for that.
        self.check_store().ok()?;
        if self.is_validated() { self.stall_warning() } else { self.canvass_warning() }
    }

    fn failing_recorders_warning(&self) -> Option<Warning> {
        let up = self.nodes.iter().filter(|(_, node)| node.is_up()).map(|(_, node)| node.name());
        let failing =
            list(up.filter(|name| self.recording().reports.keeps_failing_to_record(self.cx.now, name)));
        let warning = warning!(
            NodesNotRecording,
            "The metadata cannot be copied to {failing}, so fewer failures than usual can stop all writes. \
             The controller's log says why. Mend the disks or the network there, or add a node."
        );
        (!failing.is_empty()).then(|| warning.nodes(failing.iter()))
    }

    fn stall_warning(&self) -> Option<Warning> {
        let (now, recording) = (self.cx.now, self.recording());
        if recording.roster().is_none() {
            let warning = warning!(
                ChangesUnsaved,
                "No command is confirmed, since no node has taken a copy of the metadata yet. The controller's log says why, if this lasts."
            );
            return self.has_nodes().then_some(warning);
        }
        (recording.is_stalled() || !self.nodes.has_quorum_at_hand(now)).then_some(())?;
        let is_away = |name: &str| !self.nodes.is_named_and(name, |node| node.answers(now));
        let lags = |name: &str| match recording.ships_to(now, name) {
            Some(_) => !recording.keeps_up(now, name),
            None => !recording.reports.is_in_touch(now, name),
        };
        let members = recording.members().into_iter().map(String::as_str);
        let missing = list(members.filter(|name| is_away(name) || lags(name)));
        let warning = warning!(
            ChangesUnsaved,
            "Too few nodes can save a change to the metadata, so no command is confirmed, and writes wait. \
             Bring back some of {missing}, or forget those that are gone for good."
        );
        (!missing.is_empty()).then(|| warning.nodes(missing.iter()))
    }

    fn canvass_warning(&self) -> Option<Warning> {
        let unheard = Some(self.unheard_recorders()).filter(|unheard| !unheard.is_empty())?;
        let reports = &self.recording().reports;
        let (blank, silent): (Vec<&str>, Vec<&str>) = unheard
            .iter()
            .map(String::as_str)
            .filter(|&name| !reports.unverified().contains_key(name))
            .partition(|name| self.nodes.has_recorders() && reports.has_answered(name));
        let mut text = String::from(
            "No volume is served and no command is taken until more nodes have confirmed that the metadata store is current.",
        );
        if !silent.is_empty() {
            text += &format!(
                " Start {}, or let them reach the controller. Forget those that are gone for good.",
                list(silent.into_iter())
            );
        }
        if !blank.is_empty() {
            text += &format!(
                " Only the former disks of {} could tell. Bring them back. If they are gone, and you know that the store has \
                 not gone back, run `weir metadata dismiss` for each such node.",
                list(blank.into_iter())
            );
        }
        Some(Warning::new(WarningCode::StoreUnvalidated, text).nodes(unheard.iter().map(String::as_str)))
    }
}
