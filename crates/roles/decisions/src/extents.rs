//! The table of extents, and their sizes.
//!
//! A cold extent's number says nothing of its place in the tree of versions. Its [anchor](anchor_of) stands for it there.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref};

use itertools::Itertools;
use weir_commands::admin::{ExtentReport, ListExtents};
use weir_core::compat::Added;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Incarnation, Lineage, NodeId, Scheme, VolumeId, slot};
use weir_format::extent::Key;
use weir_format::runs::Rectangle;
use weir_wire::node::log_end::SPARE;
use weir_wire::types::{Cold, Extent, ExtentState, Worker};

pub use crate::records::anchor_of;

/// The table of extents, to which it dereferences for reading. The sums are kept in step with every change.
#[derive(Default)]
pub struct Extents {
    all: BTreeMap<ExtentId, Extent>,
    /// The rectangles of the cold extents, by their anchors and then their own numbers.
    cold: BTreeMap<(ExtentId, ExtentNumber), Rectangle>,
    open: BTreeSet<ExtentId>,
    /// The cold extents that are open. They are in neither of the above.
    outputs: BTreeSet<ExtentId>,
    /// The same, after the versions whose owners write them.
    outputs_by_writer: BTreeSet<(VolumeId, ExtentId)>,
    merge_pieces: u64,
    raw_bytes: u64,
    open_raw_bytes: u64,
    clear_slots: u64,
    by_scheme: BTreeMap<Scheme, SchemeTotals>,
}

/// The sum of the extents that have one scheme.
#[derive(Clone, Copy, Default)]
pub struct SchemeTotals {
    pub extents: u64,
    /// The size of one piece of each.
    pub piece_bytes: u64,
}

/// The sum of the extents that one version keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExtentTotals {
    pub extents: u64,
    pub open_extents: u64,
    /// Those that are open count in nothing else.
    pub outputs: u64,
    pub striped_extents: u64,
    pub slots: u64,
    pub open_slots: u64,
    pub clear_slots: u64,
    pub raw_bytes: u64,
    pub cold_extents: u64,
    /// The slots of the cold extents, and how many they would be if nothing were compressed.
    pub cold_slots: u64,
    pub cold_plain_slots: u64,
    /// The pages of their indexes, but for the first of each and for the twins.
    pub further_index_slots: u64,
}

impl ExtentTotals {
    pub fn of(extent: &Extent) -> Self {
        if is_output(extent) {
            return Self { outputs: 1, ..Self::default() };
        }
        let scheme = extent.layout.scheme();
        let cold_slots = if extent.number.is_cold() { slots(extent).into() } else { 0 };
        let plain_slots = extent.contents().map_or(0, |it| it.plain_bytes.div_ceil(BLOCK_BYTES as u64));
        Self {
            extents: 1,
            open_extents: is_open(extent).into(),
            outputs: 0,
            striped_extents: matches!(scheme, Scheme::Stripe(_)).into(),
            slots: slots(extent).into(),
            open_slots: if is_open(extent) { slots(extent).into() } else { 0 },
            clear_slots: clear_slots(extent),
            raw_bytes: raw_bytes(scheme, slots(extent)),
            cold_extents: extent.number.is_cold().into(),
            cold_slots,
            // No extent has more entries than a `u32` counts, whatever its owner has said.
            cold_plain_slots: plain_slots.min(u32::MAX.into()).max(cold_slots),
            further_index_slots: extent.contents().map_or(0, |it| it.shape.index_slots().len() as u64 - 1),
        }
    }

    pub fn combine(&mut self, other: Self, change: impl Fn(&mut u64, u64)) {
        change(&mut self.extents, other.extents);
        change(&mut self.open_extents, other.open_extents);
        change(&mut self.striped_extents, other.striped_extents);
        change(&mut self.slots, other.slots);
        change(&mut self.open_slots, other.open_slots);
        change(&mut self.clear_slots, other.clear_slots);
        change(&mut self.raw_bytes, other.raw_bytes);
        change(&mut self.outputs, other.outputs);
        change(&mut self.cold_extents, other.cold_extents);
        change(&mut self.cold_slots, other.cold_slots);
        change(&mut self.cold_plain_slots, other.cold_plain_slots);
        change(&mut self.further_index_slots, other.further_index_slots);
    }

