//! Keeps new data off nodes whose blank disks may only stand in for their own.
//!
//! A node whose file systems are not mounted yet starts on blank files, which the mounts will hide. One such node is
//! like one that fails. But if so many come back blank that data is lost with their former disks, a mistake is the
//! likelier cause, and all copies of a new write could be hidden at once. Those nodes are then **in doubt**.
//!
//! So are nodes that held next to nothing, if more of them come back blank from one outage than a policy survives.
//! And so is even one node whose new files lie on other mounts than its former ones did, or that waits for [trust](super::trust).

use rustc_hash::FxHashSet;
use weir_core::compat::Added;
use weir_core::{DiskId, NodeId, Piece, PieceId};
use weir_host::Instant;
use weir_wire::control::Extent;
use weir_wire::disk::{DiskReport, Disks, Mount};
use weir_wire::node::Holding;
use weir_wire::{AdminError, refusal};

use super::witnesses::count_domains;
use super::{Membership, Node};
use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::Volumes;
use crate::records::{KnownMounts, NodeRecord};

/// What a node lacks since it last came back on other disks.
#[derive(Default)]
pub struct DiskSwap {
    /// This is as in the node's record, which lacks it until version 9 is switched on.
    up_to: Option<PieceId>,
    /// The pieces up to that one which the last inventory showed.
    held: FxHashSet<PieceId>,
    /// This too is as in the record.
    left_disks: Option<DiskId>,
    /// When it left those, if that was in this term.
    returned_at: Instant,
    /// This too is as in the record.
    drained_disks: Option<DiskId>,
    is_one_of_many: bool,
    pub is_in_doubt: bool,
}

impl DiskSwap {
    pub(super) fn of(record: &NodeRecord) -> Self {
        let left_disks = record.left_disks.get().copied().flatten();
        let drained_disks = record.drained_disks.get().copied();
        Self {
            up_to: record.swapped_up_to.get().copied().flatten(),
            left_disks,
            drained_disks,
            ..Self::default()
        }
    }

    fn lacks(&self, piece: PieceId) -> bool {
        Some(piece) <= self.up_to && !self.held.contains(&piece)
    }
}

impl Node {
    /// Disks that it has had before are no better, since they may be the blank files of an earlier start. A node that
    /// was forgotten is expected to be empty.
    pub(super) fn note_swap(&mut self) {
        self.swap.up_to = self.pieces.keys().max().copied().filter(|_| !self.record.forgotten);
        self.swap.held = FxHashSet::default();
        self.record.swapped_up_to = Added::always(self.swap.up_to);
    }

    /// New disks in a node that was retired are how that node is put back to work. But they may only stand in for its
    /// own, on which it is drained again. Call this before the record or its trust knows of the new disks.
    pub(super) fn review_drain(&mut self, new_disks: DiskId) {
        let has_had_them = self.record.former_disks.get().is_some_and(|former| former.contains(&new_disks));
        if self.record.forgotten {
            self.record.draining &= !self.pieces.is_empty();
            self.forget_drained_disks();
        } else if self.swap.drained_disks == Some(new_disks) {
            self.record.draining = true;
            self.forget_drained_disks();
        } else if self.record.draining && !self.trust.awaits(new_disks) {
            let awaited = self.swap.drained_disks.filter(|&disks| self.trust.awaits(disks));
            let drained = *self.swap.drained_disks.insert(awaited.unwrap_or(self.record.disk));
            self.record.drained_disks = Added::always(drained);
            self.record.draining = has_had_them || !self.pieces.is_empty();
        }
    }

    /// Returns whether there were any.
    pub(super) fn forget_drained_disks(&mut self) -> bool {
        self.record.drained_disks = Added::default();
        self.swap.drained_disks.take().is_some()
    }

    fn forget_swap(&mut self) {
        (self.swap.up_to, self.swap.held, self.record.swapped_up_to) = Default::default();
    }

