//! When a new term has heard enough nodes to trust its store.
//!
//! The first nodes to call may be those that remember least, so a term changes no disk until all have called. A gateway
//! that has restarted remembers nothing, so it is given no volume until enough nodes have validated the store.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_host::Instant;

use super::{Membership, Node};
use crate::cell_info::CellInfo;

/// Long enough for a machine to boot, and not as long as guests wait for their disks. After a power cut, a few dead
/// machines must not keep down every volume of a large cell.
const SILENT_NODE_AWAITED: Duration = Duration::from_secs(300);

impl Node {
    pub fn has_acknowledged_term(&self) -> bool {
        self.ack.is_current
    }
}

impl Membership {
    /// Whether a rollback would have been exposed by now, if it lost writes that had this many copies. The last writes
    /// are known only to the nodes that took them, so the silent nodes must be too few to be all of those.
    ///
    /// Any node can expose a longer rollback, but may have been wiped. So at least one node must have been heard, and
    /// more than those that are silent and not yet suspect.
    pub fn has_heard_enough_nodes(&self, now: Instant, copies: u8) -> bool {
        let heard = self.iter().filter(|(_, node)| node.has_acknowledged_term()).count();
        let awaited = self.iter().filter(|(_, node)| !node.has_acknowledged_term() && node.is_up()).count();
        let silent_domains: BTreeSet<_> = self.awaited_nodes(now).map(|(node, _)| &node.domain).collect();
        heard > awaited && silent_domains.len() < copies.into()
    }

    /// The nodes that may know more than the store, each with how much longer it is waited for. Rebuilding one recovers
    /// only what the store knew it to hold, so being lost does not end the wait.
    fn awaited_nodes(&self, now: Instant) -> impl Iterator<Item = (&Node, Duration)> {
        let silent = self.iter().filter(|(_, node)| !node.has_acknowledged_term() && !node.record.forgotten);
        let awaited = silent.filter_map(move |(_, node)| {
            Some((node, node.awaited_since?.max(node.last_heard) + SILENT_NODE_AWAITED - now))
        });
        awaited.filter(|(_, left)| !left.is_zero())
    }

    /// Returns the longest that silent nodes are still waited for, provided that one node has been heard.
    pub fn longest_wait_for_nodes(&self, now: Instant) -> Duration {
        self.awaited_nodes(now).map(|(_, left)| left).max().unwrap_or_default()
    }

    /// Whether nodes may be told to seal, build or delete pieces.
    pub fn may_change_disks(&mut self, now: Instant, cell: &CellInfo) -> bool {
        self.all_have_called =
            self.all_have_called || self.iter().all(|(_, node)| node.heard || !node.is_up());
        self.all_have_called && cell.stale_store(now).is_none()
    }
}
