//! What a volume's record notes of its attachments' hosts: which one writes, and whether one has fallen silent.
//! It also notes which of their gateways have clients of the plain URI, whom a detach does not give up.
//!
//! Version 10 has no field for that. So a note has the form of a last claim, by an attachment that does not exist. Earlier
//! releases never match such a claim. They keep it or drop it, so a note may be out of date.

use std::collections::BTreeSet;

use weir_core::FencingToken;
use weir_core::compat::Added;
use weir_wire::writers::{Attachment, AttachmentId, HostDigest};

use super::{LastClaim, Writers};

/// The number turns an attachment's token into the one under which its note is kept.
#[derive(Clone, Copy)]
#[repr(u64)]
enum Kind {
    Writes = 0x6a09_e667_f3bc_c908,
    FellSilent = 0xbb67_ae85_84ca_a73b,
}

/// Each note under this token has the digest of a gateway's name.
const PLAIN_CLIENTS: Option<AttachmentId> = Some(AttachmentId(0x3c6e_f372_fe94_f82b));

type Note = (HostDigest, FencingToken);

impl Kind {
    fn key_for(self, attachment: AttachmentId) -> Option<AttachmentId> {
        Some(AttachmentId(attachment.0 ^ self as u64))
    }
}

impl Writers {
    /// Returns the NVMe host that was last allowed to write through the attachment, unless a later connection has claimed unasked.
    pub fn host_of(&self, attachment: AttachmentId) -> Option<HostDigest> {
        let (host, newest) = self.note(Kind::Writes, attachment)?;
        (self.last_writer_for(attachment) <= Some(newest)).then_some(host)
    }

    pub fn with_host(&self, attachment: AttachmentId, host: HostDigest, connection: FencingToken) -> Self {
        let earlier =
            self.note(Kind::Writes, attachment).map(|it| it.1).max(self.last_writer_for(attachment));
        self.with_note(Kind::Writes, attachment, Some((host, connection.max(earlier.unwrap_or_default()))))
    }

    pub fn without_host(&self, attachment: AttachmentId) -> Self {
        self.with_note(Kind::Writes, attachment, None)
    }

    pub fn has_silent_guest(&self, attachment: AttachmentId) -> bool {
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
        match self.note(Kind::FellSilent, attachment) {
            Some((silent, _)) if silent != host || fell_silent => self.clone(),
            _ => self.with_note(Kind::FellSilent, attachment, fell_silent.then_some((host, connection))),
        }
    }

    pub fn without_silent_guests(&self) -> Self {
        self.attachments.all().fold(self.clone(), |all, it| all.with_note(Kind::FellSilent, it.id, None))
    }

    pub fn has_plain_clients_at(&self, gateway: &str) -> bool {
        self.last_claims().any(|it| it.sharer == PLAIN_CLIENTS && it == note_of_plain_clients_at(gateway))
    }

    /// `has_any` is asked about each gateway of the attachments, and is told what has been noted so far.
    pub fn with_plain_clients(&self, has_any: impl Fn(&str, bool) -> bool) -> Self {
        let gateways = BTreeSet::from_iter(self.attachments.all().flat_map(Attachment::gateways));
        let chosen = gateways.into_iter().filter(|it| has_any(it, self.has_plain_clients_at(it)));
        let new = Vec::from_iter(chosen.map(|it| note_of_plain_clients_at(it)));
        let (old, others): (Vec<_>, Vec<_>) = self.last_claims().partition(|it| it.sharer == PLAIN_CLIENTS);
        match new == old {
            true => self.clone(),
            false => Self { last_claims: Added::always([others, new].concat()), ..self.clone() },
        }
    }

    /// Returns the notes without the claim. The volume must not be shared.
    pub(super) fn only_notes(&self) -> Added<9, Vec<LastClaim>> {
        Added::always(self.last_claims().filter(|it| it.sharer.is_some()).collect())
    }

    /// Drops the claims and the notes of attachments that have ended.
    pub(super) fn without_ended(mut self) -> Self {
        let keys_for = |id| [Some(id), Kind::Writes.key_for(id), Kind::FellSilent.key_for(id)];
        let lasting = Vec::from_iter(
            self.attachments.all().flat_map(|it| keys_for(it.id)).chain([None, PLAIN_CLIENTS]),
        );
        self.last_claims.get_mut().into_iter().for_each(|all| all.retain(|it| lasting.contains(&it.sharer)));
        self
    }

    fn note(&self, kind: Kind, attachment: AttachmentId) -> Option<Note> {
        let claim = self.last_claims().find(|claim| claim.sharer == kind.key_for(attachment))?;
        Some((HostDigest(claim.writer.0), claim.next_fencing_token))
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

fn note_of_plain_clients_at(gateway: &str) -> LastClaim {
    let writer = FencingToken(HostDigest::of(gateway).0);
    LastClaim { sharer: PLAIN_CLIENTS, writer, next_fencing_token: FencingToken::default() }
}

#[cfg(test)]
mod tests {
    use weir_wire::admin::{AttachMode, AttachmentChange};
    use weir_wire::writers::ConnectionId;

    use super::*;

    #[test]
    fn a_host_is_forgotten_once_an_earlier_release_has_let_a_later_connection_write() {
        let (id, host) = (AttachmentId(1), HostDigest(7));
        let attach = AttachmentChange::Attach(
            Attachment::at(id, "g0".into(), "".into(), false),
            AttachMode::Exclusive,
        );
        let claim = |writers: Writers, token| {
            let connection = ConnectionId { fencing_token: FencingToken(token), attachment: Some(id) };
            writers.taken_over_by(connection, "g0", FencingToken(token + 1)).unwrap()
        };
        let attached = Writers::default().changed(&attach, 0, FencingToken(1)).unwrap();
        let written = claim(attached.with_host(id, host, FencingToken(5)), 5);
        assert_eq!(written.with_host(id, host, FencingToken(3)).host_of(id), Some(host));
        assert_eq!(claim(written, 6).host_of(id), None);
    }
}
