//! Draws distinct failure domains at random, each as often as its free space warrants.

use std::cmp::Reverse;
use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_core::NodeId;

use crate::bound::water_level;
use crate::space_map::demand::Domain;
use crate::{Nodes, Request, SpaceMap};

/// A node is given at most about this many times the writes that its spindles would earn it. Without a cap,
/// an empty node that joins a nearly full cluster takes most of them.
const SPINDLE_CAP: u128 = 2;

/// The domains that could take a piece of one extent.
pub(crate) struct Candidates {
    width: usize,
    /// The nodes with their free bytes, sorted by domain and then with the freest first.
    nodes: Vec<(NodeId, u64)>,
    /// The domains, with the freest first.
    domains: Vec<Candidate>,
}

struct Candidate {
    domain: Domain,
    nodes: Range<usize>,
    room_bytes: u64,
    spindles: u64,
}

impl Candidates {
    pub fn new(space_map: &SpaceMap, request: Request) -> Self {
        let held_back = space_map.held_back_bytes().max(request.piece_bytes);
        let mut able: Vec<_> = space_map
            .members()
            .filter(|(node, _)| {
                !request.avoid.contains(node)
                    && space_map.can_take_in(request.mode, *node, request.piece_bytes, &[])
            })
            .collect();
        able.sort_by_key(|(_, account)| (account.domain, Reverse(account.free_bytes())));

        let mut domains = Vec::with_capacity(able.len());
        let mut start = 0;
        for members in able.chunk_by(|a, b| a.1.domain == b.1.domain) {
            let rooms = members.iter().map(|(_, account)| account.free_bytes().saturating_sub(held_back));
            domains.push(Candidate {
                domain: members[0].1.domain,
                nodes: start..start + members.len(),
                room_bytes: rooms.fold(0, u64::saturating_add),
                spindles: members.iter().map(|(_, account)| u64::from(account.spindles)).sum(),
            });
            start += members.len();
        }
        // Where only held-back room is left, it must be used evenly, or too few domains would have the last of it.
        let last_bytes = |domain: &Candidate| {
            if domain.room_bytes == 0 { able[domain.nodes.start].1.free_bytes() } else { 0 }
        };
        domains.sort_by_key(|domain| Reverse((domain.room_bytes, last_bytes(domain))));
        let nodes = able.into_iter().map(|(node, account)| (node, account.free_bytes())).collect();
        Self { width: request.scheme.width(), nodes, domains }
    }

    pub fn len(&self) -> usize {
        self.domains.len()
    }

    pub fn freest(&self) -> Nodes {
        self.freest_but(0).expect("there are enough domains")
    }

    /// Returns the freest once so many have been left out, if enough are left.
    pub fn freest_but(&self, left_out: usize) -> Option<Nodes> {
        let domains = self.domains.get(left_out..left_out + self.width)?;
        Some(domains.iter().map(|domain| self.nodes[domain.nodes.start].0).collect())
    }

    /// Returns the freest in the `set`, and as few others as it takes.
    pub fn freest_within(&self, set: &[Domain]) -> Nodes {
        let those = |is_within| self.domains.iter().filter(move |it| set.contains(&it.domain) == is_within);
        those(true).chain(those(false)).take(self.width).map(|it| self.nodes[it.nodes.start].0).collect()
    }

    /// Returns a weight for each domain. None is more than one `width`th of their sum.
    pub fn shares(&self, cap_spindles: bool) -> Vec<u64> {
        let mut shares: Vec<u64> = self.domains.iter().map(|domain| domain.room_bytes).collect();
        cut_at_water_level(&mut shares, 1, self.width);
        if cap_spindles {
            cap_by_spindles(&mut shares, self.domains.iter().map(|domain| domain.spindles));
            cut_at_water_level(&mut shares, 0, self.width);
        }
        shares
    }

    /// Lays the shares end to end and takes the domains under `width` evenly spaced points. No share is longer
    /// than the spacing, so the domains are distinct, and each is drawn exactly as often as its share says.
    pub fn draw(&self, shares: &[u64], rng: &mut impl Rng) -> Option<Nodes> {
        let spacing: u128 = shares.iter().map(|&share| u128::from(share)).sum();
        if spacing == 0 {
            return None;
        }
        // The freest stay side by side, so that they are drawn together as seldom as can be. The rest are
        // shuffled, so that each node shares extents with all others and a rebuild reads from all survivors.
        let mut order: Vec<usize> = (0..shares.len()).collect();
        order[self.width..].shuffle(rng);

        let mut point = rng.random_range(0..spacing);
        let mut end = 0;
        let mut nodes = Nodes::new();
        for index in order {
            end += u128::from(shares[index]) * self.width as u128;
            if point < end {
                nodes.push(self.pick_node(&self.domains[index], rng));
                point += spacing;
            }
        }
        assert_eq!(nodes.len(), self.width, "no share is longer than the spacing");
        Some(nodes)
    }

    /// Picks a node of a domain, in proportion to free space.
    fn pick_node(&self, domain: &Candidate, rng: &mut impl Rng) -> NodeId {
        let nodes = &self.nodes[domain.nodes.clone()];
        let mut point = rng.random_range(0..=nodes.iter().map(|&(_, free)| u128::from(free)).sum());
        let hit = nodes.iter().find(|&&(_, free)| {
            point = point.saturating_sub(free.into());
            point == 0
        });
        hit.expect("the point is within the sum").0
    }
}

fn cut_at_water_level(shares: &mut [u64], spared: usize, width: usize) {
    let level = water_level(shares, spared, width);
    shares.iter_mut().for_each(|share| *share = level.min(*share));
}

pub(crate) fn cap_by_spindles(shares: &mut [u64], spindles: impl Iterator<Item = u64> + Clone) {
    let all_shares: u128 = shares.iter().map(|&share| u128::from(share)).sum();
    let per_spindle = (SPINDLE_CAP * all_shares).div_ceil(spindles.clone().sum::<u64>().max(1).into());
    for (share, spindles) in shares.iter_mut().zip(spindles) {
        *share = per_spindle.saturating_mul(spindles.into()).min((*share).into()) as u64;
    }
}
