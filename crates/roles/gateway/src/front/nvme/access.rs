//! Decides what a new connection has shown: an attachment's key, or only that it comes from a trusted network.
//!
//! One port serves both. An attachment that has a key is served only over TLS with that key, on every queue. One that
//! has a password needs that on every queue.

use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::rc::Rc;

use bytes::BytesMut;
use weir_core::{NvmeKey, NvmePassword};
use weir_host::net::Stream;
use weir_nvme::KeyIdentity;
use weir_nvme::target::Connect;
use weir_tls::psk::{FIRST_BYTE, Offer};
use weir_wire::types::writers::{Anchor, Attachment, AttachmentId};

use super::{Nvme, look_up};

/// This holds the greeting of NVMe, or most of those of TLS.
const FIRST_READ_BYTES: usize = 1024;

pub enum Proof {
    TrustedNetwork,
    /// The key is kept, since the token may stand for another volume's attachment by the time that the host connects.
    KeyOf(AttachmentId, NvmeKey),
}

/// What an attachment asks of each queue. It never changes.
#[derive(Clone, Copy, Default)]
pub struct Secrets {
    pub key: Option<NvmeKey>,
    password: Option<NvmePassword>,
}

impl Secrets {
    pub fn of(attachment: &Attachment) -> Self {
        Self { key: attachment.nvme_key.get().copied(), password: attachment.nvme_password.get().copied() }
    }

    pub fn are_shown_by(&self, proof: &Proof, connect: &Connect) -> bool {
        proof.allows(&connect.subsystem, self.key.as_ref()) && connect.password == self.password
    }
}

impl Proof {
    /// Whether that is enough to connect to the `subsystem` of an attachment which has this `key`.
    fn allows(&self, subsystem: &str, key: Option<&NvmeKey>) -> bool {
        match self {
            Self::TrustedNetwork => key.is_none(),
            Self::KeyOf(attachment, shown) => attachment.nqn() == subsystem && key == Some(shown),
        }
    }
}

impl Nvme {
    /// Returns the stream that carries NVMe, and what has been read of it. The caller bounds how long this takes.
    pub(super) async fn admit(
        &self,
        stream: Rc<dyn Stream>,
        origin: IpAddr,
    ) -> io::Result<(Rc<dyn Stream>, BytesMut, Proof)> {
        let denied = |why| io::Error::new(io::ErrorKind::PermissionDenied, why);
        let mut received = BytesMut::new();
        poll_fn(|cx| stream.poll_read(cx, &mut received, FIRST_READ_BYTES)).await?;
        match received.first() {
            None => return Err(io::ErrorKind::UnexpectedEof.into()),
            Some(&FIRST_BYTE) => {}
            Some(_) if self.config.networks.iter().any(|network| network.contains(&origin)) => {
                return Ok((stream, received, Proof::TrustedNetwork));
            }
            Some(_) => return Err(denied("an NVMe host outside --nvme-from must use TLS")),
        }
        let offer = Offer::receive(stream, received).await?;
        let mut offered = offer.identities.iter().filter_map(|text| KeyIdentity::parse(text));
        let (attachment, identity) = offered
            .find_map(|identity| Some((AttachmentId::from_nqn(&identity.subsystem)?, identity)))
            .ok_or_else(|| denied("the NVMe host has offered no attachment's key"))?;
        self.doorway.wait_for_turn(&self.front.host).await;
        let key =
            self.key_of(attachment).await.or_else(|| self.former_hosts.key_of(attachment, &identity.host));
        let stream = offer.answer(&key.map(|key| identity.keys(&key)).unwrap_or_default()).await?;
        let key = key.ok_or_else(|| denied("the attachment has no key"))?;
        Ok((stream, BytesMut::new(), Proof::KeyOf(attachment, key)))
    }

    /// Only a controller's first queue has to ask the cell.
    async fn key_of(&self, attachment: AttachmentId) -> Option<NvmeKey> {
        let all = (attachment, 0)..=(attachment, u16::MAX);
        if let Some((_, controller)) = self.controllers.borrow().range(all).next() {
            return controller.secrets.key;
        }
        let volume =
            self.front.locator.name_at(Anchor::Attachment(attachment), Some(&self.strangers)).await.ok()?;
        look_up(&self.front, &volume, attachment).await.ok()?.attachment?.nvme_key.get().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_does_not_count_for_another_attachment_with_the_same_token() {
        let (token, [own, other]) = (AttachmentId(1), [1, 2].map(|byte| NvmeKey([byte; 32])));
        let allows = |key| Proof::KeyOf(token, own).allows(&token.nqn(), key);
        assert_eq!([Some(&own), Some(&other), None].map(allows), [true, false, false]);
    }
}
