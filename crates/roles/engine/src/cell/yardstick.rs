//! Measures a cell's nodes against each other. That gives the one deadline for an answer, and tells a node that is at fault
//! from a gateway, a network or a load that makes every node slow.

use std::cell::{Cell, RefCell};
use std::rc::{Rc, Weak};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_core::NodeId;
use weir_host::{Host, Instant, Signal};
use weir_wire::node::{Probe, Served};

use super::detours::Detours;
use super::node::punctuality::Others;
use super::node::verdict::SILENT_AFTER;
use super::{Node, Verdict};

/// An answer that needs no spindle is late after this long, and its node is probed.
pub const LATE_AFTER: Duration = Duration::from_millis(20);
/// The wait for spindles is an average over about this many reads. A disk that hangs answers none, and so adds nothing.
const READS_REMEMBERED: u32 = 64;
const LONGEST_SPINDLE_WAIT: Duration = Duration::from_secs(5);
/// Some spindles have far longer queues than the average.
const LONGEST_QUEUE_PER_USUAL: u32 = 8;
/// Going round more than one node in this many would make the others late.
const MOST_LATE_ONE_IN: usize = 5;
/// Nor may they have more than this share of the spindles, or the others could not keep their journals from filling.
const MOST_LATE_SPINDLES_PERCENT: u64 = 30;
/// In a large cell some node has always just paused.
const FEW_IS_ONE_IN: usize = 16;
const PROBES_PER_REVIEW: u32 = 2;
/// An overload puts many nodes in doubt, and probing them all in each review would prolong it. See `journal/slack.md`.
const MOST_PROBED_NODES: usize = 4;
/// A thread without clients probes nobody after this many reviews, and its verdicts run out.
const IDLE_AFTER_REVIEWS: u32 = 8;

pub struct Yardstick {
    host: Host,
    nodes: RefCell<Vec<Weak<Node>>>,
    /// This is raised when a node may have come to be gone around.
    pub changed: Signal,
    /// When the newest small read or probe that has been answered was sent.
    newest_answered: Cell<Instant>,
    /// When a node was last probed only to have such an answer.
    witness_asked_at: Cell<Instant>,
    pub detours: Detours,
    /// How long nodes have lately taken over reads that needed a spindle.
    spindle_wait: Cell<Duration>,
    is_overloaded: Cell<bool>,
    reviews_until_idle: Cell<u32>,
}

impl Yardstick {
    pub fn new(host: &Host) -> Self {
        Self {
            host: host.clone(),
            nodes: RefCell::default(),
            changed: Signal::default(),
            newest_answered: Cell::default(),
            witness_asked_at: Cell::default(),
            detours: Detours::default(),
            spindle_wait: Cell::default(),
            is_overloaded: Cell::new(false),
            reviews_until_idle: Cell::new(0),
        }
    }

    pub fn add(&self, node: &Rc<Node>) {
        self.nodes.borrow_mut().push(Rc::downgrade(node));
    }

    pub fn dismiss(&self) {
        self.nodes.take();
    }

    fn nodes(&self) -> Vec<Rc<Node>> {
        self.nodes.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn count(&self, holds: impl Fn(&Node) -> bool) -> usize {
        self.nodes.borrow().iter().filter_map(Weak::upgrade).filter(|node| holds(node)).count()
    }

    pub fn are_few(&self, holds: impl Fn(&Node) -> bool) -> bool {
        self.count(holds) <= self.nodes.borrow().len() / FEW_IS_ONE_IN
    }

    pub fn deadline(&self) -> Duration {
        self.detours.deadline()
    }

    pub fn note_false_alarm(&self) {
        self.detours.note_false_alarm();
        self.count_busy_nodes();
    }

    /// The cell is unsteady once more nodes have lately been slow to answer probes than could be gone around, and until half
    /// as many have.
    pub fn count_slow_nodes(&self) {
        let one_in = MOST_LATE_ONE_IN * if self.detours.is_unsteady() { 2 } else { 1 };
        let bearable = (self.nodes.borrow().len() / one_in).max(2);
        self.detours.set_unsteady(self.count(Node::was_lately_slow) > bearable);
    }

    /// Returns how long a read may wait for a spindle, beyond the time for which any is waited for.
    pub fn longest_queue(&self) -> Duration {
        self.spindle_wait.get() * LONGEST_QUEUE_PER_USUAL
    }

    pub fn note_spindle_wait(&self, took: Duration) {
        self.spindle_wait.update(|usual| {
            usual - usual / READS_REMEMBERED + took.min(LONGEST_SPINDLE_WAIT) / READS_REMEMBERED
        });
    }

    /// Whether so many nodes are late even with probes of their reads that to go around one would only move its queue.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.get()
    }

    pub fn count_busy_nodes(&self) {
        self.is_overloaded.set(self.count(Node::shows_overload) > (self.nodes.borrow().len() / 3).max(2));
    }

