//! Counts each piece's writes in flight to its spindle. Its space is not reused until they end.

use std::cell::RefCell;
use std::rc::Rc;

use rustc_hash::FxHashMap;
use weir_core::PieceId;
use weir_host::Signal;

#[derive(Default)]
pub struct WritesInFlight {
    in_flight: RefCell<FxHashMap<PieceId, u32>>,
    ended: Signal,
}

/// A write counts as in flight until this is dropped.
pub struct WriteInFlight {
    writes: Rc<WritesInFlight>,
    piece: PieceId,
}

impl WritesInFlight {
    pub fn begin(self: &Rc<Self>, piece: PieceId) -> WriteInFlight {
        *self.in_flight.borrow_mut().entry(piece).or_default() += 1;
        WriteInFlight { writes: self.clone(), piece }
    }

    pub async fn ended(&self, piece: PieceId) {
        self.ended.until(|| !self.in_flight.borrow().contains_key(&piece)).await;
    }
}

impl Drop for WriteInFlight {
    fn drop(&mut self) {
        let mut in_flight = self.writes.in_flight.borrow_mut();
        let count = in_flight.get_mut(&self.piece).expect("listed while it has a write");
        *count -= 1;
        if *count == 0 {
            in_flight.remove(&self.piece);
            self.writes.ended.raise();
        }
    }
}
