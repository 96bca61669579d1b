//! The hints that a volume's reads give to the nodes' flash caches. The decisions are in [`weir_cache::volume`].

use std::ops::Range;
use std::rc::Rc;

use weir_cache::volume::{
    Counted, Elsewhere, GRANULE_BLOCKS, neighbourhood_of, prefetches_for, promotion_among, promotion_for,
};
use weir_core::{FlashClass, Heat, Promotion, VolumeId};
use weir_format::extent::{Name, Subject};
use weir_wire::node::{Class, Prefetch};

use super::spans::{Holds, Span};
use super::{Reader, Run};
use crate::cell::HeatListener;
use crate::extents::Location;
use crate::fetch::Unplaced;
use crate::fetch::{Interest, ReadOptions};
use crate::map::{PageKey, page};

/// Beyond this many for a volume, rewritten blocks are left for their next reader to promote.
const MAX_WARMING_READS: u32 = 32;

/// What a read means for flash.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caching {
    /// The read says nothing about what will be read again, so it neither promotes nor counts.
    Ignore,
    /// The same, for a read that no client is waiting for.
    Background,
    Count,
    /// The read promotes, but its granule has just been counted.
    Repeat,
}

impl Caching {
    pub(super) fn counts(self) -> bool {
        matches!(self, Self::Count | Self::Repeat)
    }

    /// Returns the options of such a read, but for its heat and its neighbours.
    pub(super) fn options(self) -> ReadOptions {
        match self {
            Self::Ignore => ReadOptions::plain(Class::Client),
            Self::Background => ReadOptions::plain(Class::Background),
            Self::Count | Self::Repeat => ReadOptions::promoting(Promotion::alone(Heat::of_reads(1))),
        }
    }
}

impl Reader {
    /// Returns the heat with which a block is written, by the reads of its granule and the volume's class.
    pub fn heat_of(&self, block: u64) -> Heat {
        let earned =
            self.locality.borrow().heat_of(&self.read_counts.borrow(), self.ownership.info.id, block);
        self.ownership.limits.flash_class().heat_for(earned)
    }

    /// Returns the heat of the version of the block that lies `at`, counting the reads of all the volumes that share
    /// it.
    pub(super) fn heat_at(&self, block: u64, at: Location) -> Heat {
        self.locality.borrow().heat_of(&self.read_counts.borrow(), self.extent_reader.creator_of(at), block)
    }

    /// Counts the runs that are read ahead as read, since the requests that they serve will not be.
    pub(super) fn count_window(&self, runs: &[Run]) -> Caching {
        for (run, at) in runs.iter().filter_map(|run| Some((run, run.location?))) {
            let granules = run.block / GRANULE_BLOCKS..run.blocks().end.div_ceil(GRANULE_BLOCKS);
            self.read_counts.borrow_mut().count_read(self.extent_reader.creator_of(at), granules);
        }
        Caching::Count
    }

    pub(super) fn count_read(&self, creator: VolumeId, blocks: &Range<u64>) -> Caching {
        let now = self.ownership.cell.latency.last_reading();
        let counted =
            self.locality.borrow_mut().count_read(&mut self.read_counts.borrow_mut(), creator, blocks, now);
        let is_cached_by_heat = self.ownership.limits.flash_class() == FlashClass::Auto;
        if counted == Counted::Again && is_cached_by_heat {
            self.note_doubled_counts(creator, blocks);
        }
        if counted == Counted::First && is_cached_by_heat {
            let stretch = self.locality.borrow_mut().claim_stretch(blocks, now);
            stretch.into_iter().for_each(|stretch| self.prefetch_elsewhere(stretch, blocks.end - 1));
        }
        if counted == Counted::Repeat { Caching::Repeat } else { Caching::Count }
    }

    /// Prefetches the blocks of a `stretch` that lie in other pieces than the block that is `read`. That read's own
    /// seek brings in the rest.
    fn prefetch_elsewhere(&self, stretch: Range<u64>, read: u64) {
        let (map, nodes) = (self.map.borrow(), &self.ownership.cell.nodes);
        let first_slot_of =
            |block| self.extent_reader.slots_of(Name::block(block, map.recall(block).ok()??)).next();
        let place_of = |block| self.extent_reader.place_of(first_slot_of(block)?);
        let Some((read, _)) = place_of(read).filter(|_| !nodes.are_overloaded()) else { return };
        let stretch = stretch.start..stretch.end.min(self.ownership.blocks());
        for Elsewhere { piece: (piece, node), first, after } in prefetches_for(stretch, read, place_of) {
            let node = nodes.get(node);
            if !node.is_read_around() {
                drop(node.call(&Prefetch { piece, first, after }));
            }
        }
    }

