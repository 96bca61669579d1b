//! Decides what a keeper flushes or merges next. Both follow from its table alone, so a new owner simply goes on.
//!
//! An order is good for one output, and the planner is asked again after each commit. Flushes take only log, and merges only
//! cold extents that no other has taken, so several can be under way at once. `examples/ageing.rs` measures these rules.

use std::ops::Range;
use std::time::Duration;

use weir_core::ExtentNumber;

use super::Rectangle;
use super::merit::{Best, LEAST_GARBAGE_SHARE, Load};
use crate::extent::Key;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// An extent of the log, or any extent of version 10. It is due once a node has asked for it, it has rested, a snapshot
    /// has frozen it, or its turn to be converted has come.
    Log {
        is_due: bool,
    },
    /// A cold extent that has not been through a merge of flushes.
    Fresh,
    Merged,
}

/// An extent that the version keeps.
#[derive(Clone, Copy, Debug)]
pub struct Source {
    pub rectangle: Rectangle,
    pub kind: Kind,
    /// It cannot be replaced now, as when it is open, a replay needs it, or it has lost slots that may yet return.
    pub is_pinned: bool,
    /// A merge that is under way is replacing it. The other extents of its run may still be rewritten.
    pub is_taken: bool,
    /// About how many of its stored bytes a merge would copy.
    pub live_bytes: u64,
    pub garbage_bytes: u64,
    /// The time since it was written.
    pub age: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// A flush sorts this much in memory.
    pub flush_bytes: u64,
    /// What one output holds.
    pub extent_bytes: u64,
    /// Moving this much takes the spindles as long as the seeks and syncs of one output, however short that is.
    pub output_cost_bytes: u64,
    /// The same for the seeks in one source.
    pub source_cost_bytes: u64,
    /// A merge reads this many runs at once, and fresh runs are merged when there are so many.
    pub fan_in: usize,
    /// A scan seeks in each run, so no more than this many are kept besides the fresh ones.
    pub most_runs: usize,
    pub allowed_garbage_bytes: u64,
    /// What a merge may write before any of its sources is freed.
    pub room_bytes: u64,
    /// Room is so short that a flush or a merge that has begun may never end. It goes on only if the rest fits, and otherwise
    /// its sources are taken a few at a time.
    pub is_cramped: bool,
    /// The keeper is a snapshot, so no more flushes will come.
    pub is_frozen: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    Flush,
    /// An earlier output has taken only the first keys of its sources.
    Unfinished,
    FreshRuns,
    ManyRuns,
    Garbage,
    /// Neighbours are so short that their indexes are worth saving.
    ShortExtents,
}

/// Copy what is live in the rectangle into one output. If that fills up, its own rectangle ends at an earlier key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Order {
    pub rectangle: Rectangle,
    /// Whether the output is [`Kind::Fresh`].
    pub is_fresh: bool,
    pub cause: Cause,
}

/// The `sources` are all that the version keeps, in order of rectangle.
pub fn next_flush(sources: &[Source], limits: &Limits) -> Option<Order> {
    let runs = runs_of(sources);
    if let Some(order) =
        runs.iter().filter(|run| run.has_log() && !run.is_pinned()).find_map(|run| run.rest_of_flush(limits))
    {
        return Some(order);
    }
    let is_due = |run: &Run| run.extents[0].kind == Kind::Log { is_due: true } && !run.is_pinned();
    let stretch = runs
        .chunk_by(|one, next| one.is_plain_log() && next.is_plain_log())
        .find(|it| it.iter().any(is_due))?;
    let stretch = &stretch[stretch.iter().position(is_due)?..];
    let mut bytes = 0;
    let fits = |run: &&Run| {
        bytes += run.load.live_bytes;
        bytes <= limits.flush_bytes
    };
    Some(order_for(&stretch[..stretch.iter().take_while(fits).count().max(1)], Cause::Flush))
}

/// The `sources` are all that the version keeps, in order of rectangle.
pub fn next_merge(sources: &[Source], limits: &Limits) -> Option<Order> {
    let runs = runs_of(sources);
    let cold = || runs.iter().filter(|run| !run.has_log());
    let is_overrun = is_overrun(&runs, limits);
    let is_crowded = cold().filter(|run| !run.is_fresh()).map(Run::width).sum::<usize>() > limits.most_runs;
    // A long merge pauses once its cause is gone, or it would free garbage that is cheaper to free later.
    let goes_on =
        |run: &&Run| is_overrun || is_crowded || run.extents.iter().any(|it| it.kind == Kind::Fresh);
    let stretches = runs.split(|run| !run.is_free());
    let unfinished = || cold().filter(|run| !run.is_pinned() && run.width() > 1);
    let most_bytes = if limits.is_cramped { limits.extent_bytes } else { u64::MAX };
    (unfinished().filter(goes_on).filter(|run| run.can_end(limits)).find_map(Run::rest))
        .or_else(|| stretches.clone().find_map(|stretch| merge_fresh_runs(stretch, limits)))
        .or_else(|| bound_runs(stretches.clone(), limits))
        .or_else(|| is_overrun.then(|| free_garbage(&runs, limits, most_bytes))?)
        .or_else(|| is_overrun.then(|| free_garbage_alone(unfinished(), limits))?)
        // What is left is only an estimate, and a cell that stands still grants more than it has said.
        .or_else(|| is_overrun.then(|| unfinished().find_map(Run::rest))?)
}

