//! A cluster kept twice: in a space map, and as plain lists that are judged by brute force.

use proptest::prelude::*;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use weir_core::{NodeId, Scheme};
use weir_placement::{Availability, Damage, NodeSpec, Nodes, Refusal, Request, SpaceMap};

pub fn scheme(name: &str) -> Scheme {
    name.parse().map_or_else(|_| Scheme::Stripe(name.parse().unwrap()), Scheme::Copies)
}

pub fn any_scheme() -> impl Strategy<Value = Scheme> {
    prop::sample::select(vec!["2", "3", "2+1", "4+1", "4+2"]).prop_map(scheme)
}

/// Capacities and domains of up to nine nodes. In half of the shapes, some share a domain.
pub fn any_shape() -> impl Strategy<Value = Vec<(u64, usize)>> {
    let node = (prop_oneof![0..40u64, 40..300u64], 0..8usize);
    (prop::collection::vec(node, 3..10), any::<bool>()).prop_map(|(nodes, racks)| {
        let label = |(index, (capacity, rack))| (capacity, if racks { rack } else { index });
        nodes.into_iter().enumerate().map(label).collect()
    })
}

#[derive(Clone)]
pub struct Cluster {
    pub space_map: SpaceMap,
    /// Each node's capacity and domain.
    pub nodes: Vec<(u64, usize)>,
    pub extents: Vec<(Nodes, u64)>,
    pub transient: Vec<u64>,
    pub largest_piece: u64,
    pub rng: SmallRng,
}

impl Cluster {
    pub fn new(nodes: Vec<(u64, usize)>, largest_piece: u64, seed: u64) -> Self {
        let mut space_map = SpaceMap::new(largest_piece);
        for (node, &(capacity_bytes, domain)) in (0..).map(NodeId).zip(&nodes) {
            space_map.set_node(node, spec(capacity_bytes, domain));
        }
        let transient = vec![0; nodes.len()];
        Self {
            space_map,
            nodes,
            extents: Vec::new(),
            transient,
            largest_piece,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    pub fn of_sizes(sizes: &[u64], largest_piece: u64, seed: u64) -> Self {
        Self::new(sizes.iter().copied().zip(0..).collect(), largest_piece, seed)
    }

    pub fn add(&mut self, nodes: Nodes, piece_bytes: u64) {
        self.space_map.add(nodes.clone(), piece_bytes);
        self.extents.push((nodes, piece_bytes));
    }

    pub fn remove(&mut self, index: usize) -> (Nodes, u64) {
        let (nodes, piece_bytes) = self.extents.swap_remove(index);
        self.space_map.remove(nodes.clone(), piece_bytes);
        (nodes, piece_bytes)
    }

    pub fn add_transient(&mut self, node: NodeId, bytes: u64) {
        self.space_map.add_transient(node, bytes);
        self.transient[node.0 as usize] += bytes;
    }

    pub fn write(&mut self, scheme: Scheme, piece_bytes: u64) -> Result<(), Refusal> {
        let nodes = self.space_map.place(Request::new(scheme, piece_bytes), &mut self.rng)?;
        assert_eq!(self.mask(&nodes).count_ones() as usize, scheme.width(), "domains are distinct");
        self.add(nodes, piece_bytes);
        Ok(())
    }

    /// Marks the nodes gone, and lists the extents that they held, by position.
    pub fn lose(&mut self, lost: impl Fn(NodeId) -> bool) -> (Vec<usize>, Vec<Damage>) {
        for node in (0..self.nodes.len() as u32).map(NodeId).filter(|&node| lost(node)) {
            self.space_map.set_availability(node, Availability::Gone);
        }
        let damage = self.extents.iter().map(|(nodes, piece_bytes)| {
            let siblings: Nodes = nodes.iter().copied().filter(|&node| !lost(node)).collect();
            Damage { piece_bytes: *piece_bytes, missing: nodes.len() - siblings.len(), siblings }
        });
        damage.enumerate().filter(|(_, damage)| damage.missing > 0).unzip()
    }

    pub fn domain(&self, node: NodeId) -> usize {
        self.nodes[node.0 as usize].1
    }

    pub fn mask(&self, nodes: &[NodeId]) -> u128 {
        nodes.iter().fold(0, |mask, &node| mask | 1 << self.domain(node))
    }

    /// This is negative on a node that is overfull.
    pub fn frees(&self) -> Vec<i64> {
        let mut frees: Vec<_> = self
            .nodes
            .iter()
            .zip(&self.transient)
            .map(|(node, &transient)| node.0 as i64 - transient as i64)
            .collect();
        for (nodes, piece_bytes) in &self.extents {
            nodes.iter().for_each(|node| frees[node.0 as usize] -= *piece_bytes as i64);
        }
        frees
    }

    /// The size and slack of every set of domains, straight from the definition.
    pub fn slacks(&self) -> Vec<(usize, i64)> {
        let all = self.nodes.iter().fold(0u128, |mask, node| mask | 1 << node.1);
        let rooms: Vec<_> =
            self.frees().iter().map(|free| (free - self.largest_piece as i64).max(0)).collect();
        let extents: Vec<_> = self.extents.iter().map(|(nodes, bytes)| (self.mask(nodes), *bytes)).collect();
        let slack = |set: u128| {
            let outside = self.nodes.iter().zip(&rooms).filter(|(node, _)| set >> node.1 & 1 == 0);
            let demand = extents.iter().filter(|(mask, _)| mask & set == set).map(|(_, bytes)| bytes);
            outside.map(|(_, room)| room).sum::<i64>() - demand.sum::<u64>() as i64
        };
        (1..=all).filter(|set| set & all == *set).map(|set| (set.count_ones() as usize, slack(set))).collect()
    }

    pub fn deficit(&self) -> u64 {
        self.slacks().into_iter().map(|(_, slack)| (-slack).max(0) as u64).max().unwrap()
    }
}

pub fn spec(capacity_bytes: u64, domain: usize) -> NodeSpec {
    NodeSpec {
        capacity_bytes,
        domain: domain.to_string(),
        spindles: 1,
        availability: Availability::Accepting,
    }
}

/// The most of these pieces that can be given targets, if all have size one: a textbook matching.
pub fn most_rebuildable(cluster: &Cluster, damage: &[Damage], frees: &[i64]) -> usize {
    fn seat(
        piece: usize,
        allowed: &[Vec<usize>],
        seats: &mut [Vec<Option<usize>>],
        seen: &mut [bool],
    ) -> bool {
        allowed[piece].iter().any(|&node| {
            !std::mem::replace(&mut seen[node], true)
                && (0..seats[node].len()).rev().any(|at| {
                    let free = seats[node][at].is_none_or(|other| seat(other, allowed, seats, seen));
                    if free {
                        seats[node][at] = Some(piece);
                    }
                    free
                })
        })
    }
    let allowed_for = |damage: &Damage| {
        let taken = cluster.mask(&damage.siblings);
        (0..frees.len()).filter(|&node| taken >> cluster.nodes[node].1 & 1 == 0).collect()
    };
    let allowed: Vec<Vec<usize>> = damage.iter().map(allowed_for).collect();
    let mut seats: Vec<_> = frees.iter().map(|&free| vec![None; free.max(0) as usize]).collect();
    (0..damage.len())
        .filter(|&piece| seat(piece, &allowed, &mut seats, &mut vec![false; frees.len()]))
        .count()
}
