//! Brings disks into line with the records, by sealing pieces at their final lengths and deleting them.
//!
//! The room that this gives back stays in the space map, as transient bytes, until the node has confirmed it. None of
//! it is durable: what a term leaves undone, the next term's inventories find.
//!
//! A node that is away confirms nothing, and every overwrite of a block that it holds would lower the level for good.
//! So the headroom, which counts such a node's free room, counts this room too.
//!
//! Until a restore is finished, a later backup may name any piece from before it, at any length. So those pieces are
//! neither deleted nor sealed, whatever has asked for that, and their room counts as taken.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};
use weir_core::{NodeId, Piece, PieceId, slot};
use weir_host::Instant;
use weir_wire::node::Holding;
use weir_wire::types::Extent;
use weir_wire::types::NodeState;

use super::SpaceAccounts;
use crate::cell_info::CellInfo;
use crate::context::{Context, NodeCommand, SealDeleteBatch};
use crate::membership::{Membership, slots_taken};
use crate::records::UNSAVED_PIECES;

const MAX_BATCH_PIECES: usize = 4096;
/// Each batch may cost its node a sync, so they are spaced out unless room is tight.
const PACE: Duration = Duration::from_millis(80);
const RETRY: Duration = Duration::from_millis(200);

/// What one node has yet to confirm.
#[derive(Default)]
pub struct PendingFrees {
    /// For each piece that is to be sealed, its final length and the bytes beyond that.
    seals: BTreeMap<PieceId, (u32, u64)>,
    /// Pieces that nothing refers to, and their bytes.
    deletes: FxHashMap<PieceId, u64>,
    /// The pending deletes that nobody is reading or writing any more.
    deletable: BTreeSet<PieceId>,
    /// The room that all of this will give back.
    bytes: u64,
    /// The part of that which the headroom counts as free already, because the node was away.
    written_off_bytes: u64,
    /// The room that pieces take which must stay as they are: another backup may name them, or they are on record elsewhere.
    foreign_bytes: u64,
    /// The part of that which the records have on other nodes.
    misplaced_bytes: u64,
    /// The newest of the pieces that this store never issued.
    newest_foreign: Option<PieceId>,
    under_way: bool,
    not_before: Instant,
    paced_until: Instant,
}

impl SpaceAccounts {
    fn frees_on(&self, id: NodeId) -> &PendingFrees {
        &self.pending_frees[id.0 as usize]
    }

    fn frees_on_mut(&mut self, id: NodeId) -> &mut PendingFrees {
        &mut self.pending_frees[id.0 as usize]
    }

    pub fn pending_free_bytes_on(&self, id: NodeId) -> u64 {
        self.frees_on(id).bytes
    }

    /// Returns the part of the pending bytes that will raise the level when the node confirms it.
    pub(super) fn awaited_bytes_on(&self, id: NodeId) -> u64 {
        self.frees_on(id).bytes - self.frees_on(id).written_off_bytes
    }

    /// Writes off what absent nodes have yet to confirm. That lasts until they have confirmed it. A node may have stopped before
    /// it is suspect, and a level that is too low meanwhile would hide which placements waste room.
    /// What a draining node frees is no room for anybody.
    pub(super) fn write_off_absent_nodes(&mut self, now: Instant, nodes: &Membership) {
        for (id, node) in nodes.iter() {
            let may_have_stopped = now < self.frees_on(id).not_before || node.has_missed_a_heartbeat(now);
            if may_have_stopped || !node.is_up() || node.record.maintenance.is_some() || node.record.draining
            {
                self.set_written_off(id, self.frees_on(id).bytes);
            }
        }
    }

    fn set_written_off(&mut self, id: NodeId, bytes: u64) {
        let before = replace(&mut self.frees_on_mut(id).written_off_bytes, bytes);
        self.written_off_bytes = self.written_off_bytes - before + bytes;
        self.map.set_written_off(id, bytes);
        self.note_change(before.abs_diff(bytes));
    }

    pub fn foreign_bytes_on(&self, id: NodeId) -> u64 {
        self.frees_on(id).foreign_bytes - self.misplaced_bytes_on(id)
    }

    pub fn misplaced_bytes_on(&self, id: NodeId) -> u64 {
        self.frees_on(id).misplaced_bytes
    }

    pub fn newest_foreign_pieces(&self) -> impl Iterator<Item = PieceId> {
        self.pending_frees.iter().filter_map(|frees| frees.newest_foreign)
    }

    /// Whether a piece that nothing refers to must stay, because another backup may name it.
    pub fn is_foreign(&self, cell: &CellInfo, piece: PieceId) -> bool {
        let is_unsaved = cell.is_sole_store() && Some(piece) < self.unsaved_below;
        self.must_keep(piece)
            || piece >= cell.given_up_below() && !self.piece_ids.was_issued(piece) && !is_unsaved
    }

