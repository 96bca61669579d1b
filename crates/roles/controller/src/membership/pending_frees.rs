//! Bringing disks into line with the records: sealing pieces at their final lengths, and deleting them.
//!
//! The room that this gives back stays in the space map, as loose bytes, until the node has confirmed it. None of
//! it is durable: what a term leaves undone, the next term's inventories find.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::{NodeId, Piece, PieceId};
use weir_host::Instant;
use weir_wire::status::NodeState;

use super::PieceFault;
use crate::state::{ControllerState, NodeCommand};

const MAX_BATCH_PIECES: usize = 4096;
/// Each batch may cost its node a sync, so they are spaced out unless room is tight.
const PACE: Duration = Duration::from_millis(80);
const RETRY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug)]
pub struct SealDeleteBatch {
    pub seal: Vec<(PieceId, u32)>,
    pub delete: Vec<PieceId>,
}

/// What one node has yet to confirm.
#[derive(Default)]
pub struct PendingFrees {
    /// Final lengths, and the bytes beyond them.
    seals: BTreeMap<PieceId, (u32, u64)>,
    /// Pieces that nothing refers to, and their bytes.
    deletes: FxHashMap<PieceId, u64>,
    /// Those of them that nobody is reading or writing any more.
    deletable: BTreeSet<PieceId>,
    /// The room that all of this will give back.
    pub bytes: u64,
    under_way: bool,
    not_before: Instant,
    paced_until: Instant,
}

impl PendingFrees {
    pub fn is_pending_delete(&self, piece: PieceId) -> bool {
        self.deletes.contains_key(&piece)
    }

    pub fn delete(&mut self, piece: PieceId) {
        if self.is_pending_delete(piece) {
            self.deletable.insert(piece);
        }
    }
}

impl ControllerState {
    pub fn seal_piece(&mut self, id: NodeId, piece: PieceId, slots: u32, spare_bytes: u64) {
        if let Entry::Vacant(entry) = self.nodes[id].unsettled.seals.entry(piece) {
            entry.insert((slots, spare_bytes));
            self.hold(id, spare_bytes);
        }
    }

    /// Counts a piece that has just lost its last reference. It stays until [`PendingFrees::delete`].
    pub fn add_pending_delete(&mut self, piece: Piece, bytes: u64) {
        let node = &mut self.nodes[piece.node];
        let is_lost = node.state == NodeState::Lost;
        node.faults.remove(&piece.id);
        let spare_bytes = node.unsettled.seals.remove(&piece.id).map_or(0, |(_, spare_bytes)| spare_bytes);
        self.give_back(piece.node, spare_bytes);
        // If a lost node returns, its inventory will show the piece.
        if !is_lost {
            self.add_orphan(piece.node, piece.id, bytes + spare_bytes);
        }
    }

    pub(super) fn add_orphan(&mut self, id: NodeId, piece: PieceId, bytes: u64) {
        let earlier = self.nodes[id].unsettled.deletes.insert(piece, bytes);
        assert!(earlier.is_none(), "a piece loses its last reference once");
        self.hold(id, bytes);
    }

    pub(super) fn write_off_deletions(&mut self, id: NodeId) {
        let unsettled = &mut self.nodes[id].unsettled;
        unsettled.deletable.clear();
        let bytes = take(&mut unsettled.deletes).values().sum();
        self.give_back(id, bytes);
    }

    pub fn send_batches(&mut self) {
        self.release_replaced_pieces();
        let (now, is_tight) = (self.now, self.room.is_tight());
        for id in self.nodes.ids() {
            let node = &mut self.nodes[id];
            let is_ready = node.answers(now) && node.inventory.is_current();
            let work = &mut node.unsettled;
            let is_idle = work.seals.is_empty() && work.deletable.is_empty();
            let must_wait = work.under_way || now < work.not_before || (now < work.paced_until && !is_tight);
            if is_idle || must_wait || !is_ready {
                continue;
            }
            work.under_way = true;
            work.paced_until = now + PACE;
            let seal = work.seals.iter().take(MAX_BATCH_PIECES).map(|(&piece, &(slots, _))| (piece, slots));
            let delete: Vec<PieceId> = work.deletable.iter().take(MAX_BATCH_PIECES).copied().collect();
            let is_referred_to = |piece| node.pieces.contains_key(piece) || node.building.contains(piece);
            assert!(
                !delete.iter().any(is_referred_to),
                "a piece is deleted only once no layout or job has it"
            );
            self.commands
                .push((id, NodeCommand::SealAndDelete(SealDeleteBatch { seal: seal.collect(), delete })));
        }
    }

    /// `faulty` is the node's answer, if there was one.
    pub fn batch_finished(&mut self, id: NodeId, batch: SealDeleteBatch, faulty: Option<Vec<PieceId>>) {
        let work = &mut self.nodes[id].unsettled;
        work.under_way = false;
        let Some(faulty) = faulty else {
            work.not_before = self.now + RETRY;
            return;
        };
        let mut bytes = 0;
        for (piece, _) in batch.seal {
            bytes += work.seals.remove(&piece).map_or(0, |(_, spare_bytes)| spare_bytes);
        }
        for piece in batch.delete {
            work.deletable.remove(&piece);
            // It is not there if the node has been lost meanwhile, and its deletions written off.
            bytes += work.deletes.remove(&piece).unwrap_or(0);
        }
        self.give_back(id, bytes);
        for piece in faulty {
            self.mark_faulty(id, piece, PieceFault::Missing);
        }
        self.dispatch();
    }

    fn hold(&mut self, id: NodeId, bytes: u64) {
        self.space_map.add_loose(id, bytes);
        self.nodes[id].unsettled.bytes += bytes;
        self.room.pending_free_bytes += bytes;
        self.room.note_change(bytes);
    }

    fn give_back(&mut self, id: NodeId, bytes: u64) {
        self.space_map.remove_loose(id, bytes);
        self.nodes[id].unsettled.bytes -= bytes;
        self.room.pending_free_bytes -= bytes;
        self.room.note_change(bytes);
    }
}
