//! Says which log is due, and within which limits the [planner](weir_format::runs) is to work. Nothing here does I/O.

use std::ops::Range;

use weir_core::ExtentNumber;
use weir_format::runs::{self, Cause, Kind, Limits, Order, Source};

use super::accounting::{Kept, Totals};
use super::flush::FLUSH_BYTES;
use crate::scheduler::Urgency;

/// A merge has 4 MiB of buffer for each of so many runs. `journal/sorted-runs.md` has the figures for both limits.
pub const FAN_IN: usize = 128;
pub const MOST_RUNS: usize = 48;
/// A spindle moves this much in the time of the seeks that a merge of two runs takes.
const SHORT_BYTES: u64 = 4 << 20;
const THIN_GARBAGE_PER_INDEX: f64 = 4.0;
/// In a crowded cell a flush has no more outputs than this, unless it is short anyway. Longer ones would queue for the gateway's
/// memory, while writers wait for their room and spindles are idle.
const OUTPUTS_PER_FLUSH: u64 = 2;
const SHORT_FLUSH_BYTES: u64 = 16 << 20;
/// This is the least share of an extent that is ever worth moving the rest for.
const LEAST_SHARE: f64 = 0.015;
/// All that the decisions depend on.
pub struct Outlook<'a> {
    pub kept: &'a [Kept],
    pub totals: Totals,
    /// How much garbage may stay for each live byte.
    pub allowance: f64,
    /// Writers are waiting for room, or soon will be.
    pub is_room_short: bool,
    pub is_crowded: bool,
    /// Room is short, or an output has found none.
    pub is_cramped: bool,
    pub room_bytes: u64,
    pub output_bytes: u64,
    /// The room that an output needs besides that of its entries.
    pub index_bytes: u64,
    /// The controller has asked for this log to be flushed, and for what an earlier release has left below a number.
    pub asked: Range<ExtentNumber>,
    pub old_below: ExtentNumber,
    /// It has also asked for this cold extent to be encrypted.
    pub clear: Option<ExtentNumber>,
    pub is_snapshot: bool,
    /// This is set while the volume is [tidied](super::tidying).
    pub short_below: Option<u32>,
    pub fan_in: usize,
    pub most_runs: usize,
}

