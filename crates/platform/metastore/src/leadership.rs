//! During its term, a leader commits batches, confirms that it still leads, and keeps the log short.
//!
//! The head is changed in [**rounds**](crate::rounds). A round commits whatever was queued when it began, and
//! proves to all who asked before then that the term goes on. Snapshots are written alongside. Finding the
//! store changed by someone else, or giving up on reaching it, ends the term for good.

mod copying;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Either, pending, select};
use futures::lock::Mutex;
use futures::stream::FuturesOrdered;
use weir_core::{MetadataVersion, Restoration, Term};
use weir_host::{Instant, Signal, Task};

use self::copying::RecentBatches;
use crate::history::snapshot::Manifest;
use crate::history::{self, CompactionLock, HEAD, Head, TermHistory, WriteError, codec, compaction, log};
use crate::rounds::{Rounds, Swap};
use crate::store::{RetryingStore, Transaction};

/// How often an idle leader shows its standbys that it still reaches the store.
const HEARTBEAT: Duration = Duration::from_millis(250);
/// While the store is slow, a round begins this long after the last, without waiting for it.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(150);
const MAX_ROUNDS_UNDER_WAY: usize = 16;
/// The heartbeat goes on while a slow store has fewer rounds than this, so that they end no further apart than they began.
/// Otherwise one commit that took [`LONGEST_ABSENCE`] would count as an absence.
const HEARTBEAT_WITH_FEWER_THAN: usize = 12;
/// A leader that the store has kept waiting for this long may have been replaced without knowing it.
const OUT_OF_TOUCH: Duration = Duration::from_secs(1);
/// A longer time without a commit counts as an absence. It is less than a failover and a rollback take together.
const LONGEST_ABSENCE: Duration = Duration::from_secs(3);
const COMPACTION_CHECK: Duration = Duration::from_millis(500);
/// A leader with this many uncommitted bytes resigns. That is most of a full cell's state.
const MAX_QUEUED_BYTES: usize = 256 << 20;

/// The term is over. What was not yet durable may or may not have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this controller no longer leads")]
pub struct Deposed;

/// A place in the sequence of one term's writes. The default comes before all of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WritePosition(u64);

/// The right to change the state. The term ends when the last clone is dropped.
#[derive(Clone)]
pub struct Leadership(Rc<LeaderGuard>);

struct LeaderGuard {
    leader_term: Rc<LeaderTerm>,
    _tasks: [Task; 2],
}

/// What a takeover hands to the term that it begins.
pub(crate) struct TakeoverState {
    pub head: Head,
    pub term_history: TermHistory,
    pub compaction_lock: CompactionLock,
    pub snapshot: Manifest,
    pub log_weight: u64,
    pub leaderless_interval: Duration,
}

struct LeaderTerm {
    store: RetryingStore,
    term: Term,
    term_history: TermHistory,
    leaderless_interval: Duration,
    over: Cell<bool>,
    ended: Signal,

    /// The changes that will make up the next batch.
    queue: RefCell<Vec<u8>>,
    /// When the next round should begin, if anyone waits for it.
    wanted_at: Cell<Option<Instant>>,
    last_began: Cell<Instant>,
    /// Whoever asks for a round now lets it begin this long after the last.
    patience: Cell<Duration>,
    want: Signal,
    /// Whether a caller of the leader waits for it. The leader's own writes do not show that anyone reaches it.
    in_demand: Cell<bool>,
    rounds_begun: Cell<u64>,
    rounds: Rounds,
    /// The round that commits the latest write.
    writing_round: Cell<u64>,
    /// Since when the leader has been waiting for a round to end, if any is under way.
    waiting_since: Cell<Option<Instant>>,
    swapped_at: Cell<Instant>,
    was_absent: Cell<bool>,
    progress: Signal,

    committed: Cell<MetadataVersion>,
    log_weight: Cell<u64>,
    recent: RefCell<RecentBatches>,
    /// The right to write a snapshot, and the one in force. A compaction and a recovery take turns at it.
    snapshots: Mutex<(CompactionLock, Manifest)>,
}

struct EndedRound {
    number: u64,
    metadata_version: MetadataVersion,
    batch: Vec<u8>,
}

