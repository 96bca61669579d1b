//! Keeps one node from being taken for another. A name is only a flag, and an address can pass to anybody. It is the
//! disks that hold the data.

use weir_core::NodeId;
use weir_core::compat::Gate;
use weir_wire::control::Heartbeat;

use super::{Membership, Node};
use crate::cell_info::CellInfo;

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
        match owner.map(|node| (node.name(), node.record.forgotten)) {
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

    /// Until version 9 is switched on, a job knows its nodes only by their addresses. So a node gets another's address
    /// only once that one is suspect, which ends the jobs that write to it.
    pub(super) fn check_address_is_free(&self, cell: &CellInfo, beat: &Heartbeat) -> Result<(), String> {
        if Gate::<9>::open(cell.cluster_version()).is_ok() {
            return Ok(());
        }
        let profile = &beat.profile;
        let is_there = |node: &Node| node.is_up() && node.record.profile.address == profile.address;
        match self.iter().find(|(_, node)| is_there(node) && node.name() != profile.name) {
            Some((_, node)) => Err(format!("{} was at {} a moment ago", node.name(), profile.address)),
            None => Ok(()),
        }
    }
}
