//! Proving who is at each end of a stream. `weir-tls` provides it, and a host without it trusts everyone.

use std::io;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_core::{Identity, Role};

use crate::net::Stream;

/// A handshake yields the stream to use from then on, which knows its [peer](Stream::peer). The caller bounds
/// its time. Where either end does not accept the other, the error is [`io::ErrorKind::PermissionDenied`]; a
/// caller that is not accepted learns so only when it first reads.
pub trait Tls {
    /// Succeeds only if the other end has the role of `server`.
    fn call(&self, stream: Rc<dyn Stream>, server: Role) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>>;

    fn answer(&self, stream: Rc<dyn Stream>) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>>;

    /// Takes this list in place of [`Credentials::revocations`], and closes the streams whose peers are in it.
    /// Returns how many those were.
    fn revoke(&self, list: &str) -> io::Result<usize>;

    fn identity(&self) -> &Identity;

    /// For libraries and threads that make connections of their own. They are as they were at the start.
    fn credentials(&self) -> &Credentials;
}

/// In PEM.
#[derive(Clone)]
pub struct Credentials {
    /// The certificates of the authorities that are trusted.
    pub authorities: String,
    /// Their lists of the certificates that they have taken back.
    pub revocations: Option<String>,
    pub certificate: String,
    pub key: String,
}

/// Keeps the key out of logs.
impl std::fmt::Debug for Credentials {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("Credentials").finish_non_exhaustive()
    }
}

/// What every certificate of a role is valid for, wherever its holder runs.
pub fn host_name(role: Role) -> String {
    format!("{role}.{DOMAIN}")
}

/// Never looked up. No certificate is issued for other names in it.
pub const DOMAIN: &str = "weir";
