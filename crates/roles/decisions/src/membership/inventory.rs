//! Comparing what a node holds with what the records say.
//!
//! This happens in every term, after every restart or absence, and then ever more rarely, to catch pieces that
//! a job of a dead controller or a deposed gateway finished late.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::slot::MAX_STORED_SLOTS;
use weir_core::{ExtentId, Incarnation, NodeId, Piece, PieceId, slot};
use weir_host::Instant;
use weir_wire::node::{Holding, PieceList};
use weir_wire::types::{Extent, ExtentState, NodeState};

use super::{Membership, Node, NodeChange, PieceFault};
use crate::cell_info::CellInfo;
use crate::context::{Context, NodeCommand, TICK};
use crate::extents::{Extents, open_incarnation};

const RETRY: Duration = Duration::from_millis(200);
const FIRST_REPEAT: Duration = Duration::from_secs(10);
const LONGEST_REPEAT: Duration = Duration::from_secs(3600);
/// Inventories are asked for at this pace, which is slower than they are compared. All of a full cell's at once
/// would keep the controller from answering for so long that it would be replaced.
const TIME_PER_PIECE: Duration = Duration::from_nanos(1500);
/// Inventories may be this far ahead of that pace. A node that is waiting to be up again goes first, and then one that
/// a new leader has yet to check.
const BURST: Duration = Duration::from_millis(40);
const BURST_FOR_UNCHECKED: Duration = Duration::from_millis(150);
const BURST_FOR_RETURNING: Duration = Duration::from_millis(400);

/// Looking up the extent of each takes 1 to 3 µs.
const MAX_SIFTED_AT_ONCE: usize = 16_384;

/// An inventory that is being compared. A large node's is sifted in slices first, so that the step which draws the
/// consequences looks only at the pieces that differ. One that gets another length meanwhile is too new to check.
pub struct Comparison {
    held: FxHashMap<PieceId, Holding>,
    unsifted: Vec<(PieceId, ExtentId)>,
    differing: Vec<(PieceId, ExtentId)>,
    /// These need no second look at their extents, which matters when a node has lost everything.
    missing: Vec<PieceId>,
}

#[cfg(test)]
impl Comparison {
    pub fn extents_left_to_look_up(&self) -> usize {
        self.unsifted.len() + self.differing.len()
    }
}

/// A difference between what a node holds and what the records say.
pub enum Finding {
    Faulty(PieceFault),
    /// Its seal was still waiting to be sent when an earlier term ended, so it takes `spare_bytes` too much.
    Unsealed {
        slots: u32,
        spare_bytes: u64,
    },
    /// It was missing, and is whole again.
    Found(ExtentId),
}

#[derive(Default)]
pub struct InventoryState {
    /// The last incarnation whose inventory was compared in this term.
    pub compared: Option<Incarnation>,
    /// Whether that comparison was made since the node was last suspect.
    current: bool,
    /// Whether it was made since pieces last went or came back with a disk.
    has_seen_disks: bool,
    /// The newest piece that the node had when it last got other disks or gave up its journal, if that was in this term.
    pub(super) emptied_up_to: Option<PieceId>,
    /// The same, if its present disks were new to it then, so that they cannot have any such piece.
    pub(super) blank_up_to: Option<PieceId>,
    /// What the last inventory has said of the node's earlier incarnations.
    intact_incarnations: Vec<Incarnation>,
    /// Whether the next one has had to wait for the store's validation, while the node answered.
    pub(super) is_held_up: bool,
    serial: u64,
    /// While an inventory is under way, these are the pieces that have got their final length since it was asked for.
    /// It cannot check them.
    too_new: Option<FxHashSet<PieceId>>,
    due: Instant,
    interval: Duration,
}

impl InventoryState {
    pub fn is_current(&self) -> bool {
        self.current
    }

    pub(super) fn has_seen_disks(&self) -> bool {
        self.has_seen_disks
    }

    pub(super) fn outdate(&mut self) {
        (self.current, self.is_held_up) = (false, false);
        self.retake();
    }

    /// Has an inventory taken at once, and ignores one that is under way. The node stays as it is meanwhile.
    pub(super) fn retake(&mut self) {
        self.has_seen_disks = false;
        self.too_new = None;
        self.due = Instant::default();
        self.interval = Duration::ZERO;
    }

    fn note_final(&mut self, piece: PieceId) {
        if let Some(too_new) = &mut self.too_new {
            too_new.insert(piece);
        }
    }

