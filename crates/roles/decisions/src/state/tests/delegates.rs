//! Short ways for tests to call one part of the state, where the server has no need to.

use weir_core::{SessionId, VolumeId};
use weir_wire::control::Garbage;

use crate::state::ControllerState;

impl ControllerState {
    pub fn owner_of(&self, volume: VolumeId) -> Option<SessionId> {
        self.volumes.owner_of(&self.sessions, volume)
    }

    pub fn set_garbage(&mut self, id: VolumeId, garbage: Garbage) {
        self.volumes.set_garbage(id, garbage)
    }
}
