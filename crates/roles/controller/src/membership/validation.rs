//! Whether this controller's own store can be believed.
//!
//! An empty, foreign or rolled-back store would take live pieces for rubbish. Nodes and gateways remember how
//! far the real one had come. One such witness stops all grants, repairs and deletions, on every node. And
//! since the first nodes to call may be those that remember least, a term changes no disk until all have spoken.
//! A gateway that has restarted remembers nothing, so it is given no volume until enough nodes have.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::MetadataVersion;
use weir_host::Instant;
use weir_wire::control::Refusal;

use super::Node;
use crate::state::ControllerState;

/// A caller that knows another store may just be in the wrong cell, so it counts only while it keeps calling.
const FOREIGN_CALLER_COUNTS_FOR: Duration = Duration::from_secs(10);
/// Long enough for a machine to boot, and not as long as guests wait for their disks. After a power cut, a few dead
/// machines must not keep down every volume of a large cell.
const SILENT_NODE_AWAITED: Duration = Duration::from_secs(300);
const MAX_NAME_CHARS: usize = 64;

/// Says whether the store holds all that a metadata version stands for.
pub type History = Box<dyn Fn(MetadataVersion) -> bool>;

pub struct Trust {
    history: History,
    foreign_caller: Option<(Instant, String)>,
    all_have_called: bool,
}

impl Trust {
    pub fn new(history: History) -> Self {
        Self { history, foreign_caller: None, all_have_called: false }
    }
}

impl Node {
    pub fn has_acknowledged_term(&self) -> bool {
        self.ack.is_current
    }
}

impl ControllerState {
    /// A controller that has been deposed is behind too. Its verdict is never committed, and the server confirms
    /// the term before the refusal goes out.
    pub fn validate_store(&mut self, caller: &str, seen: Option<MetadataVersion>) -> Result<(), Refusal> {
        let Some(seen) = seen.filter(|&seen| !(self.trust.history)(seen)) else { return Ok(()) };
        let caller: String = caller.chars().take(MAX_NAME_CHARS).collect();
        if seen.store != self.metadata_version.store {
            self.trust.foreign_caller = Some((self.now, caller));
        } else if self.record.rolled_back.is_none() {
            // Recorded, because the witness may not live to tell the next controller.
            self.record.rolled_back = Some(caller);
            self.save_cell();
        }
        Err(Refusal::StaleStore)
    }

    /// Why the store is not believed, and what would help.
    pub fn stale_store(&self) -> Option<String> {
        const STOPPED: &str = "Nothing is granted, repaired or deleted.";
        if let Some(caller) = &self.record.rolled_back {
            return Some(format!(
                "The metadata store is older than one that {caller} has seen. {STOPPED} \
                 Bring back the newer store, or accept the loss by restoring a backup."
            ));
        }
        let (at, caller) = self.trust.foreign_caller.as_ref()?;
        (self.now - *at < FOREIGN_CALLER_COUNTS_FOR).then(|| {
            format!(
                "The metadata store is empty, or not the one that {caller} knows. {STOPPED} \
                 Bring back the right store or restore a backup, or stop {caller} if it belongs elsewhere."
            )
        })
    }

    /// Whether a rollback would have come to light by now, if it lost writes that had this many copies. The last
    /// writes are known only to the nodes that took them, so the silent must be too few to be all of those.
    ///
    /// Any node can expose a longer rollback, but may have been wiped. So it also takes a majority, until the
    /// silent are suspect, and never none.
    pub fn has_heard_enough_nodes(&self, copies: u8) -> bool {
        let heard = self.nodes.iter().filter(|(_, node)| node.has_acknowledged_term()).count();
        let awaited =
            self.nodes.iter().filter(|(_, node)| !node.has_acknowledged_term() && node.is_up()).count();
        let silent_domains: BTreeSet<_> = self.awaited_nodes().map(|(node, _)| &node.domain).collect();
        heard > awaited && silent_domains.len() < copies.into()
    }

    /// The nodes that may know more than the store, each with how much longer it is waited for. Rebuilding one recovers
    /// only what the store knew it to hold, so being lost does not end the wait.
    fn awaited_nodes(&self) -> impl Iterator<Item = (&Node, Duration)> {
        let silent =
            self.nodes.iter().filter(|(_, node)| !node.has_acknowledged_term() && !node.record.forgotten);
        let awaited = silent.filter_map(|(_, node)| {
            Some((node, node.awaited_since?.max(node.last_heard) + SILENT_NODE_AWAITED - self.now))
        });
        awaited.filter(|(_, left)| !left.is_zero())
    }

    /// At most, whatever the nodes do, provided that one of them has spoken.
    pub fn longest_wait_for_nodes(&self) -> Duration {
        self.awaited_nodes().map(|(_, left)| left).max().unwrap_or_default()
    }

    pub fn may_change_disks(&mut self) -> bool {
        let trust = &mut self.trust;
        trust.all_have_called =
            trust.all_have_called || self.nodes.iter().all(|(_, node)| node.heard || !node.is_up());
        trust.all_have_called && self.stale_store().is_none()
    }
}
