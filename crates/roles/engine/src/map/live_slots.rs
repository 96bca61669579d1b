//! Finds which slots of some extents a stored map refers to. Nothing here does I/O.
//!
//! Whatever is not found will be destroyed. So the references are also added up, and must come to exactly the live
//! bytes that the map's summary counts.

use rustc_hash::FxHashMap;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, SlotBitmap, SlotBitmapBuilder};

use super::page::StoredPage;
use super::{BrokenInvariant, Location, Malformed, PageKey, Summary};

/// A snapshot's checkpoint, which will never change.
pub struct SnapshotMap {
    /// The summary as it was stored. A deferred block's old place stays live, since descendants count it until they
    /// merge it.
    pub summary: Summary,
    /// The slots that hold the summary, which its own usage does not count.
    pub summary_slots: Vec<Location>,
}

struct Found {
    slots: SlotBitmapBuilder,
    bytes: u64,
    has_slot_beyond_end: bool,
}

pub(super) struct LiveSlots<'a> {
    map: &'a SnapshotMap,
    found: FxHashMap<ExtentNumber, Found>,
    /// If pages are lost, an extent whose references do not add up may hold their blocks, and all of it counts as live.
    pub lacks_pages: bool,
}

impl<'a> LiveSlots<'a> {
    /// Begins a search in these extents, each of which comes with its original length.
    pub fn new(map: &'a SnapshotMap, extents: impl Iterator<Item = (ExtentNumber, u32)>) -> Self {
        let nothing =
            |slots| Found { slots: SlotBitmapBuilder::new(slots), bytes: 0, has_slot_beyond_end: false };
        let found = extents.map(|(number, slots)| (number, nothing(slots))).collect();
        let mut live = Self { map, found, lacks_pages: map.summary.is_overcounted() };
        map.summary_slots.iter().for_each(|&at| live.note(at, 0));
        map.summary.deferred.values().for_each(|&at| live.note(at, BLOCK_BYTES as u32));
        live
    }

    /// Takes in a page that was read from `at`. The leaves that an index page names are added to `leaves`.
    pub fn note_page(
        &mut self,
        page: &StoredPage,
        at: Location,
        leaves: &mut Vec<(Location, PageKey)>,
    ) -> Result<(), Malformed> {
        self.note(at, page.stored_bytes);
        let entries = page.entries()?;
        match page.key {
            PageKey::Leaf(_) => entries.iter().flatten().for_each(|&at| self.note(at, BLOCK_BYTES as u32)),
            PageKey::Index(_) => {
                let numbered = super::leaves_of(&page.key.blocks()).zip(entries.iter());
                leaves.extend(numbered.filter_map(|(leaf, at)| Some(((*at)?, PageKey::Leaf(leaf)))));
            }
        }
        Ok(())
    }

    fn note(&mut self, at: Location, bytes: u32) {
        if let Some(found) = self.found.get_mut(&at.extent()) {
            found.has_slot_beyond_end |= !found.slots.insert(at.slot());
            found.bytes += u64::from(bytes);
        }
    }

    /// Returns the extents in order of number. It fails unless every page that refers to them has been noted once.
    pub fn finish(self) -> Result<Vec<(ExtentNumber, SlotBitmap)>, BrokenInvariant> {
        let mut found = Vec::from_iter(self.found);
        found.sort_unstable_by_key(|&(number, _)| number);
        let check = |(number, found): (ExtentNumber, Found)| {
            let adds_up =
                found.bytes == self.map.summary.usage.live_bytes(number) && !found.has_slot_beyond_end;
            match found.slots.finish() {
                live if adds_up => Ok((number, live)),
                live if self.lacks_pages => {
                    Ok((number, SlotBitmap::of(live.original_slots(), 0..live.original_slots())))
                }
                _ => Err(BrokenInvariant::ExtentMiscounted(number)),
            }
        };
        found.into_iter().map(check).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::super::page;
    use super::*;

    const EXTENT: ExtentNumber = ExtentNumber(5);

    fn at(slot: u32) -> Location {
        Location::new(EXTENT, slot)
    }

    fn stored(key: PageKey, entries: &[(usize, Location)]) -> StoredPage {
        let mut all = [None; page::FANOUT as usize];
        entries.iter().for_each(|&(nth, location)| all[nth] = Some(location));
        let blocks = page::pack([(key, &all)]).blocks;
        page::unpack(&blocks[0]).unwrap().remove(0)
    }

    /// Returns a map whose blocks are in slots 1 and 2 and in another extent, a deferred block in 4, its pages in 6
    /// and 7, and its summary in 9.
    fn small_map() -> (SnapshotMap, [(StoredPage, Location); 2]) {
        let leaf =
            stored(PageKey::Leaf(258), &[(0, at(1)), (1, at(2)), (9, Location::new(ExtentNumber(4), 3))]);
        let index = stored(PageKey::Index(1), &[(2, at(6))]);
        let mut summary = Summary::default();
        summary.deferred.insert(258 * page::FANOUT, at(4));
        let live_bytes = 3 * BLOCK_BYTES as u32 + leaf.stored_bytes + index.stored_bytes;
        summary.usage.transfer(None, Some(at(0)), [0, live_bytes]).unwrap();
        (SnapshotMap { summary, summary_slots: vec![at(9)] }, [(index, at(7)), (leaf, at(6))])
    }

    fn search(
        map: &SnapshotMap,
        slots: u32,
        pages: &[(StoredPage, Location)],
    ) -> Result<Vec<u32>, BrokenInvariant> {
        let (mut live, mut leaves) = (LiveSlots::new(map, [(EXTENT, slots)].into_iter()), Vec::new());
        pages.iter().for_each(|(page, at)| live.note_page(page, *at, &mut leaves).unwrap());
        assert_eq!(leaves, [(at(6), PageKey::Leaf(258))]);
        Ok(live.finish()?[0].1.slots().collect())
    }

    #[test]
    fn blocks_deferred_blocks_pages_and_the_summary_are_all_live() {
        let (map, pages) = small_map();
        assert_eq!(search(&map, 10, &pages), Ok(vec![1, 2, 4, 6, 7, 9]));
    }

    #[test]
    fn a_search_that_missed_a_page_or_went_beyond_the_extent_gives_no_bitmap() {
        let ((map, pages), miscounted) = (small_map(), Err(BrokenInvariant::ExtentMiscounted(EXTENT)));
        assert_eq!(search(&map, 10, &pages[..1]), miscounted);
        assert_eq!(search(&map, 9, &pages), miscounted);
    }
}
