//! The buffer in which the streams of a thread encrypt and decrypt.

use std::cell::Cell;

use bytes::BytesMut;

use crate::record::MAX_RECORD_BYTES;

/// This much is read from the stream below at a time, or encrypted ahead of it. A request of 128 KiB fits, with its tags
/// and headers, and so takes one system call.
pub const BATCH_BYTES: usize = 160 << 10;
const SHARED_BUFFER_BYTES: usize = BATCH_BYTES + MAX_RECORD_BYTES;

thread_local! {
    /// Records are decrypted as soon as they arrive, and sent as soon as they are encrypted. So the streams of a thread
    /// can take turns with one buffer, which stays in the processor's cache.
    static SHARED_BUFFER: Cell<BytesMut> = Cell::default();
}

/// Moves `records` into the shared buffer, to make room for a batch behind them.
pub fn borrow_buffer(records: &mut BytesMut) {
    let mut buffer = SHARED_BUFFER.take();
    buffer.reserve(SHARED_BUFFER_BYTES);
    buffer.extend_from_slice(records);
    *records = buffer;
}

/// Unless much is left of `records`, moves that out of the shared buffer. So an idle stream holds next to no memory.
pub fn return_buffer(records: &mut BytesMut) {
    if records.len() <= MAX_RECORD_BYTES {
        let rest = BytesMut::from(&records[..]);
        let mut buffer = std::mem::replace(records, rest);
        buffer.clear();
        if buffer.try_reclaim(SHARED_BUFFER_BYTES) {
            SHARED_BUFFER.set(buffer);
        }
    }
}
