//! Where a volume's record keeps the NVMe host of each attachment.
//!
//! Version 10 has no field for it. Until version 11 is switched on, its bytes are therefore cut into last claims of an attachment
//! that does not exist. Earlier releases never match such a claim, and keep or drop all of them.

use weir_core::FencingToken;
use weir_core::compat::{self, Added, ClusterVersion, Gate};
use weir_wire::types::nvme_hosts::{NvmeHost, OtherHost, Sighting, name_of_nvme_host};
use weir_wire::types::writers::{AttachmentId, HostDigest};

use super::{LastClaim, Writers};

/// Each turns an attachment's token into the one under which something is kept for it.
const PACKED: u64 = 0x1f83_d9ab_fb41_bd6b;
/// Release 0.3.1 notes the digest of the host that writes under this, and under the next if that host has left.
const WROTE: u64 = 0x6a09_e667_f3bc_c908;
const HAS_LEFT: u64 = 0xa54f_f53a_5f1d_36f1;

const HALF_BYTES: usize = size_of::<u64>();

fn key(attachment: AttachmentId, kind: u64) -> Option<AttachmentId> {
    Some(AttachmentId(attachment.0 ^ kind))
}

pub(super) fn keys_of(attachment: AttachmentId) -> [Option<AttachmentId>; 3] {
    [PACKED, WROTE, HAS_LEFT].map(|kind| key(attachment, kind))
}

impl Writers {
    /// Returns `None` for an attachment from before version 11 whose host has yet to be seen.
    pub fn host_of(&self, id: AttachmentId) -> Option<NvmeHost> {
        self.attachments.get(id)?.host.get().cloned().or_else(|| {
            let parts = self.last_claims().filter(|it| it.sharer == key(id, PACKED));
            let bytes =
                parts.flat_map(|it| [it.writer, it.next_fencing_token]).flat_map(|it| it.0.to_le_bytes());
            compat::decode(&Vec::from_iter(bytes)).ok()
        })
    }

    /// Returns the state once a host has been let in to the attachment, if that has not ended.
    pub fn admitting(
        &self,
        id: AttachmentId,
        seen: &Sighting,
        version: ClusterVersion,
    ) -> Result<Self, OtherHost> {
        let shown = seen.nqn.as_deref().map(|nqn| HostDigest::of(&name_of_nvme_host(nqn)));
        if self.host_noted_by_last_release(id).zip(shown).is_some_and(|(noted, shown)| noted != shown) {
            return Err(OtherHost::Nqn);
        }
        let host = self.host_of(id).unwrap_or_default().admitting(seen)?;
        let mut after = self.clone();
        let Some(attachment) = after.attachments.all_mut().find(|it| it.id == id) else { return Ok(after) };
        let mut claims = Vec::from_iter(self.last_claims().filter(|it| !keys_of(id).contains(&it.sharer)));
        match Gate::open(version) {
            Ok(gate) => attachment.host = Added::new(gate, host),
            Err(_) if self.host_of(id).as_ref() == Some(&host) => return Ok(after),
            Err(_) => claims.extend(packed(id, &host)),
        }
        after.last_claims = Added::always(claims);
        Ok(after)
    }

    /// The note is out of date once a later connection has claimed unasked.
    fn host_noted_by_last_release(&self, id: AttachmentId) -> Option<HostDigest> {
        let note = |kind| self.last_claims().find(|it| it.sharer == key(id, kind));
        let wrote = note(WROTE).filter(|it| self.last_writer_for(id) <= Some(it.next_fencing_token))?;
        note(HAS_LEFT).is_none_or(|left| left.writer != wrote.writer).then_some(HostDigest(wrote.writer.0))
    }
}

fn packed(id: AttachmentId, host: &NvmeHost) -> Vec<LastClaim> {
    let mut bytes = compat::encode(host);
    bytes.resize(bytes.len().next_multiple_of(2 * HALF_BYTES), 0);
    let halves =
        Vec::from_iter(bytes.as_chunks().0.iter().map(|&half| FencingToken(u64::from_le_bytes(half))));
    let claim = |&[writer, next_fencing_token]: &[_; 2]| LastClaim {
        sharer: key(id, PACKED),
        writer,
        next_fencing_token,
    };
    halves.as_chunks().0.iter().map(claim).collect()
}

#[cfg(test)]
mod tests {
    use weir_commands::volumes::{AttachMode, AttachmentChange};
    use weir_wire::types::writers::{Attachment, ConnectionId};

    use super::*;

    const ID: AttachmentId = AttachmentId(1);

    fn attached() -> Writers {
        let attachment = Attachment::at(ID, "g0".into(), String::new(), false);
        Writers::default()
            .changed(&AttachmentChange::Attach(attachment, AttachMode::Exclusive), 0, FencingToken(1))
            .unwrap()
    }

    fn host(nqn: &str) -> Sighting {
        Sighting::of_client(&format!("{} with the id 7 from 10.1.0.5", name_of_nvme_host(nqn)), "g0")
    }

    #[test]
    fn a_host_is_stored_in_the_format_of_version_10_until_the_switch_and_kept_through_it() {
        let [old, new] = [ClusterVersion::default(), ClusterVersion::OF_THIS_RELEASE];
        let stored = compat::encode(&attached().admitting(ID, &host("nqn.a"), old).unwrap());
        assert!(stored[0] <= 10);
        let before: Writers = compat::decode(&stored).unwrap();
        let after = before.admitting(ID, &host("nqn.a"), new).unwrap();
        assert_eq!((after.host_of(ID), after.last_claims().count()), (before.host_of(ID), 0));
        for (writers, version) in [(&before, old), (&before, new), (&after, new)] {
            assert_eq!(writers.admitting(ID, &host("nqn.b"), version), Err(OtherHost::Nqn));
        }
    }

    #[test]
    fn the_host_that_the_last_release_has_noted_keeps_its_attachment_unless_a_later_connection_has_written() {
        let writer = FencingToken(HostDigest::of(&name_of_nvme_host("nqn.a")).0);
        let note = LastClaim { sharer: key(ID, WROTE), writer, next_fencing_token: FencingToken(5) };
        let noted = Writers { last_claims: Added::always(vec![note]), ..attached() };
        let admits = |token, nqn| {
            let connection = ConnectionId { fencing_token: FencingToken(token), attachment: Some(ID) };
            let written = noted.taken_over_by(connection, "g0", FencingToken(token + 1)).unwrap();
            written.admitting(ID, &host(nqn), ClusterVersion::default()).is_ok()
        };
        assert_eq!([admits(5, "nqn.a"), admits(5, "nqn.b"), admits(6, "nqn.b")], [true, false, true]);
    }
}
