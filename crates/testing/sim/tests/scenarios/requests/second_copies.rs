//! The hottest blocks of stripes are on the flash of two nodes, so the loss of one has nothing decoded.

use std::ops::Range;

use weir_core::Policy;
use weir_core::slot::SLOT_BYTES;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Guest, Ledger, Shape};

use crate::SECOND;

const NODES: usize = 7;
const BLOCKS: u32 = 2048;

fn cluster() -> Cluster {
    let shape =
        Shape { encode_after: SECOND, max_extent_slots: 256, flash_bytes: 16 << 20, ..Shape::roomy(NODES) };
    Cluster::new(1, Shape { rebuild_after: 600 * SECOND, heat_half_life: Some(86_400 * SECOND), ..shape })
}

fn hot_granules() -> impl Iterator<Item = Range<u32>> {
    (0..16).map(|nth| nth * 7 % 16 * 128).map(|first| first..first + 8)
}

/// Fills a volume, and reads each of a few of its granules so many `times` once it is cold.
fn with_hot_granules(cluster: &Cluster, times: u32) -> Guest<'_> {
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..BLOCKS);
    cluster.world.run_for(30 * SECOND);
    (0..times).for_each(|_| hot_granules().for_each(|blocks| guest.verify(blocks)));
    cluster.world.run_for(3 * SECOND);
    guest
}

/// Returns the bytes that are read from the others' spindles when a node dies and the hot granules are read.
fn read_from_spindles_without(cluster: &Cluster, guest: &Guest<'_>, dead: usize) -> u64 {
    let read_bytes = || {
        cluster.world.run_for(3 * SECOND);
        let disks = (0..NODES).filter(|&node| node != dead).flat_map(|node| cluster.disks_of(node));
        disks.filter(|disk| !disk.path.contains("flash")).map(|disk| disk.read_bytes).sum::<u64>()
    };
    let before = read_bytes();
    cluster.process(Node(dead)).crash();
    hot_granules().for_each(|blocks| guest.verify(blocks));
    read_bytes() - before
}

fn cached_slots(cluster: &Cluster) -> u64 {
    cluster.world.run_for(3 * SECOND);
    cluster.status().nodes.iter().map(|node| node.load.cached_bytes).sum::<u64>() / SLOT_BYTES as u64
}

#[test]
fn the_hottest_blocks_need_no_spindle_when_their_node_dies_although_they_have_been_rewritten() {
    for (dead, is_rewritten) in (0..NODES).flat_map(|node| [(node, false), (node, true)]) {
        let cluster = cluster();
        let guest = with_hot_granules(&cluster, 20);
        if is_rewritten {
            hot_granules().for_each(|blocks| guest.write(blocks));
            cluster.world.run_for(30 * SECOND);
        }
        // One decode would read a granule of parity, which is never on flash.
        let bytes = read_from_spindles_without(&cluster, &guest, dead);
        assert!(bytes < 8 * SLOT_BYTES as u64, "{bytes} bytes without n{dead}, {is_rewritten}");
    }
}

#[test]
fn blocks_that_are_read_a_few_times_are_on_flash_once_and_the_hottest_twice() {
    let [warm, hottest] = [10, 20].map(|times| {
        let cluster = cluster();
        with_hot_granules(&cluster, times);
        cached_slots(&cluster)
    });
    assert_eq!(hottest - warm, hot_granules().flatten().count() as u64);
}

#[test]
fn second_copies_leave_with_their_blocks_and_with_their_extents() {
    let cluster = cluster();
    let guest = with_hot_granules(&cluster, 20);
    let before = cached_slots(&cluster);
    hot_granules().take(4).for_each(|blocks| guest.trim(blocks));
    let after = cached_slots(&cluster);
    assert!(after + 2 * 4 * 8 <= before + 8, "{before} slots, and then {after}");
    drop(guest);
    let disk = Ledger::new(&cluster, "disk", BLOCKS.into());
    cluster.delete_volume(&disk.handle(Policy::with_usual_stripe(3).unwrap()));
    cluster.wait_until("flash to be empty", || cached_slots(&cluster) == 0);
}