    pub fn most_keep_up(&self) -> bool {
        3 * self.count(|node| node.is_up() && node.is_behind_with_appends()) <= self.nodes.borrow().len()
    }

    pub fn note_answered(&self, sent_at: Instant) {
        self.newest_answered.update(|newest| newest.max(sent_at));
    }

    /// Whether any node has answered a call that was sent since `from`. If not, one is asked that is not the `suspect`.
    pub fn has_answer_sent_since(self: &Rc<Self>, from: Instant, suspect: NodeId) -> bool {
        let (now, has_answer) = (self.host.now(), self.newest_answered.get() >= from);
        // Another node may have failed together with the suspect, so more are asked, but ever less often.
        if !has_answer && now - self.witness_asked_at.get() >= SILENT_AFTER.max((now - from) / 4) {
            self.witness_asked_at.set(now);
            if let Some(witness) = self.witness_for(suspect, &self.nodes()) {
                let (this, answer) = (self.clone(), witness.call(&Probe::Read));
                self.host.spawn(async move { answer.await.iter().for_each(|_| this.note_answered(now)) });
            }
        }
        has_answer
    }

    fn witness_for(&self, suspect: NodeId, nodes: &[Rc<Node>]) -> Option<Rc<Node>> {
        let others = nodes.iter().filter(|it| it.id != suspect && it.is_up());
        let sound = others.filter(|it| it.verdict(Probe::Read) < Verdict::Silent && !it.is_late());
        sound.choose(&mut self.host.rng()).cloned()
    }

    /// Notes the answer to a small read. It lags by as long as reads that were sent after it have been overtaking it. A
    /// wait for a spindle is no fault of the node's.
    pub fn note_read(&self, node: &Node, sent_at: Instant, served: Served) {
        let excused = if served.used_spindle { served.took } else { Duration::ZERO };
        self.note_answered(sent_at);
        node.note_lag(Probe::Read, (self.newest_answered.get() - sent_at).saturating_sub(excused));
        self.note_use();
    }

    pub fn note_use(&self) {
        self.reviews_until_idle.set(IDLE_AFTER_REVIEWS);
    }

    /// Decides which nodes are late. It must be called once in each `period`. In an overload none is.
    pub fn review(&self, period: Duration) {
        let nodes = self.nodes();
        self.count_slow_nodes();
        self.detours.review(period);
        nodes.iter().for_each(|node| node.let_verdict_lapse());
        self.count_busy_nodes();
        if self.is_overloaded() {
            return nodes.iter().for_each(|node| node.forget_lags());
        }
        review_lags(&nodes, self.detours.is_unsteady());
        let is_in_use = self.reviews_until_idle.replace(self.reviews_until_idle.get().saturating_sub(1)) > 0;
        // The simulator's random loads seldom find a node late.
        if is_in_use && self.host.buggify() && !nodes.iter().any(|node| node.is_late()) {
            nodes.iter().choose(&mut self.host.rng()).inspect(|node| node.make_late());
        }
        let mut watched = Vec::from_iter(nodes.iter().filter(|node| node.renew_watch() && is_in_use));
        if watched.len() > MOST_PROBED_NODES {
            watched = watched.into_iter().choose_multiple(&mut self.host.rng(), MOST_PROBED_NODES);
        }
        for node in watched {
            for witness in (0..PROBES_PER_REVIEW).filter_map(|_| self.witness_for(node.id, &nodes)) {
                let pause = self.host.sleep(period.mul_f32(self.host.rng().random()));
                let probe = node.clone().probe_beside(witness);
                self.host.spawn(async move {
                    pause.await;
                    probe.await;
                });
            }
        }
    }
}

/// Only a few nodes can be late at once. So each is measured against the worst of those that must be kept in any case.
fn review_lags(nodes: &[Rc<Node>], is_unsteady: bool) {
    let all_spindles: u64 = nodes.iter().map(|node| node.spindles()).sum();
    for kind in [Probe::Read, Probe::Append] {
        let mut usual = Vec::from_iter(nodes.iter().map(|node| node.usual_lag_seconds(kind)));
        usual.sort_unstable_by(|a, b| b.total_cmp(a));
        let others = Others {
            seconds: usual.get((nodes.len() / MOST_LATE_ONE_IN).max(1)).copied().unwrap_or(0.0),
            are_unsteady: is_unsteady,
        };
        let mut late = Vec::from_iter(nodes.iter().filter(|node| node.is_late()));
        for node in nodes {
            late.retain(|other| other.id != node.id);
            let spindles: u64 = late.iter().chain([&node]).map(|node| node.spindles()).sum();
            let is_bearable = late.len() < nodes.len() / MOST_LATE_ONE_IN
                && spindles * 100 <= all_spindles * MOST_LATE_SPINDLES_PERCENT;
            node.review(kind, others, late.is_empty() || is_bearable);
            late.extend(Some(node).filter(|node| node.is_late()));
        }
    }
}
