//! Block devices, which are read and written directly, with no cache of the operating system in between.
//!
//! Requests that are in flight together complete in any order. A request goes ahead even if its future is
//! dropped. A write is durable once a `sync` that began after it completed has returned. A power loss may leave
//! each sector of a write that was not durable old, new or garbage.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::{Buf, Bytes, BytesMut};
use futures::future::LocalBoxFuture;
use futures::{FutureExt, TryFutureExt};

/// The unit of writes and discards, and the alignment of buffers. No supported device has a larger sector.
pub const PAGE_BYTES: usize = 4096;

pub type Completion<T> = LocalBoxFuture<'static, io::Result<T>>;

/// A request that has been started, and needs no allocation unless it is made from a [`Completion`]. It yields the bytes
/// of a read, and none for any other request.
pub struct Transfer(Progress);

enum Progress {
    Done(io::Result<BytesMut>),
    InQueue(Rc<dyn TransferQueue>, usize),
    Reading(Completion<BytesMut>),
    Changing(Completion<()>),
    Collected,
}

/// Holds requests under keys. Each is kept until its outcome has been returned, or it has been abandoned.
pub trait TransferQueue {
    fn poll(&self, key: usize, cx: &mut Context<'_>) -> Poll<io::Result<BytesMut>>;
    fn abandon(&self, key: usize);
}

impl Transfer {
    pub fn done(outcome: io::Result<BytesMut>) -> Self {
        Self(Progress::Done(outcome))
    }

    pub fn is_done(&self) -> bool {
        matches!(self.0, Progress::Done(_))
    }

    pub fn in_queue(queue: Rc<dyn TransferQueue>, key: usize) -> Self {
        Self(Progress::InQueue(queue, key))
    }

    pub fn reading(completion: Completion<BytesMut>) -> Self {
        Self(Progress::Reading(completion))
    }

    pub fn changing(completion: Completion<()>) -> Self {
        Self(Progress::Changing(completion))
    }
}

impl Future for Transfer {
    type Output = io::Result<BytesMut>;

    #[inline]
    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let outcome = match &mut self.0 {
            Progress::Done(outcome) => std::mem::replace(outcome, Ok(BytesMut::new())),
            Progress::InQueue(queue, key) => ready!(queue.poll(*key, cx)),
            Progress::Reading(completion) => ready!(completion.poll_unpin(cx)),
            Progress::Changing(completion) => ready!(completion.poll_unpin(cx)).map(|()| BytesMut::new()),
            Progress::Collected => unreachable!("a future is not polled after its end"),
        };
        self.0 = Progress::Collected;
        Poll::Ready(outcome)
    }
}

impl Drop for Transfer {
    #[inline]
    fn drop(&mut self) {
        if let Progress::InQueue(queue, key) = &self.0 {
            queue.abandon(*key);
        }
    }
}

/// The devices of a machine.
pub trait Devices {
    /// Opens a block device or a file for this process alone.
    ///
    /// With `file_bytes`, a file that is missing is created, and has that size. Without it, the size is found from
    /// the device or the file.
    fn open(&self, path: &str, file_bytes: Option<u64>) -> Completion<Rc<dyn BlockDevice>>;

    /// Returns false if the path leads to no device, or if opening it would make one.
    fn exists(&self, _path: &str) -> Completion<bool> {
        Box::pin(std::future::ready(Ok(true)))
    }
}

pub trait BlockDevice {
    /// Returns the size, which is a multiple of [`PAGE_BYTES`].
    fn size_bytes(&self) -> u64;

    /// Returns the unit of reads, which is a power of two and at most [`PAGE_BYTES`].
    fn sector_bytes(&self) -> usize;

    /// Whether `path` leads to another device than this one, or nowhere. A disk that has dropped off its bus comes
    /// back as another, and so does a file that a mount has covered.
    fn is_superseded_at(&self, _path: &str) -> Completion<bool> {
        Box::pin(std::future::ready(Ok(false)))
    }

