//! Turns runs of blocks into the rows of slots that have their bytes.
//!
//! A run in the log is one such *span*. A cold extent has its blocks in order of address, so many runs may share a span there,
//! wherever they were born.

use std::cell::RefCell;
use std::ops::Range;

use futures::{StreamExt, stream};
use smallvec::SmallVec;
use weir_core::VolumeId;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::{ColdExtent, Name, Place};
use weir_format::protection::{Plain, Revealed};
use weir_format::record::Record;
use weir_wire::types::slow::Stage;

use super::harvest::Harvest;
use super::{MAX_RUN_BLOCKS, Reader, Run};
use crate::blocks::Parts;
use crate::extents::Location;
use crate::fetch::{Failed, Listing, ReadOptions, unpack};
use crate::stopwatch;

const LOOKUPS_AT_ONCE: usize = 64;
const SPANS_IN_MEAN: f32 = 16.0;
/// However well a block compresses, it takes a thread's time, which the flood limit also guards.
const LEAST_SLOTS_PER_BLOCK: f32 = 1.0 / 8.0;

pub(super) type Spans = SmallVec<[Span; 1]>;

/// Slots in a row of one extent, and the blocks that are wanted of them.
#[derive(Clone)]
pub(super) struct Span {
    pub first: Location,
    pub slots: u32,
    pub holds: Holds,
}

#[derive(Clone)]
pub(super) enum Holds {
    /// Each slot has a block, from this one on, and says so.
    Log { block: u64, creator: VolumeId },
    /// There is at least one block, and they are in order.
    Cold { extent: ColdExtent, blocks: Vec<(u64, Place)> },
}

impl Span {
    fn cold(extent: ColdExtent, blocks: Vec<(u64, Place)>) -> Self {
        let (start, end) = (blocks[0].1.slots().start, blocks[blocks.len() - 1].1.slots().end);
        let first = Location::new(extent.id.number, start);
        Self { first, slots: end - start, holds: Holds::Cold { extent, blocks } }
    }

    /// Returns the range from its first block to its last. It may lack some of those between.
    pub fn blocks(&self) -> Range<u64> {
        match &self.holds {
            Holds::Log { block, .. } => *block..block + u64::from(self.slots),
            Holds::Cold { blocks, .. } => blocks[0].0..blocks[blocks.len() - 1].0 + 1,
        }
    }

    pub fn block_count(&self) -> usize {
        match &self.holds {
            Holds::Log { .. } => self.slots as usize,
            Holds::Cold { blocks, .. } => blocks.len(),
        }
    }

    /// Returns how many bytes it takes time to make from the slots. Raw blocks take none.
    pub fn decompressed_bytes(&self) -> usize {
        let Holds::Cold { blocks, .. } = &self.holds else { return 0 };
        blocks.iter().filter(|(_, place)| place.bytes().len() < BLOCK_BYTES).count() * BLOCK_BYTES
    }

    /// Keeps the blocks that lie in the first so many slots, or else just the first block, and returns the rest.
    pub fn split_off(&mut self, slots: u32) -> Option<Self> {
        match &mut self.holds {
            _ if slots >= self.slots => None,
            &mut Holds::Log { block, creator } => {
                let holds = Holds::Log { block: block + u64::from(slots), creator };
                let rest = std::mem::replace(&mut self.slots, slots) - slots;
                Some(Self { first: self.first.plus(slots), slots: rest, holds })
            }
            Holds::Cold { extent, blocks } => {
                let within = blocks.partition_point(|it| it.1.slots().end <= self.first.slot() + slots);
                let (extent, rest) = (*extent, blocks.split_off(within.max(1)));
                *self = Self::cold(extent, std::mem::take(blocks));
                (!rest.is_empty()).then(|| Self::cold(extent, rest))
            }
        }
    }

    /// Adds blocks of the same cold extent, if they come after all its own and no slot lies between. The slots alone do not show
    /// the order, since one may hold a hundred blocks.
    fn extend(&mut self, first: Location, more: &[(u64, Place)]) -> bool {
        let is_next =
            self.blocks().end <= more[0].0 && (self.first..=self.first.plus(self.slots)).contains(&first);
        match &mut self.holds {
            Holds::Cold { blocks, .. } if is_next && blocks.len() + more.len() <= MAX_RUN_BLOCKS as usize => {
                blocks.extend_from_slice(more);
                self.slots = blocks[blocks.len() - 1].1.slots().end - self.first.slot();
                true
            }
            _ => false,
        }
    }

