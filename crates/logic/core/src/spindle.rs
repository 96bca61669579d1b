//! The layout of a spindle. Nodes format their disks by it, and plans take its overhead off a node's
//! capacity.
//!
//! ```text
//! | label | spare page | table area 0 | table area 1 | pages of pieces ... |
//! ```

use crate::size::{KIB, usable_bytes};
use crate::slot::BLOCK_BYTES;

const PAGE: u64 = BLOCK_BYTES as u64;
pub const LABEL_PAGES: u64 = 2;

/// What one span may take in a snapshot of the table, in both copies together.
const TABLE_BYTES_PER_SPAN: u64 = 80;

/// Returns the bytes that pieces may fill on a node whose capacity is divided evenly among its spindles.
pub fn usable_on_equal_spindles(capacity_bytes: u64, spindles: u32) -> u64 {
    let spindle = capacity_bytes.checked_div(spindles.into()).and_then(SpindleGeometry::of);
    usable_bytes(capacity_bytes)
        .min(spindle.map_or(0, |spindle| spindle.data_pages) * PAGE * u64::from(spindles))
}

/// Returns how many pieces the tables can list, on a node whose spindles are equal and give pieces `usable_bytes`.
pub fn entries_on_equal_spindles(usable_bytes: u64, spindles: u32) -> u64 {
    let spindles = u64::from(spindles.max(1));
    let spindle = SpindleGeometry::of((usable_bytes / spindles).max(SpindleGeometry::MIN_BYTES));
    spindle.map_or(0, |spindle| spindle.max_spans) * spindles
}

#[derive(Clone, Copy, Debug)]
pub struct SpindleGeometry {
    /// The size of each of the table's two areas.
    pub table_bytes: u64,
    pub data_pages: u64,
    /// How many spans are sure to fit into a snapshot of the table.
    pub max_spans: u64,
}

impl SpindleGeometry {
    pub const MIN_BYTES: u64 = 128 * KIB;
    pub const SPARE_OFFSET: u64 = LABEL_PAGES * PAGE;

    /// Returns None if the device is too small.
    pub fn of(size_bytes: u64) -> Option<Self> {
        let pages = size_bytes / PAGE;
        // Small spindles get small pieces. The smallest has a span for every slot, and a 4 TB one for every 4 MiB.
        let max_spans = (pages / 2).min(2048).max((pages / 12).min(1 << 16)).max(pages / 1024);
        let membership_pages = (pages / 1024).clamp(2, 16);
        let table_pages = (max_spans * TABLE_BYTES_PER_SPAN).div_ceil(PAGE) + membership_pages;
        (size_bytes >= Self::MIN_BYTES).then(|| Self {
            table_bytes: table_pages * PAGE,
            data_pages: pages - LABEL_PAGES - 1 - 2 * table_pages,
            max_spans,
        })
    }

    pub fn table_offset(&self, area: usize) -> u64 {
        Self::SPARE_OFFSET + PAGE + area as u64 * self.table_bytes
    }

    pub fn page_offset(&self, page: u64) -> u64 {
        self.table_offset(2) + page * PAGE
    }
}
