//! The writing half of a stream.
//!
//! Small writes are encrypted and sent on the spot. Large ones pass through two other threads: a helper encrypts the next
//! batch while the stream below sends the last.

use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, Bytes, BytesMut};
use rustls::Error;
use weir_host::MAX_INLINE_BYTES;
use weir_host::net::{Stream, slices_of};

use crate::buffer::{BATCH_BYTES, borrow_buffer, return_buffer};
use crate::lendable::Lendable;
use crate::record::{MAX_CONTENT_BYTES, OVERHEAD_BYTES};
use crate::session::Sending;

/// This holds a whole message of 1 MiB, with its header and tags.
const LARGE_BATCH_BYTES: usize = (1 << 20) + (32 << 10);
/// No more is encrypted while this many batches wait to be sent. It bounds what a peer that does not read can hold.
const MAX_QUEUED_BATCHES: usize = 2;

pub struct Outgoing {
    session: Lendable<Sending, Batch>,
    /// The records of a small write that have not been sent yet.
    records: BytesMut,
    /// The records of large writes that have not been sent yet. There are none while a small write is under way.
    queued: VecDeque<Batch>,
    /// How much of what the writer is offering has been encrypted already.
    encrypted_bytes: usize,
    has_sent_close_alert: bool,
}

struct Batch {
    records: Bytes,
    data_bytes: usize,
}

impl Batch {
    /// Encrypts a large batch of what follows the first `skipped_bytes` of `parts`.
    fn encrypt(session: &mut Sending, parts: &[Bytes], skipped_bytes: usize) -> io::Result<Self> {
        let mut slices = slices_of(parts);
        let mut rest = &mut slices[..];
        IoSlice::advance_slices(&mut rest, skipped_bytes);
        let bytes = (bytes_in(parts) - skipped_bytes).min(LARGE_BATCH_BYTES);
        // There is room for a change of key too.
        let mut records = BytesMut::with_capacity(bytes + (bytes / MAX_CONTENT_BYTES + 3) * OVERHEAD_BYTES);
        let data_bytes = session.encrypt(rest, bytes, &mut records).map_err(io::Error::other)?;
        Ok(Self { records: records.freeze(), data_bytes })
    }
}

fn bytes_in(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}

impl Outgoing {
    pub fn new(session: Sending) -> Self {
        let (records, queued) = Default::default();
        Self {
            session: Lendable::Here(session),
            records,
            queued,
            encrypted_bytes: 0,
            has_sent_close_alert: false,
        }
    }

    /// Writes one small batch from the start of `parts`, and returns its size once all of it has been sent.
    pub fn poll_write(
        &mut self,
        cx: &mut Context<'_>,
        below: &dyn Stream,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        // What follows a write that was given up half done could make no sense to the peer.
        if self.has_sent_close_alert || self.has_large_write() {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if let Some(session) = self.session.here().filter(|_| self.encrypted_bytes == 0) {
            borrow_buffer(&mut self.records);
            let encrypted = session.encrypt(parts, BATCH_BYTES, &mut self.records);
            self.encrypted_bytes = encrypted.map_err(io::Error::other)?;
        }
        ready!(self.poll_flush(cx, below))?;
        Poll::Ready(Ok(std::mem::take(&mut self.encrypted_bytes)))
    }

    pub fn poll_write_shared(
        &mut self,
        cx: &mut Context<'_>,
        below: &dyn Stream,
        parts: &[Bytes],
    ) -> Poll<io::Result<usize>> {
        let bytes = bytes_in(parts);
        let begins_large = bytes > MAX_INLINE_BYTES && self.records.is_empty() && !self.has_sent_close_alert;
        let Some(helper) = below.helper().filter(|_| begins_large || self.has_large_write()) else {
            return self.poll_write(cx, below, &slices_of(parts));
        };
        while let Poll::Ready((session, from_helper)) = self.session.poll_here(cx)? {
            let skipped_bytes = self.encrypted_bytes;
            let rest = bytes.checked_sub(skipped_bytes).ok_or(io::ErrorKind::BrokenPipe)?;
            let batch = match (from_helper, rest) {
                (Some(batch), _) => batch,
                (None, _) if rest == 0 || self.queued.len() >= MAX_QUEUED_BATCHES => break,
                (None, ..=MAX_INLINE_BYTES) => Batch::encrypt(session, parts, skipped_bytes)?,
                (None, _) => {
                    let parts = parts.to_vec();
                    self.session
                        .lend(helper, move |session, _| Batch::encrypt(session, &parts, skipped_bytes));
                    continue;
                }
            };
            self.encrypted_bytes += batch.data_bytes;
            self.queued.push_back(batch);
        }
        self.poll_send_queued(cx, below)
    }

    /// Sends the last alert if that needs no waiting. `end` is that of the other direction. Nothing is sent in the middle
    /// of a write, so a writer that is waiting cannot lose its wake-up to this.
    pub fn send_close_alert(&mut self, below: &dyn Stream, end: Option<&Result<(), Error>>) {
        if let Some(session) = self.session.here().filter(|_| self.encrypted_bytes == 0)
            && !std::mem::replace(&mut self.has_sent_close_alert, true)
        {
            session.send_close_alert(end, &mut self.records);
            let _ = self.poll_flush(&mut Context::from_waker(Waker::noop()), below);
        }
    }

    fn has_large_write(&mut self) -> bool {
        !self.queued.is_empty() || self.session.here().is_none()
    }

    /// Returns how much data was in the batches that have now been sent whole. If none is queued, the helper wakes us.
    fn poll_send_queued(&mut self, cx: &mut Context<'_>, below: &dyn Stream) -> Poll<io::Result<usize>> {
        while !self.queued.is_empty() {
            let records = Vec::from_iter(self.queued.iter().map(|batch| batch.records.clone()));
            let (mut sent, mut written) = (ready!(below.poll_write_shared(cx, &records))?, 0);
            while let Some(batch) = self.queued.pop_front_if(|batch| batch.records.len() <= sent) {
                sent -= batch.records.len();
                written += batch.data_bytes;
            }
            self.queued.front_mut().into_iter().for_each(|batch| batch.records.advance(sent));
            if written > 0 {
                self.encrypted_bytes -= written;
                return Poll::Ready(Ok(written));
            }
        }
        Poll::Pending
    }

    fn poll_flush(&mut self, cx: &mut Context<'_>, below: &dyn Stream) -> Poll<io::Result<()>> {
        while !self.records.is_empty() {
            let sent = ready!(below.poll_write(cx, &[IoSlice::new(&self.records)]))?;
            self.records.advance(sent);
        }
        return_buffer(&mut self.records);
        Poll::Ready(Ok(()))
    }
}
