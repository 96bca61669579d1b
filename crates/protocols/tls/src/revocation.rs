//! An authority's list of the certificates that it has revoked.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use futures::task::AtomicWaker;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use webpki::{CertRevocationList, EndEntityCert, OwnedCertRevocationList};
use weir_core::Identity;

use crate::certificate;
use crate::credentials::CredentialsError;
use crate::validity::Validity;

/// The revocation lists, with one for each authority that has given one.
#[derive(Default)]
pub struct Revocations {
    pub encoded: Vec<CertificateRevocationListDer<'static>>,
    lists: Vec<CertRevocationList<'static>>,
}

impl Revocations {
    /// Parses lists in PEM. Text with no list in it is an error, so that a file that was cut short does not let
    /// everybody back in.
    pub fn parse(pem: &str) -> Result<Self, CredentialsError> {
        let encoded = CertificateRevocationListDer::pem_slice_iter(pem.as_bytes())
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| CredentialsError::Pem("revocation list", error))?;
        let lists = encoded.iter().map(|der| OwnedCertRevocationList::from_der(der).ok().map(Into::into));
        match lists.collect::<Option<Vec<_>>>() {
            Some(lists) if !lists.is_empty() => Ok(Self { encoded, lists }),
            _ => Err(CredentialsError::RevocationList),
        }
    }

    /// Whether a certificate is on one of the lists. This checks no signature, so it is quick enough to ask about
    /// every open connection at once.
    pub fn include(&self, certificate: &CertificateDer<'_>) -> bool {
        let Ok(parsed) = EndEntityCert::try_from(certificate) else { return false };
        self.lists.iter().any(|list| matches!(list.find_serial(parsed.serial()), Ok(Some(_))))
    }
}

/// The other end of one stream. Any thread can revoke it, and the stream then closes on whichever thread it is.
pub struct Peer {
    pub identity: Identity,
    pub certificate: CertificateDer<'static>,
    pub validity: Validity,
    is_revoked: AtomicBool,
    pub reader: AtomicWaker,
    pub writer: AtomicWaker,
}

impl Peer {
    /// Returns `None` unless the certificate is one of Weir's.
    pub fn from_certificate(certificate: CertificateDer<'static>) -> Option<Self> {
        let (identity, validity) = (certificate::identity(&certificate)?, Validity::of(&certificate)?);
        let (reader, writer) = (AtomicWaker::new(), AtomicWaker::new());
        Some(Self { identity, certificate, validity, is_revoked: AtomicBool::new(false), reader, writer })
    }

    pub fn revoke(&self) {
        self.is_revoked.store(true, SeqCst);
        self.reader.wake();
        self.writer.wake();
    }

    pub fn is_revoked(&self) -> bool {
        self.is_revoked.load(SeqCst)
    }
}
