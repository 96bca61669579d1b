//! Compares the outlines of two snapshots from the top of their maps down. It does no I/O of its own.
//!
//! Parts with the same source are skipped, so the work grows with the changes and not with the volume. It assumes
//! nothing about how the two are related. A block that was only moved is reported, and no change is ever missed.

use std::ops::Range;

use futures::future::try_join;
use futures::{StreamExt, stream};
use weir_engine::blocks::cut_at_multiples;
use weir_engine::error::IoError;
use weir_engine::map::outline::{blocks_per_part, parts_of};
use weir_engine::map::page::FANOUT;
use weir_wire::forward::outline::{Level, Source};

/// Each level, with the number of its parts that one request asks for. A request must be for less than 4 GiB. One for
/// leaves covers one index page, and one for blocks four leaves.
const LEVELS: [(Level, u64); 3] = [(Level::Indexes, 8), (Level::Leaves, FANOUT), (Level::Blocks, 4 * FANOUT)];
const REQUESTS_AT_ONCE: usize = 64;
/// A comparison stops short when it has found this many pages of one level to look into. That bounds the wait for one answer.
const MAX_PAGES: u64 = 1024;
/// A comparison stops short when it has found this many runs of changed blocks.
const MAX_RUNS: usize = 4096;

pub trait Outlined {
    /// Returns one source for each part that the blocks lie in.
    async fn outline(&self, level: Level, blocks: Range<u64>) -> Result<Vec<Source>, IoError>;
}

#[derive(Debug, Default)]
pub struct Comparison {
    examined: Range<u64>,
    /// These runs of blocks are in order, and none touches the next.
    changed: Vec<Range<u64>>,
}

impl Comparison {
    /// Compares the two snapshots. It may stop short, but examines at least the first of the blocks.
    pub async fn of(old: &impl Outlined, new: &impl Outlined, blocks: Range<u64>) -> Result<Self, IoError> {
        let mut comparison = Self { examined: blocks.clone(), changed: vec![blocks] };
        for (level, parts) in LEVELS {
            let suspects = std::mem::take(&mut comparison.changed).into_iter();
            let requests = suspects.flat_map(|run| cut_at_multiples(run, parts * blocks_per_part(level)));
            let compare = async |blocks: Range<u64>| {
                let outlines =
                    try_join(old.outline(level, blocks.clone()), new.outline(level, blocks.clone()));
                outlines.await.map(|(old, new)| (blocks, old, new))
            };
            let mut answers = stream::iter(requests).map(&compare).buffered(REQUESTS_AT_ONCE);
            let mut differing = 0;
            while let Some((blocks, old, new)) = answers.next().await.transpose()? {
                differing += comparison.add_differences(level, &blocks, &old, &new);
                if comparison.changed.len() >= MAX_RUNS || level != Level::Blocks && differing >= MAX_PAGES {
                    comparison.examined.end = blocks.end;
                    break;
                }
            }
        }
        Ok(comparison)
    }

    /// Returns how many parts differ.
    fn add_differences(&mut self, level: Level, blocks: &Range<u64>, old: &[Source], new: &[Source]) -> u64 {
        let parts = cut_at_multiples(blocks.clone(), blocks_per_part(level));
        let count = parts_of(level, blocks).count();
        assert!(old.len() == count && new.len() == count, "an outline has a source for each part");
        let mut differing = 0;
        for (part, _) in parts.zip(old.iter().zip(new)).filter(|(_, (old, new))| old.may_differ_from(**new)) {
            match self.changed.last_mut() {
                Some(run) if run.end == part.start => run.end = part.end,
                _ => self.changed.push(part),
            }
            differing += 1;
        }
        differing
    }

    pub fn covers(&self, block: u64) -> bool {
        self.examined.contains(&block)
    }

    /// From the run that holds `block` on, returns where each run ends and whether it has changed.
    pub fn runs_from(&self, block: u64) -> impl Iterator<Item = (u64, bool)> {
        let later = &self.changed[self.changed.partition_point(|run| run.end <= block)..];
        let ends = later.iter().flat_map(|run| [(run.start, false), (run.end, true)]);
        let is_last_unchanged = later.last().is_none_or(|run| run.end < self.examined.end);
        let last = is_last_unchanged.then_some((self.examined.end, false));
        ends.chain(last).filter(move |&(end, _)| end > block)
    }
}