impl Leadership {
    pub(crate) fn begin(store: &RetryingStore, takeover_state: TakeoverState) -> Self {
        let TakeoverState { head, term_history, compaction_lock, snapshot, log_weight, leaderless_interval } =
            takeover_state;
        let leader_term = Rc::new(LeaderTerm {
            store: store.clone(),
            term: head.term,
            term_history,
            leaderless_interval,
            over: Cell::new(false),
            ended: Signal::default(),
            queue: RefCell::default(),
            wanted_at: Cell::new(None),
            last_began: Cell::new(store.host.now()),
            patience: Cell::default(),
            want: Signal::default(),
            in_demand: Cell::new(false),
            rounds_begun: Cell::new(0),
            rounds: Rounds::default(),
            writing_round: Cell::new(0),
            waiting_since: Cell::new(None),
            swapped_at: Cell::new(store.host.now()),
            was_absent: Cell::new(false),
            progress: Signal::default(),
            committed: Cell::new(head.metadata_version),
            log_weight: Cell::new(log_weight),
            recent: RefCell::default(),
            snapshots: Mutex::new((compaction_lock, snapshot)),
        });
        let _tasks = [
            leader_term.spawn(async |leader_term| leader_term.run_rounds(head).await),
            leader_term.spawn(async |leader_term| leader_term.compact_log().await),
        ];
        Self(Rc::new(LeaderGuard { leader_term, _tasks }))
    }

    pub fn term(&self) -> Term {
        self.0.leader_term.term
    }

    /// Returns a lower bound on how long the head had been unchanged when this term began. No earlier term committed or
    /// confirmed anything in that time.
    pub fn leaderless_interval(&self) -> Duration {
        self.0.leader_term.leaderless_interval
    }

    /// Whether, since this was last asked, the term has come back from so long an absence that a successor may have
    /// come and been rolled back. The head would look the same.
    pub fn take_absence(&self) -> bool {
        self.0.leader_term.was_absent.take()
    }

    /// Whether such an absence is going on now.
    pub fn is_absent(&self) -> bool {
        let term = &self.0.leader_term;
        term.store.host.now() - term.swapped_at.get() > LONGEST_ABSENCE && term.store.is_shared()
    }

    /// Returns the metadata version of the last batch that is known to be durable.
    pub fn metadata_version(&self) -> MetadataVersion {
        self.0.leader_term.committed.get()
    }

    /// Whether the store holds all that a peer has `seen`. Unlike [`MetadataVersion::follows`], this stays false for
    /// a store that was rolled back, however much it commits afterwards.
    pub fn follows(&self, seen: MetadataVersion) -> bool {
        self.0.leader_term.term_history.includes(self.metadata_version(), seen)
    }

    /// Works like [`Self::follows`], but is false for a version from before a restore, which the backup may not have had.
    pub fn surely_follows(&self, seen: MetadataVersion) -> bool {
        self.follows(seen) && !self.0.leader_term.term_history.takes_on_trust(seen)
    }

    pub fn restoration(&self) -> Option<Restoration> {
        self.0.leader_term.term_history.restoration(self.metadata_version().store)
    }

    /// Whether so much waits for the store that no further work should be taken on. That keeps callers from ending the term.
    pub fn is_congested(&self) -> bool {
        self.0.leader_term.queue.borrow().len() > MAX_QUEUED_BYTES / 8
    }

    /// Queues a change; `None` deletes the key. All that is queued between two awaits commits atomically.
    pub fn write(&self, key: &[u8], value: Option<&[u8]>) {
        let leader_term = &self.0.leader_term;
        if leader_term.queue.borrow().len() > MAX_QUEUED_BYTES {
            leader_term.end("the store cannot keep up");
        }
        if !leader_term.over.get() {
            codec::push_change(&mut leader_term.queue.borrow_mut(), (key, value));
            leader_term.writing_round.set(leader_term.ask_for_round());
        }
    }

    /// Lets the round that `step` asks for begin up to `patience` after the last, so that more changes share its cost.
    /// Anybody else who asks for it has it begin at once.
    pub fn with_patience<T>(&self, patience: Duration, step: impl FnOnce() -> T) -> T {
        let usual = self.0.leader_term.patience.replace(patience);
        let result = step();
        self.0.leader_term.patience.set(usual);
        result
    }

