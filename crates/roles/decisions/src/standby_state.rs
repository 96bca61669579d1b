//! What a standby keeps ready for its term: the records, and the two accounts that are slow to work out.
//!
//! On a full cell they take longer to build than the other controllers wait for a new leader. So they are kept
//! up to date change by change, and taking over only moves them.

use rustc_hash::FxHashMap;
use weir_core::{ExtentId, NodeId, PieceId};
use weir_placement::{Availability, NodeSpec, SpaceMap};
use weir_wire::types::Extent;

use crate::extents::piece_bytes;
use crate::records::{Key, MAX_NODES, RecordError, Records};
use crate::{FailureDomain, failure_domain};

pub struct StandbyState {
    pub records: Records,
    /// It has every extent, and of each node only the failure domain.
    pub space_map: SpaceMap,
    /// The pieces of each node, in the order of the nodes' identifiers.
    pub pieces: Vec<FxHashMap<PieceId, ExtentId>>,
    failure_domain: FailureDomain,
}

impl StandbyState {
    pub fn new(failure_domain: FailureDomain) -> Self {
        let pieces = vec![FxHashMap::default(); MAX_NODES];
        Self { records: Records::default(), space_map: SpaceMap::new(0), pieces, failure_domain }
    }

    #[cfg(test)]
    pub fn of(records: Records, failure_domain: FailureDomain) -> Self {
        let mut standby_state = Self { records: records.clone(), ..Self::new(failure_domain) };
        records.nodes.keys().for_each(|&node| standby_state.locate(node));
        records.extents.keys().for_each(|&id| standby_state.count_in(id));
        standby_state
    }

    pub fn emptied(&self) -> Self {
        Self::new(self.failure_domain)
    }

    pub fn apply(&mut self, key: &[u8], value: Option<&[u8]>) -> Result<(), RecordError> {
        let key = Key::read(key)?;
        if let Key::Extent(id) = key {
            self.count_out(id);
        }
        let level = self.likely_level();
        let applied = self.records.set(key, value);
        match key {
            Key::Cell if self.likely_level() != level => Vec::from_iter(self.records.nodes.keys().copied())
                .into_iter()
                .for_each(|node| self.locate(node)),
            Key::Node(node) if !fits(node) => return Err(RecordError::Dangling(key)),
            Key::Node(node) => self.locate(node),
            Key::Extent(id) => self.count_in(id),
            _ => {}
        }
        applied
    }

    /// Returns the level that the next term will probably have. A wrong guess only makes its start slower.
    fn likely_level(&self) -> FailureDomain {
        self.failure_domain.max(failure_domain::recorded(&self.records).unwrap_or_default())
    }

    fn locate(&mut self, node: NodeId) {
        let Some(record) = self.records.nodes.get(&node) else { return };
        let domain = record.domain(self.likely_level()).into();
        self.space_map.set_node(
            node,
            NodeSpec { capacity_bytes: 0, domain, spindles: 1, availability: Availability::Gone },
        );
    }

    fn count_in(&mut self, id: ExtentId) {
        let Some(extent) = countable(&self.records, id) else { return };
        self.space_map.add(extent.layout.nodes(), piece_bytes(extent));
        for piece in extent.layout.pieces() {
            self.pieces[piece.node.0 as usize].insert(piece.id, id);
        }
    }

    fn count_out(&mut self, id: ExtentId) {
        let Some(extent) = countable(&self.records, id) else { return };
        self.space_map.remove(extent.layout.nodes(), piece_bytes(extent));
        for piece in extent.layout.pieces() {
            self.pieces[piece.node.0 as usize].remove(&piece.id);
        }
    }
}

fn fits(node: NodeId) -> bool {
    (node.0 as usize) < MAX_NODES
}

/// An extent on a node that cannot exist is left out. [`Records::check`] refuses it.
fn countable(records: &Records, id: ExtentId) -> Option<&Extent> {
    records.extents.get(&id).filter(|extent| extent.layout.nodes().all(fits))
}
