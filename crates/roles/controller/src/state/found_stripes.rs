//! After a restore, finds the stripes that have replaced the pieces which the backup names.
//!
//! Each piece of a stripe is told its provenance once the switch to it is durable. So a stripe that names a piece of an
//! extent has exactly that extent's slots. Its pieces are kept for as long as the extent may need them, which ends
//! once all disks together have too few of them. Only an operator can say which those are, since the nodes that joined
//! after the backup are unknown until they call.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rustc_hash::FxHashMap;
use weir_core::compat::Gate;
use weir_core::{Epoch, ExtentId, Layout, NodeId, Piece, PieceId, Scheme, VolumeId};
use weir_wire::control::{Extent, ExtentState, Origin, Refusal, Release};
use weir_wire::node::{Holding, ListProvenances, Provenance};

use super::ControllerState;
use crate::extents::{is_open, piece_bytes, slots};
use crate::membership::{Node, PieceFault};

const PIECES_PER_QUESTION: usize = 16_384;
const EXTENTS_PER_TICK: usize = 512;
/// A node that has restarted is given this long for its inventory, so that its pieces need not be rebuilt.
const INVENTORY_AWAITED_FOR: Duration = Duration::from_secs(10);

pub type Provenances = FxHashMap<PieceId, Provenance>;

/// A new term learns all of this from the inventories.
#[derive(Default)]
pub struct FoundStripes {
    pieces: BTreeMap<ExtentId, Vec<(Piece, Provenance)>>,
    /// The extents that have not been looked at since the last inventory of a node with one of their pieces.
    due: BTreeSet<ExtentId>,
    /// The pieces that each node keeps, whole or not, each with its stripe's first identifier and data pieces.
    kept: BTreeMap<NodeId, BTreeMap<PieceId, (PieceId, usize)>>,
    /// Whether an operator has said in this term that no unknown node will call. A later term keeps every piece again.
    knows_all_nodes: bool,
    /// The nodes whose last inventory came after that, and was of all their disks.
    searched: BTreeSet<NodeId>,
}

/// A stripe of which enough pieces are at hand.
struct Found {
    /// That of its first piece.
    provenance: Provenance,
    first: PieceId,
    nodes: Vec<Option<NodeId>>,
}

impl ControllerState {
    /// Call this when a rewrite has given an extent new pieces with the same slots.
    pub(super) fn send_provenances(&mut self, old: &Extent, new: &Extent) {
        let source = old.layout.pieces().iter().map(|piece| piece.id).min().expect("a layout has pieces");
        if let Scheme::Stripe(stripe) = new.layout.scheme() {
            for (index, &piece) in (0..).zip(new.layout.pieces()) {
                self.space.send_provenance(piece, Provenance { source, slots: slots(new), stripe, index });
            }
        }
    }

    /// Returns what a node must be asked about the pieces in its inventory that no layout names.
    pub fn questions_about(&self, id: NodeId, held: &[Holding]) -> Vec<ListProvenances> {
        if !self.cell.has_been_restored() {
            return Vec::new();
        }
        let pieces = held.iter().map(|holding| holding.piece);
        let unnamed = Vec::from_iter(pieces.filter(|piece| !self.nodes[id].pieces.contains_key(piece)));
        let question = |pieces: &[PieceId]| ListProvenances { gate: Gate::ALWAYS, pieces: pieces.into() };
        unnamed.chunks(PIECES_PER_QUESTION).map(question).collect()
    }

    /// Returns the pieces in a node's inventory that an extent may need, although no layout names them.
    pub(super) fn note_found_pieces(
        &mut self,
        node: NodeId,
        held: &[Holding],
        provenances: &Provenances,
    ) -> BTreeSet<PieceId> {
        self.found_stripes.pieces.retain(|_, pieces| {
            pieces.retain(|(piece, _)| piece.node != node);
            !pieces.is_empty()
        });
        let mut kept = BTreeMap::new();
        for holding in held {
            let Some(&provenance) = provenances.get(&holding.piece) else { continue };
            let piece = Piece { id: holding.piece, node };
            let Some(id) = self.extent_made_into(provenance) else { continue };
            let extent = &self.extents[&id];
            let is_whole = !is_open(extent) && self.checked_pieces(extent) == extent.layout.pieces().len();
            if is_whole || self.space.is_being_deleted(piece) || self.nodes.holder_of(piece.id).is_some() {
                continue;
            }
            kept.insert(
                piece.id,
                (PieceId(piece.id.0.saturating_sub(provenance.index.into())), provenance.stripe.data()),
            );
            // A damaged piece is used too, since its other slots are sound. The next inventory has it repaired.
            if holding.slots == Scheme::Stripe(provenance.stripe).piece_slots(provenance.slots) {
                self.found_stripes.pieces.entry(id).or_default().push((piece, provenance));
                self.found_stripes.due.insert(id);
            }
        }
        self.found_stripes.kept.insert(node, kept);
        match self.may_give_up_stripes() && shows_all_its_disks(&self.nodes[node]) {
            true => self.found_stripes.searched.insert(node),
            false => self.found_stripes.searched.remove(&node),
        };
        let needed = self.found_pieces_that_stay(node, self.has_searched_everywhere());
        for pieces in self.found_stripes.pieces.values_mut() {
            pieces.retain(|(piece, _)| piece.node != node || needed.contains(&piece.id));
        }
        needed
    }