    /// Somebody may yet write a piece there that nothing refers to.
    fn expect_orphan(&mut self, now: Instant) {
        self.due = self.due.min(now + FIRST_REPEAT);
        self.interval = Duration::ZERO;
    }
}

impl Node {
    /// Whether a piece that its last inventory lacks is on none of its disks.
    pub fn has_listed_every_disk(&self) -> bool {
        self.is_up() && self.inventory.has_seen_disks && !self.lacks_a_disk()
    }
}

impl Membership {
    /// The pace counts ticks and not time. A controller that falls behind ticks less often, and so asks for less.
    pub fn pace_inventories(&mut self) {
        self.left_to_compare = self.left_to_compare.saturating_sub(TICK);
    }

    pub fn retake_inventories(&mut self) {
        self.all.iter_mut().for_each(|node| node.inventory.retake());
    }

    pub fn retake_inventory(&mut self, id: NodeId) {
        self.node_mut(id).inventory.retake();
    }

    pub fn start_inventories(&mut self, cx: &mut Context, cell: &CellInfo) {
        self.ids().for_each(|id| self.start_inventory(cx, cell, id));
    }

    pub fn start_inventory(&mut self, cx: &mut Context, cell: &CellInfo, id: NodeId) {
        let node = &self[id];
        let is_due = node.inventory.too_new.is_none() && node.inventory.due <= cx.now;
        let burst = match node.is_up() {
            false => BURST_FOR_RETURNING,
            true if node.is_unchecked() => BURST_FOR_UNCHECKED,
            true => BURST,
        };
        let has_time = self.left_to_compare <= burst;
        if !is_due || !node.answers(cx.now) {
            return;
        }
        // The validation may be waiting for a rejoin, which is refused for as long as these pieces count as missing.
        let may_find_pieces = || {
            self.may_spread_versions(cx.now, cell)
                && node.faults.values().any(|&it| it == PieceFault::Missing)
        };
        if !self.is_store_validated(cx.now, cell) && !may_find_pieces() {
            self.node_mut(id).inventory.is_held_up = true;
        } else if has_time {
            let cost = TIME_PER_PIECE * node.pieces.len() as u32;
            self.left_to_compare += cost;
            let progress = &mut self.node_mut(id).inventory;
            progress.serial += 1;
            progress.too_new = Some(FxHashSet::default());
            cx.send(id, NodeCommand::Inventory { serial: progress.serial });
        }
    }

    /// Returns what the node holds and the pieces that are too new to check, unless the answer is of no use.
    pub fn accept_inventory(
        &mut self,
        now: Instant,
        cell: &CellInfo,
        id: NodeId,
        serial: u64,
        piece_list: Option<PieceList>,
    ) -> Option<(Vec<Holding>, FxHashSet<PieceId>)> {
        let believed = cell.stale_store(now).is_none();
        let node = self.node_mut(id);
        let too_new = node.inventory.too_new.take_if(|_| node.inventory.serial == serial)?;
        node.inventory.is_held_up = false;
        let expected = (node.record.disk, node.record.incarnation);
        let is_possible =
            |held: &PieceList| held.pieces.iter().all(|piece| slots_taken(piece) <= MAX_STORED_SLOTS);
        if piece_list.as_ref().is_some_and(|held| !is_possible(held)) {
            tracing::error!(
                node = node.name(),
                "refusing an inventory that lists a piece larger than any extent"
            );
        }
        let piece_list = piece_list.filter(is_possible);
        let Some(piece_list) =
            piece_list.filter(|held| believed && (held.disk, held.incarnation) == expected)
        else {
            node.inventory.due = now + RETRY;
            return None;
        };
        let progress = &mut node.inventory;
        progress.intact_incarnations = piece_list.intact_incarnations.get().cloned().unwrap_or_default();
        progress.compared = Some(piece_list.incarnation);
        (progress.current, progress.has_seen_disks) = (true, true);
        progress.interval = (progress.interval * 4).clamp(FIRST_REPEAT, LONGEST_REPEAT);
        progress.due = now + progress.interval;

        Some((piece_list.pieces, too_new))
    }

    /// A node is up once its inventory has been compared, unless it can store nothing, or only the leader can call it.
    pub fn finish_inventory(&mut self, cx: &mut Context, id: NodeId) -> NodeChange {
        if self[id].trouble.is_some() || self[id].is_isolated() {
            return NodeChange::None;
        }
        self.clear_recorded_downtime(cx, id);
        self.set_state(cx, id, NodeState::Up)
    }

    /// The piece has its final length from now on, so an inventory that is under way cannot check it.
    pub fn note_final_piece(&mut self, piece: Piece) {
        self.node_mut(piece.node).inventory.note_final(piece.id);
    }

