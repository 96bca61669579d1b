//! The secrets under which controllers seal the nodes' copy of the metadata.
//!
//! They follow from the authority's key, so they outlive every machine of the cluster. They travel as further sections of
//! a controller's key file, each a rank of 8 bytes, big-endian, and then the secret. A successor inherits all those of its
//! predecessors in its own key file, and passes them on. So the newest authority suffices for every copy and every backup.

use aws_lc_rs::hmac;
use pem::{EncodeConfig, LineEnding, Pem};
use rcgen::KeyPair;
use weir_core::Role;
use weir_host::tls::Credentials;

use crate::{Authority, AuthorityError, CredentialsError, Issued, Validity, certificate};

const SECTION: &str = "WEIR METADATA SECRET";
/// The low bits of a rank count revocations, and the others say when the authority was made.
const REVOCATION_BITS: u32 = 24;

impl Authority {
    /// Adds every secret so far to a controller's credentials. There is a new one for each `revoked` certificate that could
    /// read the store. Those of a younger authority rank above them all.
    pub fn add_metadata_secrets(
        &self,
        to: &mut Credentials,
        revoked: &[Issued],
    ) -> Result<(), AuthorityError> {
        to.key += &self.secrets_so_far(revoked)?;
        Ok(())
    }

    /// The `predecessor` must revoke nothing more.
    pub fn inherit_secrets(
        &mut self,
        predecessor: &Authority,
        revoked: &[Issued],
    ) -> Result<(), AuthorityError> {
        self.key += &predecessor.secrets_so_far(revoked)?;
        Ok(())
    }

    /// Its own come first.
    fn secrets_so_far(&self, revoked: &[Issued]) -> Result<String, AuthorityError> {
        let leaks = revoked.iter().filter(|issued| issued.could_read_store()).count();
        let own = (0..=leaks as u64).map(|nth| self.metadata_secret(nth)).collect::<Result<Vec<_>, _>>()?;
        let section =
            |(rank, secret): (u64, Vec<u8>)| Pem::new(SECTION, [&rank.to_be_bytes()[..], &secret].concat());
        let config = EncodeConfig::new().set_line_ending(LineEnding::LF);
        let all = own.into_iter().chain(secrets_in(&self.key));
        Ok(all.map(|it| pem::encode_config(&section(it), config)).collect())
    }

    fn metadata_secret(&self, nth: u64) -> Result<(u64, Vec<u8>), AuthorityError> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, KeyPair::from_pem(&self.key)?.serialized_der());
        let made =
            Validity::of(&certificate::decode(&self.certificate)?).ok_or(CredentialsError::Malformed)?.from;
        let rank = ((made.max(1) as u64) << REVOCATION_BITS) + nth;
        Ok((rank, hmac::sign(&key, &[SECTION.as_bytes(), &rank.to_be_bytes()].concat()).as_ref().into()))
    }
}

impl Issued {
    pub fn could_read_store(&self) -> bool {
        matches!(self.holder.role(), Role::Controller | Role::Operator | Role::Etcd)
    }
}

/// Returns each secret with its rank. Credentials from before version 10 have none, so their own key stands in, below all others.
pub fn metadata_secrets(credentials: &Credentials) -> Vec<(u64, Vec<u8>)> {
    let issued = secrets_in(&credentials.key);
    if issued.is_empty() { vec![(0, credentials.key.clone().into())] } else { issued }
}

/// Returns the secrets from which a cell's root key follows, unless an operator gives one: that of the authority which has issued
/// a controller's credentials, and then its predecessors'. Credentials from before version 10 have none.
///
/// Each is its authority's first. Later ones depend on its record of revocations, which a copy of the authority may lack.
pub fn root_secrets(credentials: &Credentials) -> Vec<Vec<u8>> {
    let first =
        secrets_in(&credentials.key).into_iter().filter(|(rank, _)| rank % (1 << REVOCATION_BITS) == 0);
    first.map(|(_, secret)| secret).collect()
}

fn secrets_in(key_file: &str) -> Vec<(u64, Vec<u8>)> {
    let sections = pem::parse_many(key_file).unwrap_or_default();
    let ranked =
        sections.iter().filter(|it| it.tag() == SECTION).filter_map(|it| it.contents().split_first_chunk());
    ranked.map(|(rank, secret)| (u64::from_be_bytes(*rank), secret.to_vec())).collect()
}
