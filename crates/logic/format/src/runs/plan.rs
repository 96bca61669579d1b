//! Decides what a keeper flushes or merges next. Both follow from its table alone, so a new owner simply goes on.
//!
//! An order is good for one output, and the planner is asked again after each commit. Flushes take only log, and merges only
//! cold extents, so one of each can be under way at once. `examples/ageing.rs` measures these rules.

use std::ops::Range;
use std::time::Duration;

use weir_core::ExtentNumber;

use super::Rectangle;
use crate::extent::Key;

/// A neighbour goes along with a victim if its merit is at least this share of the victim's, since it would soon be next.
const SIMILAR_MERIT: f64 = 0.7;
/// This is the least share of garbage that is ever worth moving the rest for.
const LEAST_GARBAGE_SHARE: f64 = 0.015;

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
    /// An output of this size costs more in seeks and round trips than in bytes, so any neighbours that fit go along.
    pub short_bytes: u64,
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
        bytes += run.live_bytes;
        bytes <= limits.flush_bytes
    };
    Some(order_for(&stretch[..stretch.iter().take_while(fits).count().max(1)], Cause::Flush))
}

/// The `sources` are all that the version keeps, in order of rectangle.
pub fn next_merge(sources: &[Source], limits: &Limits) -> Option<Order> {
    let runs = runs_of(sources);
    let cold = || runs.iter().filter(|run| !run.has_log());
    let is_overrun = cold().map(|run| run.garbage_bytes).sum::<u64>() > limits.allowed_garbage_bytes;
    let is_crowded = cold().filter(|run| !run.is_fresh()).map(Run::width).sum::<usize>() > limits.most_runs;
    // A long merge pauses once its cause is gone, or it would free garbage that is cheaper to free later.
    let goes_on =
        |run: &&Run| is_overrun || is_crowded || run.extents.iter().any(|it| it.kind == Kind::Fresh);
    let stretches = runs.split(|run| run.has_log() || run.is_pinned() || run.width() > 1);
    let unfinished = || cold().filter(|run| !run.is_pinned() && run.width() > 1);
    (unfinished().filter(goes_on).filter(|run| run.can_end(limits)).find_map(Run::rest))
        .or_else(|| stretches.clone().find_map(|stretch| merge_fresh_runs(stretch, limits)))
        .or_else(|| bound_runs(stretches.clone(), limits))
        .or_else(|| is_overrun.then(|| free_garbage(stretches, limits))?)
        .or_else(|| is_overrun.then(|| free_garbage_alone(unfinished(), limits))?)
        // What is left is only an estimate, and a cell that stands still grants more than it has said.
        .or_else(|| is_overrun.then(|| unfinished().find_map(Run::rest))?)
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
    for stretch in runs.split(|run| run.has_log() || run.is_pinned() || run.width() > 1) {
        for span in groups_of(stretch.iter().map(|run| run.live_bytes).collect()) {
            let extents: usize = stretch[span.clone()].iter().map(|run| run.extents.len()).sum();
            let order = Order {
                is_fresh: stretch[span.start].is_fresh(),
                ..order_for(&stretch[span], Cause::ShortExtents)
            };
            packings.push((order, (extents as u64 - 1) * index_bytes));
        }
        for run in stretch.iter().filter(|run| run.live_bytes > most_short_bytes) {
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
    let cost = |span: &&[Run]| span.iter().map(|run| run.live_bytes).sum::<u64>() / (span.len() as u64 - 1);
    let cheapest = tails.flat_map(|tail| spans_from(tail, limits).skip(1)).min_by_key(cost)?;
    Some(order_for(cheapest, Cause::ManyRuns))
}

/// The victim is the extent that is most worth rewriting. Whole runs are merged only if each is nearly as good as that.
fn free_garbage<'a>(stretches: impl Iterator<Item = &'a [Run<'a>]>, limits: &Limits) -> Option<Order> {
    let places = stretches.flat_map(|stretch| (0..stretch.len()).map(move |at| (stretch, at)));
    let victims = places.filter_map(|(stretch, at)| {
        let best = stretch[at].best_extent(limits)?;
        Some((merit(&stretch[at].extents[best..=best]), stretch, at, best))
    });
    let (best_merit, stretch, at, best) = victims.max_by(|one, other| one.0.total_cmp(&other.0))?;
    let may_grow_to = |span: Range<usize>, added: usize| {
        stretch.get(span).is_some_and(|runs| {
            let is_similar = stretch[added].merit.min(stretch[at].merit) > SIMILAR_MERIT * best_merit;
            let is_short = runs.iter().map(|run| run.live_bytes).sum::<u64>() <= limits.short_bytes;
            (is_similar || is_short) && spans_from(runs, limits).count() == runs.len()
        })
    };
    let mut span = at..at + 1;
    while may_grow_to(span.start..span.end + 1, span.end) {
        span.end += 1;
    }
    while span.start > 0 && may_grow_to(span.start - 1..span.end, span.start - 1) {
        span.start -= 1;
    }
    Some(if span.len() > 1 {
        order_for(&stretch[span], Cause::Garbage)
    } else {
        stretch[at].part_from(best, limits)
    })
}

/// Rewrites one extent of a merge that lacks the room to end. A source then gives back what has been copied of it.
fn free_garbage_alone<'a>(runs: impl Iterator<Item = &'a Run<'a>>, limits: &Limits) -> Option<Order> {
    let victims = runs.filter_map(|run| Some((run, run.best_extent(limits)?)));
    let merit_of = |&(run, at): &(&Run, usize)| merit(&run.extents[at..=at]);
    let (run, at) = victims.max_by(|one, other| merit_of(one).total_cmp(&merit_of(other)))?;
    Some(run.alone(at))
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

/// Returns the room that is gained for each byte moved, weighted by how long it is likely to stay gained.
fn merit(extents: &[Source]) -> f64 {
    // This is the power 3/4, by roots that every machine rounds alike.
    let weight = |age: Duration| (age.as_secs_f64() + 1.0).sqrt() * (age.as_secs_f64() + 1.0).sqrt().sqrt();
    let weighted = extents.iter().map(|it| it.garbage_bytes as f64 * weight(it.age));
    weighted.sum::<f64>() / (extents.iter().map(|it| it.live_bytes).sum::<u64>() + 1) as f64
}

/// Extents that are joined by the births that they share. They are a run, or a merge that is unfinished with its sources.
struct Run<'a> {
    extents: &'a [Source],
    births: Range<ExtentNumber>,
    live_bytes: u64,
    largest_live_bytes: u64,
    garbage_bytes: u64,
    merit: f64,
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
            live_bytes: extents.iter().map(|it| it.live_bytes).sum(),
            largest_live_bytes: extents.iter().map(|it| it.live_bytes).max().unwrap_or(0),
            garbage_bytes: extents.iter().map(|it| it.garbage_bytes).sum(),
            merit: merit(extents),
        });
    }
    runs
}

