//! Decides when an extent is [salvaged](weir_wire::types::lost_slots), and keeps the pieces of its former layouts.
//!
//! A salvage is a repair that replaces every piece. One is due when an ordinary repair has met a slot that it cannot read,
//! and again when a piece has returned that the last salvage had to do without, or the others are to be
//! [read again](super::rereading). It never goes without a node or a disk that is merely away.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use weir_core::compat::{Added, Gate};
use weir_core::{ExtentId, NodeId, Piece, PieceId, slot};
use weir_host::Instant;
use weir_wire::node::{Holding, JobError, Remnant, Salvage, Source};
use weir_wire::types::lost_slots::{Former, Losses, LostSlots};
use weir_wire::types::{Extent, NodeState};

use super::former_moves::LastCopying;
use super::rereading::Rereading;
use super::verification::Verifications;
use crate::context::Context;
use crate::extents::{is_open, slots};
use crate::membership::{Membership, PieceFault};

#[derive(Default)]
pub struct Salvages {
    /// The extents that await a salvage, each with the lost slots that the last attempt found.
    wanted: BTreeMap<ExtentId, Option<LostSlots>>,
    /// The extents with lost slots that are not known to be garbage.
    harmed: BTreeSet<ExtentId>,
    pub(super) former_pieces: FxHashMap<PieceId, FormerPiece>,
    /// The disks that are missing or have failed, and since when.
    lacked_disks: BTreeMap<LackedDisk, Instant>,
    /// Those of them that have been lacked for `rebuild_after`.
    overdue: BTreeSet<LackedDisk>,
    /// The nodes whose disks have been [given up](super::given_up), until the extents' records say so.
    pub(super) newly_given_up: BTreeSet<NodeId>,
    pub rereading: Rereading,
    pub verifications: Verifications,
}

/// A disk's node, and the identity in its label.
type LackedDisk = (NodeId, u64);

fn disks_lacked_by(nodes: &Membership, id: NodeId) -> impl Iterator<Item = LackedDisk> {
    nodes[id].disks.reports.iter().filter(|disk| disk.is_lacked()).map(move |disk| (id, disk.identity))
}

#[derive(Clone, Copy)]
pub(super) struct FormerPiece {
    node: NodeId,
    /// Whether its node had it when it was last asked. A new leader does not know.
    pub is_held: Option<bool>,
    pub last_copying: LastCopying,
}

pub fn formers_of(extent: &Extent) -> &[Former] {
    extent.losses.get().map_or(&[], |losses| &losses.formers)
}

/// Returns each piece that is kept of the extent's former layouts, with its size.
pub fn former_pieces(extent: &Extent) -> impl Iterator<Item = (Piece, u64)> {
    formers_of(extent).iter().flat_map(|Former { layout, slots, dropped, .. }| {
        let kept = layout.pieces().iter().filter(|piece| !dropped.contains(&piece.id));
        kept.map(|&piece| (piece, slot::piece_bytes(layout.scheme().piece_slots(*slots))))
    })
}

pub(super) fn absent_pieces(former: &Former) -> impl Iterator<Item = Piece> {
    former.layout.pieces().iter().copied().filter(|piece| former.absent.contains(&piece.id))
}

/// Returns the nodes that may yet bring a piece of a former layout back.
pub fn awaited_nodes(nodes: &Membership, former: &Former) -> impl Iterator<Item = NodeId> {
    absent_pieces(former).map(|piece| piece.node).filter(|&node| !nodes[node].record.forgotten)
}

/// Returns the pieces of a former stripe that have been read. One that returns gives no lost slot without them.
pub fn partners_of_absent(former: &Former) -> impl Iterator<Item = Piece> {
    read_pieces(former).filter(|_| former.layout.scheme().data_pieces() > 1)
}

pub fn read_pieces(former: &Former) -> impl Iterator<Item = Piece> {
    let was_read = |piece: &Piece| !former.absent.contains(&piece.id) && !former.dropped.contains(&piece.id);
    former.layout.pieces().iter().copied().filter(was_read)
}