    /// Waits until all that was queued before the call is durable.
    ///
    /// Even with nothing queued, it waits while the store is out of reach. Peers then look for another
    /// controller, instead of staying with one that cannot learn that it was replaced.
    pub fn durable(&self) -> impl Future<Output = Result<(), Deposed>> + use<> {
        self.durable_up_to(self.last_write())
    }

    /// Returns the position that covers all that has been queued so far.
    pub fn last_write(&self) -> WritePosition {
        WritePosition(self.0.leader_term.writing_round.get())
    }

    /// Asks for a round. Once the returned position is durable, the term is known to have gone on after the call.
    pub fn next_round(&self) -> WritePosition {
        WritePosition(self.0.leader_term.ask_for_round())
    }

    pub fn has_passed(&self, mark: WritePosition) -> bool {
        self.0.leader_term.rounds.done() >= mark.0
    }

    /// Waits as [`Self::durable`] does, but only for what had been queued at `mark`.
    pub fn durable_up_to(&self, mark: WritePosition) -> impl Future<Output = Result<(), Deposed>> + use<> {
        self.0.leader_term.clone().wait_for(mark.0)
    }

    /// Proves that this controller still led at some moment after the call. It implies [`Self::durable`].
    pub fn confirm(&self) -> impl Future<Output = Result<(), Deposed>> + use<> {
        self.0.leader_term.in_demand.set(true);
        self.0.leader_term.clone().wait_for(self.0.leader_term.ask_for_round())
    }

    /// Ends the term. What is not yet durable may be lost, and nobody is told that it is durable.
    pub fn resign(&self, why: &str) {
        self.0.leader_term.end(why);
    }

    /// Waits until the term is known to be over.
    pub fn deposed(&self) -> impl Future<Output = ()> + use<> {
        let leader_term = self.0.leader_term.clone();
        async move { leader_term.ended.until(|| leader_term.over.get()).await }
    }
}

impl Drop for LeaderGuard {
    fn drop(&mut self) {
        self.leader_term.end("it has stepped down");
    }
}

impl LeaderTerm {
    fn spawn(
        self: &Rc<Self>,
        task: impl AsyncFnOnce(&Self) -> Result<Infallible, WriteError> + 'static,
    ) -> Task {
        let leader_term = self.clone();
        self.store.host.spawn_scoped(async move {
            let (task, ended) =
                (pin!(task(&leader_term)), leader_term.ended.until(|| leader_term.over.get()));
            if let Either::Right((Err(why), _)) = select(pin!(ended), task).await {
                leader_term.end(why);
            }
        })
    }

    fn end(&self, why: impl std::fmt::Display) {
        if !self.over.replace(true) {
            tracing::warn!(term = %self.term, "no longer leading: {why}");
            self.queue.take();
            self.ended.raise();
            self.progress.raise();
        }
    }

    fn ask_for_round(&self) -> u64 {
        let at = self.last_began.get() + self.patience.get();
        if self.wanted_at.get().is_none_or(|wanted_at| at < wanted_at) {
            self.wanted_at.set(Some(at));
            self.want.raise();
        }
        self.rounds_begun.get() + 1
    }

    async fn wait_for(self: Rc<Self>, round: u64) -> Result<(), Deposed> {
        let in_touch = |since| self.store.host.now() - since < OUT_OF_TOUCH;
        let done = || self.rounds.done() >= round && self.waiting_since.get().is_none_or(in_touch);
        self.progress.until(|| self.over.get() || done()).await;
        if self.over.get() { Err(Deposed) } else { Ok(()) }
    }

    async fn run_rounds(&self, mut head: Head) -> Result<Infallible, WriteError> {
        let (host, mut under_way) = (&self.store.host, FuturesOrdered::new());
        loop {
            let due = pin!(self.until_round_is_due(under_way.len()));
            let next_end =
                async { if under_way.is_empty() { pending().await } else { under_way.next().await } };
            let ended = match select(pin!(next_end), due).await {
                Either::Left((ended, _)) => ended,
                Either::Right(_) => None,
            };
            if let Some(ended) = ended {
                self.waiting_since.set((!under_way.is_empty()).then(|| host.now()));
                self.end_round(ended?);
            } else {
                self.last_began.set(host.now());
                self.waiting_since.set(self.waiting_since.get().or(Some(self.last_began.get())));
                under_way.push_back(self.begin_round(&mut head));
            }
        }
    }

