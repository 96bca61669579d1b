//! Measures a volume's garbage, and keeps the controller informed of it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;

use weir_core::compat::Added;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentNumber, Scheme, Stripe};
use weir_host::Instant;
use weir_wire::control::versions::{Holding, Review};
use weir_wire::control::{Garbage, Renew};
use weir_wire::types::Keeping;

use super::page_victims::Overhead;
use super::squeeze_plan::SnapshotExtent;
use super::victims::{Candidate, GcStats};
use crate::error::IoError;
use crate::extents::{Entry, ExtentLayout, Extents, Stage};
use crate::map::{PagedMap, Summary};
use crate::ownership::Ownership;

/// A stored leaf takes about this much if it is one run, and this much more for each further run.
const ORDERLY_LEAF_BYTES: u64 = 12;
const RUN_BYTES: u64 = 6;
/// The pages in a slot take more than this part of it, however small or large they are.
const LEAST_SHARE_OF_PAGES: f64 = 1.0 / 3.0;

pub struct Accounting {
    ownership: Rc<Ownership>,
    extents: Rc<Extents>,
    map: Rc<PagedMap>,
    /// The size of the last checkpoint's summary with its repeats, how many bytes of each are fragments of partial blocks,
    /// and how many repeats there are.
    summary: Cell<(u32, u64, u8)>,
    reported_garbage: Cell<Garbage>,
    /// These extents have so few live slots left that the controller should not encode them.
    dying: RefCell<BTreeSet<ExtentNumber>>,
    unreported_dying: RefCell<Vec<ExtentNumber>>,
    has_reported_short_extent: Cell<bool>,
    /// While the volume is at rest, the last extent that it had before.
    last_before_rest: Cell<Option<ExtentNumber>>,
}

impl Accounting {
    pub fn new(ownership: Rc<Ownership>, extents: Rc<Extents>, map: Rc<PagedMap>) -> Self {
        Self {
            ownership,
            extents,
            map,
            summary: Cell::default(),
            reported_garbage: Cell::default(),
            dying: RefCell::default(),
            unreported_dying: RefCell::default(),
            has_reported_short_extent: Cell::new(false),
            last_before_rest: Cell::new(None),
        }
    }

    pub fn note_summary(&self, slots: u32, partial_bytes: u64, repeats: u8) {
        self.summary.set((slots, partial_bytes, repeats));
    }

    pub fn note_rest(&self, is_at_rest: bool) {
        let last = || self.extents.all().entries().last().map(|entry| entry.number);
        self.last_before_rest.update(|known| if is_at_rest { known.or_else(last) } else { None });
    }

    /// Returns how much of the last summary another checkpoint would only replace. It looks like garbage, and is not.
    fn needed_summary_slots(&self) -> u32 {
        let ((slots, stored_bytes, repeats), current_bytes) =
            (self.summary.get(), self.map.borrow().partial().data_bytes());
        let stale_bytes = stored_bytes - current_bytes.min(stored_bytes);
        slots - (stale_bytes / BLOCK_BYTES as u64) as u32 * u32::from(repeats)
    }

    /// Returns the sealed extents that the volume keeps, and their totals. It also brings up to date what the controller is told.
    pub fn measure(&self) -> (Vec<Candidate>, GcStats) {
        let (now, policy, map) =
            (self.ownership.host.now(), self.ownership.limits.policy(), self.map.borrow());
        let (extents, mut live_bytes) = (self.extents.all(), map.summary().usage.in_order());
        let mut candidates = Vec::with_capacity(extents.len());
        let sealed =
            extents.entries_from(self.extents.kept_from()).filter(|entry| entry.stage == Stage::Sealed);
        candidates.extend(sealed.map(|entry| self.candidate(&entry, live_bytes(entry.number), now)));
        candidates.retain(|it| self.holds_what_it_should(it) && !map.uncleanable.contains(&it.number));
        let (indexes, index_bytes) = map.stored_indexes();
        let overhead = Overhead { indexes, index_bytes, summary_slots: self.needed_summary_slots() };
        let stats = GcStats::of(&candidates, policy.copies(), overhead);
        self.extents.set_garbage(Garbage(stats.reclaimable()));
        let dying: BTreeSet<_> =
            candidates.iter().filter(|extent| extent.is_dying()).map(|extent| extent.number).collect();
        self.unreported_dying.borrow_mut().extend(dying.difference(&self.dying.borrow()));
        self.dying.replace(dying);
        (candidates, stats)
    }

    /// Returns the extents that snapshots keep, that the map refers to, and for which `is_wanted` holds.
    pub fn shared_in_use(&self, is_wanted: impl Fn(&Entry, &Candidate) -> bool) -> Vec<Candidate> {
        let (now, map, extents) = (self.ownership.host.now(), self.map.borrow(), self.extents.all());
        let mut live_bytes = map.summary().usage.in_order();
        let shared = extents.entries().take_while(|entry| !self.extents.keeps(entry.number));
        let candidates = shared.map(|entry| (entry, self.candidate(&entry, live_bytes(entry.number), now)));
        let movable = candidates.filter(|(entry, _)| !map.uncleanable.contains(&entry.number));
        let in_use = movable.filter(|(entry, extent)| extent.live_bytes > 0 && is_wanted(entry, extent));
        in_use.map(|(_, extent)| extent).collect()
    }

