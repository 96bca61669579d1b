//! Comparing what a node holds with what the records say.
//!
//! This happens in every term, after every restart or absence, and then ever more rarely, to catch pieces that
//! a job of a dead controller or a deposed gateway finished late.

use std::mem::replace;
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::slot::{self, MAX_EXTENT_SLOTS};
use weir_core::{Incarnation, NodeId, PieceId};
use weir_host::Instant;
use weir_wire::control::ExtentState;
use weir_wire::node::{Holding, PieceList};
use weir_wire::status::NodeState;

use super::PieceFault;
use crate::state::{ControllerState, NodeCommand, TICK};

const RETRY: Duration = Duration::from_millis(200);
const FIRST_REPEAT: Duration = Duration::from_secs(10);
const LONGEST_REPEAT: Duration = Duration::from_secs(3600);
/// Inventories are asked for at this pace, which is slower than they are compared. All of a full cell's at once
/// would keep the controller from answering for so long that it would be replaced.
const TIME_PER_PIECE: Duration = Duration::from_nanos(1500);
/// How far ahead of that pace they may be. A node that is waiting to be up again goes first.
const BURST: Duration = Duration::from_millis(150);
const BURST_FOR_RETURNING: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Progress {
    /// The last incarnation whose inventory was compared in this term.
    pub compared: Option<Incarnation>,
    /// Whether that comparison was made since the node was last in doubt.
    current: bool,
    serial: u64,
    /// While one is under way: the pieces that have become final since it was asked for. It cannot judge them.
    too_new: Option<FxHashSet<PieceId>>,
    due: Instant,
    interval: Duration,
    /// Taken up by pieces that this store never issued, and so never deletes.
    pub foreign_bytes: u64,
}

impl Progress {
    pub fn is_current(&self) -> bool {
        self.current
    }

    pub(super) fn outdate(&mut self) {
        self.current = false;
        self.retake();
    }

    /// Has an inventory taken at once, and ignores one that is under way. The node stays as it is meanwhile.
    pub(super) fn retake(&mut self) {
        self.too_new = None;
        self.due = Instant::default();
        self.interval = Duration::ZERO;
    }

    pub fn note_final(&mut self, piece: PieceId) {
        if let Some(too_new) = &mut self.too_new {
            too_new.insert(piece);
        }
    }

    /// Somebody may yet write a piece there that nothing refers to.
    pub fn expect_leak(&mut self, now: Instant) {
        self.due = self.due.min(now + FIRST_REPEAT);
        self.interval = Duration::ZERO;
    }
}

impl ControllerState {
    /// The pace counts ticks and not time. A controller that falls behind ticks less often, and so asks for less.
    pub fn pace_inventories(&mut self) {
        self.nodes.left_to_compare = self.nodes.left_to_compare.saturating_sub(TICK);
    }

    pub fn start_inventories(&mut self) {
        self.nodes.ids().for_each(|id| self.start_inventory(id));
    }

    pub(super) fn start_inventory(&mut self, id: NodeId) {
        let node = &self.nodes[id];
        let is_due = node.inventory.too_new.is_none() && node.inventory.due <= self.now;
        let has_time = self.nodes.left_to_compare <= if node.is_up() { BURST } else { BURST_FOR_RETURNING };
        if is_due && has_time && node.answers(self.now) && self.stale_store().is_none() {
            let cost = TIME_PER_PIECE * node.pieces.len() as u32;
            self.nodes.left_to_compare += cost;
            let progress = &mut self.nodes[id].inventory;
            progress.serial += 1;
            progress.too_new = Some(FxHashSet::default());
            self.commands.push((id, NodeCommand::Inventory { serial: progress.serial }));
        }
    }

    pub fn inventory_taken(&mut self, id: NodeId, serial: u64, piece_list: Option<PieceList>) {
        let believed = self.stale_store().is_none();
        let node = &mut self.nodes[id];
        let Some(too_new) = node.inventory.too_new.take_if(|_| node.inventory.serial == serial) else {
            return;
        };
        let expected = (node.record.disk, node.record.incarnation);
        let is_possible =
            |held: &PieceList| held.pieces.iter().all(|piece| slots_taken(piece) <= MAX_EXTENT_SLOTS);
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
            node.inventory.due = self.now + RETRY;
            return;
        };
        let progress = &mut node.inventory;
        progress.compared = Some(piece_list.incarnation);
        progress.current = true;
        progress.interval = (progress.interval * 4).clamp(FIRST_REPEAT, LONGEST_REPEAT);
        progress.due = self.now + progress.interval;

        let held: FxHashMap<PieceId, Holding> =
            piece_list.pieces.iter().map(|held| (held.piece, *held)).collect();
        self.compare_pieces(id, &held, &too_new);
        if self.nodes[id].trouble.is_none() {
            self.set_state(id, NodeState::Up);
        }
        self.collect_orphans(id, &piece_list.pieces);
        self.dispatch();
    }

    fn compare_pieces(
        &mut self,
        id: NodeId,
        held: &FxHashMap<PieceId, Holding>,
        too_new: &FxHashSet<PieceId>,
    ) {
        let mut named: Vec<_> =
            self.nodes[id].pieces.iter().map(|(&piece, &extent)| (piece, extent)).collect();
        // In the order of the table, most of each search is in the cache.
        named.sort_unstable_by_key(|&(_, extent)| extent);
        for (piece, extent_id) in named.into_iter().filter(|(piece, _)| !too_new.contains(piece)) {
            let extent = &self.extents.all[&extent_id];
            let ExtentState::Sealed { slots } = extent.state else { continue };
            let slots = extent.layout.scheme().piece_slots(slots);
            match held.get(&piece) {
                Some(holding) if holding.damaged => self.mark_faulty(id, piece, PieceFault::Damaged),
                Some(holding) if holding.slots >= slots => {
                    // The seal was still waiting to be sent when an earlier term ended.
                    let spare_slots = slots_taken(holding) - slots;
                    if spare_slots > 0 {
                        self.seal_piece(
                            id,
                            piece,
                            slots,
                            slot::piece_bytes(slots + spare_slots) - slot::piece_bytes(slots),
                        );
                    }
                    if self.nodes[id].faults.get(&piece) == Some(&PieceFault::Missing) {
                        self.nodes[id].faults.remove(&piece);
                        self.update_health(extent_id);
                    }
                }
                _ => self.mark_faulty(id, piece, PieceFault::Missing),
            }
        }
    }

    /// A piece that neither a layout nor a job has will never be referred to again, however old the list is.
    fn collect_orphans(&mut self, id: NodeId, held: &[Holding]) {
        let mut foreign_bytes = 0;
        for holding in held {
            let (node, piece) = (&self.nodes[id], holding.piece);
            if node.pieces.contains_key(&piece)
                || node.building.contains(&piece)
                || node.unsettled.is_pending_delete(piece)
            {
                continue;
            }
            let bytes = slot::piece_bytes(slots_taken(holding));
            if self.piece_ids.was_issued(piece) {
                self.add_orphan(id, piece, bytes);
                self.nodes[id].unsettled.delete(piece);
            } else {
                foreign_bytes += bytes;
            }
        }
        let before = replace(&mut self.nodes[id].inventory.foreign_bytes, foreign_bytes);
        self.space_map.remove_loose(id, before);
        self.space_map.add_loose(id, foreign_bytes);
        self.room.note_change(before.abs_diff(foreign_bytes));
    }
}

fn slots_taken(holding: &Holding) -> u32 {
    holding.reserved_slots.max(holding.slots)
}
