//! Asks for memory before it is needed.
//!
//! Bulk data has mostly been written on another core. A checksum or a cipher that waits for each line of it runs at a third
//! to a half of its speed. `journal/one-busy-volume.md` has the figures.

const CACHE_LINE_BYTES: usize = 64;

/// Begins to bring `items` into this core's cache. It is only a hint, and does nothing on processors other than x86-64.
#[inline]
pub fn prefetch<T>(items: &[T]) {
    for offset in (0..size_of_val(items)).step_by(CACHE_LINE_BYTES) {
        prefetch_line(items.as_ptr().cast::<i8>().wrapping_add(offset));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn prefetch_line(address: *const i8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it neither faults nor changes any memory.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const i8) {}
