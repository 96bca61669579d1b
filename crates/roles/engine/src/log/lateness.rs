//! Decides what to do about an append that some copies have not answered yet. Nothing here does I/O.
//!
//! Leaving a node costs an extent, and sends the same records again. That helps only if the node is at fault. A busy
//! node would be swapped for another busy one, and a queue in the network would only grow.

use std::time::Duration;

use weir_core::NodeId;

/// A node that seems frozen is waited for this long, so that a machine may pause for 50 ms and lose no log.
pub const FROZEN_WAITED_FOR: Duration = Duration::from_millis(55);
/// A node that is working through a backlog is waited for this long.
const BACKLOG_WAITED_FOR: Duration = Duration::from_millis(700);
/// A queue in the network is waited for this long.
const NETWORK_WAITED_FOR: Duration = Duration::from_secs(3);
/// A copy that has been waited for this long may well be given up on, whatever the reason.
const PREPARE_TO_LEAVE_AFTER: Duration = Duration::from_millis(150);

/// A copy that owes an answer.
#[derive(Clone, Copy, Debug)]
pub struct Straggler {
    pub node: NodeId,
    pub cause: Cause,
    /// Whether another extent is likely to be placed without it.
    pub can_be_avoided: bool,
}

/// Why a node is late, as far as its probes tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The node has failed a probe that others passed, or cannot be reached.
    Unresponsive,
    /// Nothing at all has come from the node since it was probed, while another node has answered.
    SeemsFrozen,
    /// The node's read probes are late too, but so are those of other nodes.
    Network,
    /// The node has acknowledged no append for a long time, while most nodes keep up.
    StalledJournal,
    /// The node is busy, or has not been probed yet.
    Backlog,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    /// Open an extent without these nodes, and go on waiting. The controller and its store are then off the path of a
    /// move. If the nodes answer after all, that extent is simply the next.
    PrepareToLeave(Vec<NodeId>),
    Leave(Vec<NodeId>),
}

/// The facts about a late append at one moment.
pub struct Lateness {
    pub waited: Duration,
    /// Every wait is this many times as long as usual, since earlier moves have not helped.
    pub timeout_factor: u32,
    pub is_every_copy_late: bool,
    /// Whether many of the cell's nodes are late even with probes of their reads.
    pub is_overloaded: bool,
}

impl Lateness {
    pub fn judge(&self, stragglers: &[Straggler]) -> Verdict {
        let nodes_where = |holds: &dyn Fn(&Straggler) -> bool| {
            let nodes: Vec<NodeId> = stragglers.iter().filter(|it| holds(it)).map(|it| it.node).collect();
            Some(nodes).filter(|nodes| !nodes.is_empty())
        };
        let may_be_given_up = |straggler: &Straggler| {
            straggler.can_be_avoided
                && (straggler.cause == Cause::SeemsFrozen
                    || (self.waited >= PREPARE_TO_LEAVE_AFTER && !self.is_every_copy_late))
        };
        match nodes_where(&|straggler| self.waited >= self.limit_for(straggler) * self.timeout_factor) {
            Some(failed_nodes) => Verdict::Leave(failed_nodes),
            None => nodes_where(&may_be_given_up).map_or(Verdict::Wait, Verdict::PrepareToLeave),
        }
    }

    fn limit_for(&self, straggler: &Straggler) -> Duration {
        match (straggler.cause, straggler.can_be_avoided) {
            (Cause::Unresponsive | Cause::StalledJournal, true) => Duration::ZERO,
            (Cause::SeemsFrozen, true) => FROZEN_WAITED_FOR,
            (Cause::Network, _) => NETWORK_WAITED_FOR,
            (Cause::Backlog, _) if self.is_overloaded && self.is_every_copy_late => NETWORK_WAITED_FOR,
            _ => BACKLOG_WAITED_FOR,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(7);

    fn verdict(cause: Cause, can_be_avoided: bool, waited_ms: u64) -> Verdict {
        let waited = Duration::from_millis(waited_ms);
        Lateness { waited, timeout_factor: 1, is_every_copy_late: false, is_overloaded: false }
            .judge(&[Straggler { node: NODE, cause, can_be_avoided }])
    }

    #[test]
    fn a_replacement_is_opened_as_soon_as_a_node_seems_frozen_and_used_only_after_50_ms() {
        assert_eq!(verdict(Cause::Backlog, true, 50), Verdict::Wait);
        assert_eq!(verdict(Cause::SeemsFrozen, true, 50), Verdict::PrepareToLeave(vec![NODE]));
        assert_eq!(verdict(Cause::SeemsFrozen, true, 55), Verdict::Leave(vec![NODE]));
    }

    #[test]
    fn a_queue_in_the_network_is_waited_for_longer_than_a_backlog_at_the_node() {
        assert_eq!(verdict(Cause::Backlog, true, 700), Verdict::Leave(vec![NODE]));
        assert_eq!(verdict(Cause::Network, true, 700), Verdict::PrepareToLeave(vec![NODE]));
        assert_eq!(verdict(Cause::Network, true, 3000), Verdict::Leave(vec![NODE]));
    }

    #[test]
    fn a_node_that_the_next_extent_would_be_on_too_is_not_left_in_haste() {
        assert_eq!(verdict(Cause::Unresponsive, false, 600), Verdict::Wait);
        assert_eq!(verdict(Cause::Unresponsive, true, 20), Verdict::Leave(vec![NODE]));
    }
}
