//! The reading half of a stream. It does the same on the stream's own thread and on a helper's.

use std::io;
use std::task::Poll;

use bytes::BytesMut;
use weir_host::net::Transfers;

use crate::buffer::{borrow_buffer, return_buffer};
use crate::session::Receiving;

/// This holds a request of 128 KiB as slots, in records.
const MAX_WHOLE_BYTES: usize = 132 << 10;
const MAX_START_BYTES: usize = 4 << 10;

pub struct Incoming {
    pub session: Receiving,
    /// The records that have arrived, and have not been read yet.
    pub records: BytesMut,
}

impl Incoming {
    /// Appends data, and returns how much. It is none once the session has ended, or the stream that `receive` reads.
    pub fn poll_read(
        &mut self,
        into: &mut BytesMut,
        wanted_bytes: usize,
        mut receive: impl FnMut(&mut BytesMut) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        loop {
            let read = self.decrypt_into(into, wanted_bytes);
            return_buffer(&mut self.records);
            if read > 0 || self.session.end().is_some() {
                return Poll::Ready(Ok(read));
            }
            borrow_buffer(&mut self.records);
            match receive(&mut self.records) {
                Poll::Ready(Ok(1..)) => {}
                // Every message gives its length, so a stream that is cut short cannot be mistaken for a complete
                // one.
                nothing => {
                    return_buffer(&mut self.records);
                    return nothing;
                }
            }
        }
    }

    /// Reads until `room` is full, or nothing more has arrived.
    pub fn fill(&mut self, mut room: BytesMut, below: &dyn Transfers) -> io::Result<BytesMut> {
        while room.len() < room.capacity() {
            match self.poll_read(&mut room, 1, |records| below.try_read(records)) {
                Poll::Ready(Ok(1..)) => {}
                Poll::Ready(Err(error)) if room.is_empty() => return Err(error),
                // The next read finds the end of a stream that has failed.
                _ => break,
            }
        }
        Ok(room)
    }

    /// Appends data that has arrived, and returns how much.
    fn decrypt_into(&mut self, into: &mut BytesMut, wanted_bytes: usize) -> usize {
        if !self.session.can_go_on(&self.records) {
            return 0;
        }
        let (before, is_new, arrived_bytes) = (into.len(), into.capacity() == 0, self.records.len());
        // Growing a buffer copies all that is in it. So a new one takes all that has arrived, unless that is likely to be only the start
        // of a large message, for which the reader will make room.
        into.reserve(match is_new {
            true if arrived_bytes < MAX_WHOLE_BYTES => arrived_bytes,
            true => wanted_bytes.clamp(1, MAX_START_BYTES),
            false => wanted_bytes.max(1),
        });
        self.session.decrypt(&mut self.records, into);
        if is_new && into.is_empty() {
            *into = BytesMut::new();
        }
        into.len() - before
    }
}
