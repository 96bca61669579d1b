//! Keeps a forwarded write, whose client has gone, from landing on what that client writes next.
//!
//! Only the forwarding gateway sees the client hang up, and it may be frozen or cut off. So the owner counts
//! rounds, and begins a new one before any connection's first write. A forwarded write names the last round
//! that its gateway had heard of *before* it looked whether the client was still there, and may enter the log
//! only in that round. One that is turned back is sent again, after another look. No clock is involved.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use weir_core::Epoch;
use weir_host::Signal;
use weir_wire::forward::Round;

pub struct Rounds {
    current: Cell<Round>,
    /// How many writes of each round have entered the log, at least in part, and are not finished.
    under_way: RefCell<BTreeMap<Round, usize>>,
    finished: Signal,
}

impl Rounds {
    pub fn new(epoch: Epoch) -> Rc<Self> {
        let (under_way, finished) = Default::default();
        Rc::new(Self { current: Cell::new(Round { epoch, number: 0 }), under_way, finished })
    }

    pub fn current(&self) -> Round {
        self.current.get()
    }

    /// Returns once no write of an earlier round can add anything to the log.
    pub async fn begin_next(&self) {
        self.current.update(|round| Round { number: round.number + 1, ..round });
        let round = self.current();
        self.finished.until(|| self.under_way.borrow().range(..round).next().is_none()).await;
    }

    pub fn permit(self: &Rc<Self>, round: Round) -> Permit {
        Permit { rounds: self.clone(), round, is_used: Cell::new(false) }
    }
}

/// For one forwarded write. It lapses with its round unless it has been used: half a write cannot be turned back.
pub struct Permit {
    rounds: Rc<Rounds>,
    round: Round,
    is_used: Cell<bool>,
}

impl Permit {
    pub fn has_lapsed(&self) -> bool {
        !self.is_used.get() && self.round != self.rounds.current()
    }

    pub fn note_used(&self) {
        if !self.is_used.replace(true) {
            *self.rounds.under_way.borrow_mut().entry(self.round).or_default() += 1;
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.is_used.get() {
            let mut under_way = self.rounds.under_way.borrow_mut();
            under_way.entry(self.round).and_modify(|writes| *writes -= 1);
            under_way.retain(|_, writes| *writes > 0);
            self.rounds.finished.raise();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_new_round_turns_back_what_has_not_begun_and_waits_for_what_has() {
        let rounds = Rounds::new(Epoch(1));
        let [queued, begun] = [(); 2].map(|()| rounds.permit(rounds.current()));
        begun.note_used();

        let mut next = pin!(rounds.begin_next());
        assert!((&mut next).now_or_never().is_none());
        assert!(queued.has_lapsed() && !begun.has_lapsed());
        let newer = rounds.permit(rounds.current());
        newer.note_used();
        drop(begun);
        assert!(next.now_or_never().is_some());
    }
}