/// Returns a merge that can run beside those under way. It has one output, so it holds no room while it waits for more.
pub fn further_merge(sources: &[Source], limits: &Limits) -> Option<Order> {
    let (runs, limits) =
        (runs_of(sources), &Limits { room_bytes: limits.room_bytes.min(limits.extent_bytes), ..*limits });
    is_overrun(&runs, limits).then(|| free_garbage(&runs, limits, limits.extent_bytes))?
}

/// Whether too much garbage will be left once the merges under way have ended.
fn is_overrun(runs: &[Run], limits: &Limits) -> bool {
    let left = runs.iter().filter(|run| !run.has_log()).flat_map(|run| run.extents).filter(|it| !it.is_taken);
    left.map(|it| it.garbage_bytes).sum::<u64>() > limits.allowed_garbage_bytes
}

/// Returns the merges that put short neighbours into one output of at most `most_bytes`, each with the bytes that it saves.
/// The `sources` are in order of rectangle, and each takes `index_bytes` however short it is.
pub fn packings(sources: &[Source], most_bytes: u64, index_bytes: u64) -> Vec<(Order, u64)> {
    // Merging a longer one moves more than the thinnest garbage would.
    let most_short_bytes = ((index_bytes as f64 / LEAST_GARBAGE_SHARE) as u64).min(most_bytes);
    let groups_of = |lengths: Vec<u64>| {
        let (mut groups, mut first, mut sum) = (Vec::new(), 0, 0);
        for (at, bytes) in lengths.into_iter().chain([u64::MAX]).enumerate() {
            sum = bytes.saturating_add(sum);
            if sum > most_bytes || bytes > most_short_bytes {
                groups.extend((at > first + 1).then_some(first..at));
                (first, sum) = if bytes > most_short_bytes { (at + 1, 0) } else { (at, bytes) };
            }
        }
        groups
    };
    let (runs, mut packings) = (runs_of(sources), Vec::new());
    for stretch in runs.split(|run| !run.is_free()) {
        for span in groups_of(stretch.iter().map(|run| run.load.live_bytes).collect()) {
            let extents: usize = stretch[span.clone()].iter().map(|run| run.extents.len()).sum();
            let order = Order {
                is_fresh: stretch[span.start].is_fresh(),
                ..order_for(&stretch[span], Cause::ShortExtents)
            };
            packings.push((order, (extents as u64 - 1) * index_bytes));
        }
        for run in stretch.iter().filter(|run| run.load.live_bytes > most_short_bytes) {
            for part in groups_of(run.extents.iter().map(|it| it.live_bytes).collect()) {
                packings.push((
                    run.order_for_part(part.clone(), Cause::ShortExtents),
                    (part.len() as u64 - 1) * index_bytes,
                ));
            }
        }
    }
    packings
}

/// Returns the order that replaces this cold extent for a reason of the caller's, or that first finishes the merge which it is part of.
pub fn rewrite(sources: &[Source], limits: &Limits, extent: Rectangle) -> Option<Order> {
    let runs = runs_of(sources);
    let mut movable = runs.iter().filter(|run| !run.has_log() && !run.is_pinned());
    let (run, at) =
        movable.find_map(|run| Some((run, run.extents.iter().position(|it| it.rectangle == extent)?)))?;
    match run.width() {
        1 => (run.extents[at].live_bytes <= limits.room_bytes).then(|| run.part_from(at, limits)),
        _ if run.can_end(limits) => run.rest(),
        _ => None,
    }
}

fn merge_fresh_runs(stretch: &[Run], limits: &Limits) -> Option<Order> {
    let fresh = &stretch[older_than_fresh(stretch).len()..];
    let is_due = fresh.len() >= limits.fan_in || limits.is_frozen;
    let span = spans_from(fresh, limits).last().filter(|span| is_due && span.len() > 1)?;
    Some(order_for(span, Cause::FreshRuns))
}

