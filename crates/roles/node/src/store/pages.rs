//! Writes a piece's slots to its spindle, in whole pages, from the buffers that they are in.
//!
//! A slot is 16 bytes longer than a page, so most runs of slots start and end within one. A write therefore begins with
//! the end of the slot before it.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use smallvec::SmallVec;
use weir_core::slot::{SLOT_BYTES, bytes_of};
use weir_device::take_bytes;
use weir_wire::node::Class;

use super::disk::{Disk, WritePermit};
use crate::catalog::Piece;
use crate::format::{PAGE, SaltedSlots, SavedPage, padding_after};

pub struct PageWrite {
    /// The ranges to write, as byte offsets into the spindle's data pages.
    places: SmallVec<[Range<u64>; 1]>,
    /// The bytes that the first page already holds.
    shared: Bytes,
    runs: Vec<Bytes>,
}

/// What to do with a last page that the slots do not fill.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastPage {
    Pad,
    /// Leave it to the write that continues this one.
    Leave,
}

impl PageWrite {
    /// The salted `slot_before` is needed only if it shares a page with the first of `slots`.
    pub fn new(piece: &Piece, slot_before: &Bytes, slots: &SaltedSlots, last_page: LastPage) -> Self {
        let (start, end) = (bytes_of(slots.indices().start), bytes_of(slots.indices().end));
        let shared_bytes = (start % PAGE) as usize;
        let shared =
            if shared_bytes > 0 { slot_before.slice(SLOT_BYTES - shared_bytes..) } else { Bytes::new() };
        let mut runs = slots.runs.clone();
        let end = match last_page {
            LastPage::Pad => {
                runs.push(padding_after(end as usize));
                end.next_multiple_of(PAGE)
            }
            LastPage::Leave => end - end % PAGE,
        };
        Self { places: piece.locate(start - start % PAGE..end).collect(), shared, runs }
    }

    /// Returns what must be saved elsewhere while the first page is written again.
    pub fn first_page(&self) -> SavedPage {
        SavedPage { page: self.places[0].start / PAGE, start: self.shared.clone() }
    }

    pub async fn perform(self, (disk, permit): (&Disk, WritePermit), class: Class) -> io::Result<()> {
        let (device, geometry) =
            (disk.for_writing(permit)?, disk.spindle_geometry().expect("pieces lie on spindles"));
        let mut unwritten = VecDeque::from(self.runs);
        unwritten.push_front(self.shared);
        let write = |place: Range<u64>| {
            let parts = take_bytes(&mut unwritten, (place.end - place.start) as usize);
            device.write(class, geometry.page_offset(0) + place.start, parts)
        };
        join_all(self.places.into_iter().map(write)).await.into_iter().collect()
    }
}
