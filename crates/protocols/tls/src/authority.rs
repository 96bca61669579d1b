//! A cluster's certificate authority. Keys are ECDSA P-256, which QEMU, libnbd and etcd all take.

use std::collections::BTreeSet;
use std::time::Duration;

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DistinguishedName, DnType, IsCa,
    Issuer, KeyIdMethod, KeyPair, KeyUsagePurpose, RevokedCertParams, SanType, SerialNumber,
};
use rustls::pki_types::ServerName;
use time::OffsetDateTime;
use weir_core::{Identity, Role};
use weir_host::tls::{Credentials, DOMAIN};

use crate::certificate::{self, Issued};
use crate::endpoint::Endpoint;
use crate::{CredentialsError, Revocations};

/// A certificate is backdated by this much, so that it is valid at once even on a machine whose clock is behind.
const BACKDATED: Duration = Duration::from_secs(24 * 3600);
/// A revocation list is valid until it is replaced. If it expired, QEMU would refuse every gateway.
const LIST_LIFETIME: Duration = Duration::from_secs(100 * 365 * 24 * 3600);

#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("{0:?} is not an IP address, or a host name outside .{DOMAIN}")]
    Host(String),
    #[error("only a server has host names, and a {0} is none")]
    NotAServer(Role),
    #[error("no certificate can be valid for that long")]
    Lifetime,
    #[error("the authority's key or certificate is unusable: {0}")]
    Unusable(#[from] CredentialsError),
    #[error("cannot make a certificate: {0}")]
    Signing(#[from] rcgen::Error),
}

/// An authority's certificate and key, in PEM. Whoever has the key can become anyone in the cluster.
pub struct Authority {
    pub certificate: String,
    pub key: String,
}

/// The library's own choice is P-384, with which a handshake holds a loop several times as long. Every node has dozens at once
/// when another has died.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

impl Authority {
    pub fn create(lifetime: Duration) -> Result<Self, AuthorityError> {
        let key = new_key()?;
        let certificate = dated(own_params(&key), lifetime)?.self_signed(&key)?;
        Ok(Self { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// Issues credentials for an identity. `hosts` are the names and addresses by which programs other than Weir
    /// reach a server.
    pub fn issue(
        &self,
        identity: &Identity,
        hosts: &[String],
        lifetime: Duration,
    ) -> Result<Credentials, AuthorityError> {
        let role = identity.role();
        if !certificate::is_server(role) && !hosts.is_empty() {
            return Err(AuthorityError::NotAServer(role));
        }
        if let Some(host) = hosts.iter().find(|host| !is_ordinary(host)) {
            return Err(AuthorityError::Host(host.clone()));
        }
        let names: Vec<_> = certificate::reserved_names(role).chain(hosts.iter().cloned()).collect();
        let mut params = CertificateParams::new(names)?;
        params.subject_alt_names.push(SanType::URI(certificate::uri(identity).try_into()?));
        params.distinguished_name = subject(role.name(), identity.name());
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        // No key usage is stated: QEMU 7 would insist on key encipherment, which an ECDSA key cannot do.
        params.extended_key_usages =
            if certificate::is_server(role) { vec![ServerAuth, ClientAuth] } else { vec![ClientAuth] };

        let key = new_key()?;
        let signed = dated(params, lifetime)?.signed_by(&key, &self.issuer()?)?;
        let credentials = Credentials {
            authorities: self.certificate.clone(),
            revocations: None,
            certificate: signed.pem(),
            key: key.serialize_pem(),
        };
        // This finds an authority that has expired, or whose key belongs to another authority.
        Endpoint::check(&credentials)?;
        Ok(credentials)
    }

    /// Signs a revocation list. `revoked` must hold every certificate that has ever been revoked.
    pub fn revocation_list(&self, revoked: &[Issued]) -> Result<String, AuthorityError> {
        self.list_beyond(&[], revoked)
    }

    /// Signs a list of all that the `earlier` ones name, and of the certificates that are `revoked`.
    pub fn list_beyond(&self, earlier: &[Revocations], revoked: &[Issued]) -> Result<String, AuthorityError> {
        let named = earlier.iter().flat_map(Revocations::serials);
        let serials = BTreeSet::from_iter(named.chain(revoked.iter().map(|issued| &issued.serial)));
        let since = OffsetDateTime::now_utc() - BACKDATED;
        let entry = |serial: &&Vec<u8>| RevokedCertParams {
            serial_number: SerialNumber::from_slice(serial),
            revocation_time: since,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update: since,
            next_update: since + LIST_LIFETIME,
            crl_number: (serials.len() as u64 + 1).into(),
            issuing_distribution_point: None,
            revoked_certs: serials.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        Ok(list.signed_by(&self.issuer()?)?.pem()?)
    }

    fn issuer(&self) -> Result<Issuer<'static, KeyPair>, AuthorityError> {
        let key = KeyPair::from_pem(&self.key)?;
        Ok(Issuer::new(own_params(&key), key))
    }
}

/// Returns the parameters of the authority's own certificate. They follow from the key alone, so issuing never has
/// to parse the authority's certificate.
fn own_params(key: &KeyPair) -> CertificateParams {
    let mark: String = key.public_key_raw().iter().rev().take(6).map(|byte| format!("{byte:02x}")).collect();
    let mut params = CertificateParams::default();
    params.distinguished_name = subject("authority", &format!("Weir {mark}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    params
}

/// Returns a subject, which is only for people who look at the certificate. Nothing is decided by it.
fn subject(unit: &str, name: &str) -> DistinguishedName {
    let mut subject = DistinguishedName::new();
    subject.push(DnType::OrganizationalUnitName, unit);
    subject.push(DnType::CommonName, name);
    subject
}

fn dated(mut params: CertificateParams, lifetime: Duration) -> Result<CertificateParams, AuthorityError> {
    let now = OffsetDateTime::now_utc();
    let end = lifetime.try_into().ok().and_then(|lifetime| now.checked_add(lifetime));
    (params.not_before, params.not_after) = (now - BACKDATED, end.ok_or(AuthorityError::Lifetime)?);
    Ok(params)
}

/// Whether an operator may ask for this host name. A name in Weir's own domain, or a wildcard, would let a server
/// pass for one of another role.
fn is_ordinary(host: &str) -> bool {
    let last_label = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
    ServerName::try_from(host).is_ok() && !last_label.eq_ignore_ascii_case(DOMAIN)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_authority_and_its_members_have_keys_on_the_cheaper_curve() {
        let lifetime = Duration::from_secs(3600);
        let authority = Authority::create(lifetime).unwrap();
        let member = authority.issue(&Identity::new(Role::Node, "n0").unwrap(), &[], lifetime).unwrap();
        for key in [authority.key, member.key] {
            assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        }
    }
}
