//! How the two caps are divided, and where everything lies. No file can outgrow its part.

use weir_core::size::usable_bytes;
use weir_core::slot::{SLOT_BYTES, bytes_of};

use super::{BERTH_BYTES, ROW_BYTES, Shape};
use crate::StartError;

pub const PAGE_BYTES: usize = 4096;
const PAGE: u64 = PAGE_BYTES as u64;

const MIN_FLASH_BYTES: u64 = 128 << 10;
/// What the journal takes, the cache cannot have.
const JOURNAL_PERCENT: u64 = 15;
/// Recovery reads all of the journal and all of the table, so these bound the time that a restart takes.
const MAX_JOURNAL_BYTES: u64 = 1 << 30;
const MAX_ROWS: u64 = 1 << 22;
/// A large node has rows enough if its spans average this many slots. A small one has more.
const SLOTS_PER_ROW: u64 = 12;
/// Those two, in the first format.
const FIRST_PROPORTIONS: (u64, u64) = (12, 8);
const AMPLE_ROWS: u64 = 8192;

#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    pub shape: Shape,
    pub rows: u32,
    pub journal_berths: u32,
    pub cache_berths: u32,
    slots: u64,
}

impl Sizes {
    pub fn of(shape: Shape) -> Result<Self, StartError> {
        let Shape { format, capacity_bytes, flash_bytes, spindles } = shape;
        let (journal_percent, slots_per_row) =
            if format == 1 { FIRST_PROPORTIONS } else { (JOURNAL_PERCENT, SLOTS_PER_ROW) };
        let refuse = |why: String| Err(StartError::Config(why));
        let slots = usable_bytes(capacity_bytes) / SLOT_BYTES as u64;
        let reserve_bytes = capacity_bytes - usable_bytes(capacity_bytes);
        if spindles == 0 || spindles > u16::MAX.into() {
            return refuse(format!("a node cannot have {spindles} spindles"));
        } else if slots < spindles.into() || u64::from(spindles) * 2 * PAGE > reserve_bytes {
            return refuse(format!(
                "a capacity of {capacity_bytes} bytes is too small for {spindles} spindles"
            ));
        } else if slots.div_ceil(spindles.into()) > u32::MAX.into() {
            return refuse(format!(
                "{capacity_bytes} bytes need more than {spindles} spindles: one for each 4 TB"
            ));
        } else if flash_bytes < MIN_FLASH_BYTES {
            return refuse(format!("a node needs {MIN_FLASH_BYTES} bytes of flash, not {flash_bytes}"));
        }

        let rows = (slots / slots_per_row).max(AMPLE_ROWS).min(slots);
        let rows = rows.min(flash_bytes / 8 / ROW_BYTES as u64).min(MAX_ROWS);
        let rows = rows.next_multiple_of(PAGE / ROW_BYTES as u64);
        let journal_bytes = (flash_bytes / 100 * journal_percent).min(MAX_JOURNAL_BYTES);
        // The label, each file's last page, the check for room after a failure, and the file system's blocks.
        let overhead_bytes = 8 * PAGE + flash_bytes / 1024;
        let cache_bytes = flash_bytes - overhead_bytes - rows * ROW_BYTES as u64 - journal_bytes;
        Ok(Self {
            shape,
            rows: rows as u32,
            journal_berths: (journal_bytes / BERTH_BYTES as u64) as u32,
            cache_berths: u32::try_from(cache_bytes / SLOT_BYTES as u64).unwrap_or(u32::MAX),
            slots,
        })
    }

    pub fn slots_on(&self, spindle: u32) -> u32 {
        ((self.slots + u64::from(spindle)) / u64::from(self.shape.spindles)) as u32
    }

    /// In a spindle's file, not counting its holes.
    pub fn slot_offset(&self, slot: u32) -> u64 {
        PAGE + bytes_of(slot)
    }

    /// In the journal's file, which holds the table too so that one sync covers both.
    pub fn row_offset(&self, row: u32) -> u64 {
        PAGE + u64::from(row) * ROW_BYTES as u64
    }

    pub fn berth_offset(&self, berth: u32) -> u64 {
        self.row_offset(self.rows) + u64::from(berth) * BERTH_BYTES as u64
    }
}