pub fn is_being_drained(nodes: &Membership, piece: Piece) -> bool {
    nodes[piece.node].record.draining || nodes[piece.node].disks.evacuating.contains(&piece.id)
}

impl Salvages {
    pub fn harmed(&self) -> &BTreeSet<ExtentId> {
        &self.harmed
    }

    /// This adds the extents that may have slots without signatures, although no loss is on record.
    pub fn harmed_or_in_doubt(&self) -> BTreeSet<ExtentId> {
        self.harmed.iter().copied().chain(self.verifications.in_doubt()).collect()
    }

    pub fn keeps(&self, piece: PieceId) -> bool {
        self.former_pieces.contains_key(&piece)
    }

    /// Returns what is left of an extent's former layouts. Nothing else drops a piece that has been read, while its slots are
    /// needed. Such a piece goes only after a last reading, or at an operator's word on its node.
    pub fn let_go(
        &mut self,
        cx: &Context,
        nodes: &Membership,
        id: ExtentId,
        mut all: Vec<Former>,
    ) -> Vec<Former> {
        let kept = Vec::from_iter(all.iter().filter_map(|former| self.worth_keeping(nodes, former)));
        if kept == all || all.iter().flat_map(read_pieces).any(|piece| self.is_merely_away(nodes, piece)) {
            self.rereading.hold_on(id);
            return all;
        }
        let is_going = |piece: &Piece| kept.iter().flat_map(read_pieces).all(|other| other != *piece);
        let going = all.iter().flat_map(read_pieces).filter(is_going).filter(|&it| self.can_read(nodes, it));
        let going = Vec::from_iter(going);
        let needs_no_reading = going.is_empty();
        if (self.rereading.ask_to_let_go(cx, id, going) || needs_no_reading)
            && self.verifications.has_passed(id)
        {
            self.rereading.hold_on(id);
            return kept;
        }
        for piece in self.rereading.overdue(id).iter().filter(|it| self.newly_given_up.contains(&it.node)) {
            let former = all.iter_mut().find(|former| former.layout.pieces().contains(piece));
            former.expect("it is a piece of one of them").dropped.push(piece.id);
        }
        all
    }

    /// Returns what is still to be kept of a former layout. A drain does not wait for a copy that has been read.
    fn worth_keeping(&self, nodes: &Membership, former: &Former) -> Option<Former> {
        let is_in_vain = self.is_waited_for_in_vain(nodes, former);
        let is_hoped_for = !is_in_vain && awaited_nodes(nodes, former).next().is_some();
        if !is_hoped_for && self.out_of_reach(nodes, former).next().is_none() {
            return None;
        }
        let is_needless = |piece: &Piece| is_in_vain || partners_of_absent(former).all(|it| it != *piece);
        let drained = read_pieces(former).filter(|&piece| is_being_drained(nodes, piece));
        let mut kept = former.clone();
        kept.dropped.extend(drained.filter(is_needless).map(|piece| piece.id));
        let mut kept = self.without_needless_damage(nodes, kept);
        kept.dropped.retain(|&id| self.out_of_reach(nodes, former).all(|piece| piece.id != id));
        Some(kept)
    }

    /// Returns the pieces that have been read, and that cannot be read again until a node or a disk returns.
    pub fn out_of_reach(&self, nodes: &Membership, former: &Former) -> impl Iterator<Item = Piece> {
        read_pieces(former).filter(move |&piece| {
            !(self.can_read(nodes, piece)
                || nodes[piece.node].record.forgotten
                || self.is_on_no_disk(nodes, piece))
        })
    }

    fn is_merely_away(&self, nodes: &Membership, former: Piece) -> bool {
        let node = &nodes[former.node];
        let is_gone = node.state == NodeState::Lost
            || node.record.forgotten
            || node.is_up() && disks_lacked_by(nodes, former.node).all(|disk| self.overdue.contains(&disk));
        !self.can_read(nodes, former) && !is_gone
    }

