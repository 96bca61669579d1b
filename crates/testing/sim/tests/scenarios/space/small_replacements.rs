//! A cell has lost one of seven nodes, and has got seven small ones in its place. All their room is needed for a rebuild.

use rand::seq::IndexedRandom;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::Node;
use weir_sim::unequal::MixedDisk;
use weir_sim::{Cluster, Shape};

use crate::SECOND;

fn cell(small_mebibytes: u64) -> Cluster {
    let shape = Shape {
        throttle: false,
        max_extent_slots: 96,
        encode_after: SECOND,
        rebuild_after: 3 * SECOND,
        ..Shape::of_mebibytes(&[[100; 7], [small_mebibytes; 7]].concat())
    };
    Cluster::without_nodes(1, shape, &Vec::from_iter(7..14))
}

fn offered_blocks(cluster: &Cluster) -> u64 {
    cluster.status().free_bytes["3"] / BLOCK_BYTES as u64
}

/// Fills the large nodes but for so many blocks, replaces one, and returns a disk to overwrite.
fn fill_and_replace(cluster: &Cluster, spare_blocks: u64) -> MixedDisk<'_> {
    let policy = Policy::with_usual_stripe(3).unwrap();
    let [mut hot, mut ballast] =
        ["hot", "ballast"].map(|name| MixedDisk::create(cluster, name, 1 << 20, policy));
    hot.fill(17_000);
    while let blocks @ 64.. = offered_blocks(cluster).saturating_sub(spare_blocks) {
        assert_eq!(ballast.fill(blocks), blocks);
        cluster.world.run_for(4 * SECOND);
    }
    cluster.destroy(6);
    cluster.world.run_for(30 * SECOND);
    (7..14).for_each(|node| cluster.ensure_running(Node(node)));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.status().degraded_bytes, 0);
    hot
}

fn overwrite_some(cluster: &Cluster, disk: &MixedDisk<'_>, count: usize) {
    let blocks = disk.blocks_with(|_| true);
    disk.overwrite(
        &Vec::from_iter(blocks.choose_multiple(&mut cluster.world.host().rng(), count).copied()),
        16,
    );
}

#[test]
fn overwrites_in_the_full_cell_stay_stripes() {
    let cluster = cell(15);
    let disk = fill_and_replace(&cluster, 0);
    let live_bytes = || disk.report().raw_bytes - disk.report().garbage_bytes;
    let before = live_bytes();
    overwrite_some(&cluster, &disk, 10_000);
    cluster.world.run_for(15 * SECOND);
    assert!(live_bytes() < before + before / 10, "{before} raw bytes have become {}", live_bytes());
}

#[test]
fn overwrites_leave_the_room_that_is_on_offer() {
    let cluster = cell(11);
    let disk = fill_and_replace(&cluster, 12_000);
    let before = offered_blocks(&cluster);
    for _ in 0..16 {
        overwrite_some(&cluster, &disk, 1000);
        cluster.world.run_for(SECOND);
    }
    // Garbage and the log take some.
    assert!(
        offered_blocks(&cluster) > before / 3,
        "{} of {before} blocks are left",
        offered_blocks(&cluster)
    );
}