    pub(super) fn expect_no_more_nodes(&mut self) {
        self.found_stripes.knows_all_nodes = true;
        self.nodes.retake_inventories();
    }

    fn may_give_up_stripes(&self) -> bool {
        self.found_stripes.knows_all_nodes && self.cell.given_up_below() > PieceId(0)
    }

    fn members(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().filter(|(_, node)| !node.record.forgotten)
    }

    fn has_searched_everywhere(&self) -> bool {
        self.members()
            .all(|(id, node)| self.found_stripes.searched.contains(&id) && shows_all_its_disks(node))
    }

    /// `are_all_known` says that no further piece of any stripe can turn up.
    fn found_pieces_that_stay(&self, node: NodeId, are_all_known: bool) -> BTreeSet<PieceId> {
        let kept = &self.found_stripes.kept;
        let Some(own) = kept.get(&node).filter(|own| !own.is_empty()) else { return BTreeSet::new() };
        let mut counts = FxHashMap::<PieceId, usize>::default();
        kept.values()
            .flat_map(BTreeMap::values)
            .for_each(|&(first, _)| *counts.entry(first).or_default() += 1);
        let may_be_enough = own.iter().filter(|(_, (first, data))| !are_all_known || counts[first] >= *data);
        may_be_enough.map(|(&piece, _)| piece).collect()
    }

    /// Returns the pieces on a node that no layout names, and that will be neither taken nor deleted unless an operator
    /// acts or a disk returns.
    pub(super) fn waiting_pieces_on(&self, id: NodeId) -> BTreeSet<PieceId> {
        if self.is_finding_stripes() {
            BTreeSet::new()
        } else {
            self.found_pieces_that_stay(id, self.can_search())
        }
    }

    fn can_search(&self) -> bool {
        self.may_give_up_stripes() && self.members().all(|(_, node)| shows_all_its_disks(node))
    }

    /// Whether stripes may be about to be taken or given up, with nobody's help.
    pub(super) fn is_finding_stripes(&self) -> bool {
        self.awaits_stripes()
            || !self.found_stripes.due.is_empty()
            || self.can_search() && !self.has_searched_everywhere()
    }

    fn extent_made_into(&self, provenance: Provenance) -> Option<ExtentId> {
        let id = self.nodes[self.nodes.holder_of(provenance.source)?].pieces[&provenance.source];
        let extent = &self.extents[&id];
        let fits = match extent.state {
            ExtentState::Sealed { slots } => provenance.slots == slots,
            // No checkpoint can refer to a cleaner's extent before it is sealed.
            ExtentState::Open { capacity_slots, .. } => {
                extent.origin == Origin::Log && (1..=capacity_slots).contains(&provenance.slots)
            }
        };
        fits.then_some(id)
    }

    fn checked_pieces(&self, extent: &Extent) -> usize {
        let is_there = |&&piece: &&Piece| self.nodes.is_good(piece) && !self.nodes[piece.node].is_unchecked();
        extent.layout.pieces().iter().filter(is_there).count()
    }

    /// Whether inventories are about to come that may have pieces of stripes.
    pub(super) fn awaits_stripes(&self) -> bool {
        let now = self.cx.now;
        self.cell.has_been_restored()
            && self.nodes.iter().any(|(_, node)| {
                let has_just_come = node.answers(now) && now - node.absent_since < INVENTORY_AWAITED_FOR;
                node.is_unchecked() || (has_just_come && !node.inventory.is_current())
            })
    }

    /// Switches the sealed extents that cannot be read to the stripes that have been found for them.
    pub(super) fn take_found_stripes(&mut self) {
        if self.found_stripes.due.is_empty()
            || self.awaits_stripes()
            || !self.nodes.may_change_disks(self.cx.now, &self.cell)
        {
            return;
        }
        for _ in 0..EXTENTS_PER_TICK {
            let Some(id) = self.found_stripes.due.pop_first() else { return };
            let is_unreadable =
                |extent: &Extent| self.checked_pieces(extent) < extent.layout.scheme().data_pieces();
            if self.extents.get(&id).is_some_and(|extent| !is_open(extent) && is_unreadable(extent)) {
                self.take_found_stripe(id);
            }
        }
    }

