//! Where each node's raw space goes: the bars of the water-level picture.

use std::collections::BTreeMap;

use weir_commands::status::{NodeSpace, SpaceReport};
use weir_core::{NodeId, Scheme};
use weir_placement::{Breakdown, Share};

use crate::membership::Node;
use crate::state::ControllerState;

impl ControllerState {
    /// Returns the space of every node, such that the members' figures add up to `whole`.
    pub(super) fn node_spaces(&self, copies: u8, whole: &SpaceReport) -> BTreeMap<NodeId, NodeSpace> {
        let members = self.nodes.iter().filter(|(_, node)| node.counts_as_room());
        let free = Breakdown {
            usable_bytes: whole.writable_bytes,
            redundancy_bytes: whole.redundancy_bytes,
            reserve_bytes: whole.reserve_bytes - members.map(|(_, node)| metadata_bytes(node)).sum::<u64>(),
            ..Breakdown::default()
        };
        let shares: BTreeMap<_, _> = self.space.map().shares(Scheme::Copies(copies), free).collect();
        // Owners report garbage by volume, and every volume is spread over the nodes.
        let dead_share =
            whole.garbage_bytes as f64 / (whole.stored_bytes + whole.garbage_bytes).max(1) as f64;
        let live = |bytes: u64| bytes - ((bytes as f64 * dead_share) as u64).min(bytes);

        let space = |id, node: &Node| {
            let used_bytes = self.space.map().used_bytes(id).min(node.record.profile.usable_bytes);
            let striped_bytes = node.striped_bytes.min(used_bytes);
            let (copied_bytes, striped_bytes) = (live(used_bytes - striped_bytes), live(striped_bytes));
            let Share { writable_bytes, reserve_bytes, headroom_bytes, stranded_bytes } =
                shares.get(&id).copied().unwrap_or_default();
            NodeSpace {
                copied_bytes,
                striped_bytes,
                garbage_bytes: used_bytes - copied_bytes - striped_bytes,
                free_bytes: writable_bytes,
                reserve_bytes: if node.counts_as_room() { reserve_bytes + metadata_bytes(node) } else { 0 },
                headroom_bytes,
                stranded_bytes,
            }
        };
        self.nodes.iter().map(|(id, node)| (id, space(id, node))).collect()
    }
}

fn metadata_bytes(node: &Node) -> u64 {
    node.record.profile.capacity_bytes - node.record.profile.usable_bytes
}
