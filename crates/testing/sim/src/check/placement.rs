//! Pieces are on distinct failure domains, and any one domain could be rebuilt.
//!
//! This shares nothing with `weir-placement`: it plans each rebuild outright, as a maximum flow.

use std::collections::{BTreeMap, BTreeSet};

use weir_commands::admin::ExtentReport;

use crate::Shape;

/// Where everything is, by failure domain.
pub struct Placement {
    free_bytes: Vec<u64>,
    /// For each set of domains, the size of one piece summed over the extents on just that set.
    piece_bytes: BTreeMap<BTreeSet<usize>, u64>,
}

impl Placement {
    /// Panics if pieces share a domain, or a node holds more than it can.
    pub fn of(shape: &Shape, extents: &[ExtentReport]) -> Self {
        let mut node_free: Vec<u64> =
            shape.capacities.iter().map(|&bytes| weir_core::size::usable_bytes(bytes)).collect();
        let mut piece_bytes = BTreeMap::new();
        for extent in extents {
            let nodes = extent.nodes.iter().map(|name| crate::Machine::number_in(name));
            let domains: BTreeSet<usize> = nodes.clone().map(|node| shape.domain_of(node)).collect();
            assert_eq!(domains.len(), extent.nodes.len(), "pieces share a failure domain: {extent:?}");
            for node in nodes {
                let left = node_free[node].checked_sub(extent.piece_bytes);
                node_free[node] = left.unwrap_or_else(|| panic!("n{node} is given more than it can hold"));
            }
            *piece_bytes.entry(domains).or_default() += extent.piece_bytes;
        }
        let mut free_bytes = vec![0; shape.domains()];
        for (node, free) in node_free.into_iter().enumerate() {
            free_bytes[shape.domain_of(node)] += free;
        }
        Self { free_bytes, piece_bytes }
    }

    /// Notes that nothing can be rebuilt on `domain` any more.
    pub fn close(&mut self, domain: usize) {
        self.free_bytes[domain] = 0;
    }

    /// Returns a domain whose pieces could not all be placed elsewhere, even if they could be split.
    pub fn irreparable_domain(&self) -> Option<usize> {
        (0..self.free_bytes.len()).find(|&domain| !self.can_rebuild(domain))
    }

    fn can_rebuild(&self, lost: usize) -> bool {
        let groups: Vec<_> = self.piece_bytes.iter().filter(|(homes, _)| homes.contains(&lost)).collect();
        let domains = self.free_bytes.len();
        let (source, sink) = (domains + groups.len(), domains + groups.len() + 1);
        let mut room = vec![vec![0; sink + 1]; sink + 1];
        for (group, &(homes, &bytes)) in (domains..).zip(&groups) {
            room[source][group] = bytes;
            (0..domains)
                .filter(|domain| !homes.contains(domain))
                .for_each(|domain| room[group][domain] = bytes);
        }
        for (domain, &free) in self.free_bytes.iter().enumerate() {
            room[domain][sink] = free;
        }
        while augment(&mut room, source, sink) {}
        room[source].iter().all(|&unplaced| unplaced == 0)
    }
}

/// Sends all that it can along one shortest path, if there is one (Edmonds and Karp).
fn augment(room: &mut [Vec<u64>], source: usize, sink: usize) -> bool {
    let mut came_from = vec![None; room.len()];
    let mut queue = std::collections::VecDeque::from([source]);
    while let Some(from) = queue.pop_front() {
        for (to, origin) in came_from.iter_mut().enumerate() {
            if to != source && origin.is_none() && room[from][to] > 0 {
                *origin = Some(from);
                queue.push_back(to);
            }
        }
    }
    let step_to = |to: usize| came_from[to].map(|from| (from, to));
    let path: Vec<_> = std::iter::successors(step_to(sink), |&(from, _)| step_to(from)).collect();
    let Some(flow) = path.iter().map(|&(from, to)| room[from][to]).min() else { return false };
    for (from, to) in path {
        room[from][to] -= flow;
        room[to][from] += flow;
    }
    true
}

#[cfg(test)]
mod tests {
    use super::*;

    fn placed(free_bytes: &[u64], extents: &[&[usize]]) -> Placement {
        let piece_bytes = extents.iter().map(|homes| (homes.iter().copied().collect(), 1)).collect();
        Placement { free_bytes: free_bytes.to_vec(), piece_bytes }
    }

    #[test]
    fn room_beside_a_sibling_is_no_headroom() {
        assert_eq!(placed(&[0, 99, 0], &[&[0, 1]]).irreparable_domain(), Some(0));
        assert_eq!(placed(&[0, 0, 1], &[&[0, 1]]).irreparable_domain(), None);
    }

    #[test]
    fn a_piece_makes_way_for_one_that_has_no_other_home() {
        assert!(placed(&[0, 0, 1, 1], &[&[0, 1], &[0, 3]]).can_rebuild(0));
        assert!(!placed(&[0, 0, 1, 0], &[&[0, 1], &[0, 3]]).can_rebuild(0));
    }
}
