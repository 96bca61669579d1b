//! The table of extents, and the accounts that follow from it.
//!
//! An extent enters and leaves only through [`ControllerState::add_extent`] and [`ControllerState::take_extent`], and a change is one
//! of each. That keeps the space map, the indexes and the queues in step with the table.

mod garbage;
mod log;
mod open;
mod piece_ids;
mod reserve;
mod room;

use std::collections::BTreeMap;
use std::ops::Bound;

pub use garbage::WriteHistory;
pub use piece_ids::PieceIds;
pub use reserve::Limits;
pub use room::Room;
use weir_core::{ExtentId, ExtentNumber, ExtentSpan, Scheme, VolumeId, slot};
use weir_wire::admin::{ExtentReport, ListExtents};
use weir_wire::control::{Extent, ExtentState};

use crate::records::{self, Key};
use crate::state::ControllerState;

#[derive(Default)]
pub struct Extents {
    pub all: BTreeMap<ExtentId, Extent>,
    pub raw_bytes: u64,
    pub open: u64,
    pub open_raw_bytes: u64,
}

/// The sum of the extents that one version keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ExtentTotals {
    pub extents: u64,
    pub open_extents: u64,
    pub striped_extents: u64,
    pub slots: u64,
    pub raw_bytes: u64,
}

impl ExtentTotals {
    fn of(extent: &Extent) -> Self {
        let scheme = extent.layout.scheme();
        Self {
            extents: 1,
            open_extents: is_open(extent).into(),
            striped_extents: matches!(scheme, Scheme::Stripe(_)).into(),
            slots: slots(extent).into(),
            raw_bytes: raw_bytes(scheme, slots(extent)),
        }
    }

    pub fn combine(&mut self, other: Self, change: impl Fn(&mut u64, u64)) {
        change(&mut self.extents, other.extents);
        change(&mut self.open_extents, other.open_extents);
        change(&mut self.striped_extents, other.striped_extents);
        change(&mut self.slots, other.slots);
        change(&mut self.raw_bytes, other.raw_bytes);
    }
}

impl Extents {
    pub fn within(&self, span: ExtentSpan) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        self.all.range(span.ids())
    }

    /// Returns those that the volume created, whoever keeps them now.
    pub fn of(&self, volume: VolumeId) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        let id = |number| ExtentId { volume, number: ExtentNumber(number) };
        self.all.range(id(0)..=id(u64::MAX))
    }

    pub fn after(&self, last: Option<ExtentId>) -> impl Iterator<Item = (&ExtentId, &Extent)> {
        self.all.range((last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded))
    }
}

/// Its length, or while it is open, its capacity.
pub fn slots(extent: &Extent) -> u32 {
    match extent.state {
        ExtentState::Open { capacity_slots: slots, .. } | ExtentState::Sealed { slots } => slots,
    }
}

pub fn is_open(extent: &Extent) -> bool {
    matches!(extent.state, ExtentState::Open { .. })
}

pub fn piece_bytes(extent: &Extent) -> u64 {
    slot::piece_bytes(extent.layout.scheme().piece_slots(slots(extent)))
}

pub fn raw_bytes(scheme: Scheme, slots: u32) -> u64 {
    slot::piece_bytes(scheme.piece_slots(slots)) * scheme.width() as u64
}

/// `bytes` times `part` over `whole`, where the part is no more than the whole.
pub fn share_of(bytes: u64, part: u64, whole: u64) -> u64 {
    (u128::from(bytes) * u128::from(part) / u128::from(whole.max(1))) as u64
}

impl ControllerState {
    /// Begins a term. The space map and the nodes know of these already, and most need no second look.
    pub fn inherit_extents(&mut self, all: BTreeMap<ExtentId, Extent>) {
        let (mut encodable, mut convertible, mut unsound) = (Vec::new(), Vec::new(), Vec::new());
        let keepers = all.keys().copied().map(self.versions.tree().keepers_in_order());
        let keepers: Vec<VolumeId> =
            keepers.map(|keeper| keeper.expect("every extent has a keeper")).collect();
        for ((&id, extent), keeper) in all.iter().zip(keepers) {
            self.count_in(id, keeper, extent);
            let is_replicated = matches!(extent.layout.scheme(), Scheme::Copies(_));
            let policy = self.policy_of_keeper(keeper);
            if !policy.allows(extent.layout.scheme()) {
                convertible.push(id);
            } else if is_replicated && policy.stripe().is_some() {
                encodable.push(id);
            }
            if !self.is_sound(extent) {
                unsound.push(id);
            }
        }
        self.extents.all = all;
        encodable.into_iter().for_each(|id| self.consider_for_encoding(id, self.now));
        convertible.into_iter().for_each(|id| self.consider_for_conversion(id));
        unsound.into_iter().for_each(|id| self.update_health(id));
    }

