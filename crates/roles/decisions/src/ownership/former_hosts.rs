//! Has the gateways of an attachment that has ended disconnect its hypervisor or NVMe host.
//!
//! A fence stops only writes, and recorders keep a gateway's lease going without any controller. So a host that was still
//! connected when the controllers failed would read what the volume's next user writes. The sessions that may have such a host
//! are recorded together with the attachment's end, and no change of attachments is complete while any is left.

use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::control::PollId;
use weir_wire::types::writers::{Attachment, Attachments, FormerHosts, Whom};

use super::canvass::Canvass;
use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{Contents, SessionsOfFormerHosts};

impl Volumes {
    /// Call this in the step that has changed the volume's attachments from what they were `before`.
    pub fn note_former_hosts(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        gate: Gate<10>,
        id: VolumeId,
        before: &Attachments,
    ) {
        let record = &mut self.volume_mut(id).record;
        let was_a_right = |it: &&Attachment| it.is_right_by_itself(cx.config.checks_jobs);
        let ended = before.all().filter(|it| !record.writers.attachments.has(it.id)).filter(was_a_right);
        let gateways = Vec::from_iter(ended.flat_map(Attachment::gateways));
        if gateways.is_empty() {
            return;
        }
        let theirs = sessions.iter().filter(|(_, it)| gateways.contains(&&it.record.name)).map(|(id, _)| id);
        let earlier = record.former_hosts.get().into_iter().flat_map(|it| &it.sessions);
        let all = theirs.chain(earlier).copied().collect();
        record.former_hosts = Added::new(gate, SessionsOfFormerHosts { gate, sessions: all });
        self.save_volume(cx, id);
        self.canvass_for_former_hosts(cx, sessions, id);
        self.pursue_former_hosts_of(cx, sessions, id);
    }

    /// Takes up what the last leader had begun.
    pub fn resume_former_hosts(&mut self, cx: &mut Context, sessions: &Sessions) {
        let begun = self.iter().filter(|(_, volume)| volume.record.former_hosts.get().is_some());
        for id in Vec::from_iter(begun.map(|(id, _)| id)) {
            self.canvass_for_former_hosts(cx, sessions, id);
        }
    }

    pub(super) fn canvass_for_former_hosts(&mut self, cx: &mut Context, all: &Sessions, id: VolumeId) {
        let (opened_before, record) = (self.issue_fencing_token(cx), &self[id].record);
        let Some(SessionsOfFormerHosts { gate, sessions }) = record.former_hosts.get() else { return };
        let lasting = record.writers.attachments.all().map(|it| it.id).collect();
        let whom = match record.closed.get().is_some_and(|it| it.contents == Contents::AsClosed) {
            true => Whom::Connections(all.uses_of(id).map(|it| it.user.id.fencing_token).collect()),
            false => Whom::FormerHosts(*gate, FormerHosts { opened_before, lasting }),
        };
        let versions = vec![record.info.clone()];
        let canvass = Canvass::new(PollId(opened_before.0), versions, Some(whom), sessions.iter().copied());
        self.former_hosts.insert(id, canvass);
    }

    pub fn may_have_former_hosts(&self, id: VolumeId) -> bool {
        self.former_hosts.get(&id).is_some_and(|canvass| !canvass.is_complete())
    }

    pub fn pursue_former_hosts(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        for id in Vec::from_iter(self.former_hosts.keys().copied()) {
            self.pursue_former_hosts_of(cx, sessions, id);
        }
    }

    fn pursue_former_hosts_of(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        let Some(mut canvass) = self.former_hosts.remove(&id).filter(|_| self.get(id).is_some()) else {
            return;
        };
        canvass.press(cx, sessions, self);
        if canvass.is_complete() {
            self.volume_mut(id).record.former_hosts = Added::default();
            self.save_volume(cx, id);
        } else {
            self.former_hosts.insert(id, canvass);
        }
    }
}
