//! Receives replies. A structured reply may come in several chunks, in any order.

use std::cell::Cell;
use std::io;

use bytes::{Buf, Bytes, BytesMut};
use weir_host::Inbox;

use super::ClientError;
use crate::Errno;
use crate::protocol::{Fields, MAX_PAYLOAD_BYTES, chunk, magic};

/// This covers all of a simple reply's header, and all of a chunk's header except its length.
const COMMON_HEADER_BYTES: usize = 16;
const OFFSET_BYTES: usize = size_of::<u64>();

pub const UNASKED: ClientError = ClientError::Protocol("a reply to nothing that was asked");
const MALFORMED: ClientError = ClientError::Protocol("a malformed reply");
const MISPLACED: ClientError = ClientError::Protocol("a read's reply does not match its range");

/// One chunk of a reply. A simple reply counts as a last chunk.
pub struct Chunk {
    pub cookie: u64,
    pub is_last: bool,
    pub content: Content,
}

pub enum Content {
    Nothing,
    Whole(Bytes),
    Data {
        offset: u64,
        data: Bytes,
    },
    Hole {
        offset: u64,
        bytes: u32,
    },
    /// Each span has its length and its flags.
    Spans(Vec<(u32, u32)>),
    Error(Errno, String),
}

/// Counts each part that arrives, since all may take long.
async fn take(inbox: &mut Inbox, times_heard: &Cell<u64>, bytes: usize) -> io::Result<BytesMut> {
    while inbox.buffer.len() < bytes {
        inbox.fill_towards(bytes).await?;
        times_heard.update(|count| count + 1);
    }
    Ok(inbox.buffer.split_to(bytes))
}

impl Chunk {
    /// Receives one chunk. A simple reply does not say how much data follows it, so `bytes_to_read` must say that
    /// for its cookie.
    pub async fn receive(
        inbox: &mut Inbox,
        times_heard: &Cell<u64>,
        bytes_to_read: impl Fn(u64) -> Option<u32>,
    ) -> Result<Self, ClientError> {
        let mut header = take(inbox, times_heard, COMMON_HEADER_BYTES).await?;
        match header.get_u32() {
            magic::SIMPLE_REPLY => {
                let (errno, cookie) = (header.get_u32(), header.get_u64());
                let content = match (errno, bytes_to_read(cookie).ok_or(UNASKED)?) {
                    (0, 0) => Content::Nothing,
                    (0, bytes) => Content::Whole(take(inbox, times_heard, bytes as usize).await?.freeze()),
                    _ => Content::Error(Errno::from_wire(errno), String::new()),
                };
                Ok(Self { cookie, is_last: true, content })
            }
            magic::STRUCTURED_REPLY => {
                let (flags, kind, cookie) = (header.get_u16(), header.get_u16(), header.get_u64());
                let length = take(inbox, times_heard, size_of::<u32>()).await?.get_u32() as usize;
                if length > OFFSET_BYTES + MAX_PAYLOAD_BYTES as usize {
                    return Err(MALFORMED);
                }
                let content = Content::decode(kind, &take(inbox, times_heard, length).await?.freeze())
                    .ok_or(MALFORMED)?;
                Ok(Self { cookie, is_last: flags & chunk::DONE != 0, content })
            }
            _ => Err(MALFORMED),
        }
    }
}

impl Content {
    fn decode(kind: u16, body: &Bytes) -> Option<Self> {
        let mut fields = Fields(body);
        Some(match kind {
            chunk::NONE => Content::Nothing,
            chunk::DATA => Content::Data { offset: fields.u64()?, data: body.slice(OFFSET_BYTES..) },
            chunk::HOLE => Content::Hole { offset: fields.u64()?, bytes: fields.u32()? },
            chunk::BLOCK_STATUS => {
                let (_context, mut spans) = (fields.u32()?, Vec::new());
                while !fields.is_empty() {
                    spans.push((fields.u32()?, fields.u32()?));
                }
                Content::Spans(spans)
            }
            _ if kind & chunk::ERROR_BIT != 0 => {
                let (errno, length) = (Errno::from_wire(fields.u32()?), fields.u16()?);
                Content::Error(errno, String::from_utf8_lossy(fields.bytes(length.into())?).into())
            }
            _ => return None,
        })
    }
}

/// What has come so far for one request.
pub struct Reply {
    offset: u64,
    bytes_to_read: u32,
    missing_bytes: u32,
    parts: Vec<(u64, Bytes)>,
    spans: Vec<(u32, u32)>,
    error: Option<ClientError>,
}

impl Reply {
    pub fn expecting(offset: u64, bytes_to_read: u32) -> Self {
        let (parts, spans) = (Vec::new(), Vec::new());
        Self { offset, bytes_to_read, missing_bytes: bytes_to_read, parts, spans, error: None }
    }

    pub fn bytes_to_read(&self) -> u32 {
        self.bytes_to_read
    }

    pub fn add(&mut self, content: Content) -> Result<(), ClientError> {
        match content {
            Content::Nothing => {}
            Content::Whole(data) => self.add_part(self.offset, data.len() as u32, || data)?,
            Content::Data { offset, data } => self.add_part(offset, data.len() as u32, || data)?,
            Content::Hole { offset, bytes } => {
                self.add_part(offset, bytes, || vec![0; bytes as usize].into())?
            }
            Content::Spans(spans) => self.spans = spans,
            Content::Error(errno, reason) => self.error = Some(ClientError::Failed { errno, reason }),
        }
        Ok(())
    }

    /// A hole's zeros are made only once its length is known to be reasonable.
    fn add_part(&mut self, offset: u64, bytes: u32, data: impl FnOnce() -> Bytes) -> Result<(), ClientError> {
        self.missing_bytes = self.missing_bytes.checked_sub(bytes).filter(|_| bytes > 0).ok_or(MISPLACED)?;
        self.parts.push((offset, data()));
        Ok(())
    }

    pub fn outcome(mut self) -> Result<Self, ClientError> {
        self.error.take().map_or(Ok(self), Err)
    }

    pub fn into_data(mut self) -> Result<Bytes, ClientError> {
        self.parts.sort_by_key(|&(offset, _)| offset);
        let end = self.parts.iter().try_fold(self.offset, |expected, (offset, data)| {
            offset.checked_add(data.len() as u64).filter(|_| *offset == expected)
        });
        if end.is_none() || self.missing_bytes > 0 {
            return Err(MISPLACED);
        }
        Ok(match self.parts.as_mut_slice() {
            [(_, whole)] => std::mem::take(whole),
            parts => parts.iter().map(|(_, data)| &data[..]).collect::<Vec<_>>().concat().into(),
        })
    }

    pub fn into_spans(self) -> Vec<(u32, u32)> {
        self.spans
    }
}
