//! Which piece a slot is read from. It is always the same one, so that only that piece's node promotes it.

use std::ops::Range;
use std::rc::Rc;

use weir_core::{Geometry, NodeId, PieceId, Scheme};

use super::ExtentReader;
use crate::cell::{Node, Nodes};
use crate::extents::{ExtentLayout, Location};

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
    let (layout, scheme) = (&extent.layout, extent.layout.scheme());
    let (index, at, in_order) = match scheme {
        _ if slot >= extent.slots => return None,
        Scheme::Copies(_) => {
            let nearest =
                (0..scheme.width()).min_by_key(|&index| nodes.get(layout.pieces()[index].node).rank())?;
            ((nearest + rotation as usize) % scheme.width(), slot, 0..extent.slots)
        }
        Scheme::Stripe(stripe) => {
            let run = Geometry::new(stripe, extent.slots).run_from(slot);
            (run.piece, run.at, slot - run.at % Geometry::UNIT_SLOTS..slot + run.count)
        }
    };
    let piece = layout.pieces()[index];
    Some(PreferredPiece { index, piece: piece.id, node: nodes.get(piece.node), at, in_order })
}

impl ExtentReader {
    /// Returns the node that a slot is read from when all is well.
    pub fn usual_node(&self, at: Location) -> Option<NodeId> {
        let extent = self.extents.get(at.extent()).filter(|extent| at.slot() < extent.slots)?;
        match extent.layout.scheme() {
            Scheme::Copies(_) => extent.layout.nodes().min_by_key(|&node| self.nodes().get(node).distance()),
            Scheme::Stripe(stripe) => {
                extent.layout.nodes().nth(Geometry::new(stripe, extent.slots).run_from(at.slot()).piece)
            }
        }
    }
}
