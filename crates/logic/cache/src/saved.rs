//! The index as pages, so that flash stays warm through a restart or a crash.
//!
//! The node writes the pages one after another, over and over, while the index goes on changing. What it finds
//! after a crash is the start of one pass followed by the end of the one before, and all of it is somewhat out of
//! date. That is safe, because a cached slot is checked against its piece and index whenever it is read.
//!
//! ```text
//! page:    | checksum (4) | flags (4) | clock (4) | groups ... | zeros |
//! group:   | piece (8) | window's first slot (4) | runs (2) | each run as it is in memory (8) |
//! ```
//!
//! Integers are little-endian. The checksum is the CRC-32C of the rest of the page, XORed with the caller's salt.

use bytes::{Buf, BufMut};
use weir_core::{PieceId, checksum};

use crate::Cache;
use crate::priority::Priority;
use crate::run::{Key, Origin, Packed, Run, WINDOW_SLOTS};

pub const SAVED_PAGE_BYTES: usize = 4096;
const HEADER_BYTES: usize = 12;
const GROUP_HEADER_BYTES: usize = 14;
const RUN_BYTES: usize = size_of::<u64>();
/// This is the only flag. A later format will use others, and its pages are then ignored.
const LAST_PAGE: u32 = 1;

/// How far the saving or the restoring of an index has come. It begins at the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SavedPosition(Key);

impl Cache {
    /// How many pages to set aside for a cache of `slots`. If most runs are single slots, the last do not fit.
    pub fn saved_pages(slots: u32) -> u32 {
        let runs = (slots / 4 * 3).min(Self::max_runs(slots)) as usize;
        (runs * RUN_BYTES).div_ceil(SAVED_PAGE_BYTES - HEADER_BYTES - 2 * GROUP_HEADER_BYTES) as u32
    }

    /// Fills a page with the runs from `position` on. Returns where the next page starts, unless this is the last.
    pub fn save_page(&self, position: SavedPosition, salt: u32, page: &mut [u8]) -> Option<SavedPosition> {
        let mut runs = self.index.runs_from(position.0).filter(|run| !run.is_filling).peekable();
        let (header, mut body) = page.split_at_mut(HEADER_BYTES);
        while let Some(first) = runs.peek().filter(|_| body.len() >= GROUP_HEADER_BYTES + RUN_BYTES) {
            let (piece, window) = (first.piece, first.first / WINDOW_SLOTS);
            let (mut group_header, rest) = body.split_at_mut(GROUP_HEADER_BYTES);
            body = rest;
            let mut count = 0;
            while body.len() >= RUN_BYTES
                && let Some(run) =
                    runs.next_if(|run| (run.piece, run.first / WINDOW_SLOTS) == (piece, window))
            {
                body.put_u64_le(Packed::new(run).0);
                count += 1;
            }
            group_header.put_u64_le(piece.0);
            group_header.put_u32_le(window * WINDOW_SLOTS);
            group_header.put_u16_le(count);
        }
        body.fill(0);
        let next = runs.next().map(|run| SavedPosition(run.key()));
        header[4..8].copy_from_slice(&if next.is_none() { LAST_PAGE } else { 0 }.to_le_bytes());
        header[8..].copy_from_slice(&self.clock.now.to_le_bytes());
        let sum = checksum(&page[4..]) ^ salt;
        page[..4].copy_from_slice(&sum.to_le_bytes());
        next
    }

    /// From now until [`Cache::end_restoring`], the cache serves what it has and admits nothing.
    pub fn begin_restoring(&mut self) {
        assert_eq!(self.cached_slots(), 0, "only an empty cache is restored");
        self.is_restoring = true;
    }

    /// Takes in the runs of a page that lie after `position`, and within the `length_of` their pieces. Returns the
    /// position for the next page, unless this was the last. A page that is damaged, foreign or blank counts as the last.
    pub fn restore_page(
        &mut self,
        SavedPosition(mut next): SavedPosition,
        salt: u32,
        mut page: &[u8],
        length_of: impl Fn(PieceId) -> u32,
    ) -> Option<SavedPosition> {
        assert!(self.is_restoring && page.len() == SAVED_PAGE_BYTES);
        if page.get_u32_le() != checksum(page) ^ salt {
            return None;
        }
        let (flags, saved_at) = (page.get_u32_le(), page.get_u32_le());
        if flags & !LAST_PAGE != 0 {
            return None;
        }
        // Pages are written in order, so the clock of a later page is ahead unless it is from the pass before.
        if next == Key::default() || saved_at.wrapping_sub(self.clock.now).cast_signed() > 0 {
            self.clock.now = saved_at;
        }
        while page.len() >= GROUP_HEADER_BYTES {
            let (piece, start, count) = (PieceId(page.get_u64_le()), page.get_u32_le(), page.get_u16_le());
            let (group, rest) = page.split_at_checked(usize::from(count) * RUN_BYTES)?;
            page = rest;
            let length = if count == 0 { 0 } else { length_of(piece) };
            if start >= length || !start.is_multiple_of(WINDOW_SLOTS) {
                continue;
            }
            let end = length.min(start.saturating_add(WINDOW_SLOTS));
            let runs =
                group.as_chunks().0.iter().map(|&run| Packed(u64::from_le_bytes(run)).unpack((piece, start)));
            let runs = runs.filter(|run| {
                let is_next = run.key() >= next && run.end() <= end && !run.is_filling;
                if is_next {
                    next = (piece, run.end());
                }
                is_next
            });
            // Periods count from the node's start.
            let renewed = |run: Run| match run.origin {
                Origin::Kept => Run { priority: Priority::of_period(self.period), ..run },
                _ => run,
            };
            self.index.restore(&runs.map(renewed).collect::<Vec<_>>());
        }
        (flags != LAST_PAGE).then_some(SavedPosition(next))
    }

    pub fn end_restoring(&mut self) {
        self.index.end_restoring();
        self.is_restoring = false;
    }
}