    /// Makes the last check: each slot must say that it is the one that was wanted.
    pub fn blocks_in(&self, slots: &Revealed) -> Option<Parts> {
        match &self.holds {
            Holds::Cold { blocks, .. } if !blocks.is_sorted_by(|one, next| one.0 < next.0) => {
                panic!("the blocks of a span are out of order: {blocks:?}")
            }
            &Holds::Log { creator, .. } => {
                let is_right = |block, nth| slots.record(nth, creator) == Some(Record::Block(block));
                let block_in = |(block, nth)| is_right(block, nth).then(|| slots.block(nth));
                self.blocks().zip(0..).map(block_in).collect()
            }
            Holds::Cold { extent, blocks } => blocks
                .iter()
                .map(|&(_, place)| unpack(*extent, place, self.first.slot(), slots).ok())
                .collect(),
        }
    }
}

/// Adds the first blocks of a run, for as long as the listing has them, and returns the rest.
fn add_listed(
    spans: &mut Spans,
    (extent, listing): (ColdExtent, &Listing),
    run: Run,
    born: Location,
) -> Result<Option<Run>, Failed> {
    let mut entries = listing.entries_from(Name::block(run.block, born));
    for (block, nth) in run.blocks().zip(0..) {
        let name = Name::block(block, born.plus(nth));
        let Some((_, place)) = entries.find(|entry| entry.0 >= name).filter(|entry| entry.0 == name) else {
            return Ok(run.after(nth));
        };
        if place.is_lost() {
            return Err(Failed::lost_entry());
        }
        let first = Location::new(extent.id.number, place.slots().start);
        if !spans.last_mut().is_some_and(|last| last.extend(first, &[(block, place)])) {
            let mut blocks = Vec::with_capacity((run.count - nth) as usize);
            blocks.push((block, place));
            spans.push(Span::cold(extent, blocks));
        }
    }
    Ok(None)
}

impl Reader {
    /// Returns the spans of runs that are in order. Holes go straight to the `harvest`, and so do the failures to find a block.
    /// The `options` say how the blocks will be read, but for their neighbours.
    pub(super) async fn spans_of(
        &self,
        runs: &[Run],
        options: ReadOptions,
        harvest: &RefCell<Harvest>,
    ) -> Spans {
        let (mut spans, mut unknown) = (Spans::new(), Vec::new());
        for &run in runs {
            if run.location.is_none() {
                let zeros = Plain::zeros(run.count as usize * BLOCK_BYTES);
                harvest.borrow_mut().add(run.blocks(), Parts::from_iter([zeros]));
                continue;
            }
            match self.add_known(&mut spans, run, options) {
                Ok(rest) => unknown.extend(rest),
                Err(failed) => _ = harvest.borrow_mut().fail(failed),
            }
        }
        if !unknown.is_empty() {
            let lookups = Box::pin(self.add_unknown(&mut spans, unknown, options, harvest));
            stopwatch::lap_over(&self.ownership.host, Stage::Map, lookups).await;
        }
        if spans.len() > 1 && spans.iter().any(|span| matches!(span.holds, Holds::Cold { .. })) {
            spans.sort_unstable_by_key(|span| (span.first, span.blocks().start));
            spans.dedup_by(|next, last| {
                matches!(&next.holds, Holds::Cold { blocks, .. } if last.extend(next.first, blocks))
            });
        }
        for span in &spans {
            let latest = (span.slots as f32 / span.block_count() as f32).min(1.0);
            self.slots_per_block.update(|mean| mean + (latest - mean) / SPANS_IN_MEAN);
        }
        spans
    }

    /// Estimates what nodes send for a read of so many bytes.
    pub fn stored_bytes_of(&self, bytes: u64) -> u64 {
        (bytes as f32 * self.slots_per_block.get().max(LEAST_SLOTS_PER_BLOCK)) as u64
    }

    /// Adds the spans of as much of a run as needs no read of an index, and returns the rest.
    fn add_known(
        &self,
        spans: &mut Spans,
        mut run: Run,
        options: ReadOptions,
    ) -> Result<Option<(Run, ColdExtent)>, Failed> {
        loop {
            let born = run.location.expect("a hole has no span");
            let name = Name::block(run.block, born);
            let Some(extent) = self.extent_reader.cold_home_of(name) else {
                let holds = Holds::Log { block: run.block, creator: self.extent_reader.creator_of(born) };
                spans.push(Span { first: born, slots: run.count, holds });
                return Ok(None);
            };
            let Some(listing) = self.extent_reader.known_listing(extent, name, options.interest()) else {
                return Ok(Some((run, extent)));
            };
            match add_listed(spans, (extent, &listing), run, born)? {
                Some(rest) if rest.count < run.count => run = rest,
                rest => return Ok(rest.map(|rest| (rest, extent))),
            }
        }
    }

