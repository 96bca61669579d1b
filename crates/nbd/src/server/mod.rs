//! The server's end: a handshake, then requests and replies.

mod handshake;
mod options;
mod reply;
mod request;

pub use handshake::{Catalog, HandshakeError, Negotiated, Unavailable, negotiate};
pub use reply::Replies;
pub use request::{Command, Parsed, ProtocolError, REQUEST_HEADER_BYTES, Request};

/// What a client is told about an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportInfo {
    pub size_bytes: u64,
    pub is_read_only: bool,
    /// Whether a client may spread its requests over several connections.
    pub offers_multi_conn: bool,
}

/// What a handshake settled. It parses that connection's requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub export: ExportInfo,
    pub structured_replies: bool,
    /// Whether the client chose `base:allocation`, which it can only do with structured replies.
    pub block_status: bool,
}
