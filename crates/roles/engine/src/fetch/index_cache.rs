//! A cache of the indexes of the cold extents that a thread's volumes have read lately. Clones share them.
//!
//! A page that is evicted leaves an *excerpt*, which has the entries of its hot blocks. So memory follows the number of those, and
//! not their span. The read counts say which they are. Those go by address, and so outlast every flush and merge.
//!
//! Nothing here can be stale, since a cold extent never changes.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_cache::volume::ReadCounts;
use weir_core::{ExtentId, Heat, VolumeId};
use weir_format::extent::{Directory, IndexPage, Name, Place, Subject};
use weir_host::Instant;

use super::Failed;
use crate::single_flight::SingleFlight;

/// This is an entry's part of a hash table, and the headers of its allocations.
const OVERHEAD_BYTES: usize = 96;

/// What is in memory of one index page.
#[derive(Clone)]
pub enum Listing {
    Page(Rc<IndexPage>),
    Excerpt(Rc<[(Name, Place)]>),
}

impl Listing {
    /// Returns the entries in order, from the first that is not below `name`.
    pub fn entries_from(&self, name: Name) -> impl Iterator<Item = (Name, Place)> {
        let (page, excerpt) = match self {
            Self::Page(page) => (Some(page.entries_from(name)), &[][..]),
            Self::Excerpt(entries) => (None, &entries[entries.partition_point(|entry| entry.0 < name)..]),
        };
        page.into_iter().flatten().chain(excerpt.iter().copied())
    }

    pub fn find(&self, name: Name) -> Option<Place> {
        self.entries_from(name).next().filter(|entry| entry.0 == name).map(|(_, place)| place)
    }

    fn memory_bytes(&self) -> usize {
        OVERHEAD_BYTES
            + match self {
                Self::Page(page) => page.memory_bytes(),
                Self::Excerpt(entries) => size_of_val(&**entries),
            }
    }
}

struct Cached {
    listing: Listing,
    was_used: Cell<bool>,
    /// It takes time to look for hot blocks, and a page that only scans have used has none.
    may_be_hot: Cell<bool>,
    /// When its node was last asked to keep it on flash.
    warmed_at: Cell<Option<Instant>>,
}

impl Cached {
    fn is_page(&self) -> bool {
        matches!(self.listing, Listing::Page(_))
    }

    /// Returns the excerpt that a page leaves, unless that would be empty.
    fn excerpt(&self, volume: VolumeId, counts: &ReadCounts) -> Option<Listing> {
        let (Listing::Page(page), true) = (&self.listing, self.may_be_hot.get()) else { return None };
        let is_hot = |(name, _): &(Name, Place)| matches!(name.key.subject(), Subject::Block(block) if counts.heat_of(volume, block) > Heat::UNREAD);
        let hot = Rc::<[_]>::from_iter(page.entries().filter(is_hot));
        (!hot.is_empty()).then_some(Listing::Excerpt(hot))
    }
}

struct Index {
    directory: Rc<Directory>,
    was_used: Cell<bool>,
    /// These are filed under their slots.
    listings: FxHashMap<u32, Cached>,
}

impl Index {
    fn own_bytes(&self) -> usize {
        2 * OVERHEAD_BYTES + self.directory.memory_bytes()
    }
}

/// What a lookup means for the cache.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Interest {
    /// Nobody reads the entry.
    None,
    Once,
    /// The read is counted towards the block's heat.
    Lasting,
}

/// A slot of an extent's index, the version of the layout by which it is read, and whether a client waits for it.
pub(super) type Load = (ExtentId, u32, u32, bool);

#[derive(Default)]
pub struct IndexCache {
    indexes: RefCell<FxHashMap<ExtentId, Index>>,
    page_bytes: Cell<usize>,
    /// What the directories and the excerpts take.
    other_bytes: Cell<usize>,
    pub(super) loading_directories: SingleFlight<Load, Result<Rc<Directory>, Failed>>,
    pub(super) loading_pages: SingleFlight<Load, Result<Listing, Failed>>,
}

