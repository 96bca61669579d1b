//! The reading half of a connection.

use std::future::poll_fn;
use std::io;
use std::rc::Rc;

use bytes::BytesMut;

use crate::net::Stream;

/// Many small messages come in with one system call.
const READ_AHEAD_BYTES: usize = 64 << 10;

pub struct Inbox {
    stream: Rc<dyn Stream>,
    /// Arrived and not yet consumed. Split messages off its front.
    pub buffer: BytesMut,
}

impl Inbox {
    pub fn new(stream: Rc<dyn Stream>) -> Self {
        Self { stream, buffer: BytesMut::new() }
    }

    /// Waits until the buffer has at least `bytes`, which the caller has bounded. Safe to cancel.
    pub async fn fill(&mut self, bytes: usize) -> io::Result<()> {
        while self.buffer.len() < bytes {
            self.fill_towards(bytes).await?;
        }
        Ok(())
    }

    /// One step of [`Inbox::fill`]: waits for any more bytes at all.
    pub async fn fill_towards(&mut self, bytes: usize) -> io::Result<()> {
        if self.buffer.is_empty() {
            // Thousands of connections sit idle, and should hold no memory while they do.
            self.buffer = BytesMut::new();
        }
        let missing = bytes.saturating_sub(self.buffer.len());
        let has_room = self.buffer.capacity() >= bytes;
        let wanted = if has_room { missing } else { missing + READ_AHEAD_BYTES };
        if poll_fn(|cx| self.stream.poll_read(cx, &mut self.buffer, wanted)).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }

    pub async fn take(&mut self, bytes: usize) -> io::Result<BytesMut> {
        self.fill(bytes).await?;
        Ok(self.buffer.split_to(bytes))
    }
}
