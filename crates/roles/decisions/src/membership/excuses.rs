//! Keeps an operator's word that no log is to wait for a node, for as long as the node is away as it was then.

use std::time::Duration;

use weir_core::compat::{Added, Gate};
use weir_core::{NodeId, PieceId};
use weir_host::Instant;

use super::{Membership, Node};
use crate::context::Context;

/// A gateway goes on reporting a wait for a moment after it has ended.
const WAITS_OUTDATED_AFTER: Duration = Duration::from_secs(5);

impl Node {
    /// Whether it has answered for so long that what gateways say of it is not from before its return.
    pub fn is_long_back(&self, now: Instant) -> bool {
        now - self.answering_since >= WAITS_OUTDATED_AFTER
    }

    /// Whether it is out of the leader's reach, or one of its disks is.
    pub fn is_absent(&self, now: Instant) -> bool {
        !self.record.forgotten
            && (!self.can_vouch(now) || self.disks.reports.iter().any(|disk| disk.state.is_lost()))
    }
}

impl Membership {
    /// The word covers the node's pieces `below` that one.
    pub fn excuse(&mut self, cx: &mut Context, gate: Gate<11>, id: NodeId, below: PieceId) {
        let node = self.node_mut(id);
        (node.record.excused_below, node.has_called_since_word) = (Added::new(gate, below), false);
        self.save_node(cx, id);
    }

    /// Whether the node has all its pieces at hand again, or has fallen silent with those that it had.
    pub fn has_outlived_excuse(&self, now: Instant, id: NodeId, is_absent: impl Fn() -> bool) -> bool {
        let node = &self[id];
        node.record.excused_below.get().is_some()
            && node.has_called_since_word
            && !(node.answers(now) && is_absent())
    }

    /// Returns whether it had one.
    pub fn end_excuse(&mut self, cx: &mut Context, id: NodeId) -> bool {
        if self[id].record.excused_below.get().is_none() {
            return false;
        }
        tracing::info!(node = self[id].name(), "logs wait for a node again");
        self.node_mut(id).record.excused_below = Added::default();
        self.save_node(cx, id);
        true
    }
}
