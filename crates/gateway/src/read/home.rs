//! Which piece a slot is read from. It is always the same one, so that only that piece's node promotes it.

use std::ops::Range;
use std::rc::Rc;

use weir_core::{Geometry, NodeId, PieceId, Scheme};

use crate::cell::{Node, Nodes};
use crate::map::Location;
use crate::volume::{ExtentLayout, Volume};

/// The piece that this gateway reads a slot from, where the slot is in it, and the slots of the extent that
/// lie in order around it there.
pub(super) struct Home {
    pub index: usize,
    pub piece: PieceId,
    pub node: Rc<Node>,
    pub at: u32,
    pub in_order: Range<u32>,
}

pub(super) fn home_of(known: &ExtentLayout, slot: u32, turn: u32, nodes: &Nodes) -> Option<Home> {
    let (layout, scheme) = (&known.layout, known.layout.scheme());
    let (index, at, in_order) = match scheme {
        _ if slot >= known.slots => return None,
        Scheme::Copies(_) => {
            let nearest =
                (0..scheme.width()).min_by_key(|&index| nodes.get(layout.pieces()[index].node).rank())?;
            ((nearest + turn as usize) % scheme.width(), slot, 0..known.slots)
        }
        Scheme::Stripe(stripe) => {
            let run = Geometry::new(stripe, known.slots).run_from(slot);
            (run.piece, run.at, slot - run.at % Geometry::UNIT_SLOTS..slot + run.count)
        }
    };
    let piece = layout.pieces()[index];
    Some(Home { index, piece: piece.id, node: nodes.get(piece.node), at, in_order })
}

impl Volume {
    /// The node that a slot is read from when all is well.
    pub(super) fn usual_node(&self, at: Location) -> Option<NodeId> {
        let known = self.extents.get(at.extent()).filter(|known| at.slot() < known.slots)?;
        match known.layout.scheme() {
            Scheme::Copies(_) => {
                known.layout.nodes().min_by_key(|&node| self.cell.nodes.get(node).distance())
            }
            Scheme::Stripe(stripe) => {
                known.layout.nodes().nth(Geometry::new(stripe, known.slots).run_from(at.slot()).piece)
            }
        }
    }

    /// Frees the flash that a dead slot may have.
    pub fn cool(&self, dead: Location) {
        let home = self
            .extents
            .get(dead.extent())
            .and_then(|known| home_of(&known, dead.slot(), 0, &self.cell.nodes));
        if let Some(home) = home {
            home.node.cool(home.piece, home.at);
        }
    }
}
