//! Telling a node that is late from a gateway or a network that makes every node late.
//!
//! Once a node's time is up, others are asked the same. If it still answers before any of them, it was not at fault.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{LocalBoxFuture, WeakShared, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use weir_host::{Host, Instant};
use weir_wire::node::Probe;

use super::Node;

/// A witness may have failed together with the node, so one more is asked this often.
const NEXT_AFTER: Duration = Duration::from_millis(15);
const MOST_ASKED: usize = 8;
/// If nobody answers for this long, lateness is not the reason.
const LONGEST_HEARING: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct ReferenceProbe {
    nodes: RefCell<Vec<Weak<Node>>>,
    /// There is one at a time, however many nodes are late. With when it began.
    hearing: RefCell<Option<(Instant, WeakShared<LocalBoxFuture<'static, ()>>)>>,
}

impl ReferenceProbe {
    pub fn add(&self, node: &Rc<Node>) {
        self.nodes.borrow_mut().push(Rc::downgrade(node));
    }

    pub fn dismiss(&self) {
        self.nodes.take();
    }

    /// Resolves once a node has answered a probe that is sent from now on, or none is going to.
    pub async fn hear(&self, host: &Host) {
        let from = host.now();
        loop {
            let single_flight =
                self.hearing.borrow().as_ref().and_then(|(at, weak)| Some((*at, weak.upgrade()?)));
            let (began, hearing) =
                single_flight.filter(|(_, hearing)| hearing.peek().is_none()).unwrap_or_else(|| {
                    let hearing = first_answer(host.clone(), self.likeliest()).boxed_local().shared();
                    self.hearing.replace(hearing.downgrade().map(|weak| (host.now(), weak)));
                    (host.now(), hearing)
                });
            hearing.await;
            if began >= from {
                return;
            }
        }
    }

    /// Whether so many nodes are alive but slow that reading around one would only make the others slower.
    pub fn many_are_slow(&self) -> bool {
        let nodes = self.nodes.borrow();
        let slow = nodes.iter().filter_map(Weak::upgrade).filter(|node| node.is_slow()).count();
        slow > (nodes.len() / 3).max(2)
    }

    fn likeliest(&self) -> Vec<Rc<Node>> {
        let mut nodes: Vec<_> = self.nodes.borrow().iter().filter_map(Weak::upgrade).collect();
        nodes.retain(|node| node.is_up());
        nodes.sort_by_key(|node| (node.is_ejected(), !node.is_trusted()));
        nodes.truncate(MOST_ASKED);
        nodes
    }
}

async fn first_answer(host: Host, witnesses: Vec<Rc<Node>>) {
    let ask = async |(turn, node): (u32, Rc<Node>)| {
        host.sleep(NEXT_AFTER * turn).await;
        node.call(&Probe::Read, Bytes::new()).await.is_ok()
    };
    let answers: FuturesUnordered<_> = (0..).zip(witnesses).map(ask).collect();
    let _ = host.timeout(LONGEST_HEARING, answers.any(ready)).await;
}
