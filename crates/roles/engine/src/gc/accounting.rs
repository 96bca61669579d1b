//! Measures a version's garbage, and keeps the controller informed of it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use weir_core::compat::Added;
use weir_core::size::MIB;
use weir_core::{ExtentNumber, Location, Scheme};
use weir_format::extent::{Name, Packer, Subject};
use weir_format::runs::{self, Kind, Order, Rectangle, Source};
use weir_wire::control::versions::{Holding, Review};
use weir_wire::control::{Garbage, GarbageDetails, Renew};
use weir_wire::node::MAX_CALL_SLOTS;
use weir_wire::types::{Contents, Keeping};

use super::dead_slots::DeadSlots;
use super::estimates::{Dead, Estimates, Sizes, part};
use crate::blocks::BLOCK;
use crate::error::IoError;
use crate::extents::{ColdEntry, Entry, ExtentLayout, Extents, Stage};
use crate::map::{PagedMap, Summary};
use crate::ownership::Ownership;

/// To free anything costs a checkpoint or an index of a few slots, so less garbage than this is left alone, and never reported.
pub(super) const FLOOR_SLOTS: u32 = 16;
/// An extent is worth [counting](super::counting) once its garbage is in doubt by one part in this many of its length. That is
/// half of the thinnest garbage that is worth a merge.
const DOUBTFUL_ONE_IN: u64 = 128;
/// The cell's allowance fills four fifths of its spare room, so this many times the allowance fills all of it.
const OVERRUN: f64 = 1.25;
const MOST_OVERRUN: f64 = 6.0;
/// A stored leaf takes about this much if its blocks were written in one go, and this much more for each further stretch.
const ORDERLY_LEAF_BYTES: u64 = 12;
const STRETCH_BYTES: u64 = 6;

pub struct Accounting {
    pub(super) ownership: Rc<Ownership>,
    pub(super) extents: Rc<Extents>,
    pub(super) map: Rc<PagedMap>,
    pub(super) estimates: RefCell<Estimates>,
    pub(super) dead_slots: RefCell<DeadSlots>,
    /// The births of the flush that is under way. Its sources are not deleted by their counts, or its output would be refused.
    pub(super) being_flushed: RefCell<Option<Range<ExtentNumber>>>,
    summary: RefCell<StoredSummary>,
    reported_garbage: Cell<Garbage>,
    has_reported_short_extent: Cell<bool>,
    /// How many blocks and pages have died since the last measurement.
    deaths: Cell<u32>,
}

/// The summary of the last checkpoint, which the map does not count.
#[derive(Default)]
struct StoredSummary {
    /// How many of its slots were born in each extent.
    slots: BTreeMap<ExtentNumber, u32>,
    /// How many bytes of each repeat are fragments of partial blocks.
    partial_bytes: u64,
    repeats: u8,
}

/// Cold extents that are joined by the births that they share. The sources of an unfinished merge go with its outputs.
pub(super) struct Run {
    pub births: Range<ExtentNumber>,
    extents: Vec<ColdEntry>,
    /// It comes from a flush that is unfinished.
    pub has_log: bool,
}

/// An extent that the version keeps.
#[derive(Clone, Copy, Debug)]
pub(super) struct Kept {
    pub number: ExtentNumber,
    pub source: Source,
    pub scheme: Scheme,
    /// What the blocks and pages are likely to take that the map once counted in it, and no longer does.
    pub dead_entry_bytes: u64,
    /// The source's garbage is the likeliest figure. So much is certain, and a count that is worth its cost may find so much more.
    pub least_garbage_bytes: u64,
    pub doubtful_bytes: u64,
    /// How much more the garbage would take if it were not compressed.
    pub dead_saved_bytes: u64,
    /// So much is certain to be dead, whether or not moving the rest would gain anything.
    pub least_dead_bytes: u64,
    /// The extent is of the log, sealed and has nothing live, so that it takes no flush to free it.
    pub is_dead: bool,
    /// It comes from a flush that is unfinished, whose sources still have all that it has.
    pub is_twice_stored: bool,
}

impl Kept {
    pub fn is_log(&self) -> bool {
        matches!(self.source.kind, Kind::Log { .. })
    }

    pub fn raw_garbage(&self) -> f64 {
        self.raw_unless_pinned(self.source.garbage_bytes)
    }

    pub fn raw_doubt(&self) -> f64 {
        self.raw_unless_pinned(self.doubtful_bytes)
    }