impl Outlook<'_> {
    pub fn next_flush(&self) -> Option<(Order, Urgency)> {
        let plan = |is_due: &dyn Fn(&Kept) -> bool| runs::next_flush(&self.sources(is_due), &self.limits());
        // The log may have the garbage that the runs leave of the allowance, and at least half of that.
        let is_overrun = self.totals.in_log > self.allowed_beside(self.totals.in_runs) + self.totals.floor;
        let share_of = |it: &Kept| it.source.garbage_bytes as f64 / it.source.live_bytes.max(1) as f64;
        // Where one flush takes only a few extents, they must be among the best.
        let victims = self
            .kept
            .iter()
            .filter(|it| self.is_cramped && it.is_log() && !it.is_dead && !it.source.is_pinned);
        let least_share =
            victims.map(|it| share_of(it) / 2.0).fold((self.allowance / 4.0).max(LEAST_SHARE), f64::max);
        let is_sparse = |it: &Kept| share_of(it) >= least_share;
        let is_due = |it: &Kept| {
            (is_overrun && !it.is_dead && is_sparse(it)) || self.is_short(it) || it.number < self.old_below
        };
        // Journals fill while a long log waits. A short one has only rested.
        let urgency_of =
            |order| if self.is_brief(order) { self.urgency() } else { Urgency::ClientsAreWaiting };
        let asked = plan(&|it| self.asked.contains(&it.number)).map(|order| (order, urgency_of(order)));
        asked.or_else(|| Some((plan(&is_due)?, self.urgency())))
    }

    /// Whether an order has so little to read that it costs mostly seeks and round trips.
    pub fn is_brief(&self, order: Order) -> bool {
        let sources =
            self.kept.iter().map(|it| it.source).filter(|it| it.rectangle.overlaps(order.rectangle));
        sources.map(|it| it.live_bytes + it.garbage_bytes).sum::<u64>() < self.short_bytes()
    }

    fn short_bytes(&self) -> u64 {
        SHORT_BYTES.min(self.output_bytes / 2)
    }

    pub fn next_merge(&self) -> Option<(Order, Urgency)> {
        let Totals { in_log, in_runs, in_indexes, floor_of_runs, best_packing, .. } = self.totals;
        let is_free = |order: &Order| {
            !self.kept.iter().any(|it| it.source.is_pinned && it.source.rectangle.overlaps(order.rectangle))
        };
        let is_overrun = in_runs + in_indexes > self.allowed_beside(in_log) + floor_of_runs;
        let packing = best_packing.filter(|order| is_overrun && is_free(order));
        let (sources, limits) = (self.sources(&|_| false), self.limits());
        let encrypting = || {
            let extent = self.kept.iter().find(|it| Some(it.number) == self.clear && !self.is_room_short)?;
            runs::rewrite(&sources, &limits, extent.source.rectangle)
        };
        let order = match runs::next_merge(&sources, &limits) {
            Some(order) if order.cause != Cause::Garbage => order,
            // Thin garbage may free less than the index of its output takes.
            for_garbage if in_runs < THIN_GARBAGE_PER_INDEX * in_indexes => {
                packing.or(for_garbage).or_else(encrypting)?
            }
            for_garbage => for_garbage.or(packing).or_else(encrypting)?,
        };
        Some((order, self.urgency()))
    }

    /// When room is short, it is the keepers that clients are waiting for. One that is behind, or in a crowded cell, is not
    /// paced either, because they would be waiting for it as soon as a node was lost.
    fn urgency(&self) -> Urgency {
        let fresh_extents = self.kept.iter().filter(|it| it.source.kind == Kind::Fresh).count();
        let is_behind = self.totals.overrun(self.allowance) >= 1.0 || fresh_extents > 2 * self.fan_in;
        match () {
            _ if self.is_room_short => Urgency::ClientsAreWaiting,
            _ if self.is_crowded || is_behind => Urgency::IsBehind,
            _ => Urgency::CanWait,
        }
    }

    fn is_short(&self, extent: &Kept) -> bool {
        self.short_below.is_some_and(|slots| extent.live_slots() < slots)
    }

    /// Returns the raw garbage that the log or the runs may have, given that of the other.
    fn allowed_beside(&self, other: f64) -> f64 {
        let all = self.allowance * self.totals.live;
        all - other.min(all / 2.0)
    }

    fn sources(&self, is_due: &dyn Fn(&Kept) -> bool) -> Vec<Source> {
        let source = |it: &Kept| Source {
            kind: if it.is_log() { Kind::Log { is_due: is_due(it) } } else { it.source.kind },
            garbage_bytes: if it.source.is_pinned { 0 } else { it.source.garbage_bytes },
            ..it.source
        };
        self.kept.iter().map(source).collect()
    }

    fn limits(&self) -> Limits {
        let cold = || self.kept.iter().filter(|it| !it.is_log());
        let garbage_bytes: u64 =
            cold().filter(|it| !it.source.is_pinned).map(|it| it.source.garbage_bytes).sum();
        let allowed = self.allowed_beside(self.totals.in_log) + self.totals.floor_of_runs;
        // Short runs are merged with each other where they are neighbours, and else with the cheapest long one.
        let mut long_runs =
            Vec::from_iter(cold().filter(|it| !self.is_short(it)).map(|it| it.source.rectangle.births()));
        long_runs.dedup();
        let is_tidying = self.short_below.is_some();
        let mut log = self.kept.iter().filter(|it| it.is_log() && !it.source.is_pinned);
        // A flush frees nothing before its last key, and writes one output at a time.
        let most_flush_bytes = if self.is_crowded {
            (OUTPUTS_PER_FLUSH * self.output_bytes).max(SHORT_FLUSH_BYTES)
        } else {
            u64::MAX
        };
        Limits {
            flush_bytes: FLUSH_BYTES.min(most_flush_bytes).min(
                self.room_bytes.saturating_sub(self.index_bytes * (1 + self.room_bytes / self.output_bytes)),
            ),
            extent_bytes: self.output_bytes,
            // Where room is short, each byte that is moved in vain holds up a writer.
            short_bytes: if self.is_room_short { 0 } else { self.short_bytes() },
            fan_in: self.fan_in,
            most_runs: if is_tidying { self.most_runs.min(long_runs.len() + 1) } else { self.most_runs },
            allowed_garbage_bytes: (garbage_bytes as f64 * allowed / self.totals.in_runs.max(1.0)) as u64,
            room_bytes: self.room_bytes,
            is_cramped: self.is_cramped,
            is_frozen: if is_tidying {
                !log.any(|it| self.is_short(it))
            } else {
                self.is_snapshot && log.next().is_none()
            },
        }
    }
}
