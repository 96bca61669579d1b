//! One process's credentials, made ready for handshakes in both directions.

use std::cell::Cell;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rustls::client::{Resumption, UnbufferedClientConnection, WebPkiServerVerifier};
use rustls::crypto::CryptoProvider;
use rustls::crypto::aws_lc_rs::{self, cipher_suite};
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{
    NoServerSessionStorage, UnbufferedServerConnection, VerifierBuilderError, WebPkiClientVerifier,
};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use weir_core::{Identity, Role};
use weir_host::Host;
use weir_host::net::Stream;
use weir_host::tls::{Credentials, Tls, host_name};

use crate::certificate;
use crate::handshake::{Handshake, Side};
use crate::refusal::{PEER_IS_REVOKED, denied};
use crate::revocation::{Peer, Revocations};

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
    #[error("the revocation list is empty or damaged")]
    RevocationList,
    #[error("the certificate has been revoked")]
    Revoked,
    #[error(transparent)]
    Invalid(#[from] rustls::Error),
}

/// Of one thread.
pub struct Endpoint {
    host: Host,
    shared: Arc<Shared>,
    turn: tokio::sync::Mutex<()>,
    refusals: Cell<u64>,
}

/// What the threads of a process have in common.
pub struct Shared {
    credentials: Credentials,
    own: Parsed,
    trust: Mutex<Trust>,
}

struct Trust {
    terms: Terms,
    /// Of every stream whose handshake is over, so that those of a revoked peer can be closed.
    peers: Vec<Weak<Peer>>,
}

/// Credentials that are valid now, by their own authority.
struct Parsed {
    provider: Arc<CryptoProvider>,
    roots: Arc<RootCertStore>,
    certificate: CertificateDer<'static>,
    key: PrivateKeyDer<'static>,
    identity: Identity,
}

/// Whom a handshake accepts. They change with each revocation list.
struct Terms {
    revocations: Revocations,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
}

impl Parsed {
    fn from(credentials: &Credentials) -> Result<Self, CredentialsError> {
        let malformed = |what| move |error| CredentialsError::Pem(what, error);
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(credentials.authorities.as_bytes()) {
            roots.add(authority.map_err(malformed("authority's certificate"))?)?;
        }
        let certificate = certificate::decode(&credentials.certificate)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key.as_bytes()).map_err(malformed("key"))?;
        let (provider, roots) = (Arc::new(provider()), Arc::new(roots));
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        verifier.verify_client_cert(&certificate, &[], UnixTime::now())?;
        let identity = certificate::identity(&certificate).ok_or(CredentialsError::Nameless)?;
        Ok(Self { provider, roots, certificate, key, identity })
    }

    /// No session is ever resumed, so every connection checks a certificate and nothing is kept for strangers.
    /// An authority that has given no list has revoked nothing.
    fn terms(&self, revocations: Revocations) -> Result<Terms, CredentialsError> {
        let Self { provider, roots, certificate, key, .. } = self;
        let of_servers = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(revocations.encoded.clone())
            .allow_unknown_revocation_status();
        let of_clients = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .with_crls(revocations.encoded.clone())
            .allow_unknown_revocation_status();
        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_webpki_verifier(of_servers.build()?)
            .with_client_auth_cert(vec![certificate.clone()], key.clone_key())?;
        client.resumption = Resumption::disabled();
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(of_clients.build()?)
            .with_single_cert(vec![certificate.clone()], key.clone_key())?;
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        server.ignore_client_order = true;
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(Terms { revocations, client: client.into(), server: server.into() })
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

    pub fn new(host: &Host, credentials: Credentials) -> Result<Self, CredentialsError> {
        let own = Parsed::from(&credentials)?;
        let revocations = credentials.revocations.as_deref().map(Revocations::parse);
        let terms = own.terms(revocations.transpose()?.unwrap_or_default())?;
        if terms.revocations.include(&own.certificate) {
            return Err(CredentialsError::Revoked);
        }
        let trust = Mutex::new(Trust { terms, peers: Vec::new() });
        Ok(Self::sharing(host, Arc::new(Shared { credentials, own, trust })))
    }

    /// For another thread of the same process.
    pub fn sharing(host: &Host, shared: Arc<Shared>) -> Self {
        Self { host: host.clone(), shared, turn: Default::default(), refusals: Cell::new(0) }
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    fn trust(&self) -> MutexGuard<'_, Trust> {
        self.shared.trust.lock().expect("nothing that holds the lock panics")
    }

    async fn shake_hands(&self, handshake: Handshake<impl Side>) -> io::Result<Rc<dyn Stream>> {
        let stream = handshake.finish().await?;
        let Trust { terms, peers } = &mut *self.trust();
        // A handshake goes by the list that there was when it began.
        if terms.revocations.include(&stream.peer.certificate) {
            return Err(denied(PEER_IS_REVOKED));
        }
        if peers.len() == peers.capacity() {
            peers.retain(|peer| peer.strong_count() > 0);
            // So that the next sweep is as many handshakes away as it has work.
            peers.reserve(peers.len());
        }
        peers.push(Arc::downgrade(&stream.peer));
        Ok(Rc::new(stream))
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
            let config = self.trust().terms.client.clone();
            let session = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
            self.shake_hands(Handshake::new(stream, session)).await
        })
    }

    fn answer(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(async move {
            let config = self.trust().terms.server.clone();
            let session = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
            let mut secured = Handshake::new(stream.clone(), session);
            // Connections that say nothing take no turn.
            secured.until_spoken_to().await?;
            let turn = self.turn.lock().await;
            self.host.sleep(BETWEEN_HANDSHAKES).await;
            drop(turn);
            self.shake_hands(secured).await.inspect_err(|error| {
                if error.kind() == io::ErrorKind::PermissionDenied {
                    self.note_refusal(&*stream, error);
                }
            })
        })
    }

    fn revoke(&self, list: &str) -> io::Result<usize> {
        let terms = Revocations::parse(list).and_then(|parsed| self.shared.own.terms(parsed));
        let Trust { terms: current, peers } = &mut *self.trust();
        *current = terms.map_err(io::Error::other)?;
        let is_revoked = |peer: &Arc<Peer>| current.revocations.include(&peer.certificate);
        Ok(peers.iter().filter_map(Weak::upgrade).filter(is_revoked).inspect(|peer| peer.revoke()).count())
    }

    fn identity(&self) -> &Identity {
        &self.shared.own.identity
    }

    fn credentials(&self) -> &Credentials {
        &self.shared.credentials
    }
}
