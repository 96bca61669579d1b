//! Tells an answer that waits in a connection from one that the node has yet to give.
//!
//! A connection delivers in order, and a probe of reads needs no spindle. So once such a probe has come back over a lane, so
//! has every answer that was ready when it was sent.

use std::cell::Cell;
use std::rc::Rc;

use weir_host::{Instant, Signal};
use weir_wire::node::Probe;

use super::{Lane, Node};

#[derive(Default)]
pub struct Draining {
    /// When the newest probe was sent that has come back or failed.
    drained_to: Cell<Instant>,
    is_probing: Cell<bool>,
    ended: Signal,
}

impl Node {
    /// Waits until the answers that are now on their way over the `lane` have arrived. Callers share their probes.
    pub async fn drained(self: &Rc<Self>, lane: Lane) {
        let (draining, asked_at) = (&self.draining[lane as usize], self.host.now());
        while draining.drained_to.get() < asked_at {
            if !draining.is_probing.replace(true) {
                let (node, sent_at) = (self.clone(), self.host.now());
                self.host.spawn(async move {
                    if node.call_in(lane, &Probe::Read).await.is_ok() {
                        node.note_probe_answered(sent_at);
                    }
                    let draining = &node.draining[lane as usize];
                    draining.drained_to.set(sent_at);
                    draining.is_probing.set(false);
                    draining.ended.raise();
                });
            }
            let before = draining.drained_to.get();
            draining.ended.until(|| !draining.is_probing.get() || draining.drained_to.get() != before).await;
        }
    }
}
