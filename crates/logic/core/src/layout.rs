//! An extent's layout, which lists its pieces and their nodes.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{NodeId, PieceId, Scheme, Stripe};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub id: PieceId,
    pub node: NodeId,
}

type Pieces = SmallVec<[Piece; 6]>;

/// All the pieces of an extent, on distinct nodes.
///
/// A stripe lists its data pieces, then its parity. Copies are listed in the order in which equally near
/// readers should prefer them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(Scheme, Pieces)", into = "(Scheme, Pieces)")]
pub struct Layout {
    scheme: Scheme,
    pieces: Pieces,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LayoutError {
    #[error("two pieces of one extent are on node {0}")]
    SharedNode(NodeId),
    #[error("scheme {scheme} cannot have {pieces} pieces")]
    WrongCount { scheme: Scheme, pieces: usize },
}

impl Layout {
    pub fn new(scheme: Scheme, pieces: impl IntoIterator<Item = Piece>) -> Result<Self, LayoutError> {
        let pieces: Pieces = pieces.into_iter().collect();
        if !(1..=Stripe::MAX_WIDTH).contains(&pieces.len()) || pieces.len() != scheme.width() {
            return Err(LayoutError::WrongCount { scheme, pieces: pieces.len() });
        }
        for (index, piece) in pieces.iter().enumerate() {
            if pieces[..index].iter().any(|earlier| earlier.node == piece.node) {
                return Err(LayoutError::SharedNode(piece.node));
            }
        }
        Ok(Self { scheme, pieces })
    }

    pub fn scheme(&self) -> Scheme {
        self.scheme
    }

    pub fn pieces(&self) -> &[Piece] {
        &self.pieces
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + Clone + '_ {
        self.pieces.iter().map(|piece| piece.node)
    }
}

impl TryFrom<(Scheme, Pieces)> for Layout {
    type Error = LayoutError;

    fn try_from((scheme, pieces): (Scheme, Pieces)) -> Result<Self, LayoutError> {
        Self::new(scheme, pieces)
    }
}

impl From<Layout> for (Scheme, Pieces) {
    fn from(layout: Layout) -> Self {
        (layout.scheme, layout.pieces)
    }
}