    fn forget_blank_return(&mut self) {
        (self.swap.left_disks, self.record.left_disks) = Default::default();
    }

    /// Whether it is on other disks, and has not shown that they are mounted as its former ones were.
    pub fn is_off_its_mounts(&self) -> bool {
        self.record
            .mounts
            .get()
            .is_some_and(|known| known.disks != self.record.disk && !known.by_path.is_empty())
    }

    /// Whether it reports blank files, and each lies on the mount that is on record for its path.
    pub fn has_blank_files_in_place(&self, disks: &Disks) -> bool {
        let (Some(known), Some(reported)) = (self.record.mounts.get(), disks.mounts.get()) else {
            return false;
        };
        let is_in_place =
            |(path, mount): (_, &Mount)| known.by_path.get(path).is_some_and(|it| it.place == mount.place);
        !reported.of_blank_files.is_empty() && reported.of_blank_files.iter().all(is_in_place)
    }

    fn looks_blank(&self) -> bool {
        let is_blank = |disk: &DiskReport| disk.has_stand_in() && !self.has_disk_in_service_at(&disk.path);
        let has_blank_disk = self.disks.stand_in_is_due.is_some() && self.disks.reports.iter().any(is_blank);
        (self.swap.left_disks.is_some() || has_blank_disk) && !self.record.forgotten
    }
}

impl Membership {
    /// An operator has said that no mount will hide the node's present disks. No other command may imply that, since
    /// routine ones are given without a look at the disks.
    pub fn give_up_former_disks(&mut self, cx: &mut Context, name: &str) -> Result<(), AdminError> {
        let id = self.named(name)?;
        let node = self.node_mut(id);
        if let Some(path) = node.disks.astray.first() {
            return Err(refusal!(DiskRefused, "{path} no longer leads to the disk that {name} has in service there: bring its mount or link back, \
                 or give `weir disk add {name} {path}` first"
            ).disk(name, path));
        }
        if node.is_off_its_mounts() || node.trust.is_asked_for() {
            node.record.mounts = Added::default();
        }
        node.end_trust();
        node.forget_swap();
        node.forget_drained_disks();
        node.forget_blank_return();
        self.save_node(cx, id);
        Ok(())
    }

    /// Notes that a node has come back on `disks`, which are not those in its record. New disks are expected of one that a
    /// working cell has done without, and its own disks of one that had to ask for trust.
    pub(super) fn note_blank_return(&mut self, now: Instant, id: NodeId, disks: DiskId) {
        let node = &self[id];
        let is_expected = node.record.forgotten
            || node.trust.awaits(disks)
            || node.is_leaving() && node.pieces.is_empty() && self.are_most_nodes_sound(now);
        let node = self.node_mut(id);
        let left = node.swap.left_disks.unwrap_or(node.record.disk);
        (node.swap.left_disks, node.swap.returned_at) =
            ((left != disks && !is_expected).then_some(left), now);
        node.record.left_disks = Added::always(node.swap.left_disks);
    }

    /// Records the mounts of a node's files, unless they are new files that lie elsewhere than the former ones. Returns
    /// whether the doubts must be reviewed.
    pub fn note_mounts(&mut self, cx: &mut Context, id: NodeId, disks: &Disks) -> bool {
        let Some(mounts) = disks.mounts.get() else { return false };
        let node = self.node_mut(id);
        let was_off = node.is_off_its_mounts();
        let mut by_path = node.record.mounts.get().map(|known| known.by_path.clone()).unwrap_or_default();
        let has_moved =
            |(path, mount): (_, &Mount)| by_path.get(path).is_some_and(|known| known.place != mount.place);
        if node.trust.is_asked_for() || was_off && mounts.of_members.iter().any(has_moved) {
            return false;
        }
        let is_absent =
            |path: &String| disks.each.iter().any(|disk| disk.path == *path && disk.state.is_lost());
        by_path.retain(|path, _| is_absent(path));
        by_path.extend(mounts.of_members.clone());
        let mut identities =
            node.record.mounts.get().map(|known| known.identities.clone()).unwrap_or_default();
        let in_service = disks.each.iter().filter(|disk| !disk.state.is_lost());
        identities.extend(in_service.map(|disk| (disk.path.clone(), disk.identity)));
        identities.retain(|path, _| by_path.contains_key(path));
        let NodeRecord { disk, incarnation, .. } = node.record;
        let known = Added::always(KnownMounts { disks: disk, by_path, identities, incarnation });
        if node.record.mounts != known {
            node.record.mounts = known;
            self.save_node(cx, id);
        }
        was_off
    }

