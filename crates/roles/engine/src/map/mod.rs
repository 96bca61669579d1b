//! The block map: where each block of a volume lives. [`BlockMap`] does no I/O, and says which page it is
//! missing. [`PagedMap`] reads that page.
//!
//! It is a copy-on-write tree of fixed shape: a [`Summary`] that is always in memory, index pages, and leaves.
//!
//! Invariants:
//! - A page that is not in memory is as its parent's entry has it. Changed pages stay until they are stored.
//! - A leaf in memory has its index page in memory.
//! - The leaf of a [deferred] block or trim is missing.
//! - A leaf that has an [excerpt](excerpts) is not in memory, and agrees with it.
//! - A block's bytes are those at its location, with any [`partial`] writes since laid over them.
//! - Usage counts exactly what the tree and the deferred blocks refer to, so an extent with none is not needed by it.
//!   That is [checked](invariants) at every change, and again before every deletion.
//!   Only what a [lost page](lost_pages) referred to is counted besides, until a [`recount`].

mod deferred;
mod eviction;
mod excerpts;
mod invariants;
mod liveness;
mod lost_pages;
mod lost_reads;
mod neighbours;
mod numbers;
pub mod outline;
pub mod page;
mod page_reads;
mod paged;
mod partial;
mod pins;
mod recount;
#[cfg(test)]
mod samples;
mod summary;
#[cfg(test)]
mod tests;
mod usage;
mod warm;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

pub use eviction::{Memory, Part, STEPS_PER_ROUND};
pub use excerpts::KnownGranule;
use excerpts::{Excerpts, Marks};
pub use invariants::BrokenInvariant;
pub use liveness::Liveness;
pub use neighbours::SparePages;
use page::{Entries, FANOUT, StoredPage};
pub use page::{Malformed, PageKey};
pub use paged::{OutOfReach, PagedMap};
pub use partial::{FRAGMENT_OVERHEAD_BYTES, Overlay, PartialBlocks};
pub use pins::LeafPin;
use pins::LeafPins;
use rustc_hash::FxHashMap;
pub use summary::Summary;
pub use warm::WarmPages;
use weir_core::ExtentNumber;
pub use weir_core::Root;

pub use crate::fetch::PassedOver;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::Name;

use crate::extents::Location;

/// The memory that one page takes.
pub const PAGE_MEMORY_BYTES: u64 = size_of::<Entries>() as u64 + 64;

#[derive(Default)]
pub struct BlockMap {
    summary: Summary,
    /// Pages come only through [`Self::insert_page`], and go only through [`Self::remove_page`].
    pages: FxHashMap<PageKey, Page>,
    index_count: usize,
    excerpts: Excerpts,
    rounds: [eviction::Round; Part::ALL.len()],
    changed: BTreeSet<PageKey>,
    /// The pages of the latest image that are still to be stored. One that changes before its turn is copied here first.
    unstored: BTreeMap<PageKey, Option<Box<Entries>>>,
    pins: LeafPins,
    /// Where deferred blocks turned out to have been, until their flash has been freed.
    superseded: Vec<(u64, Location)>,
    broken: Option<BrokenInvariant>,
    /// How often a page has been found lost, brought back or given up.
    loss_events: u64,
    /// The lost pages that have been brought back. A snapshot never stores that, so its next owner needs them again.
    returned: BTreeSet<Name>,
    recount: Option<Box<recount::Recount>>,
    /// Cleaning cannot empty these extents, since they hold what is lost and may yet come back.
    pub uncleanable: BTreeSet<ExtentNumber>,
}

struct Page {
    entries: Box<Entries>,
    /// The size of the version that the parent refers to.
    stored_bytes: u32,
    recently_used: Cell<bool>,
    marks: Marks,
}

/// A page that must be read and [installed](BlockMap::install) first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Missing {
    pub key: PageKey,
    pub location: Location,
}

/// The cleaner's copy of a block.
#[derive(Clone, Copy, Debug)]
pub struct Move {
    pub block: u64,
    pub from: Location,
    pub to: Location,
}

