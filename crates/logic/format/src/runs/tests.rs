//! The model in `weir-model` shows why each objection is needed. These tests hold the planner and the table to them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use weir_core::{ExtentNumber, Location};

use super::*;
use crate::extent::{Key, Name, Subject};

const LIMITS: Limits = Limits {
    output_cost_bytes: 20,
    source_cost_bytes: 0,
    flush_bytes: 250,
    extent_bytes: 1000,
    fan_in: 4,
    most_runs: 3,
    allowed_garbage_bytes: 100,
    room_bytes: 10_000,
    is_cramped: false,
    is_frozen: false,
};
const BLOCKS: u64 = 40;

fn key(block: u64) -> Key {
    if block == BLOCKS { Key::END } else { Key::of(Subject::Block(block)) }
}

fn rectangle(births: Range<u64>, blocks: Range<u64>) -> Rectangle {
    Rectangle::new(ExtentNumber(births.start)..ExtentNumber(births.end), key(blocks.start)..key(blocks.end))
        .unwrap()
}

fn source(kind: Kind, birth: u64, live_bytes: u64, garbage_bytes: u64) -> Source {
    let rectangle = Rectangle::of_log(ExtentNumber(birth));
    Source {
        rectangle,
        kind,
        is_pinned: false,
        is_taken: false,
        live_bytes,
        garbage_bytes,
        age: Duration::ZERO,
    }
}

/// Makes one run of each pair of live bytes and garbage, from birth 1 on.
fn runs(kind: Kind, sizes: &[(u64, u64)]) -> Vec<Source> {
    (1..).zip(sizes).map(|(birth, &(live, garbage))| source(kind, birth, live, garbage)).collect()
}

fn merge_of(sources: &[Source], limits: Limits) -> Option<(Cause, Rectangle)> {
    next_merge(sources, &limits).map(|order| (order.cause, order.rectangle))
}

#[test]
fn a_flush_begins_at_the_first_extent_that_is_due_and_ends_at_its_size_or_a_pin() {
    let mut log = runs(Kind::Log { is_due: false }, &[(100, 0); 5]);
    let flush = |log: &[Source]| next_flush(log, &LIMITS).map(|order| order.rectangle);
    assert_eq!(flush(&log), None);
    log[1].kind = Kind::Log { is_due: true };
    assert_eq!(flush(&log), Some(rectangle(2..4, 0..BLOCKS)));
    log[2].is_pinned = true;
    assert_eq!(flush(&log), Some(rectangle(2..3, 0..BLOCKS)));
    log[1].live_bytes = 1000;
    assert_eq!(flush(&log), Some(rectangle(2..3, 0..BLOCKS)));
    log[1].is_pinned = true;
    assert_eq!(flush(&log), None);
}

#[test]
fn fresh_runs_are_merged_when_there_are_enough_or_no_more_will_come() {
    let fresh = runs(Kind::Fresh, &[(100, 0); 4]);
    assert_eq!(merge_of(&fresh[..3], LIMITS), None);
    assert_eq!(merge_of(&fresh, LIMITS), Some((Cause::FreshRuns, rectangle(1..5, 0..BLOCKS))));
    let frozen = Limits { is_frozen: true, ..LIMITS };
    assert_eq!(merge_of(&fresh[..2], frozen), Some((Cause::FreshRuns, rectangle(1..3, 0..BLOCKS))));
    assert_eq!(merge_of(&fresh[..1], frozen), None);
}

#[test]
fn of_too_many_runs_the_cheapest_neighbours_are_merged() {
    let merged = runs(Kind::Merged, &[(900, 0), (10, 0), (20, 0), (500, 0)]);
    assert_eq!(merge_of(&merged[..3], LIMITS), None);
    assert_eq!(merge_of(&merged, LIMITS), Some((Cause::ManyRuns, rectangle(2..4, 0..BLOCKS))));
}

#[test]
fn similar_neighbours_go_along_with_a_victim_as_far_as_there_is_room() {
    let merged = runs(Kind::Merged, &[(100, 10), (100, 90), (100, 80)]);
    assert_eq!(merge_of(&merged, Limits { allowed_garbage_bytes: 180, ..LIMITS }), None);
    assert_eq!(merge_of(&merged, LIMITS), Some((Cause::Garbage, rectangle(2..4, 0..BLOCKS))));
    assert_eq!(
        merge_of(&merged, Limits { room_bytes: 199, ..LIMITS }),
        Some((Cause::Garbage, rectangle(2..3, 0..BLOCKS)))
    );
    assert_eq!(merge_of(&merged, Limits { room_bytes: 99, ..LIMITS }), None);
}

