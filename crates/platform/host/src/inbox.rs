//! The reading half of a connection.

use std::future::poll_fn;
use std::io;
use std::rc::Rc;
use std::task::Context;

use bytes::{Buf, BytesMut};

use crate::net::Stream;

/// Reading this far ahead brings in many small messages with one system call.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// What is read ahead of a message is copied once its length is known. From this size up, that costs more than a
/// system call. So after such a message, only about a header is read ahead.
const LARGE_MESSAGE_BYTES: usize = 24 << 10;
const HEADER_AHEAD_BYTES: usize = 256;
/// A message of this size has an allocation that is far larger than what an idle connection may hold.
const OWN_ALLOCATION_BYTES: usize = 64 << 10;

pub struct Inbox {
    stream: Rc<dyn Stream>,
    /// The bytes that have arrived and have not been consumed. Callers split messages off its front.
    pub buffer: BytesMut,
    follows_large_message: bool,
}

impl Inbox {
    pub fn new(stream: Rc<dyn Stream>) -> Self {
        Self::with_buffer(stream, BytesMut::new())
    }

    /// Creates an inbox that continues where another inbox of the same stream left off.
    pub fn with_buffer(stream: Rc<dyn Stream>, buffer: BytesMut) -> Self {
        Self { stream, buffer, follows_large_message: false }
    }

    /// Moves what is left of `buffer` to new memory if a large message has just been split off its front. Otherwise one
    /// byte of the next message would keep all of the last in memory.
    pub fn part_from_message(buffer: &mut BytesMut, message_bytes: usize) {
        if message_bytes > OWN_ALLOCATION_BYTES && buffer.len() < message_bytes {
            *buffer = BytesMut::from(&buffer[..]);
        }
    }

    /// Lets go of the stream, and returns what has been read from it and not consumed.
    pub fn into_buffer(self) -> BytesMut {
        self.buffer
    }

    /// Waits until the buffer has at least `bytes`, which the caller has bounded. It is safe to cancel.
    pub async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            self.fill_towards(bytes).await?;
        }
        Ok(())
    }

    /// Does one step of [`Inbox::fill`], which ends as soon as any more bytes have arrived.
    pub async fn fill_towards(&mut self, bytes: usize) -> io::Result<()> {
        if self.buffer.is_empty() {
            // Thousands of connections sit idle, and should hold no memory while they do.
            self.buffer = BytesMut::new();
        }
        let missing = bytes.saturating_sub(self.buffer.len());
        let is_large = bytes >= LARGE_MESSAGE_BYTES;
        let follows_large = std::mem::replace(&mut self.follows_large_message, is_large);
        let ahead = if is_large || follows_large { HEADER_AHEAD_BYTES } else { READ_AHEAD_BYTES };
        let wanted = if self.buffer.capacity() >= bytes { missing } else { missing + ahead };
        let (stream, buffer) = (&self.stream, &mut self.buffer);
        let read = |cx: &mut Context<'_>| match is_large {
            true => stream.poll_read_rest(cx, buffer, wanted),
            false => stream.poll_read(cx, buffer, wanted),
        };
        if poll_fn(read).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }

    /// Drops this many bytes as they come.
    pub async fn skip(&mut self, mut bytes: usize) -> io::Result<()> {
        while bytes > 0 {
            self.fill(1).await?;
            let dropped = bytes.min(self.buffer.len());
            self.buffer.advance(dropped);
            bytes -= dropped;
        }
        Ok(())
    }

    pub async fn take(&mut self, bytes: usize) -> io::Result<BytesMut> {
        self.fill(bytes).await?;
        Ok(self.buffer.split_to(bytes))
    }
}
