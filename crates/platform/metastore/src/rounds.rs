//! Changes the head, one round after another, without waiting for a slow store between rounds.
//!
//! Each round's compare-and-swap expects the head that the round before it leaves. So a round can be sent while
//! earlier ones are still on their way: if it overtakes one, it merely fails. A caller then waits for one commit of a
//! slow store, and not for the rest of an earlier one as well.
//!
//! A round that is lost or overtaken fails all those behind it, and a slow store takes a whole commit to say so. So
//! nobody waits to be told: all unanswered rounds are sent again, in order, at short intervals. The head never holds
//! the same value twice, so a repeat of a swap that has taken effect does nothing.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures::future::{pending, ready, select};
use futures::{FutureExt, StreamExt, stream};
use weir_host::{Host, Instant, Signal};

use crate::history::{self, HEAD, Head, ReadError, WriteError, codec};
use crate::store::{RetryingStore, Transaction};

/// All unanswered rounds are sent again this often. It is what a lost request costs.
const RESEND_EVERY: Duration = Duration::from_millis(400);
/// A store on flash has answered long before a round is this old.
const RESEND_AFTER: Duration = Duration::from_millis(100);
/// A store that answers nothing is sent no more than this many copies of one round.
const MAX_COPIES_UNDER_WAY: usize = 4;
/// A larger round may be slow because of its size, and copies of it would only make the store slower.
const MAX_RESENT_BYTES: usize = 64 << 10;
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
        assert_eq!(to.heartbeat, head.heartbeat + 1, "the head never holds the same value twice");
        let from = std::mem::replace(head, to.clone());
        let transaction = rest.when(HEAD, Some(codec::seal(HEAD, &from))).put(HEAD, codec::seal(HEAD, &to));
        Self { transaction, to }
    }
}

/// The rounds of one term, which are numbered from 1.
#[derive(Default)]
pub struct Rounds {
    done: Cell<u64>,
    /// Every swap up to the one with this heartbeat has taken effect, whatever its own answer says or will say.
    made_heartbeat: Cell<u64>,
    changed: Signal,
}

impl Rounds {
    pub fn done(&self) -> u64 {
        self.done.get()
    }

    /// This must be called for each round in turn, once [`Self::run`] has succeeded for it.
    pub fn note_done(&self, round: u64) {
        assert_eq!(self.done.replace(round) + 1, round, "rounds end in order");
        self.changed.raise();
    }

    pub async fn run(&self, store: &RetryingStore, round: u64, swaps: Vec<Swap>) -> Result<(), WriteError> {
        let Some(last) = swaps.last() else { return Ok(()) };
        let is_made = self.changed.until(|| self.made_heartbeat.get() >= last.to.heartbeat);
        let make_in_turn = async {
            self.changed.until(|| self.is_first(round)).await;
            for swap in &swaps {
                self.make(store, swap).await?;
            }
            Ok(())
        };
        let send_out_of_turn = async {
            if let [only] = swaps.as_slice() {
                self.send_out_of_turn(store, round, only).await;
            }
            pending().await
        };
        let (make_in_turn, send_out_of_turn) = (pin!(make_in_turn), pin!(send_out_of_turn));
        let send = select(make_in_turn, send_out_of_turn).map(|sent| sent.factor_first().0);
        select(pin!(is_made.map(Ok)), send).await.factor_first().0
    }

    fn is_first(&self, round: u64) -> bool {
        self.done.get() + 1 == round
    }

    fn note_made(&self, heartbeat: u64) {
        self.made_heartbeat.set(self.made_heartbeat.get().max(heartbeat));
        self.changed.raise();
    }

    /// Sends the swap now, unless it is the first and so on its way already, and again whenever all rounds are. Only
    /// success means anything here, since an earlier swap may be missing.
    async fn send_out_of_turn(&self, store: &RetryingStore, round: u64, swap: &Swap) {
        let bytes: usize = swap.transaction.puts.iter().map(|(_, value)| value.len()).sum();
        let at_once = stream::iter((!self.is_first(round)).then_some(()));
        let again = stream::repeat(())
            .take_while(|()| ready(bytes <= MAX_RESENT_BYTES && store.is_shared()))
            .then(|()| self.until_resend(&store.host, round));
        let send = async |()| {
            if store.commit_once(&swap.transaction).await == Ok(true) {
                self.note_made(swap.to.heartbeat);
            }
        };
        at_once.chain(again).for_each_concurrent(MAX_COPIES_UNDER_WAY, send).await;
    }

    /// Waits for the next moment at which all rounds are sent again, and then for this round's place among them.
    async fn until_resend(&self, host: &Host, round: u64) {
        let earliest = host.now() + RESEND_AFTER - Instant::default();
        let intervals = earliest.as_nanos().div_ceil(RESEND_EVERY.as_nanos());
        host.sleep_until(Instant::default() + RESEND_EVERY * intervals as u32).await;
        host.sleep(RESEND_SPACING * (round - self.done.get() - 1) as u32).await;
    }

    /// Commits a swap. All earlier swaps must have taken effect.
    async fn make(&self, store: &RetryingStore, swap: &Swap) -> Result<(), WriteError> {
        if store.commit(&swap.transaction).await.map_err(ReadError::from)? {
            self.note_made(swap.to.heartbeat);
            return Ok(());
        }
        // An attempt whose answer was lost may have taken effect, and later swaps after it.
        let head: Option<Head> = history::read(store, HEAD).await?;
        let head = head.filter(|head| {
            head.metadata_version.term_nonce == swap.to.metadata_version.term_nonce
                && head.heartbeat >= swap.to.heartbeat
        });
        self.note_made(head.ok_or(WriteError::Lost)?.heartbeat);
        Ok(())
    }
}