    /// Returns about what deleting and squeezing would give back, if a snapshot kept the volume's extents below `cut`.
    pub fn garbage_after_cut(&self, cut: ExtentNumber) -> Garbage {
        let (map, extents) = (self.map.borrow(), self.extents.all());
        let mut live_bytes = map.summary().usage.in_order();
        let passing = extents.entries_from(self.extents.kept_from()).take_while(|entry| entry.number < cut);
        let frozen = passing.map(|entry| SnapshotExtent::of(entry, live_bytes(entry.number)));
        Garbage(frozen.map(|extent| extent.garbage_bytes()).sum())
    }

    /// Whether cleaning the extent would leave the nodes more room, although those that are away give back none.
    pub fn pays_for_its_copies(&self, extent: &Candidate) -> bool {
        let Some(ExtentLayout { layout, .. }) = self.extents.get(extent.number) else { return false };
        let left = layout.nodes().filter(|&node| self.ownership.cell.nodes.get(node).is_up()).count();
        let freed_slots = left as u64 * u64::from(layout.scheme().piece_slots(extent.slots));
        let taken_slots = u64::from(extent.live_slots()) * u64::from(self.ownership.limits.policy().copies());
        left == layout.pieces().len() || freed_slots > taken_slots
    }

    /// Returns the stripe into which the cleaner moves even young copies, if the cell is crowded enough for that.
    pub fn stripe_for_copies(&self) -> Option<Stripe> {
        let (policy, space) = (self.ownership.limits.policy(), self.ownership.cell.space());
        let is_useless = space.useless_stripes.get().is_some_and(|it| it.contains(policy));
        policy.stripe().filter(|_| !is_useless && space.crowding() > 0.0)
    }

    fn candidate(&self, entry: &Entry, live_bytes: u64, now: Instant) -> Candidate {
        let is_replicated = matches!(entry.scheme, Scheme::Copies(_));
        let (policy, space) = (self.ownership.limits.policy(), self.ownership.cell.space());
        let is_stripe_useless = space.useless_stripes.get().is_some_and(|it| it.contains(policy));
        let becomes_copies = !is_replicated && is_stripe_useless;
        let stripe = is_replicated.then(|| self.stripe_for_copies()).flatten();
        // The room between a checkpoint's pages looks dead, and cleaning would only write it again. So it would the
        // summaries, of which a round stores two if its pages have filled the map's cache.
        let page_slots = entry.record_slots().saturating_sub(2 * self.summary.get().0);
        let is_as_written = self.last_before_rest.get().is_some_and(|last| entry.number > last)
            && live_bytes as f64 > LEAST_SHARE_OF_PAGES * f64::from(page_slots) * BLOCK_BYTES as f64;
        Candidate {
            number: entry.number,
            slots: entry.record_slots(),
            live_bytes,
            pages: self.map.borrow().pages_in(entry.number),
            expansion: entry.scheme.expansion(),
            moved_expansion: if becomes_copies { policy.copies().into() } else { entry.scheme.expansion() },
            saving_by_stripe: stripe
                .map_or(0.0, |it| entry.scheme.expansion() - Scheme::Stripe(it).expansion()),
            age: now - entry.written_at,
            awaits_encoding: policy.stripe().is_some() && is_replicated && !is_as_written,
        }
    }

    /// An extent that is shorter than its live bytes has lost its end with more copies than the policy survives, or
    /// else the map is wrong about it. It is neither cleaned nor deleted.
    fn holds_what_it_should(&self, extent: &Candidate) -> bool {
        let is_long_enough = extent.live_bytes <= u64::from(extent.slots) * BLOCK_BYTES as u64;
        if !is_long_enough && !self.has_reported_short_extent.replace(true) {
            let number = extent.number;
            self.ownership
                .report_bug(format_args!("the block map refers to more of extent {number} than there is"));
        }
        is_long_enough
    }

    pub fn holding(&self, summary: &Summary, keeping: Keeping) -> Holding {
        let leaves = summary.stored_bytes().div_ceil(MIB);
        let runs = leaves + summary.page_bytes().saturating_sub(leaves * ORDERLY_LEAF_BYTES) / RUN_BYTES;
        Holding { runs: Added::always(runs), ..summary.holding(keeping) }
    }

    /// Tells the controller what the volume holds and could give back, going by the extents that it keeps now.
    pub async fn review(&self) -> Result<(), IoError> {
        self.measure();
        let Ownership { info, epoch, limits, .. } = &*self.ownership;
        let (garbage, holding) =
            (self.extents.garbage(), self.holding(self.map.borrow().summary(), limits.keeping()));
        self.ownership
            .change(&Review { volume: info.id, epoch: *epoch, delete: Vec::new(), garbage, holding })
            .await
    }

    /// Adds what has changed to a renewal, or `everything` if the last one may not have been heard.
    pub fn report(&self, renew: &mut Renew, everything: bool) {
        let (volume, garbage) = (self.ownership.info.id, self.extents.garbage());
        if self.reported_garbage.replace(garbage) != garbage || everything {
            renew.garbage.push((volume, garbage));
        }
        let mut dying = self.unreported_dying.take();
        if everything {
            dying = self.dying.borrow().iter().copied().collect();
        }
        renew.dying.extend(dying.into_iter().map(|number| self.extents.id_of(number)));
    }
}
