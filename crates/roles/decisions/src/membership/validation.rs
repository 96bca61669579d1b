//! When a new term has heard enough nodes to trust its store. The rest is about a cell that has no recorders yet.
//!
//! A store that was rolled back is exposed only by a node that knows better. The last command is known to a quorum of
//! [witnesses](super::witnesses), and the last extent only to the nodes that took its copies. So the store is
//! **validated** once the witnesses that are unheard lie in too few failure domains to be either. No time limit ends
//! the wait. Until then the term gives out nothing, not even a metadata version that anybody would keep, so that the
//! right store can take its place at any moment.
//!
//! A node that has restarted may have gone back with the store. In a large cell so many save each extent that this does
//! not matter. A small one waits for more nodes after a blackout.
//!
//! The first nodes to call may be those that remember least, so a term changes no disk until all have called.

use weir_core::DiskId;
use weir_host::Instant;
use weir_wire::control::Heartbeat;
use weir_wire::types::disk::Tier;

use super::witnesses::{Seat, count_domains, savers_among};
use super::{Membership, Node};
use crate::cell_info::CellInfo;
use crate::context::{Context, SaveTicket};
use crate::records::Standing;

impl Node {
    pub fn has_acknowledged_term(&self) -> bool {
        self.ack.is_current
    }

    /// Whether it has come back without the disks that may have known more than the store.
    pub fn has_returned_empty(&self) -> bool {
        matches!(self.seat.standing, Standing::Emptied(_))
    }

    /// Whether flash is all that it has come back without.
    pub fn has_returned_without_flash(&self) -> bool {
        self.seat.standing == Standing::Emptied(self.record.disk)
    }

    fn may_have_gone_back(&self) -> bool {
        self.seat.standing == Standing::Restarted
    }

    fn is_unheard(&self) -> bool {
        self.is_awaited
            && !self.record.forgotten
            && (!self.has_acknowledged_term() || self.has_returned_empty())
    }

    /// Notes what its disks mean for its word on the store. Call this before its record is brought up to date.
    pub(super) fn note_disks(&mut self, beat: &Heartbeat) {
        if beat.incarnation != self.record.incarnation
            && self.is_unheard()
            && self.seat.standing == Standing::Witness
        {
            self.seat.standing = Standing::Restarted;
        }
        if beat.disk != self.record.disk {
            self.note_other_disks(beat.disk);
        }
        self.note_flash(beat);
    }

    fn note_other_disks(&mut self, disk: DiskId) {
        match self.seat.standing {
            _ if self.record.forgotten => {
                (self.seat, self.is_awaited) = (Seat::new(Standing::Excused), false)
            }
            Standing::Emptied(former) if former == disk => {
                (self.seat.standing, self.ack.is_current) = (Standing::Restarted, false)
            }
            Standing::Witness | Standing::Restarted if self.is_unheard() => {
                self.seat.standing = Standing::Emptied(self.record.disk)
            }
            _ => {}
        }
    }

    /// Notes that it has restarted without flash that its record names, or has ceased to miss any. A node saves versions
    /// in its journal, and its spindles get them only later.
    fn note_flash(&mut self, beat: &Heartbeat) {
        let misses_flash =
            beat.disks.each.iter().any(|disk| disk.tier == Tier::Flash && disk.state.is_lost());
        let has_restarted_with_less = beat.incarnation != self.record.incarnation
            && beat.profile.flash_bytes < self.record.profile.flash_bytes;
        match self.seat.standing {
            Standing::Witness | Standing::Restarted
                if misses_flash && has_restarted_with_less && self.is_unheard() =>
            {
                self.seat.standing = Standing::Emptied(beat.disk)
            }
            Standing::Emptied(disk) if disk == beat.disk && !misses_flash => {
                (self.seat.standing, self.ack.is_current) = (Standing::Restarted, false)
            }
            _ => {}
        }
    }

    fn stop_awaiting(&mut self) {
        self.is_awaited = false;
        if self.has_returned_empty() || self.may_have_gone_back() {
            self.seat.standing = Standing::Witness;
        }
    }
}

impl Membership {
    /// Whether the term may give anything out.
    pub fn is_store_validated(&self, now: Instant, cell: &CellInfo) -> bool {
        self.validated_with.is_some() && cell.stale_store(now).is_none()
    }

    /// Whether the term has ever given anything out.
    pub fn has_validated_store(&self) -> bool {
        self.was_validated
    }

    /// Whether nodes and gateways may keep this term's versions. Once they hold one, later ones do no more harm, and
    /// leases need them after each outage of the store.
    pub fn may_spread_versions(&self, now: Instant, cell: &CellInfo) -> bool {
        self.was_validated && self.recording.has_version_to_show() && cell.stale_store(now).is_none()
    }

