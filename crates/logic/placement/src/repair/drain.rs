//! Checks whether the cluster could do without a node, or without one of its disks.

use weir_core::NodeId;

use super::Damage;
use crate::headroom::{Headroom, WhatIf};
use crate::{Availability, Nodes, Refusal, SpaceMap};

/// The drain itself takes the extents in another order than its dry run, so it shares them out a little
/// differently. To allow for that, a dry run holds back this many largest pieces on each node instead of one.
const PIECES_HELD_BACK_IN_DRY_RUN: u64 = 4;

impl SpaceMap {
    /// Whether the other members could take all that `node` holds, and keep their headroom.
    pub fn can_drain(&self, node: NodeId) -> Result<(), Refusal> {
        let staying: Vec<_> =
            self.members().map(|(member, _)| member).filter(|&member| member != node).collect();
        let (members, needed) = (self.domains_of(&staying).len(), self.widest() + 1);
        if members < needed {
            return Err(Refusal::TooFewDomains { needed, members });
        }
        // This check assumes the worst target for every piece. Only if it fails is there a dry run, on a
        // copy.
        if Headroom::new(self, WhatIf { without: &[node], ..WhatIf::default() }).deficit_bytes() == 0 {
            return Ok(());
        }
        let (dry_run, stranded_bytes) = self.after_drain(node);
        let piece_bytes = self.held_back_bytes().saturating_mul(PIECES_HELD_BACK_IN_DRY_RUN);
        let afterwards =
            Headroom::new(&dry_run, WhatIf { piece_bytes, transient: true, ..WhatIf::default() });
        match stranded_bytes.max(afterwards.deficit_bytes()) {
            0 => Ok(()),
            short_bytes => Err(Refusal::NoHeadroom { short_bytes }),
        }
    }

    pub fn capacity_bytes_of(&self, node: NodeId) -> u64 {
        self.account(node).map_or(0, |account| account.capacity_bytes)
    }

    /// Returns a copy on which `node` has been drained, and the bytes that found no target.
    pub fn after_drain(&self, node: NodeId) -> (Self, u64) {
        let mut dry_run = self.clone();
        self.members().for_each(|(member, _)| dry_run.set_availability(member, Availability::Accepting));
        dry_run.set_availability(node, Availability::Gone);
        let stranded_bytes = dry_run.rebuild_everything();
        (dry_run, stranded_bytes)
    }

    /// Returns a copy on which `node` has `bytes` less, if the cluster would keep its headroom. Whatever no longer fits
    /// on the node is taken to be shared among the other members, in proportion to their free space.
    pub fn after_shrinking(&self, node: NodeId, bytes: u64) -> Result<Self, Refusal> {
        let Some(account) = self.account(node).filter(|account| account.is_member()) else {
            return Ok(self.clone());
        };
        let excess_bytes = bytes.min(account.capacity_bytes).saturating_sub(account.free_bytes());
        let others = || self.members().filter(|&(member, _)| member != node);
        let free_bytes: u64 = others().map(|(_, other)| other.free_bytes()).sum();
        if excess_bytes > free_bytes {
            return Err(Refusal::NoHeadroom { short_bytes: excess_bytes - free_bytes });
        }
        let mut dry_run = self.clone();
        dry_run.accounts[node.0 as usize].capacity_bytes = account.capacity_bytes.saturating_sub(bytes);
        for (member, other) in others().filter(|_| excess_bytes > 0) {
            let share = u128::from(excess_bytes) * u128::from(other.free_bytes()) / u128::from(free_bytes);
            dry_run.add_transient(member, share as u64);
        }
        let deficit_bytes = Headroom::now(&dry_run).deficit_bytes();
        match deficit_bytes {
            0 => Ok(dry_run),
            short_bytes => Err(Refusal::NoHeadroom { short_bytes }),
        }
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
            // The space map knows only the sum of a group's sizes, so each extent is taken to have the
            // average.
            for index in (0..group.extents).take_while(|_| missing > 0) {
                let piece_bytes = (group.piece_bytes + index) / group.extents;
                old_nodes.push(nodes.clone());
                damage.push(Damage { piece_bytes, siblings: siblings.clone(), missing });
            }
        }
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