    /// Whether the nodes that have just come back blank, in whole or in part, could hold every copy of a write.
    pub(super) fn are_too_many_blank(&self, volumes: &Volumes) -> bool {
        let domains = count_domains(self.all.iter().filter(|node| node.looks_blank()));
        domains >= 2 && domains >= volumes.copies_in_use().min().unwrap_or(2).into()
    }

    /// A node's return is forgotten once the outage is over, and has left few nodes blank. Returns whether the doubts
    /// must be reviewed.
    pub fn review_blank_returns(&mut self, cx: &mut Context, volumes: &Volumes) -> bool {
        let (are_many, mut has_changed) = (self.are_too_many_blank(volumes), false);
        for id in self.ids() {
            let swap = &self[id].swap;
            let is_accounted_for = |other: &Node| {
                other.record.lost || other.is_overdue || other.heard && other.last_heard >= swap.returned_at
            };
            if swap.left_disks.is_some()
                && !are_many
                && self.all.iter().all(is_accounted_for)
                && self.are_most_nodes_sound(cx.now)
            {
                self.node_mut(id).forget_blank_return();
                self.save_node(cx, id);
            }
            let swap = &mut self.node_mut(id).swap;
            let is_one_of_many = are_many && swap.left_disks.is_some();
            has_changed |= std::mem::replace(&mut swap.is_one_of_many, is_one_of_many) != is_one_of_many;
        }
        has_changed
    }

    fn are_most_nodes_sound(&self, now: Instant) -> bool {
        let members = || self.all.iter().filter(|node| !node.record.forgotten);
        2 * members().filter(|node| node.answers(now) && !node.swap.is_one_of_many).count()
            > members().count()
    }

    /// Notes which of its old pieces a node has. If that is all of them, they are its own disks.
    pub fn check_swap(&mut self, cx: &mut Context, id: NodeId, held: &[Holding]) {
        let node = self.node_mut(id);
        let Some(newest) = node.swap.up_to else { return };
        node.swap.held = held.iter().map(|held| held.piece).filter(|&piece| piece <= newest).collect();
        if !node.swap.held.is_empty() && !node.pieces.keys().any(|&piece| node.swap.lacks(piece)) {
            node.forget_swap();
            self.save_node(cx, id);
        }
    }

    /// Decides whether a node is in doubt, and returns whether that has changed.
    pub fn review_doubt(&mut self, extents: &Extents, id: NodeId) -> bool {
        let is_lost = |extent: &Extent| {
            let is_left = |piece: &&Piece| !self[piece.node].swap.lacks(piece.id);
            extent.layout.pieces().iter().filter(is_left).count() < extent.layout.scheme().data_pieces()
        };
        let Node { swap, pieces, .. } = &self[id];
        let is_in_doubt = swap.is_one_of_many
            || self[id].is_off_its_mounts()
            || self[id].trust.is_asked_for()
            || swap.up_to.is_some()
                && pieces.iter().any(|(&piece, extent)| swap.lacks(piece) && is_lost(&extents[extent]));
        std::mem::replace(&mut self.node_mut(id).swap.is_in_doubt, is_in_doubt) != is_in_doubt
    }
}
