//! Tracks the free space on each spindle, and chooses the spindle for a new piece.

use std::collections::BTreeMap;

use super::free_runs::FreeRuns;
use crate::format::{DeviceId, Span, Spans, SpindleGeometry};

/// The most spans that a piece has. A record with more might not fit into a frame of the smallest journal.
pub const MAX_SPANS: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// The spindle's table has not been read. The journal's records of its pieces may be out of date, so they
    /// are never changed: a new version could win over the true one when the spindle is back.
    Unloaded,
    Unreadable,
    ReadOnly,
    /// The spindle's pieces can still be written, but it gets no new ones.
    Draining,
    Full,
}

struct Spindle {
    free: FreeRuns,
    data_pages: u64,
    max_spans: u64,
    /// How many more spans its table has room for. A piece without any counts as one.
    spare_spans: u64,
    access: Access,
    /// The spindle's credit in a weighted round robin. It grows by its free pages whenever another is chosen.
    credit: i64,
}

#[derive(Default)]
pub struct Space(BTreeMap<DeviceId, Spindle>);

impl Space {
    pub fn add_spindle(&mut self, id: DeviceId, geometry: SpindleGeometry) {
        let SpindleGeometry { data_pages, max_spans, .. } = geometry;
        let (free, spare_spans) = (FreeRuns::new(data_pages), max_spans);
        self.0.insert(
            id,
            Spindle { free, data_pages, max_spans, spare_spans, access: Access::Unloaded, credit: 0 },
        );
    }

    pub fn remove_spindle(&mut self, id: DeviceId) {
        self.0.remove(&id);
    }

    pub fn access(&self, id: DeviceId) -> Access {
        self.0.get(&id).map_or(Access::Unloaded, |spindle| spindle.access)
    }

    pub fn set_access(&mut self, id: DeviceId, access: Access) {
        self.spindle(id).access = access;
    }

    pub fn has_unloaded_spindle(&self) -> bool {
        self.0.values().any(|spindle| spindle.access == Access::Unloaded)
    }

    pub fn writable_spindles(&self) -> usize {
        self.0.values().filter(|spindle| spindle.access >= Access::Draining).count()
    }

    pub fn has_only_writable_spindles(&self) -> bool {
        self.writable_spindles() == self.0.len()
    }

    pub fn used_pages(&self, id: DeviceId) -> u64 {
        self.0.get(&id).map_or(0, |spindle| spindle.data_pages - spindle.free.total())
    }

    /// Returns how many more pieces could be listed, if some table is fuller than its spindle's pages. An entry counts
    /// only if its own spindle has pages to go with it.
    pub fn scarce_entries(&self) -> Option<u64> {
        let spindles = || self.0.values().filter(|spindle| spindle.access == Access::Full);
        let (pages, spans) = spindles().fold((0, 0), |sum, it| (sum.0 + it.data_pages, sum.1 + it.max_spans));
        let worth = |spindle: &Spindle, spans: u64, pages: u64| {
            (u128::from(spindle.free.total()) * u128::from(spans) / u128::from(pages.max(1))) as u64
        };
        let is_scarce = spindles().any(|it| it.spare_spans < worth(it, it.max_spans, it.data_pages));
        is_scarce.then(|| spindles().map(|it| it.spare_spans.min(worth(it, spans, pages))).sum())
    }

    /// Returns a page that no piece has. Unless the spindle is nearly full, `random` makes it one that was
    /// never written.
    pub fn unused_page(&self, id: DeviceId, random: u64) -> Option<u64> {
        self.0.get(&id)?.free.longest().map(|run| run.start + random % (run.end - run.start))
    }

    /// Finds room for a new piece. The spindles take turns in proportion to their free room, so that they share the
    /// load and become full together.
    pub fn allocate(&mut self, pages: u32) -> Option<(DeviceId, Spans)> {
        let (mut candidates, mut all_free) = (Vec::new(), 0);
        for (&id, spindle) in &mut self.0 {
            if spindle.access == Access::Full && spindle.free.total() >= pages.into() {
                spindle.credit += spindle.free.total().cast_signed();
                all_free += spindle.free.total().cast_signed();
                candidates.push((spindle.credit, id));
            }
        }
        candidates.sort_unstable();
        let (id, spans) =
            candidates.iter().rev().find_map(|&(_, id)| Some((id, self.allocate_on(id, pages)?)))?;
        self.spindle(id).credit -= all_free;
        Some((id, spans))
    }

