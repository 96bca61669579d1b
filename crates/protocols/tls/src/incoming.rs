//! The reading half of a stream. It does the same on the stream's own thread and on a helper's.

use std::io;
use std::task::Poll;

use bytes::BytesMut;
use weir_core::prefetch;
use weir_host::net::Transfers;

use crate::buffer::{borrow_buffer, return_buffer};
use crate::record::MAX_CONTENT_BYTES;
use crate::session::Receiving;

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
        let before = into.len();
        loop {
            let arrived_bytes = self.records.len();
            if arrived_bytes > MAX_CONTENT_BYTES {
                // The room arrives while the record is being decrypted.
                prefetch(into.spare_capacity_mut().get(..MAX_CONTENT_BYTES).unwrap_or_default());
            }
            let data = self.session.next_data(&mut self.records);
            if into.len() == before && !data.is_empty() {
                // A new buffer is made for what has arrived, and not for the most that could come.
                let is_new = into.capacity() == 0;
                into.reserve(if is_new { wanted_bytes.min(arrived_bytes) } else { wanted_bytes }.max(1));
            }
            // Growing the buffer would copy all that is in it, so the rest waits for the next call.
            let fits = data.len().min(into.capacity() - into.len());
            if fits == 0 {
                return into.len() - before;
            }
            into.extend_from_slice(&data[..fits]);
            self.session.consume(&mut self.records, fits);
        }
    }
}
