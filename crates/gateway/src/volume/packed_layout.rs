//! A layout in 48 bytes, where it would take over a hundred.
//!
//! An owner keeps the layout of every extent, since a read must not wait for the controller. At petabytes they are
//! most of a gateway's memory.

use weir_core::{Layout, NodeId, Piece, PieceId, Scheme};

const NARROW: usize = 6;

pub enum PackedLayout {
    /// Each piece's identifier is counted from `least`.
    Narrow {
        scheme: Scheme,
        least: PieceId,
        ids: [u32; NARROW],
        nodes: [u16; NARROW],
    },
    Wide(Box<Layout>),
}

impl PackedLayout {
    pub fn new(layout: &Layout) -> Self {
        Self::narrow(layout).unwrap_or_else(|| Self::Wide(Box::new(layout.clone())))
    }

    fn narrow(layout: &Layout) -> Option<Self> {
        let least = layout.pieces().iter().map(|piece| piece.id).min()?;
        let (mut ids, mut nodes) = ([0; NARROW], [0; NARROW]);
        for (index, piece) in layout.pieces().iter().enumerate() {
            *ids.get_mut(index)? = (piece.id.0 - least.0).try_into().ok()?;
            nodes[index] = piece.node.0.try_into().ok()?;
        }
        Some(Self::Narrow { scheme: layout.scheme(), least, ids, nodes })
    }

    pub fn scheme(&self) -> Scheme {
        match self {
            Self::Narrow { scheme, .. } => *scheme,
            Self::Wide(layout) => layout.scheme(),
        }
    }

    /// `index` is below the scheme's width.
    pub fn piece(&self, index: usize) -> Piece {
        match self {
            Self::Narrow { least, ids, nodes, .. } => {
                Piece { id: PieceId(least.0 + u64::from(ids[index])), node: NodeId(nodes[index].into()) }
            }
            Self::Wide(layout) => layout.pieces()[index],
        }
    }

    pub fn unpack(&self) -> Layout {
        let pieces = (0..self.scheme().width()).map(|index| self.piece(index));
        Layout::new(self.scheme(), pieces).expect("it was a layout when it was packed")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_layout_comes_back_as_it_was_however_far_apart_its_pieces_are() {
        assert_eq!(size_of::<PackedLayout>(), 48);
        for (last_id, last_node) in [(5, 0), (1 << 33, 0), (u64::MAX, 9), (8, 1 << 16)] {
            let pieces = [(7, 1), (6, 2), (last_id, last_node)];
            let pieces = pieces.map(|(id, node)| Piece { id: PieceId(id), node: NodeId(node) });
            let layout = Layout::new(Scheme::Copies(3), pieces).unwrap();
            assert_eq!(PackedLayout::new(&layout).unpack(), layout);
        }
    }
}
