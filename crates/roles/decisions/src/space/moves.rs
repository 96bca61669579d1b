//! The planned move of a piece, whose room is counted on its new node from then on.

use weir_core::{NodeId, Piece};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Move {
    pub piece: Piece,
    /// This is the piece's own node if only the piece is bad.
    pub to: NodeId,
}

/// Returns the node on which the piece will be once the moves have been made.
pub fn planned_node(piece: Piece, moves: &[Move]) -> NodeId {
    moves.iter().find(|planned| planned.piece == piece).map_or(piece.node, |planned| planned.to)
}
