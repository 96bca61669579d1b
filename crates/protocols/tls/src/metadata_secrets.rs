//! The secrets under which controllers seal the nodes' copy of the metadata.
//!
//! They follow from the authority's key, so they outlive every machine of the cluster. They travel as further sections of
//! a controller's key file, each a rank of 8 bytes, big-endian, and then the secret.

use aws_lc_rs::hmac;
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::KeyPair;
use weir_core::Role;
use weir_host::tls::Credentials;

use crate::{Authority, AuthorityError, CredentialsError, Issued, Validity, certificate};

const SECTION: &str = "WEIR METADATA SECRET";
/// The low bits of a rank count revocations, and the others say when the authority was made.
pub(crate) const REVOCATION_BITS: u32 = 24;

impl Authority {
    /// Adds every secret so far to a controller's credentials. There is a new one for each `revoked` certificate that could
    /// read the store. Those of a younger authority rank above them all.
    pub fn add_metadata_secrets(
        &self,
        to: &mut Credentials,
        revoked: &[Issued],
    ) -> Result<(), AuthorityError> {
        let leaks = revoked.iter().filter(|issued| issued.could_read_store()).count();
        for nth in 0..=leaks as u64 {
            let (rank, secret) = self.metadata_secret(nth)?;
            to.key += &encode(&Pem::new(SECTION, [&rank[..], &secret].concat()));
        }
        to.key += &self.former_root_secrets();
        Ok(())
    }

    pub(crate) fn metadata_secret(&self, nth: u64) -> Result<([u8; 8], Vec<u8>), AuthorityError> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, KeyPair::from_pem(&self.key)?.serialized_der());
        let made =
            Validity::of(&certificate::decode(&self.certificate)?).ok_or(CredentialsError::Malformed)?.from;
        let rank = (((made.max(1) as u64) << REVOCATION_BITS) + nth).to_be_bytes();
        Ok((rank, hmac::sign(&key, &[SECTION.as_bytes(), &rank].concat()).as_ref().into()))
    }
}

pub(crate) fn encode(section: &Pem) -> String {
    pem::encode_config(section, EncodeConfig::new().set_line_ending(LineEnding::LF))
}

impl Issued {
    pub fn could_read_store(&self) -> bool {
        matches!(self.holder.role(), Role::Controller | Role::Operator | Role::Etcd)
    }
}

/// Returns each secret with its rank. Credentials from before version 10 have none, so their own key stands in, below all others.
pub fn metadata_secrets(credentials: &Credentials) -> Vec<(u64, Vec<u8>)> {
    let issued = issued_secrets(credentials);
    if issued.is_empty() { vec![(0, credentials.key.clone().into())] } else { issued }
}

pub(crate) fn issued_secrets(credentials: &Credentials) -> Vec<(u64, Vec<u8>)> {
    let sections = pem::parse_many(&credentials.key).unwrap_or_default();
    let ranked =
        sections.iter().filter(|it| it.tag() == SECTION).filter_map(|it| it.contents().split_first_chunk());
    ranked.map(|(rank, secret)| (u64::from_be_bytes(*rank), secret.to_vec())).collect()
}
