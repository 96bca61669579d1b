//! One reign: committing batches, confirming that it goes on, and keeping the log short.
//!
//! Three tasks share the work, so that none waits for another. Whichever finds the store changed by someone
//! else, or gives up on reaching it, ends the reign for good.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::future::{Either, select};
use weir_core::{Stamp, Term};
use weir_host::{Instant, Signal, Task};

use crate::history::snapshot::Manifest;
use crate::history::{self, HEAD, Head, Lineage, ReadError, Turn, TurnError, codec, compaction, log};
use crate::store::{Patient, Transaction};

/// How often an idle leader shows its standbys that it still reaches the store.
const PULSE: Duration = Duration::from_millis(250);
/// A leader that the store has kept waiting for this long may have been replaced without knowing it.
const OUT_OF_TOUCH: Duration = Duration::from_secs(1);
const COMPACTION_CHECK: Duration = Duration::from_millis(500);
/// Most of a full cell's state. A leader that falls this far behind resigns.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// The reign is over. What was not yet durable may or may not have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this controller no longer leads")]
pub struct Deposed;

/// The right to change the state. The reign ends when the last clone is dropped.
#[derive(Clone)]
pub struct Leadership(Rc<Tenure>);

struct Tenure {
    reign: Rc<Reign>,
    _tasks: [Task; 3],
}

/// What a takeover hands to the reign that it begins.
pub(crate) struct Inheritance {
    pub head: Head,
    pub lineage: Lineage,
    pub turn: Turn,
    pub snapshot: Manifest,
    pub log_weight: u64,
}

struct Reign {
    store: Patient,
    term: Term,
    lineage: Lineage,
    over: Cell<bool>,
    ended: Signal,

    /// The changes that will make up the next batch.
    queue: RefCell<Vec<u8>>,
    queued: Signal,
    /// The revision of the last batch that was taken from the queue.
    sent: Cell<u64>,
    committed: Cell<Stamp>,
    swapping_since: Cell<Option<Instant>>,
    swapped: Signal,
    log_weight: Cell<u64>,
    served: Cell<u64>,

    checks_wanted: Cell<u64>,
    check_wanted: Signal,
    checks_begun: Cell<u64>,
    checks_passed: Cell<u64>,
    check_passed: Signal,
}

impl Leadership {
    pub(crate) fn begin(store: &Patient, inheritance: Inheritance) -> Self {
        let Inheritance { head, lineage, turn, snapshot, log_weight } = inheritance;
        let reign = Rc::new(Reign {
            store: store.clone(),
            term: head.term,
            lineage,
            over: Cell::new(false),
            ended: Signal::default(),
            queue: RefCell::default(),
            queued: Signal::default(),
            sent: Cell::new(head.stamp.revision),
            committed: Cell::new(head.stamp),
            swapping_since: Cell::new(None),
            swapped: Signal::default(),
            log_weight: Cell::new(log_weight),
            served: Cell::new(0),
            checks_wanted: Cell::new(0),
            check_wanted: Signal::default(),
            checks_begun: Cell::new(0),
            checks_passed: Cell::new(0),
            check_passed: Signal::default(),
        });
        let _tasks = [
            reign.spawn(async |reign| reign.commit_batches(head).await),
            reign.spawn(Reign::check_head),
            reign.spawn(async move |reign| reign.compact_log(turn, snapshot).await),
        ];
        Self(Rc::new(Tenure { reign, _tasks }))
    }

    pub fn term(&self) -> Term {
        self.0.reign.term
    }

    /// Of the last batch that is known to be durable.
    pub fn stamp(&self) -> Stamp {
        self.0.reign.committed.get()
    }

    /// Whether the store holds all that a peer has `seen`. Unlike [`Stamp::follows`], this stays false for
    /// a store that was rolled back, however much it commits afterwards.
    pub fn follows(&self, seen: Stamp) -> bool {
        self.0.reign.lineage.includes(self.stamp(), seen)
    }

    /// Queues a change; `None` deletes the key. All that is queued between two awaits commits atomically.
    pub fn write(&self, key: &[u8], value: Option<&[u8]>) {
        let reign = &self.0.reign;
        if reign.queue.borrow().len() > MAX_QUEUED_BYTES {
            reign.end("the store cannot keep up");
        }
        if !reign.over.get() {
            codec::push_change(&mut reign.queue.borrow_mut(), (key, value));
            reign.queued.raise();
        }
    }

    /// Waits until all that was queued before the call is durable.
    ///
    /// Even with nothing queued, it waits while the store is out of reach. Peers then look for another
    /// controller, instead of staying with one that cannot learn that it was replaced.
    pub fn durable(&self) -> impl Future<Output = Result<(), Deposed>> + use<> {
        let reign = self.0.reign.clone();
        let revision = reign.sent.get() + u64::from(!reign.queue.borrow().is_empty());
        async move {
            let in_touch = |since| reign.store.host.now() - since < OUT_OF_TOUCH;
            let done = || reign.committed.get().revision >= revision;
            reign.wait(&reign.swapped, || done() && reign.swapping_since.get().is_none_or(in_touch)).await
        }
    }