    /// Call this when no later state can have been saved. Returns whether nodes have kept pieces that can now go.
    pub fn give_up_unsaved_pieces(&mut self) -> bool {
        let is_news = self.unsaved_below.is_none();
        // The lost changes may have begun with a recovery, which skips as many again.
        let below = PieceId(self.piece_ids.next().0.saturating_add(2 * UNSAVED_PIECES));
        self.unsaved_below = Some(below);
        is_news && self.newest_foreign_pieces().next().is_some()
    }

    /// Whether the piece is from before a restore that has not been finished. One that this store never issued is so
    /// however high its identifier: it was made after some other restore.
    pub fn must_keep(&self, piece: PieceId) -> bool {
        piece < self.kept_below || self.kept_below > PieceId(0) && !self.piece_ids.was_issued(piece)
    }

    /// Whether rewriting the extent would take room and give none back, for that reason.
    pub fn keeps_pieces_of(&self, extent: &Extent) -> bool {
        extent.layout.pieces().iter().any(|piece| self.must_keep(piece.id))
    }

    /// Whether any room is taken only because a restore has not been finished.
    pub fn keeps_pieces_for_restore(&self) -> bool {
        let keeps_any = |frees: &PendingFrees| frees.foreign_bytes > frees.misplaced_bytes;
        self.kept_below > PieceId(0) && self.pending_frees.iter().any(keeps_any)
    }

    /// Counts room that would have been given back. The node's next inventory counts it afresh.
    fn count_kept(&mut self, id: NodeId, bytes: u64) {
        self.frees_on_mut(id).foreign_bytes += bytes;
        self.map.add_transient(id, bytes);
        self.note_change(bytes);
    }

    /// Counts a piece of an extent's former layout as taking `new_bytes`, where it took `old_bytes`.
    pub fn recount_former_piece(&mut self, id: NodeId, old_bytes: u64, new_bytes: u64) {
        self.map.remove_transient(id, old_bytes);
        self.map.add_transient(id, new_bytes);
        self.note_change(old_bytes.abs_diff(new_bytes));
    }

    /// Lets a pending delete be sent, since nobody is reading or writing the piece any more.
    pub fn allow_delete(&mut self, piece: Piece) {
        let frees = self.frees_on_mut(piece.node);
        if frees.deletes.contains_key(&piece.id) {
            frees.deletable.insert(piece.id);
        }
    }

    /// A piece that neither a layout nor a job has will never be referred to again, however old the list is.
    ///
    /// One that they have on another node is kept, because this may be its only copy.
    pub fn collect_orphans(
        &mut self,
        cell: &CellInfo,
        nodes: &Membership,
        building: &FxHashSet<(NodeId, PieceId)>,
        id: NodeId,
        held: &[Holding],
    ) {
        let bytes_of = |holding: &Holding| slot::piece_bytes(slots_taken(holding));
        let is_expected = |piece| nodes[id].pieces.contains_key(&piece) || building.contains(&(id, piece));
        let mut unnamed = Vec::from_iter(held.iter().filter(|holding| !is_expected(holding.piece)));
        // Taking one node at a time keeps its table in the cache.
        let mut misplaced_bytes = 0;
        for other in nodes.ids() {
            let misplaced =
                unnamed.extract_if(.., |holding| nodes[other].pieces.contains_key(&holding.piece));
            misplaced_bytes += misplaced.map(bytes_of).sum::<u64>();
        }
        let building = FxHashSet::from_iter(building.iter().map(|&(_, piece)| piece));
        misplaced_bytes +=
            unnamed.extract_if(.., |holding| building.contains(&holding.piece)).map(bytes_of).sum::<u64>();

        let (mut foreign_bytes, mut newest_foreign) = (misplaced_bytes, None);
        for holding in unnamed {
            let (piece, bytes) = (holding.piece, bytes_of(holding));
            if self.frees_on(id).deletes.contains_key(&piece) {
                continue;
            }
            // A node lists an open piece that has gone with its spindle, and vouches for nothing until that is deleted.
            // A later backup loses nothing by that, and does not take the missing copy for an empty one.
            let is_gone =
                bytes == 0 && (self.piece_ids.was_issued(piece) || holding.damaged && self.must_keep(piece));
            if self.is_foreign(cell, piece) && !is_gone {
                foreign_bytes += bytes;
                newest_foreign = newest_foreign.max(Some(piece));
            } else {
                self.count_pending_delete(id, piece, bytes);
                self.allow_delete(Piece { id: piece, node: id });
            }
        }
        self.frees_on_mut(id).newest_foreign = newest_foreign;
        let before = replace(&mut self.frees_on_mut(id).foreign_bytes, foreign_bytes);
        self.map.remove_transient(id, before);
        self.map.add_transient(id, foreign_bytes);
        self.note_change(before.abs_diff(foreign_bytes));
        self.frees_on_mut(id).misplaced_bytes = misplaced_bytes;
    }

