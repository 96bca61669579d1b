//! A crowded cell with extents and journals so large that its cleaners write long stripes and take the logs along, and
//! its nodes put off destaging for them.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use weir_commands::admin::ListExtents;
use weir_core::size::MIB;
use weir_core::{ExtentId, Policy, slot};

use crate::random_choices::RandomChoices;
use crate::{Cluster, Shape, Volume};

const EXTENT_SLOTS: u32 = 1024;
/// The first journal is always short of room. The second has the 4,000 slots from which a node waits for cleaners.
const FLASH_BYTES: [u64; 2] = [4 * MIB, 160 * MIB];

/// Keeps what `random` says about gateways and controllers.
pub fn shape(random: Shape, rng: &mut SmallRng) -> Shape {
    Shape {
        capacities: vec![64 * MIB; 8],
        nodes_per_machine: 1,
        flash_bytes: rng.one_of(FLASH_BYTES),
        spindles: 1,
        throttle: true,
        max_extent_slots: EXTENT_SLOTS,
        encode_after: random.encode_after.min(Duration::from_secs(5)),
        is_crowded: true,
        ..random
    }
}

/// Returns a volume for the load, and one that takes up room and is only read. Both have been written.
pub fn fill(cluster: &Cluster, rng: &mut SmallRng) -> (Rc<Volume>, Rc<Volume>) {
    let striped = Policy::with_usual_stripe(3).expect("three copies have a usual stripe");
    let copied = Policy::new(3, None).expect("three copies are allowed");
    let busy = cluster.create_volume("v0", 6 * EXTENT_SLOTS, striped, rng.random_bool(0.25));
    let filler = cluster.create_volume("filler", rng.one_of([16, 18]) * EXTENT_SLOTS, copied, false);
    for volume in [&busy, &filler] {
        cluster.attach(volume, 0).fill(volume.blocks);
        cluster.world.run_for(Duration::from_secs(10));
    }
    (busy, filler)
}

/// Returns the 4+2 stripes that are longer than the largest extent, or None if no controller answers.
pub fn long_stripes(cluster: &Cluster) -> Option<BTreeSet<ExtentId>> {
    let usual_bytes = slot::piece_bytes(EXTENT_SLOTS / 4);
    let extents = cluster.try_ask(&ListExtents { after: None })?.into_iter();
    Some(extents.filter(|it| it.nodes.len() == 6 && it.piece_bytes > usual_bytes).map(|it| it.id).collect())
}
