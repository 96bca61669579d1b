//! The writing half of a stream. It does the same on the stream's own thread and on a helper's.

use std::io::{self, IoSlice};
use std::task::{Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use rustls::Error;
use weir_host::net::{Transfers, slices_of};

use crate::buffer::{BATCH_BYTES, borrow_buffer, return_buffer};
use crate::session::Sending;

/// A helper reports after this much, so that the writer can free what has left.
const MAX_JOB_BYTES: usize = 4 << 20;

pub trait SendBelow: FnMut(&[u8]) -> Poll<io::Result<usize>> {}

impl<F: FnMut(&[u8]) -> Poll<io::Result<usize>>> SendBelow for F {}

pub struct Outgoing {
    session: Sending,
    /// The records that have been encrypted, and have not been sent yet.
    records: BytesMut,
    /// How much of what the writer is offering has been encrypted already.
    encrypted_bytes: usize,
    has_sent_close_alert: bool,
}

impl Outgoing {
    pub fn new(session: Sending) -> Self {
        Self { session, records: BytesMut::new(), encrypted_bytes: 0, has_sent_close_alert: false }
    }

    /// Whether all that has been encrypted has been sent.
    pub fn is_flushed(&self) -> bool {
        self.records.is_empty()
    }

    /// Writes one batch from the start of `parts`, and returns its size once all of it has been sent.
    pub fn poll_write(&mut self, parts: &[IoSlice<'_>], send: impl SendBelow) -> Poll<io::Result<usize>> {
        if self.has_sent_close_alert {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if self.encrypted_bytes == 0 {
            borrow_buffer(&mut self.records);
            let encrypted = self.session.encrypt(parts, BATCH_BYTES, &mut self.records);
            self.encrypted_bytes = encrypted.map_err(io::Error::other)?;
        }
        ready!(self.poll_flush(send))?;
        Poll::Ready(Ok(std::mem::take(&mut self.encrypted_bytes)))
    }

    /// Writes batches for as long as there is room for them, and returns how much of `parts` they held.
    pub fn write_much(&mut self, parts: &[Bytes], below: &dyn Transfers) -> io::Result<usize> {
        let (mut slices, mut written) = (slices_of(parts), 0);
        let mut rest = &mut slices[..];
        while !rest.is_empty()
            && written < MAX_JOB_BYTES
            && let Poll::Ready(bytes) = self.poll_write(rest, |records: &[u8]| below.try_write(records))?
        {
            IoSlice::advance_slices(&mut rest, bytes);
            written += bytes;
        }
        Ok(written)
    }

    /// Sends the last alert if that needs no waiting. `end` is that of the other direction.
    pub fn send_close_alert(&mut self, end: Option<&Result<(), Error>>, send: impl SendBelow) {
        if self.is_flushed() && !std::mem::replace(&mut self.has_sent_close_alert, true) {
            self.session.send_close_alert(end, &mut self.records);
            let _ = self.poll_flush(send);
        }
    }

    fn poll_flush(&mut self, mut send: impl SendBelow) -> Poll<io::Result<()>> {
        while !self.is_flushed() {
            let sent = ready!(send(&self.records))?;
            self.records.advance(sent);
        }
        return_buffer(&mut self.records);
        Poll::Ready(Ok(()))
    }
}
