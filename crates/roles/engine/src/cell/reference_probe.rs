//! Tells a late node apart from a gateway or a network that makes every node late.
//!
//! Once a node's probe has timed out, other nodes are sent the same probe. If the late node still answers before any
//! of them, it was not at fault.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use futures::future::{LocalBoxFuture, WeakShared, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use weir_host::{Host, Instant};
use weir_wire::node::Probe;

use super::Node;
use super::node::health::is_panic_mode;

/// Another node may have failed together with the late one, so one more is asked this often.
const NEXT_AFTER: Duration = Duration::from_millis(15);
const MOST_ASKED: usize = 8;
/// If nobody answers for this long, lateness is not the reason.
const LONGEST_ROUND: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ReferenceProbe {
    nodes: RefCell<Vec<Weak<Node>>>,
    /// The round of probes that is under way, and when it began. There is one at a time, however many nodes are late.
    round: RefCell<Option<(Instant, WeakShared<LocalBoxFuture<'static, ()>>)>>,
}

impl ReferenceProbe {
    pub fn add(&self, node: &Rc<Node>) {
        self.nodes.borrow_mut().push(Rc::downgrade(node));
    }

    pub fn dismiss(&self) {
        self.nodes.take();
    }

    /// Resolves once a node has answered a probe that is sent from now on, or none is going to.
    pub async fn answered(&self, host: &Host) {
        let from = host.now();
        loop {
            let current = self.round.borrow().as_ref().and_then(|(at, weak)| Some((*at, weak.upgrade()?)));
            let (began, round) = current.filter(|(_, round)| round.peek().is_none()).unwrap_or_else(|| {
                let round = first_answer(host.clone(), self.likeliest()).boxed_local().shared();
                self.round.replace(round.downgrade().map(|weak| (host.now(), weak)));
                (host.now(), round)
            });
            round.await;
            if began >= from {
                return;
            }
        }
    }

    pub fn is_panic_mode(&self) -> bool {
        let nodes = self.nodes.borrow();
        let slow =
            nodes.iter().filter_map(Weak::upgrade).filter(|node| node.counts_towards_panic_mode()).count();
        is_panic_mode(slow, nodes.len())
    }

    fn likeliest(&self) -> Vec<Rc<Node>> {
        let mut nodes: Vec<_> = self.nodes.borrow().iter().filter_map(Weak::upgrade).collect();
        nodes.retain(|node| node.is_up());
        nodes.sort_by_key(|node| (node.is_ejected(), !node.health().is_healthy()));
        nodes.truncate(MOST_ASKED);
        nodes
    }
}

async fn first_answer(host: Host, others: Vec<Rc<Node>>) {
    let ask = async |(turn, node): (u32, Rc<Node>)| {
        host.sleep(NEXT_AFTER * turn).await;
        node.call(&Probe::Read).await.is_ok()
    };
    let answers: FuturesUnordered<_> = (0..).zip(others).map(ask).collect();
    let _ = host.timeout(LONGEST_ROUND, answers.any(ready)).await;
}
