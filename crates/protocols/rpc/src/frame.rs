//! The frame, in which every call and reply is sent. Integers are little-endian.
//!
//! ```text
//! 0        4         5      6        8      16              20              24
//! | CRC-32C | version | kind | method | call | message bytes | payload bytes | message | payload |
//! ```
//!
//! The version is that of the sender's release, and every release keeps it in this place. The message begins with
//! its own [format](compat), which may be older. The checksum covers the rest of the header and the message. A
//! payload is made of slots, which carry their own.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_core::checksum;
pub use weir_core::compat::VERSION;
use weir_core::compat::{self, DecodeError, UnknownFormat};
use weir_host::{Inbox, Outbox, QuotaExceeded};

use super::{Addressee, Forbidden};

pub const HEADER_BYTES: usize = 24;
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
pub const MAX_PAYLOAD_BYTES: usize = 40 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Call = 1,
    Reply = 2,
    /// Asks for a `Pong`, to tell a slow call from a dead connection. It may carry an [`Addressee`], or a cluster's name.
    Ping = 3,
    Pong = 4,
    /// The last frame on a connection. Its message is a string that says what was wrong.
    Rejection = 5,
    /// Asks the server to relay this connection to another. After the `Pong`, it only copies bytes.
    Relay = 6,
    /// From a relay. After the `Pong`, a new connection begins inside this one.
    Relayed = 7,
    /// Says, in a string, why the caller's release does not fit the cluster's version. Asking elsewhere would not help.
    Misfit = 8,
}

impl Kind {
    pub const ALL: [Kind; 8] = [
        Kind::Call,
        Kind::Reply,
        Kind::Ping,
        Kind::Pong,
        Kind::Rejection,
        Kind::Relay,
        Kind::Relayed,
        Kind::Misfit,
    ];
}