#[test]
fn the_more_an_output_costs_the_more_neighbours_go_along_with_a_victim() {
    let (merged, limits) = (
        runs(Kind::Merged, &[(900, 0), (100, 10), (100, 90), (100, 40)]),
        Limits { allowed_garbage_bytes: 0, most_runs: 9, ..LIMITS },
    );
    let births_at =
        |output_cost_bytes| merge_of(&merged, Limits { output_cost_bytes, ..limits }).unwrap().1.births();
    let count = |births: Range<ExtentNumber>| births.end.0 - births.start.0;
    assert_eq!([0, 200, 2000].map(births_at).map(count), [1, 2, 3]);
}

#[test]
fn a_further_merge_takes_one_output_of_what_is_left_and_only_while_that_has_too_much_garbage() {
    let mut run = runs(Kind::Merged, &[(600, 90), (600, 300), (600, 80), (600, 70)]);
    (0..).zip(&mut run).for_each(|(nth, extent)| extent.rectangle = rectangle(1..9, nth * 10..nth * 10 + 10));
    let mut further_after = |taken: usize| {
        run[taken].is_taken = true;
        further_merge(&run, &LIMITS).map(|order| order.rectangle)
    };
    assert_eq!(
        [1, 0, 2].map(&mut further_after),
        [Some(rectangle(1..9, 0..10)), Some(rectangle(1..9, 20..30)), None]
    );
}

#[test]
fn an_extent_that_is_longer_than_an_output_gives_up_its_garbage_even_in_a_cramped_cell() {
    let (long, cramped) = (runs(Kind::Merged, &[(3000, 900)]), Limits { is_cramped: true, ..LIMITS });
    assert_eq!(merge_of(&long, cramped), Some((Cause::Garbage, long[0].rectangle)));
    assert_eq!(further_merge(&long, &cramped), None);
}

#[test]
fn of_a_long_run_only_the_extent_with_the_garbage_is_rewritten_and_a_dead_one_needs_no_room() {
    let mut run = runs(Kind::Merged, &[(900, 0), (0, 900), (900, 0), (900, 0)]);
    (0..).zip(&mut run).for_each(|(nth, extent)| extent.rectangle = rectangle(1..9, nth * 10..nth * 10 + 10));
    assert_eq!(
        merge_of(&run, Limits { room_bytes: 0, ..LIMITS }),
        Some((Cause::Garbage, rectangle(1..9, 10..20)))
    );
}

#[test]
fn without_room_to_end_a_flush_takes_its_sources_a_few_at_a_time_and_a_merge_one_by_one() {
    let cramped = Limits { is_cramped: true, room_bytes: 250, ..LIMITS };
    let mut unfinished = runs(Kind::Log { is_due: false }, &[(100, 0), (100, 0), (100, 40), (100, 90)]);
    unfinished[0].kind = Kind::Fresh;
    let rectangles = [
        rectangle(1..4, 0..10),
        rectangle(1..2, 10..BLOCKS),
        rectangle(2..3, 10..BLOCKS),
        rectangle(3..4, 10..BLOCKS),
    ];
    unfinished.iter_mut().zip(rectangles).for_each(|(extent, rectangle)| extent.rectangle = rectangle);
    let flush = |sources: &[Source], limits| next_flush(sources, &limits).unwrap().rectangle;
    assert_eq!(flush(&unfinished, LIMITS), rectangle(1..4, 10..BLOCKS));
    assert_eq!(flush(&unfinished, cramped), rectangle(1..3, 10..BLOCKS));
    unfinished[1].kind = Kind::Fresh;
    assert_eq!(flush(&unfinished, LIMITS), rectangle(2..4, 10..BLOCKS));

    unfinished.iter_mut().for_each(|extent| extent.kind = Kind::Fresh);
    assert_eq!(merge_of(&unfinished, LIMITS), Some((Cause::Unfinished, rectangle(1..4, 10..BLOCKS))));
    assert_eq!(merge_of(&unfinished, cramped), Some((Cause::Garbage, rectangle(3..4, 10..BLOCKS))));
}