    /// A stripe does not prove where an open extent ended, since a takeover may have moved its tail elsewhere. So this
    /// is only for a volume whose loss has been accepted. If it ends any extent, the owner must recover afresh.
    pub(super) fn end_log_by_found_stripes(&mut self, volume: VolumeId, epoch: Epoch) -> Result<(), Refusal> {
        let open =
            Vec::from_iter(self.extents.of(volume).filter(|(_, extent)| is_open(extent)).map(|(&id, _)| id));
        if open.into_iter().filter(|&id| self.take_found_stripe(id)).count() == 0 {
            return Ok(());
        }
        self.release(Release { volume, epoch });
        Err(Refusal::NotOwner)
    }

    /// Returns whether there was one.
    fn take_found_stripe(&mut self, id: ExtentId) -> bool {
        let Some(found) = self.best_stripe_for(id) else { return false };
        let Some(layout) = self.complete_layout(&found) else { return false };
        tracing::info!(extent = %id, "found the stripe that has replaced an extent of the backup");
        self.found_stripes.pieces.remove(&id);
        for piece in layout.pieces() {
            self.found_stripes.kept.entry(piece.node).or_default().remove(&piece.id);
        }
        let old = self.take_extent(id);
        for &piece in old.layout.pieces() {
            self.let_go_of(piece, piece_bytes(&old));
            self.space.allow_delete(piece);
        }
        let state = ExtentState::Sealed { slots: found.provenance.slots };
        let new = Extent { version: old.version + 1, layout: layout.clone(), state, ..old };
        for &node in found.nodes.iter().flatten() {
            self.space.discount_found_piece(node, piece_bytes(&new));
        }
        self.put_extent(id, new);
        for (&piece, node) in layout.pieces().iter().zip(found.nodes) {
            match node {
                Some(_) => self.nodes.note_final_piece(piece),
                None => self.mark_faulty(piece.node, piece.id, PieceFault::Missing),
            }
        }
        self.versions.tell_readers_of_move(
            &mut self.cx,
            &mut self.sessions,
            &self.volumes,
            &self.extents,
            id,
        );
        true
    }

    /// An extent has several if its backup has been restored before. A place that two nodes claim is left empty.
    fn best_stripe_for(&self, id: ExtentId) -> Option<Found> {
        let mut claims = BTreeMap::<_, BTreeMap<u8, Vec<NodeId>>>::new();
        for &(piece, it) in self.found_stripes.pieces.get(&id)? {
            let is_usable = self.nodes[piece.node].is_up() && self.extent_made_into(it) == Some(id);
            if let Some(first) = piece.id.0.checked_sub(it.index.into()).filter(|_| is_usable) {
                let stripe = claims.entry((PieceId(first), it.source, it.slots, it.stripe)).or_default();
                stripe.entry(it.index).or_default().push(piece.node);
            }
        }
        let stripes = claims.into_iter().map(|((first, source, slots, stripe), claims)| {
            let mut nodes = Vec::new();
            for index in 0..stripe.width() as u8 {
                nodes.push(match claims.get(&index).map(Vec::as_slice) {
                    Some(&[node]) if !nodes.contains(&Some(node)) => Some(node),
                    _ => None,
                });
            }
            Found { provenance: Provenance { source, slots, stripe, index: 0 }, first, nodes }
        });
        let at_hand = |found: &Found| found.nodes.iter().flatten().count();
        let readable = stripes.filter(|found| at_hand(found) >= found.provenance.stripe.data());
        readable.max_by_key(|found| (found.provenance.slots, at_hand(found)))
    }

    /// A piece that has not been found is put on some other node, where it is missing and so is repaired. A node that is
    /// away is the likeliest to have it.
    fn complete_layout(&self, found: &Found) -> Option<Layout> {
        let mut taken = Vec::from_iter(found.nodes.iter().flatten().copied());
        let mut pieces = Vec::new();
        for (index, &node) in (0..).zip(&found.nodes) {
            let id = PieceId(found.first.0.checked_add(index)?);
            let rank = |&id: &NodeId| {
                let node = &self.nodes[id];
                let is_crowded = taken.iter().any(|&other| self.nodes[other].domain == node.domain);
                (node.is_leaving(), is_crowded, node.is_up(), self.space.map().used_bytes(id))
            };
            let node = node.or_else(|| self.nodes.ids().filter(|id| !taken.contains(id)).min_by_key(rank))?;
            let piece = Piece { id, node };
            if self.space.is_being_deleted(piece) || self.nodes.holder_of(id).is_some() {
                return None;
            }
            taken.push(node);
            pieces.push(piece);
        }
        Layout::new(Scheme::Stripe(found.provenance.stripe), pieces).ok()
    }
}

/// Whether an inventory of the node lacks no piece that may come back.
fn shows_all_its_disks(node: &Node) -> bool {
    let may_be_hidden = node.swap.is_in_doubt || node.trust.is_given();
    node.is_up() && !may_be_hidden && !node.disks.reports.iter().any(|disk| disk.state.is_lost())
}
