//! Writes a cold extent. Slots can be taken and sent as they fill, so only the index and the summaries stay in memory.

use bytes::{Bytes, BytesMut};
use weir_core::slot::{self, BLOCK_BYTES, MAX_EXTENT_SLOTS, SLOT_BYTES};
use weir_core::{ExtentId, Scheme};

use super::index::{FEWEST_IN_A_PAGE, IndexBuilder};
use super::{Key, Name, Place, Shape, directory, reader};
use crate::protection::{Protected, ProtectedRow, Protection};

/// This is 16 GiB of blocks. It bounds the index, and the time between a merge's commits, however well they compress.
const MAX_ENTRIES: u32 = 1 << 22;

pub struct Packer {
    id: ExtentId,
    scheme: Scheme,
    capacity_slots: u32,
    protection: Protection,
    /// The slots that have been made and not taken.
    slots: ProtectedRow,
    made_slots: u32,
    /// The bytes that are in no slot yet. They are less than a block until the summaries begin, which wait for the end.
    pending: Vec<u8>,
    index: IndexBuilder,
    entries: u32,
    last: Option<Name>,
}

/// The end of an extent.
pub struct Finished {
    pub shape: Shape,
    /// These are the slots that had not been taken.
    pub rest: Protected,
    /// These are the slots from the index on once more, but plain.
    pub tail: Bytes,
}

impl Packer {
    pub fn new(id: ExtentId, scheme: Scheme, capacity_slots: u32, protection: Protection) -> Self {
        assert!(capacity_slots <= MAX_EXTENT_SLOTS, "no extent has {capacity_slots} slots");
        let (slots, pending, index) = Default::default();
        Self {
            id,
            scheme,
            capacity_slots,
            protection,
            slots,
            made_slots: 0,
            pending,
            index,
            entries: 0,
            last: None,
        }
    }

    /// Returns a capacity that is enough for so many entries, of so many stored bytes in all. Summaries count twice in those.
    pub fn capacity_for(scheme: Scheme, entries: u32, stored_bytes: u64) -> u64 {
        let pages = entries.div_ceil(FEWEST_IN_A_PAGE) + 1;
        let rest = 2 * (2 + pages + directory::slots_for(pages)) + Shape::widest_gap(scheme);
        stored_bytes.div_ceil(BLOCK_BYTES as u64) + u64::from(rest)
    }

    /// Returns about how many slots a short extent takes besides its entries: an index page and a directory with their twins, the
    /// rest of the last slot, and the padding of a stripe.
    pub fn usual_overhead_slots(scheme: Scheme) -> u32 {
        5 + scheme.data_pieces() as u32 / 2
    }

    /// Whether so many more versions of this key fit, with so many stored bytes in all. They must go into one extent together,
    /// since rectangles end between keys.
    pub fn has_room_for(&self, key: Key, versions: u32, stored_bytes: usize) -> bool {
        let entry_slots = (self.pending.len() + stored_bytes).div_ceil(BLOCK_BYTES) as u64;
        let pages = self.index.most_pages(versions);
        let rest = 2 * (pages + directory::slots_for(pages)) + Shape::widest_gap(self.scheme);
        let slots = u64::from(self.made_slots + rest) + entry_slots * if key.is_of_summary() { 2 } else { 1 };
        slots <= self.capacity_slots.into() && self.entries + versions <= MAX_ENTRIES
    }

    /// Adds an entry, for which there must be room. Names must rise. A block or a part of a summary is given as a
    /// [`Compressor`](super::Compressor) or another extent has it, and a page of the map as it is encoded.
    pub fn push(&mut self, name: Name, stored: &[u8]) -> Place {
        assert!((1..=BLOCK_BYTES).contains(&stored.len()), "no entry has {} bytes", stored.len());
        let place = self.enter(name, stored.len());
        if name.key.is_of_summary() {
            self.pending.extend_from_slice(stored);
        } else if self.pending.is_empty() && stored.len() == BLOCK_BYTES {
            self.make_slot(stored);
        } else {
            let (head, rest) = stored.split_at(stored.len().min(BLOCK_BYTES - self.pending.len()));
            self.pending.extend_from_slice(head);
            if self.pending.len() == BLOCK_BYTES {
                self.make_slot_of_pending();
                self.pending.extend_from_slice(rest);
            }
        }
        place
    }

    /// Records that an entry is lost for good, so that its source can go and the loss can still be reported.
    pub fn push_lost(&mut self, name: Name) -> Place {
        self.enter(name, 0)
    }

    /// Returns the slots that have been made since the last call.
    pub fn take_slots(&mut self) -> Protected {
        self.slots.take()
    }

    pub fn untaken_slots(&self) -> u32 {
        (self.slots.bytes() / SLOT_BYTES) as u32
    }

    /// Makes room for so many more slots, which would otherwise be copied again and again as their buffer grows.
    pub fn reserve(&mut self, slots: u32) {
        self.slots.reserve(slot::bytes_of(slots) as usize);
    }

    /// Returns `None` if the extent has no entry and so is not stored.
    pub fn finish(mut self) -> Option<Finished> {
        if !self.last?.key.is_of_summary() && !self.pending.is_empty() {
            self.make_slot_of_pending();
        }
        let (mut twinned, (pages, firsts)) =
            (std::mem::take(&mut self.pending), std::mem::take(&mut self.index).finish());
        twinned.resize(twinned.len().next_multiple_of(BLOCK_BYTES), 0);
        let index_from = self.made_slots + (twinned.len() / BLOCK_BYTES) as u32;
        let shape = Shape::new(self.made_slots, index_from, firsts.len() as u32, self.scheme);
        twinned.extend(pages.into_iter().chain(directory::encode(&firsts)));
        let (gap, mut tail) = (std::iter::repeat_n(&[][..], shape.gap_slots() as usize), BytesMut::new());
        for block in twinned.chunks(BLOCK_BYTES).chain(gap).chain(twinned.chunks(BLOCK_BYTES)) {
            if self.made_slots >= index_from {
                slot::push(&mut tail, block, reader::tag(self.id, self.made_slots));
            }
            self.make_slot(block);
        }
        assert_eq!(self.made_slots, shape.slots());
        assert!(self.made_slots <= self.capacity_slots, "an entry was pushed without room");
        Some(Finished { shape, rest: self.slots.take(), tail: tail.freeze() })
    }

    fn enter(&mut self, name: Name, length: usize) -> Place {
        assert!(self.last < Some(name) && name.key < Key::END, "{name:?} cannot follow {:?}", self.last);
        assert!(self.made_slots < self.capacity_slots, "an entry was pushed without room");
        let offset = self.made_slots * BLOCK_BYTES as u32 + self.pending.len() as u32;
        let place = Place { offset, length: length as u16 };
        self.index.push(name, place);
        (self.last, self.entries) = (Some(name), self.entries + 1);
        place
    }

    fn make_slot(&mut self, block: &[u8]) {
        self.protection.push(&mut self.slots, self.made_slots, block, reader::tag(self.id, self.made_slots));
        self.made_slots += 1;
    }

    fn make_slot_of_pending(&mut self) {
        self.protection.push(
            &mut self.slots,
            self.made_slots,
            &self.pending,
            reader::tag(self.id, self.made_slots),
        );
        self.made_slots += 1;
        self.pending.clear();
    }
}
