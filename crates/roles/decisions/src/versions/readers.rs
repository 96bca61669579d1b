//! Telling the gateways that read an extent where it has moved.

use std::collections::BTreeSet;

use weir_core::{ExtentId, SessionId, VolumeId};
use weir_wire::control::Notification;
use weir_wire::control::runs::Replace;
use weir_wire::types::Extent;

use super::Versions;
use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::{Sessions, Volumes};

impl Versions {
    /// Call this at every grant, which is the only way for a session to become a reader.
    pub fn forget_readers(&mut self) {
        self.readers.clear();
    }

    /// Tells each gateway once, however many clones it serves. Returns the sessions that were told.
    pub fn tell_readers_of_move(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &Volumes,
        extents: &Extents,
        id: ExtentId,
    ) -> Vec<SessionId> {
        let (keeper, extent) = (self.keeper_of(extents, id), extents[&id].clone());
        let (mut readers, notification) = match volumes[keeper].record.info.is_snapshot {
            true => {
                (self.readers_of(sessions, volumes, keeper), Notification::SharedMoved(id.volume, extent))
            }
            false => {
                (Vec::from_iter(volumes.owner_of(sessions, keeper)), Notification::Moved(keeper, extent))
            }
        };
        readers.retain(|session| sessions.contains_key(session));
        readers.iter().for_each(|&session| sessions.tell(cx, session, notification.clone()));
        readers
    }

    /// Returns the sessions that were told. The owner of a head is the only one that reads what it keeps, and has the reply.
    pub fn tell_readers_of_replacement(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        volumes: &Volumes,
        call: &Replace,
        creator: VolumeId,
        output: Option<Extent>,
    ) -> Vec<SessionId> {
        if !volumes[call.volume].record.info.is_snapshot {
            return Vec::new();
        }
        let notification = Notification::Replaced {
            gate: call.gate,
            creator,
            rectangle: call.replacement.rectangle,
            output,
        };
        let mut readers = self.readers_of(sessions, volumes, call.volume);
        readers.retain(|session| sessions.contains_key(session));
        readers.iter().for_each(|&session| sessions.tell(cx, session, notification.clone()));
        readers
    }

    fn readers_of(&mut self, sessions: &Sessions, volumes: &Volumes, snapshot: VolumeId) -> Vec<SessionId> {
        if !self.readers.contains_key(&snapshot) {
            let owners: BTreeSet<_> =
                self.tree.subtree(snapshot).filter_map(|id| volumes.owner_of(sessions, id)).collect();
            self.readers.insert(snapshot, Vec::from_iter(owners));
        }
        self.readers[&snapshot].clone()
    }
}