    pub fn allocate_on(&mut self, id: DeviceId, pages: u32) -> Option<Spans> {
        let (spindle, mut spans) = (self.spindle(id), Spans::new());
        spindle.spare_spans = spindle.spare_spans.checked_sub(1)?;
        if self.extend(id, &mut spans, pages) {
            return Some(spans);
        }
        self.forget_spans(id, 1);
        None
    }

    /// Adds pages to a piece in as few spans as will do, or changes nothing.
    pub fn extend(&mut self, id: DeviceId, spans: &mut Spans, pages: u32) -> bool {
        let (spindle, before, mut wanted) = (self.spindle(id), spans.len(), u64::from(pages));
        let most_spans = MAX_SPANS.min(before.max(1) + spindle.spare_spans.min(MAX_SPANS as u64) as usize);
        while wanted > 0 && wanted <= spindle.free.total() && spans.len() < most_spans {
            let run = spindle.free.take(wanted);
            wanted -= run.end - run.start;
            spans.push(Span { start: run.start, pages: (run.end - run.start) as u32 });
        }
        if wanted > 0 {
            spans.drain(before..).for_each(|span| spindle.give_back(span));
        }
        spindle.spare_spans -= (spans.len().max(1) - before.max(1)) as u64;
        wanted == 0
    }

    /// Takes the pages that a record names, unless any of them does not exist or is taken.
    pub fn claim(&mut self, id: DeviceId, spans: &[Span]) -> bool {
        let spindle = self.spindle(id);
        let Some(spare_spans) = spindle.spare_spans.checked_sub(spans.len().max(1) as u64) else {
            return false;
        };
        let mut claim = |span: &&Span| {
            span.start.checked_add(span.pages.into()).is_some_and(|end| spindle.free.claim(span.start..end))
        };
        let claimed = spans.iter().take_while(&mut claim).count();
        if claimed < spans.len() {
            spans[..claimed].iter().for_each(|&span| spindle.give_back(span));
            return false;
        }
        spindle.spare_spans = spare_spans;
        true
    }

    /// Notes that the table has this many fewer spans to describe.
    pub fn forget_spans(&mut self, id: DeviceId, spans: usize) {
        self.spindle(id).spare_spans += spans as u64;
    }

    /// Frees a span, unless its spindle has been removed meanwhile.
    pub fn release(&mut self, id: DeviceId, span: Span) {
        if let Some(spindle) = self.0.get_mut(&id) {
            spindle.give_back(span);
        }
    }

    fn spindle(&mut self, id: DeviceId) -> &mut Spindle {
        self.0.get_mut(&id).expect("a piece's spindle is known")
    }
}

impl Spindle {
    fn give_back(&mut self, span: Span) {
        self.free.give_back(span.start..span.start + u64::from(span.pages));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn space_of(mebibytes: &[u64]) -> Space {
        let mut space = Space::default();
        for (id, size) in (0..).map(DeviceId).zip(mebibytes) {
            space.add_spindle(id, SpindleGeometry::of(size << 20).unwrap());
            space.set_access(id, Access::Full);
        }
        space
    }

    #[test]
    fn entries_are_reported_only_while_they_are_scarcer_than_pages() {
        let mut space = space_of(&[64]);
        space.allocate(100).unwrap();
        assert_eq!(space.scarce_entries(), None);
        (0..1000).for_each(|_| drop(space.allocate(2).unwrap()));
        assert_eq!(space.scarce_entries(), Some(2048 - 1001));
    }

    #[test]
    fn the_entries_of_a_small_spindle_do_not_vouch_for_the_pages_of_a_large_one_whose_table_is_full() {
        let mut space = space_of(&[256 << 10, 4 << 10]);
        while space.allocate_on(DeviceId(0), 2).is_some() {}
        // An entry is worth about 2 MiB on this node.
        assert!((1900..2100).contains(&space.scarce_entries().unwrap()));
    }
}
