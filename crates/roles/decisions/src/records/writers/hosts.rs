//! What a volume's record notes of its attachments' hosts: whether one that is away may come back.
//! Only a guest that was let in before version 11 is noted here.
//!
//! Version 10 has no field for that. So a note has the form of a last claim, by an attachment that does not exist. Earlier
//! releases never match such a claim. They keep it or drop it, so a note may be out of date.

use weir_core::FencingToken;
use weir_core::compat::Added;
use weir_wire::types::writers::{AttachmentId, HostDigest};

use super::{LastClaim, Writers};

/// The number turns an attachment's token into the one under which its note is kept.
#[derive(Clone, Copy)]
#[repr(u64)]
enum Kind {
    FellSilent = 0xbb67_ae85_84ca_a73b,
}

type Note = (HostDigest, FencingToken);

impl Kind {
    fn key_for(self, attachment: AttachmentId) -> Option<AttachmentId> {
        Some(AttachmentId(attachment.0 ^ self as u64))
    }
}

impl Writers {
    pub fn may_have_waiting_guest(&self, attachment: AttachmentId) -> bool {
        self.note(Kind::FellSilent, attachment).is_some()
    }

    /// Returns the state once a `connection` has ended. Only a hang-up of the same host shows that a silence is over.
    pub fn after_guest_has_gone(
        &self,
        attachment: AttachmentId,
        host: HostDigest,
        connection: FencingToken,
        fell_silent: bool,
    ) -> Self {
        let after = if fell_silent { self.clone() } else { self.after_shutdown(attachment, host) };
        let earlier = after.note(Kind::FellSilent, attachment);
        after.with_note(Kind::FellSilent, attachment, earlier.or(fell_silent.then_some((host, connection))))
    }

    /// Returns the state once a `host` has shut its last path down.
    pub fn after_shutdown(&self, attachment: AttachmentId, host: HostDigest) -> Self {
        self.without_note_of(Kind::FellSilent, attachment, host)
    }

    /// The attachment's guest is on the record of uses from now on.
    pub fn without_waiting_guest(&self, attachment: AttachmentId) -> Self {
        self.with_note(Kind::FellSilent, attachment, None)
    }

    pub fn with_hosts_given_up(&self) -> Self {
        self.attachments.all().fold(self.clone(), |all, it| all.with_note(Kind::FellSilent, it.id, None))
    }

    /// Returns the notes without the claim. The volume must not be shared.
    pub(super) fn only_notes(&self) -> Added<9, Vec<LastClaim>> {
        Added::always(self.last_claims().filter(|it| it.sharer.is_some()).collect())
    }

    /// Drops the claims and the notes of attachments that have ended.
    pub(super) fn without_ended(mut self) -> Self {
        let keys_for =
            |id| super::nvme_hosts::keys_of(id).into_iter().chain([Kind::FellSilent.key_for(id), Some(id)]);
        let lasting = Vec::from_iter(self.attachments.all().flat_map(|it| keys_for(it.id)).chain([None]));
        self.last_claims.get_mut().into_iter().for_each(|all| all.retain(|it| lasting.contains(&it.sharer)));
        self
    }

    fn note(&self, kind: Kind, attachment: AttachmentId) -> Option<Note> {
        let claim = self.last_claims().find(|claim| claim.sharer == kind.key_for(attachment))?;
        Some((HostDigest(claim.writer.0), claim.next_fencing_token))
    }

    fn without_note_of(&self, kind: Kind, attachment: AttachmentId, host: HostDigest) -> Self {
        self.with_note(kind, attachment, self.note(kind, attachment).filter(|&(named, _)| named != host))
    }

    fn with_note(&self, kind: Kind, attachment: AttachmentId, note: Option<Note>) -> Self {
        if note == self.note(kind, attachment) || !self.attachments.has(attachment) {
            return self.clone();
        }
        let sharer = kind.key_for(attachment);
        let new = note.map(|(host, next_fencing_token)| LastClaim {
            sharer,
            writer: FencingToken(host.0),
            next_fencing_token,
        });
        let all = new.into_iter().chain(self.last_claims().filter(|claim| claim.sharer != sharer));
        Self { last_claims: Added::always(all.collect()), ..self.clone() }.without_ended()
    }
}