    pub fn watch_disks(&mut self, cx: &Context, nodes: &Membership) {
        let since = |disk| self.lacked_disks.get(&disk).copied().unwrap_or(cx.now);
        let lacked = nodes.iter().flat_map(|(id, _)| disks_lacked_by(nodes, id));
        self.lacked_disks = lacked.map(|disk| (disk, since(disk))).collect();
        let overdue =
            self.lacked_disks.iter().filter(|&(_, &since)| cx.now - since >= cx.config.rebuild_after);
        self.overdue = overdue.map(|(&disk, _)| disk).collect();
    }

    /// Whether the piece is missing, and not just on a disk that may be late. Any disk that its node lacks may have it.
    pub(super) fn has_vanished(&self, nodes: &Membership, piece: Piece) -> bool {
        let node = &nodes[piece.node];
        node.faults.get(&piece.id) == Some(&PieceFault::Missing)
            && disks_lacked_by(nodes, piece.node).all(|disk| self.overdue.contains(&disk))
    }

    /// Follows a change of an extent's record. There is no `old` one when a term begins, and no `new` one after a deletion.
    pub fn note_record(&mut self, id: ExtentId, old: Option<&Extent>, new: Option<&Extent>) {
        self.wanted.remove(&id);
        self.verifications.note_record(id, old, new);
        match new.and_then(|extent| extent.losses.get()) {
            Some(losses) if !losses.are_garbage => self.harmed.insert(id),
            _ => self.harmed.remove(&id),
        };
        let mut known = BTreeMap::new();
        for (piece, _) in old.into_iter().flat_map(former_pieces) {
            known.extend(self.former_pieces.remove_entry(&piece.id));
        }
        let Some(new) = new.filter(|new| !formers_of(new).is_empty()) else {
            return self.rereading.forget(id);
        };
        if old.is_some_and(|old| formers_of(old).len() < formers_of(new).len()) {
            self.rereading.forget(id);
        }
        for (Piece { id, node }, _) in former_pieces(new) {
            let was_read = old.map(|_| formers_of(new).iter().all(|former| !former.absent.contains(&id)));
            let unknown = FormerPiece { node, is_held: was_read, last_copying: LastCopying::None };
            self.former_pieces.insert(id, known.get(&id).copied().unwrap_or(unknown));
        }
    }

    /// Takes the pieces of former layouts out of a node's inventory, since they are no orphans.
    pub fn sift_inventory(&mut self, node: NodeId, held: &mut Vec<Holding>) {
        if self.former_pieces.is_empty() {
            return;
        }
        let found = held.extract_if(.., |holding| self.keeps(holding.piece));
        let found = BTreeSet::from_iter(found.filter(|holding| holding.slots > 0).map(|it| it.piece));
        for (id, piece) in self.former_pieces.iter_mut().filter(|(_, piece)| piece.node == node) {
            piece.is_held = Some(found.contains(id));
        }
    }

    pub fn note_failure(&mut self, id: ExtentId, error: Option<&JobError>) {
        match error {
            Some(JobError::Unreadable { .. }) => _ = self.wanted.entry(id).or_default(),
            Some(JobError::Lost(_, found)) => _ = self.wanted.insert(id, Some(found.clone())),
            _ => {}
        }
    }

    /// Whether a piece can be read that the extent's last salvage had to do without.
    pub fn has_returned_piece(&self, nodes: &Membership, extent: &Extent) -> bool {
        formers_of(extent).iter().flat_map(absent_pieces).any(|piece| self.can_read(nodes, piece))
    }

    pub fn can_read(&self, nodes: &Membership, former: Piece) -> bool {
        nodes[former.node].is_up()
            && self.former_pieces.get(&former.id).is_some_and(|piece| piece.is_held == Some(true))
    }

