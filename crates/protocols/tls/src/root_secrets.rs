//! The secrets from which a cell's root key follows, unless an operator gives one.
//!
//! An authority's is the first of its [metadata secrets](crate::metadata_secrets). Later ones depend on its record of
//! revocations, which a copy of the authority may lack. A successor inherits those of all its predecessors, as further
//! sections of its key file, and passes them on in each controller's. So the newest authority suffices for every backup.

use pem::Pem;
use weir_host::tls::Credentials;

use crate::metadata_secrets::{REVOCATION_BITS, encode, issued_secrets};
use crate::{Authority, AuthorityError};

const SECTION: &str = "WEIR FORMER ROOT SECRET";

impl Authority {
    pub fn inherit_root_secrets(&mut self, predecessor: &Authority) -> Result<(), AuthorityError> {
        let (_, own) = predecessor.metadata_secret(0)?;
        self.key += &(encode(&Pem::new(SECTION, own)) + &predecessor.former_root_secrets());
        Ok(())
    }

    pub(crate) fn former_root_secrets(&self) -> String {
        sections_in(&self.key).map(|section| encode(&section)).collect()
    }
}

fn sections_in(key_file: &str) -> impl Iterator<Item = Pem> {
    pem::parse_many(key_file).unwrap_or_default().into_iter().filter(|it| it.tag() == SECTION)
}

/// Returns that of the authority which has issued a controller's credentials, and then its predecessors'. Credentials from
/// before version 10 have none.
pub fn root_secrets(credentials: &Credentials) -> Vec<Vec<u8>> {
    let first =
        issued_secrets(credentials).into_iter().filter(|(rank, _)| rank % (1 << REVOCATION_BITS) == 0);
    first.map(|(_, secret)| secret).chain(sections_in(&credentials.key).map(Pem::into_contents)).collect()
}
