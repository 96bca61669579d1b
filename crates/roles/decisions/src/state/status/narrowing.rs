//! What status says of the extents that have no failure domain to spare.

use weir_core::size::Size;
use weir_wire::{Warning, warning};

use crate::state::ControllerState;

impl ControllerState {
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