    /// Whether the last `bytes` of the whole device or file are zeros, if it was opened with another size than it has.
    fn has_blank_true_end(&self, _bytes: usize) -> Completion<bool> {
        Box::pin(std::future::ready(Ok(true)))
    }

    /// Durably lengthens a file that was opened with a larger size than it has.
    fn take_full_size(&self) -> Completion<()> {
        Box::pin(std::future::ready(Ok(())))
    }

    /// Reads any range, into whatever buffer suits the device best.
    ///
    /// What was never written, or was discarded, may read as anything.
    fn read(&self, offset: u64, bytes: usize) -> Transfer {
        let sectors = covering(offset, bytes, self.sector_bytes());
        let sector_bytes = (sectors.end - sectors.start) as usize;
        let reading = self.read_into(sectors.start, sector_bytes, aligned_buffer(sector_bytes));
        Transfer::reading(Box::pin(
            reading.map_ok(move |all| trim(all, (offset - sectors.start) as usize, bytes)),
        ))
    }

    /// Returns a handle through which the process's other threads can read, if they can.
    fn share(&self) -> Option<Arc<dyn SharedDevice>> {
        None
    }

    /// Reads whole sectors into `into`, which is an empty [`aligned_buffer`] with room for `bytes`. Several such reads
    /// can fill parts of one buffer.
    fn read_into(&self, offset: u64, bytes: usize, into: BytesMut) -> Completion<BytesMut>;

    /// Writes the parts one after another. Together they cover whole pages. The device copies them first unless
    /// each part [`is_aligned`].
    fn write(&self, offset: u64, parts: Vec<Bytes>, durability: Durability) -> Transfer;

    fn sync(&self) -> Completion<()>;

    /// Tells the device that whole pages are no longer needed. A device that cannot discard does nothing.
    fn discard(&self, offset: u64, bytes: u64) -> Completion<()>;
}

/// It keeps its device open.
pub trait SharedDevice: Send + Sync {
    /// Does what [`BlockDevice::read`] does, on the loop of the calling thread.
    fn read(&self, offset: u64, bytes: usize) -> Transfer;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// The write is durable after the next sync.
    AtNextSync,
    /// The write is durable when it completes. Earlier writes need not be.
    OnCompletion,
}

/// Returns an empty buffer that starts on a page boundary and has room for at least `bytes`. It stays aligned as long
/// as it does not outgrow that room, and `freeze` turns it into [`Bytes`] without a copy.
pub fn aligned_buffer(bytes: usize) -> BytesMut {
    let mut buffer = BytesMut::with_capacity(bytes + PAGE_BYTES - 1);
    let padding = buffer.as_ptr().addr().wrapping_neg() % PAGE_BYTES;
    // Splitting the spare capacity does not touch the padding.
    buffer.split_off(padding)
}

/// Returns the range of whole units that covers `bytes` at `offset`. The size of a unit must be a power of two.
pub fn covering(offset: u64, bytes: usize, unit_bytes: usize) -> Range<u64> {
    let mask = unit_bytes as u64 - 1;
    offset & !mask..(offset + bytes as u64 + mask) & !mask
}

/// Keeps the `bytes` that follow the first `skipped_bytes`, without a copy.
pub fn trim(mut buffer: BytesMut, skipped_bytes: usize, bytes: usize) -> BytesMut {
    buffer.truncate(skipped_bytes + bytes);
    buffer.advance(skipped_bytes);
    buffer
}

/// Whether `part` starts and ends on a page boundary in memory.
pub fn is_aligned(part: &[u8]) -> bool {
    part.as_ptr().addr().is_multiple_of(PAGE_BYTES) && part.len().is_multiple_of(PAGE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_stays_aligned_when_it_is_filled_and_frozen() {
        for pages in [1, 3, 256] {
            let mut buffer = aligned_buffer(pages * PAGE_BYTES);
            buffer.resize(pages * PAGE_BYTES, 7);
            assert!(is_aligned(&buffer.freeze()));
        }
    }
}
