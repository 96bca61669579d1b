//! Short ways for tests to call one part of the state, where the server has no need to.

use weir_core::{SessionId, VolumeId};
use weir_wire::control::Garbage;

use crate::state::ControllerState;

impl ControllerState {
    pub fn has_heard_enough_nodes(&self, copies: u8) -> bool {
        self.nodes.has_heard_enough_nodes(copies)
    }

    pub fn owner_of(&self, volume: VolumeId) -> Option<SessionId> {
        self.volumes.owner_of(&self.sessions, volume)
    }

    pub fn set_garbage(&mut self, id: VolumeId, garbage: Garbage) {
        self.volumes.set_garbage(id, garbage)
    }
}