    /// Returns the part of a stripe's growth into copies that overwrites have made already, or that trims have saved.
    fn raw_growth_behind_it(&self, copies: u8) -> f64 {
        let (copies, stored_bytes) = (f64::from(copies), self.source.live_bytes + self.least_dead_bytes);
        let whole_bytes = stored_bytes as f64 * (copies - self.scheme.expansion()).max(0.0);
        if self.source.is_pinned { 0.0 } else { whole_bytes.min(self.least_dead_bytes as f64 * copies) }
    }

    fn raw_unless_pinned(&self, bytes: u64) -> f64 {
        if self.source.is_pinned { 0.0 } else { bytes as f64 * self.scheme.expansion() }
    }

    pub fn live_slots(&self) -> u32 {
        self.source.live_bytes.div_ceil(BLOCK) as u32
    }
}

/// A version's live data and garbage, in raw bytes, so that garbage in three copies counts double that in a 4+2 stripe.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Totals {
    pub live: f64,
    /// The garbage in extents that are [dead](Kept::is_dead).
    pub dead: f64,
    /// The garbage that only a flush can free, and that which only a merge can.
    pub in_log: f64,
    pub in_runs: f64,
    /// The part of the runs' garbage that is certain, and how much more there may be than that.
    pub least_in_runs: f64,
    pub in_doubt: f64,
    /// See [`GarbageDetails::saved_bytes`].
    pub dead_saved_bytes: u64,
    /// See [`GarbageDetails::unstriped_bytes`].
    pub unstriped: f64,
    /// What comes back once the flushes that have begun are finished.
    pub twice_stored: f64,
    /// The indexes that putting short cold extents together would save, and the merge that saves the most.
    pub in_indexes: f64,
    pub best_packing: Option<Order>,
    /// So much of each of the first two is not worth freeing, and so much of the last.
    pub floor: f64,
    pub floor_of_runs: f64,
}

impl Totals {
    /// Returns how far the garbage is over the `allowance` for each live byte, once the dead extents are gone.
    pub fn excess(&self, allowance: f64) -> f64 {
        self.in_log + self.in_runs - allowance * self.live - self.floor
    }

    /// Returns how far the keeper has fallen behind. That is 0 within the `allowance`, and 1 once the garbage takes all of the
    /// volume's part of the spare room.
    pub fn overrun(&self, allowance: f64) -> f64 {
        (self.excess(allowance) / ((OVERRUN - 1.0) * allowance * self.live).max(1.0)).clamp(0.0, MOST_OVERRUN)
    }
}

impl Accounting {
    pub fn new(ownership: Rc<Ownership>, extents: Rc<Extents>, map: Rc<PagedMap>) -> Self {
        Self {
            ownership,
            extents,
            map,
            estimates: RefCell::default(),
            dead_slots: RefCell::default(),
            being_flushed: RefCell::default(),
            summary: RefCell::default(),
            reported_garbage: Cell::default(),
            has_reported_short_extent: Cell::new(false),
            deaths: Cell::new(0),
        }
    }

    pub(super) fn note_summary(&self, places: &[Location], partial_bytes: u64, repeats: u8) {
        let mut slots = BTreeMap::new();
        places.iter().for_each(|at| *slots.entry(at.extent()).or_default() += 1);
        self.summary.replace(StoredSummary { slots, partial_bytes, repeats });
    }

    /// Notes that the map no longer refers to a block or a page, which may be known to take so many bytes in a cold extent.
    pub fn note_dead(&self, name @ Name { key, born }: Name, stored_bytes: Option<u32>) {
        self.deaths.update(|it| it.saturating_add(1));
        let is_block = || matches!(key.subject(), Subject::Block(_));
        if let Some(home) = self.extents.cold_home_of(name) {
            self.estimates.borrow_mut().note_death(home.id.number, key, stored_bytes);
        } else if is_block() && !born.is_lost() && born.extent() >= self.extents.kept_from() {
            self.dead_slots.borrow_mut().insert(born);
        }
    }

    /// Whether enough has died since the last measurement to be worth freeing.
    pub(super) fn is_outdated(&self) -> bool {
        self.deaths.get() >= FLOOR_SLOTS
    }