    /// Returns the slots of the sealed extents that are not cold.
    pub fn sealed_log_slots(&self) -> u64 {
        self.slots - self.cold_slots - self.open_slots
    }

    /// Returns the slots that all of them would take if nothing were compressed.
    pub fn plain_slots(&self) -> u64 {
        self.slots - self.cold_slots + self.cold_plain_slots
    }
}

impl Deref for Extents {
    type Target = BTreeMap<ExtentId, Extent>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Extents {
    /// Nothing may be asked of them until [`Self::take_up`] has passed all.
    pub fn uncounted(all: BTreeMap<ExtentId, Extent>) -> Self {
        Self { all, ..Self::default() }
    }

    /// Prepares and counts the `most` extents that follow `last`. Returns the last of those, if there were as many.
    pub fn take_up(
        &mut self,
        last: Option<ExtentId>,
        most: usize,
        prepare: impl Fn(ExtentId, &mut Extent),
    ) -> Option<ExtentId> {
        let (mut all, mut end) = (std::mem::take(&mut self.all), None);
        let rest = all.range_mut((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded));
        for (nth, (&id, extent)) in (1..=most).zip(rest) {
            prepare(id, extent);
            self.count(extent, |total, amount| *total += amount);
            self.index(id, extent);
            end = (nth == most).then_some(id);
        }
        self.all = all;
        end
    }

    /// The extent must exist, if it is cold.
    pub fn anchor_of(&self, id: ExtentId) -> ExtentId {
        if id.number.is_cold() { anchor_of(id, &self.all[&id]) } else { id }
    }

    /// Returns the extent that a version knows by this number. One that is not cold may be gone.
    pub fn id_in(&self, lineage: &Lineage, number: ExtentNumber) -> Option<ExtentId> {
        if !number.is_cold() {
            return lineage.id_of(number);
        }
        let mut ids = lineage.spans().map(|span| ExtentId { volume: span.creator, number });
        ids.find(|id| {
            self.all.get(id).is_some_and(|it| it.rectangle().creator_in(lineage) == Some(id.volume))
        })
    }

    /// Returns the extents whose anchors lie in the span, in the order of those. Open outputs are not among them.
    pub fn within(&self, span: ExtentSpan) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        let cold =
            self.cold_within(span).map(|(id, _)| self.all.get_key_value(&id).expect("the index is in step"));
        self.log_within(span).merge_by(cold, |log, cold| *log.0 <= anchor_of(*cold.0, cold.1))
    }

    /// Returns about the `most` first of those, and takes their anchors off the span. It returns fewer only if none is left.
    pub fn take_from(&self, span: &mut ExtentSpan, most: usize) -> Vec<ExtentId> {
        let (mut ids, mut last) = (Vec::new(), None);
        for (&id, extent) in self.within(*span) {
            let anchor = anchor_of(id, extent);
            if last.replace(anchor) != Some(anchor) && ids.len() >= most {
                span.from = anchor.number;
                return ids;
            }
            ids.push(id);
        }
        span.from = span.until;
        ids
    }

    pub fn log_within(&self, span: ExtentSpan) -> impl DoubleEndedIterator<Item = (&ExtentId, &Extent)> {
        self.all.range(span.ids())
    }

    pub fn cold_within(&self, span: ExtentSpan) -> impl Iterator<Item = (ExtentId, Rectangle)> {
        let (ids, volume) = (span.ids(), span.creator);
        let anchored = self.cold.range((ids.start, ExtentNumber(0))..(ids.end, ExtentNumber(0)));
        anchored.map(move |(&(_, number), &rectangle)| (ExtentId { volume, number }, rectangle))
    }

    /// Returns the extents that a version sees, and that have any of the rectangle's births.
    pub fn with_births(
        &self,
        lineage: &Lineage,
        rectangle: Rectangle,
    ) -> impl Iterator<Item = (ExtentId, Rectangle)> {
        let births = rectangle.births();
        let log = lineage.spans_within(births.clone()).flat_map(|span| self.log_within(span));
        let cold =
            lineage.spans_within(births.start..ExtentNumber::END).flat_map(|span| self.cold_within(span));
        log.map(|(&id, extent)| (id, extent.rectangle()))
            .chain(cold.filter(move |(_, it)| it.births().start < births.end))
    }

