//! Looks after the flash of a block whenever its count of reads doubles, and whenever it moves. Its index page is kept on flash too,
//! and the hottest blocks are offered for a second copy. A block that has died is looked for here, if its index page is not in memory.
//!
//! Nothing remembers what has been offered. Counts are halved in each half-life, so one that is steady doubles once in that time,
//! which renews the copy. They go by address, and so outlast flushes and merges.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};
use weir_cache::volume::GRANULE_BLOCKS;
use weir_core::{Heat, VolumeId};
use weir_format::extent::{ColdExtent, IndexPage, Name, Subject};

use super::Reader;
use crate::extents::Location;
use crate::fetch::deserves_second_copy;

/// This bounds the memory of what waits for slow nodes. Leaving out the rest costs only time.
const MAX_DUE: usize = 1 << 14;
/// Clients' requests go first after this many granules, which take about 0.2 ms.
const GRANULES_PER_STEP: usize = 32;
const WARMED_AT_ONCE: usize = 4;

#[derive(Default)]
pub(super) struct Due {
    granules: RefCell<BTreeSet<u64>>,
    /// The dead blocks whose slots are not known, each with its birth and whether it has been rewritten.
    unplaced: RefCell<Vec<(u64, Location, bool)>>,
    is_under_way: Cell<bool>,
}

impl Due {
    pub fn note_unplaced(&self, block: u64, born: Location, is_rewritten: bool) {
        let mut unplaced = self.unplaced.borrow_mut();
        let has_room = unplaced.len() < MAX_DUE;
        unplaced.extend(has_room.then_some((block, born, is_rewritten)));
    }
}

impl Reader {
    /// Call this once a read of these blocks has been counted.
    pub(super) fn note_doubled_counts(&self, creator: VolumeId, blocks: &Range<u64>) {
        let counts = self.read_counts.borrow();
        for granule in blocks.start / GRANULE_BLOCKS..blocks.end.div_ceil(GRANULE_BLOCKS) {
            let heat = counts.heat_of(creator, granule * GRANULE_BLOCKS);
            if heat.reads() > 1 && heat.reads().is_power_of_two() {
                let mut due = self.due.granules.borrow_mut();
                let has_room = due.len() < MAX_DUE;
                due.extend(has_room.then_some(granule));
            }
        }
    }

    /// Begins to see to what has become due, unless the last round is still under way.
    pub fn keep_up_flash(self: &Rc<Self>) {
        if self.due.is_under_way.get() {
            return;
        }
        let (granules, pages) = (self.due.granules.take(), self.extent_reader.take_new_pages());
        let unplaced = self.due.unplaced.take();
        if granules.is_empty() && pages.is_empty() && unplaced.is_empty() {
            return;
        }
        self.due.is_under_way.set(true);
        let reader = self.clone();
        self.ownership.host.spawn(async move {
            let (host, mut slots, mut indexed) = (&reader.ownership.host, Vec::new(), Vec::new());
            for step in Vec::from_iter(&granules).chunks(GRANULES_PER_STEP) {
                for name in step.iter().flat_map(|&&granule| reader.names_in(granule)) {
                    let heat = reader.heat_if_hottest(name);
                    slots.extend(
                        heat.into_iter()
                            .flat_map(|heat| reader.extent_reader.slots_of(name).map(move |at| (at, heat))),
                    );
                    indexed.extend(reader.extent_reader.claim_index_warming(name));
                }
                host.yield_now().await;
            }
            for (extent, page) in pages {
                slots.extend(reader.hottest_slots_in(extent, &page));
                host.yield_now().await;
            }
            reader.extent_reader.offer_second_copies(slots).await;
            let warm = async |(extent, page)| _ = reader.extent_reader.warm_index(extent, page).await;
            stream::iter(indexed).for_each_concurrent(WARMED_AT_ONCE, warm).await;
            for (nth, (block, born, is_rewritten)) in (1usize..).zip(unplaced) {
                if reader.extent_reader.look_up_if_hot(Name::block(block, born)).await.is_some() {
                    reader.try_invalidate(block, born, is_rewritten);
                }
                if nth.is_multiple_of(GRANULES_PER_STEP * GRANULE_BLOCKS as usize) {
                    host.yield_now().await;
                }
            }
            reader.due.is_under_way.set(false);
        });
    }

    fn names_in(&self, granule: u64) -> impl Iterator<Item = Name> {
        let blocks = granule * GRANULE_BLOCKS..self.ownership.blocks().min((granule + 1) * GRANULE_BLOCKS);
        blocks.filter_map(|block| Some(Name::block(block, self.map.borrow().recall(block).ok()??)))
    }

    fn hottest_slots_in(
        &self,
        extent: ColdExtent,
        page: &IndexPage,
    ) -> impl Iterator<Item = (Location, Heat)> {
        let hottest = page.entries().filter_map(|(name, place)| {
            let Subject::Block(block) = name.key.subject() else { return None };
            let heat = self.heat_if_hottest(name)?;
            let is_dead = self.map.borrow().recall(block).is_ok_and(|at| at != Some(name.born));
            (!is_dead).then_some((place, heat))
        });
        let number = extent.id.number;
        hottest
            .flat_map(move |(place, heat)| place.slots().map(move |slot| (Location::new(number, slot), heat)))
    }

    /// A template's counts come from many clones that each read it once, and say little about the time after their boot.
    fn heat_if_hottest(&self, Name { key, born }: Name) -> Option<Heat> {
        let Subject::Block(block) = key.subject() else { return None };
        let heat = self.read_counts.borrow().heat_of(self.extent_reader.creator_of(born), block);
        (deserves_second_copy(heat) && !self.extents.is_template(born.extent())).then_some(heat)
    }
}