    /// Returns the extents that the version keeps, in order of rectangle, and their totals. It also brings up to date what the
    /// controller is told.
    pub(super) fn measure(&self) -> (Vec<Kept>, Totals) {
        self.estimates.borrow_mut().retain(|number| self.extents.cold(number).is_some());
        self.dead_slots.borrow_mut().retain(|number| self.extents.all().entry(number).is_some());
        self.deaths.set(0);
        let kept = self.kept();
        let totals = self.totals(kept.iter());
        self.extents.set_garbage(self.reclaimable(totals));
        (kept, totals)
    }

    pub(super) fn garbage_among(&self, is_counted: impl Fn(&Kept) -> bool) -> Garbage {
        self.reclaimable(self.totals(self.kept().iter().filter(|it| is_counted(it))))
    }

    /// The controller admits writes against this, so it has only the garbage that is certain.
    fn reclaimable(&self, totals: Totals) -> Garbage {
        let Totals { twice_stored, dead, in_log, least_in_runs, in_indexes, floor, floor_of_runs, .. } =
            totals;
        let beyond = |bytes: f64, floor: f64| (bytes - floor) as u64;
        let slight_bytes =
            dead.min(floor) + in_log.min(floor) + (least_in_runs + in_indexes).min(floor_of_runs);
        let details = GarbageDetails {
            doubtful_bytes: beyond(totals.in_doubt + self.raw_bytes_of_fragments(), floor_of_runs),
            saved_bytes: totals.dead_saved_bytes,
            unstriped_bytes: totals.unstriped as u64,
            slight_bytes: if self.ownership.info.is_snapshot { 0 } else { slight_bytes as u64 },
        };
        let version = self.ownership.cell.settings().cluster_version;
        Garbage(
            twice_stored as u64
                + beyond(dead, floor)
                + beyond(in_log, floor)
                + beyond(least_in_runs + in_indexes, floor_of_runs),
            Added::if_switched_on(version, details),
        )
    }

    /// A head fills out its partial blocks once the cell is full, and its next summary is then that much shorter. That takes new
    /// room if it shares blocks, and may never happen.
    fn raw_bytes_of_fragments(&self) -> f64 {
        let (StoredSummary { partial_bytes, repeats, .. }, map) =
            (&*self.summary.borrow(), self.map.borrow());
        let bytes = map.partial().data_bytes().min(*partial_bytes) * u64::from(*repeats);
        let is_sharing =
            || map.summary().usage.live_bytes_among(ExtentNumber(0)..self.extents.kept_from()) > 0;
        if bytes == 0 || self.ownership.info.is_snapshot || is_sharing() {
            return 0.0;
        }
        bytes as f64 * f64::from(self.ownership.limits.policy().copies())
    }

