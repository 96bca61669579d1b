//! What waits for the nodes' word on the metadata store, and what would end the wait.

use super::warnings::{either, list};
use crate::membership::Node;
use crate::state::ControllerState;
use weir_wire::{Warning, WarningCode, warning};

impl ControllerState {
    pub(super) fn witness_warnings(&self) -> Vec<Warning> {
        let mut warnings: Vec<Warning> = match self.nodes.has_recorders() {
            true => self.recorder_warning(),
            false => self.validation_warning(),
        }
        .into_iter()
        .collect();
        if self.speaks_for_cell() && !self.knows_all_names() {
            warnings.push(warning!(
                CellNotBegun,
                "This cell is new, or its metadata store has been erased. It lists and finds no volume until it knows \
                 which. Start all its nodes. If it is new, then run `weir metadata begin`."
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
        if self.nodes.has_recorders() {
            return warnings;
        }
        let missing = list(self.nodes.missing_witnesses(self.cx.now).map(Node::name));
        if !missing.is_empty() && self.is_validated() {
            let do_writes_wait = !self.may_open_extents() || self.nodes.do_writes_wait_for_saves();
            let unused = if do_writes_wait { ", and writes wait" } else { "" };
            warnings.push(
                warning!(
                    ChangesUnsaved,
                    "Too few nodes can save a change to the metadata, so no command is confirmed{unused}. \
                 Bring back some of {missing}, or forget those that are gone for good."
                )
                .nodes(missing.iter()),
            );
        }
        let lacking = list(self.nodes.witnesses_that_writes_lack(self.cx.now).map(Node::name));
        if missing.is_empty() && !lacking.is_empty() && self.is_validated() {
            warnings.push(warning!(WritesAwaitWitnesses, "Too few nodes can save a new extent or writer, so writes wait. Bring back some of {lacking}, \
                 or forget those that are gone for good."
            ).nodes(lacking.iter()));
        }
        warnings
    }

    fn validation_warning(&self) -> Option<Warning> {
        // Nodes that refuse the store are unheard too, and must not be forgotten for that.
        if self.cell.objectors().next().is_some() {
            return None;
        }
        if !self.is_validated() && self.predates_copies() {
            let unheard = Some(self.unheard_recorders()).filter(|names| !names.is_empty())?;
            let names = list(unheard.iter().map(String::as_str));
            let warning = warning!(
                StoreUnvalidated,
                "The metadata store is from before the upgrade was finished, so no volume is served and no command is \
                 taken until the nodes have shown their copies of it. Start {names}, and let the controller reach them. \
                 Name any that are gone for good in `weir metadata recover --without`."
            );
            return Some(warning.nodes(names.iter()));
        }
        let waiting =
            self.volumes.copies_in_use().filter(|&copies| !self.nodes.has_heard_enough_nodes(copies));
        let what = match self.is_validated() {
            true => format!(
                "No volume with {} copies can be attached, or served again after a lapsed lease,",
                either(waiting)?
            ),
            false if self.nodes.unheard_nodes().next().is_none() => return None,
            false => "No volume is served and no command is taken".into(),
        };
        let mut warning =
            format!("{what} until more nodes have confirmed that the metadata store is current.");
        let (emptied, silent): (Vec<_>, Vec<_>) =
            self.nodes.unheard_nodes().partition(|node| node.has_returned_empty());
        if !silent.is_empty() {
            warning += &format!(
                " Start {}, or let them reach the controller. Forget those that are gone for good.",
                list(silent.into_iter().map(Node::name))
            );
        }
        let (flashless, emptied): (Vec<_>, Vec<_>) =
            emptied.into_iter().partition(|node| node.has_returned_without_flash());
        if !flashless.is_empty() {
            warning += &format!(
                " Only the missing flash of {} could tell. Bring it back, or give it up with `weir disk remove`.",
                list(flashless.into_iter().map(Node::name))
            );
        }
        if !emptied.is_empty() {
            warning += &format!(
                " Only the former disks of {} could tell. Mount them. If they are gone, forget such a node, erase it and start it again.",
                list(emptied.into_iter().map(Node::name))
            );
        }
        Some(
            Warning::new(WarningCode::StoreUnvalidated, warning)
                .nodes(self.nodes.unheard_nodes().map(Node::name)),
        )
    }
}