    /// Returns the options for reading a span. They name the neighbours that one seek would also bring in.
    pub(super) fn options_for(&self, span: &Span, caching: Caching) -> ReadOptions {
        if !caching.counts() {
            return caching.options();
        }
        let (blocks, at, locality) = (span.blocks(), span.first, self.locality.borrow());
        let (map, leaf_number) = (self.map.borrow(), blocks.start / page::FANOUT);
        let leaf = map.page(PageKey::Leaf(leaf_number)).ok().flatten();
        let birth_of = |block: u64| match leaf.filter(|_| block / page::FANOUT == leaf_number) {
            Some(leaf) => leaf[(block % page::FANOUT) as usize],
            None if block < self.ownership.blocks() => map.recall(block).ok().flatten(),
            None => None,
        };
        // A cold extent may have the births of several creators.
        let heat = self.heat_at(blocks.start, birth_of(blocks.start).unwrap_or(at)).max(Heat::of_reads(1));
        let alone = Promotion { is_repeat: caching == Caching::Repeat, ..Promotion::alone(heat) };
        ReadOptions::promoting(match span.holds {
            Holds::Log { .. } => {
                let slot_of =
                    |block| birth_of(block).filter(|it| it.extent() == at.extent()).map(Location::slot);
                promotion_for(alone, blocks, at.slot(), &locality, slot_of)
            }
            Holds::Cold { extent, .. } => {
                let around = neighbourhood_of(&blocks, &locality);
                let own = birth_of(blocks.start).map(|born| Name::block(blocks.start, born));
                let listing =
                    own.and_then(|own| self.extent_reader.known_listing(extent, own, Interest::None));
                let entries = listing
                    .iter()
                    .flat_map(|it| it.entries_from(Name::block(around.start, Location::ORIGIN)));
                let near = entries.map_while(|(name, place)| match name.key.subject() {
                    Subject::Block(block) if block < around.end => Some((block, name.born, place)),
                    _ => None,
                });
                let live = near.filter(|&(block, born, _)| birth_of(block) == Some(born));
                let slots = live.flat_map(|(block, _, place)| place.slots().map(move |slot| (block, slot)));
                promotion_among(alone, &blocks, at.slot()..at.slot() + span.slots, &locality, slots)
            }
        })
    }

    /// Frees the flash that a block's old version may have. If it is `rewritten`, the new version takes its place.
    /// Returns what it takes in a cold extent, if that is known.
    pub fn invalidate(self: &Rc<Self>, block: u64, old: Location, is_rewritten: bool) -> Option<u32> {
        self.class.note_dead_block();
        let outcome = self.try_invalidate(block, old, is_rewritten);
        outcome.inspect_err(|_| self.due.note_unplaced(block, old, is_rewritten)).unwrap_or(None)
    }

    pub(super) fn try_invalidate(
        self: &Rc<Self>,
        block: u64,
        old: Location,
        is_rewritten: bool,
    ) -> Result<Option<u32>, Unplaced> {
        // If this gateway knows the block to be hot, it has said so with the write.
        let may_be_hot = is_rewritten && self.heat_of(block) == Heat::UNREAD;
        let listener = may_be_hot.then(|| (Rc::downgrade(self) as _, block));
        self.extent_reader.invalidate_block(Name::block(block, old), listener)
    }

    /// Makes the node that serves these blocks keep them on flash. The read waits behind clients, destaging and
    /// repair.
    async fn warm(&self, blocks: Range<u64>) {
        let found = self.map.borrow().recall(blocks.start);
        if let (Ok(Some(at)), false) = (found, self.ownership.is_closed()) {
            let follows =
                |&(block, nth): &(u64, u32)| self.map.borrow().recall(block) == Ok(Some(at.plus(nth)));
            let count = blocks.clone().zip(0..).take_while(follows).count() as u32;
            let run = Run { block: blocks.start, count, location: Some(at) };
            let for_index = Caching::Repeat.options().in_class(Class::Warming);
            for span in self.spans_of(&[run], for_index, &Default::default()).await {
                let options = self.options_for(&span, Caching::Repeat).in_class(Class::Warming);
                let _ = self.extent_reader.fetch(span.first, span.slots, options).await;
            }
        }
    }
}

/// The nodes remember far more than a gateway can, and they go on remembering when a volume moves to another
/// gateway. So a block that seemed cold when it was rewritten may turn out to have been read.
impl HeatListener for Reader {
    fn was_read(self: Rc<Self>, blocks: Range<u64>, heat: Heat) {
        self.read_counts.borrow_mut().raise(self.ownership.info.id, blocks.start, heat);
        if self.warming_reads.get() < MAX_WARMING_READS {
            self.warming_reads.update(|reads| reads + 1);
            self.ownership.host.clone().spawn(async move {
                self.warm(blocks).await;
                self.warming_reads.update(|reads| reads - 1);
            });
        }
    }
}
