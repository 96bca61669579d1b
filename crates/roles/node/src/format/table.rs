//! The table on each spindle, which holds the records of the pieces that lie there.
//!
//! It has two areas. The current one holds a snapshot, followed by batches of changes. When it is full, the next
//! generation starts with a snapshot in the other. Nothing that is needed is ever overwritten.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, UnknownFormat};
use weir_device::PAGE_BYTES;

use super::frame::counter;
use super::{Change, Frames, Membership, SavedMetadataVersions};

/// An area is taken to end after this many bytes without a frame of its generation.
const MAX_GAP_BYTES: usize = 1 << 20;

/// The header of a frame in a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableBatch {
    #[serde(deserialize_with = "counter")]
    pub generation: u64,
    /// Whether the changes list every piece of the spindle.
    pub is_snapshot: bool,
    /// The table now reflects the journal up to and including this frame.
    #[serde(deserialize_with = "counter")]
    pub covered_sequence: u64,
    pub metadata_versions: SavedMetadataVersions,
    /// This is present in snapshots, and when the membership has changed.
    pub membership: Option<Membership>,
    pub changes: Vec<Change>,
    /// This many frames after the covered one were being written or had failed. If they are found, their
    /// records are older than the table's.
    pub overtaken_frames: Added<10, u32>,
}

/// Finds the batches of an area's newest generation, stepping over damage.
#[derive(Default)]
pub struct TableArea {
    batches: Vec<TableBatch>,
    next_offset: usize,
    last_frame_end: usize,
}

impl TableArea {
    /// Continues the scan through `bytes`, which start where the area does. Returns how many bytes it needs
    /// next time, or None if it has found the end.
    pub fn scan(
        &mut self,
        frames: Frames,
        bytes: &[u8],
        area_bytes: usize,
    ) -> Result<Option<usize>, UnknownFormat> {
        while self.next_offset < area_bytes.min(self.last_frame_end + MAX_GAP_BYTES) {
            let rest = &bytes[self.next_offset..];
            let frame_bytes = frames.prefix(rest).map_or(PAGE_BYTES, |prefix| prefix.frame_bytes());
            if (bytes.len() + 1..=area_bytes).contains(&(self.next_offset + frame_bytes)) {
                return Ok(Some(area_bytes.min(self.next_offset + frame_bytes + MAX_GAP_BYTES)));
            }
            match frames.decode::<TableBatch>(rest)? {
                Some((batch, _)) if batch.generation >= self.generation() => {
                    if batch.generation > self.generation() {
                        self.batches.clear();
                    }
                    self.batches.push(batch);
                    self.next_offset += frame_bytes;
                    self.last_frame_end = self.next_offset;
                }
                _ => self.next_offset += PAGE_BYTES,
            }
        }
        Ok(None)
    }

    fn generation(&self) -> u64 {
        self.batches.first().map_or(0, |batch| batch.generation)
    }

    fn has_snapshot(&self) -> bool {
        self.batches.first().is_some_and(|batch| batch.is_snapshot)
    }
}

/// The combined contents of a spindle's two table areas.
#[derive(Default)]
pub struct Table {
    /// The batches, in the order in which they were written.
    pub batches: Vec<TableBatch>,
    pub generation: u64,
    /// The area that holds the newest snapshot, and so must not receive the next.
    pub area: usize,
}

impl Table {
    pub fn of(mut areas: [TableArea; 2]) -> Self {
        let newer = usize::from(areas[1].generation() > areas[0].generation());
        let generation = areas[newer].generation();
        let area = if areas[newer].has_snapshot() { newer } else { 1 - newer };
        let mut batches = std::mem::take(&mut areas[area].batches);
        // If the newer snapshot is damaged, the older generation is used in its place.
        batches.append(&mut areas[newer].batches);
        Self { batches, generation, area }
    }

    pub fn overtaken_sequence(&self) -> u64 {
        let overtaken_frames = self.batches.last().and_then(|batch| batch.overtaken_frames.get());
        overtaken_frames.map_or(0, |&frames| self.covered_sequence() + u64::from(frames))
    }

    pub fn covered_sequence(&self) -> u64 {
        self.batches.last().map_or(0, |batch| batch.covered_sequence)
    }
}
