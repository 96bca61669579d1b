//! The table of extents, and their sizes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Deref};

use weir_commands::admin::{ExtentReport, ListExtents};
use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Incarnation, NodeId, Scheme, VolumeId, slot};
use weir_wire::node::log_end::SPARE;
use weir_wire::types::{Extent, ExtentState};

/// The table of extents, to which it dereferences for reading. The sums are kept in step with every change.
#[derive(Default)]
pub struct Extents {
    all: BTreeMap<ExtentId, Extent>,
    open: BTreeSet<ExtentId>,
    raw_bytes: u64,
    open_raw_bytes: u64,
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
    pub striped_extents: u64,
    pub slots: u64,
    pub open_slots: u64,
    pub raw_bytes: u64,
}

impl ExtentTotals {
    pub fn of(extent: &Extent) -> Self {
        let scheme = extent.layout.scheme();
        Self {
            extents: 1,
            open_extents: is_open(extent).into(),
            striped_extents: matches!(scheme, Scheme::Stripe(_)).into(),
            slots: slots(extent).into(),
            open_slots: if is_open(extent) { slots(extent).into() } else { 0 },
            raw_bytes: raw_bytes(scheme, slots(extent)),
        }
    }

    pub fn combine(&mut self, other: Self, change: impl Fn(&mut u64, u64)) {
        change(&mut self.extents, other.extents);
        change(&mut self.open_extents, other.open_extents);
        change(&mut self.striped_extents, other.striped_extents);
        change(&mut self.slots, other.slots);
        change(&mut self.open_slots, other.open_slots);
        change(&mut self.raw_bytes, other.raw_bytes);
    }
}

impl Deref for Extents {
    type Target = BTreeMap<ExtentId, Extent>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Extents {
    pub fn new(all: BTreeMap<ExtentId, Extent>) -> Self {
        let mut extents = Self::default();
        all.values().for_each(|extent| extents.count(extent, |total, amount| *total += amount));
        let open = all.iter().filter(|(_, extent)| is_open(extent)).map(|(&id, _)| id).collect();
        Self { all, open, ..extents }
    }

    pub fn within(&self, span: ExtentSpan) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        self.all.range(span.ids())
    }

    /// Returns those that the volume created, whoever keeps them now.
    pub fn of(&self, volume: VolumeId) -> impl DoubleEndedIterator<Item = (&ExtentId, &Extent)> {
        let id = |number| ExtentId { volume, number: ExtentNumber(number) };
        self.all.range(id(0)..=id(u64::MAX))
    }

    pub fn after(&self, last: Option<ExtentId>) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        self.all.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }

    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes
    }

    /// Open extents count at their full capacity.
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
        self.open.extend(is_open(&extent).then_some(id));
        self.count(&extent, |total, amount| *total += amount);
        assert!(self.all.insert(id, extent).is_none(), "an extent is taken out before it is changed");
    }

    pub fn remove(&mut self, id: ExtentId) -> Extent {
        let extent = self.all.remove(&id).expect("the extent exists");
        self.open.remove(&id);
        self.count(&extent, |total, amount| *total -= amount);
        extent
    }

    fn count(&mut self, extent: &Extent, change: impl Fn(&mut u64, u64)) {
        let raw_bytes = raw_bytes(extent.layout.scheme(), slots(extent));
        change(&mut self.raw_bytes, raw_bytes);
        let totals = self.by_scheme.entry(extent.layout.scheme()).or_default();
        change(&mut totals.extents, 1);
        change(&mut totals.piece_bytes, piece_bytes(extent));
        if is_open(extent) {
            change(&mut self.open_raw_bytes, raw_bytes);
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

/// Returns the extent's length, or its capacity while it is open.
pub fn slots(extent: &Extent) -> u32 {
    match extent.state {
        ExtentState::Open { capacity_slots: slots, .. } | ExtentState::Sealed { slots } => slots,
    }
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
