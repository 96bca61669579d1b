//! The period in which a certificate is valid, by this machine's clock.

use rustls::pki_types::{CertificateDer, UnixTime};
use weir_core::Expiry;

/// Both ends are in seconds since 1970.
#[derive(Clone, Copy, Debug)]
pub struct Validity {
    pub from: i64,
    pub until: i64,
}

impl Validity {
    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let validity = parsed.validity();
        Some(Self { from: validity.not_before.timestamp(), until: validity.not_after.timestamp() })
    }

    pub fn expiry(self, holder: impl ToString) -> Expiry {
        let now = UnixTime::now().as_secs().cast_signed();
        Expiry::new(holder.to_string(), self.until - self.from, self.until - now)
    }
}
