//! Decides what to do about an append that some copies have not answered yet. Nothing here does I/O.
//!
//! Leaving a node costs an extent, and sends the same records again. That helps only if the node is at fault. A busy
//! node would be swapped for another busy one, and a queue in the network would only grow.

use std::time::Duration;

use weir_core::NodeId;

use crate::cell::Verdict;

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
    pub verdict: Verdict,
    /// Whether its probes of reads wait too, which points to a queue in the network.
    pub is_busy: bool,
    /// Whether another extent is likely to be placed without it.
    pub can_be_avoided: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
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
    pub fn judge(&self, stragglers: &[Straggler]) -> Action {
        let nodes_where = |holds: &dyn Fn(&Straggler) -> bool| {
            let nodes: Vec<NodeId> = stragglers.iter().filter(|it| holds(it)).map(|it| it.node).collect();
            Some(nodes).filter(|nodes| !nodes.is_empty())
        };
        let may_be_given_up = |straggler: &Straggler| {
            straggler.can_be_avoided
                && (straggler.verdict == Verdict::Silent
                    || (self.waited >= PREPARE_TO_LEAVE_AFTER && !self.is_every_copy_late))
        };
        match nodes_where(&|straggler| self.waited >= self.limit_for(straggler) * self.timeout_factor) {
            Some(failed_nodes) => Action::Leave(failed_nodes),
            None => nodes_where(&may_be_given_up).map_or(Action::Wait, Action::PrepareToLeave),
        }
    }

    fn limit_for(&self, straggler: &Straggler) -> Duration {
        match straggler.verdict {
            Verdict::Away if straggler.can_be_avoided => Duration::ZERO,
            Verdict::Away | Verdict::Silent => BACKLOG_WAITED_FOR,
            _ if straggler.is_busy || (self.is_overloaded && self.is_every_copy_late) => NETWORK_WAITED_FOR,
            _ => BACKLOG_WAITED_FOR,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(7);

    fn action(verdict: Verdict, is_busy: bool, can_be_avoided: bool, waited_ms: u64) -> Action {
        let waited = Duration::from_millis(waited_ms);
        Lateness { waited, timeout_factor: 1, is_every_copy_late: false, is_overloaded: false }
            .judge(&[Straggler { node: NODE, verdict, is_busy, can_be_avoided }])
    }

    #[test]
    fn a_replacement_is_opened_as_soon_as_a_node_is_silent_and_used_only_once_that_is_away() {
        assert_eq!(action(Verdict::Prompt, false, true, 50), Action::Wait);
        assert_eq!(action(Verdict::Silent, false, true, 50), Action::PrepareToLeave(vec![NODE]));
        assert_eq!(action(Verdict::Away, false, true, 55), Action::Leave(vec![NODE]));
    }

    #[test]
    fn a_queue_in_the_network_is_waited_for_longer_than_a_backlog_at_the_node() {
        assert_eq!(action(Verdict::Behind, false, true, 700), Action::Leave(vec![NODE]));
        assert_eq!(action(Verdict::Behind, true, true, 700), Action::PrepareToLeave(vec![NODE]));
        assert_eq!(action(Verdict::Behind, true, true, 3000), Action::Leave(vec![NODE]));
    }

    #[test]
    fn a_node_that_the_next_extent_would_be_on_too_is_not_left_in_haste() {
        assert_eq!(action(Verdict::Away, false, false, 600), Action::Wait);
        assert_eq!(action(Verdict::Away, false, true, 20), Action::Leave(vec![NODE]));
    }
}
