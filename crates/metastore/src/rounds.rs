//! Changing the head, one round after another, without waiting for a slow store between rounds.
//!
//! Each round's compare-and-swap expects the head that the round before it leaves. So a round can be sent while
//! earlier ones are still on their way: if it overtakes one, it merely fails, and is sent again when its turn comes.
//! A caller then waits for one commit of a slow store, and not for the rest of an earlier one as well.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, select};
use weir_host::{Instant, Signal};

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
}

/// The rounds of one reign, which are numbered from 1.
#[derive(Default)]
pub struct Rounds {
    done: Cell<u64>,
    /// Every swap up to the one with this pulse has taken effect, whatever its own answer says or will say.
    made_pulse: Cell<u64>,
    /// The last round that had to be sent again, and when. Those behind it are then sent again too.
    last_resend: Cell<(u64, Instant)>,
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
        let Some(last) = swaps.last() else { return Ok(()) };
        let is_made = self.changed.until(|| self.made_pulse.get() >= last.to.pulse);
        let make = async {
            if !self.is_first(round) {
                self.send_ahead_of_turn(store, round, &swaps).await;
                if self.made_pulse.get() >= last.to.pulse {
                    return Ok(());
                }
                self.last_resend.set((round, store.host.now()));
                self.changed.raise();
            }
            for swap in &swaps {
                self.make(store, swap).await?;
            }
            Ok(())
        };
        select(pin!(is_made.map(Ok)), pin!(make)).await.factor_first().0
    }

    fn is_first(&self, round: u64) -> bool {
        self.done.get() + 1 == round
    }

    fn note_made(&self, pulse: u64) {
        self.made_pulse.set(self.made_pulse.get().max(pulse));
        self.changed.raise();
    }

    /// Returns once the round has taken effect, or has become the first and is not on its way. A round of several swaps
    /// only waits for its turn.
    async fn send_ahead_of_turn(&self, store: &Patient, round: u64, swaps: &[Swap]) {
        let (host, is_first) = (&store.host, || self.is_first(round));
        loop {
            let resend @ (resent_round, resent_at) = self.last_resend.get();
            let attempt = async {
                if resent_round > self.done.get() {
                    let due = resent_at + RESEND_SPACING * (round - resent_round) as u32;
                    let _ = host.timeout(due - host.now(), self.changed.until(is_first)).await;
                }
                match swaps {
                    [only] if store.commit_once(&only.transaction).await == Ok(true) => {
                        self.note_made(only.to.pulse)
                    }
                    _ => self.changed.until(is_first).await,
                }
            };
            // An attempt that left before an earlier round was sent again would only fail.
            let must_follow = self.changed.until(|| self.last_resend.get() != resend);
            if let Either::Left(_) = select(pin!(attempt), pin!(must_follow)).await {
                return;
            }
        }
    }

    /// All earlier swaps must have taken effect.
    async fn make(&self, store: &Patient, swap: &Swap) -> Result<(), TurnError> {
        if store.commit(&swap.transaction).await.map_err(ReadError::from)? {
            self.note_made(swap.to.pulse);
            return Ok(());
        }
        // An attempt whose answer was lost may have taken effect, and later swaps after it.
        let head: Option<Head> = history::read(store, HEAD).await?;
        let head = head.filter(|head| head.stamp.reign == swap.to.stamp.reign && head.pulse >= swap.to.pulse);
        self.note_made(head.ok_or(TurnError::Lost)?.pulse);
        Ok(())
    }
}
