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

impl Authority {
    /// Adds every secret so far to a controller's credentials. There is a new one for each `revoked` certificate that could
    /// read the store. Those of a younger authority rank above them all.
    pub fn add_metadata_secrets(
        &self,
        to: &mut Credentials,
        revoked: &[Issued],
    ) -> Result<(), AuthorityError> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, KeyPair::from_pem(&self.key)?.serialized_der());
        let made =
            Validity::of(&certificate::decode(&self.certificate)?).ok_or(CredentialsError::Malformed)?.from;
        let first = (made.max(1) as u64) << 24;
        let leaks = revoked.iter().filter(|issued| issued.could_read_store()).count();
        for rank in (first..=first + leaks as u64).map(u64::to_be_bytes) {
            let secret = hmac::sign(&key, &[SECTION.as_bytes(), &rank].concat());
            let section = Pem::new(SECTION, [&rank, secret.as_ref()].concat());
            to.key += &pem::encode_config(&section, EncodeConfig::new().set_line_ending(LineEnding::LF));
        }
        Ok(())
    }
}

impl Issued {
    pub fn could_read_store(&self) -> bool {
        matches!(self.holder.role(), Role::Controller | Role::Operator | Role::Etcd)
    }
}

/// Returns each secret with its rank. Credentials from before version 10 have none, so their own key stands in, below all others.
pub fn metadata_secrets(credentials: &Credentials) -> Vec<(u64, Vec<u8>)> {
    let sections = pem::parse_many(&credentials.key).unwrap_or_default();
    let ranked =
        sections.iter().filter(|it| it.tag() == SECTION).filter_map(|it| it.contents().split_first_chunk());
    let issued = Vec::from_iter(ranked.map(|(rank, secret)| (u64::from_be_bytes(*rank), secret.to_vec())));
    if issued.is_empty() { vec![(0, credentials.key.clone().into())] } else { issued }
}