    /// Whether a version sees an extent with births in one of its spans. That may be a run whose anchor is in a later span.
    pub fn has_births_in(&self, lineage: &Lineage, span: ExtentSpan) -> bool {
        Rectangle::new(span.from..span.until, Key::FIRST..Key::END)
            .is_none_or(|births| self.with_births(lineage, births).next().is_some())
    }

    /// Returns the records of the `most` extents with the lowest numbers, in that order.
    pub fn lowest_numbered(&self, ids: impl Iterator<Item = ExtentId>, most: usize) -> Vec<Extent> {
        ids.k_smallest_by_key(most, |id| id.number).map(|id| self.all[&id].clone()).collect()
    }

    /// Returns those of the volume's own log and cleaner, whoever keeps them now.
    pub fn of(&self, volume: VolumeId) -> impl DoubleEndedIterator<Item = (&ExtentId, &Extent)> {
        self.log_within(ExtentSpan { creator: volume, from: ExtentNumber(0), until: ExtentNumber::END })
    }

    /// Returns any extent at all that has this creator, be it log, cold or an open output.
    pub fn first_by(&self, creator: VolumeId) -> Option<ExtentId> {
        let first = ExtentId { volume: creator, number: ExtentNumber(0) };
        self.all.range(first..).next().map(|(&id, _)| id).filter(|id| id.volume == creator)
    }

    pub fn outputs(&self) -> impl Iterator<Item = (ExtentId, &Extent)> {
        self.outputs.iter().map(|&id| (id, &self.all[&id]))
    }

    /// Returns the open outputs that the owners of this version have asked for.
    pub fn outputs_by(&self, writer: VolumeId) -> impl Iterator<Item = (ExtentId, &Extent)> {
        let first = (writer, ExtentId { volume: VolumeId::default(), number: ExtentNumber(0) });
        let own = self.outputs_by_writer.range(first..).take_while(move |(of, _)| *of == writer);
        own.map(|&(_, id)| (id, &self.all[&id]))
    }

    /// Counts the pieces of the open outputs that are not flushes.
    pub fn merge_pieces(&self) -> u64 {
        self.merge_pieces
    }

