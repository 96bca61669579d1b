//! Whether all that is stored could have its full redundancy on the nodes that are left, however it were arranged.

use weir_core::NodeId;

use crate::{Availability, SpaceMap};

impl SpaceMap {
    /// Whether the members, but for `without`, are too small for all the pieces, beside the room that each holds back.
    /// That is never so after the loss of one domain while the headroom held.
    ///
    /// The `n` largest domains hold at most `n` pieces of an extent, so the others must hold the rest. Pieces for which
    /// there is no domain at all are left out.
    pub fn is_overfilled_without(&self, without: &[NodeId]) -> bool {
        let mut capacities = self.capacities_without(without);
        capacities.sort_unstable();
        let domains = capacities.len();
        (0..self.widest().min(domains)).any(|largest| {
            let others: u128 = capacities[..domains - largest].iter().copied().map(u128::from).sum();
            let rest = |(width, bytes): (usize, u64)| {
                width.min(domains).saturating_sub(largest) as u128 * u128::from(bytes)
            };
            self.piece_bytes_by_width().map(rest).sum::<u128>() > others
        })
    }

    /// Counts the domains that have other members than these.
    pub fn domains_without(&self, without: &[NodeId]) -> usize {
        self.capacities_without(without).len()
    }

    /// Returns the members whose room counts, although no repair can use it now.
    pub fn paused_nodes(&self) -> Vec<NodeId> {
        let paused = self.members().filter(|(_, account)| account.availability == Availability::Paused);
        paused.map(|(node, _)| node).collect()
    }

    fn capacities_without(&self, without: &[NodeId]) -> Vec<u64> {
        let mut capacities = vec![None; self.domain_count()];
        for (_, account) in self.members().filter(|(node, _)| !without.contains(node)) {
            let held_back =
                account.capacity_bytes.saturating_sub(account.piece_bytes).min(self.held_back_bytes());
            let sum: &mut u64 = capacities[account.domain].get_or_insert(0);
            *sum = sum.saturating_add(account.capacity_bytes - held_back);
        }
        capacities.into_iter().flatten().collect()
    }
}
