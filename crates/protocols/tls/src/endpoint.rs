//! One process's credentials, made ready for handshakes in both directions.

use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

use futures::future::LocalBoxFuture;
use rustls::ServerConfig;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use weir_core::{Expiry, Identity, Role};
use weir_host::Host;
use weir_host::net::Stream;
use weir_host::tls::{Credentials, Revoked, Tls, host_name};

use crate::CredentialsError;
use crate::credentials::{HandshakeConfigs, Parsed};
use crate::doorway::Doorway;
use crate::handshake::{Handshake, Side};
use crate::refusal::{PEER_IS_REVOKED, denied};
use crate::revocation::{Peer, Revocations};
use crate::validity::Validity;

/// One thread's TLS endpoint.
pub struct Endpoint {
    host: Host,
    shared: Arc<Shared>,
    doorway: Doorway,
}

/// What the threads of a process have in common.
pub struct Shared {
    identity: Identity,
    trust: Mutex<Trust>,
}

struct Trust {
    own: Parsed,
    configs: HandshakeConfigs,
    /// The peer of every stream whose handshake is over, so that those of a revoked peer can be closed.
    peers: Vec<Weak<Peer>>,
    /// The certificate that each member of etcd has shown last.
    etcd_members: BTreeMap<Identity, Validity>,
}

impl Trust {
    fn accepts(&self, peer: &Peer) -> bool {
        !self.configs.revocations.include(&peer.certificate) && self.own.trusts_issuer_of(&peer.certificate)
    }

    /// Closes the streams whose peers are no longer accepted, and returns how many those were.
    fn close_unaccepted_peers(&self) -> usize {
        let open = self.peers.iter().filter_map(Weak::upgrade);
        open.filter(|peer| !self.accepts(peer)).inspect(|peer| peer.revoke()).count()
    }

    fn take_list(&mut self, list: &str) -> Result<(), CredentialsError> {
        let authorities = &self.own.credentials.authorities;
        let offered = Revocations::parse(list, authorities)?;
        if !offered.is_from(authorities) {
            return Err(CredentialsError::ForeignRevocationList);
        }
        self.configs = self.own.configs(self.configs.revocations.joined_by(offered)?.into())?;
        Ok(())
    }

    /// Returns the handshake configurations for credentials that have not been revoked.
    fn configs_for(
        own: &Parsed,
        revocations: Arc<Revocations>,
    ) -> Result<HandshakeConfigs, CredentialsError> {
        if revocations.include(&own.certificate) {
            Err(CredentialsError::Revoked)
        } else {
            own.configs(revocations)
        }
    }
}

impl Endpoint {
    pub fn check(credentials: &Credentials) -> Result<(), CredentialsError> {
        Parsed::from(credentials).map(drop)
    }

    pub fn new(host: &Host, credentials: Credentials) -> Result<Self, CredentialsError> {
        let own = Parsed::from(&credentials)?;
        let revocations =
            credentials.revocations.as_deref().map(|list| Revocations::parse(list, &credentials.authorities));
        let configs = Trust::configs_for(&own, revocations.transpose()?.unwrap_or_default().into())?;
        let identity = own.identity.clone();
        let trust = Mutex::new(Trust { own, configs, peers: Vec::new(), etcd_members: BTreeMap::new() });
        Ok(Self::sharing(host, Arc::new(Shared { identity, trust })))
    }

    /// Returns an endpoint for another thread of the same process.
    pub fn sharing(host: &Host, shared: Arc<Shared>) -> Self {
        Self { host: host.clone(), shared, doorway: Doorway::default() }
    }

    pub fn shared(&self) -> Arc<Shared> {
        self.shared.clone()
    }