impl IndexCache {
    pub fn memory_bytes(&self) -> u64 {
        (self.page_bytes.get() + self.other_bytes.get()) as u64
    }

    pub(super) fn directory(&self, extent: ExtentId) -> Option<Rc<Directory>> {
        self.indexes.borrow().get(&extent).map(|index| index.directory.clone())
    }

    pub(super) fn page(&self, extent: ExtentId, slot: u32) -> Option<Rc<IndexPage>> {
        match &self.indexes.borrow().get(&extent)?.listings.get(&slot)?.listing {
            Listing::Page(page) => Some(page.clone()),
            Listing::Excerpt(_) => None,
        }
    }

    /// Returns what is in memory of the only page that may have the name.
    #[inline]
    pub(super) fn listing(&self, extent: ExtentId, name: Name, interest: Interest) -> Option<Listing> {
        let indexes = self.indexes.borrow();
        let index = indexes.get(&extent)?;
        index.was_used.update(|was| was || interest != Interest::None);
        let cached = index.listings.get(&index.directory.page_of(name).ok()?)?;
        cached.was_used.update(|was| was || interest != Interest::None);
        cached.may_be_hot.update(|may| may || interest == Interest::Lasting);
        Some(cached.listing.clone())
    }

    pub(super) fn insert(
        &self,
        extent: ExtentId,
        directory: &Rc<Directory>,
        pages: impl IntoIterator<Item = (u32, Rc<IndexPage>)>,
        interest: Interest,
    ) {
        let mut indexes = self.indexes.borrow_mut();
        let index = indexes.entry(extent).or_insert_with(|| {
            let index =
                Index { directory: directory.clone(), was_used: true.into(), listings: Default::default() };
            self.other_bytes.update(|bytes| bytes + index.own_bytes());
            index
        });
        for (slot, page) in pages {
            let old = index.listings.remove(&slot).inspect(|old| self.count_out(old));
            let may_be_hot = interest == Interest::Lasting || old.is_some_and(|old| old.may_be_hot.get());
            let (listing, warmed_at) = (Listing::Page(page), Cell::default());
            let new = Cached { listing, was_used: true.into(), may_be_hot: may_be_hot.into(), warmed_at };
            self.count_in(&new);
            index.listings.insert(slot, new);
        }
    }

    /// Returns the slot of the page for a name, unless that has been returned within the `period`.
    pub(super) fn claim_warming(
        &self,
        extent: ExtentId,
        name: Name,
        now: Instant,
        period: Duration,
    ) -> Option<u32> {
        let indexes = self.indexes.borrow();
        let index = indexes.get(&extent)?;
        let slot = index.directory.page_of(name).ok()?;
        let warmed_at = &index.listings.get(&slot)?.warmed_at;
        warmed_at.get().is_none_or(|at| now - at >= period).then(|| warmed_at.set(Some(now)))?;
        Some(slot)
    }

    /// Drops all of an extent that has been replaced. Returns whether it may have had hot blocks.
    pub(super) fn forget(&self, extent: ExtentId) -> bool {
        let Some(index) = self.indexes.borrow_mut().remove(&extent) else { return false };
        self.other_bytes.update(|bytes| bytes - index.own_bytes());
        index.listings.values().for_each(|cached| self.count_out(cached));
        index.listings.values().any(|cached| cached.may_be_hot.get())
    }

    /// Evicts first what has not been used since the last eviction. Half of the room is assured to the excerpts, so that scans do
    /// not push out the places of hot blocks.
    pub fn shrink_to(&self, most_bytes: u64, counts: &ReadCounts) {
        let is_full = || self.memory_bytes() > most_bytes;
        let are_pages_due = || self.other_bytes.get() as u64 <= most_bytes / 2;
        while is_full() {
            self.indexes.borrow_mut().retain(|extent, index| {
                index.listings.retain(|_, cached| {
                    if !is_full() || cached.is_page() != are_pages_due() || cached.was_used.take() {
                        return true;
                    }
                    self.count_out(cached);
                    let Some(listing) = cached.excerpt(extent.volume, counts) else { return false };
                    (cached.listing, cached.was_used) = (listing, true.into());
                    self.count_in(cached);
                    true
                });
                let is_due = is_full() && !are_pages_due() && !index.was_used.take();
                if is_due {
                    self.other_bytes.update(|bytes| bytes - index.own_bytes());
                    index.listings.values().for_each(|cached| self.count_out(cached));
                }
                !is_due
            });
        }
    }

