//! Writes a piece's slots to its spindle, in whole pages.
//!
//! A slot is 16 bytes longer than a page, so most runs of slots start and end within one. A write therefore begins with
//! the end of the slot before it.

use std::io;
use std::ops::Range;

use bytes::{BufMut, Bytes};
use futures::future::join_all;
use smallvec::SmallVec;
use weir_core::PieceId;
use weir_core::slot::{SLOT_BYTES, bytes_of};
use weir_device::{PAGE_BYTES, aligned_buffer};
use weir_wire::node::Class;

use super::Store;
use super::disk::{Disk, WritePermit};
use crate::catalog::Piece;
use crate::format::{PAGE, Salt, SavedPage};

/// Slots to write, and where they go.
pub struct PageWrite {
    piece: PieceId,
    first: u32,
    /// Bytes of the spindle's data pages.
    places: SmallVec<[Range<u64>; 1]>,
}

/// What to do with a last page that the slots do not fill.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LastPage {
    Pad,
    /// Leave it to the write that continues this one.
    Leave,
}

impl PageWrite {
    pub fn new(id: PieceId, piece: &Piece, slots: Range<u32>, last_page: LastPage) -> Self {
        let (start, end) = (bytes_of(slots.start), bytes_of(slots.end));
        let end = if last_page == LastPage::Pad { end.next_multiple_of(PAGE) } else { end - end % PAGE };
        Self { piece: id, first: slots.start, places: piece.locate(start - start % PAGE..end).collect() }
    }

    /// What the first page holds already, which is the end of the plain `slot_before`.
    pub fn first_page(&self, salt: Salt, slot_before: &[u8]) -> SavedPage {
        let mut before = slot_before.to_vec();
        salt.toggle(self.piece, self.first - 1, &mut before);
        let start = Bytes::from(before).slice(SLOT_BYTES - (bytes_of(self.first) % PAGE) as usize..);
        SavedPage { page: self.places[0].start / PAGE, start }
    }

    fn bytes(&self) -> usize {
        self.places.iter().map(|place| (place.end - place.start) as usize).sum()
    }

    fn encode(&self, salt: Salt, slot_before: &[u8], runs: &[Bytes]) -> Bytes {
        let shared_bytes = (bytes_of(self.first) % PAGE) as usize;
        let mut pages = aligned_buffer(shared_bytes + bytes_in(runs) + PAGE_BYTES);
        if shared_bytes > 0 {
            pages.put_slice(&self.first_page(salt, slot_before).start);
        }
        runs.iter().for_each(|run| pages.put_slice(run));
        salt.toggle(self.piece, self.first, &mut pages[shared_bytes..]);
        pages.resize(self.bytes(), 0);
        pages.freeze()
    }
}

fn bytes_in(runs: &[Bytes]) -> usize {
    runs.iter().map(Bytes::len).sum()
}

impl Store {
    /// The slots are plain, and `runs` follow one another. `slot_before` is needed only if it shares a page with them.
    pub(super) async fn write_pages(
        &self,
        (disk, permit): (&Disk, WritePermit),
        write: PageWrite,
        slot_before: Bytes,
        runs: Vec<Bytes>,
        class: Class,
    ) -> io::Result<()> {
        let (salt, places) = (self.salt(), write.places.clone());
        let mut pages = self
            .host
            .offload_if_large(bytes_in(&runs), move || write.encode(salt, &slot_before, &runs))
            .await;
        let (device, geometry) =
            (disk.for_writing(permit)?, disk.spindle_geometry().expect("pieces lie on spindles"));
        let write = |place: Range<u64>| {
            let part = pages.split_to((place.end - place.start) as usize);
            device.write(class, geometry.page_offset(0) + place.start, vec![part])
        };
        join_all(places.into_iter().map(write)).await.into_iter().collect()
    }
}
