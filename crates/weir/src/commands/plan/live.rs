//! A running cell's nodes and extents, put through the same space map that its controller decides with.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use weir_admin::Client;
use weir_commands::status::NodeReport;
use weir_commands::volumes::Compression;
use weir_core::compat::Gate;
use weir_core::spindle::usable_on_equal_spindles;
use weir_core::{NodeId, Policy, Scheme};
use weir_decisions::space::planned_less_indexes;
use weir_placement::{Availability, NodeSpec, Nodes, SpaceMap};
use weir_wire::types::NodeState;

use super::Node;

pub struct Contents {
    /// Each extent's nodes, by position, and the size of its pieces.
    extents: Vec<(Nodes, u64)>,
    /// Whether the cell has sorted runs, whose indexes take room.
    has_runs: bool,
    pub compression: Option<Compression>,
}

pub(super) async fn read(client: &Client, cell: Option<usize>) -> Result<(Vec<Node>, Contents)> {
    let cells = client.cells().await?;
    let chosen = cell.or((cells.len() == 1).then_some(0)).and_then(|cell| cells.get(cell));
    let cell = chosen.with_context(|| format!("which cell? Give --cell, from 0 to {}", cells.len() - 1))?;
    // The extents are listed first, so that the nodes include any that has joined meanwhile.
    let (extents, status) = (cell.list_extents().await?, cell.status().await?);
    let compression = status.compression.get().copied();
    let (reports, has_runs) = (status.nodes, Gate::<11>::open(status.upgrade.cluster_version).is_ok());

    let positions: BTreeMap<&String, NodeId> =
        reports.iter().map(|node| &node.name).zip((0..).map(NodeId)).collect();
    let homes = |names: &[String]| names.iter().filter_map(|name| positions.get(name).copied()).collect();
    let extents = extents.iter().map(|extent| (homes(&extent.nodes), extent.piece_bytes)).collect();
    Ok((reports.iter().map(describe).collect(), Contents { extents, has_runs, compression }))
}

fn describe(node: &NodeReport) -> Node {
    let is_gone = node.draining || node.state == NodeState::Lost;
    let spec = NodeSpec {
        capacity_bytes: node.capacity_bytes,
        domain: node.domain.clone(),
        spindles: node.spindles,
        availability: if is_gone { Availability::Gone } else { Availability::Accepting },
    };
    Node { name: node.name.clone(), spec }
}

impl Contents {
    /// Returns what `nodes` would have free once `retired` are drained, before any rebalancing. If those cannot be
    /// drained, it also returns why.
    pub(super) fn on(&self, nodes: &[Node], retired: &[usize]) -> (BTreeMap<String, u64>, Option<String>) {
        let mut space_map = SpaceMap::new(0);
        for (id, Node { spec, .. }) in (0..).map(NodeId).zip(nodes) {
            space_map.set_node(
                id,
                NodeSpec {
                    capacity_bytes: usable_on_equal_spindles(spec.capacity_bytes, spec.spindles),
                    ..spec.clone()
                },
            );
        }
        self.extents
            .iter()
            .for_each(|(homes, piece_bytes)| space_map.add(homes.iter().copied(), *piece_bytes));
        space_map.set_largest_piece(space_map.reserves().largest_extent_bytes());

        let mut refusal = None;
        for &index in retired {
            let id = NodeId(index as u32);
            let refused = space_map.can_drain(id).err();
            refusal =
                refusal.or(refused.map(|why| format!("{} could not be drained: {why}", nodes[index].name)));
            space_map.set_availability(id, Availability::Gone);
        }
        space_map.rebuild_everything();
        let extent_slots = space_map.reserves().largest_extent_slots();
        let free = |copies: u8| {
            let scheme = Scheme::Copies(copies);
            let bytes = space_map.breakdown(scheme).with_block_maps().usable_bytes;
            let policy = Policy::new(copies, None).ok().filter(|_| self.has_runs);
            (
                copies.to_string(),
                policy.map_or(bytes, |it| planned_less_indexes(extent_slots, it, scheme, bytes)),
            )
        };
        (Policy::COPIES.map(free).into(), refusal)
    }
}
