//! Buffers for direct I/O that are contiguous in physical memory, because they are parts of a huge page.
//!
//! In ordinary memory the kernel must pin each page of a buffer by itself, and the disk must be told of each as a
//! segment. That is two for a slot, which lies in two pages of a disk, and 64 for a slice of a long write.

use std::cell::{Cell, RefCell};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use bytes::{Bytes, BytesMut};
use rustix::mm::{Advice, madvise};
use weir_host::device::{PAGE_BYTES, aligned_buffer};

const HUGE_PAGE_BYTES: usize = 2 << 20;
const READ_BUFFER_BYTES: usize = 2 * PAGE_BYTES;
/// A node that has done fewer reads than this does not spend memory on these buffers.
const READS_BEFORE_ALLOCATING: u64 = 10_000;
/// A shorter write gains little, and the scheduler cuts a longer one into slices.
const LONG_WRITE_BYTES: RangeInclusive<usize> = 48 << 10..=256 << 10;
const MISSES_BEFORE_ALLOCATING: u32 = 64;
const MAX_HUGE_PAGES_FOR_WRITES: usize = 4;
const UNPOISONED: &str = "nothing that holds the lock panics";

#[derive(Default)]
pub struct ReadBuffers {
    free: RefCell<Vec<BytesMut>>,
    reads: Cell<u64>,
}

impl ReadBuffers {
    /// Returns an empty, aligned buffer if one is free and suits a read of `bytes`. Reads also work without one, so it
    /// does no harm that the buffer of a read that fails is not given back.
    pub fn take(&self, bytes: usize) -> Option<BytesMut> {
        if bytes != READ_BUFFER_BYTES {
            return None;
        }
        if self.reads.replace(self.reads.get() + 1) == READS_BEFORE_ALLOCATING {
            self.free.replace(allocate(READ_BUFFER_BYTES));
        }
        self.free.borrow_mut().pop()
    }

    pub fn give_back(&self, mut buffer: BytesMut) {
        buffer.clear();
        self.free.borrow_mut().push(buffer);
    }
}

/// Holds the copies that direct I/O needs of writes which are not aligned in memory.
#[derive(Default)]
pub struct WriteBuffers {
    free: Arc<Mutex<Vec<BytesMut>>>,
    huge_pages: Cell<usize>,
    /// The long writes that have found no free buffer since a huge page was last added.
    misses: Cell<u32>,
}

/// A buffer that returns to the free list when its request is done with it, on whichever thread that is.
struct LentBuffer {
    buffer: BytesMut,
    free: Arc<Mutex<Vec<BytesMut>>>,
}

impl WriteBuffers {
    /// Joins the parts in one aligned buffer.
    pub fn join(&self, parts: &[Bytes]) -> Bytes {
        let bytes = parts.iter().map(Bytes::len).sum();
        let fill = |mut buffer: BytesMut| {
            parts.iter().for_each(|part| buffer.extend_from_slice(part));
            buffer
        };
        match LONG_WRITE_BYTES.contains(&bytes).then(|| self.take()).flatten() {
            Some(buffer) => Bytes::from_owner(LentBuffer { buffer: fill(buffer), free: self.free.clone() }),
            None => fill(aligned_buffer(bytes)).freeze(),
        }
    }

    fn take(&self) -> Option<BytesMut> {
        let mut free = self.free.lock().expect(UNPOISONED);
        if free.is_empty() && self.huge_pages.get() < MAX_HUGE_PAGES_FOR_WRITES {
            self.misses.update(|misses| (misses + 1) % MISSES_BEFORE_ALLOCATING);
            if self.misses.get() == 0 {
                self.huge_pages.update(|pages| pages + 1);
                *free = allocate(*LONG_WRITE_BYTES.end());
            }
        }
        free.pop()
    }
}

impl AsRef<[u8]> for LentBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for LentBuffer {
    fn drop(&mut self) {
        self.buffer.clear();
        self.free.lock().expect(UNPOISONED).push(std::mem::take(&mut self.buffer));
    }
}

/// Cuts a new huge page into empty buffers.
fn allocate(buffer_bytes: usize) -> Vec<BytesMut> {
    let mut region = BytesMut::with_capacity(2 * HUGE_PAGE_BYTES);
    let mut region = region.split_off(region.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES);
    // The allocator may have used this memory before, and its small pages must go before a huge one can take their place.
    for advice in [Advice::LinuxDontNeed, Advice::LinuxHugepage] {
        // SAFETY: the range is spare capacity that this buffer owns. If the advice is refused, the pages are small.
        let _ = unsafe { madvise(region.as_mut_ptr().cast(), HUGE_PAGE_BYTES, advice) };
    }
    let next = |_| {
        let rest = region.split_off(buffer_bytes);
        std::mem::replace(&mut region, rest)
    };
    (0..HUGE_PAGE_BYTES / buffer_bytes).map(next).collect()
}

#[cfg(test)]
mod tests {
    use weir_host::device::is_aligned;

    use super::*;

    #[test]
    fn long_writes_are_joined_in_a_bounded_set_of_buffers_that_are_used_again() {
        let buffers = WriteBuffers::default();
        let join = |nth: u32| {
            let parts = [vec![1; 48].into(), vec![nth as u8; (128 << 10) - 48].into()];
            (buffers.join(&parts), parts.concat())
        };
        let held: Vec<_> = (0..400).map(join).collect();
        assert!(held.iter().all(|(joined, expected)| is_aligned(joined) && joined == expected));
        drop(held);
        assert!((0..400).map(join).all(|(joined, expected)| is_aligned(&joined) && joined == expected));
        assert_eq!(buffers.free.lock().unwrap().len(), 8 * MAX_HUGE_PAGES_FOR_WRITES);
    }
}
