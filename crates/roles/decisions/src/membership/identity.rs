//! Keeps one node from being taken for another. A name is only a flag, and an address can pass to anybody. It is the
//! disks that hold the data.

use weir_core::NodeId;
use weir_wire::control::Heartbeat;

use super::{Membership, Node};

impl Membership {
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
        let others = || self.iter().filter(|&(id, _)| Some(id) != known).map(|(_, node)| node);
        let had_them =
            |node: &&Node| node.record.former_disks.get().is_some_and(|former| former.contains(&beat.disk));
        let owner = others().find(|node| node.record.disk == beat.disk).or_else(|| others().find(had_them));
        match owner.map(|node| (node.name(), node.record.forgotten && node.pieces.is_empty())) {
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
