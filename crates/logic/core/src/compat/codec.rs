//! The encoding of every message and record: one byte that gives the format's version, and then postcard.
//!
//! Serde cannot pass the format down to a field, so it is kept in a variable of the thread while a value is being
//! encoded or decoded.

use std::cell::Cell;

use bytes::{BufMut, BytesMut};
use postcard::ser_flavors::Size;
use serde::{Deserialize, Serialize};

use super::{FIRST_VERSION, VERSION};

const PLAIN_DATA: &str = "messages and records are plain data";
/// A message of up to this size is encoded on the stack, since a buffer takes many small parts slowly.
const SHORT_MESSAGE_BYTES: usize = 128;

thread_local! {
    /// The format of the value that is being encoded or decoded, if there is one.
    static FORMAT: Cell<Option<u8>> = const { Cell::new(None) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnknownFormat {
    #[error(
        "it is of version {0}, and this release has version {VERSION}: install a release that has version {0}"
    )]
    Later(u8),
    #[error("it is of version {0}, and this release reads none before version {FIRST_VERSION}")]
    Earlier(u8),
}

impl UnknownFormat {
    #[inline]
    pub(super) fn check(format: u8) -> Result<(), Self> {
        match format {
            ..FIRST_VERSION => Err(Self::Earlier(format)),
            _ if format > VERSION => Err(Self::Later(format)),
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    #[error(transparent)]
    Format(#[from] UnknownFormat),
    #[error("it is malformed: {0}")]
    Malformed(#[from] postcard::Error),
}

/// Encodes a value in the oldest format that can hold it.
pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::new();
    in_oldest_format(FIRST_VERSION, |format| {
        // Counting costs less than letting the buffer grow, and finds out whether the format will do.
        let length: usize = postcard::serialize_with_flavor(value, Size::default()).expect(PLAIN_DATA);
        if current() == Some(format) {
            bytes = vec![format; 1 + length];
            postcard::to_slice(value, &mut bytes[1..]).expect(PLAIN_DATA);
        }
    });
    bytes
}

/// Like [`encode`], but appends to a buffer, and uses no format before `oldest`.
pub fn append(value: &impl Serialize, oldest: u8, buffer: &mut BytesMut) {
    let start = buffer.len();
    in_oldest_format(oldest, |format| {
        buffer.truncate(start);
        buffer.extend_from_slice(&[format]);
        match postcard::to_slice(value, &mut [0; SHORT_MESSAGE_BYTES]) {
            Ok(short) => buffer.extend_from_slice(short),
            Err(_) => _ = postcard::to_io(value, (&mut *buffer).writer()).expect(PLAIN_DATA),
        }
    });
}

/// Returns the most that a value takes as a part of another, whichever format that one needs.
pub fn max_encoded_bytes(value: &impl Serialize) -> usize {
    with_format(VERSION, || postcard::serialize_with_flavor(value, Size::default())).expect(PLAIN_DATA)
}

/// Decodes a value. Bytes that follow it are ignored.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let (&format, body) = bytes.split_first().ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
    UnknownFormat::check(format)?;
    Ok(with_format(format, || postcard::from_bytes(body))?)
}

/// Lets `work` encode or decode in this format.
#[inline]
pub fn with_format<T>(format: u8, work: impl FnOnce() -> T) -> T {
    let outer = FORMAT.replace(Some(format));
    let outcome = work();
    FORMAT.set(outer);
    outcome
}

/// Runs `encode` in the oldest format that will do. Nearly every value fits the first. Any other raises the
/// format on the way, and is encoded once more.
#[inline]
fn in_oldest_format<T>(oldest: u8, mut encode: impl FnMut(u8) -> T) -> T {
    let (encoded, needed) = with_format(oldest, || (encode(oldest), current()));
    match needed {
        Some(format) if format > oldest => with_format(format, || encode(format)),
        _ => encoded,
    }
}

/// Returns the format of the value under way. There is none if postcard has been called directly.
#[inline]
pub(super) fn current() -> Option<u8> {
    FORMAT.get()
}

/// Whether the value under way is in this format or a later one. It is for a part that can be sent in a poorer form.
pub fn format_is_at_least(format: u8) -> bool {
    current() >= Some(format)
}

/// Notes that the value being encoded does not fit an older format than this.
pub(super) fn require(format: u8) {
    FORMAT.set(current().map(|current| current.max(format)));
}