/// A checkpoint under way. The map goes on changing, and this stays as it was when the checkpoint began.
pub struct Image {
    pub summary: Summary,
    pins: Vec<LeafPin>,
}

/// A copy of a page, to be stored.
pub struct Change {
    pub key: PageKey,
    pub entries: Box<Entries>,
}

impl Image {
    pub fn partial_bytes(&self) -> u64 {
        self.summary.partial.data_bytes()
    }
}

pub fn leaves_of(blocks: &Range<u64>) -> Range<u64> {
    blocks.start / FANOUT..blocks.end.div_ceil(FANOUT)
}

impl BlockMap {
    pub fn new(summary: Summary) -> Self {
        let mut map = Self { summary, ..Self::default() };
        map.record(map.summary.check_totals());
        map.merge_deferred(0..u64::MAX);
        map
    }

    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Gives the births of a run [one count](usage). No other extent may be left among them, since none there is ever
    /// deleted by its count again. It may be repeated.
    pub fn fold(&mut self, gate: Gate<11>, births: Range<ExtentNumber>) {
        match &mut self.recount {
            Some(recount) => recount.usage.fold(gate, births.clone()),
            None => self.summary.usage.drop_empty_folds(),
        }
        if self.recount.is_some() || self.summary.usage.live_bytes_among(births.clone()) > 0 {
            self.summary.usage.fold(gate, births);
        }
    }

    pub fn partial(&self) -> &PartialBlocks {
        &self.summary.partial
    }

    pub fn partial_mut(&mut self) -> &mut PartialBlocks {
        &mut self.summary.partial
    }

    pub fn changed_pages(&self) -> usize {
        self.changed.len()
    }

    /// Returns how many slots a checkpoint is likely to take at most, after so many `more` blocks have been written to
    /// a volume of `blocks`. Two pages fit in a slot even if they are wholly fragmented.
    pub fn expected_checkpoint_slots(&self, more: u64, blocks: u64) -> u32 {
        let leaves = (self.changed.len() as u64 + more).min(blocks.div_ceil(FANOUT));
        let indexes = leaves.min(blocks.div_ceil(FANOUT * FANOUT));
        (leaves.div_ceil(2) + indexes.div_ceil(2) + self.summary_slots(more + indexes) + 1) as u32
    }

    /// Returns the most slots that a checkpoint can take, after so many `more` blocks have been moved or trimmed. Each of
    /// those changes a leaf and an index page, but makes no new one, and adds at most two runs to each.
    pub fn most_checkpoint_slots(&self, more: u64) -> u32 {
        const HALF_A_SLOT: u64 = BLOCK_BYTES as u64 / 2;
        const FOUR_RUNS_BYTES: u64 = 32;
        let changed = (self.changed.len() + self.deferred_blocks()) as u64;
        let all_pages = (self.summary.page_bytes() + more * FOUR_RUNS_BYTES).div_ceil(HALF_A_SLOT);
        // Leaves and index pages each begin a slot of their own.
        let pages = changed + more.min(all_pages) + 2;
        u32::try_from(pages + self.summary_slots(changed + 1)).unwrap_or(u32::MAX)
    }

    /// Returns the length of the summary with its repeats, once it has so many `more` entries.
    fn summary_slots(&self, more: u64) -> u64 {
        let slots = self.summary.expected_bytes(more).div_ceil(BLOCK_BYTES as u64).max(1);
        slots * u64::from(Root::repeats_for(slots as usize))
    }

    pub fn pin(&self, leaves: Range<u64>) -> LeafPin {
        self.pins.pin(leaves)
    }

    /// Returns a page's entries, or `None` if there is nothing under the page.
    pub fn page(&self, key: PageKey) -> Result<Option<&Entries>, Missing> {
        if let Some(entries) = self.page_in_memory(key) {
            return Ok(Some(entries));
        }
        if let Some(location) = self.stored_at(key)? { Err(Missing { key, location }) } else { Ok(None) }
    }

    fn page_in_memory(&self, key: PageKey) -> Option<&Entries> {
        let page = self.pages.get(&key)?;
        page.recently_used.set(true);
        Some(&page.entries)
    }

