//! Does for the nodes' flash what no request should wait for, since it takes the index of a cold extent.
//!
//! A granule's index page is kept on flash whenever its count of reads doubles. Counts are halved in each half-life, so one that
//! is steady doubles once in that time. A block that has died is looked for here, if its index page is not in memory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};
use weir_cache::volume::GRANULE_BLOCKS;
use weir_core::VolumeId;
use weir_format::extent::Name;

use super::Reader;
use crate::extents::Location;

/// This bounds the memory of what waits for slow nodes. Leaving out the rest costs only time.
const MAX_DUE: usize = 1 << 14;
/// Clients' requests go first after this many blocks, which take about 0.2 ms.
const BLOCKS_PER_STEP: usize = 256;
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
        let (counts, mut due) = (self.read_counts.borrow(), self.due.granules.borrow_mut());
        for granule in blocks.start / GRANULE_BLOCKS..blocks.end.div_ceil(GRANULE_BLOCKS) {
            let reads = counts.heat_of(creator, granule * GRANULE_BLOCKS).reads();
            if reads > 1 && reads.is_power_of_two() && due.len() < MAX_DUE {
                due.insert(granule);
            }
        }
    }

    /// Begins to see to what has become due, unless the last round is still under way.
    pub fn keep_up_flash(self: &Rc<Self>) {
        let is_idle = self.due.granules.borrow().is_empty() && self.due.unplaced.borrow().is_empty();
        if !is_idle && !self.due.is_under_way.replace(true) {
            let reader = self.clone();
            self.ownership.host.spawn(async move {
                reader.invalidate_unplaced().await;
                reader.warm_indexes().await;
                reader.due.is_under_way.set(false);
            });
        }
    }

    async fn invalidate_unplaced(self: &Rc<Self>) {
        for step in self.due.unplaced.take().chunks(BLOCKS_PER_STEP) {
            for &(block, born, is_rewritten) in step {
                if self.extent_reader.look_up_if_hot(Name::block(block, born)).await.is_some() {
                    _ = self.try_invalidate(block, born, is_rewritten);
                }
            }
            self.ownership.host.yield_now().await;
        }
    }

    async fn warm_indexes(&self) {
        let firsts = self.due.granules.take().into_iter().map(|granule| granule * GRANULE_BLOCKS);
        let blocks = firsts.flat_map(|first| first..self.ownership.blocks().min(first + GRANULE_BLOCKS));
        let name_of = |&block: &u64| Some(Name::block(block, self.map.borrow().recall(block).ok()??));
        let (reader, mut pages) = (&self.extent_reader, Vec::new());
        for step in Vec::from_iter(blocks).chunks(BLOCKS_PER_STEP) {
            pages.extend(step.iter().filter_map(name_of).filter_map(|name| reader.claim_index_warming(name)));
            self.ownership.host.yield_now().await;
        }
        let warm = async |(extent, page)| _ = reader.warm_index(extent, page).await;
        stream::iter(pages).for_each_concurrent(WARMED_AT_ONCE, warm).await;
    }
}
