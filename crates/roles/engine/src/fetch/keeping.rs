//! The calls by which a volume's [class of flash](weir_core::FlashClass) is put into effect on the nodes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use futures::future::join_all;
use weir_core::compat::{Added, Gate};
use weir_core::{ExtentNumber, FlashClass, Heat, Layout, NodeId, Piece, PieceId, Scheme, checksum};
use weir_wire::node::{Class, Demote, Flow, Invalidate, Keep, Keeper, Sweep, SweepStep};

use super::preferred::usual_piece;
use super::{ExtentReader, PieceRead, Stretch, Wanted};
use crate::cell::{Lane, Node};
use crate::extents::{ExtentLayout, Location};

const PIECES_PER_CALL: usize = 64;

/// A slot that is to be kept, as the node that is asked knows it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Kept {
    piece: PieceId,
    at: u32,
    location: Location,
    /// The node that it is usually read from, if another has to decode it.
    decoded_for: Option<NodeId>,
}

impl ExtentReader {
    /// Has the slots kept on the flash that they are read from, and returns whether all were there already.
    pub async fn keep(&self, slots: Vec<Location>) -> bool {
        let Ok(gate) = Gate::open(self.ownership.cell.settings().cluster_version) else { return false };
        let (mut by_node, mut is_whole) = (BTreeMap::<_, Vec<_>>::new(), true);
        for location in slots {
            if self.find_place(location).is_none() {
                let _ = self.load_bitmap(location.extent()).await;
            }
            match self.keeper_of(location) {
                Some((asked, kept)) => by_node.entry(asked).or_default().push(kept),
                None => is_whole = false,
            }
        }
        for (&(node, _), kept) in &mut by_node {
            kept.sort_unstable();
            kept.dedup();
            let pieces = kept.chunk_by(|one, next| one.piece == next.piece).map(|it| it[0]);
            self.keepers.borrow_mut().extend(pieces.map(|it| (node, it.piece, it.location.extent())));
        }
        let calls = by_node.iter().flat_map(|(&asked, kept)| {
            kept.chunks(Keep::MAX_SLOTS as usize).map(move |kept| self.keep_on(gate, asked, kept))
        });
        join_all(calls).await.iter().all(|&it| it == Some(true)) && is_whole
    }

    /// Whether a node cannot keep its part of the volume on flash, although it can be read.
    pub(super) fn cannot_keep(&self, node: &Node) -> bool {
        node.lacks_flash() && self.ownership.limits.flash_class() == FlashClass::Always
    }

    /// Returns the place of the piece whose node keeps slot `at` of the one at `place` for it, if its own node cannot.
    pub(super) fn stand_in_for(&self, layout: &Layout, place: usize, at: u32) -> Option<usize> {
        let node_at = |place: usize| self.nodes().get(layout.pieces()[place].node);
        self.cannot_keep(&node_at(place)).then_some(())?;
        let peer = *self.peer_places(layout, place, at).first()?;
        (!node_at(peer).lacks_flash() && !node_at(peer).is_read_around()).then_some(peer)
    }

    /// Whether a guest's read is answered from the flash of such a node.
    pub fn reads_from_stand_in(
        &self,
        first: Location,
        PieceRead { index, node, read, .. }: &PieceRead,
    ) -> bool {
        let has_one = |extent: ExtentLayout| self.stand_in_for(&extent.layout, *index, read.at).is_some();
        read.promotion.is_some()
            && self.cannot_keep(node)
            && !self.nodes().are_overloaded()
            && self.extents.get(first.extent()).is_some_and(has_one)
    }

    /// Returns the node that is to have a slot on flash, and whether it stands in for another.
    fn keeper_of(&self, location: Location) -> Option<((NodeId, bool), Kept)> {
        let (extent, place) = self.find_place(location)?;
        let usual = usual_piece(&extent, place, self.nodes())?;
        let kept = Kept { piece: usual.piece, at: usual.at, location, decoded_for: None };
        if !usual.node.is_away() && self.stand_in_for(&extent.layout, usual.index, usual.at).is_none() {
            return Some(((usual.node.id, false), kept));
        }
        let other =
            extent.layout.pieces()[*self.peer_places(&extent.layout, usual.index, usual.at).first()?];
        Some((
            (other.node, true),
            match extent.layout.scheme() {
                Scheme::Copies(_) => Kept { piece: other.id, ..kept },
                Scheme::Stripe(_) => Kept { decoded_for: Some(usual.node.id), ..kept },
            },
        ))
    }

