//! Authorities' lists of the certificates that they have revoked.
//!
//! Nothing that has been revoked is ever taken back. So one list is older than another if it lacks something that the
//! other names, and a process keeps in force all that any of its lists has named.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use futures::task::AtomicWaker;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use webpki::{EndEntityCert, OwnedCertRevocationList};
use weir_core::Identity;
use weir_host::tls::Revoked;

use crate::validity::Validity;
use crate::{CredentialsError, certificate};

#[derive(Clone, Default)]
pub struct Revocations {
    lists: Vec<CertificateRevocationListDer<'static>>,
    /// Serial numbers are random, so they count whichever authority has listed them. That is how etcd takes them too,
    /// and it lets one list serve for an authority and the one that it succeeds.
    serials: BTreeSet<Vec<u8>>,
}

#[derive(PartialEq)]
enum Signature {
    Good,
    Bad,
    OfUnknownAuthority,
}

impl Revocations {
    /// Parses lists in PEM, and checks the signatures of those that name one of the `authorities`. Text with no list
    /// in it is an error, so that a file that was cut short does not let everybody back in.
    pub fn parse(pem: &str, authorities: &str) -> Result<Self, CredentialsError> {
        let lists = CertificateRevocationListDer::pem_slice_iter(pem.as_bytes())
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| CredentialsError::Pem("revocation list", error))?;
        let mut serials = BTreeSet::new();
        for list in &lists {
            let is_sound = OwnedCertRevocationList::from_der(list).is_ok()
                && signature(list, authorities) != Signature::Bad;
            let parsed = x509_parser::parse_x509_crl(list).ok().filter(|_| is_sound);
            let (_, parsed) = parsed.ok_or(CredentialsError::RevocationList)?;
            serials.extend(parsed.iter_revoked_certificates().map(|revoked| revoked.raw_serial().to_vec()));
        }
        if lists.is_empty() { Err(CredentialsError::RevocationList) } else { Ok(Self { lists, serials }) }
    }

    /// Returns the lists that one of the `authorities` has signed. Any other could make every handshake fail.
    pub(crate) fn signed_by(&self, authorities: &str) -> Vec<CertificateRevocationListDer<'static>> {
        self.lists.iter().filter(|list| signature(list, authorities) == Signature::Good).cloned().collect()
    }

    /// Whether any of the lists has been signed by one of the `authorities`.
    pub fn is_from(&self, authorities: &str) -> bool {
        !self.signed_by(authorities).is_empty()
    }

    pub fn serials(&self) -> &BTreeSet<Vec<u8>> {
        &self.serials
    }

    /// Whether these lists name all that the `other` ones do.
    pub fn cover(&self, other: &Self) -> bool {
        self.serials.is_superset(&other.serials)
    }

    /// Returns what is in force once these lists have been `offered` too.
    pub(crate) fn joined_by(&self, mut offered: Self) -> Result<Self, CredentialsError> {
        if self.cover(&offered) && !offered.cover(self) {
            return Err(CredentialsError::OlderRevocationList);
        }
        offered.serials.extend(self.serials.iter().cloned());
        Ok(offered)
    }

    /// Whether a certificate has been revoked. This is quick enough to ask about every open connection at once.
    pub(crate) fn include(&self, certificate: &CertificateDer<'_>) -> bool {
        EndEntityCert::try_from(certificate).is_ok_and(|parsed| self.serials.contains(parsed.serial()))
    }
}

impl Revoked for Revocations {
    fn names(&self, certificate: &[u8]) -> bool {
        self.include(&certificate.into())
    }
}

fn signature(list: &[u8], authorities: &str) -> Signature {
    let Ok((_, list)) = x509_parser::parse_x509_crl(list) else { return Signature::Bad };
    let algorithms = aws_lc_rs::default_provider().signature_verification_algorithms.all;
    let mut verdict = Signature::OfUnknownAuthority;
    for authority in CertificateDer::pem_slice_iter(authorities.as_bytes()).flatten() {
        if let Ok((_, authority)) = x509_parser::parse_x509_certificate(&authority)
            && authority.subject().as_raw() == list.issuer().as_raw()
        {
            let key = &authority.public_key().subject_public_key.data;
            let (signed, signature) = (list.tbs_cert_list.as_ref(), &list.signature_value.data);
            if algorithms.iter().any(|algorithm| algorithm.verify_signature(key, signed, signature).is_ok()) {
                return Signature::Good;
            }
            verdict = Signature::Bad;
        }
    }
    verdict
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
