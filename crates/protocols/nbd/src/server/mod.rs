//! The server's end: a handshake, then requests and replies.

mod contexts;
mod handshake;
mod options;
mod reply;
mod request;

pub use contexts::Context;
pub use handshake::{Catalog, HandshakeError, Negotiated, Unavailable, negotiate};
pub use reply::Replies;
pub use request::{
    Command, Parsed, ProtocolError, REQUEST_HEADER_BYTES, Request, SMALL_WRITE_BYTES, holds_disconnect,
};

/// What a client is told about an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExportInfo {
    pub size_bytes: u64,
    pub is_read_only: bool,
    /// Whether a client may spread its requests over several connections.
    pub offers_multi_conn: bool,
}

/// What was agreed in a handshake. That connection's requests are parsed and checked by it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub export: ExportInfo,
    pub structured_replies: bool,
    /// Whether the client chose `base:allocation`. It can choose contexts only with structured replies.
    pub allocation: bool,
    /// How many dirty bitmaps the client chose.
    pub bitmaps: u8,
}

impl Dialect {
    /// Returns the contexts that each request for block status is answered for.
    pub fn contexts(self) -> impl Iterator<Item = Context> {
        let allocation = self.allocation.then_some(Context::Allocation);
        allocation.into_iter().chain((0..self.bitmaps.into()).map(Context::Bitmap))
    }
}