    pub fn after(&self, last: Option<ExtentId>) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        self.all.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes
    }

    pub fn clear_slots(&self) -> u64 {
        self.clear_slots
    }

    /// Open extents count at their full capacity, and outputs not at all.
    pub fn open_raw_bytes(&self) -> u64 {
        self.open_raw_bytes
    }

    /// Returns the schemes of at least `width` pieces that some extents have.
    pub fn schemes_from_width(&self, width: usize) -> impl Iterator<Item = (Scheme, SchemeTotals)> {
        let all = self.by_scheme.iter().map(|(&scheme, &totals)| (scheme, totals));
        all.filter(move |(scheme, totals)| scheme.width() >= width && totals.extents > 0)
    }

    pub fn open(&self) -> &BTreeSet<ExtentId> {
        &self.open
    }

    /// Returns the incarnations of a node that the open extents name, and that a takeover may therefore ask about.
    pub fn open_incarnations_of(&self, node: NodeId) -> Vec<Incarnation> {
        let named_by = |id| open_incarnation(&self.all[id], node);
        Vec::from_iter(self.open.iter().filter_map(named_by).collect::<BTreeSet<_>>())
    }

    pub fn insert(&mut self, id: ExtentId, extent: Extent) {
        self.index(id, &extent);
        self.count(&extent, |total, amount| *total += amount);
        assert!(self.all.insert(id, extent).is_none(), "an extent is taken out before it is changed");
    }

    pub fn remove(&mut self, id: ExtentId) -> Extent {
        let extent = self.all.remove(&id).expect("the extent exists");
        self.open.remove(&id);
        self.outputs.remove(&id);
        if let Some(&Cold::Writing { volume, .. }) = extent.cold.get() {
            self.outputs_by_writer.remove(&(volume, id));
        }
        self.cold.remove(&(anchor_of(id, &extent), id.number));
        self.count(&extent, |total, amount| *total -= amount);
        extent
    }

    /// Gives an extent a rectangle with the same births.
    pub fn cut_down(&mut self, id: ExtentId, rectangle: Added<11, Rectangle>) -> &Extent {
        let extent = self.remove(id);
        self.insert(id, Extent { rectangle, ..extent });
        &self.all[&id]
    }

    fn index(&mut self, id: ExtentId, extent: &Extent) {
        if let Some(&Cold::Writing { volume, .. }) = extent.cold.get() {
            self.outputs_by_writer.insert((volume, id));
        }
        match (id.number.is_cold(), is_open(extent)) {
            (true, true) => _ = self.outputs.insert(id),
            (true, false) => _ = self.cold.insert((anchor_of(id, extent), id.number), extent.rectangle()),
            (false, true) => _ = self.open.insert(id),
            (false, false) => {}
        }
    }

    fn count(&mut self, extent: &Extent, change: impl Fn(&mut u64, u64)) {
        let raw_bytes = raw_bytes(extent.layout.scheme(), slots(extent));
        change(&mut self.raw_bytes, raw_bytes);
        change(&mut self.clear_slots, clear_slots(extent));
        let totals = self.by_scheme.entry(extent.layout.scheme()).or_default();
        change(&mut totals.extents, 1);
        change(&mut totals.piece_bytes, piece_bytes(extent));
        if is_open(extent) && !is_output(extent) {
            change(&mut self.open_raw_bytes, raw_bytes);
        }
        if matches!(extent.cold.get(), Some(Cold::Writing { worker, .. }) if *worker != Worker::FLUSHER) {
            change(&mut self.merge_pieces, extent.layout.pieces().len() as u64);
        }
    }

    pub fn list_extents(
        &self,
        after: Option<ExtentId>,
        name_of: impl Fn(NodeId) -> String,
    ) -> Vec<ExtentReport> {
        let report = |(&id, extent): (&ExtentId, &Extent)| ExtentReport {
            id,
            piece_bytes: piece_bytes(extent),
            nodes: extent.layout.nodes().map(&name_of).collect(),
        };
        self.after(after).take(ListExtents::PER_PAGE).map(report).collect()
    }
}

pub fn is_output(extent: &Extent) -> bool {
    extent.number.is_cold() && is_open(extent)
}

/// Returns the extent's length, or its capacity while it is open.
pub fn slots(extent: &Extent) -> u32 {
    match extent.state {
        ExtentState::Open { capacity_slots: slots, .. } | ExtentState::Sealed { slots } => slots,
    }
}

/// Returns how many of its slots are not encrypted, which is all or none.
pub fn clear_slots(extent: &Extent) -> u64 {
    if extent.volume_key().is_some() { 0 } else { slots(extent).into() }
}

/// Returns the incarnation of the node in which the extent was opened, if it is still open.
pub fn open_incarnation(extent: &Extent, node: NodeId) -> Option<Incarnation> {
    let ExtentState::Open { incarnations, .. } = &extent.state else { return None };
    incarnations.get(extent.layout.nodes().position(|it| it == node)?).copied()
}

/// Returns one more than the highest number that a slot of the extent may have.
pub fn original_slots(extent: &Extent) -> u32 {
    extent.squeezed_from.unwrap_or(slots(extent))
}

pub fn is_open(extent: &Extent) -> bool {
    matches!(extent.state, ExtentState::Open { .. })
}

/// Counts the spares among the pieces of an open extent.
pub fn spares(extent: &Extent) -> usize {
    match &extent.state {
        ExtentState::Open { incarnations, .. } => incarnations.iter().filter(|&&it| it == SPARE).count(),
        ExtentState::Sealed { .. } => 0,
    }
}

pub fn piece_bytes(extent: &Extent) -> u64 {
    slot::piece_bytes(extent.layout.scheme().piece_slots(slots(extent)))
}

pub fn raw_bytes(scheme: Scheme, slots: u32) -> u64 {
    slot::piece_bytes(scheme.piece_slots(slots)) * scheme.width() as u64
}

/// Returns `bytes` times `part` over `whole`, where the part is no more than the whole.
pub fn share_of(bytes: u64, part: u64, whole: u64) -> u64 {
    (u128::from(bytes) * u128::from(part) / u128::from(whole.max(1))) as u64
}
