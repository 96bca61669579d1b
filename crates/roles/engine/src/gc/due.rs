//! Says which log is due, and within which limits the [planner](weir_format::runs) is to work. Nothing here does I/O.

use std::ops::Range;

use weir_core::{ExtentNumber, Scheme};
use weir_format::runs::{self, Cause, Kind, Limits, Order, Source};

use super::accounting::{Kept, Totals};
use super::flush::FLUSH_BYTES;
use crate::scheduler::Urgency;

/// A merge has 4 MiB of buffer for each of so many runs. `journal/sorted-runs.md` has the figures for both limits.
pub const FAN_IN: usize = 128;
pub const MOST_RUNS: usize = 48;
/// A spindle moves this much in the time of one seek.
const SEEK_BYTES: f64 = 1.4e6;
/// A piece is written, synced, and then the label of its disk is looked at.
const SEEKS_PER_PIECE: f64 = 4.0;
/// Each extent is also a record at the controller, so an output counts as costing at least this part of a full one.
const LEAST_COST_ONE_IN: u64 = 16;
/// A job that reads less costs mostly seeks and round trips.
const SHORT_BYTES: u64 = 4 << 20;
const THIN_GARBAGE_PER_INDEX: f64 = 4.0;
/// In a crowded cell a flush has no more outputs than this, unless it is short anyway. Longer ones would queue for the gateway's
/// memory, while writers wait for their room and spindles are idle.
const OUTPUTS_PER_FLUSH: u64 = 2;
const SHORT_FLUSH_BYTES: u64 = 16 << 20;
/// A log is being overwritten if it has this much garbage for each live byte.
const OVERWRITTEN_SHARE: f64 = 0.25;
/// This is the least share of an extent that is ever worth moving the rest for.
const LEAST_SHARE: f64 = 0.015;
/// A flush that has time to choose frees this much of the log's allowance besides its excess. The rest of the log goes on dying.
const FREED_AHEAD: f64 = 0.25;
/// It begins with an extent that has this much of the log's mean share of garbage, which leaves a choice among equals.
const OF_MEAN_SHARE: f64 = 0.9;

/// Returns the live bytes from which a log that is being overwritten is flushed when the controller asks. They fall to none as
/// the cell's room runs out, so that the shorter logs do not all begin at once.
pub fn worthwhile_bytes(crowding: f32) -> u64 {
    (SHORT_BYTES as f32 * (1.0 - 2.0 * crowding)) as u64
}

/// What the controller has asked to be rewritten.
#[derive(Clone, Default)]
pub struct Asked {
    /// This log has rested, or is pressed.
    pub young: Range<ExtentNumber>,
    /// Journals or the cell need the room of the log below this.
    pub pressed_below: ExtentNumber,
    /// What an earlier release has left is due below this.
    pub old_below: ExtentNumber,
    /// This cold extent is to be encrypted.
    pub clear: Option<ExtentNumber>,
}

