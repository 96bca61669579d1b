//! Checks whether the cluster could do without a node, or without one of its disks.

use weir_core::NodeId;

use super::Damage;
use crate::headroom::{Headroom, WhatIf};
use crate::space_map::Account;
use crate::{Availability, Nodes, Refusal, SpaceMap};

/// The drain itself takes the extents in another order than its dry run, so it shares them out a little
/// differently. To allow for that, a dry run holds back this many largest pieces on each node instead of one.
const PIECES_HELD_BACK_IN_DRY_RUN: u64 = 4;

impl SpaceMap {
    /// Whether the other members could take all that `node` holds, and keep their headroom.
    pub fn can_drain(&self, node: NodeId) -> Result<(), Refusal> {
        self.can_plainly_drain(node).unwrap_or_else(|| self.clone().try_drain(node))
    }

    /// Answers the same question, unless that takes a dry run.
    pub fn can_plainly_drain(&self, node: NodeId) -> Option<Result<(), Refusal>> {
        let staying: Vec<_> =
            self.members().map(|(member, _)| member).filter(|&member| member != node).collect();
        let (members, needed) = (self.domains_of(&staying).len(), self.widest() + 1);
        if members < needed {
            return Some(Err(Refusal::TooFewDomains { needed, members }));
        }
        // This check assumes the worst target for every piece.
        let at_worst = WhatIf { without: &[node], ..WhatIf::default() };
        (Headroom::new(self, at_worst).deficit_bytes() == 0).then_some(Ok(()))
    }

    fn check_dry_run(&self, stranded_bytes: u64) -> Result<(), Refusal> {
        let piece_bytes = self.held_back_bytes().saturating_mul(PIECES_HELD_BACK_IN_DRY_RUN);
        let afterwards = Headroom::new(self, WhatIf { piece_bytes, transient: true, ..WhatIf::default() });
        match stranded_bytes.max(afterwards.deficit_bytes()) {
            0 => Ok(()),
            short_bytes => Err(Refusal::NoHeadroom { short_bytes }),
        }
    }

    pub fn capacity_bytes_of(&self, node: NodeId) -> u64 {
        self.account(node).map_or(0, |account| account.capacity_bytes)
    }

    /// Makes a dry run: moves the node's pieces in this map, which must be a copy, and checks what comes of that.
    pub fn try_drain(&mut self, node: NodeId) -> Result<(), Refusal> {
        for (member, _) in self.member_capacities() {
            self.set_availability(member, Availability::Accepting);
        }
        self.set_availability(node, Availability::Gone);
        let stranded_bytes = self.rebuild_everything();
        self.check_dry_run(stranded_bytes)
    }

    pub fn member_capacities(&self) -> Vec<(NodeId, u64)> {
        self.members().map(|(member, account)| (member, account.capacity_bytes)).collect()
    }

    /// Returns a copy on which `node` has `bytes` less, if the cluster would keep its headroom. Whatever no longer fits
    /// on the node has been moved, and so has what other members have yet to move after they shrank.
    pub fn after_shrinking(&self, node: NodeId, bytes: u64) -> Result<Self, Refusal> {
        if !self.is_member(node) {
            return Ok(self.clone());
        }
        let mut dry_run = self.clone();
        self.members().for_each(|(member, _)| dry_run.set_availability(member, Availability::Accepting));
        dry_run.accounts[node.0 as usize].capacity_bytes = self.capacity_bytes_of(node).saturating_sub(bytes);
        let excess_of = |(member, account): (NodeId, &Account)| {
            // The pieces whose moves have been planned are transient, and count at their targets already.
            let held_bytes = if member == node { self.used_bytes(node) } else { account.piece_bytes };
            (held_bytes > account.capacity_bytes).then(|| (member, held_bytes - account.capacity_bytes))
        };
        let excesses = Vec::from_iter(dry_run.members().filter_map(excess_of));
        if !excesses.is_empty() {
            let stranded_bytes = excesses.into_iter().map(|(from, bytes)| dry_run.shed(from, bytes)).sum();
            dry_run.check_dry_run(stranded_bytes)?;
        }
        match dry_run.deficit_bytes() {
            0 => Ok(dry_run),
            short_bytes => Err(Refusal::NoHeadroom { short_bytes }),
        }
    }

    /// Moves pieces of at least `bytes` off a node that has no room, and the same share of each of its groups. Returns
    /// the bytes that found no target.
    fn shed(&mut self, from: NodeId, bytes: u64) -> u64 {
        let held_bytes = i128::from(self.accounts[from.0 as usize].piece_bytes);
        let (mut old_nodes, mut damage, mut owed) = (Vec::new(), Vec::new(), 0);
        for (nodes, group) in self.groups.iter().filter(|(nodes, _)| nodes.contains(&from)) {
            let siblings: Nodes = nodes.iter().copied().filter(|&node| node != from).collect();
            for piece_bytes in group.average_pieces() {
                owed += i128::from(piece_bytes) * i128::from(bytes);
                if owed > 0 {
                    owed -= i128::from(piece_bytes) * held_bytes;
                    old_nodes.push(nodes.clone());
                    let missing = nodes.len() - siblings.len();
                    damage.push(Damage { piece_bytes, siblings: siblings.clone(), missing });
                }
            }
        }
        self.rebuild(old_nodes, damage)
    }

    /// Moves all pieces off the nodes that are gone, and returns the bytes that found no target. It is only
    /// for dry runs, because the space map then no longer knows its extents by the nodes that they were added
    /// with.
    pub fn rebuild_everything(&mut self) -> u64 {
        let mut old_nodes = Vec::new();
        let mut damage = Vec::new();
        for (nodes, group) in &self.groups {
            let siblings: Nodes = nodes.iter().copied().filter(|&node| self.is_member(node)).collect();
            let missing = nodes.len() - siblings.len();
            for piece_bytes in group.average_pieces().take_while(|_| missing > 0) {
                old_nodes.push(nodes.clone());
                damage.push(Damage { piece_bytes, siblings: siblings.clone(), missing });
            }
        }
        self.rebuild(old_nodes, damage)
    }

    fn rebuild(&mut self, old_nodes: Vec<Nodes>, damage: Vec<Damage>) -> u64 {
        let plan = self.plan_repair(&damage);
        let mut stranded_bytes = 0;
        for ((old, extent), mut new) in old_nodes.into_iter().zip(damage).zip(plan.targets) {
            if new.len() < extent.missing {
                stranded_bytes += extent.piece_bytes;
            } else {
                new.extend(extent.siblings);
                self.move_extent(old, new, extent.piece_bytes);
            }
        }
        stranded_bytes
    }
}