    /// If a salvage of the extent is due, returns the pieces that it must do without.
    pub(super) fn due(&self, nodes: &Membership, id: ExtentId, extent: &Extent) -> Option<Vec<PieceId>> {
        let pieces = extent.layout.pieces();
        let is_absent = |piece: &&Piece| {
            nodes[piece.node].state == NodeState::Lost
                || nodes[piece.node].faults.get(&piece.id) == Some(&PieceFault::Wrong)
                || self.has_vanished(nodes, **piece)
        };
        let needed = extent.layout.scheme().data_pieces();
        let is_beyond_repair = self.wanted.contains_key(&id) && nodes.good_pieces(extent) < needed;
        let is_reread = self.rereading.is_due(id) && nodes.good_pieces(extent) == pieces.len();
        if is_open(extent) || !(is_beyond_repair || is_reread || self.has_returned_piece(nodes, extent)) {
            return None;
        }
        let (absent, present): (Vec<&Piece>, Vec<_>) = pieces.iter().partition(is_absent);
        // A salvage that lacked targets has left a layout with fewer pieces than the former one, which may outlast it.
        let is_enough = |former: &Former| {
            let readable = former.layout.pieces().iter().filter(|&&piece| self.can_read(nodes, piece));
            readable.count() >= former.layout.scheme().data_pieces()
        };
        let is_possible = (present.len() >= needed || formers_of(extent).iter().any(is_enough))
            && present.iter().all(|piece| nodes[piece.node].is_up());
        is_possible.then(|| absent.iter().map(|piece| piece.id).collect())
    }

    /// Returns the orders for a salvage that is [due](Self::due), and the losses to record if it succeeds.
    pub(super) fn plan(
        &self,
        nodes: &Membership,
        (id, extent): (ExtentId, &Extent),
        present: &Source,
    ) -> Option<(Salvage, Added<10, Box<Losses>>)> {
        let (gate, absent) = (Gate::ALWAYS, self.due(nodes, id, extent)?);
        let Losses { slots: lost_before, mut formers, .. } =
            extent.losses.get().map_or_else(Losses::default, |losses| (**losses).clone());
        let lost = self.wanted.get(&id).cloned().flatten().unwrap_or_else(|| lost_before.clone());
        let sources = formers.iter_mut().map(|former| self.offer(nodes, former, present)).collect();
        if !lost_before.covers(&lost) {
            let is_wrong = |id: &PieceId| {
                extent.layout.nodes().any(|node| nodes[node].faults.get(id) == Some(&PieceFault::Wrong))
            };
            let (dropped, absent) = absent.iter().copied().partition(is_wrong);
            let (layout, squeezed_from) = (extent.layout.clone(), extent.squeezed_from);
            formers.push(Former { layout, slots: slots(extent), squeezed_from, absent, dropped });
        }
        let losses = match lost.runs() {
            // The loss of a signed slot lasts until a gateway has verified what came back.
            [] if extent.key.get().is_none() || formers.is_empty() => Added::default(),
            _ => Added::new(gate, Box::new(Losses { slots: lost.clone(), formers, are_garbage: false })),
        };
        let present = Remnant { squeezed_from: extent.squeezed_from, absent };
        let doubted = self.verifications.unsigned(id);
        Some((Salvage { gate, lost, present, formers: sources, doubted }, losses))
    }

    /// Says where to read a former layout. If a piece of it has returned, notes in it which cannot be read now.
    fn offer(&self, nodes: &Membership, former: &mut Former, present: &Source) -> (Source, Remnant) {
        let address_of = |piece: Piece| {
            self.can_read(nodes, piece).then(|| nodes[piece.node].record.profile.address.clone())
        };
        let names = former.layout.nodes().map(|node| nodes[node].name().into());
        let source = Source {
            scheme: former.layout.scheme(),
            slots: former.slots,
            pieces: former.layout.pieces().iter().map(|&piece| (piece.id, address_of(piece))).collect(),
            nodes: present.nodes.clone().map(|_| names.collect()),
            relays: present.relays.clone(),
        };
        let absent = source.pieces.iter().filter(|(_, address)| address.is_none()).map(|&(id, _)| id);
        let remnant = Remnant { squeezed_from: former.squeezed_from, absent: absent.collect() };
        if absent_pieces(former).any(|piece| self.can_read(nodes, piece)) {
            former.set_absent(&remnant.absent);
        }
        (source, remnant)
    }
}
