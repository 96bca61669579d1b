//! Excerpts, which are the entries of an evicted leaf that clients have been reading. Nothing here does I/O.
//!
//! A leaf takes 2 KiB however little of it is hot, so without them memory would follow the span of the hot blocks.
//!
//! An excerpt cannot be stale. It exists only while its leaf is out of memory, and entries change only in memory. A
//! [deferred](super::deferred) block is looked up first, and a deferred trim or a placeholder drops the excerpt. When the
//! leaf returns, the two are compared. Only clients' reads use excerpts, so none decides what is moved or deleted.

use std::collections::BTreeMap;
use std::ops::Range;

use weir_cache::volume::GRANULE_BLOCKS;

use super::page::{Entries, FANOUT};
use super::{BlockMap, BrokenInvariant, Location, Missing, PageKey, leaves_of, within};

pub type Granule = [Option<Location>; GRANULE_BLOCKS as usize];

const GRANULES: usize = (FANOUT / GRANULE_BLOCKS) as usize;
const _: () = assert!(GRANULES == u32::BITS as usize);
/// This is an excerpt's part of a tree that is two thirds full, and the header of its allocation.
const EXCERPT_OVERHEAD_BYTES: usize = size_of::<(u64, Excerpt)>() * 3 / 2 + 16;

/// A leaf's granules get a mark for each read, and lose one in each round of the clock. Word `n` has a bit for each
/// granule with more than `n` marks.
#[derive(Clone, Copy, Default)]
pub(super) struct Marks([u32; 4]);

impl Marks {
    fn add(&mut self, granules: u32) {
        self.0.iter_mut().fold(granules, |carried, word| carried & std::mem::replace(word, *word | carried));
    }

    fn aged(self) -> Self {
        Self([self.0[1], self.0[2], self.0[3], 0])
    }

    fn has(self, granule: usize) -> bool {
        self.0[0] >> granule & 1 == 1
    }
}

struct Excerpt {
    marks: Marks,
    /// The granules that have a mark, in order.
    granules: Box<[Granule]>,
}

impl Excerpt {
    fn of<'a>(marks: Marks, granules: impl Iterator<Item = (usize, &'a Granule)>) -> Self {
        let mut marked = Vec::with_capacity(marks.0[0].count_ones() as usize);
        marked.extend(granules.filter(|&(nth, _)| marks.has(nth)).map(|(_, granule)| *granule));
        Self { marks, granules: marked.into() }
    }

    fn numbered(&self) -> impl Iterator<Item = (usize, &Granule)> {
        (0..GRANULES).filter(|&nth| self.marks.has(nth)).zip(&self.granules)
    }

    fn memory_bytes(&self) -> u64 {
        (EXCERPT_OVERHEAD_BYTES + size_of_val(&*self.granules)) as u64
    }
}

fn granules_of(entries: &Entries) -> impl Iterator<Item = (usize, &Granule)> {
    entries.as_chunks().0.iter().enumerate()
}

#[derive(Default)]
pub(super) struct Excerpts {
    by_leaf: BTreeMap<u64, Excerpt>,
    memory_bytes: u64,
    /// The leaf at which ageing goes on.
    hand: u64,
}