#[test]
fn short_neighbours_are_put_together_as_far_as_one_output_holds_them() {
    let merged = runs(Kind::Merged, &[(30, 0), (30, 0), (30, 0), (30, 0), (900, 0), (30, 0)]);
    let found =
        Vec::from_iter(packings(&merged, 100, 5).into_iter().map(|(order, bytes)| (order.rectangle, bytes)));
    assert_eq!(found, [(rectangle(1..4, 0..BLOCKS), 10)]);
}

#[test]
fn a_long_merge_pauses_while_the_garbage_is_allowed() {
    let mut unfinished = runs(Kind::Merged, &[(900, 0), (900, 50), (900, 50)]);
    let rectangles = [rectangle(1..3, 0..10), rectangle(1..2, 10..BLOCKS), rectangle(2..3, 10..BLOCKS)];
    unfinished.iter_mut().zip(rectangles).for_each(|(extent, rectangle)| extent.rectangle = rectangle);
    assert_eq!(merge_of(&unfinished, LIMITS), None);
    for limits in [Limits { allowed_garbage_bytes: 99, ..LIMITS }, Limits { most_runs: 2, ..LIMITS }] {
        assert_eq!(merge_of(&unfinished, limits), Some((Cause::Unfinished, rectangle(1..3, 10..BLOCKS))));
    }
}

/// The controller's table of one keeper, with the live blocks of each extent. A block counts as 50 bytes.
#[derive(Default)]
struct Table {
    extents: BTreeMap<ExtentNumber, (Source, Vec<Name>)>,
    tiling: Tiling,
    outputs: u64,
}

impl Table {
    fn sources(&self) -> Vec<Source> {
        let with_size =
            |(source, names): &(Source, Vec<Name>)| Source { live_bytes: 50 * names.len() as u64, ..*source };
        let mut sources = Vec::from_iter(self.extents.values().map(with_size));
        sources.sort_by_key(|source| source.rectangle);
        sources
    }

    fn write(&mut self, birth: u64, blocks: Range<u64>, is_due: bool) {
        for (source, names) in self.extents.values_mut() {
            source.garbage_bytes += 50
                * names
                    .extract_if(.., |name| (key(blocks.start)..key(blocks.end)).contains(&name.key))
                    .count() as u64;
        }
        let names = blocks.map(|block| Name::block(block, Location::new(ExtentNumber(birth), 0)));
        self.extents
            .insert(ExtentNumber(birth), (source(Kind::Log { is_due }, birth, 0, 0), names.collect()));
    }

    /// Commits one output, which has room for so many blocks.
    fn carry_out(&mut self, order: Order, most_blocks: usize) {
        let in_order =
            self.extents.values().flat_map(|(_, names)| names).filter(|&&it| order.rectangle.contains(it));
        let mut names = Vec::from_iter(in_order.copied());
        names.sort();
        let (births, keys) = (order.rectangle.births(), order.rectangle.keys());
        let rectangle =
            Rectangle::new(births, keys.start..names.get(most_blocks).map_or(keys.end, |it| it.key)).unwrap();
        names.truncate(most_blocks);

        let extents = self.extents.iter().map(|(&number, (source, _))| (number, source.rectangle));
        let sources = extents.clone().filter(|it| it.1.overlaps(rectangle)).collect();
        let (replacement, keeper) = (
            Replacement { rectangle, sources },
            Keeper { kept: ExtentNumber(0)..ExtentNumber::END, replay_from: FIRST_COLD_NUMBER },
        );
        assert_eq!(replacement.objections(&keeper, extents).next(), None, "{order:?}");
        for number in replacement.sources.into_keys() {
            let (source, mut names) = self.extents.remove(&number).unwrap();
            assert!(
                !source.is_pinned && (order.is_fresh || !matches!(source.kind, Kind::Log { .. })),
                "{order:?}"
            );
            let garbage_bytes =
                source.garbage_bytes + 50 * names.extract_if(.., |it| rectangle.contains(*it)).count() as u64;
            let left = source.rectangle.left_by(rectangle);
            self.extents.extend(
                left.map(|rectangle| (number, (Source { rectangle, garbage_bytes, ..source }, names))),
            );
        }
        self.outputs += 1;
        let output = (!names.is_empty()).then_some(ExtentNumber(FIRST_COLD_NUMBER.0 + self.outputs));
        let source =
            Source { rectangle, ..source(if order.is_fresh { Kind::Fresh } else { Kind::Merged }, 0, 0, 0) };
        self.extents.extend(output.map(|number| (number, (source, names))));
        assert!(self.tiling.learn(rectangle, output).iter().all(|gone| !self.extents.contains_key(gone)));
    }