    fn count_in(&self, cached: &Cached) {
        self.bytes_of(cached).update(|bytes| bytes + cached.listing.memory_bytes());
    }

    fn count_out(&self, cached: &Cached) {
        self.bytes_of(cached).update(|bytes| bytes - cached.listing.memory_bytes());
    }

    fn bytes_of(&self, cached: &Cached) -> &Cell<usize> {
        if cached.is_page() { &self.page_bytes } else { &self.other_bytes }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::slot::BLOCK_BYTES;
    use weir_core::{ExtentNumber, Location, Scheme};
    use weir_format::extent::Finished;
    use weir_format::extent::{ColdExtent, Packer};
    use weir_format::protection::Protection;
    use weir_format::runs::FIRST_COLD_NUMBER;

    use super::*;
    use crate::fetch::cold::decode_tail;

    const BLOCKS: u64 = 20_000;

    fn name_of(block: u64) -> Name {
        Name::block(block, Location::new(ExtentNumber(1 + block % 7), block as u32))
    }

    fn add_extent(cache: &IndexCache, nth: u64, interest: Interest) -> ExtentId {
        let id = ExtentId { volume: VolumeId::default(), number: ExtentNumber(FIRST_COLD_NUMBER.0 + nth) };
        let mut packer = Packer::new(id, Scheme::Copies(3), 1 << 15, Protection::of(None));
        (0..BLOCKS).for_each(|block| _ = packer.push(name_of(block), &[1; BLOCK_BYTES / 64]));
        let Finished { shape, tail, .. } = packer.finish().unwrap();
        let (directory, pages) = decode_tail(ColdExtent { id, shape }, tail).unwrap();
        cache.insert(
            id,
            &directory.into(),
            shape.index_slots().zip(pages.into_iter().map(Rc::new)),
            interest,
        );
        id
    }

    #[test]
    fn the_places_of_hot_blocks_outlast_their_pages_and_any_number_of_scans() {
        let (cache, mut counts) = (IndexCache::default(), ReadCounts::new(1 << 20));
        let extent = add_extent(&cache, 0, Interest::Lasting);
        let place_of = |block| cache.listing(extent, name_of(block), Interest::Lasting)?.find(name_of(block));
        let hot = Vec::from_iter((0..BLOCKS).step_by(800));
        let places = Vec::from_iter(hot.iter().map(|&block| place_of(block).unwrap()));
        hot.iter().for_each(|&block| _ = counts.count_read(extent.volume, block / 8..block / 8 + 1));
        let most_bytes = cache.memory_bytes() / 4;
        for scanned in 1..10 {
            add_extent(&cache, scanned, Interest::Once);
            cache.shrink_to(most_bytes, &counts);
            assert!(cache.memory_bytes() <= most_bytes);
            assert_eq!(Vec::from_iter(hot.iter().filter_map(|&block| place_of(block))), places);
        }
        assert_eq!(place_of(400), None);
    }

    #[test]
    fn nothing_is_left_of_extents_that_are_forgotten_or_have_no_room() {
        let (cache, counts) = (IndexCache::default(), ReadCounts::new(1 << 20));
        let extents = [Interest::Once, Interest::Lasting].map(|it| add_extent(&cache, it as u64, it));
        assert_eq!((extents.map(|extent| cache.forget(extent)), cache.memory_bytes()), ([false, true], 0));
        add_extent(&cache, 0, Interest::Lasting);
        cache.shrink_to(0, &counts);
        assert!(cache.indexes.borrow().is_empty());
    }
}
