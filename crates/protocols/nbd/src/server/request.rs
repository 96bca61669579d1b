//! Parses and checks requests.

use bytes::{Buf, Bytes, BytesMut};
use weir_host::Inbox;

use super::Dialect;
use crate::Errno;
use crate::protocol::{MAX_PAYLOAD_BYTES, command, command_flag, magic};

pub const REQUEST_HEADER_BYTES: usize = 28;
/// A write that is no larger may share its buffer with other requests, since an inbox reads that far ahead.
pub const SMALL_WRITE_BYTES: usize = 64 << 10;
/// To refuse a write, the server must first read its data. Beyond this size it hangs up instead.
const MAX_REFUSED_BYTES: u32 = MAX_PAYLOAD_BYTES + (1 << 20);

/// A request that has been checked. Except in a flush, where both are zero, `offset` and `bytes` are a range within
/// the export, and not empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub cookie: u64,
    pub offset: u64,
    pub bytes: u32,
    pub command: Command,
}

/// FUA is accepted and not passed on: every write is durable before it is answered.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write(Bytes),
    Flush,
    Trim,
    Zero { keep_allocated: bool },
    Status { only_one: bool },
    Cache,
}

impl Command {
    pub fn writes(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Trim | Self::Zero { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Parsed {
    /// Nothing was consumed. Try again when the buffer holds this many bytes in all.
    NeedsBytes(usize),
    Request(Request),
    /// The request must be answered with this error. Only the request's cookie can be trusted.
    Invalid(Request, Errno, &'static str),
    /// The client will send no more, and is still owed its outstanding replies.
    Disconnect,
}

/// An error after which the connection cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("a request began with {0:#010x}, which is not NBD")]
    BadMagic(u32),
    #[error("a write of {0} bytes is far over the limit of {MAX_PAYLOAD_BYTES}")]
    WriteTooLong(u32),
}

/// Takes a write's data off the front of `buffer`. Unless the write is small, neither keeps the other's memory.
fn take_data(buffer: &mut BytesMut, bytes: usize) -> Bytes {
    let data = buffer.split_to(bytes).freeze();
    Inbox::part_from_message(buffer, bytes);
    data
}

/// Whether a request to disconnect is among the whole requests at the front of `unread`.
pub fn holds_disconnect(mut unread: &[u8]) -> bool {
    while let Some(mut header) = unread.get(..REQUEST_HEADER_BYTES) {
        let (opening, _flags, kind) = (header.get_u32(), header.get_u16(), header.get_u16());
        let (_cookie, _offset, bytes) = (header.get_u64(), header.get_u64(), header.get_u32());
        let data_bytes = if kind == command::WRITE { bytes } else { 0 };
        if opening != magic::REQUEST || data_bytes > MAX_REFUSED_BYTES {
            return false;
        }
        if kind == command::DISCONNECT {
            return true;
        }
        unread = unread.get(REQUEST_HEADER_BYTES + data_bytes as usize..).unwrap_or_default();
    }
    false
}

impl Dialect {
    /// Takes one request off the front of `buffer`, if all of it is there.
    pub fn parse(self, buffer: &mut BytesMut) -> Result<Parsed, ProtocolError> {
        let Some(mut header) = buffer.get(..REQUEST_HEADER_BYTES) else {
            return Ok(Parsed::NeedsBytes(REQUEST_HEADER_BYTES));
        };
        let (opening, flags, kind) = (header.get_u32(), header.get_u16(), header.get_u16());
        let (cookie, offset, bytes) = (header.get_u64(), header.get_u64(), header.get_u32());
        if opening != magic::REQUEST {
            return Err(ProtocolError::BadMagic(opening));
        }
        if kind == command::WRITE {
            if bytes > MAX_REFUSED_BYTES {
                return Err(ProtocolError::WriteTooLong(bytes));
            }
            if buffer.len() < REQUEST_HEADER_BYTES + bytes as usize {
                return Ok(Parsed::NeedsBytes(REQUEST_HEADER_BYTES + bytes as usize));
            }
        }
        buffer.advance(REQUEST_HEADER_BYTES);

        let request = |command| Request { cookie, offset, bytes, command };
        let request = request(match kind {
            command::READ => Command::Read,
            command::WRITE => Command::Write(take_data(buffer, bytes as usize)),
            command::DISCONNECT => return Ok(Parsed::Disconnect),
            command::FLUSH => Command::Flush,
            command::TRIM => Command::Trim,
            command::CACHE => Command::Cache,
            command::WRITE_ZEROES => Command::Zero { keep_allocated: flags & command_flag::NO_HOLE != 0 },
            command::BLOCK_STATUS => Command::Status { only_one: flags & command_flag::ONLY_ONE != 0 },
            _ => return Ok(Parsed::Invalid(request(Command::Flush), Errno::Invalid, "unknown command")),
        });
        Ok(match self.reason_to_refuse(&request, flags) {
            None => Parsed::Request(request),
            Some((errno, reason)) => Parsed::Invalid(request, errno, reason),
        })
    }

    fn reason_to_refuse(self, request: &Request, flags: u16) -> Option<(Errno, &'static str)> {
        const PAST_THE_END: &str = "the request reaches past the end of the volume";
        let Request { offset, bytes, ref command, .. } = *request;
        let fits = offset.checked_add(bytes.into()).is_some_and(|end| end <= self.export.size_bytes);
        Some(match command {
            _ if flags & !self.flags_allowed_on(command) != 0 => {
                (Errno::Invalid, "the request has a flag that its command does not take")
            }
            _ if command.writes() && self.export.is_read_only => {
                (Errno::NotPermitted, "the export is read-only")
            }
            Command::Flush if offset == 0 && bytes == 0 => return None,
            Command::Flush => (Errno::Invalid, "a flush takes no offset or length"),
            _ if bytes == 0 => (Errno::Invalid, "the request has no length"),
            Command::Read | Command::Write(_) if bytes > MAX_PAYLOAD_BYTES => {
                let errno = if self.structured_replies && !command.writes() {
                    Errno::Overflow
                } else {
                    Errno::Invalid
                };
                (errno, "reads and writes are limited to 32 MiB")
            }
            Command::Write(_) | Command::Zero { .. } if !fits => (Errno::NoSpace, PAST_THE_END),
            _ if !fits => (Errno::Invalid, PAST_THE_END),
            Command::Status { .. } if self.contexts().next().is_none() => {
                (Errno::Invalid, "block status was not negotiated")
            }
            Command::Zero { keep_allocated: true } if flags & command_flag::FAST_ZERO != 0 => {
                (Errno::NotSupported, "zeros that stay allocated are no faster than a write")
            }
            _ => return None,
        })
    }

    fn flags_allowed_on(self, command: &Command) -> u16 {
        command_flag::FUA
            | match command {
                Command::Read if self.structured_replies => command_flag::DONT_FRAGMENT,
                Command::Zero { .. } => command_flag::NO_HOLE | command_flag::FAST_ZERO,
                Command::Status { .. } => command_flag::ONLY_ONE,
                _ => 0,
            }
    }
}