    fn check_tiling(&self) {
        let cold = self.extents.range(FIRST_COLD_NUMBER..);
        assert_eq!(
            self.tiling,
            cold.clone().map(|(&number, (source, _))| (number, source.rectangle)).collect()
        );
        for (&number, (_, names)) in cold {
            assert!(names.iter().all(|&name| self.tiling.find(name) == Some(number)));
        }
    }
}

#[test]
fn no_order_meets_an_objection_wherever_its_outputs_end_and_the_work_comes_to_rest_within_the_limits() {
    for seed in 0..40 {
        let (mut rng, mut table) = (SmallRng::seed_from_u64(seed), Table::default());
        for birth in 1..150 {
            let first = rng.random_range(0..BLOCKS);
            table.write(birth, first..BLOCKS.min(first + rng.random_range(1..8)), rng.random());
            table.extents.values_mut().for_each(|(source, _)| source.is_pinned = rng.random_ratio(1, 20));
            let limits = Limits {
                room_bytes: rng.random_range(0..3000),
                is_frozen: rng.random_ratio(1, 9),
                output_cost_bytes: rng.random_range(0..500),
                is_cramped: rng.random_ratio(1, 3),
                ..LIMITS
            };
            for _ in 0..rng.random_range(0..3) {
                // A flush and several merges may be under way at once.
                let mut sources = table.sources();
                let (flush, mut merges) =
                    (next_flush(&sources, &limits), Vec::from_iter(next_merge(&sources, &limits)));
                while let Some(last) = merges.last() {
                    sources.iter_mut().for_each(|it| it.is_taken |= it.rectangle.overlaps(last.rectangle));
                    let Some(further) = further_merge(&sources, &limits) else { break };
                    merges.push(further);
                }
                merges.shuffle(&mut rng);
                for order in flush.into_iter().chain(merges) {
                    table.carry_out(order, rng.random_range(1..=20));
                    table.check_tiling();
                }
            }
        }
        for (source, _) in table.extents.values_mut() {
            source.is_pinned = false;
            source.kind =
                if let Kind::Log { .. } = source.kind { Kind::Log { is_due: true } } else { source.kind };
        }
        let next = |sources: &[Source]| next_flush(sources, &LIMITS).or(next_merge(sources, &LIMITS));
        let began_at = table.outputs;
        while let Some(order) = next(&table.sources()) {
            table.carry_out(order, 20);
            assert!(table.outputs < began_at + 300, "seed {seed} does not come to rest");
        }
        let mut sources = table.sources();
        assert!(sources.iter().map(|it| it.garbage_bytes).sum::<u64>() <= LIMITS.allowed_garbage_bytes);
        sources.dedup_by_key(|source| source.rectangle.births());
        assert!(sources.len() < LIMITS.most_runs + LIMITS.fan_in, "seed {seed}: {sources:?}");
    }
}

#[test]
fn a_table_that_is_told_things_in_any_order_never_has_two_answers_and_finds_what_it_has() {
    let (mut rng, mut tiling) = (SmallRng::seed_from_u64(1), Tiling::default());
    for number in (0..300).map(ExtentNumber) {
        let [births, blocks] = [1..12, 0..BLOCKS].map(|all| {
            let first = rng.random_range(all.clone());
            first..all.end.min(first + rng.random_range(1..=all.end / 3))
        });
        let told = rectangle(births, blocks);
        tiling.learn(told, Some(number));
        assert_eq!(tiling.learn(told, Some(number)), []);
        for (birth, block) in (1..13).flat_map(|birth| (0..BLOCKS).map(move |block| (birth, block))) {
            let name = Name::block(block, Location::new(ExtentNumber(birth), 0));
            let answers = Vec::from_iter(tiling.iter().filter(|it| it.1.contains(name)).map(|it| it.0));
            assert_eq!(Vec::from_iter(tiling.find(name)), answers);
            assert!(!told.contains(name) || answers == [number]);
        }
    }
}