    fn insert_page(&mut self, key: PageKey, mut page: Page) {
        match key.leaf().map(|leaf| self.excerpts.give_way_to(leaf, &page.entries)) {
            Some(Ok(marks)) => page.marks = marks.unwrap_or(page.marks),
            Some(Err(broken)) => self.record(Err(broken)),
            None => self.index_count += 1,
        }
        assert!(self.pages.insert(key, page).is_none(), "a page in memory is not replaced");
    }

    fn remove_page(&mut self, key: PageKey) -> Option<Page> {
        self.pages.remove(&key).inspect(|_| self.index_count -= usize::from(key.leaf().is_none()))
    }

    pub fn stored_at(&self, key: PageKey) -> Result<Option<Location>, Missing> {
        Ok(match key {
            PageKey::Index(index) => self.summary.directory.get(index),
            PageKey::Leaf(leaf) => {
                self.page(PageKey::Index(leaf / FANOUT))?.and_then(|page| page[within(leaf)])
            }
        })
    }

    pub fn locate(&self, block: u64) -> Result<Option<Location>, Missing> {
        Ok(self.page(PageKey::Leaf(block / FANOUT))?.and_then(|leaf| leaf[within(block)]))
    }

    /// Whether a block has been written, wholly or in part, since it was last trimmed.
    pub fn is_allocated(&self, block: u64) -> Result<bool, Missing> {
        let is_partial = || self.partial().first_among(&(block..block + 1)).is_some();
        self.locate(block).map(|location| location.is_some() || is_partial())
    }

    /// Whether a block has been granted room that no snapshot shares.
    pub fn has_own_room(&self, block: u64, keeps: impl Fn(ExtentNumber) -> bool) -> Result<bool, Missing> {
        let is_kept = self.locate_for_read(block)?.is_some_and(|at| keeps(at.extent()) && !at.is_lost());
        Ok(is_kept || self.partial().has_granted_room(block, keeps))
    }

    /// Returns those of the blocks that have a location. Their leaves must be pinned and loaded.
    pub fn mapped_among(&self, blocks: &Range<u64>) -> Vec<u64> {
        let leaves = leaves_of(blocks).filter(|&leaf| self.page(PageKey::Leaf(leaf)) != Ok(None));
        let candidates = leaves.flat_map(|leaf| leaf * FANOUT..(leaf + 1) * FANOUT);
        candidates.filter(|block| blocks.contains(block) && self.locate(*block) != Ok(None)).collect()
    }

    /// Takes in a page that was read from `location`, unless the map has moved on since.
    pub fn install(&mut self, page: &StoredPage, location: Location) -> Result<(), Malformed> {
        if self.page(page.key).err() == Some(Missing { key: page.key, location }) {
            self.insert_page(page.key, Page::new(page.entries()?, page.stored_bytes));
            self.merge_deferred(page.key.blocks());
        }
        Ok(())
    }

    /// Sets a block's location, and returns where it was. Its leaf must be pinned and loaded.
    pub fn set(&mut self, block: u64, location: Option<Location>) -> Option<Location> {
        let old = self.locate(block).expect("a leaf is pinned and loaded before it is changed");
        if old != location {
            self.change(PageKey::Leaf(block / FANOUT)).entries[within(block)] = location;
        }
        self.count_move(old, location);
        self.count_blocks(old, location);
        self.recount_move(PageKey::Leaf(block / FANOUT), old, location, None);
        old
    }

    fn count_blocks(&mut self, old: Option<Location>, new: Option<Location>) {
        match self.summary.stored_blocks.checked_add_signed(blocks_in(new) - blocks_in(old)) {
            Some(blocks) => self.summary.stored_blocks = blocks,
            None => self.record(Err(BrokenInvariant::BlocksUndercounted)),
        }
    }

    /// Points the map at the cleaner's copy, unless the guest has rewritten or trimmed the block since.
    pub fn adopt(&mut self, moved: Move) -> bool {
        // The copy holds the bytes that the cleaner read. After a rewrite, it would bring them back.
        let current = self.locate_for_read(moved.block) == Ok(Some(moved.from));
        if current {
            self.relocate(moved.block, moved.to);
        }
        current
    }

