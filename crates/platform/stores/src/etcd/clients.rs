//! Makes the clients of etcd's members. Their library checks no revocation list, so it is given a verifier that does.

use std::fmt;
use std::sync::Arc;

use etcd_client::{BalancedChannelBuilder, Channel, Client, ConnectOptions, Error, Identity, TlsOptions};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{CertificateError, DigitallySignedStruct, RootCertStore, SignatureScheme};
use tokio::sync::mpsc::{self, Sender};
use tonic::transport::channel::Change;
use tonic::transport::{Endpoint, Uri};
use weir_core::Role;
use weir_host::Host;
use weir_host::tls::{Credentials, Revoked, host_name};

use super::{BadEndpoints, CONNECT_TIMEOUT, KEEP_ALIVE, KEEP_ALIVE_TIMEOUT};

pub struct Trust {
    credentials: Arc<Credentials>,
    revoked: Arc<dyn Revoked>,
}

impl PartialEq for Trust {
    fn eq(&self, other: &Self) -> bool {
        self.credentials == other.credentials && Arc::ptr_eq(&self.revoked, &other.revoked)
    }
}

impl Trust {
    pub fn of(host: &Host) -> Option<Self> {
        host.tls().map(|tls| Self { credentials: tls.credentials(), revoked: tls.revoked() })
    }

    fn options(&self) -> TlsOptions {
        let identity = Identity::from_pem(&self.credentials.certificate, &self.credentials.key);
        TlsOptions::new().identity(identity).domain_name(host_name(Role::Etcd))
    }

    fn verifier(&self) -> Result<Arc<Verifier>, Error> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(
            CertificateDer::pem_slice_iter(self.credentials.authorities.as_bytes()).flatten(),
        );
        let usual =
            WebPkiServerVerifier::builder_with_provider(roots.into(), aws_lc_rs::default_provider().into());
        let usual = usual.build().map_err(|why| Error::InvalidArgs(why.to_string()))?;
        Ok(Arc::new(Verifier { usual, revoked: self.revoked.clone() }))
    }
}

/// Returns a client for each member. None connects until it is used.
pub async fn clients_of(endpoints: &[String], trust: Option<&Trust>) -> Result<Vec<Client>, BadEndpoints> {
    let mut clients = Vec::new();
    for endpoint in endpoints {
        let client = client_of(endpoint, trust).await;
        clients.push(client.map_err(|error| BadEndpoints::Invalid(endpoint.clone(), error.into()))?);
    }
    Ok(clients)
}

async fn client_of(endpoint: &str, trust: Option<&Trust>) -> Result<Client, Error> {
    let options = ConnectOptions::new()
        .with_connect_timeout(CONNECT_TIMEOUT)
        .with_keep_alive(KEEP_ALIVE, KEEP_ALIVE_TIMEOUT)
        .with_keep_alive_while_idle(false);
    let Some(trust) = trust else { return Client::connect([endpoint], Some(options)).await };
    let (channel, to_channel) = tonic::transport::Channel::balance_channel(1);
    let (to_us, mut diverted) = mpsc::channel(1);
    let options = Some(options.with_tls(trust.options()));
    let client =
        Client::connect_with_balanced_channel([endpoint], options, Diversion { channel, to_us }).await?;
    let unexpected = || Error::InvalidArgs("its certificate cannot be checked".into());
    let Ok(Change::Insert(uri, endpoint)) = diverted.try_recv() else { return Err(unexpected()) };
    let endpoint = endpoint.tls_config_with_verifier(trust.options(), trust.verifier()?)?;
    to_channel.try_send(Change::Insert(uri, endpoint)).map_err(|_| unexpected())?;
    Ok(client)
}

/// Takes the endpoint that the library has built, on its way to the channel.
struct Diversion {
    channel: tonic::transport::Channel,
    to_us: Sender<Change<Uri, Endpoint>>,
}

impl BalancedChannelBuilder for Diversion {
    type Error = Error;

    fn balanced_channel(self, _: usize) -> Result<(Channel, Sender<Change<Uri, Endpoint>>), Error> {
        Ok((Channel::Tonic(self.channel), self.to_us))
    }
}

struct Verifier {
    usual: Arc<WebPkiServerVerifier>,
    revoked: Arc<dyn Revoked>,
}

impl fmt::Debug for Verifier {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.usual.fmt(f)
    }
}

impl ServerCertVerifier for Verifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        if self.revoked.names(certificate) {
            return Err(CertificateError::Revoked.into());
        }
        self.usual.verify_server_cert(certificate, intermediates, name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls12_signature(message, certificate, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.usual.verify_tls13_signature(message, certificate, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
