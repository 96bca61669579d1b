//! The sizes that follow from those of the nodes: the largest extent, and the reserves for overwrites and
//! garbage collection.

use weir_core::Scheme;
use weir_core::size::MIB;
use weir_core::slot::{self, BLOCK_BYTES, MAX_EXTENT_SLOTS, SLOT_BYTES};

use crate::bound_bytes;

/// Every node holds back one largest extent, which then costs under 1% of the smallest.
const EXTENTS_ON_SMALLEST_NODE: u64 = 128;
const MIN_EXTENT_SLOTS: u64 = MIB / BLOCK_BYTES as u64;

/// Block maps and checkpoints take this much of what is written.
const MAP_SHARE: f64 = 0.015;

/// Returns how much of `bytes` is left for users' blocks once block maps have taken their share.
pub fn less_block_maps(bytes: u64) -> u64 {
    ((bytes / BLOCK_BYTES as u64) as f64 * (1.0 - MAP_SHARE)) as u64 * BLOCK_BYTES as u64
}

/// A leaf of a block map has 256 entries, and each takes about this much if the blocks were written at random.
pub const LEAF_ENTRY_BYTES: u64 = 6;
const LEAF_BYTES: u64 = 256 * LEAF_ENTRY_BYTES;

/// The part of some room for blocks that is left if writes also copy the leaves that volumes share with snapshots.
/// Each write copies at most one leaf, and each volume copies the leaves of its `shared_bytes` at most once.
pub fn less_copied_leaves(bytes: u64, shared_bytes: u64) -> u64 {
    let block = BLOCK_BYTES as u64;
    let with_all_leaves = bytes.saturating_sub(shared_bytes / block * LEAF_ENTRY_BYTES) / block;
    with_all_leaves.max(bytes / (block + LEAF_BYTES)) * block
}

/// A volume's last checkpoints may keep this much, with the garbage that is too little to clean.
pub const OWN_MAP_BYTES: u64 = 24 * SLOT_BYTES as u64;

/// Returns the room that a volume takes for good once it has trimmed some block in each leaf of its `shared_bytes`.
pub fn shared_trim_bytes(shared_bytes: u64) -> u64 {
    match shared_bytes {
        0 => 0,
        _ => shared_bytes / BLOCK_BYTES as u64 * LEAF_ENTRY_BYTES + OWN_MAP_BYTES,
    }
}

/// The two thresholds to compare with [`SpaceMap::free_bytes`](crate::SpaceMap::free_bytes) for the same
/// scheme.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reserves {
    domain_capacities: Vec<u64>,
    largest_extent_slots: u32,
}

impl Reserves {
    pub fn new(domain_capacities: Vec<u64>, smallest_node_bytes: u64) -> Self {
        let slots = smallest_node_bytes / EXTENTS_ON_SMALLEST_NODE / SLOT_BYTES as u64;
        let largest_extent_slots = slots.clamp(MIN_EXTENT_SLOTS, MAX_EXTENT_SLOTS.into()) as u32;
        Self { domain_capacities, largest_extent_slots }
    }

    /// Overrides the largest extent, for a cell whose operator has chosen its size.
    pub fn with_largest_extent(self, slots: u32) -> Self {
        Self { largest_extent_slots: slots, ..self }
    }

    pub fn domain_capacities(&self) -> &[u64] {
        &self.domain_capacities
    }

    pub fn largest_extent_slots(&self) -> u32 {
        self.largest_extent_slots
    }

    pub fn largest_extent_bytes(&self) -> u64 {
        slot::piece_bytes(self.largest_extent_slots)
    }

    /// Returns the free bytes below which writes to new blocks are refused. This is the cleaner's
    /// over-provisioning.
    pub fn growth_bytes(&self, scheme: Scheme) -> u64 {
        self.level(scheme, 6, 12)
    }

    /// Returns the free bytes below which overwrites wait, and only cleaning, encoding, checkpoints and trims
    /// may take space.
    pub fn gc_bytes(&self, scheme: Scheme) -> u64 {
        self.level(scheme, 2, 4)
    }

    /// The new user data that will be accepted, given the space map's `free_bytes`, if it needed no block maps.
    pub fn user_bytes(&self, scheme: Scheme, free_bytes: u64) -> u64 {
        let room_bytes = free_bytes.saturating_sub(self.growth_bytes(scheme));
        slot::slots_in(room_bytes, self.largest_extent_slots) * BLOCK_BYTES as u64
    }

    /// The data that would fit above the growth reserve, with headroom, after the `losses` largest domains were lost.
    pub fn capacity_after_losses(&self, scheme: Scheme, losses: usize) -> u64 {
        let mut domain_capacities = self.domain_capacities.clone();
        domain_capacities.sort_unstable();
        domain_capacities.truncate(domain_capacities.len().saturating_sub(losses));
        let less_one_extent = |capacity: &u64| capacity.saturating_sub(self.largest_extent_bytes());
        let bound = bound_bytes(&domain_capacities.iter().map(less_one_extent).collect::<Vec<_>>(), scheme);
        bound.saturating_sub(Self { domain_capacities, ..*self }.growth_bytes(scheme))
    }

    /// Returns a share of the bound, or some extents if that is more. Even a tiny cluster keeps half for its
    /// users.
    fn level(&self, scheme: Scheme, percent: u64, extents: u64) -> u64 {
        let share = bound_bytes(&self.domain_capacities, scheme) / 100 * percent;
        (extents * self.largest_extent_bytes()).clamp(share, share * 8)
    }
}

#[cfg(test)]
mod tests {
    use weir_core::size::TIB;

    use super::*;

    #[test]
    fn extents_follow_the_smallest_node_between_a_mebibyte_and_a_gibibyte() {
        let slots = |smallest| Reserves::new(vec![], smallest).largest_extent_slots();
        assert_eq!([slots(MIB), slots(257 * MIB), slots(4 * TIB)], [256, 512, MAX_EXTENT_SLOTS]);
    }

    #[test]
    fn growth_stops_before_overwrites_do_and_leaves_users_most_of_any_cluster() {
        for node_bytes in [MIB, 16 * MIB, 243 * MIB, 48 * TIB] {
            let reserves = Reserves::new(vec![node_bytes; 4], node_bytes);
            let scheme = Scheme::Copies(3);
            assert!(0 < reserves.gc_bytes(scheme));
            assert!(reserves.gc_bytes(scheme) < reserves.growth_bytes(scheme));
            assert!(reserves.growth_bytes(scheme) < node_bytes / 2);
        }
    }
}