    /// Makes the next checkpoint store a page again, if the version at `location` is still the current one.
    pub fn evacuate(&mut self, key: PageKey, location: Location) -> Result<(), Missing> {
        if self.stored_at(key)? == Some(location) {
            self.page(key)?;
            self.change(key);
        }
        Ok(())
    }

    /// Marks a page as changed, and returns it. The page must be in memory, or have nothing under it.
    fn change(&mut self, key: PageKey) -> &mut Page {
        if let Some(copy @ None) = self.unstored.get_mut(&key) {
            *copy = Some(self.pages[&key].entries.clone());
        }
        if self.changed.insert(key) {
            for key in key.leaf().map(|leaf| PageKey::Index(leaf / FANOUT)).into_iter().chain([key]) {
                if !self.pages.contains_key(&key) {
                    self.insert_page(key, Page::empty());
                }
            }
        }
        self.pages.get_mut(&key).expect("a changed page is in memory")
    }

    /// Begins a checkpoint with the changed leaves. [Take](Self::take_unstored) and store them all, and report each as
    /// [`Self::stored`]. Then [add the index pages](Self::add_indexes) and do the same. The image's summary then
    /// describes the stored tree.
    pub fn image(&mut self) -> Image {
        let mut image = Image { summary: self.summary.clone(), pins: Vec::new() };
        self.add_changed(&mut image, |key| matches!(key, PageKey::Leaf(_)));
        image
    }

    pub fn add_indexes(&mut self, image: &mut Image) {
        self.add_changed(image, |key| matches!(key, PageKey::Index(_)));
    }

    fn add_changed(&mut self, image: &mut Image, is_wanted: impl Fn(&PageKey) -> bool) {
        // Unstored pages are left over only if a checkpoint was broken off, which closes the volume.
        self.unstored = self.changed.extract_if(.., is_wanted).map(|key| (key, None)).collect();
        let first_leaves = self.unstored.keys().map(|key| key.blocks().start / FANOUT);
        image.pins.extend(first_leaves.map(|leaf| self.pin(leaf..leaf + 1)));
    }

    /// Returns up to `most` more of the image's pages, in order, as they were when they were added to it.
    pub fn take_unstored(&mut self, most: usize) -> Vec<Change> {
        let next = std::iter::from_fn(|| self.unstored.pop_first()).take(most);
        let copy_of = |key| self.pages[&key].entries.clone();
        next.map(|(key, copy)| Change { key, entries: copy.unwrap_or_else(|| copy_of(key)) }).collect()
    }

    /// Returns where the page was stored before, and its length there.
    pub fn stored(
        &mut self,
        image: &mut Image,
        key: PageKey,
        new_bytes: u32,
        location: Option<Location>,
    ) -> Option<(Location, u32)> {
        let old = self.stored_at(key).expect("the image pins the page, and so its parent");
        let page = self.pages.get_mut(&key).expect("the image pins the page");
        let old_bytes = std::mem::replace(&mut page.stored_bytes, new_bytes);
        let outcomes = [&mut self.summary, &mut image.summary].map(|summary| {
            if let PageKey::Index(index) = key {
                summary.directory.set(index, location);
            }
            summary.usage.transfer(old, location, [old_bytes, new_bytes])
        });
        outcomes.into_iter().for_each(|outcome| self.record(outcome));
        self.recount_move(key, old, location, Some([old_bytes, new_bytes]));
        if let PageKey::Leaf(leaf) = key {
            self.change(PageKey::Index(leaf / FANOUT)).entries[within(leaf)] = location;
        }
        old.map(|born| (born, old_bytes))
    }
}

impl Page {
    fn new(entries: Box<Entries>, stored_bytes: u32) -> Self {
        Self { entries, stored_bytes, recently_used: Cell::new(true), marks: Marks::default() }
    }

    fn empty() -> Self {
        Self::new(Box::new([None; FANOUT as usize]), 0)
    }
}

fn blocks_in(entry: Option<Location>) -> i64 {
    entry.is_some_and(|at| !at.is_lost()).into()
}

fn within(number: u64) -> usize {
    (number % FANOUT) as usize
}
