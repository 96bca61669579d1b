use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use proptest::prelude::*;
use weir_core::{ExtentId, ExtentNumber, VolumeId};
use weir_engine::map::outline::blocks_per_part;

use super::*;

/// In blocks.
const GIBIBYTE: u64 = 1 << 18;

/// A fake snapshot. It has the number of the last write to each block, and the source of a page is the last write
/// under it.
#[derive(Clone, Default)]
struct FakeSnapshot {
    writes: BTreeMap<u64, u64>,
    parts_listed: Cell<usize>,
}

impl Outlined for FakeSnapshot {
    async fn outline(&self, level: Level, blocks: Range<u64>) -> Result<Vec<Source>, IoError> {
        let each = blocks_per_part(level);
        let source = |part: u64| {
            self.parts_listed.update(|parts| parts + 1);
            let last = self.writes.range(part * each..(part + 1) * each).map(|(_, &write)| write).max();
            let extent = |write| ExtentId { volume: VolumeId::default(), number: ExtentNumber(write) };
            last.map_or(Source::Empty, |write| Source::Slot { extent: extent(write), slot: 0 })
        };
        Ok(parts_of(level, &blocks).map(source).collect())
    }
}

fn before_and_after(old: impl IntoIterator<Item = u64>, new: &BTreeSet<u64>) -> (FakeSnapshot, FakeSnapshot) {
    let before =
        FakeSnapshot { writes: old.into_iter().map(|block| (block, 1)).collect(), ..FakeSnapshot::default() };
    let mut after = before.clone();
    after.writes.extend(new.iter().copied().zip(2..));
    (before, after)
}

/// Compares as often as it takes to get through the blocks.
fn changed_among(old: &FakeSnapshot, new: &FakeSnapshot, mut blocks: Range<u64>) -> BTreeSet<u64> {
    let mut changed = BTreeSet::new();
    while !blocks.is_empty() {
        let comparison = Comparison::of(old, new, blocks.clone()).now_or_never().unwrap().unwrap();
        while comparison.covers(blocks.start) {
            let (end, has_changed) = comparison.runs_from(blocks.start).next().unwrap();
            changed.extend(if has_changed { blocks.start..end } else { 0..0 });
            blocks.start = end;
        }
    }
    changed
}

/// Returns blocks that cluster at the ends of leaves and index pages, where mistakes are most likely.
fn blocks() -> impl Strategy<Value = u64> {
    let edge = || prop::sample::select(&[0, 1, 15, 16, 254, 255][..]);
    (0..3u64, edge(), edge()).prop_map(|(index, leaf, block)| index << 16 | leaf << 8 | block)
}

proptest! {
    #[test]
    fn exactly_the_blocks_with_another_source_are_reported(
        old in prop::collection::vec(blocks(), 0..40),
        new in prop::collection::btree_set(blocks(), 0..40),
        ends in (blocks(), blocks()),
    ) {
        let (before, after) = before_and_after(old, &new);
        let range = ends.0.min(ends.1)..ends.0.max(ends.1) + 1;
        let expected: BTreeSet<u64> = new.range(range.clone()).copied().collect();
        prop_assert_eq!(&changed_among(&before, &after, range.clone()), &expected);
        prop_assert_eq!(&changed_among(&after, &before, range), &expected);
    }
}

#[test]
fn a_comparison_that_stops_short_claims_nothing_about_the_rest() {
    let every_other = (0..40_000).step_by(2).collect();
    let (before, after) = before_and_after([], &every_other);
    let first = Comparison::of(&before, &after, 0..WINDOW_BLOCKS).now_or_never().unwrap().unwrap();
    assert!(!first.covers(30_000));
    assert_eq!(changed_among(&before, &after, 0..WINDOW_BLOCKS), every_other);
}

#[test]
fn only_the_pages_above_a_change_are_looked_into() {
    let (before, after) = before_and_after(0..GIBIBYTE, &[70_000].into());
    assert_eq!(changed_among(&before, &after, 0..GIBIBYTE), [70_000].into());
    assert_eq!(after.parts_listed.get(), 4 + 256 + 256);
}

#[test]
fn one_comparison_takes_a_whole_window_of_scattered_changes_but_only_a_gibibyte_of_dense_ones() {
    let examine = |changed: BTreeSet<u64>| {
        let (before, after) = before_and_after([], &changed);
        let first = Comparison::of(&before, &after, 0..WINDOW_BLOCKS).now_or_never().unwrap().unwrap();
        assert_eq!(changed_among(&before, &after, 0..WINDOW_BLOCKS), changed);
        [GIBIBYTE - 1, GIBIBYTE, WINDOW_BLOCKS - 1].map(|block| first.covers(block))
    };
    assert_eq!(examine((0..WINDOW_BLOCKS).step_by(50_000).collect()), [true; 3]);
    assert_eq!(examine((0..3 * GIBIBYTE).step_by(256).collect()), [true, false, false]);
}