    /// Proves that this controller still led at some moment after the call. Callers share reads of the store.
    pub fn confirm(&self) -> impl Future<Output = Result<(), Deposed>> + use<> {
        let reign = self.0.reign.clone();
        let check = reign.checks_begun.get() + 1;
        reign.checks_wanted.set(check);
        reign.check_wanted.raise();
        async move { reign.wait(&reign.check_passed, || reign.checks_passed.get() >= check).await }
    }

    /// Waits until the reign is known to be over.
    pub fn deposed(&self) -> impl Future<Output = ()> + use<> {
        let reign = self.0.reign.clone();
        async move { reign.ended.until(|| reign.over.get()).await }
    }
}

impl Drop for Tenure {
    fn drop(&mut self) {
        self.reign.end("it has stepped down");
    }
}

impl Reign {
    fn spawn(
        self: &Rc<Self>,
        duty: impl AsyncFnOnce(&Self) -> Result<Infallible, TurnError> + 'static,
    ) -> Task {
        let reign = self.clone();
        self.store.host.spawn_scoped(async move {
            let (duty, ended) = (pin!(duty(&reign)), reign.ended.until(|| reign.over.get()));
            if let Either::Right((Err(why), _)) = select(pin!(ended), duty).await {
                reign.end(why);
            }
        })
    }

    fn end(&self, why: impl std::fmt::Display) {
        if !self.over.replace(true) {
            tracing::warn!(term = %self.term, "no longer leading: {why}");
            self.queue.take();
            [&self.ended, &self.swapped, &self.check_passed].into_iter().for_each(Signal::raise);
        }
    }

    async fn wait(&self, signal: &Signal, holds: impl Fn() -> bool) -> Result<(), Deposed> {
        signal.until(|| self.over.get() || holds()).await;
        if self.over.get() { Err(Deposed) } else { Ok(()) }
    }

    /// One batch is on its way at a time. Whatever is written meanwhile shares the next.
    async fn commit_batches(&self, mut head: Head) -> Result<Infallible, TurnError> {
        loop {
            let queued = self.queued.until(|| !self.queue.borrow().is_empty());
            if !self.store.is_shared() {
                queued.await;
            } else if self.store.host.timeout(PULSE, queued).await.is_err() {
                self.swap_head(&mut head, self.committed.get(), Transaction::default()).await?;
                continue;
            }
            let batch = self.queue.take();
            let next = Stamp { revision: head.stamp.revision + 1, ..head.stamp };
            self.sent.set(next.revision);
            self.served.set(self.served.get() + 1);
            for (stamp, part) in log::entry(head.stamp, next, &batch) {
                self.swap_head(&mut head, stamp, part).await?;
            }
            self.log_weight.set(self.log_weight.get() + log::weight(&batch));
        }
    }

    async fn swap_head(&self, head: &mut Head, stamp: Stamp, rest: Transaction) -> Result<(), TurnError> {
        let from = codec::seal(head);
        (head.stamp, head.pulse, head.served) = (stamp, head.pulse + 1, self.served.get());
        self.swapping_since.set(Some(self.store.host.now()));
        if !self.store.swap(HEAD, Some(from), codec::seal(head), rest).await.map_err(ReadError::from)? {
            return Err(TurnError::Lost);
        }
        self.swapping_since.set(None);
        self.committed.set(stamp);
        self.swapped.raise();
        Ok(())
    }

    async fn check_head(&self) -> Result<Infallible, TurnError> {
        loop {
            self.check_wanted.until(|| self.checks_wanted.get() > self.checks_begun.get()).await;
            self.checks_begun.set(self.checks_wanted.get());
            let known = self.committed.get();
            let head: Option<Head> = history::read(&self.store, HEAD).await?;
            if !head.is_some_and(|head| head.stamp.reign == known.reign && head.stamp.follows(known)) {
                return Err(TurnError::Lost);
            }
            self.served.set(self.served.get() + 1);
            self.checks_passed.set(self.checks_begun.get());
            self.check_passed.raise();
        }
    }

    async fn compact_log(&self, mut turn: Turn, mut snapshot: Manifest) -> Result<Infallible, TurnError> {
        let host = &self.store.host;
        loop {
            host.sleep(COMPACTION_CHECK).await;
            let target = self.committed.get();
            if target != snapshot.stamp
                && (compaction::is_due(&snapshot, self.log_weight.get()) || host.nudge())
            {
                self.log_weight.set(0);
                snapshot = compaction::compact(&self.store, &mut turn, snapshot, target).await?;
                tracing::info!(revision = target.revision, bytes = snapshot.size_bytes(), "took a snapshot");
            }
        }
    }
}