impl Run<'_> {
    fn has_log(&self) -> bool {
        self.extents.iter().any(|it| matches!(it.kind, Kind::Log { .. }))
    }

    fn is_pinned(&self) -> bool {
        self.extents.iter().any(|it| it.is_pinned)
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

    fn alone(&self, at: usize) -> Order {
        Order {
            rectangle: self.extents[at].rectangle,
            is_fresh: self.extents[at].kind == Kind::Fresh,
            cause: Cause::Garbage,
        }
    }

    /// Returns the order that goes on with an unfinished flush or merge.
    fn rest(&self) -> Option<Order> {
        let left = self.sources().map(|it| it.rectangle.keys().start);
        let from = left.min().filter(|_| self.extents.len() > 1)?;
        let rectangle = Rectangle::new(self.births.clone(), from..Key::END)?;
        Some(Order { rectangle, is_fresh: self.is_fresh(), cause: Cause::Unfinished })
    }

    /// Returns the extent that is most worth rewriting, of those for which there is room.
    fn best_extent(&self, limits: &Limits) -> Option<usize> {
        let is_worthwhile = |it: &Source| {
            it.live_bytes <= limits.room_bytes
                && it.garbage_bytes as f64 > LEAST_GARBAGE_SHARE * it.live_bytes as f64
        };
        let merit_of = |&at: &usize| merit(&self.extents[at..=at]);
        let worthwhile = (0..self.extents.len()).filter(|&at| is_worthwhile(&self.extents[at]));
        worthwhile.max_by(|one, other| merit_of(one).total_cmp(&merit_of(other)))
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
