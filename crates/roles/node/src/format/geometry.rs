//! The layout of a device. Every offset follows from its label.
//!
//! ```text
//! spindle   | label | spare page | table area 0 | table area 1 | pages of pieces ...     |
//! flash     | label | journal segment | journal segment | ... | cache ... | twins | receipts |
//! ```

use std::ops::Range;

use weir_core::size::{GIB, KIB};
pub use weir_core::spindle::SpindleGeometry;
use weir_device::PAGE_BYTES;

use super::LABEL_BYTES;

pub const PAGE: u64 = PAGE_BYTES as u64;
const _: () = assert!(LABEL_BYTES as u64 == weir_core::spindle::LABEL_PAGES * PAGE);

/// The journal takes this share of a small flash device, where it decides how many seeks destaging costs.
/// On a larger one it takes 1 GiB and a quarter of a percent.
const SMALL_JOURNAL_PERCENT: u64 = 16;
/// On a large device it takes this share, so that logs can stay on flash until they are long enough to be flushed.
const LONG_JOURNAL_ONE_IN: u64 = 40;
/// An [`Address`](super::Address) cannot reach beyond this size.
const MAX_JOURNAL_BYTES: u64 = 63 * GIB;
const MIN_SEGMENTS: u64 = 12;
const USUAL_SEGMENTS: u64 = 32;
const MIN_SEGMENT_PAGES: u64 = 8;
/// Segments are kept this small because recovery scans the newest one, and compaction frees a whole one at a
/// time.
const MAX_SEGMENT_PAGES: u64 = 4096;
/// A summary takes one page for this many of its segment. A smaller segment has none, since its journal is
/// small enough to be scanned.
const PAGES_PER_SUMMARY_PAGE: u64 = 64;
/// A twin has up to eight slots. To write more twice would take longer than a receipt does. A tiny device has smaller ones.
const MAX_TWIN_PAGES: u64 = 9;
const DEVICE_PAGES_PER_TWIN_PAGE: u64 = 64;

#[derive(Clone, Copy, Debug)]
pub struct FlashGeometry {
    pub segments: u32,
    pub segment_bytes: usize,
    /// The part at the start of each segment that is kept for its summary. The frames follow.
    pub summary_bytes: usize,
    size_bytes: u64,
}

impl FlashGeometry {
    pub const MIN_BYTES: u64 = 512 * KIB;
    pub const JOURNAL_OFFSET: u64 = LABEL_BYTES as u64;

    /// Whether a device of this size is formatted with a long journal. A smaller one has that share anyway.
    pub fn needs_long_journal(size_bytes: u64) -> bool {
        size_bytes / LONG_JOURNAL_ONE_IN > GIB + size_bytes / 400
    }

    /// Returns None if the device is too small.
    pub fn of(size_bytes: u64, has_long_journal: bool) -> Option<Self> {
        let percent = size_bytes / 100;
        let usual_bytes = (SMALL_JOURNAL_PERCENT * percent).min(GIB + percent / 4);
        let long_bytes = (size_bytes / LONG_JOURNAL_ONE_IN).next_multiple_of(MAX_SEGMENT_PAGES * PAGE);
        let journal_bytes = if has_long_journal { long_bytes } else { usual_bytes }.min(MAX_JOURNAL_BYTES);
        let segment_pages =
            (journal_bytes / PAGE / USUAL_SEGMENTS).clamp(MIN_SEGMENT_PAGES, MAX_SEGMENT_PAGES);
        (size_bytes >= Self::MIN_BYTES).then(|| Self {
            segments: (journal_bytes / PAGE / segment_pages).max(MIN_SEGMENTS) as u32,
            segment_bytes: (segment_pages * PAGE) as usize,
            summary_bytes: (segment_pages / PAGES_PER_SUMMARY_PAGE * PAGE) as usize,
            size_bytes: size_bytes / PAGE * PAGE,
        })
    }

    pub fn journal_bytes(&self) -> u64 {
        u64::from(self.segments) * self.segment_bytes as u64
    }

    pub fn segment_offset(&self, segment: u32) -> u64 {
        Self::JOURNAL_OFFSET + u64::from(segment) * self.segment_bytes as u64
    }

    pub fn first_frame_offset(&self, segment: u32) -> u64 {
        self.segment_offset(segment) + self.summary_bytes as u64
    }

    /// Whether a frame of this size could lie at that offset of the device.
    pub fn fits_frame(&self, offset: u64, bytes: usize) -> bool {
        let in_journal = offset.checked_sub(Self::JOURNAL_OFFSET).filter(|&at| at < self.journal_bytes());
        in_journal.map(|at| at as usize % self.segment_bytes).is_some_and(|at| {
            at.is_multiple_of(PAGE_BYTES) && at >= self.summary_bytes && at + bytes <= self.segment_bytes
        })
    }

    /// The bytes of the device for which the cache is laid out, as they were in version 9. It keeps nothing beyond
    /// [`FlashGeometry::cache_end`].
    pub fn cache(&self) -> Range<u64> {
        self.segment_offset(self.segments)..self.receipt_offset(0)
    }

    pub fn cache_end(&self) -> u64 {
        self.twin_offset(1)
    }

    pub fn twin_bytes(&self) -> usize {
        (self.size_bytes / PAGE / DEVICE_PAGES_PER_TWIN_PAGE).min(MAX_TWIN_PAGES) as usize * PAGE_BYTES
    }

    /// Twins have the places 0 and 1, counted from the end of the device. So have receipts.
    pub fn twin_offset(&self, place: u64) -> u64 {
        self.receipt_offset(1) - (place + 1) * self.twin_bytes() as u64
    }

    pub fn receipt_offset(&self, place: u64) -> u64 {
        self.size_bytes - (place + 1) * PAGE
    }
}
