//! Both ends of the Network Block Device protocol.
//!
//! It may touch a client's stream, and knows nothing of how volumes are stored.
//!
//! A server calls [`negotiate`], and then runs its own loop around the [`Dialect`] that it returns, and its
//! [`Replies`], which do no I/O. The [`Client`] is for the simulator and the benchmark.

mod client;
mod errno;
mod protocol;
mod send;
mod server;

pub use client::{Client, ClientError, Span};
pub use errno::Errno;
pub use protocol::MAX_PAYLOAD_BYTES;
pub use server::{
    Catalog, Command, Context, Dialect, ExportInfo, HandshakeError, Negotiated, Parsed, ProtocolError,
    REQUEST_HEADER_BYTES, Replies, Request, SMALL_WRITE_BYTES, Unavailable, holds_disconnect, negotiate,
};
