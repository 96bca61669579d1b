//! Measures how far a node's answers lag behind those of others, for its [`Punctuality`].
//!
//! Clients' requests give most of the evidence, at no cost. A node that is in doubt may get none of them, so it is
//! *watched*: it is probed at random moments, together with another node.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use weir_host::Instant;
use weir_wire::node::{Probe, Served};

use super::Node;
use super::punctuality::{Lags, Others, Punctuality};

const WATCHED_FOR_REVIEWS: u32 = 2;
/// A node that takes longer is left to its own [probes](super::probing).
const LONGEST_PROBE: Duration = Duration::from_secs(1);
/// A node is not believed if it says that it has gathered for longer.
const LONGEST_GATHERING: Duration = Duration::from_millis(5);
/// This is for each append, so it is forgotten after a few hundred.
const GATHERING_FADES_BY: Duration = Duration::from_micros(10);

#[derive(Default)]
struct Account {
    lags: Cell<Lags>,
    record: Cell<Punctuality>,
}

#[derive(Default)]
pub struct LagAccounts {
    reads: Account,
    appends: Account,
    reviews_to_watch: Cell<u32>,
    gathers_for: Cell<Duration>,
}

impl Node {
    /// Whether logs should keep off the node.
    pub(in crate::cell) fn is_late(&self) -> bool {
        self.lag.reads.record.get().is_late() || self.lag.appends.record.get().is_late()
    }

    pub fn is_late_with_reads(&self) -> bool {
        self.lag.reads.record.get().is_late()
    }

    fn account(&self, kind: Probe) -> &Account {
        if kind == Probe::Read { &self.lag.reads } else { &self.lag.appends }
    }

    /// Notes the answer to a read. Only of a small one is it said when it was sent, since large ones queue on the way.
    pub fn note_served(&self, sent_at: Option<Instant>, served: Served) {
        if served.used_spindle {
            self.yardstick.note_spindle_wait(served.took);
        }
        if let Some(sent_at) = sent_at {
            self.probes.newest_served.update(|newest| newest.max(sent_at));
            self.yardstick.note_read(self, sent_at, served);
        }
    }

    pub(in crate::cell) fn note_lag(&self, kind: Probe, lag: Duration) {
        self.account(kind).lags.update(|lags| lags.with(lag));
    }

    /// Notes an answer to a call that others were sent too. The calls may have queued behind each other on the way.
    pub fn compare(&self, kind: Probe, took: Duration, others_took: Duration) {
        self.note_lag(kind, took.saturating_sub(2 * others_took));
    }

    /// Returns the longest that the node has lately kept an append waiting on purpose, for others to share its commit.
    pub fn gathers_for(&self) -> Duration {
        self.lag.gathers_for.get()
    }

    pub fn note_gathered(&self, time: Duration) {
        let faded = self.gathers_for().saturating_sub(GATHERING_FADES_BY);
        self.lag.gathers_for.set(faded.max(time.min(LONGEST_GATHERING)));
    }

    /// Has the node probed for a moment, because it has been given up on once.
    pub fn watch(&self) {
        self.lag.reviews_to_watch.set(WATCHED_FOR_REVIEWS);
    }

    pub(in crate::cell) fn usual_lag_seconds(&self, kind: Probe) -> f32 {
        let Account { lags, record } = self.account(kind);
        record.get().usual_seconds_with(lags.get())
    }

    pub(in crate::cell) fn review(&self, kind: Probe, others: Others, may_become_late: bool) {
        let Account { lags, record } = self.account(kind);
        // A crowded journal is a matter of load. Logs go round it too, but not at the cost of room.
        let is_excused = kind == Probe::Append && self.has_crowded_journal();
        let before =
            record.replace(record.get().after_review(lags.take(), others, may_become_late && !is_excused));
        if before.is_late() != record.get().is_late() {
            let is_late = record.get().is_late();
            tracing::info!(node = self.name(), ?kind, is_late, "a node's lag behind the others has changed");
            self.yardstick.changed.raise();
        }
    }

    /// Returns whether to probe the node until the next review.
    pub(in crate::cell) fn renew_watch(&self) -> bool {
        let LagAccounts { reads, appends, reviews_to_watch, .. } = &self.lag;
        let is_wanted = reviews_to_watch.replace(reviews_to_watch.get().saturating_sub(1)) > 0
            || reads.record.get().is_in_doubt()
            || appends.record.get().is_in_doubt()
            || self.viewed(|view| view.is_reported_late.get() == Some(&true));
        is_wanted && self.is_up()
    }

    pub(in crate::cell) async fn probe_beside(self: Rc<Self>, other: Rc<Self>) {
        let time = async |node: &Node, kind: Probe| {
            let sent_at = self.host.now();
            let answer = self.host.timeout(LONGEST_PROBE, node.call(&kind)).await;
            matches!(answer, Ok(Ok((Ok(()), _)))).then(|| self.host.now() - sent_at)
        };
        let race = async |kind| {
            if let (Some(own), Some(others)) = join(time(&self, kind), time(&other, kind)).await {
                self.compare(kind, own, others);
                other.compare(kind, others, own);
            }
        };
        join(race(Probe::Read), race(Probe::Append)).await;
    }

    /// Takes the node for late, whatever its lags have been.
    pub(in crate::cell) fn make_late(&self) {
        self.lag.reads.record.update(Punctuality::made_late);
        tracing::info!(node = self.name(), "a node is late, since it keeps being given up on");
        self.yardstick.changed.raise();
    }

    pub(in crate::cell) fn forget_lags(&self) {
        for Account { lags, record } in [&self.lag.reads, &self.lag.appends] {
            lags.take();
            record.take();
        }
    }
}
