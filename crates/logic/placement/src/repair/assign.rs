//! Assigns lost pieces to nodes: greedily while that works, and by augmenting paths where it does not.
//!
//! When a piece fits nowhere, pieces assigned earlier are pushed on towards a domain that has room for any
//! piece. If no such domain can be reached, then all that can be reached are full to within one largest piece,
//! with pieces that could go nowhere else. That is a violation of Hall's condition, so while the headroom
//! holds, the search succeeds, whatever the mix of sizes.

use std::collections::VecDeque;

use weir_core::NodeId;

use super::{Damage, Leave};
use crate::bound::water_level;
use crate::draw::cap_by_spindles;
use crate::space_map::demand::{Domain, DomainSet};
use crate::{Availability, Nodes, SpaceMap};

pub(super) fn assign(space_map: &SpaceMap, leave: Leave, damage: &[Damage]) -> Vec<Nodes> {
    let mut assignment = Assignment::new(space_map, leave, damage);
    for (extent, Damage { missing, .. }) in damage.iter().enumerate() {
        for _ in 0..*missing {
            if !assignment.assign_one_piece(extent) {
                break;
            }
        }
    }
    assignment.assigned
}

struct Target {
    node: NodeId,
    domain: Domain,
    free_bytes: u64,
    free_entries: u64,
    is_last_resort: bool,
    given_bytes: u64,
    /// The node's part of the work, relative to the others.
    share: f64,
}

impl Target {
    /// The largest piece that it could take.
    fn room_bytes(&self) -> u64 {
        if self.free_entries == 0 { 0 } else { self.free_bytes }
    }
}

#[derive(Clone, Default)]
struct Bin {
    /// The domain's nodes, as positions in `targets`.
    targets: Vec<usize>,
    /// The extents that have been given a piece here.
    extents: Vec<usize>,
    /// For each domain, how many of those pieces may not move there.
    excluded: Vec<isize>,
    /// Where the last look for a movable piece ended.
    cursor: usize,
    /// Room that new extents could never use, because their other pieces would find no room elsewhere.
    surplus_bytes: u64,
    /// Whether no chain of moves leads from this domain to free room.
    exhausted: bool,
}

struct Assignment<'a> {
    space_map: &'a SpaceMap,
    damage: &'a [Damage],
    largest_piece_bytes: u64,
    held_back_bytes: u64,
    /// A node that takes only repairs is used before this much of the others' room.
    spared_bytes: u64,
    targets: Vec<Target>,
    /// There is one for each domain.
    bins: Vec<Bin>,
    assigned: Vec<Nodes>,
}

impl<'a> Assignment<'a> {
    fn new(space_map: &'a SpaceMap, leave: Leave, damage: &'a [Damage]) -> Self {
        let accepting: Vec<_> = space_map
            .members()
            .filter(|(_, account)| {
                matches!(account.availability, Availability::Accepting | Availability::OnlyRepairs)
            })
            .collect();
        let mut shares: Vec<u64> = accepting.iter().map(|(_, account)| account.free_bytes()).collect();
        cap_by_spindles(&mut shares, accepting.iter().map(|(_, account)| account.spindles.into()));

        let domains = space_map.domain_count();
        let mut bins = vec![Bin { excluded: vec![0; domains], ..Bin::default() }; domains];
        let mut targets = Vec::new();
        for ((node, account), share) in accepting.into_iter().zip(shares) {
            bins[account.domain].targets.push(targets.len());
            let (domain, free_bytes, free_entries) = (
                account.domain,
                account.free_bytes().saturating_sub(leave.always_bytes),
                account.free_entries(),
            );
            targets.push(Target {
                node,
                domain,
                free_bytes,
                free_entries,
                is_last_resort: account.availability == Availability::OnlyRepairs,
                given_bytes: 0,
                share: share.max(1) as f64,
            });
        }

        // One domain above the water level is the headroom itself, and filling it is no cheaper than filling
        // any other. With two or more, the room above the level is stranded, and repair should use it first.
        let frees = space_map.sum_by_domain(|_, account| account.free_bytes());
        let frees: Vec<u64> = frees.into_iter().map(|free| free.unwrap_or(0)).collect();
        let widest = damage.iter().map(|extent| extent.siblings.len() + extent.missing).max().unwrap_or(1);
        let level = water_level(&frees, 1, widest);
        if frees.iter().filter(|&&free| free > level).count() > 1 {
            bins.iter_mut().zip(frees).for_each(|(bin, free)| bin.surplus_bytes = free.saturating_sub(level));
        }

        let has_last_resort = targets.iter().any(|target| target.is_last_resort);
        Self {
            space_map,
            damage,
            largest_piece_bytes: damage.iter().map(|extent| extent.piece_bytes).max().unwrap_or(0),
            held_back_bytes: space_map.held_back_bytes(),
            spared_bytes: if has_last_resort { leave.if_possible_bytes } else { 0 },
            targets,
            bins,
            assigned: vec![Nodes::new(); damage.len()],
        }
    }

    fn assign_one_piece(&mut self, extent: usize) -> bool {
        // Each push takes a piece further from the domains in which room is needed, so pushes are bounded.
        // Two lost pieces of one extent can upset that order, hence the explicit limit.
        for _ in 0..=self.damage.len() * self.bins.len() {
            let taken = self.domains_taken(extent);
            if let Some(target) = self.best_target(self.damage[extent].piece_bytes, &taken) {
                self.give(extent, target);
                return true;
            }
            let Some((from, to)) = self.last_step_towards_room(&taken) else { break };
            self.push(from, to);
        }
        false
    }

