//! Settings that are near those of real cells, where the other seeds' are tiny in order to be cheap.

use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use weir_core::size::MIB;
use weir_world::Conditions;

use crate::Shape;
use crate::random_choices::RandomChoices;

/// A gateway keeps count of reads and of disorder for each zone of a volume.
const ZONE_BLOCKS: u32 = 8192;

/// Keeps the machines of `random`, and the proportions of its nodes.
pub fn shape(random: Shape, rng: &mut SmallRng) -> Shape {
    let max_extent_slots = rng.one_of([1024, 1024, 4096, 16_384]);
    Shape {
        capacities: random.capacities.iter().map(|bytes| bytes * u64::from(max_extent_slots) / 64).collect(),
        flash_bytes: rng.one_of([8, 160]) * MIB,
        map_cache_bytes: rng.one_of([64 << 10, 384 * MIB]),
        read_cache_bytes: rng.one_of([1, 16, 128]) * MIB,
        controllers: 3,
        max_extent_slots,
        ..random
    }
}

pub fn conditions(random: Conditions, rng: &mut SmallRng) -> Conditions {
    Conditions {
        falling_behind_rate: rng.one_of([0.0, 0.02, 0.5]),
        large_read_time: Duration::from_micros(rng.one_of([0, 500])),
        ..random
    }
}

/// Every snapshot is read whole, so volumes with snapshots have one zone at most.
pub fn volume_blocks(has_snapshots: bool, rng: &mut SmallRng) -> u32 {
    match !has_snapshots && rng.random_bool(0.4) {
        true => rng.random_range(2 * ZONE_BLOCKS..4 * ZONE_BLOCKS),
        false => rng.one_of([16, 200, 3000]),
    }
}
