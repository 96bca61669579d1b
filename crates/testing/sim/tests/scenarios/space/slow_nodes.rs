//! Flushes and merges free no room while they wait for a slow node.

use std::time::Duration;

use rand::seq::IndexedRandom;
use weir_commands::admin::ThrottleNode;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::unequal::MixedDisk;
use weir_sim::{Cluster, Shape};

use crate::SECOND;

#[test]
fn the_outputs_of_a_nearly_full_cell_go_around_a_node_that_holds_them_up() {
    let shape = Shape {
        throttle: false,
        max_extent_slots: 64,
        encode_after: SECOND,
        ..Shape::of_mebibytes(&[16; 7])
    };
    let cluster = Cluster::new(1, shape);
    let mut disk = MixedDisk::create(&cluster, "disk", 1 << 20, Policy::with_usual_stripe(2).unwrap());
    while let offered @ 256.. = cluster.status().free_bytes["2"] / BLOCK_BYTES as u64 {
        assert_eq!(disk.fill(offered), offered);
        cluster.world.run_for(4 * SECOND);
    }
    cluster.ask(&ThrottleNode { name: "n1".into(), added_latency: Duration::from_millis(500) }).unwrap();
    let (blocks, mut rng) = (disk.blocks_with(|_| true), cluster.world.host().rng());
    let mut overwrite =
        || disk.overwrite(&Vec::from_iter(blocks.choose_multiple(&mut rng, 1500).copied()), 16);
    overwrite();
    let newest = cluster.extents().iter().map(|it| it.id.number).max();
    overwrite();

    let outputs = Vec::from_iter(cluster.extents().into_iter().filter(|it| Some(it.id.number) > newest));
    let held_up = outputs.iter().filter(|it| it.nodes.iter().any(|node| node == "n1")).count();
    assert!(
        4 * held_up < outputs.len(),
        "{held_up} of {} outputs have waited for the slow node",
        outputs.len()
    );
    disk.verify_some(&mut rng);
}
