//! A dry run of a rebuild whose work does not grow with the number of extents.

use weir_core::NodeId;

use crate::space_map::demand::Domain;
use crate::{Availability, NodeSpec, Nodes, SpaceMap};

/// With more sets of domains than this, the worst targets for a rebuild are hardly worse than others.
const MAX_DOMAIN_SETS: usize = 512;

impl SpaceMap {
    /// Returns the bytes of the cell, with one node for each failure domain, once the domain of these members has been lost.
    /// Its pieces are spread over the domains that can take them, by their room. Returns None if that cannot be done cheaply.
    pub fn after_spreading(&self, lost: &[NodeId]) -> Option<Self> {
        let (lost, held_back_bytes) = (self.domain_of(*lost.first()?), self.held_back_bytes());
        let node_of = |domain: Domain| NodeId(domain as u32);
        let mut rooms = self.sum_by_domain(|_, it| it.eventual_free_bytes().saturating_sub(held_back_bytes));
        rooms[lost] = None;
        let rooms = Vec::from_iter((0..).zip(rooms).filter_map(|(domain, room)| Some((domain, room?))));
        let (mut spread, held) = (Self::new(held_back_bytes), self.sum_by_domain(|_, it| it.piece_bytes));
        for &(domain, room) in &rooms {
            let (node, availability) = (node_of(domain), Availability::Accepting);
            let capacity_bytes = held[domain]? + room + held_back_bytes;
            spread.set_node(
                node,
                NodeSpec { capacity_bytes, domain: domain.to_string(), spindles: 1, availability },
            );
        }
        for (domains, bytes) in self.piece_bytes_by_domains(MAX_DOMAIN_SETS)? {
            let siblings: Nodes = domains.iter().filter(|&&it| it != lost).map(|&it| node_of(it)).collect();
            if siblings.len() == domains.len() {
                spread.add_many(&siblings, 1, bytes);
                continue;
            }
            let targets = || rooms.iter().filter(|(domain, _)| !domains.contains(domain));
            let all_room: u128 = targets().map(|&(_, room)| u128::from(room)).sum();
            (all_room > 0).then_some(())?;
            for &(target, room) in targets() {
                let nodes: Nodes = siblings.iter().copied().chain([node_of(target)]).collect();
                spread.add_many(&nodes, 1, (u128::from(bytes) * u128::from(room) / all_room) as u64);
            }
        }
        let fits = spread.members().all(|(_, it)| it.piece_bytes <= it.capacity_bytes);
        fits.then_some(spread)
    }
}
