//! Adding an extent to the table, and taking it out.
//!
//! An extent enters only through `put_extent` and leaves only through `take_extent`, and a change is one of each. That keeps
//! the space map, the nodes' lists of pieces, the volumes' totals and the queues in step with the table.

use weir_core::compat::Added;
use weir_core::{ExtentId, Piece};
use weir_format::runs::Rectangle;
use weir_wire::types::Extent;

use super::ControllerState;
use crate::extents::{anchor_of, is_open, is_output, piece_bytes};
use crate::membership::PieceFault;
use crate::records::Key;

impl ControllerState {
    pub(super) fn put_extent(&mut self, id: ExtentId, extent: Extent) {
        let has_own_key = extent.volume_key().is_none_or(|key| self.keys.of(id.volume) == Some(key));
        assert!(has_own_key && extent.lock().is_none(), "an encrypted extent has its creator's key");
        self.cx.put_extent(id, &extent);
        self.space.add_extent(&extent);
        self.nodes.add_pieces(id, &extent);
        self.volumes.add_extent(self.versions.keeper_of_anchor(anchor_of(id, &extent)), id, &extent);
        let is_output = is_output(&extent);
        self.extents.insert(id, extent);
        if is_output {
            return;
        }
        self.rewrites.consider_for_rewrite(
            &self.cx,
            &self.volumes,
            &self.versions,
            &self.extents,
            &self.space,
            id,
        );
        self.update_health(id);
    }

    /// Takes the first keys from an extent. That bears on no account, so a job on it goes on.
    pub(super) fn cut_down_extent(&mut self, id: ExtentId, rest: Added<11, Rectangle>) {
        self.cx.put_extent(id, self.extents.cut_down(id, rest));
    }

    /// Takes an extent out of every account, and abandons the job on it, if there is one.
    pub(super) fn take_extent(&mut self, id: ExtentId) -> Extent {
        self.abandon_job_on(id);
        self.with_repairs(|repairs, env| repairs.remove_pending_repair(env, id));
        self.repairs.wide.withdraw(id);
        self.rewrites.withdraw(&self.extents, id);
        self.policy_check.iter_mut().for_each(|check| check.note_change_of(id));
        let extent = self.extents.remove(id);
        self.space.remove_extent(&extent);
        self.nodes.remove_pieces(&extent);
        self.volumes.remove_extent(self.versions.keeper_of_anchor(anchor_of(id, &extent)), &extent);
        extent
    }

    /// Deletes an open extent that nothing refers to. Its last writer may yet create its pieces.
    pub(super) fn delete_unused_extent(&mut self, id: ExtentId) {
        for node in self.extents[&id].layout.nodes() {
            self.nodes.expect_orphan(self.cx.now, node);
        }
        self.delete_extent(id);
    }

    /// Deletes an extent, and later its pieces. The caller saves the volume, whose next number must stay above this
    /// extent's.
    pub(super) fn delete_extent(&mut self, id: ExtentId) {
        self.retire_extent(id).into_iter().for_each(|piece| self.space.allow_delete(piece));
    }

    /// Does the same, but returns the pieces, which stay until their deletion is allowed.
    pub(super) fn retire_extent(&mut self, id: ExtentId) -> Vec<Piece> {
        let extent = self.take_extent(id);
        self.cx.delete(Key::Extent(id));
        self.follow_losses(id, Some(&extent), None);
        self.scrubbing.forget_inconsistency(&mut self.cx, id);
        self.rewrites.refits.forget_summary_in(id);
        self.repairs.end_dispute(&mut self.cx, id);
        for &piece in extent.layout.pieces() {
            self.let_go_of(piece, piece_bytes(&extent));
        }
        if is_open(&extent) {
            self.recount_kept_pieces(&extent);
        }
        extent.layout.pieces().into()
    }

    /// Call this for a piece that its layout no longer names. It stays until its deletion is allowed.
    pub(super) fn let_go_of(&mut self, piece: Piece, bytes: u64) {
        let is_missing = self.nodes[piece.node].faults.get(&piece.id) == Some(&PieceFault::Missing);
        self.nodes.clear_fault(piece);
        self.scrubbing.forget_wrong_parity(&mut self.cx, piece.id);
        match self.space.must_keep(piece.id) && is_missing {
            _ if self.jobs.salvages.keeps(piece.id) => {}
            // Only an inventory can tell whether it takes any room.
            true => self.nodes.expect_orphan(self.cx.now, piece.node),
            false => self.space.add_pending_delete(&self.nodes, piece, bytes),
        }
    }
}