    pub(super) fn totals<'a>(&self, kept: impl Iterator<Item = &'a Kept>) -> Totals {
        let floor_slots =
            FLOOR_SLOTS + if self.ownership.info.is_snapshot { 0 } else { self.needed_summary_slots() };
        let raw_bytes =
            |slots| f64::from(slots) * BLOCK as f64 * f64::from(self.ownership.limits.policy().copies());
        let mut totals = Totals {
            floor: raw_bytes(floor_slots),
            floor_of_runs: raw_bytes(FLOOR_SLOTS / 2),
            ..Totals::default()
        };
        let (mut sources, has_useless_stripes) = (Vec::new(), self.has_useless_stripes());
        for extent in kept {
            if has_useless_stripes {
                totals.unstriped += extent.raw_growth_behind_it(self.ownership.limits.policy().copies());
            }
            sources.push(extent.source);
            *if extent.is_twice_stored { &mut totals.twice_stored } else { &mut totals.live } +=
                extent.source.live_bytes as f64 * extent.scheme.expansion();
            *match () {
                _ if extent.is_dead => &mut totals.dead,
                _ if extent.is_log() => &mut totals.in_log,
                _ => &mut totals.in_runs,
            } += extent.raw_garbage();
            if !extent.is_log() {
                totals.least_in_runs += extent.raw_unless_pinned(extent.least_garbage_bytes);
                totals.in_doubt += extent.raw_doubt();
                totals.dead_saved_bytes += extent.dead_saved_bytes;
            }
        }
        // Each must fit one output, even if that finds no place as a stripe.
        let (cell, scheme) = (&self.ownership.cell, self.cold_scheme());
        let most_slots =
            u64::from(cell.settings().max_piece_slots()) - Packer::capacity_for(Scheme::Copies(2), 0, 0);
        let room_bytes = cell.space().merge_room_bytes.get().copied().unwrap_or(0);
        let index_bytes = u64::from(Packer::usual_overhead_slots(Scheme::Copies(2))) * BLOCK;
        let packings =
            runs::packings(&sources, (most_slots * BLOCK + 2 * index_bytes).min(room_bytes), index_bytes);
        totals.in_indexes = packings.iter().map(|&(_, bytes)| bytes as f64 * scheme.expansion()).sum();
        totals.best_packing = packings.into_iter().max_by_key(|&(_, bytes)| bytes).map(|(order, _)| order);
        totals
    }

    /// Returns how much of a head's last summary another checkpoint would only replace. It looks like garbage, and is not.
    fn needed_summary_slots(&self) -> u32 {
        let StoredSummary { slots, partial_bytes, repeats } = &*self.summary.borrow();
        let stale_bytes = partial_bytes.saturating_sub(self.map.borrow().partial().data_bytes());
        let in_log = slots.iter().filter(|(number, _)| self.extents.all().entry(**number).is_some());
        in_log
            .map(|(_, slots)| slots)
            .sum::<u32>()
            .saturating_sub((stale_bytes / BLOCK) as u32 * u32::from(*repeats))
    }

    fn kept(&self) -> Vec<Kept> {
        let (table, from) = (self.extents.all(), self.extents.kept_from());
        let mut kept = Vec::from_iter(table.entries_from(from).map(|entry| self.of_log(&entry)));
        kept.extend(
            self.runs().iter().filter(|run| run.births.start >= from).flat_map(|run| self.of_run(run)),
        );
        kept.sort_by_key(|it| it.source.rectangle);
        for extent in kept.iter_mut().filter(|it| self.is_kept_for_restore(it.number)) {
            (extent.source.is_pinned, extent.is_dead) = (true, false);
        }
        kept
    }

    fn is_kept_for_restore(&self, number: ExtentNumber) -> bool {
        let Some(&below) = self.ownership.cell.space().kept_below.get() else { return false };
        self.extents.get(number).is_some_and(|it| it.layout.pieces().iter().any(|piece| piece.id < below))
    }

    /// Returns all the runs that the version sees, in order.
    pub(super) fn runs(&self) -> Vec<Run> {
        let mut runs = Vec::<Run>::new();
        for entry in self.extents.cold_entries() {
            match (runs.last_mut(), entry.rectangle.births()) {
                (Some(run), births) if births.start < run.births.end => {
                    run.births.end = run.births.end.max(births.end);
                    run.extents.push(entry);
                }
                (_, births) => runs.push(Run { births, extents: vec![entry], has_log: false }),
            }
        }
        let table = self.extents.all();
        let mut log = table.entries().map(|entry| entry.number).peekable();
        for run in &mut runs {
            while log.next_if(|&number| number < run.births.start).is_some() {}
            run.has_log = log.peek().is_some_and(|number| run.births.contains(number));
        }
        runs
    }

    pub(super) fn is_being_flushed(&self, number: ExtentNumber) -> bool {
        self.being_flushed.borrow().as_ref().is_some_and(|births| births.contains(&number))
    }

    fn of_log(&self, entry: &Entry) -> Kept {
        let (map, number, stored_bytes) =
            (self.map.borrow(), entry.number, u64::from(entry.record_slots()) * BLOCK);
        let counted_bytes = map.summary().usage.live_bytes(number);
        // A snapshot's summary is never replaced.
        let summary_slots =
            self.summary.borrow().slots.get(&number).copied().filter(|_| self.ownership.info.is_snapshot);
        let live_bytes =
            (counted_bytes + u64::from(summary_slots.unwrap_or(0)) * BLOCK).next_multiple_of(BLOCK);
        let is_pinned = entry.stage != Stage::Sealed
            || map.uncleanable.contains(&number)
            || !self.holds_what_it_should(number, stored_bytes, counted_bytes);
        let rectangle = self.extents.rectangle_of(number).unwrap_or(Rectangle::of_log(number));
        let dead_bytes = stored_bytes.saturating_sub(live_bytes);
        let source = self.source(entry, rectangle, Kind::Log { is_due: false }, live_bytes, dead_bytes);
        Kept {
            number,
            source: Source { is_pinned, ..source },
            scheme: entry.scheme,
            dead_entry_bytes: dead_bytes,
            least_garbage_bytes: source.garbage_bytes,
            doubtful_bytes: 0,
            dead_saved_bytes: 0,
            least_dead_bytes: dead_bytes,
            is_dead: live_bytes == 0 && !is_pinned && !self.is_being_flushed(number),
            is_twice_stored: false,
        }
    }

    pub(super) fn of_run(&self, Run { births, extents: run, has_log }: &Run) -> Vec<Kept> {
        let (map, table, now) = (self.map.borrow(), self.extents.all(), self.ownership.host.now());
        let sizes = Vec::from_iter(run.iter().map(|it| (it.extent.id.number, entries_of(it.contents))));
        // While a flush is unfinished, the counts of its sources include what it has copied.
        let live_bytes =
            if *has_log { u64::MAX } else { map.summary().usage.live_bytes_among(births.clone()) };
        let is_pinned = sizes.iter().any(|(number, _)| map.uncleanable.contains(number));
        let kept =
            run.iter().zip(self.estimates.borrow().spread(&sizes, live_bytes, now)).map(|(cold, dead)| {
                let entry = table.entry(cold.extent.id.number).expect("a cold extent is in the table");
                let stored_bytes = u64::from(entry.slots) * BLOCK;
                let has_live_summary =
                    self.summary.borrow().slots.range(cold.rectangle.births()).next().is_some();
                let garbage_with =
                    |entry_bytes| garbage_in(cold.contents, dead, entry_bytes, has_live_summary);
                let kind = if cold.contents.is_fresh { Kind::Fresh } else { Kind::Merged };
                let source_with = |entry_bytes| {
                    let garbage_bytes = garbage_with(entry_bytes);
                    self.source(
                        &entry,
                        cold.rectangle,
                        kind,
                        stored_bytes.saturating_sub(garbage_bytes),
                        garbage_bytes,
                    )
                };
                let doubtful_bytes = dead.most_bytes - dead.least_bytes;
                Kept {
                    number: entry.number,
                    source: Source { is_pinned, ..source_with(dead.likely_bytes.min(dead.most_bytes)) },
                    scheme: entry.scheme,
                    dead_entry_bytes: dead.likely_bytes,
                    least_garbage_bytes: source_with(dead.least_bytes).garbage_bytes,
                    doubtful_bytes: if doubtful_bytes > stored_bytes / DOUBTFUL_ONE_IN {
                        doubtful_bytes
                    } else {
                        0
                    },
                    dead_saved_bytes: dead.plain_bytes.saturating_sub(garbage_with(dead.least_bytes)),
                    least_dead_bytes: garbage_with(dead.least_bytes),
                    is_dead: false,
                    is_twice_stored: *has_log && cold.rectangle.births() == *births,
                }
            });
        kept.collect()
    }

    /// The garbage is what moving the extent would gain, which is less if a stripe would become copies.
    fn source(
        &self,
        entry: &Entry,
        rectangle: Rectangle,
        kind: Kind,
        live_bytes: u64,
        dead_bytes: u64,
    ) -> Source {
        let growth = match self.has_useless_stripes() {
            true => f64::from(self.ownership.limits.policy().copies()) / entry.scheme.expansion() - 1.0,
            false => 0.0,
        };
        let garbage_bytes = dead_bytes.saturating_sub((live_bytes as f64 * growth) as u64);
        let age = self.ownership.host.now() - entry.written_at;
        Source { rectangle, kind, is_pinned: false, is_taken: false, live_bytes, garbage_bytes, age }
    }

    /// Returns the scheme that an output is likely to get.
    pub(super) fn cold_scheme(&self) -> Scheme {
        let policy = self.ownership.limits.policy();
        policy
            .stripe()
            .filter(|_| !self.has_useless_stripes())
            .map_or(Scheme::Copies(policy.copies()), Scheme::Stripe)
    }

    fn has_useless_stripes(&self) -> bool {
        self.ownership
            .cell
            .space()
            .useless_stripes
            .get()
            .is_some_and(|it| it.contains(self.ownership.limits.policy()))
    }

    /// Whether moving the extent would leave the nodes more room, although those that are away give back none.
    pub(super) fn pays_for_its_copies(&self, extent: &Kept) -> bool {
        let Some(ExtentLayout { layout, slots, .. }) = self.extents.get(extent.number) else { return false };
        let left = layout.nodes().filter(|&node| self.ownership.cell.nodes.get(node).is_up()).count();
        let freed_slots = left as u64 * u64::from(layout.scheme().piece_slots(slots));
        let taken_slots = u64::from(extent.live_slots()) * u64::from(self.ownership.limits.policy().copies());
        left == layout.pieces().len() || freed_slots > taken_slots
    }

    /// An extent that is shorter than its live bytes has lost its end with more copies than the policy survives, or
    /// else the map is wrong about it. It is neither flushed nor deleted.
    fn holds_what_it_should(&self, number: ExtentNumber, stored_bytes: u64, live_bytes: u64) -> bool {
        let is_long_enough = live_bytes <= stored_bytes;
        if !is_long_enough && !self.has_reported_short_extent.replace(true) {
            self.ownership
                .report_bug(format_args!("the block map refers to more of extent {number} than there is"));
        }
        is_long_enough
    }

    /// Estimates, besides, in how many places a scan has to seek. The size of the map's pages shows how scattered the log is.
    pub(super) fn holding(&self, summary: &Summary, keeping: Keeping) -> Holding {
        let leaves = summary.stored_bytes().div_ceil(MIB);
        let stretches =
            leaves + summary.page_bytes().saturating_sub(leaves * ORDERLY_LEAF_BYTES) / STRETCH_BYTES;
        let mut live_bytes = summary.usage.in_order();
        let in_log: u64 = self.extents.all().entries().map(|entry| live_bytes(entry.number)).sum();
        let in_log =
            (stretches as f64 * (in_log as f64 / summary.stored_bytes().max(1) as f64).min(1.0)) as u64;
        let cold = self
            .extents
            .cold_entries()
            .into_iter()
            .map(|it| it.extent.shape.slots().div_ceil(MAX_CALL_SLOTS));
        Holding {
            runs: Added::always(in_log + cold.map(u64::from).sum::<u64>()),
            in_parent: self.in_parent(keeping),
            ..summary.holding(keeping)
        }
    }

    /// Tells the controller what the version holds and could give back, going by the extents that it keeps now. A snapshot also
    /// has its dead extents deleted, which takes no room and waits for nothing.
    pub(super) async fn review(&self) -> Result<Garbage, IoError> {
        let Ownership { info, epoch, limits, .. } = &*self.ownership;
        self.refresh_log_of_parent().await?;
        let dead = self.measure().0.into_iter().filter(|it| it.is_dead && info.is_snapshot);
        let delete = Vec::from_iter(dead.map(|it| it.number));
        self.extents.remove(&delete);
        let (garbage, holding) =
            (self.reclaimable(self.measure().1), self.holding(self.map.borrow().summary(), limits.keeping()));
        self.map.check_sound()?;
        self.ownership.change(&Review { volume: info.id, epoch: *epoch, delete, garbage, holding }).await?;
        Ok(garbage)
    }

    /// Adds what has changed to a renewal, or `everything` if the last one may not have been heard.
    pub fn report(&self, renew: &mut Renew, everything: bool) {
        let (volume, garbage) = (self.ownership.info.id, self.extents.garbage());
        if self.reported_garbage.replace(garbage) != garbage || everything {
            renew.garbage.push((volume, garbage));
        }
    }
}