    pub fn seal_piece(&mut self, id: NodeId, piece: PieceId, slots: u32, spare_bytes: u64) {
        if self.must_keep(piece) {
            self.count_kept(id, spare_bytes);
        } else if let Entry::Vacant(entry) = self.frees_on_mut(id).seals.entry(piece) {
            entry.insert((slots, spare_bytes));
            self.add_pending_bytes(id, spare_bytes);
        }
    }

    /// Counts a piece that has just lost its last reference. It stays until [`Self::allow_delete`].
    pub fn add_pending_delete(&mut self, nodes: &Membership, piece: Piece, bytes: u64) {
        let is_lost = nodes[piece.node].state == NodeState::Lost;
        let spare_bytes =
            self.frees_on_mut(piece.node).seals.remove(&piece.id).map_or(0, |(_, spare_bytes)| spare_bytes);
        self.remove_pending_bytes(piece.node, spare_bytes);
        // If a lost node returns, its inventory will show the piece.
        match self.must_keep(piece.id) {
            _ if is_lost => {}
            true => {
                self.count_kept(piece.node, bytes);
                let newest = &mut self.frees_on_mut(piece.node).newest_foreign;
                *newest = (*newest).max(Some(piece.id));
            }
            false => self.count_pending_delete(piece.node, piece.id, bytes + spare_bytes),
        }
    }

    fn count_pending_delete(&mut self, id: NodeId, piece: PieceId, bytes: u64) {
        let earlier = self.frees_on_mut(id).deletes.insert(piece, bytes);
        assert!(earlier.is_none(), "a piece loses its last reference once");
        self.add_pending_bytes(id, bytes);
    }

    pub fn write_off_deletions(&mut self, id: NodeId) {
        let frees = self.frees_on_mut(id);
        frees.deletable.clear();
        let bytes = take(&mut frees.deletes).values().sum();
        self.remove_pending_bytes(id, bytes);
    }

    pub fn send_batches(
        &mut self,
        cx: &mut Context,
        nodes: &Membership,
        building: &FxHashSet<(NodeId, PieceId)>,
    ) {
        let (now, is_tight) = (cx.now, self.is_tight());
        for id in nodes.ids() {
            let node = &nodes[id];
            let is_ready = node.answers(now) && node.inventory.is_current();
            let work = self.frees_on_mut(id);
            let is_idle = work.seals.is_empty() && work.deletable.is_empty();
            let must_wait = work.under_way || now < work.not_before || (now < work.paced_until && !is_tight);
            if is_idle || must_wait || !is_ready {
                continue;
            }
            work.under_way = true;
            work.paced_until = now + PACE;
            let seal = work.seals.iter().take(MAX_BATCH_PIECES).map(|(&piece, &(slots, _))| (piece, slots));
            let delete: Vec<PieceId> = work.deletable.iter().take(MAX_BATCH_PIECES).copied().collect();
            let is_referred_to = |piece| node.pieces.contains_key(piece) || building.contains(&(id, *piece));
            assert!(
                !delete.iter().any(is_referred_to),
                "a piece is deleted only once no layout or job has it"
            );
            let batch = SealDeleteBatch { seal: seal.collect(), delete };
            cx.send(id, NodeCommand::SealAndDelete(batch));
        }
    }

    /// The node has not answered a batch, which is sent again after a pause.
    pub fn retry_batch(&mut self, now: Instant, id: NodeId) {
        let work = self.frees_on_mut(id);
        (work.under_way, work.not_before) = (false, now + RETRY);
    }

    /// The node has carried out a batch, so its space is free.
    pub fn confirm_batch(&mut self, id: NodeId, batch: SealDeleteBatch) {
        let work = self.frees_on_mut(id);
        work.under_way = false;
        let mut bytes = 0;
        for (piece, _) in batch.seal {
            bytes += work.seals.remove(&piece).map_or(0, |(_, spare_bytes)| spare_bytes);
        }
        for piece in batch.delete {
            work.deletable.remove(&piece);
            // It is not there if the node has been lost meanwhile, and its deletions written off.
            bytes += work.deletes.remove(&piece).unwrap_or(0);
        }
        self.remove_pending_bytes(id, bytes);
    }

    fn add_pending_bytes(&mut self, id: NodeId, bytes: u64) {
        self.map.add_transient(id, bytes);
        self.frees_on_mut(id).bytes += bytes;
        self.pending_free_bytes += bytes;
        self.note_change(bytes);
    }

    fn remove_pending_bytes(&mut self, id: NodeId, bytes: u64) {
        self.map.remove_transient(id, bytes);
        self.frees_on_mut(id).bytes -= bytes;
        self.pending_free_bytes -= bytes;
        self.set_written_off(id, self.frees_on(id).written_off_bytes.saturating_sub(bytes));
        self.note_change(bytes);
    }
}
