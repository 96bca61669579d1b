//! Counts what each thread allocates. A world runs on one thread, so the counts are its own, and a seed repeats them.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;

thread_local! {
    static HELD_BYTES: Cell<isize> = const { Cell::new(0) };
    static HELD_IN_LARGE_BLOCKS: Cell<isize> = const { Cell::new(0) };
    static REALLOCATIONS: Cell<u64> = const { Cell::new(0) };
}

pub fn held_bytes() -> isize {
    HELD_BYTES.get()
}

/// Counts only allocations of 2 MiB and more.
pub fn held_in_large_blocks() -> isize {
    HELD_IN_LARGE_BLOCKS.get()
}

pub fn reallocations() -> u64 {
    REALLOCATIONS.get()
}

fn count(bytes: isize) {
    HELD_BYTES.set(HELD_BYTES.get() + bytes);
    if bytes.abs() >= 2 << 20 {
        HELD_IN_LARGE_BLOCKS.set(HELD_IN_LARGE_BLOCKS.get() + bytes);
    }
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: every call is passed on as it is, and counting allocates nothing.
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout.size() as isize);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, bytes: usize) -> *mut u8 {
        count(-(layout.size() as isize));
        count(bytes as isize);
        REALLOCATIONS.set(REALLOCATIONS.get() + 1);
        // SAFETY: the block came from `System`.
        unsafe { System.realloc(block, layout, bytes) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        count(-(layout.size() as isize));
        // SAFETY: the block came from `System`.
        unsafe { System.dealloc(block, layout) }
    }
}
