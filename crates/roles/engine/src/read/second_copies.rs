//! Decides when a block is offered for a second copy on flash: whenever its count of reads doubles, and whenever it moves.
//!
//! Nothing remembers what has been offered. Counts are halved in each half-life, so one that is steady doubles once in that time,
//! which renews the copy. They go by address, and so outlast flushes and merges.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use weir_cache::volume::GRANULE_BLOCKS;
use weir_core::{Heat, VolumeId};
use weir_format::extent::{ColdExtent, IndexPage, Name, Subject};

use super::Reader;
use crate::extents::Location;
use crate::fetch::deserves_second_copy;

/// This bounds the memory of granules that wait for slow nodes. Any more are left for the next half-life.
const MAX_DUE_GRANULES: usize = 1 << 14;
/// Clients' requests go first after this many granules, which take about 0.2 ms.
const GRANULES_PER_STEP: usize = 32;

#[derive(Default)]
pub(super) struct DueGranules {
    granules: RefCell<BTreeSet<u64>>,
    is_being_offered: Cell<bool>,
}

impl Reader {
    /// Call this once a read of these blocks has been counted.
    pub(super) fn note_doubled_counts(&self, creator: VolumeId, blocks: &Range<u64>) {
        let counts = self.read_counts.borrow();
        for granule in blocks.start / GRANULE_BLOCKS..blocks.end.div_ceil(GRANULE_BLOCKS) {
            let heat = counts.heat_of(creator, granule * GRANULE_BLOCKS);
            if deserves_second_copy(heat) && heat.reads().is_power_of_two() {
                let mut due = self.due.granules.borrow_mut();
                let has_room = due.len() < MAX_DUE_GRANULES;
                due.extend(has_room.then_some(granule));
            }
        }
    }

    /// Begins to offer what has become due, unless the last round is still under way.
    pub fn offer_second_copies(self: &Rc<Self>) {
        if self.due.is_being_offered.get() {
            return;
        }
        let (granules, pages) = (self.due.granules.take(), self.extent_reader.take_new_pages());
        if granules.is_empty() && pages.is_empty() {
            return;
        }
        self.due.is_being_offered.set(true);
        let reader = self.clone();
        self.ownership.host.spawn(async move {
            let (host, mut slots) = (&reader.ownership.host, Vec::new());
            for step in Vec::from_iter(granules).chunks(GRANULES_PER_STEP) {
                step.iter().for_each(|&granule| slots.extend(reader.hottest_slots_of(granule)));
                host.yield_now().await;
            }
            for (extent, page) in pages {
                slots.extend(reader.hottest_slots_in(extent, &page));
                host.yield_now().await;
            }
            reader.extent_reader.offer_second_copies(slots).await;
            reader.due.is_being_offered.set(false);
        });
    }

    fn hottest_slots_of(&self, granule: u64) -> impl Iterator<Item = (Location, Heat)> {
        let blocks = granule * GRANULE_BLOCKS..self.ownership.blocks().min((granule + 1) * GRANULE_BLOCKS);
        let names = blocks.filter_map(|block| Some((block, self.map.borrow().recall(block).ok()??)));
        names.filter_map(|(block, born)| Some((block, born, self.heat_if_hottest(block, born)?))).flat_map(
            |(block, born, heat)| {
                self.extent_reader.slots_of(Name::block(block, born)).map(move |at| (at, heat))
            },
        )
    }

    fn hottest_slots_in(
        &self,
        extent: ColdExtent,
        page: &IndexPage,
    ) -> impl Iterator<Item = (Location, Heat)> {
        let hottest = page.entries().filter_map(|(name, place)| {
            let Subject::Block(block) = name.key.subject() else { return None };
            let heat = self.heat_if_hottest(block, name.born)?;
            let is_dead = self.map.borrow().recall(block).is_ok_and(|at| at != Some(name.born));
            (!is_dead).then_some((place, heat))
        });
        let number = extent.id.number;
        hottest
            .flat_map(move |(place, heat)| place.slots().map(move |slot| (Location::new(number, slot), heat)))
    }

    /// A template's counts come from many clones that each read it once, and say little about the time after their boot.
    fn heat_if_hottest(&self, block: u64, born: Location) -> Option<Heat> {
        let heat = self.read_counts.borrow().heat_of(self.extent_reader.creator_of(born), block);
        (deserves_second_copy(heat) && !self.extents.is_template(born.extent())).then_some(heat)
    }
}
