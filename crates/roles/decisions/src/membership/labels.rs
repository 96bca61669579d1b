//! Which labels a node may join with. A wrong one would let two pieces of an extent fail together.

use weir_wire::control::NodeProfile;

use super::{Membership, Node};
use crate::FailureDomain;
use crate::cell_info::CellInfo;

impl Membership {
    /// `known` is the node of that name, if there is one. It `holds_pieces` also if it is about to get some.
    pub(super) fn check_labels(
        &self,
        level: FailureDomain,
        cell: &CellInfo,
        profile: &NodeProfile,
        known: Option<&Node>,
        holds_pieces: bool,
    ) -> Result<(), String> {
        if level.label_of(profile).is_none() && !cell.takes_unlabelled_nodes() {
            return Err(format!("failure domains are by {0} here, and it has no {0} label", level.name()));
        }
        let before = known.map(|node| &node.record.profile);
        if before.is_none_or(|before| before.labels != profile.labels) {
            self.check_spelling(profile)?;
        }
        // A first label only says where the node has been all along.
        match before.and_then(|before| level.label_of(before)) {
            Some(domain) if domain != level.of(profile) && holds_pieces => {
                Err(format!("it holds pieces as part of {} '{domain}': drain it first", level.name()))
            }
            _ => Ok(()),
        }
    }

    /// Of several spellings, that of the node which joined first is taken to be right.
    pub fn check_spelling(&self, profile: &NodeProfile) -> Result<(), String> {
        let members =
            self.iter().filter(|(_, node)| !node.record.forgotten).map(|(_, node)| &node.record.profile);
        let labels =
            members.map(|other| if other.name == profile.name { &profile.labels } else { &other.labels });
        profile.labels.check_spelling(&Vec::from_iter(labels)).map_err(|misspelled| misspelled.to_string())
    }
}