/// Returns the sizes of a cold extent's blocks and pages. The stored one includes the rest of their last slot.
pub(super) fn entries_of(Contents { shape, plain_bytes, .. }: Contents) -> Sizes {
    let slots = shape.index_slots().start - shape.summary_slots();
    Sizes { plain_bytes, stored_bytes: plain_bytes.min(u64::from(slots) * BLOCK) }
}

/// Returns the garbage of a cold extent whose `dead` entries take so many bytes. They take their share of the index along, and a
/// summary dies together with its twin.
fn garbage_in(contents: Contents, dead: Dead, entry_bytes: u64, has_live_summary: bool) -> u64 {
    let (all, shape) = (entries_of(contents), contents.shape);
    let [stored_bytes, summary_bytes] =
        [shape.slots(), 2 * shape.summary_slots()].map(|it| u64::from(it) * BLOCK);
    if dead.plain_bytes >= all.plain_bytes && !has_live_summary {
        return stored_bytes;
    }
    let index_bytes = stored_bytes - summary_bytes - all.stored_bytes;
    entry_bytes
        + part(index_bytes, dead.plain_bytes, all.plain_bytes)
        + if has_live_summary { 0 } else { summary_bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_overrun_rises_by_one_for_each_quarter_above_the_allowance() {
        let with = |in_runs| Totals { live: 800.0, in_runs, ..Totals::default() }.overrun(0.5);
        assert_eq!([300.0, 400.0, 450.0, 550.0, 900.0].map(with), [0.0, 0.0, 0.5, 1.5, 5.0]);
    }
}
