//! Telling the gateways that read an extent where it has moved.

use std::collections::BTreeSet;

use weir_core::{ExtentId, SessionId, VolumeId};
use weir_wire::control::Notification;

use super::Versions;
use crate::state::ControllerState;

impl Versions {
    /// Call this at every grant, which is the only way for a session to become a reader.
    pub fn forget_readers(&mut self) {
        self.readers.clear();
    }
}

impl ControllerState {
    /// Tells each gateway once, however many clones it serves. Returns the sessions that were told.
    pub fn tell_readers_of_move(&mut self, id: ExtentId) -> Vec<SessionId> {
        let (keeper, extent) = (self.keeper_of(id), self.extents.all[&id].clone());
        let (mut readers, notification) = match self.volumes[keeper].record.info.is_snapshot {
            true => (self.readers_of(keeper), Notification::SharedMoved(id.volume, extent)),
            false => (Vec::from_iter(self.owner_of(keeper)), Notification::Moved(keeper, extent)),
        };
        readers.retain(|session| self.sessions.contains_key(session));
        readers.iter().for_each(|&session| self.tell(session, notification.clone()));
        readers
    }

    fn readers_of(&mut self, snapshot: VolumeId) -> Vec<SessionId> {
        if !self.versions.readers.contains_key(&snapshot) {
            let owners: BTreeSet<_> =
                self.versions.tree.subtree(snapshot).filter_map(|id| self.owner_of(id)).collect();
            self.versions.readers.insert(snapshot, Vec::from_iter(owners));
        }
        self.versions.readers[&snapshot].clone()
    }
}
