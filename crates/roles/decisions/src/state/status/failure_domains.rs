//! What status says when pieces are not kept as far apart as the nodes' labels suggest.

use std::collections::BTreeSet;

use weir_core::{ExtentId, NodeId};
use weir_wire::{Warning, warning};

use crate::FailureDomain;
use crate::state::ControllerState;

/// Pieces are placed at random, so if a machine has two of any extents, that shows among so many of a node's.
const MAX_PIECES_OF_A_NODE: usize = 1024;

impl ControllerState {
    pub(super) fn shared_machine_warning(&self) -> Option<Warning> {
        if self.cx.failure_domain == FailureDomain::Rack {
            return None;
        }
        let machine_of = |id: NodeId| self.nodes[id].record.domain(FailureDomain::Machine);
        let are_together = |one, other| {
            self.nodes[one].domain != self.nodes[other].domain && self.nodes.share_machine(one, other)
        };
        let goes_by_node = self.cx.failure_domain == FailureDomain::Node;
        let mut doubtful =
            self.nodes.iter().filter(|(_, node)| goes_by_node || node.has_address_and_no_label());
        let (crowded, node) = doubtful.find(|&(id, node)| {
            let is_doubled =
                |extent: &ExtentId| self.extents[extent].layout.nodes().any(|it| are_together(id, it));
            self.nodes.ids().any(|other| are_together(id, other))
                && node.pieces.values().take(MAX_PIECES_OF_A_NODE).any(is_doubled)
        })?;
        let is_mislabelled = |other| are_together(crowded, other) && machine_of(crowded) != machine_of(other);
        if let Some(other) = self.nodes.ids().find(|&other| is_mislabelled(other)) {
            return Some(warning!(
                PiecesShareMachine,
                "Some extents have two pieces on one machine, since nodes such as {} and {} share an address and not \
                 a label. To move them apart, restart each node with the `--machine` that it runs on.",
                node.name(),
                self.nodes[other].name()
            ));
        }

        let members = self.nodes.iter().filter(|(_, node)| !node.record.forgotten);
        let machines = BTreeSet::from_iter(members.map(|(id, _)| machine_of(id))).len();
        let copies = usize::from(self.volumes.copies_in_use().max()?);
        let preparation = if machines <= copies {
            format!("add machines until there are {}, and then ", copies.max(self.space.map().widest()) + 1)
        } else if machines <= self.space.map().widest() {
            "give `weir volume policy NAME --stripe none --wait` for each volume with stripes, and then "
                .into()
        } else {
            String::new()
        };
        Some(warning!(
            PiecesShareMachine,
            "Some extents have two pieces on one machine, as on {}, because this cell keeps pieces apart only by node. \
             To move them apart, {preparation}restart a controller with `--failure-domain machine`.",
            machine_of(crowded)
        ))
    }

    /// A node with such a label is turned away, unless an earlier release has let it in.
    pub(super) fn misspelled_label_warning(&self) -> Option<Warning> {
        let mut members = self.nodes.iter().filter(|(_, node)| !node.record.forgotten);
        members.find_map(|(_, node)| {
            let why = self.nodes.check_spelling(&node.record.profile).err()?;
            Some(
                warning!(
                    LabelMisspelled,
                    "{} may be mislabelled: {why}. Drain it, and restart it with the right label.",
                    node.name()
                )
                .node(node.name()),
            )
        })
    }
}
