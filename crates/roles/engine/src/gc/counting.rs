//! Goes through the index of a cold extent and asks the map, to learn how many stored bytes are dead.
//!
//! A merge does that for its sources anyway. A *count* does only that, where the [bounds](super::estimates) are too far apart.

use std::collections::VecDeque;
use std::ops::Range;
use std::rc::Rc;

use futures::{StreamExt, stream};
use weir_core::ExtentNumber;
use weir_core::slot;
use weir_format::extent::{IndexPage, Name, Place};
use weir_format::runs::Rectangle;
use weir_wire::node::Class;

use super::accounting::{Accounting, entries_of};
use super::estimates::{Lengths, Sizes};
use super::memory::Memory;
use super::replacing::{ENTRIES_PER_STEP, Replacer, Stop};
use crate::extents::ColdEntry;
use crate::map::{Liveness, PassedOver};

const INDEX_PAGES_PER_READ: u32 = 64;
const EXTENTS_AT_ONCE: usize = 4;

/// The entries of one extent that are yet to be looked at, and what has been found of the others.
pub(super) struct Cursor {
    pub source: ColdEntry,
    /// The slots of the index pages that have not been read. They are unknown until the directory has been.
    unread: Option<Range<u32>>,
    pages: VecDeque<Rc<IndexPage>>,
    entries: VecDeque<(Name, Place)>,
    seen: Sizes,
    dead: Sizes,
    lengths: Lengths,
    noted_before: u64,
}

impl Cursor {
    pub fn new(source: ColdEntry, accounting: &Accounting) -> Self {
        let noted_before = accounting.estimates.borrow().noted_bytes(source.extent.id.number);
        let (pages, entries, seen, dead, lengths) = Default::default();
        Self { source, unread: None, pages, entries, seen, dead, lengths, noted_before }
    }

    /// Reads on until there is a next entry, and returns its name, or until the source has ended.
    pub async fn peek(&mut self, replacer: &Replacer) -> Result<Option<Name>, Stop> {
        let (ColdEntry { extent, rectangle, .. }, reader) = (self.source, &replacer.extent_reader);
        while self.entries.is_empty() {
            if let Some(page) = self.pages.pop_front() {
                self.entries.extend(page.entries().filter(|&(name, _)| rectangle.contains(name)));
                continue;
            } else if self.unread.as_ref().is_some_and(Range::is_empty) {
                return Ok(None);
            }
            let attempt = async || {
                let directory = reader.directory_of(extent, Class::Background).await?;
                let Range { start, end } =
                    self.unread.clone().unwrap_or(directory.pages_over(rectangle.keys()));
                let next = end.min(start + INDEX_PAGES_PER_READ);
                Ok((
                    reader.read_index_pages(extent, &directory, start..next, Class::Background).await?,
                    next..end,
                ))
            };
            let (pages, unread) = match replacer.read(extent.id.number, attempt).await {
                // An extent that has lost its index can still go, once all its blocks have been overwritten or given up.
                Err(Stop::Failed) if !Box::pin(replacer.may_need(rectangle)).await? => (Vec::new(), 0..0),
                read => read?,
            };
            (self.pages, self.unread) = (pages.into(), Some(unread));
        }
        Ok(Some(self.entries[0].0))
    }

    /// Returns the entry that has been [peeked](Self::peek) at.
    pub fn pop(&mut self) -> Option<(Name, Place)> {
        self.entries.pop_front()
    }

    /// An entry that is only superseded dies once the map stops counting it, and is noted then.
    pub fn tally(&mut self, name: Name, stored_bytes: u32, verdict: Liveness) {
        let sizes = Sizes::of(name.key, stored_bytes as usize);
        self.seen = self.seen + sizes;
        match verdict {
            Liveness::Dead => self.dead = self.dead + sizes,
            Liveness::Live | Liveness::Superseded => self.lengths.include(name.key, stored_bytes as usize),
        }
    }

    pub fn has_found_live_entries(&self) -> bool {
        self.seen != self.dead
    }

    /// Returns what is dead, once all entries have been tallied. That includes what an unfinished merge has taken.
    pub fn dead(&self) -> Sizes {
        self.dead + (entries_of(self.source.contents) - self.seen)
    }

    /// Call this once all entries have been tallied.
    pub fn note_count(&self, accounting: &Accounting) {
        let number = self.source.extent.id.number;
        // A merge may have cut it down meanwhile.
        if accounting.extents.cold(number) == Some(self.source) {
            accounting.estimates.borrow_mut().note_count(
                number,
                self.dead(),
                self.lengths,
                self.noted_before,
            );
        }
    }
}

impl Replacer {
    /// An extent that cannot be read is [held](Self::hold), and the others are counted all the same.
    pub(super) async fn count(&self, extents: &[ExtentNumber]) -> Result<(), Stop> {
        let counts = stream::iter(extents).map(|&it| self.count_one(it)).buffer_unordered(EXTENTS_AT_ONCE);
        counts.collect::<Vec<_>>().await.into_iter().collect()
    }

    async fn count_one(&self, number: ExtentNumber) -> Result<(), Stop> {
        // It holds the pages of one read, which take less than a mebibyte.
        let _memory = Memory::reserve(&self.ownership.cell.shared.memory_for_merges, 1).await;
        let Some(source) = self.extents.cold(number) else { return Ok(()) };
        let (mut cursor, passed_over) = (Cursor::new(source, &self.accounting), PassedOver::default());
        let index_bytes = slot::bytes_of(source.extent.shape.index_slots().len() as u32);
        self.keep_to_flood_limit(index_bytes).await;
        self.ownership.cell.counters.borrow_mut().counted_index_bytes += index_bytes;
        while cursor.peek(self).await?.is_some() {
            let step = Vec::from_iter(std::iter::from_fn(|| cursor.pop()).take(ENTRIES_PER_STEP));
            let verdicts = self.map.liveness_of(step.iter().map(|it| it.0), &passed_over).await?;
            self.ownership.cell.counters.borrow_mut().counted_entries += step.len() as u64;
            for ((name, place), verdict) in step.into_iter().zip(verdicts) {
                cursor.tally(name, place.stored_bytes(), verdict);
            }
            self.ownership.host.yield_now().await;
        }
        cursor.note_count(&self.accounting);
        self.accounting.estimates.borrow_mut().trust(number, self.ownership.host.now());
        Ok(())
    }

    async fn may_need(&self, rectangle: Rectangle) -> Result<bool, Stop> {
        let has_summary =
            self.live_summary().summary.into_iter().any(|at| rectangle.contains(Name::summary(at)));
        Ok(has_summary || self.map.may_refer_to(rectangle).await?)
    }
}
