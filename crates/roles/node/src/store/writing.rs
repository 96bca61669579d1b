//! Counts each piece's writes in flight to its spindle. Its space is not reused until they end.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_host::Signal;

#[derive(Default)]
pub struct Writes {
    under_way: RefCell<FxHashMap<PieceId, u32>>,
    ended: Signal,
}

/// A write counts as in flight until this is dropped.
pub struct Writing {
    writes: Rc<Writes>,
    piece: PieceId,
}

impl Writes {
    pub fn begin(self: &Rc<Self>, piece: PieceId) -> Writing {
        *self.under_way.borrow_mut().entry(piece).or_default() += 1;
        Writing { writes: self.clone(), piece }
    }

    pub async fn ended(&self, piece: PieceId) {
        self.ended.until(|| !self.under_way.borrow().contains_key(&piece)).await;
    }
}

impl Drop for Writing {
    fn drop(&mut self) {
        let mut under_way = self.writes.under_way.borrow_mut();
        let count = under_way.get_mut(&self.piece).expect("listed while it has a write");
        *count -= 1;
        if *count == 0 {
            under_way.remove(&self.piece);
            self.writes.ended.raise();
        }
    }
}
