//! Plans capacity: works out what a set of nodes could hold, for someone who has not bought them yet.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use weir_core::size::usual_spindles;
use weir_core::spindle::usable_on_equal_spindles;
use weir_core::{NodeId, Policy, Scheme, Urgency};

use crate::bound::water_level;
use crate::{
    Availability, Breakdown, LostPiece, NodeSpec, Rebuild, RepairModel, SpaceMap, Survivor, bound_bytes,
};

/// The maps are keyed by scheme: `2`, `3`, `4+1` and `4+2`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    pub nodes: usize,
    pub domains: usize,
    pub raw_bytes: u64,
    pub largest_extent_bytes: u64,
    /// The water-filling bound, with headroom.
    pub bound_bytes: BTreeMap<String, u64>,
    /// User bytes, after metadata, checksums, block maps and reserves.
    pub usable_bytes: BTreeMap<String, u64>,
    pub schemes: BTreeMap<String, SchemePlan>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SchemePlan {
    /// Where the space goes, once the nodes have taken their metadata.
    pub space: Breakdown,
    /// Why space is stranded, or why the scheme holds nothing.
    pub stranded_because: Option<String>,
    /// For a stripe, why data would stay as copies.
    pub not_encoded_because: Option<String>,
    /// The bound on the time to rebuild the largest domain of a full cluster, after its loss is declared.
    pub worst_rebuild_seconds: u64,
}

impl Plan {
    /// Plans for nodes that are each their own failure domain, with a spindle for every 4 TB.
    pub fn for_sizes(node_bytes: &[u64], model: &RepairModel) -> Self {
        let spec = |(index, &capacity_bytes): (usize, &u64)| NodeSpec {
            capacity_bytes,
            domain: index.to_string(),
            spindles: usual_spindles(capacity_bytes),
            availability: Availability::Accepting,
        };
        Self::new(&node_bytes.iter().enumerate().map(spec).collect::<Vec<_>>(), model)
    }

    /// Plans for these nodes. Here a node's capacity is its whole slow tier, metadata included. Nodes that
    /// are gone are left out.
    pub fn new(nodes: &[NodeSpec], model: &RepairModel) -> Self {
        let (mut raw, mut net) = (SpaceMap::new(0), SpaceMap::new(0));
        for (node, spec) in (0..).map(NodeId).zip(nodes) {
            let capacity_bytes = usable_on_equal_spindles(spec.capacity_bytes, spec.spindles);
            raw.set_node(node, spec.clone());
            net.set_node(node, NodeSpec { capacity_bytes, ..spec.clone() });
        }
        let largest_extent_bytes = net.reserves().largest_extent_bytes();
        net.set_largest_piece(largest_extent_bytes);

        let capacities = raw.domain_capacities();
        let mut plan = Self {
            nodes: raw.members().count(),
            domains: capacities.len(),
            raw_bytes: capacities.iter().copied().fold(0, u64::saturating_add),
            largest_extent_bytes,
            bound_bytes: BTreeMap::new(),
            usable_bytes: BTreeMap::new(),
            schemes: BTreeMap::new(),
        };
        for copies in Policy::COPIES {
            let stripe = Policy::with_usual_stripe(copies).ok().and_then(Policy::stripe);
            for scheme in [Scheme::Copies(copies)].into_iter().chain(stripe.map(Scheme::Stripe)) {
                let details = SchemePlan::new(&net, scheme, copies, model);
                plan.bound_bytes.insert(scheme.to_string(), bound_bytes(&capacities, scheme));
                plan.usable_bytes.insert(scheme.to_string(), details.space.usable_bytes);
                plan.schemes.insert(scheme.to_string(), details);
            }
        }
        plan
    }
}

impl SchemePlan {
    fn new(space_map: &SpaceMap, scheme: Scheme, copies: u8, model: &RepairModel) -> Self {
        let not_encoded_because = match scheme {
            Scheme::Copies(_) => None,
            Scheme::Stripe(stripe) => space_map.stripe_gain(stripe, copies).err().map(|why| why.to_string()),
        };
        Self {
            space: space_map.breakdown(scheme).with_block_maps(),
            stranded_because: why_stranded(&space_map.domain_capacities(), scheme.width()),
            not_encoded_because,
            worst_rebuild_seconds: worst_rebuild_seconds(space_map, scheme, model),
        }
    }
}

fn why_stranded(capacities: &[u64], width: usize) -> Option<String> {
    if capacities.len() <= width {
        let (needed, domains) = (width + 1, capacities.len());
        return Some(format!(
            "{width} pieces and room to rebuild one need {needed} failure domains, not {domains}"
        ));
    }
    let level = water_level(capacities, 0, width);
    let too_large = capacities.iter().filter(|&&capacity| capacity > level).count();
    (too_large > 0).then(|| {
        format!(
            "a failure domain holds only one piece of an extent, so the others are full before the largest \
             {too_large} can be filled; more nodes, or larger ones in place of the small, would help"
        )
    })
}

fn worst_rebuild_seconds(space_map: &SpaceMap, scheme: Scheme, model: &RepairModel) -> u64 {
    let capacities = space_map.sum_by_domain(|_, account| account.capacity_bytes);
    let Some(largest) = (0..capacities.len()).max_by_key(|&domain| capacities[domain]) else { return 0 };
    let level = water_level(&space_map.domain_capacities(), 1, scheme.width());
    let bytes = capacities[largest].unwrap_or(0).min(level);
    let piece_bytes = space_map.held_back_bytes() / scheme.data_pieces() as u64;

    // On a full cluster the lost bytes must go where the room is: under the water level.
    let others = space_map.members().filter(|(_, account)| account.domain != largest);
    let survivors = others.map(|(node, account)| {
        (node, Survivor { spindles: account.spindles, free_bytes: account.capacity_bytes.min(level) })
    });
    let urgency = Urgency::of((scheme.width() - scheme.data_pieces()) as isize - 1);
    let mut rebuild = Rebuild::new(*model, survivors);
    let piece = LostPiece { scheme, bytes: piece_bytes, urgency, sources: &[], target: None };
    rebuild.add(piece, bytes.div_ceil(piece_bytes) as f64);
    if bytes == 0 { 0 } else { rebuild.promise().as_secs() }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TB: u64 = 1_000_000_000_000;

    #[test]
    fn a_plan_says_what_each_scheme_holds_and_why_not_more() {
        let plan = Plan::for_sizes(&[48, 48, 4, 4, 4, 4].map(|size| size * TB), &RepairModel::default());
        assert_eq!(plan.bound_bytes.values().map(|bytes| bytes / TB).collect::<Vec<_>>(), [16, 8, 16, 0]);
        assert!((14_600..15_000).contains(&(plan.usable_bytes["2"] / 1_000_000_000)));
        assert!(plan.schemes["3"].space.stranded_bytes > 60 * TB);
        assert!(plan.schemes["3"].worst_rebuild_seconds > 0);
        assert!(plan.schemes["4+1"].not_encoded_because.is_some());
        assert!(plan.schemes["4+2"].stranded_because.as_ref().unwrap().contains("7 failure domains"));
    }

    #[test]
    fn any_sizes_at_all_get_a_plan() {
        for sizes in [&[][..], &[0], &[1, 2, 3, 4], &[u64::MAX; 9]] {
            let plan = Plan::for_sizes(sizes, &RepairModel::default());
            assert!(plan.usable_bytes["2"] <= plan.bound_bytes["2"]);
        }
    }
}
