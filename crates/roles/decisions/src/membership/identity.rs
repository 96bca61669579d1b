//! Keeps one node from being taken for another. A name is only a flag, and an address can pass to anybody. It is the
//! disks that hold the data.

use weir_core::{DiskId, NodeId};
use weir_wire::control::Heartbeat;

use super::{Membership, Node};

impl Node {
    fn is_retired(&self) -> bool {
        self.record.forgotten && self.pieces.is_empty()
    }
}

impl Membership {
    fn other_owner_of(&self, disks: DiskId, known: Option<NodeId>) -> Option<&Node> {
        let others = || self.iter().filter(|&(id, _)| Some(id) != known).map(|(_, node)| node);
        let had_them =
            |node: &&Node| node.record.former_disks.get().is_some_and(|former| former.contains(&disks));
        others().find(|node| node.record.disk == disks).or_else(|| others().find(had_them))
    }

    /// Whether they are the disks of a node that has been forgotten, and whose pieces are all elsewhere.
    pub fn are_retired(&self, disks: DiskId) -> bool {
        self.other_owner_of(disks, None).is_some_and(Node::is_retired)
    }

    /// Fails if the disks are on record for another node. Under this name, every piece on them would be out of place.
    pub(super) fn check_disks_are_its_own(
        &self,
        known: Option<NodeId>,
        beat: &Heartbeat,
    ) -> Result<(), String> {
        // Version 8 let a renamed node register, so two records may have the same disks.
        if known.is_some_and(|id| self[id].record.disk == beat.disk) {
            return Ok(());
        }
        match self.other_owner_of(beat.disk, known).map(|node| (node.name(), node.is_retired())) {
            None => Ok(()),
            Some((owner, true)) => Err(format!(
                "its disks are those of {owner}, which has been forgotten: erase them for it to join"
            )),
            Some((owner, false)) => Err(format!(
                "its disks are those of {owner}: start it as {owner}, or give each node its own disks. Erase them only \
                 if {owner} no longer needs them"
            )),
        }
    }
}
