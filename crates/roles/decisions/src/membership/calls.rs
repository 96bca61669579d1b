//! Whether a node can be called. Its heartbeats show only that it can call, and a firewall may block one direction.

use std::time::Duration;

use weir_core::NodeId;
use weir_core::compat::Gate;
use weir_host::Instant;
use weir_wire::node::Ping;

use super::{Membership, Node, NodeChange};
use crate::context::{Context, NodeCommand};

const PING_EVERY: Duration = Duration::from_secs(5);
/// A node is suspect when calls to it have failed for this long. Each has been tried through other nodes too.
const FAILING_FOR: Duration = Duration::from_secs(4);

pub struct Calls {
    /// There is none while a ping is under way.
    next_ping: Option<Instant>,
    /// When the first and the last call failed, since one was last answered or the node was silent.
    failed: Option<(Instant, Instant)>,
}

impl Calls {
    pub(super) fn new(now: Instant) -> Self {
        Self { next_ping: Some(now + PING_EVERY), failed: None }
    }
}

impl Node {
    pub fn cannot_be_called(&self) -> bool {
        self.calls.failed.is_some_and(|(first, last)| last - first >= FAILING_FOR)
    }
}

impl Membership {
    pub fn ping_if_due(&mut self, cx: &mut Context, id: NodeId) {
        let node = self.node_mut(id);
        if !node.answers(cx.now) {
            node.calls.failed = None;
        } else if node.calls.next_ping.take_if(|at| *at <= cx.now).is_some() {
            cx.send(id, NodeCommand::Ping(Ping { gate: Gate::ALWAYS }));
        }
    }

    /// A node that cannot be called is suspect. So it is up again only after an inventory, and is lost in the end.
    pub fn note_call(&mut self, cx: &mut Context, id: NodeId, is_answered: bool) -> NodeChange {
        let calls = &mut self.node_mut(id).calls;
        calls.next_ping.get_or_insert(cx.now + PING_EVERY);
        calls.failed = (!is_answered).then(|| (calls.failed.map_or(cx.now, |(first, _)| first), cx.now));
        // If most calls fail, the fault is probably this controller's, and gateways can still use those nodes.
        let heard = || self.iter().map(|(_, node)| node).filter(|node| node.answers(cx.now));
        let is_own_fault =
            || 2 * heard().filter(|node| node.calls.failed.is_some()).count() >= heard().count();
        if self[id].is_up() && self[id].cannot_be_called() && !is_own_fault() {
            self.mark_suspect(cx, id)
        } else {
            NodeChange::None
        }
    }
}
