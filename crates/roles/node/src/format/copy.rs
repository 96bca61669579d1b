//! A recorder's copy of the metadata, as it lies in its room.
//!
//! ```text
//! | head, head | area 0 | area 1 | area 0 | area 1 | ...
//! ```
//!
//! The two areas take turns, a block at a time, so that the room can grow at its end. One has the copy and the other the
//! draft. They hold only full pages. The bytes after those are in the head, so no page that counts is written twice.

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};
use weir_core::checksum;
use weir_device::PAGE_BYTES;
use weir_wire::recorder::{CopyId, Kept};

use super::frame::counter;
use super::{Frames, PAGE};

pub const BLOCK_PAGES: u64 = 8;
pub const BLOCK_BYTES: u64 = BLOCK_PAGES * PAGE;
/// Each of the two heads has half of the first block.
pub const HEAD_BYTES: u64 = BLOCK_BYTES / 2;
/// A page holds this much of a copy, and then a checksum.
pub const BODY_BYTES: u64 = PAGE - 4;

/// The header of a frame that says all that a recorder has made durable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyHead {
    /// Of the two heads, the one with the higher sequence counts.
    #[serde(deserialize_with = "counter")]
    pub sequence: u64,
    pub kept: Kept,
    pub is_in_second_area: bool,
    /// The bytes of the copy that do not fill a page.
    pub tail: Vec<u8>,
}

impl CopyHead {
    pub fn decode(frames: Frames, bytes: &[u8]) -> Option<Self> {
        let (head, _) = frames.decode::<Self>(bytes).ok()??;
        (head.tail.len() as u64 == head.copy_bytes() % BODY_BYTES).then_some(head)
    }

    pub fn copy_bytes(&self) -> u64 {
        self.kept.label.as_ref().map_or(0, |label| label.bytes)
    }

    /// Returns the bytes that the label covers.
    pub fn copy(&self) -> Option<ByteRun> {
        let (id, pages) = (self.kept.label.as_ref()?.copy, self.copy_bytes() / BODY_BYTES);
        Some(ByteRun { id, is_in_second_area: self.is_in_second_area, pages, tail: self.tail.clone() })
    }

    /// Returns an empty run in the area that the copy does not use.
    pub fn draft(&self, id: CopyId) -> ByteRun {
        ByteRun { id, is_in_second_area: !self.is_in_second_area, pages: 0, tail: Vec::new() }
    }
}

/// A copy or a draft.
#[derive(Clone, Debug)]
pub struct ByteRun {
    pub id: CopyId,
    pub is_in_second_area: bool,
    pub pages: u64,
    pub tail: Vec<u8>,
}

impl ByteRun {
    pub fn bytes(&self) -> u64 {
        self.pages * BODY_BYTES + self.tail.len() as u64
    }

    /// Returns where in the room one of the run's pages lies.
    pub fn offset_of(&self, page: u64) -> u64 {
        let block = 1 + page / BLOCK_PAGES * 2 + u64::from(self.is_in_second_area);
        block.saturating_mul(BLOCK_BYTES).saturating_add(page % BLOCK_PAGES * PAGE)
    }

    /// Returns how large the room must be for the run and the heads.
    pub fn room_bytes(&self) -> u64 {
        self.pages.checked_sub(1).map_or(BLOCK_BYTES, |last| self.offset_of(last).saturating_add(PAGE))
    }

    /// Lengthens the run. Returns the pages that this has filled, as one write for each block, with its offset.
    pub fn push(&mut self, bytes: &[u8]) -> Vec<(u64, Bytes)> {
        let (unwritten, mut writes) = ([&self.tail, bytes].concat(), Vec::<(u64, Vec<u8>)>::new());
        let bodies = unwritten.chunks_exact(BODY_BYTES as usize);
        self.tail = bodies.remainder().into();
        for body in bodies {
            if writes.is_empty() || self.pages.is_multiple_of(BLOCK_PAGES) {
                writes.push((self.offset_of(self.pages), Vec::new()));
            }
            let (_, pages) = writes.last_mut().expect("a write has been begun");
            pages.put_slice(body);
            pages.put_slice(&self.checksum_of(self.pages, body));
            self.pages += 1;
        }
        writes.into_iter().map(|(offset, pages)| (offset, pages.into())).collect()
    }

    /// Returns the body of a page, if it is that page of this run.
    pub fn open<'a>(&self, number: u64, page: &'a [u8; PAGE_BYTES]) -> Option<&'a [u8]> {
        let (body, sum) = page.split_at(BODY_BYTES as usize);
        (sum == self.checksum_of(number, body)).then_some(body)
    }

    fn checksum_of(&self, page: u64, body: &[u8]) -> [u8; 4] {
        let place = checksum([self.id.0, page].map(u64::to_le_bytes).as_flattened());
        (checksum(body) ^ place).to_le_bytes()
    }
}
