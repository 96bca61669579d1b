//! Remembers the pieces that were most recently fenced or deleted, so that a late call cannot create them.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use weir_core::PieceId;

/// This is a minute's worth at a very busy node. A call can be late only for as long as its connection lasts.
const KEPT: usize = 28_000;

#[derive(Default)]
pub struct Tombstones {
    order: VecDeque<PieceId>,
    pieces: FxHashSet<PieceId>,
}

impl Tombstones {
    pub fn add(&mut self, piece: PieceId) {
        if self.pieces.insert(piece) {
            self.order.push_back(piece);
        }
        if self.order.len() > KEPT
            && let Some(oldest) = self.order.pop_front()
        {
            self.pieces.remove(&oldest);
        }
    }

    pub fn has(&self, piece: PieceId) -> bool {
        self.pieces.contains(&piece)
    }
}