    /// Somebody may yet write a piece on the node that nothing refers to, so its next inventory comes soon.
    pub fn expect_orphan(&mut self, now: Instant, id: NodeId) {
        self.node_mut(id).inventory.expect_orphan(now);
    }

    pub fn begin_comparison(&self, id: NodeId, held: &[Holding]) -> Comparison {
        let mut unsifted: Vec<_> = self[id].pieces.iter().map(|(&piece, &extent)| (piece, extent)).collect();
        // In the order of the table, most of each search is in the cache.
        unsifted.sort_unstable_by_key(|&(_, extent)| extent);
        Comparison {
            held: held.iter().map(|held| (held.piece, *held)).collect(),
            unsifted,
            differing: Vec::new(),
            missing: Vec::new(),
        }
    }

    /// Sifts a slice of the pieces. Returns false if so few are left that there is no need.
    pub fn sift(&self, extents: &Extents, id: NodeId, comparison: &mut Comparison) -> bool {
        let Comparison { held, unsifted, differing, missing } = comparison;
        if unsifted.len() <= MAX_SIFTED_AT_ONCE {
            return false;
        }
        for named in unsifted.drain(unsifted.len() - MAX_SIFTED_AT_ONCE..) {
            match self.findings(extents, id, held, [named])[..] {
                [] => {}
                [(piece, _)] if !held.contains_key(&piece) => missing.push(piece),
                _ => differing.push(named),
            }
        }
        true
    }

    pub fn compare_pieces(
        &self,
        extents: &Extents,
        id: NodeId,
        Comparison { held, unsifted, differing, missing }: Comparison,
        too_new: &FxHashSet<PieceId>,
    ) -> Vec<(PieceId, Finding)> {
        let named = unsifted.into_iter().chain(differing).filter(|(piece, _)| !too_new.contains(piece));
        let missing = missing
            .into_iter()
            .filter(|piece| self[id].pieces.contains_key(piece) && !too_new.contains(piece));
        let mut findings = self.findings(extents, id, &held, named);
        findings.extend(missing.map(|piece| (piece, Finding::Faulty(PieceFault::Missing))));
        findings
    }

    fn findings(
        &self,
        extents: &Extents,
        id: NodeId,
        held: &FxHashMap<PieceId, Holding>,
        named: impl IntoIterator<Item = (PieceId, ExtentId)>,
    ) -> Vec<(PieceId, Finding)> {
        let (node, mut findings) = (&self[id], Vec::new());
        for (piece, extent_id) in named {
            let is_named = |extent: &&Extent| extent.layout.pieces().contains(&Piece { id: piece, node: id });
            let Some(extent) = extents.get(&extent_id).filter(is_named) else { continue };
            let ExtentState::Sealed { slots } = extent.state else {
                // Only its node knows how long an open piece should be.
                let is_intact = |placed_in| node.inventory.intact_incarnations.contains(&placed_in);
                let is_back = node.faults.get(&piece) == Some(&PieceFault::Missing)
                    && open_incarnation(extent, id).is_some_and(is_intact);
                match held.get(&piece) {
                    Some(holding) if holding.damaged => {
                        findings.push((piece, Finding::Faulty(PieceFault::Missing)))
                    }
                    Some(_) if is_back => findings.push((piece, Finding::Found(extent_id))),
                    _ => {}
                }
                continue;
            };
            let slots = extent.layout.scheme().piece_slots(slots);
            match held.get(&piece) {
                // A node that has missed the seal also calls a piece damaged that is only on a disk which is away.
                Some(holding) if holding.damaged && (holding.slots >= slots || !node.lacks_a_disk()) => {
                    findings.push((piece, Finding::Faulty(PieceFault::Damaged)))
                }
                Some(holding) if holding.slots >= slots => {
                    if slots_taken(holding) > slots {
                        let spare_bytes = slot::piece_bytes(slots_taken(holding)) - slot::piece_bytes(slots);
                        findings.push((piece, Finding::Unsealed { slots, spare_bytes }));
                    }
                    if node.faults.get(&piece) == Some(&PieceFault::Missing) {
                        findings.push((piece, Finding::Found(extent_id)));
                    }
                }
                _ => findings.push((piece, Finding::Faulty(PieceFault::Missing))),
            }
        }
        findings
    }
}

/// Returns the slots that a piece takes up on its node's disk.
pub fn slots_taken(holding: &Holding) -> u32 {
    holding.reserved_slots.max(holding.slots)
}
