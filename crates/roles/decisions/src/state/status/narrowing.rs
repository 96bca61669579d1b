//! What status says of the extents that have no failure domain to spare.

use weir_core::size::Size;
use weir_wire::{Warning, warning};

use crate::state::ControllerState;

impl ControllerState {
    pub(super) fn stranded_warning(&self) -> Option<Warning> {
        let stranded = || self.repairs.stranded(&self.space);
        let (count, domains) = (stranded().count(), self.space.domains());
        let copies_of = |&id| self.versions.policy_of(&self.volumes, &self.extents, id).copies();
        Some(match stranded().next().map(copies_of)? {
            copies if domains < copies.into() => warning!(
                NoRoomToRebuild,
                "{count} extents cannot be rebuilt, so no bound holds for them: {copies} copies need as many failure domains, \
                 and there are {domains}. Bring back a node, or add one."
            ),
            _ => warning!(
                NoRoomToRebuild,
                "{count} extents have no node with room to be rebuilt on, so no bound holds for them. \
                 Bring back a node, add one, or delete data."
            ),
        })
    }

    pub(super) fn narrowing_warning(&self) -> Option<Warning> {
        let wanted = self.repairs.wide.wanted(&self.extents, &self.space)?;
        let volumes = self.volumes_of(self.repairs.wide.ids());
        let cause = format!(
            "Extents of {volumes} need {} failure domains, one of them to rebuild on, and there are {}",
            self.space.map().widest() + 1,
            self.space.domains()
        );
        let warning = match self.space.keeps_room_to_narrow() {
            true => {
                warning!(
                    Narrowing,
                    "{cause}. They count as degraded until they have been rewritten with fewer pieces."
                )
            }
            false => warning!(
                NoRoomToNarrow,
                "{cause}. Rewriting them with fewer pieces takes {} more than is free. Bring back a node, add one, \
                 delete that much, or give volumes a narrower stripe with `weir volume policy`.",
                Size(self.space.bytes_lacking_to_narrow(&self.volumes, wanted, &[])?)
            ),
        };
        Some(warning.volumes(volumes.iter()))
    }
}