impl Excerpts {
    pub fn len(&self) -> usize {
        self.by_leaf.len()
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// Keeps the marked granules of a leaf that is being evicted.
    pub fn keep(&mut self, leaf: u64, entries: &Entries, marks: Marks) {
        self.insert(leaf, Excerpt::of(marks, granules_of(entries)));
    }

    /// Drops the excerpt of a leaf that has returned with these `entries`, and returns its marks.
    pub fn give_way_to(&mut self, leaf: u64, entries: &Entries) -> Result<Option<Marks>, BrokenInvariant> {
        let Some(excerpt) = self.remove(leaf) else { return Ok(None) };
        let agrees = excerpt.numbered().eq(granules_of(entries).filter(|&(nth, _)| excerpt.marks.has(nth)));
        if agrees { Ok(Some(excerpt.marks)) } else { Err(BrokenInvariant::StaleExcerpt(leaf)) }
    }

    /// Drops the excerpts of the leaves that these blocks lie in.
    pub fn forget(&mut self, blocks: &Range<u64>) {
        let dropped = self.by_leaf.extract_if(leaves_of(blocks), |_, _| true);
        self.memory_bytes -= dropped.map(|(_, excerpt)| excerpt.memory_bytes()).sum::<u64>();
    }

    /// Takes a mark from each granule of the next excerpts, and drops the granules that have none left.
    pub fn age(&mut self, count: usize) {
        for _ in 0..count {
            let next = self.by_leaf.range(self.hand..).next().or_else(|| self.by_leaf.first_key_value());
            let Some((&leaf, _)) = next else { return };
            let old = self.remove(leaf).expect("it has just been found");
            self.insert(leaf, Excerpt::of(old.marks.aged(), old.numbered()));
            self.hand = leaf + 1;
        }
    }

    pub fn locations(&self) -> impl Iterator<Item = &Location> {
        self.by_leaf.values().flat_map(|excerpt| excerpt.granules.as_flattened()).flatten()
    }

    fn entry_of(&self, block: u64) -> Option<Option<Location>> {
        let nth = within(block) / GRANULE_BLOCKS as usize;
        let excerpt = self.by_leaf.get(&(block / FANOUT)).filter(|excerpt| excerpt.marks.has(nth))?;
        let before = (excerpt.marks.0[0] & !(u32::MAX << nth)).count_ones();
        Some(excerpt.granules[before as usize][(block % GRANULE_BLOCKS) as usize])
    }

    fn insert(&mut self, leaf: u64, excerpt: Excerpt) {
        if !excerpt.granules.is_empty() {
            self.memory_bytes += excerpt.memory_bytes();
            assert!(self.by_leaf.insert(leaf, excerpt).is_none(), "a leaf in memory has no excerpt");
        }
    }

    fn remove(&mut self, leaf: u64) -> Option<Excerpt> {
        self.by_leaf.remove(&leaf).inspect(|excerpt| self.memory_bytes -= excerpt.memory_bytes())
    }
}

/// A granule whose locations are in memory.
pub struct KnownGranule<'a> {
    pub first_block: u64,
    /// Whether a client has read it under this ownership, or just before it on another thread.
    pub is_marked: bool,
    /// A deferred block is still at its old place here.
    pub entries: &'a Granule,
}

impl BlockMap {
    /// Locates a block for a client's read. It needs no page if the block is deferred, or in an excerpt.
    pub fn recall(&self, block: u64) -> Result<Option<Location>, Missing> {
        if let Some(leaf) = self.page_in_memory(PageKey::Leaf(block / FANOUT)) {
            return Ok(leaf[within(block)]);
        }
        let deferred = self.summary.deferred.get(&block).map(|&at| Some(at));
        deferred.or_else(|| self.excerpts.entry_of(block)).map_or_else(|| self.locate(block), Ok)
    }

    /// Notes that a client has read these blocks, so that their locations outlast their leaves.
    pub fn mark_read(&mut self, blocks: &Range<u64>) {
        for leaf in leaves_of(blocks) {
            let ends = [blocks.start.max(leaf * FANOUT), blocks.end.min((leaf + 1) * FANOUT) - 1];
            let [first, last] = ends.map(|block| within(block) / GRANULE_BLOCKS as usize);
            let granules = u32::MAX << first & u32::MAX >> (GRANULES - 1 - last);
            if let Some(page) = self.pages.get_mut(&PageKey::Leaf(leaf)) {
                page.marks.add(granules);
            } else if let Some(Excerpt { marks, .. }) = self.excerpts.by_leaf.get_mut(&leaf) {
                marks.add(granules & marks.0[0]);
            }
        }
    }

    /// Returns the leaves that are in memory, whole or as excerpts.
    pub fn known_leaves(&self) -> Vec<u64> {
        let whole = self.pages.keys().filter_map(|key| key.leaf());
        whole.chain(self.excerpts.by_leaf.keys().copied()).collect()
    }

    /// This does not count as a use of the leaf.
    pub fn known_granules(&self, leaf: u64) -> impl Iterator<Item = KnownGranule<'_>> {
        let describe = move |marks: Marks| {
            move |(nth, entries)| KnownGranule {
                first_block: leaf * FANOUT + nth as u64 * GRANULE_BLOCKS,
                is_marked: marks.has(nth),
                entries,
            }
        };
        let (page, excerpt) = (self.pages.get(&PageKey::Leaf(leaf)), self.excerpts.by_leaf.get(&leaf));
        let whole = page.into_iter().flat_map(move |it| granules_of(&it.entries).map(describe(it.marks)));
        whole.chain(excerpt.into_iter().flat_map(move |it| it.numbered().map(describe(it.marks))))
    }
}