    /// Readers are missing the slots of a node that is away, so those are fetched as if for a client.
    async fn keep_on(
        &self,
        gate: Gate<11>,
        (node, is_urgent): (NodeId, bool),
        kept: &[Kept],
    ) -> Option<bool> {
        let node = Some(self.nodes().get(node)).filter(|node| !node.is_ejected())?;
        let rows = kept.chunk_by(|one, next| (one.piece, one.at + 1) == (next.piece, next.at));
        let ranges = rows.map(|row| (row[0].piece, row[0].at..row[0].at + row.len() as u32)).collect();
        let class = if is_urgent { Class::Client } else { Class::Warming };
        let flow = Flow { is_quiet: false, ..self.ownership.flow_of_reads() };
        let keeper = Added::if_switched_on(self.ownership.cell.settings().cluster_version, self.keeper());
        let call = Keep { gate, class, flow, ranges, keeper };
        let missing = node.while_responsive(node.call_in(Lane::Bulk, &call)).await?.ok()?.0.ok()?;
        let mut stretches = Vec::new();
        for (piece, Range { start, end }) in &missing {
            let from = &kept[kept.partition_point(|it| (it.piece, it.at) < (*piece, *start))..];
            for it in from.iter().take_while(|it| it.piece == *piece && it.at < *end) {
                if it
                    .decoded_for
                    .is_some_and(|away| self.note_hot_slot(it.location, Heat::KEPT, Wanted::Away(&[away])))
                {
                    stretches.push(Stretch::around(it.piece, it.at));
                }
            }
        }
        stretches.dedup();
        join_all(stretches.into_iter().map(|stretch| self.rewarm(stretch, true))).await;
        Some(missing.is_empty())
    }

    fn keeper(&self) -> Keeper {
        Keeper(checksum(self.ownership.info.name.as_bytes()))
    }

    /// Takes one step of a [`Sweep`] on all nodes. What one of them misses is left to lapse.
    pub async fn sweep(&self, gate: Gate<12>, step: SweepStep) {
        let calls = self.pieces_of(|_| true).into_iter().map(async |(node, pieces)| {
            node.while_responsive(
                node.call_in(Lane::Bulk, &Sweep { gate, keeper: self.keeper(), step, pieces }),
            )
            .await
        });
        join_all(calls).await;
    }

    /// Lets nodes evict what they were asked to keep, and what is now read from others. Other clones may need a template's.
    pub fn release_former_keepers(&self) {
        let (mut keepers, mut by_node) = (self.keepers.borrow_mut(), BTreeMap::<_, Vec<_>>::new());
        keepers.retain(|&(node, piece, number)| {
            let Some(extent) = self.extents.get(number).filter(|_| !self.extents.is_template(number)) else {
                return false;
            };
            let is_replaced = |node: Rc<Node>| node.is_away() || self.cannot_keep(&node);
            let is_asked =
                |usual: &Piece| match (is_replaced(self.nodes().get(usual.node)), extent.layout.scheme()) {
                    (false, _) => (usual.node, usual.id) == (node, piece),
                    (true, Scheme::Copies(_)) => true,
                    (true, Scheme::Stripe(_)) => usual.id == piece,
                };
            let stays = self.usual_pieces(&extent).iter().any(is_asked);
            by_node.entry(node).or_default().extend((!stays).then_some(piece));
            stays
        });
        for (node, pieces) in self.in_calls(&by_node) {
            drop(node.call(&Demote { pieces }));
        }
    }

    /// Takes the volume's slots off flash, and returns whether any may have been there.
    pub async fn clear_flash(&self) -> bool {
        let mut had_any = false;
        for (node, pieces) in self.pieces_of(|number| !self.extents.is_template(number)) {
            let call = Invalidate { ranges: pieces.into_iter().map(|piece| (piece, 0..u32::MAX)).collect() };
            had_any |= match node.while_responsive(node.call(&call)).await {
                Some(Ok((heats, _))) => heats.iter().any(|&heat| heat > Heat::COLD),
                _ => !node.is_ejected(),
            };
        }
        had_any
    }

    /// Lists the pieces of the extents that are meant, with the nodes that hold them or have been asked to keep them.
    fn pieces_of(&self, is_meant: impl Fn(ExtentNumber) -> bool) -> Vec<(Rc<Node>, Vec<PieceId>)> {
        let (extents, mut by_node) = (self.extents.all(), BTreeMap::<_, Vec<_>>::new());
        for extent in extents.numbers().filter(|&it| is_meant(it)).filter_map(|it| extents.get(it)) {
            extent
                .layout
                .pieces()
                .iter()
                .for_each(|piece| by_node.entry(piece.node).or_default().push(piece.id));
        }
        for &(node, piece, _) in self.keepers.borrow().iter().filter(|it| is_meant(it.2)) {
            by_node.entry(node).or_default().push(piece);
        }
        self.in_calls(&by_node)
    }

    /// Cuts the lists into calls. Nodes that are ejected are left out.
    fn in_calls(&self, by_node: &BTreeMap<NodeId, Vec<PieceId>>) -> Vec<(Rc<Node>, Vec<PieceId>)> {
        let nodes = by_node
            .iter()
            .map(|(&id, pieces)| (self.nodes().get(id), pieces))
            .filter(|(it, _)| !it.is_ejected());
        nodes
            .flat_map(|(node, all)| all.chunks(PIECES_PER_CALL).map(move |it| (node.clone(), it.to_vec())))
            .collect()
    }
}