/// Merges the neighbours that cost least for each run that they remove.
fn bound_runs<'a>(stretches: impl Iterator<Item = &'a [Run<'a>]> + Clone, limits: &Limits) -> Option<Order> {
    let stretches = stretches.map(older_than_fresh);
    if stretches.clone().map(<[Run]>::len).sum::<usize>() <= limits.most_runs {
        return None;
    }
    let tails = stretches.flat_map(|stretch| (0..stretch.len()).map(move |first| &stretch[first..]));
    let cost =
        |span: &&[Run]| span.iter().map(|run| run.load.live_bytes).sum::<u64>() / (span.len() as u64 - 1);
    let cheapest = tails.flat_map(|tail| spans_from(tail, limits).skip(1)).min_by_key(cost)?;
    Some(order_for(cheapest, Cause::ManyRuns))
}

/// Of all the neighbouring runs, and all the neighbouring extents of one run, chooses those with the best merit. Several runs have at
/// most `most_bytes` that are live. One extent is limited only by the room, or a long one could keep its garbage for good.
fn free_garbage(runs: &[Run], limits: &Limits, most_bytes: u64) -> Option<Order> {
    let mut best = Best { limits, found: None };
    for stretch in runs.split(|run| !run.is_free()) {
        for first in 0..stretch.len() {
            let mut load = stretch[first].load;
            for span in spans_from(&stretch[first..], limits).skip(1) {
                load = load.plus(span[span.len() - 1].load);
                if load.live_bytes > most_bytes {
                    break;
                }
                best.offer(load, || order_for(span, Cause::Garbage));
            }
        }
    }
    let is_movable =
        |run: &&Run| !run.has_log() && run.width() == 1 && !run.extents.iter().any(|it| it.is_pinned);
    for run in runs.iter().filter(is_movable) {
        for first in 0..run.extents.len() {
            let mut load = Load::default();
            for (last, extent) in run.extents.iter().enumerate().skip(first) {
                load = load.plus(Load::of(extent));
                let most_bytes = if last > first { limits.extent_bytes } else { u64::MAX };
                if extent.is_taken || load.live_bytes > most_bytes.min(limits.room_bytes) {
                    break;
                }
                best.offer(load, || run.order_for_part(first..last + 1, Cause::Garbage));
            }
        }
    }
    best.order()
}

/// Rewrites one extent of a merge that lacks the room to end. A source then gives back what has been copied of it.
fn free_garbage_alone<'a>(runs: impl Iterator<Item = &'a Run<'a>>, limits: &Limits) -> Option<Order> {
    let mut best = Best { limits, found: None };
    for extent in runs.flat_map(|run| run.extents).filter(|it| it.live_bytes <= limits.room_bytes) {
        let is_fresh = extent.kind == Kind::Fresh;
        best.offer(Load::of(extent), || Order {
            rectangle: extent.rectangle,
            is_fresh,
            cause: Cause::Garbage,
        });
    }
    best.order()
}

fn older_than_fresh<'a>(stretch: &'a [Run<'a>]) -> &'a [Run<'a>] {
    &stretch[..stretch.iter().rposition(|run| !run.is_fresh()).map_or(0, |last| last + 1)]
}

/// Returns the spans at the start of `runs` that can be merged, shortest first. Until a merge ends, it may have copied one
/// extent of each run that it cannot free yet.
fn spans_from<'a>(runs: &'a [Run<'a>], limits: &Limits) -> impl Iterator<Item = &'a [Run<'a>]> {
    let mut room_bytes = limits.room_bytes;
    runs.iter().take(limits.fan_in).enumerate().map_while(move |(last, run)| {
        room_bytes = room_bytes.checked_sub(run.largest_live_bytes)?;
        Some(&runs[..=last])
    })
}

fn order_for(span: &[Run], cause: Cause) -> Order {
    let births = span[0].births.start..span[span.len() - 1].births.end;
    let is_fresh = cause == Cause::Flush || (cause == Cause::Garbage && span[0].is_fresh());
    Order {
        rectangle: Rectangle::new(births, Key::FIRST..Key::END).expect("runs are in order"),
        is_fresh,
        cause,
    }
}

/// Extents that are joined by the births that they share. They are a run, or a merge that is unfinished with its sources.
struct Run<'a> {
    extents: &'a [Source],
    births: Range<ExtentNumber>,
    largest_live_bytes: u64,
    load: Load,
}

fn runs_of(mut sources: &[Source]) -> Vec<Run<'_>> {
    assert!(sources.is_sorted_by_key(|source| source.rectangle), "sources are in order");
    let mut runs = Vec::new();
    while let Some(first) = sources.first() {
        let mut births = first.rectangle.births();
        let joins = |source: &&Source| {
            let Range { start, end } = source.rectangle.births();
            let joins = start < births.end;
            births.end = if joins { births.end.max(end) } else { births.end };
            joins
        };
        let extents;
        (extents, sources) = sources.split_at(sources.iter().take_while(joins).count());
        runs.push(Run {
            extents,
            births,
            largest_live_bytes: extents.iter().map(|it| it.live_bytes).max().unwrap_or(0),
            load: extents.iter().map(Load::of).fold(Load::default(), Load::plus),
        });
    }
    runs
}