    /// Whether the witnesses would expose a store that lacked this term, with the changes of witnesses that it found.
    pub fn is_term_saved(&self) -> bool {
        self.validated_with.is_some_and(|ticket| self.is_saved(ticket))
    }

    pub fn has_heard_any_node(&self) -> bool {
        self.has_recorders() || self.all.iter().any(Node::has_acknowledged_term)
    }

    /// Returns the nodes that may know more than the store.
    pub fn unheard_nodes(&self) -> impl Iterator<Item = &Node> {
        self.all.iter().filter(|node| node.is_unheard())
    }

    /// Whether a rollback would have been exposed by now, if it lost writes that had this many copies.
    ///
    /// Any node can expose a longer rollback, but its disks may have gone back too. So at least one node must have been
    /// heard, and more than those that are silent and not yet suspect.
    pub fn has_heard_enough_nodes(&self, copies: u8) -> bool {
        if self.has_recorders() {
            return self.validated_with.is_some();
        }
        let heard = self.iter().filter(|(_, node)| node.has_acknowledged_term()).count();
        let awaited = self.iter().filter(|(_, node)| !node.has_acknowledged_term() && node.is_up()).count();
        self.validated_with.is_some() && heard > awaited && !self.may_hide_writes(copies)
    }

    /// Whether all that knew of a write with this many copies could be unheard, or be silent but for one failure domain
    /// that has gone back. A takeover waits for as much at the end of a log.
    fn may_hide_writes(&self, copies: u8) -> bool {
        let is_silent = |node: &Node| node.is_unheard() && !node.has_returned_empty();
        let hides_among = |counts: &dyn Fn(&Node) -> bool| {
            let counted = || self.all.iter().filter(|node| node.is_witness() && counts(node));
            let silent = count_domains(counted().filter(|node| is_silent(node)));
            let doubtful =
                count_domains(counted().filter(|node| is_silent(node) || node.may_have_gone_back()));
            doubtful.min(silent + 1) >= savers_among(count_domains(counted()), copies).max(copies.into())
        };
        count_domains(self.unheard_nodes()) >= copies.into()
            || hides_among(&Node::is_in_service)
            // The store may have lost that a silent node came back into service. Writes count a lost one until its loss
            // is saved, and then it is excused.
            || hides_among(&|node| node.is_in_service() || is_silent(node) || node.record.lost)
    }

    /// Call this when a node has been heard or forgotten, or has become suspect.
    pub fn review_validation(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        copies_in_use: impl Iterator<Item = u8>,
    ) {
        let is_over = self.validated_with.is_some() && (self.has_recorders() || !self.awaits_witnesses());
        if is_over || cell.stale_store(cx.now).is_some() {
            return;
        }
        let suffices = match self.has_recorders() {
            true => self.recording.is_validated(),
            false => self.review_witnesses(cx, copies_in_use),
        };
        if self.validated_with.is_none() && suffices {
            (self.validated_with, self.was_validated) = (Some(SaveTicket::default()), true);
            self.validated_with = Some(self.ask_to_save(cx, cell));
            cx.wake();
        }
    }

    pub fn awaits_witnesses(&self) -> bool {
        self.all.iter().any(|node| node.is_awaited)
    }

    /// Returns whether the witnesses that have been heard suffice for any volumes.
    fn review_witnesses(&mut self, cx: &mut Context, copies_in_use: impl Iterator<Item = u8>) -> bool {
        let (unheard, quorum) = (count_domains(self.unheard_nodes()), self.witness_quorum());
        let (served, waiting): (Vec<u8>, Vec<u8>) =
            copies_in_use.partition(|&copies| !self.may_hide_writes(copies));
        let suffices_for_all = unheard == 0 || unheard < quorum && waiting.is_empty();
        // Volumes with 3 copies must outlive two nodes. But those get the time to call that any node gets.
        let suffices_for_some = unheard < quorum
            && !served.is_empty()
            && self.unheard_nodes().all(|node| node.has_acknowledged_term() || !node.is_up());
        if suffices_for_all {
            self.all.iter_mut().for_each(Node::stop_awaiting);
            cx.wake();
        }
        suffices_for_all || suffices_for_some
    }

    /// Waits for the recorders or witnesses again, as a new term does.
    pub fn await_validation(&mut self) {
        self.validated_with = None;
        self.recording.ask_again();
        if self.has_recorders() {
            return;
        }
        for node in &mut self.all {
            node.is_awaited = node.seat.standing != Standing::Excused || node.is_witness();
        }
    }

    /// Whether nodes may be told to seal, build or delete pieces.
    pub fn may_change_disks(&mut self, now: Instant, cell: &CellInfo) -> bool {
        self.all_have_called =
            self.all_have_called || self.iter().all(|(_, node)| node.heard || !node.is_up());
        self.all_have_called && self.is_store_validated(now, cell)
    }
}
