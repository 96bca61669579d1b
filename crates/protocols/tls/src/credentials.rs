//! Checks a process's credentials, and makes the configurations of its handshakes from them.

use std::sync::Arc;

use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, cipher_suite};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use weir_core::{Expiry, Identity};
use weir_host::tls::Credentials;

use crate::revocation::Revocations;
use crate::validity::Validity;
use crate::{CredentialsError, certificate};

/// Credentials that are valid now, by their own authority.
pub struct Parsed {
    pub credentials: Arc<Credentials>,
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    pub certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
    pub identity: Identity,
    validity: Validity,
    authority_validity: Validity,
}

/// The configurations that say whom a handshake accepts. They change with each revocation list and each renewal.
pub struct HandshakeConfigs {
    pub revocations: Arc<Revocations>,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub nbd_server: Arc<ServerConfig>,
}

impl Parsed {
    pub fn from(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let malformed = |what| move |error| CredentialsError::Pem(what, error);
        let mut roots = RootCertStore::empty();
        let mut validities = Vec::new();
        for authority in CertificateDer::pem_slice_iter(credentials.authorities.as_bytes()) {
            let authority = authority.map_err(malformed("authority's certificate"))?;
            validities.push(Validity::of(&authority));
            roots.add(authority)?;
        }
        let certificate = certificate::decode(&credentials.certificate)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes()).map_err(malformed("key"))?;
        let (provider, roots) = (Arc::new(provider()), Arc::new(roots));
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;
        let identity = certificate::identity(&certificate).ok_or(CredentialsError::Nameless)?;
        let issuer = roots.roots.iter().position(|root| certificate::names_issuer(&certificate, root));
        let both = Validity::of(&certificate).zip(issuer.and_then(|place| validities[place]));
        let (validity, authority_validity) = both.ok_or(CredentialsError::Malformed)?;
        let credentials = Arc::new(credentials.clone());
        Ok(Self { credentials, provider, roots, certificate, key, identity, validity, authority_validity })
    }

    pub fn expiries(&self) -> [Expiry; 2] {
        [self.validity.expiry(&self.identity), self.authority_validity.expiry(Expiry::AUTHORITY)]
    }

    /// Whether the issuer of a certificate that has been verified before is still among the authorities.
    pub fn trusts_issuer_of(&self, certificate: &CertificateDer<'_>) -> bool {
        self.roots.roots.iter().any(|root| certificate::names_issuer(certificate, root))
    }

    /// Makes the configurations. No session is ever resumed, so every connection checks a certificate and nothing is
    /// kept for strangers. An authority that has given no list has revoked nothing.
    pub fn configs(&self, revocations: Arc<Revocations>) -> Result<HandshakeConfigs, CredentialsError> {
        let Self { provider, roots, certificate, key, .. } = self;
        let lists = revocations.signed_by(&self.credentials.authorities);
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists.clone())
            .allow_unknown_revocation_status();
        let of_clients = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(lists)
            .allow_unknown_revocation_status();
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&TLS13])?
            .with_webpki_verifier(of_servers.build()?)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        client.enable_secret_extraction = true;
        let of_clients = of_clients.build()?;
        let server = |versions| {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(versions)?
                .with_client_cert_verifier(of_clients.clone())
                .with_single_cert(vec![certificate.clone()], key.clone_key())?;
            server.enable_secret_extraction = true;
            server.ignore_client_order = true;
            server.require_ems = true;
            server.send_tls13_tickets = 0;
            server.session_storage = Arc::new(NoServerSessionStorage {});
            Ok::<_, CredentialsError>(Arc::new(server))
        };
        let versions = [&TLS13, &TLS12];
        let (server, nbd_server) = (server(&versions[..1])?, server(&versions)?);
        Ok(HandshakeConfigs { revocations, client: client.into(), server, nbd_server })
    }
}

/// Returns a provider that offers the ciphers which [`record`](crate::record) has, with the fastest first.
fn provider() -> CryptoProvider {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
        cipher_suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
    ];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}