impl Run<'_> {
    fn has_log(&self) -> bool {
        self.extents.iter().any(|it| matches!(it.kind, Kind::Log { .. }))
    }

    fn is_pinned(&self) -> bool {
        self.extents.iter().any(|it| it.is_pinned || it.is_taken)
    }

    /// Whether it is one cold run, all of which can be merged.
    fn is_free(&self) -> bool {
        !self.has_log() && !self.is_pinned() && self.width() == 1
    }

    fn is_plain_log(&self) -> bool {
        self.extents.len() == 1 && self.has_log() && !self.is_pinned()
    }

    fn is_fresh(&self) -> bool {
        self.extents[0].kind == Kind::Fresh
    }

    /// Returns how many runs there are, which is more than one while a merge is unfinished.
    fn width(&self) -> usize {
        self.extents.chunk_by(|one, next| one.rectangle.births() == next.rectangle.births()).count()
    }

    /// Returns the sources that an unfinished flush or merge has yet to pass.
    fn sources(&self) -> impl Iterator<Item = &Source> {
        self.extents
            .iter()
            .filter(|it| it.rectangle.births() != self.births || matches!(it.kind, Kind::Log { .. }))
    }

    /// Whether there is room to pass the next extent of each source.
    fn can_end(&self, limits: &Limits) -> bool {
        let sources = Vec::from_iter(self.sources());
        let runs = sources.chunk_by(|one, next| one.rectangle.births() == next.rectangle.births());
        !limits.is_cramped || runs.map(|run| run[0].live_bytes).sum::<u64>() <= limits.room_bytes
    }

    /// Once some of the sources have been flushed by themselves, so are the others. A merge puts the parts together later.
    fn rest_of_flush(&self, limits: &Limits) -> Option<Order> {
        let is_log = |it: &&Source| matches!(it.kind, Kind::Log { .. });
        if self.extents.len() == 1 || self.sources().all(|it| is_log(&it)) && self.can_end(limits) {
            return self.rest();
        }
        let mut log = self.extents.iter().filter(is_log);
        let (first, mut bytes) = (log.next()?, 0);
        let goes_along = |it: &&Source| {
            bytes += it.live_bytes;
            it.rectangle.keys() == first.rectangle.keys() && first.live_bytes + bytes <= limits.flush_bytes
        };
        let births = first.rectangle.births().start
            ..log.take_while(goes_along).last().unwrap_or(first).rectangle.births().end;
        Some(Order {
            rectangle: Rectangle::new(births, first.rectangle.keys())?,
            is_fresh: true,
            cause: Cause::Unfinished,
        })
    }

    /// Returns the order that goes on with an unfinished flush or merge.
    fn rest(&self) -> Option<Order> {
        let left = self.sources().map(|it| it.rectangle.keys().start);
        let from = left.min().filter(|_| self.extents.len() > 1)?;
        let rectangle = Rectangle::new(self.births.clone(), from..Key::END)?;
        Some(Order { rectangle, is_fresh: self.is_fresh(), cause: Cause::Unfinished })
    }

    /// A run that is merged alone is rewritten only around its `best` extent. The neighbours that fit into the same output go
    /// along, or extents would shrink with each pass.
    fn part_from(&self, best: usize, limits: &Limits) -> Order {
        let most_bytes = limits.extent_bytes.min(limits.room_bytes);
        let fits = |part: Range<usize>| {
            self.extents
                .get(part)
                .is_some_and(|part| part.iter().map(|it| it.live_bytes).sum::<u64>() <= most_bytes)
        };
        let mut part = best..best + 1;
        while fits(part.start..part.end + 1) {
            part.end += 1;
        }
        while part.start > 0 && fits(part.start - 1..part.end) {
            part.start -= 1;
        }
        self.order_for_part(part, Cause::Garbage)
    }

    fn order_for_part(&self, part: Range<usize>, cause: Cause) -> Order {
        let keys =
            self.extents[part.start].rectangle.keys().start..self.extents[part.end - 1].rectangle.keys().end;
        let rectangle = Rectangle::new(self.births.clone(), keys).expect("a run is in order of key");
        Order { rectangle, is_fresh: self.is_fresh(), cause }
    }
}
