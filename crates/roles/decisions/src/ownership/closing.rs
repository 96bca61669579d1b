//! Marks the volumes that take no client but a mover.

use std::collections::BTreeSet;

use weir_commands::identities::CloneSource;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::types::writers::{AttachmentId, OpenClient};

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::MAX_NUMBER;
use crate::records::{Closed, SessionsOfFormerHosts};

impl Volumes {
    pub fn set_closed(&mut self, cx: &mut Context, id: VolumeId, closed: Added<11, Closed>) {
        self.volume_mut(id).record.closed = closed;
        self.save_volume(cx, id);
    }

    pub fn hide_tokens_of_movers(&self, clients: &mut [(String, OpenClient)]) {
        let is_closed = |id| self.get(id).is_some_and(|it| it.record.closed.get().is_some());
        for (_, client) in clients.iter_mut().filter(|(_, it)| is_closed(it.volume)) {
            client.attachment = client.attachment.map(|token| token.map(|_| AttachmentId::HIDDEN));
        }
    }

    pub fn set_former_ids(&mut self, cx: &mut Context, id: VolumeId, ids: Added<11, Vec<VolumeId>>) {
        self.volume_mut(id).record.former_ids = ids;
        self.save_volume(cx, id);
    }

    /// Puts both of a volume's revisions above those that it had in another cell.
    pub fn go_on_from_revisions(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        settings: u64,
        attachments: u64,
    ) {
        let revision = &mut self.volume_mut(id).record.writers.attachments.revision;
        *revision = attachments.min(MAX_NUMBER).max(*revision) + 1;
        self.revise(cx, sessions, id, |it| it.revision = settings.min(MAX_NUMBER).max(it.revision));
    }

    pub fn set_cloned_from(&mut self, cx: &mut Context, id: VolumeId, source: Added<12, CloneSource>) {
        self.volume_mut(id).record.cloned_from = source;
        self.save_volume(cx, id);
    }

    pub fn set_origin(&mut self, cx: &mut Context, id: VolumeId, origin: Option<String>) {
        self.volume_mut(id).record.origin = origin;
        self.save_volume(cx, id);
    }

    /// Has every client of a volume that has just been closed disconnected, as a former host is. A reader would see old bytes.
    pub fn evict_from_closed(&mut self, cx: &mut Context, sessions: &Sessions, id: VolumeId) {
        let record = &mut self.volume_mut(id).record;
        let earlier = record.former_hosts.get().into_iter().flat_map(|it| it.sessions.iter().copied());
        let (gate, all) = (Gate::ALWAYS, BTreeSet::from_iter(sessions.users_of(id).chain(earlier)));
        if !all.is_empty() {
            record.former_hosts = Added::new(gate, SessionsOfFormerHosts { gate, sessions: all });
            self.save_volume(cx, id);
            self.canvass_for_former_hosts(cx, sessions, id);
        }
    }

    /// Ends every attachment and every connection's right to write, and demands the fence.
    pub fn end_all_writers(&mut self, cx: &mut Context, sessions: &Sessions, id: VolumeId) {
        let next_fencing_token = self.issue_fencing_token(cx);
        let record = &mut self.volume_mut(id).record;
        record.writers = record.writers.all_ended(next_fencing_token);
        self.demand_release(cx, sessions, id);
        self.save_volume(cx, id);
    }
}
