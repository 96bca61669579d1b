//! Buffers for short direct reads that are contiguous in physical memory, because they are parts of one huge page.
//!
//! A slot lies in two pages of a disk. In ordinary memory its buffer is two pages too, which the kernel must pin one by
//! one and the disk must be told of as two segments.

use std::cell::{Cell, RefCell};

use bytes::BytesMut;
use rustix::mm::{Advice, madvise};
use weir_host::device::PAGE_BYTES;

const HUGE_PAGE_BYTES: usize = 2 << 20;
const BUFFER_BYTES: usize = 2 * PAGE_BYTES;
/// A node that has read less than this does not spend the memory.
const READS_BEFORE_ALLOCATING: u64 = 10_000;

#[derive(Default)]
pub struct ReadBuffers {
    free: RefCell<Vec<BytesMut>>,
    reads: Cell<u64>,
}

impl ReadBuffers {
    /// Returns an empty, aligned buffer if one is free and suits a read of `bytes`. Reads go on without, so it does no
    /// harm that the buffer of a read that fails is not given back.
    pub fn take(&self, bytes: usize) -> Option<BytesMut> {
        if bytes != BUFFER_BYTES {
            return None;
        }
        if self.reads.replace(self.reads.get() + 1) == READS_BEFORE_ALLOCATING {
            self.free.replace(allocate());
        }
        self.free.borrow_mut().pop()
    }

    pub fn give_back(&self, mut buffer: BytesMut) {
        buffer.clear();
        self.free.borrow_mut().push(buffer);
    }
}

fn allocate() -> Vec<BytesMut> {
    let mut region = BytesMut::with_capacity(2 * HUGE_PAGE_BYTES);
    let mut region = region.split_off(region.as_ptr().addr().wrapping_neg() % HUGE_PAGE_BYTES);
    // The allocator may have used this memory before, and its small pages must go before a huge one can take their place.
    for advice in [Advice::LinuxDontNeed, Advice::LinuxHugepage] {
        // SAFETY: the range is spare capacity that this buffer owns. If the advice is refused, the pages are small.
        let _ = unsafe { madvise(region.as_mut_ptr().cast(), HUGE_PAGE_BYTES, advice) };
    }
    let next = |_| {
        let rest = region.split_off(BUFFER_BYTES);
        std::mem::replace(&mut region, rest)
    };
    (0..HUGE_PAGE_BYTES / BUFFER_BYTES).map(next).collect()
}