#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "the peer speaks protocol version {0}, or is not Weir; this is version {VERSION}. A release works only beside \
         the one before it, so upgrade the older of the two, one version at a time"
    )]
    Version(u8),
    #[error("a frame is of unknown kind {0}")]
    UnknownKind(u8),
    #[error("a frame of {0} bytes is too large")]
    TooLarge(u64),
    #[error("a frame fails its checksum")]
    Checksum,
    #[error("method {0} is not served here")]
    UnknownMethod(u16),
    #[error("a message is malformed: {0}")]
    Malformed(postcard::Error),
    #[error("a message cannot be read: {0}")]
    Format(UnknownFormat),
    #[error(transparent)]
    Forbidden(#[from] Forbidden),
    #[error(transparent)]
    QuotaExceeded(#[from] QuotaExceeded),
    #[error("a frame of {0} bytes took too long to arrive")]
    Stalled(usize),
    #[error("the relay cannot reach that server")]
    CannotRelay,
    #[error("this is not {0}")]
    Misdirected(Addressee),
    #[error("{0}")]
    OtherCluster(String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    pub kind: Kind,
    pub method: u16,
    pub call: u64,
}

impl Head {
    pub fn bare(kind: Kind) -> Self {
        Self { kind, method: 0, call: 0 }
    }
}

impl Addressee {
    /// The head of a ping whose message is an addressee. It holds for all the calls that follow.
    pub(super) const HEAD: Head = Head { kind: Kind::Ping, method: 1, call: 0 };
}

pub struct Frame {
    pub head: Head,
    /// The version of the sender's release.
    pub sender: u8,
    pub message: Bytes,
    /// The receiver may change the payload in place.
    pub payload: BytesMut,
}

pub fn decode<T: DeserializeOwned>(message: &[u8]) -> Result<T, FrameError> {
    compat::decode(message).map_err(|error| match error {
        DecodeError::Format(unknown) => FrameError::Format(unknown),
        DecodeError::Malformed(why) => FrameError::Malformed(why),
    })
}

/// There are hundreds of messages, so only their encoding is compiled for each, and not the code that sends them.
pub trait Message {
    fn append_to(&self, out: &mut BytesMut, oldest: u8);
}

impl<T: Serialize> Message for T {
    fn append_to(&self, out: &mut BytesMut, oldest: u8) {
        compat::append(self, oldest, out);
    }
}

pub fn send(outbox: &Outbox, head: Head, message: &dyn Message, payload: Bytes) {
    send_head(outbox, head, compat::FIRST_VERSION, message, payload.len());
    outbox.push(payload);
}

/// Queues a frame without its payload. The caller must queue the payload next. The message is in no format before
/// `oldest`.
pub fn send_head(outbox: &Outbox, head: Head, oldest: u8, message: &dyn Message, payload_bytes: usize) {
    outbox.put(|out| put_head(out, head, oldest, message, payload_bytes));
}

pub(super) fn put_head(
    out: &mut BytesMut,
    head: Head,
    oldest: u8,
    message: &dyn Message,
    payload_bytes: usize,
) {
    let start = out.len();
    out.put_u32_le(0);
    out.put_slice(&[VERSION, head.kind as u8]);
    out.put_u16_le(head.method);
    out.put_u64_le(head.call);
    out.put_u32_le(0);
    out.put_u32_le(payload_bytes as u32);
    message.append_to(out, oldest);
    let frame = &mut out[start..];
    let message_bytes = (frame.len() - HEADER_BYTES) as u32;
    frame[16..20].copy_from_slice(&message_bytes.to_le_bytes());
    let sum = checksum(&frame[4..]);
    frame[..4].copy_from_slice(&sum.to_le_bytes());
}

/// The payload of a ping that tries whether whole blocks pass. The pong brings it back. It is more than one packet holds,
/// even with jumbo frames.
pub(super) const LARGE_PING: Bytes = Bytes::from_static(&[0; 10 << 10]);

pub enum Parsed {
    Frame(Frame),
    NeedsBytes(usize),
}

/// Takes one frame off the front of `buffer`, if all of it is there.
pub fn parse(buffer: &mut BytesMut) -> Result<Parsed, FrameError> {
    let Some(mut header) = buffer.get(..HEADER_BYTES) else { return Ok(Parsed::NeedsBytes(HEADER_BYTES)) };
    let (sum, version, kind) = (header.get_u32_le(), header.get_u8(), header.get_u8());
    let (method, call) = (header.get_u16_le(), header.get_u64_le());
    let (message_bytes, payload_bytes) = (header.get_u32_le() as usize, header.get_u32_le() as usize);
    if !compat::is_neighbour(version) {
        return Err(FrameError::Version(version));
    }
    let kind =
        Kind::ALL.into_iter().find(|&known| known as u8 == kind).ok_or(FrameError::UnknownKind(kind))?;
    let frame_bytes = HEADER_BYTES + message_bytes + payload_bytes;
    if message_bytes > MAX_MESSAGE_BYTES || payload_bytes > MAX_PAYLOAD_BYTES {
        return Err(FrameError::TooLarge(frame_bytes as u64));
    }
    if buffer.len() < frame_bytes {
        return Ok(Parsed::NeedsBytes(frame_bytes));
    }
    if checksum(&buffer[4..HEADER_BYTES + message_bytes]) != sum {
        return Err(FrameError::Checksum);
    }
    buffer.advance(HEADER_BYTES);
    let message = buffer.split_to(message_bytes).freeze();
    let payload = if payload_bytes == 0 { BytesMut::new() } else { buffer.split_to(payload_bytes) };
    Inbox::part_from_message(buffer, frame_bytes);
    Ok(Parsed::Frame(Frame { head: Head { kind, method, call }, sender: version, message, payload }))
}

pub async fn receive(inbox: &mut Inbox) -> Result<Frame, FrameError> {
    loop {
        match parse(&mut inbox.buffer)? {
            Parsed::Frame(frame) => return Ok(frame),
            Parsed::NeedsBytes(bytes) => inbox.fill(bytes).await?,
        }
    }
}
