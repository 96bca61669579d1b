//! Compares the nodes with each other, and has those in doubt probed. Only a few can be late at once.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_host::{Host, Instant};
use weir_wire::node::{Probe, Served};

use super::Node;
use super::node::punctuality::Lags;

/// Going round more than one node in this many would make the others late.
const MOST_LATE_ONE_IN: usize = 5;
/// Nor may they have more than this share of the spindles, or the others could not keep their journals from filling.
const MOST_LATE_SPINDLES_PERCENT: u64 = 30;
const PROBES_PER_REVIEW: u32 = 2;
/// An overload puts many nodes in doubt, and probing them all in each review would prolong it. See `journal/slack.md`.
const MOST_PROBED_NODES: usize = 4;
/// A thread without clients probes nobody after this many reviews, and its verdicts run out.
const IDLE_AFTER_REVIEWS: u32 = 8;

#[derive(Default)]
pub struct LateNodes {
    /// When the newest read that has been answered was sent.
    newest_answered: Cell<Instant>,
    reviews_until_idle: Cell<u32>,
}

impl LateNodes {
    /// Notes the answer to a small read. It lags by as long as reads that were sent after it have been overtaking it. A
    /// wait for a spindle is no fault of the node's.
    pub fn note_read(&self, node: &Node, sent_at: Instant, served: Served) {
        let excused = if served.used_spindle { served.took } else { Duration::ZERO };
        let newest = self.newest_answered.get().max(sent_at);
        self.newest_answered.set(newest);
        node.note_lag(Probe::Read, (newest - sent_at).saturating_sub(excused));
        self.note_use();
    }

    pub fn note_use(&self) {
        self.reviews_until_idle.set(IDLE_AFTER_REVIEWS);
    }

    /// The next review is due after `period`.
    pub fn review(&self, host: &Host, nodes: &[Rc<Node>], period: Duration) {
        let all_spindles: u64 = nodes.iter().map(|node| node.spindles()).sum();
        for kind in [Probe::Read, Probe::Append] {
            let all = nodes.iter().fold(Lags::default(), |all, node| all.plus(node.lags(kind)));
            let mut late = Vec::from_iter(nodes.iter().filter(|node| node.is_late()));
            for node in nodes {
                late.retain(|other| other.id != node.id);
                let spindles: u64 = late.iter().chain([&node]).map(|node| node.spindles()).sum();
                let is_bearable = late.len() < nodes.len() / MOST_LATE_ONE_IN
                    && spindles * 100 <= all_spindles * MOST_LATE_SPINDLES_PERCENT;
                node.review(kind, all, late.is_empty() || is_bearable);
                late.extend(Some(node).filter(|node| node.is_late()));
            }
        }
        let is_in_use = self.reviews_until_idle.replace(self.reviews_until_idle.get().saturating_sub(1)) > 0;
        if is_in_use && host.buggify() && !nodes.iter().any(|node| node.is_late()) {
            nodes.iter().choose(&mut host.rng()).inspect(|node| node.feign_lateness());
        }
        let mut watched = Vec::from_iter(nodes.iter().filter(|node| node.renew_watch() && is_in_use));
        if watched.len() > MOST_PROBED_NODES {
            watched = watched.into_iter().choose_multiple(&mut host.rng(), MOST_PROBED_NODES);
        }
        for node in watched {
            let mut rng = host.rng();
            for _ in 0..PROBES_PER_REVIEW {
                let others = nodes.iter().filter(|it| it.id != node.id && !it.is_ejected() && !it.is_late());
                let Some(other) = others.choose(&mut rng) else { continue };
                let pause = host.sleep(period.mul_f32(rng.random()));
                let probe = node.clone().probe_beside(other.clone());
                host.spawn(async move {
                    pause.await;
                    probe.await;
                });
            }
        }
    }
}