    fn trust(&self) -> MutexGuard<'_, Trust> {
        self.shared.trust.lock().expect("nothing that holds the lock panics")
    }

    async fn finish_handshake(&self, handshake: Handshake<impl Side>) -> io::Result<Rc<dyn Stream>> {
        let stream = handshake.finish().await?;
        let peer = stream.peer.as_ref().expect("this handshake needs a certificate");
        let mut trust = self.trust();
        // A handshake uses the configuration from when it began, so the peer may have been revoked since.
        if !trust.accepts(peer) {
            return Err(denied(PEER_IS_REVOKED));
        }
        let Trust { peers, etcd_members, .. } = &mut *trust;
        if peer.identity.role() == Role::Etcd {
            etcd_members.insert(peer.identity.clone(), peer.validity);
        }
        if peers.len() == peers.capacity() {
            peers.retain(|peer| peer.strong_count() > 0);
            // This makes room for as many more peers as the next clean-up will have to look at, so its cost for each
            // handshake is constant.
            peers.reserve(peers.len());
        }
        peers.push(Arc::downgrade(peer));
        Ok(Rc::new(stream))
    }

    async fn answer_with(
        &self,
        config: Arc<ServerConfig>,
        stream: Rc<dyn Stream>,
    ) -> io::Result<Rc<dyn Stream>> {
        let session = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        let mut secured = Handshake::new(stream.clone(), session);
        // A connection that sends nothing does not wait in the queue of handshakes.
        secured.read_more().await?;
        self.doorway.wait_for_turn(&self.host).await;
        self.finish_handshake(secured)
            .await
            .inspect_err(|error| self.doorway.note_failure(stream.origin(), error))
    }
}

impl Tls for Endpoint {
    fn call(&self, stream: Rc<dyn Stream>, server: Role) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(async move {
            let name = ServerName::try_from(host_name(server)).map_err(io::Error::other)?;
            let config = self.trust().configs.client.clone();
            let session = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
            self.finish_handshake(Handshake::new(stream, session)).await
        })
    }

    fn answer(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(self.answer_with(self.trust().configs.server.clone(), stream))
    }

    fn answer_nbd_client(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(self.answer_with(self.trust().configs.nbd_server.clone(), stream))
    }

    fn revoke(&self, list: &str) -> io::Result<usize> {
        let mut trust = self.trust();
        trust.take_list(list).map_err(io::Error::other)?;
        Ok(trust.close_unaccepted_peers())
    }

    fn renew(&self, credentials: Credentials) -> io::Result<usize> {
        let own = Parsed::from(&credentials).map_err(io::Error::other)?;
        if own.identity != self.shared.identity {
            return Err(io::Error::other(CredentialsError::WrongIdentity(own.identity)));
        }
        let mut trust = self.trust();
        trust.configs =
            Trust::configs_for(&own, trust.configs.revocations.clone()).map_err(io::Error::other)?;
        trust.own = own;
        Ok(trust.close_unaccepted_peers())
    }

    fn identity(&self) -> &Identity {
        &self.shared.identity
    }

    fn expiries(&self) -> Vec<Expiry> {
        let trust = self.trust();
        let mut tenants = BTreeMap::<Identity, Validity>::new();
        for peer in trust.peers.iter().filter_map(Weak::upgrade) {
            // A guest keeps the certificate that it started with, so a tenant's oldest is the one that counts.
            if matches!(
                peer.identity.role(),
                Role::Tenant
                    | Role::Hypervisor
                    | Role::Platform
                    | Role::TenantAdmin
                    | Role::Backup
                    | Role::Reader
                    | Role::Mirror
            ) && tenants.get(&peer.identity).is_none_or(|known| peer.validity.until < known.until)
            {
                tenants.insert(peer.identity.clone(), peer.validity);
            }
        }
        let expiry = |(holder, validity): (&Identity, &Validity)| validity.expiry(holder);
        let due_tenants = tenants.iter().map(expiry).filter(|expiry| expiry.is_due);
        trust
            .own
            .expiries()
            .into_iter()
            .chain(trust.etcd_members.iter().map(expiry))
            .chain(due_tenants)
            .collect()
    }

    fn credentials(&self) -> Arc<Credentials> {
        self.trust().own.credentials.clone()
    }

    fn revoked(&self) -> Arc<dyn Revoked> {
        self.trust().configs.revocations.clone()
    }
}
