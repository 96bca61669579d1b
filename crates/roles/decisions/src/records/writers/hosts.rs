//! What a volume's record notes of its attachments' hosts: which one writes, and whether one that is away may come back.
//! It also notes which of their gateways have clients of the plain URI, whom a detach does not give up.
//!
//! Version 10 has no field for that. So a note has the form of a last claim, by an attachment that does not exist. Earlier
//! releases never match such a claim. They keep it or drop it, so a note may be out of date.

use std::collections::BTreeSet;

use weir_core::compat::Added;
use weir_core::{Epoch, FencingToken};
use weir_wire::types::writers::{Attachment, AttachmentId, HostDigest};

use super::{LastClaim, Writers};

/// The number turns an attachment's token into the one under which its note is kept.
#[derive(Clone, Copy)]
#[repr(u64)]
enum Kind {
    Writes = 0x6a09_e667_f3bc_c908,
    FellSilent = 0xbb67_ae85_84ca_a73b,
    /// The host that writes has shut its last path down, or has been given up.
    HasLeft = 0xa54f_f53a_5f1d_36f1,
    /// This has an epoch in place of a host.
    ClaimedUnwritten = 0x510e_527f_ade6_82d1,
    /// This has the digest of where the host that writes has come from, in place of a token.
    Origin = 0x9b05_688c_2b3e_6c1f,
}

/// Each note under this token has the digest of a gateway's name.
const PLAIN_CLIENTS: Option<AttachmentId> = Some(AttachmentId(0x3c6e_f372_fe94_f82b));

type Note = (HostDigest, FencingToken);

impl Kind {
    const ALL: [Self; 5] =
        [Self::Writes, Self::FellSilent, Self::HasLeft, Self::ClaimedUnwritten, Self::Origin];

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
            .with_note(Kind::HasLeft, attachment, None)
            .with_unwritten_claim(attachment, None)
    }

    pub fn without_host(&self, attachment: AttachmentId) -> Self {
        self.with_note(Kind::Writes, attachment, None)
    }

    pub fn may_host_return(&self, attachment: AttachmentId) -> bool {
        self.host_of(attachment).is_some_and(|host| !self.names(Kind::HasLeft, attachment, host))
    }

    pub fn has_come_from(&self, attachment: AttachmentId, host: HostDigest, origin: &str) -> bool {
        self.note(Kind::Origin, attachment) == Some(note_of_origin(host, origin))
    }

    pub fn with_origin(&self, attachment: AttachmentId, host: HostDigest, origin: Option<&str>) -> Self {
        self.with_note(Kind::Origin, attachment, origin.map(|it| note_of_origin(host, it)))
    }

    pub fn may_have_waiting_guest(&self, attachment: AttachmentId) -> bool {
        self.note(Kind::FellSilent, attachment).is_some() || self.may_host_return(attachment)
    }

    /// Returns the last claim that was made ahead for a host, if that had not written.
    pub fn unwritten_claim(&self, attachment: AttachmentId) -> Option<(Epoch, FencingToken)> {
        self.note(Kind::ClaimedUnwritten, attachment).map(|(epoch, token)| (Epoch(epoch.0), token))
    }

    pub fn with_unwritten_claim(
        &self,
        attachment: AttachmentId,
        claim: Option<(Epoch, FencingToken)>,
    ) -> Self {
        self.with_note(
            Kind::ClaimedUnwritten,
            attachment,
            claim.map(|(epoch, token)| (HostDigest(epoch.0), token)),
        )
    }

    /// Returns the state once a `connection` has ended. Only a hang-up of the same host shows that a silence is over.
    pub fn after_guest_has_gone(
        &self,
        attachment: AttachmentId,
        host: HostDigest,
        connection: FencingToken,
        fell_silent: bool,
    ) -> Self {
        let after = self.without_note_of(
            if fell_silent { Kind::HasLeft } else { Kind::FellSilent },
            attachment,
            host,
        );
        let earlier = after.note(Kind::FellSilent, attachment);
        after.with_note(Kind::FellSilent, attachment, earlier.or(fell_silent.then_some((host, connection))))
    }

    /// Returns the state once a `host` has shut its last path down.
    pub fn after_shutdown(&self, attachment: AttachmentId, host: HostDigest) -> Self {
        let after = self.without_note_of(Kind::FellSilent, attachment, host);
        if self.host_of(attachment) == Some(host) { after.after_host_has_left(attachment) } else { after }
    }

    pub fn with_hosts_given_up(&self) -> Self {
        let attachments = self.attachments.all();
        attachments.fold(self.clone(), |all, it| {
            all.with_note(Kind::FellSilent, it.id, None).after_host_has_left(it.id)
        })
    }

    fn after_host_has_left(&self, attachment: AttachmentId) -> Self {
        self.with_note(Kind::HasLeft, attachment, self.note(Kind::Writes, attachment))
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
        let keys_for = |id| Kind::ALL.map(|kind| kind.key_for(id)).into_iter().chain([Some(id)]);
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

    fn names(&self, kind: Kind, attachment: AttachmentId, host: HostDigest) -> bool {
        self.note(kind, attachment).is_some_and(|(named, _)| named == host)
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

fn note_of_origin(host: HostDigest, origin: &str) -> Note {
    (host, FencingToken(HostDigest::of(origin).0))
}

fn note_of_plain_clients_at(gateway: &str) -> LastClaim {
    let writer = FencingToken(HostDigest::of(gateway).0);
    LastClaim { sharer: PLAIN_CLIENTS, writer, next_fencing_token: FencingToken::default() }
}

#[cfg(test)]
mod tests {
    use weir_commands::volumes::{AttachMode, AttachmentChange};
    use weir_wire::types::writers::ConnectionId;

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
