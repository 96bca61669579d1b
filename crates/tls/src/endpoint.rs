//! One process's credentials, made ready for handshakes in both directions.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rustls::client::Resumption;
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, cipher_suite};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, VerifierBuilderError, WebPkiClientVerifier};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};
use tokio::sync::Mutex;
use weir_core::{Identity, Role};
use weir_host::Host;
use weir_host::net::Stream;
use weir_host::tls::{Credentials, Tls, host_name};

use crate::certificate;
use crate::stream::TlsStream;

/// Anybody can make a server sign, on the thread that serves everybody else. This caps the share of its time.
const BETWEEN_HANDSHAKES: Duration = Duration::from_micros(500);

#[derive(Debug, thiserror::Error)]
pub enum CredentialsError {
    #[error("the {0} is not in PEM: {1}")]
    Pem(&'static str, pem::Error),
    #[error("there is no authority to trust: {0}")]
    NoAuthority(#[from] VerifierBuilderError),
    #[error("the certificate names no role: it was not issued by Weir")]
    Nameless,
    #[error(transparent)]
    Invalid(#[from] rustls::Error),
}

pub struct Endpoint {
    host: Host,
    credentials: Credentials,
    identity: Identity,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    turn: Mutex<()>,
    refusals: std::cell::Cell<u64>,
}

/// Credentials that are valid now, by their own authority.
struct Parsed {
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    verifier: Arc<dyn ClientCertVerifier>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
    identity: Identity,
}

impl Parsed {
    fn from(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let malformed = |what| move |error| CredentialsError::Pem(what, error);
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(credentials.authorities.as_bytes()) {
            roots.add(authority.map_err(malformed("authority's certificate"))?)?;
        }
        let certificate = CertificateDer::from_pem_slice(credentials.certificate.as_bytes())
            .map_err(malformed("certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes()).map_err(malformed("key"))?;
        let (provider, roots) = (Arc::new(provider()), Arc::new(roots));
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;
        let identity = certificate::identity(&certificate).ok_or(CredentialsError::Nameless)?;
        Ok(Self { provider, roots, verifier, certificate, key, identity })
    }
}

/// TLS 1.3 only, and its fastest cipher first.
fn provider() -> CryptoProvider {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

impl Endpoint {
    pub fn check(credentials: &Credentials) -> Result<(), CredentialsError> {
        Parsed::from(credentials).map(drop)
    }

    /// No session is ever resumed, so every connection checks a certificate and nothing is kept for strangers.
    pub fn new(host: &Host, credentials: Credentials) -> Result<Self, CredentialsError> {
        let Parsed { provider, roots, verifier, certificate, key, identity } = Parsed::from(&credentials)?;
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate], key)?;
        server.ignore_client_order = true;
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        let (client, server, (turn, refusals)) = (client.into(), server.into(), Default::default());
        Ok(Self { host: host.clone(), credentials, identity, client, server, turn, refusals })
    }

    /// Ever more rarely, so that a stranger cannot fill the log.
    fn note_refusal(&self, stream: &dyn Stream, error: &io::Error) {
        let refusals = self.refusals.get() + 1;
        self.refusals.set(refusals);
        if refusals <= 100 || refusals.is_multiple_of(10_000) {
            let from = stream.origin().map(|origin| origin.to_string());
            tracing::warn!(from, %error, refusals, "refusing a connection");
        }
    }
}

impl Tls for Endpoint {
    fn call(&self, stream: Rc<dyn Stream>, server: Role) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(async move {
            let name = ServerName::try_from(host_name(server)).map_err(io::Error::other)?;
            let session = ClientConnection::new(self.client.clone(), name).map_err(io::Error::other)?;
            TlsStream::new(stream, session.into()).shake_hands().await
        })
    }

    fn answer(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(async move {
            let session = ServerConnection::new(self.server.clone()).map_err(io::Error::other)?;
            let secured = TlsStream::new(stream.clone(), session.into());
            // Connections that say nothing take no turn.
            secured.until_spoken_to().await?;
            let turn = self.turn.lock().await;
            self.host.sleep(BETWEEN_HANDSHAKES).await;
            drop(turn);
            secured.shake_hands().await.inspect_err(|error| {
                if error.kind() == io::ErrorKind::PermissionDenied {
                    self.note_refusal(&*stream, error);
                }
            })
        })
    }

    fn identity(&self) -> &Identity {
        &self.identity
    }

    fn credentials(&self) -> &Credentials {
        &self.credentials
    }
}