    fn count_in(&mut self, id: ExtentId, keeper: VolumeId, extent: &Extent) {
        self.totals(keeper, extent, |total, amount| *total += amount);
        if keeper == id.volume {
            let next = &mut self.volumes[keeper].record.next_extent;
            next.0 = next.0.max(id.number.0 + 1);
        }
    }

    /// Counts an extent that is in the store already.
    pub fn add_extent(&mut self, id: ExtentId, extent: Extent) {
        self.space_map.add(extent.layout.nodes(), piece_bytes(&extent));
        for piece in extent.layout.pieces() {
            self.nodes[piece.node].pieces.insert(piece.id, id);
        }
        self.count_in(id, self.keeper_of(id), &extent);
        assert!(self.extents.all.insert(id, extent).is_none(), "an extent is taken out before it is changed");
        self.consider_for_encoding(id, self.now);
        self.consider_for_conversion(id);
        self.update_health(id);
    }

    pub fn put_extent(&mut self, id: ExtentId, extent: Extent) {
        self.changes.push(records::put(Key::Extent(id), &extent));
        self.add_extent(id, extent);
    }

    /// Takes an extent out of every account, and abandons the job on it, if there is one.
    pub fn take_extent(&mut self, id: ExtentId) -> Extent {
        self.abandon_job_on(id);
        self.remove_pending_repair(id);
        self.withdraw_from_encoding(id);
        self.conversions.withdraw(id);
        let extent = self.extents.all.remove(&id).expect("the extent exists");
        self.space_map.remove(extent.layout.nodes(), piece_bytes(&extent));
        for piece in extent.layout.pieces() {
            self.nodes[piece.node].pieces.remove(&piece.id);
        }
        self.totals(self.keeper_of(id), &extent, |total, amount| *total -= amount);
        extent
    }

    /// The caller saves the volume, whose next number must stay above this extent's.
    pub fn delete_extent(&mut self, id: ExtentId) {
        let extent = self.take_extent(id);
        self.changes.push(records::delete(Key::Extent(id)));
        self.forget_inconsistency(id);
        for &piece in extent.layout.pieces() {
            self.add_pending_delete(piece, piece_bytes(&extent));
            self.nodes[piece.node].unsettled.delete(piece.id);
        }
    }

    /// Moves the extents in `spans` from one keeper's accounts to another's.
    pub fn pass_extents(&mut self, spans: &[ExtentSpan], from: VolumeId, to: VolumeId) {
        let (mut passed, mut replicated) = (ExtentTotals::default(), Vec::new());
        for (&id, extent) in spans.iter().flat_map(|&span| self.extents.within(span)) {
            passed.combine(ExtentTotals::of(extent), |total, amount| *total += amount);
            replicated.extend(matches!(extent.layout.scheme(), Scheme::Copies(_)).then_some(id));
        }
        self.volumes[from].kept.combine(passed, |total, amount| *total -= amount);
        self.volumes[to].kept.combine(passed, |total, amount| *total += amount);
        // The old keeper may have held some back from encoding, because it meant to clean them.
        replicated.into_iter().for_each(|id| self.consider_for_encoding(id, self.now));
    }

    pub fn list_extents(&self, after: Option<ExtentId>) -> Vec<ExtentReport> {
        let report = |(&id, extent): (&ExtentId, &Extent)| ExtentReport {
            id,
            piece_bytes: piece_bytes(extent),
            nodes: extent.layout.nodes().map(|node| self.nodes[node].name().into()).collect(),
        };
        self.extents.after(after).take(ListExtents::PER_PAGE).map(report).collect()
    }

    fn totals(&mut self, keeper: VolumeId, extent: &Extent, change: impl Fn(&mut u64, u64)) {
        let totals = ExtentTotals::of(extent);
        self.volumes[keeper].kept.combine(totals, &change);
        change(&mut self.extents.raw_bytes, totals.raw_bytes);
        if is_open(extent) {
            change(&mut self.extents.open, 1);
            change(&mut self.extents.open_raw_bytes, totals.raw_bytes);
        }
        if let Scheme::Stripe(_) = extent.layout.scheme() {
            for node in extent.layout.nodes() {
                change(&mut self.nodes[node].striped_bytes, piece_bytes(extent));
            }
        }
        self.room.note_change(totals.raw_bytes);
    }
}
