//! How a node's silence makes it suspect and then lost, and how it comes up again.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::NodeId;
use weir_core::compat::Added;
use weir_host::Instant;
use weir_wire::types::NodeState;

use super::{FAILOVER_GRACE, Membership, Node, NodeChange, SUSPECT_AFTER};
use crate::context::{Context, OWN_PAUSE, TICK};

/// A node must be up for this many seconds to work off one of downtime.
const UPTIME_PER_DOWNTIME: u32 = 4;
/// A process that was refused stays in status for this long.
const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(10);

pub fn count_domains<'a>(nodes: impl Iterator<Item = &'a Node>) -> usize {
    nodes.map(|node| node.domain_number).collect::<BTreeSet<_>>().len()
}

impl Membership {
    /// Stops every node's clock for a `pause` of the controller's own.
    pub fn discount_pause(&mut self, pause: Duration) {
        self.all.iter_mut().for_each(|node| node.last_heard += pause);
        self.last_watched = self.last_watched.map(|at| at + pause);
    }

    /// Begins a check of every node's silence, and returns how much of the time since the last check counts against
    /// them. A late check has queued behind other work, and so may the heartbeats, so it counts as only one tick.
    /// Suspecting every node by mistake would add minutes of work in a full cell.
    pub fn begin_watch(&mut self, now: Instant) -> Duration {
        self.refused.retain(|_, (at, _)| now - *at < REFUSAL_SHOWN_FOR);
        let elapsed = now - self.last_watched.replace(now).unwrap_or(now);
        if elapsed <= OWN_PAUSE {
            return elapsed;
        }
        for node in self.all.iter_mut().filter(|node| node.last_heard < now) {
            node.last_heard = (node.last_heard + (elapsed - TICK)).min(now);
        }
        TICK
    }

    /// The node's heartbeat went unanswered, so it will be trying the other controllers for a while, and is given time
    /// for that.
    pub fn expect_failover(&mut self, name: &str, now: Instant) {
        if let Ok(id) = self.named(name) {
            self.node_mut(id).last_heard = self[id].last_heard.max(now + FAILOVER_GRACE);
        }
    }

    /// Updates a node's state by its silence. It is declared lost only if `may_give_up` is set.
    pub fn check_silence(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        elapsed: Duration,
        may_give_up: bool,
    ) -> NodeChange {
        let node = self.node_mut(id);
        let silence = cx.now - node.last_heard;
        if silence >= SUSPECT_AFTER {
            node.inventory.outdate();
        }
        match node.state {
            NodeState::Up if silence >= SUSPECT_AFTER => {
                node.downtime += silence;
                return self.set_state(cx, id, NodeState::Suspect);
            }
            NodeState::Up => node.downtime = node.downtime.saturating_sub(elapsed / UPTIME_PER_DOWNTIME),
            // It would be up by now if the leader had not kept it waiting.
            NodeState::Suspect if node.inventory.is_held_up && node.trouble.is_none() => {}
            NodeState::Suspect => {
                node.downtime += elapsed;
                if node.downtime >= cx.config.rebuild_after && may_give_up {
                    return match node.record.maintenance {
                        Some(_) => self.note_overdue(id),
                        None => self.set_state(cx, id, NodeState::Lost),
                    };
                }
            }
            NodeState::Lost => {}
        }
        NodeChange::None
    }

    /// Saves a suspect node's downtime once a second, so that it is lost in time however often the leader changes.
    pub fn record_downtime(&mut self, cx: &mut Context, id: NodeId) {
        let node = self.node_mut(id);
        let downtime = Duration::from_secs(node.downtime.min(cx.config.rebuild_after).as_secs());
        let record = Added::always(downtime);
        if node.state == NodeState::Suspect
            && !downtime.is_zero()
            && record.get() > node.record.downtime.get()
        {
            node.record.downtime = record;
            self.save_node(cx, id);
        }
    }

    /// The node has shown that it works. What an earlier leader held against it may have been that leader's own fault.
    pub(super) fn clear_recorded_downtime(&mut self, cx: &mut Context, id: NodeId) {
        if std::mem::take(&mut self.node_mut(id).record.downtime).get().is_some() {
            self.save_node(cx, id);
        }
    }

    /// Whether this controller hears from fewer failure domains than it misses. That is nearly always its own network, and
    /// what it then believes of the cell's room is wrong.
    pub fn misses_most_domains(&self, now: Instant) -> bool {
        let members = || self.iter().map(|(_, node)| node).filter(|node| !node.record.forgotten);
        let is_present = |node: &&Node| node.is_up() || node.answers(now);
        let missed = members().filter(|node| !is_present(node) && !node.pieces.is_empty());
        let missed = count_domains(missed);
        missed > 0 && missed > count_domains(members().filter(is_present))
    }

    /// The node may have lost pieces, or can store none. It is not up again before its next inventory.
    pub(super) fn mark_suspect(&mut self, cx: &mut Context, id: NodeId) -> NodeChange {
        self.node_mut(id).inventory.outdate();
        if self[id].is_up() { self.set_state(cx, id, NodeState::Suspect) } else { NodeChange::None }
    }

    /// A new leader cannot tell whether a node is needed as a recorder before it has heard from the node.
    pub fn settle_state(&mut self, id: NodeId) {
        let node = self.node_mut(id);
        node.has_new_state &= node.is_unchecked();
    }

    pub(super) fn set_state(&mut self, cx: &mut Context, id: NodeId, state: NodeState) -> NodeChange {
        let node = self.node_mut(id);
        if node.state == state {
            return NodeChange::None;
        }
        tracing::info!(node = node.name(), from = ?node.state, to = ?state, "a node's state has changed");
        if node.is_up() {
            node.absent_since = cx.now;
            node.downtime += node.record.downtime.get().copied().unwrap_or_default();
        }
        if state == NodeState::Up && node.record.maintenance.is_some() {
            node.downtime = Duration::ZERO;
        }
        (node.state, node.has_new_state, node.came_empty) = (state, true, node.pieces.is_empty());
        node.is_overdue = false;
        node.downtime = node.downtime.min(cx.config.rebuild_after);
        let lost = state == NodeState::Lost;
        if std::mem::replace(&mut node.record.lost, lost) != lost {
            self.save_node(cx, id);
        }
        if state == NodeState::Up {
            self.recording.reports.note_return(self.all[id.0 as usize].name());
        }
        if lost { NodeChange::Lost } else { NodeChange::Availability }
    }
}