/// All that the decisions depend on.
pub struct Outlook<'a> {
    pub kept: &'a [Kept],
    pub totals: Totals,
    /// How much garbage may stay for each live byte.
    pub allowance: f64,
    /// Writers are waiting for room, or soon will be.
    pub is_room_short: bool,
    pub is_crowded: bool,
    /// See [`worthwhile_bytes`].
    pub worthwhile_bytes: u64,
    /// Room is short, or an output has found none.
    pub is_cramped: bool,
    pub room_bytes: u64,
    pub output_bytes: u64,
    pub cold_scheme: Scheme,
    /// The room that an output needs besides that of its entries.
    pub index_bytes: u64,
    pub asked: Asked,
    pub is_at_rest: bool,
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
        let allowed = self.allowed_beside(self.totals.in_runs) + self.totals.floor;
        let is_overrun = self.totals.in_log > allowed;
        // Where one flush takes only a few extents, they must be among the best.
        let victims = self.movable_log().filter(|_| self.is_cramped);
        let least_share =
            victims.map(|it| share_of(it) / 2.0).fold((self.allowance / 4.0).max(LEAST_SHARE), f64::max);
        let is_sparse = |it: &Kept| share_of(it) >= least_share;
        let is_listed = |it: &Kept| self.is_short(it) || it.number < self.asked.old_below;
        let is_due = |it: &Kept| (is_overrun && !it.is_dead && is_sparse(it)) || is_listed(it);
        let may_choose =
            !(self.is_at_rest || self.is_crowded || self.is_cramped || self.movable_log().any(is_listed));
        let for_garbage = || {
            let wanted = self.totals.in_log - (1.0 - FREED_AHEAD) * allowed;
            (is_overrun && may_choose).then(|| self.cheapest_flush(wanted, &is_due))?
        };
        let Asked { young, pressed_below, .. } = &self.asked;
        let asked = || self.kept.iter().filter(|it| it.is_log() && young.contains(&it.number));
        // Most of such a log dies by itself, and a flush would take along the young blocks that are about to.
        let is_dying = !self.is_at_rest
            && asked().map(|it| it.source.garbage_bytes).sum::<u64>()
                > asked().map(|it| it.source.live_bytes).sum();
        let is_pressed = |it: &Kept| young.contains(&it.number) && it.number < *pressed_below;
        let urgency_of =
            |order| if self.is_brief(order) { self.urgency() } else { Urgency::ClientsAreWaiting };
        let is_asked = |it: &Kept| is_pressed(it) || (young.contains(&it.number) && !is_dying);
        let asked = plan(&is_asked).filter(|&order| !self.is_better_left(order));
        let asked = asked.map(|order| (order, urgency_of(order)));
        asked.or_else(|| Some((for_garbage().or_else(|| plan(&is_due))?, self.urgency())))
    }

    /// Returns a flush of the sparser among the extents that are due, which ends once it has freed the `wanted` raw bytes and is
    /// worth an output. One that took all the log of a small volume would move many blocks that are about to die.
    fn cheapest_flush(&self, mut wanted: f64, is_due: &dyn Fn(&Kept) -> bool) -> Option<Order> {
        let sum = |bytes: fn(&Kept) -> u64| self.movable_log().map(bytes).sum::<u64>() as f64;
        let (live_bytes, limits) = (sum(|it| it.source.live_bytes), self.limits());
        // All of such a log costs little more than a part.
        if live_bytes <= limits.output_cost_bytes as f64 {
            return None;
        }
        let mean_share = sum(|it| it.source.garbage_bytes) / live_bytes;
        let sources = self.sources(&|it| is_due(it) && share_of(it) >= OF_MEAN_SHARE * mean_share);
        let longest = runs::next_flush(&sources, &limits).filter(|order| order.cause == Cause::Flush)?;
        let mut flush_bytes = 0;
        for extent in self.kept.iter().filter(|it| it.source.rectangle.overlaps(longest.rectangle)) {
            if wanted > 0.0 || flush_bytes < limits.output_cost_bytes {
                flush_bytes += extent.source.live_bytes;
                wanted -= extent.raw_garbage();
            }
        }
        runs::next_flush(&sources, &Limits { flush_bytes, ..limits })
    }

    fn movable_log(&self) -> impl Iterator<Item = &Kept> {
        self.kept.iter().filter(|it| it.is_log() && !it.is_dead && !it.source.is_pinned)
    }

    /// Whether a flush would only move a few blocks that are being overwritten. The controller asks by a log's length, which
    /// includes its garbage.
    fn is_better_left(&self, order: Order) -> bool {
        if self.is_at_rest || self.is_room_short || order.cause != Cause::Flush {
            return false;
        }
        let log = || self.kept.iter().filter(|it| it.is_log() && !it.source.is_pinned);
        let live_bytes = log().map(|it| it.source.live_bytes).sum::<u64>() as f64;
        let garbage_bytes = log().map(|it| it.source.garbage_bytes).sum::<u64>() as f64;
        garbage_bytes > OVERWRITTEN_SHARE * live_bytes && live_bytes < self.worthwhile_bytes as f64
    }

    /// Returns the garbage that an order frees for its cost. One that has another cause must not be passed over for good.
    pub fn worth_of(&self, order: Order) -> f32 {
        let sources =
            self.kept.iter().map(|it| &it.source).filter(|it| it.rectangle.overlaps(order.rectangle));
        if order.cause == Cause::Garbage { runs::worth(sources, &self.limits()) as f32 } else { f32::MAX }
    }

    /// Returns about how many slots an order will copy.
    pub fn live_slots_of(&self, order: Order) -> u32 {
        let sources = self.kept.iter().filter(|it| it.source.rectangle.overlaps(order.rectangle));
        sources.map(Kept::live_slots).fold(0, u32::saturating_add)
    }

    /// Whether an order has so little to read that it costs mostly seeks and round trips.
    pub fn is_brief(&self, order: Order) -> bool {
        let sources =
            self.kept.iter().map(|it| it.source).filter(|it| it.rectangle.overlaps(order.rectangle));
        sources.map(|it| it.live_bytes + it.garbage_bytes).sum::<u64>()
            < SHORT_BYTES.min(self.output_bytes / 2)
    }

    /// Returns a merge for a [helper](weir_wire::types::Worker::is_helper).
    pub fn further_merge(&self) -> Option<(Order, Urgency)> {
        let order = runs::further_merge(&self.sources(&|_| false), &self.limits())?;
        Some((order, self.urgency()))
    }

    pub fn next_merge(&self) -> Option<(Order, Urgency)> {
        let Totals { in_log, in_runs, in_indexes, floor_of_runs, best_packing, .. } = self.totals;
        let is_free = |order: &Order| {
            let mut sources =
                self.kept.iter().map(|it| it.source).filter(|it| it.rectangle.overlaps(order.rectangle));
            !sources.any(|it| it.is_pinned || it.is_taken)
        };
        let taken: f64 = self.kept.iter().filter(|it| it.source.is_taken).map(Kept::raw_garbage).sum();
        let is_overrun = in_runs - taken + in_indexes > self.allowed_beside(in_log) + floor_of_runs;
        let packing = best_packing.filter(|order| is_overrun && is_free(order));
        let (sources, limits) = (self.sources(&|_| false), self.limits());
        let encrypting = || {
            let extent =
                self.kept.iter().find(|it| Some(it.number) == self.asked.clear && !self.is_room_short)?;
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
        // It costs far less to make up for a few indexes with garbage than to put their extents together.
        let in_indexes = self.totals.in_indexes.min(self.totals.in_runs / THIN_GARBAGE_PER_INDEX);
        let allowed = self.allowed_beside(self.totals.in_log) + self.totals.floor_of_runs - in_indexes;
        // Each byte that is moved is read once, and written with its parity.
        let seek_bytes = SEEK_BYTES / (1.0 + self.cold_scheme.expansion());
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
            output_cost_bytes: ((seek_bytes * SEEKS_PER_PIECE * self.cold_scheme.width() as f64) as u64)
                .max(self.output_bytes / LEAST_COST_ONE_IN),
            source_cost_bytes: (seek_bytes * self.cold_scheme.data_pieces() as f64) as u64,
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

/// Returns the garbage for each live byte.
fn share_of(extent: &Kept) -> f64 {
    extent.source.garbage_bytes as f64 / extent.source.live_bytes.max(1) as f64
}
