//! Changing the head, one round after another, without waiting for a slow store between rounds.
//!
//! Each round's compare-and-swap expects the head that the round before it leaves. So a round can be sent while
//! earlier ones are still on their way: if it overtakes one, it merely fails, and is sent again when its turn comes.
//! A caller then waits for one commit of a slow store, and not for the rest of an earlier one as well.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Signal;

use crate::history::{self, HEAD, Head, ReadError, TurnError, codec};
use crate::store::{Patient, Transaction};

/// Rounds that are sent again together are this far apart, so that they arrive in order.
const RESEND_SPACING: Duration = Duration::from_millis(20);

/// One compare-and-swap of the head, and what is written with it.
pub struct Swap {
    transaction: Transaction,
    to: Head,
}

impl Swap {
    /// Moves `head` on to `to`.
    pub fn new(head: &mut Head, to: Head, rest: Transaction) -> Self {
        assert_eq!(to.pulse, head.pulse + 1, "the head never holds the same value twice");
        let from = std::mem::replace(head, to.clone());
        let transaction = rest.when(HEAD, Some(codec::seal(HEAD, &from))).put(HEAD, codec::seal(HEAD, &to));
        Self { transaction, to }
    }

    /// All earlier swaps must have taken effect.
    async fn make(&self, store: &Patient) -> Result<(), TurnError> {
        if store.commit(&self.transaction).await.map_err(ReadError::from)? {
            return Ok(());
        }
        // An attempt whose answer was lost may have taken effect, and later swaps after it.
        let head: Option<Head> = history::read(store, HEAD).await?;
        let is_made =
            head.is_some_and(|head| head.stamp.reign == self.to.stamp.reign && head.pulse >= self.to.pulse);
        if is_made { Ok(()) } else { Err(TurnError::Lost) }
    }
}

/// The rounds of one reign, which are numbered from 1.
#[derive(Default)]
pub struct Rounds {
    done: Cell<u64>,
    resends: Cell<u64>,
    changed: Signal,
}

impl Rounds {
    pub fn done(&self) -> u64 {
        self.done.get()
    }

    /// Is called for each round in turn, once [`Self::run`] has succeeded for it.
    pub fn note_done(&self, round: u64) {
        assert_eq!(self.done.replace(round) + 1, round, "rounds end in order");
        self.changed.raise();
    }

    pub async fn run(&self, store: &Patient, round: u64, swaps: Vec<Swap>) -> Result<(), TurnError> {
        let rounds_ahead = || round - self.done.get() - 1;
        let had_to_wait = rounds_ahead() > 0;
        while rounds_ahead() > 0 {
            let resends = self.resends.get();
            if let [only] = &swaps[..]
                && store.commit_once(&only.transaction).await == Ok(true)
            {
                return Ok(());
            }
            self.changed.until(|| rounds_ahead() == 0 || self.resends.get() != resends).await;
            let is_first = self.changed.until(|| rounds_ahead() == 0);
            let _ = store.host.timeout(RESEND_SPACING * rounds_ahead() as u32, is_first).await;
        }
        if had_to_wait {
            // The rounds behind this one have failed too, and follow it now.
            self.resends.set(self.resends.get() + 1);
            self.changed.raise();
        }
        for swap in &swaps {
            swap.make(store).await?;
        }
        Ok(())
    }
}