    async fn until_wanted(&self) {
        let host = &self.store.host;
        loop {
            let at = self.want.until_some(|| self.wanted_at.get()).await;
            let (now, is_hurried) = (host.now(), self.want.until(|| self.wanted_at.get() != Some(at)));
            if at <= now || host.timeout(at - now, is_hurried).await.is_err() {
                return;
            }
        }
    }

    async fn until_round_is_due(&self, under_way: usize) {
        let (host, wanted) = (&self.store.host, self.until_wanted());
        match (under_way, self.store.is_shared()) {
            (0, true) => _ = host.timeout(HEARTBEAT, wanted).await,
            (0, false) => wanted.await,
            (1..MAX_ROUNDS_UNDER_WAY, true) => {
                host.sleep_until(self.last_began.get() + BETWEEN_ROUNDS).await;
                match under_way < HEARTBEAT_WITH_FEWER_THAN {
                    true => _ = host.timeout(HEARTBEAT - BETWEEN_ROUNDS, wanted).await,
                    false => wanted.await,
                }
            }
            _ => pending().await,
        }
    }

    /// Takes what is queued, and moves `head` on to what it will be after the round.
    fn begin_round(&self, head: &mut Head) -> impl Future<Output = Result<EndedRound, WriteError>> + use<'_> {
        let number = self.rounds_begun.get() + 1;
        self.rounds_begun.set(number);
        self.wanted_at.set(None);
        let (batch, served) = (self.queue.take(), head.served + u64::from(self.in_demand.take()));
        let from = head.metadata_version;
        let mut swap = |(metadata_version, rest)| {
            let to = Head { metadata_version, heartbeat: head.heartbeat + 1, served, ..head.clone() };
            Swap::new(head, to, rest)
        };
        let swaps: Vec<Swap> = if !batch.is_empty() {
            log::entry(from, MetadataVersion { revision: from.revision + 1, ..from }, &batch)
                .map(swap)
                .collect()
        } else if self.store.is_shared() {
            // A read should do, but etcd has served stale ones after a member was paused. A write goes through its log.
            vec![swap((from, Transaction::default()))]
        } else {
            Vec::new()
        };
        let head = head.clone();
        async move {
            if swaps.is_empty() && history::read(&self.store, HEAD).await?.as_ref() != Some(&head) {
                return Err(WriteError::Lost);
            }
            self.rounds.run(&self.store, number, swaps).await?;
            Ok(EndedRound { number, metadata_version: head.metadata_version, batch })
        }
    }

    fn end_round(&self, round: EndedRound) {
        let now = self.store.host.now();
        let gap = now - self.swapped_at.replace(now);
        if gap > LONGEST_ABSENCE && self.store.is_shared() {
            tracing::warn!(?gap, "no commit has ended for so long that the store must be validated again");
            self.was_absent.set(true);
        }
        let former = self.committed.replace(round.metadata_version);
        if !round.batch.is_empty() {
            self.log_weight.set(self.log_weight.get() + log::weight(&round.batch));
            self.recent.borrow_mut().push(former, round.batch);
        }
        self.rounds.note_done(round.number);
        self.progress.raise();
    }

    async fn compact_log(&self) -> Result<Infallible, WriteError> {
        let host = &self.store.host;
        loop {
            host.sleep(COMPACTION_CHECK).await;
            let (compaction_lock, snapshot) = &mut *self.snapshots.lock().await;
            let target = self.committed.get();
            if target != snapshot.metadata_version
                && (compaction::is_due(snapshot, self.log_weight.get()) || host.buggify())
            {
                self.log_weight.set(0);
                *snapshot = compaction::compact(&self.store, compaction_lock, *snapshot, target).await?;
                tracing::info!(revision = target.revision, bytes = snapshot.size_bytes(), "took a snapshot");
            }
        }
    }
}
