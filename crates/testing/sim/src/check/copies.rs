//! How many more failures a volume's blocks survive, going by the records of its extents and by which nodes are gone.

use weir_commands::admin::ForgetNode;
use weir_commands::snapshots::volume_name_of;
use weir_core::compat::Added;
use weir_core::{CellId, ExtentId, Root};
use weir_decisions::records::Records;
use weir_wire::ErrorCode;
use weir_wire::types::Extent;

use super::runs::is_seen_by;
use crate::{Cluster, Machine};

/// One of the extents that a volume or one of its snapshots can refer to.
#[derive(Clone, Debug)]
pub struct Footing {
    pub id: ExtentId,
    pub nodes: Vec<usize>,
    /// It can be read without any so many of its pieces.
    pub spare_pieces: usize,
    /// So many of them are on nodes that have been forgotten.
    pub lost_pieces: usize,
    /// It has guests' blocks, and not just a part of a map.
    pub is_large: bool,
    /// It has the checkpoint from which the volume itself is opened.
    pub has_checkpoint: bool,
}

impl Cluster {
    /// Returns the extents of the volume that has that name in that cell, and those of its snapshots.
    pub fn footings_of(&self, cell: CellId, name: &str) -> Vec<Footing> {
        self.records_of(cell.0.into()).map_or(Vec::new(), |records| footings_in(&records, name))
    }

    /// The nodes die, and an operator gives up whatever only they had.
    pub fn lose(&self, nodes: &[usize]) {
        nodes.iter().for_each(|&node| self.process(Machine::Node(node)).crash());
        for &node in nodes {
            let forget = ForgetNode {
                name: Machine::Node(node).to_string(),
                even_with_last_copies: Added::always(true),
            };
            self.wait_until("a node to be forgotten", || {
                let answer = self.ask_cell(self.shape.cell_of(node), &forget);
                answer.err().is_none_or(|why| why.code == ErrorCode::Unconfirmed)
            });
        }
    }
}

pub(crate) fn footings_in(records: &Records, name: &str) -> Vec<Footing> {
    let own = records.volumes.values().filter(|it| it.is_listed && volume_name_of(&it.info.name) == name);
    let head = own.clone().find(|it| !it.info.is_snapshot);
    let summary = head.and_then(|it| Root::decode(&it.checkpoint)).unwrap_or_default().summary;
    let lineage = head.map(|it| records.versions[&it.info.id].lineage());
    let checkpoint = summary.first().and_then(|it| lineage?.id_of(it.extent()));
    let versions = Vec::from_iter(own.map(|it| &records.versions[&it.info.id]));
    let describe = |(&id, extent): (&ExtentId, &Extent)| {
        let (scheme, nodes) = (extent.layout.scheme(), extent.layout.nodes());
        Footing {
            id,
            nodes: nodes.map(|it| Machine::number_in(&records.nodes[&it].profile.name)).collect(),
            spare_pieces: scheme.width() - scheme.data_pieces(),
            lost_pieces: extent.layout.nodes().filter(|it| records.nodes[it].forgotten).count(),
            is_large: matches!(extent.state, weir_wire::types::ExtentState::Sealed { slots: 32.. }),
            has_checkpoint: checkpoint == Some(id),
        }
    };
    let seen = records.extents.iter().filter(|&(&id, it)| versions.iter().any(|by| is_seen_by(by, id, it)));
    seen.map(describe).collect()
}
