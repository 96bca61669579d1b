//! The server's end: a handshake, then requests and replies.

mod handshake;
mod options;
mod reply;
mod request;

pub use handshake::{Catalog, HandshakeError, Session, Unavailable, negotiate};
pub use reply::Replies;
pub use request::{Command, Parsed, ProtocolError, REQUEST_HEADER_BYTES, Request};

/// What a handshake settled. It parses that connection's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub size_bytes: u64,
    pub structured_replies: bool,
    /// Whether the client chose `base:allocation`, which it can only do with structured replies.
    pub block_status: bool,
}
