//! Chooses which piece a slot is read from. It is always the same one, so that only that piece's node promotes it.
//!
//! Of several copies it is the nearest, or else the first.

use std::ops::Range;
use std::rc::Rc;

use weir_core::{Geometry, PieceId, Scheme};

use crate::cell::{Node, Nodes};
use crate::extents::ExtentLayout;

/// The piece that this gateway reads a slot from, where the slot is in it, and the slots of the extent that
/// lie in order around it there.
pub(super) struct PreferredPiece {
    pub index: usize,
    pub piece: PieceId,
    pub node: Rc<Node>,
    pub at: u32,
    pub in_order: Range<u32>,
}

pub(super) fn preferred_piece(
    extent: &ExtentLayout,
    slot: u32,
    rotation: u32,
    nodes: &Nodes,
) -> Option<PreferredPiece> {
    piece_by_rank(extent, slot, rotation, nodes, |node| node.rank_if(extent.prefers_nearest))
}

/// Returns the piece that a slot is read from when all is well.
pub(super) fn usual_piece(extent: &ExtentLayout, slot: u32, nodes: &Nodes) -> Option<PreferredPiece> {
    piece_by_rank(extent, slot, 0, nodes, |node| extent.prefers_nearest.then(|| node.distance()))
}

fn piece_by_rank<R: Ord>(
    extent: &ExtentLayout,
    slot: u32,
    rotation: u32,
    nodes: &Nodes,
    rank: impl Fn(&Node) -> R,
) -> Option<PreferredPiece> {
    let (layout, scheme) = (&extent.layout, extent.layout.scheme());
    let (index, at, in_order) = match scheme {
        _ if slot >= extent.slots => return None,
        Scheme::Copies(_) => {
            let nearest =
                (0..scheme.width()).min_by_key(|&index| rank(&nodes.get(layout.pieces()[index].node)))?;
            ((nearest + rotation as usize) % scheme.width(), slot, 0..extent.slots)
        }
        Scheme::Stripe(stripe) => {
            let run = Geometry::new(stripe, extent.slots).run_from(slot);
            (run.piece, run.at, slot - run.at % stripe.unit_slots()..slot + run.count)
        }
    };
    let piece = layout.pieces()[index];
    Some(PreferredPiece { index, piece: piece.id, node: nodes.get(piece.node), at, in_order })
}
