//! A cluster has the targets and remotes that any of its cells has. Movers carry them to a cell that has been added or replaced.

use std::collections::VecDeque;

use weir_commands::places::Places;
use weir_wire::AdminError;

use super::ControllerState;

const REMOVALS_REMEMBERED: usize = 128;

/// The names that have been removed in this term. A mover may have read one in a cell that the command had yet to reach.
#[derive(Default)]
pub(super) struct Removals(VecDeque<String>);

impl Removals {
    pub(super) fn note(&mut self, name: &str) {
        self.0.push_front(name.into());
        self.0.truncate(REMOVALS_REMEMBERED);
    }
}

impl ControllerState {
    pub fn places(&self) -> Result<Places, AdminError> {
        self.gate_of_moves()?;
        Ok(Places {
            targets: self.shipping.targets.values().map(|it| it.1.clone()).collect(),
            remotes: self.shipping.remotes.values().map(|it| it.1.clone()).collect(),
        })
    }

    pub fn take_places(&mut self, offered: Places) -> Result<(), AdminError> {
        let Places { mut targets, mut remotes } = offered.beyond(&self.places()?);
        targets.retain(|it| !self.shipping.removed_targets.0.contains(&it.name));
        remotes.retain(|it| !self.shipping.removed_remotes.0.contains(&it.name));
        targets.into_iter().try_for_each(|it| self.add_target_known_as(it.identity, it))?;
        remotes.into_iter().try_for_each(|it| self.add_remote(it))
    }
}