    async fn add_unknown(
        &self,
        spans: &mut Spans,
        unknown: Vec<(Run, ColdExtent)>,
        options: ReadOptions,
        harvest: &RefCell<Harvest>,
    ) {
        let look_up = async |first| {
            let (mut spans, mut next) = (Spans::new(), Some(first));
            while let Some((run @ Run { location: Some(born), .. }, extent)) = next {
                let name = Name::block(run.block, born);
                let (listing, _) = self.extent_reader.look_up(extent, name, options).await?;
                let rest = add_listed(&mut spans, (extent, &listing), run, born)?;
                next = rest.map_or(Ok(None), |rest| self.add_known(&mut spans, rest, options))?;
            }
            Ok(spans)
        };
        let mut lookups = stream::iter(unknown).map(look_up).buffer_unordered(LOOKUPS_AT_ONCE);
        while let Some(found) = lookups.next().await {
            match found {
                Ok(found) => spans.extend(found),
                Err(failed) if harvest.borrow_mut().fail(failed).is_err() => return,
                Err(_) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use weir_core::{ExtentId, ExtentNumber, Scheme};
    use weir_format::extent::{Compressor, Finished, Packer};
    use weir_format::protection::Protection;
    use weir_format::runs::FIRST_COLD_NUMBER;

    use super::*;

    fn born(block: u64) -> Location {
        Location::new(ExtentNumber(1 + block / 10), block as u32)
    }

    /// An odd block compresses well if `is_mixed`, and no other does.
    fn data_of(block: u64, is_mixed: bool) -> [u8; BLOCK_BYTES] {
        let noise = |nth: usize| (((nth as u64 + 1) * (nth as u64 + block) * 0x9e37_79b9) >> 13) as u8;
        std::array::from_fn(|nth| if is_mixed && block % 2 == 1 { block as u8 } else { noise(nth) })
    }

    /// Packs the blocks below 40 but for 25, and has 35 as lost.
    fn packed(is_mixed: bool) -> (ColdExtent, Listing, Revealed) {
        let id = ExtentId { volume: VolumeId::default(), number: FIRST_COLD_NUMBER };
        let (mut packer, mut compressor) =
            (Packer::new(id, Scheme::Copies(3), 100, Protection::of(None)), Compressor::default());
        let mut entries = Vec::new();
        for block in (0..40).filter(|&block| block != 25) {
            let name = Name::block(block, born(block));
            let data = data_of(block, is_mixed);
            let place = if block == 35 {
                packer.push_lost(name)
            } else {
                packer.push(name, compressor.compress(&data))
            };
            entries.push((name, place));
        }
        let Finished { shape, rest, .. } = packer.finish().unwrap();
        let slots = Protection::of(None).reveal(id.volume, 0.., rest.into()).unwrap();
        (ColdExtent { id, shape }, Listing::Excerpt(entries.into()), slots)
    }

    fn run(blocks: Range<u64>) -> Run {
        Run { block: blocks.start, count: blocks.clone().count() as u32, location: Some(born(blocks.start)) }
    }

    #[test]
    fn runs_of_different_births_share_a_span_which_can_be_cut_anywhere() {
        for is_mixed in [false, true] {
            let ((extent, listing, all), mut spans) = (packed(is_mixed), Spans::new());
            for blocks in [3..10, 10..20, 20..24] {
                let rest =
                    add_listed(&mut spans, (extent, &listing), run(blocks.clone()), born(blocks.start));
                assert!(matches!(rest, Ok(None)));
            }
            assert_eq!((spans.len(), spans[0].decompressed_bytes() > 0), (1, is_mixed));
            for cut in 1..=spans[0].slots {
                let (mut next, mut read) = (Some(spans[0].clone()), Vec::new());
                while let Some(mut span) = next {
                    next = span.split_off(cut);
                    assert!(span.slots <= cut || span.block_count() == 1);
                    read.extend(span.blocks_in(&all.slice(span.first.slot(), span.slots)).unwrap());
                }
                assert!(
                    read.iter().map(|it| it.to_vec()).eq((3..24).map(|it| data_of(it, is_mixed).to_vec()))
                );
            }
        }
    }

    #[test]
    fn no_span_has_a_block_that_is_absent_lost_or_of_another_birth_nor_the_slots_of_another_place() {
        let (extent, listing, all) = packed(false);
        let add = |spans: &mut Spans, run: Run| {
            let rest = add_listed(spans, (extent, &listing), run, run.location.unwrap());
            rest.map(|rest| rest.map(|rest| rest.blocks()))
        };
        let spans = &mut Spans::new();
        assert_eq!(add(spans, Run { location: Some(born(11)), ..run(3..6) }), Ok(Some(3..6)));
        assert_eq!(add(spans, run(35..36)), Err(Failed::lost_entry()));
        assert!(spans.is_empty());
        assert_eq!(add(spans, run(22..28)), Ok(Some(25..28)));
        assert_eq!(spans[0].blocks(), 22..25);
        assert!(spans[0].blocks_in(&all.slice(spans[0].first.slot() + 1, spans[0].slots)).is_none());
    }
}
