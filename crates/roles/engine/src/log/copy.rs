//! The copies of an open extent, as both its writer and whoever takes over from it address them.

use std::rc::Rc;

use weir_core::{Incarnation, PieceId};
use weir_wire::types::{Extent, ExtentState};

use crate::cell::{Node, Nodes};

pub struct OpenCopy {
    pub piece: PieceId,
    pub node: Rc<Node>,
    /// This is the node's incarnation when the extent was opened. No other incarnation takes appends, or can confirm
    /// the copy's length.
    pub incarnation: Incarnation,
}

impl OpenCopy {
    /// Returns the copies in layout order. A sealed extent has none.
    pub fn all_of(extent: &Extent, nodes: &Nodes) -> impl Iterator<Item = Self> {
        let incarnations = match &extent.state {
            ExtentState::Open { incarnations, .. } => &incarnations[..],
            ExtentState::Sealed { .. } => &[],
        };
        let pieces = extent.layout.pieces().iter().zip(incarnations);
        pieces.map(|(piece, &incarnation)| Self { piece: piece.id, node: nodes.get(piece.node), incarnation })
    }
}
