//! The interface by which each end of a stream proves who it is. `weir-tls` implements it. A host without it trusts
//! everyone.

use std::io;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::LocalBoxFuture;
use weir_core::{Expiry, Identity, Role};

use crate::net::Stream;

/// A handshake yields the stream to use from then on, which knows its [peer](Stream::peer). The caller bounds
/// its time. Where either end does not accept the other, the error is [`io::ErrorKind::PermissionDenied`]; a
/// caller that is not accepted learns so only when it first reads.
pub trait Tls {
    /// Does the caller's half of a handshake. It succeeds only if the other end has the role of `server`.
    fn call(&self, stream: Rc<dyn Stream>, server: Role) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>>;

    fn answer(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>>;

    /// Answers as [`Tls::answer`] does, but also in TLS 1.2, which the NBD protocol asks of a server.
    fn answer_nbd_client(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>>;

    /// Takes this list in place of [`Credentials::revocations`], and closes the streams whose peers are in it.
    /// Returns how many those were.
    fn revoke(&self, list: &str) -> io::Result<usize>;

    /// Takes these authorities, this certificate and its key for all later handshakes, or changes nothing. The
    /// certificate must be for the same identity. It closes the streams of peers whose authority is no longer among
    /// those trusted, and returns how many those were. It ignores the revocations.
    fn renew(&self, credentials: Credentials) -> io::Result<usize>;

    fn identity(&self) -> &Identity;

    /// Returns the expiry of our own certificate and of its authority's. It adds those of the peers that do not report
    /// their own: the members of etcd as they were last seen, and the connected clients whose certificates are due.
    fn expiries(&self) -> Vec<Expiry>;

    /// Returns the credentials, for libraries and threads that make connections of their own. A renewal replaces them.
    fn credentials(&self) -> Arc<Credentials>;

    /// Returns the revocations that are in force, for the same libraries. A new list replaces them.
    fn revoked(&self) -> Arc<dyn Revoked>;
}

pub trait Revoked: Send + Sync {
    /// The certificate is in DER format.
    fn names(&self, certificate: &[u8]) -> bool;
}

/// A process's certificates and key, in PEM format.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    /// The certificates of the authorities that are trusted.
    pub authorities: String,
    /// The authorities' lists of the certificates that they have revoked.
    pub revocations: Option<String>,
    pub certificate: String,
    pub key: String,
}

/// This is written by hand to keep the key out of logs.
impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

/// Returns the host name that every certificate of a role is valid for, wherever its holder runs.
pub fn host_name(role: Role) -> String {
    format!("{role}.{DOMAIN}")
}

/// This domain is never looked up in DNS. No certificate is issued for names in it other than the roles'.
pub const DOMAIN: &str = "weir";