    fn domains_taken(&self, extent: usize) -> DomainSet {
        let nodes = self.damage[extent].siblings.iter().chain(&self.assigned[extent]);
        nodes.map(|&node| self.space_map.domain_of(node)).collect()
    }

    /// Chooses a node, using stranded room first, and last the held-back room, the nodes that take only repairs and the spared room. Otherwise it takes the node that is
    /// furthest behind its share.
    fn best_target(&self, piece_bytes: u64, taken: &[Domain]) -> Option<usize> {
        let cost = |target: &Target| {
            let uses_held_back = target.free_bytes - piece_bytes < self.held_back_bytes;
            let uses_good_room = self.bins[target.domain].surplus_bytes < piece_bytes;
            // Non-negative floats order as their bits do.
            let load = ((target.given_bytes + piece_bytes) as f64 / target.share).to_bits();
            let uses_spared = !target.is_last_resort && target.free_bytes - piece_bytes < self.spared_bytes;
            (uses_spared, target.is_last_resort, uses_held_back, uses_good_room, load)
        };
        let fits = |target: &Target| target.room_bytes() >= piece_bytes && !taken.contains(&target.domain);
        let able = self.targets.iter().enumerate().filter(|(_, target)| fits(target));
        able.min_by_key(|(_, target)| cost(target)).map(|(index, _)| index)
    }

    /// Searches breadth first from the domains outside `taken`, along moves that some assigned piece could
    /// make. Returns the move that reaches a target with room for any piece.
    fn last_step_towards_room(&mut self, taken: &[Domain]) -> Option<(Domain, usize)> {
        let usable =
            |domain: &Domain| !self.bins[*domain].exhausted && !self.bins[*domain].targets.is_empty();
        let (mut unseen, mut seen): (Vec<_>, Vec<_>) =
            (0..self.bins.len()).filter(usable).partition(|domain| taken.contains(domain));
        let mut queue = VecDeque::from(seen.clone());
        while let Some(from) = queue.pop_front() {
            let bin = &self.bins[from];
            for to in unseen.extract_if(.., |to| bin.excluded[*to] < bin.extents.len() as isize) {
                let freest = self.bins[to].targets.iter().max_by_key(|&&at| self.targets[at].room_bytes());
                if let Some(&at) =
                    freest.filter(|&&at| self.targets[at].room_bytes() >= self.largest_piece_bytes)
                {
                    return Some((from, at));
                }
                seen.push(to);
                queue.push_back(to);
            }
        }
        seen.into_iter().for_each(|domain| self.bins[domain].exhausted = true);
        None
    }

    /// Moves one piece out of the domain `from`, to a target where the search saw that one may go.
    fn push(&mut self, from: Domain, target: usize) {
        let to = self.targets[target].domain;
        let bin = &self.bins[from];
        let mut positions = (0..bin.extents.len()).map(|step| (bin.cursor + step) % bin.extents.len());
        let position = positions.find(|&at| !self.domains_taken(bin.extents[at]).contains(&to));
        let position = position.expect("fewer pieces are barred than are here");
        self.bins[from].cursor = position;
        let extent = self.bins[from].extents.swap_remove(position);
        self.undo(extent, from);
        self.give(extent, target);
    }

    fn give(&mut self, extent: usize, target: usize) {
        let piece_bytes = self.damage[extent].piece_bytes;
        let target = &mut self.targets[target];
        target.free_bytes -= piece_bytes;
        target.free_entries = target.free_entries.saturating_sub(1);
        target.given_bytes += piece_bytes;
        let node = target.node;
        let bin = &mut self.bins[target.domain];
        bin.surplus_bytes = bin.surplus_bytes.saturating_sub(piece_bytes);
        bin.extents.push(extent);
        self.edit_assigned(extent, |assigned| assigned.push(node));
    }

    fn undo(&mut self, extent: usize, domain: Domain) {
        let piece_bytes = self.damage[extent].piece_bytes;
        let holder = self.bins[domain]
            .targets
            .iter()
            .find(|&&at| self.assigned[extent].contains(&self.targets[at].node));
        let target = &mut self.targets[*holder.expect("the extent has a piece in this domain")];
        target.free_bytes += piece_bytes;
        target.free_entries += 1;
        target.given_bytes -= piece_bytes;
        let node = target.node;
        self.edit_assigned(extent, |assigned| assigned.retain(|other| *other != node));
    }

    /// Keeps `excluded` true for all of the extent's new pieces, since each bars the others from its domain.
    fn edit_assigned(&mut self, extent: usize, edit: impl FnOnce(&mut Nodes)) {
        self.count_excluded(extent, -1);
        edit(&mut self.assigned[extent]);
        self.count_excluded(extent, 1);
    }

    fn count_excluded(&mut self, extent: usize, change: isize) {
        let mut taken = self.domains_taken(extent);
        taken.sort_unstable();
        taken.dedup();
        for &node in &self.assigned[extent] {
            let excluded = &mut self.bins[self.space_map.domain_of(node)].excluded;
            taken.iter().for_each(|&domain| excluded[domain] += change);
        }
    }
}
