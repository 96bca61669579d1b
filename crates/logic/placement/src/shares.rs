//! A [`Breakdown`], node by node: whose free space will be written, and whose is kept back or stranded.

use weir_core::{NodeId, Scheme};

use crate::bound::water_level;
use crate::{Breakdown, SpaceMap};

/// One member's raw free space. The parts add up to all of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Share {
    /// What new data will take here, with its copies or parity.
    pub writable_bytes: u64,
    pub reserve_bytes: u64,
    pub headroom_bytes: u64,
    pub stranded_bytes: u64,
}

impl SpaceMap {
    /// Divides `whole`, a breakdown for `scheme`, among the nodes in the proportions in which placement fills
    /// the domains.
    pub fn shares(&self, scheme: Scheme, whole: Breakdown) -> impl Iterator<Item = (NodeId, Share)> {
        let by_domain = self.sum_by_domain(|_, account| account.free_bytes());
        let frees: Vec<u64> = by_domain.iter().copied().flatten().collect();
        let [reach, fill] = [0, 1].map(|spared| water_level(&frees, spared, scheme.width()));
        let fillable = frees.iter().map(|&free| free.min(fill)).fold(0, u64::saturating_add);
        self.members().map(move |(node, account)| {
            let (free, domain_free) = (account.free_bytes(), by_domain[account.domain].unwrap_or(0));
            let under = |level: u64| scaled(free, domain_free.min(level), domain_free);
            let (reachable, part_of) = (under(reach), |bytes| scaled(bytes, under(fill), fillable));
            let writable_bytes = part_of(whole.usable_bytes + whole.redundancy_bytes).min(reachable);
            let reserve_bytes = part_of(whole.reserve_bytes).min(reachable - writable_bytes);
            let headroom_bytes = reachable - writable_bytes - reserve_bytes;
            (node, Share { writable_bytes, reserve_bytes, headroom_bytes, stranded_bytes: free - reachable })
        })
    }
}

/// Returns `part / whole` of `bytes`.
fn scaled(bytes: u64, part: u64, whole: u64) -> u64 {
    (u128::from(bytes) * u128::from(part.min(whole)) / u128::from(whole.max(1))) as u64
}

#[cfg(test)]
mod tests {
    use weir_core::size::GIB;

    use super::*;
    use crate::{Availability, NodeSpec};

    #[test]
    fn the_shares_add_up_to_the_breakdown_and_only_the_oversized_domain_is_stranded() {
        let mut space_map = SpaceMap::new(0);
        let nodes = [(30, "giant"), (18, "giant"), (8, "a"), (8, "b"), (4, "c"), (4, "d"), (4, "e")];
        for (node, (gib, domain)) in (0..).map(NodeId).zip(nodes) {
            let (capacity_bytes, domain) = (gib * GIB, domain.into());
            space_map.set_node(
                node,
                NodeSpec { capacity_bytes, domain, spindles: 1, availability: Availability::Accepting },
            );
        }
        space_map.add([0, 2, 4].map(NodeId), GIB / 64);

        for scheme in [2, 3].map(Scheme::Copies) {
            let whole = space_map.breakdown(scheme);
            let shares: Vec<Share> = space_map.shares(scheme, whole).map(|(_, share)| share).collect();
            let agree = |part: fn(&Share) -> u64, bytes: u64| {
                assert!(bytes > 0 && shares.iter().map(part).sum::<u64>().abs_diff(bytes) < 32, "{shares:?}");
            };
            agree(|share| share.writable_bytes, whole.usable_bytes + whole.redundancy_bytes);
            agree(|share| share.reserve_bytes, whole.reserve_bytes);
            agree(|share| share.headroom_bytes, whole.headroom_bytes);
            agree(|share| share.stranded_bytes, whole.stranded_bytes);
            assert!(shares[2..].iter().all(|share| share.stranded_bytes == 0));
        }
    }
}
