//! Writes to parts of blocks, which are logged at once and filled out to whole blocks later.

use std::rc::Rc;

use futures::future::{join, try_join};
use weir_core::Policy;
use weir_nbd::Client;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};

use crate::{MILLISECOND, SECOND, replicated};

const BLOCKS: u32 = 1024;

/// Returns a volume whose first 48 blocks and whose map are on two nodes that do not answer, with a guest whose gateway
/// has read none of the map's leaves.
fn out_of_reach(cluster: &Cluster) -> (Rc<Volume>, Guest<'_>) {
    let volume = replicated(cluster, 2, BLOCKS);
    cluster.attach(&volume, 0).write(0..48);
    cluster.stop_gateway(0);
    assert_eq!(cluster.extents().len(), 1);
    let guest = cluster.attach(&volume, 1);
    guest.verify(BLOCKS - 1..BLOCKS);
    cluster.first_extent_nodes().into_iter().for_each(|node| cluster.process(Node(node)).pause());
    (volume, guest)
}

#[test]
fn a_write_needs_neither_the_old_block_nor_its_leaf() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let (_, guest) = out_of_reach(&cluster);
    guest.write_part(3, 1);
    guest.write(5..7);
    guest.write_part(5, 2);
    guest.verify(5..7);
    cluster.world.run_for(10 * SECOND);
    cluster.heal();
    guest.verify(0..64);
    cluster.wait_until("the blocks to be filled out", || cluster.status().counters.filled_out_blocks == 2);
    assert_eq!(cluster.status().counters.read_modify_writes, 0);
    guest.verify(0..64);
}

#[test]
fn once_too_much_is_pending_a_write_waits_for_its_old_block() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let (_, guest) = out_of_reach(&cluster);
    let parts = (0..48).flat_map(|block| [(block, 1), (block, 2)]);
    let is_taken = |&(block, part): &(u32, u32)| {
        cluster.world.try_block_on(5 * SECOND, guest.begin_write_part(block, part)) == Some(Outcome::Done)
    };
    assert!((16..48).contains(&parts.take_while(is_taken).count()));
    cluster.heal();
    (0..48).for_each(|block| guest.write_part(block, 1));
    guest.verify(0..64);
}

#[test]
fn parts_of_blocks_survive_a_death_at_any_step_of_checkpoints_cleaning_and_filling_out() {
    for step in 0..30 {
        let cluster = Cluster::new(step.into(), Shape { max_extent_slots: 32, ..Shape::roomy(4) });
        cluster.world.adjust(|conditions| conditions.buggify_rate = [0.0, 0.05, 0.5][step as usize % 3]);
        let volume = replicated(&cluster, 2, 64);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..48);
        for turn in 0..5 * step {
            let block = turn * 7 % 13 * 4;
            match turn % 11 {
                0 => guest.write(block..block + 1),
                1 => guest.trim(block..block + 2),
                2 => guest.trim_part(block, turn % 3),
                _ => guest.write_part(block, turn % 3),
            }
            cluster.world.run_for(turn % 4 * 10 * MILLISECOND);
        }
        cluster.world.run_for(step * step * 5 * MILLISECOND);
        cluster.process(Gateway(0)).crash();
        cluster.attach(&volume, 1).verify(0..64);
    }
}

#[test]
fn a_block_that_is_rewritten_while_it_is_being_filled_out_keeps_its_new_bytes() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..4);
    guest.write_part(1, 0);
    let homes = cluster.first_extent_nodes();
    homes.iter().for_each(|&node| cluster.process(Node(node)).pause());
    // By now the old block has been asked for.
    cluster.world.run_for(3400 * MILLISECOND);
    guest.write(1..2);
    guest.write_part(1, 1);
    cluster.heal();
    cluster.world.run_for(SECOND);
    guest.verify(0..4);
}

#[test]
fn a_tail_that_lacks_a_copy_is_written_again_with_the_parts_that_followed_its_blocks() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, BLOCKS);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..2);
    // They are sent together, so no copy learns that the first has been acknowledged.
    let writes = join(guest.begin_write(0..1), guest.begin_write_part(0, 1));
    assert_eq!(cluster.wait("two writes", writes), (Outcome::Done, Outcome::Done));
    guest.verify(0..2);
    cluster.process(Gateway(0)).crash();
    cluster.destroy(cluster.first_extent_nodes()[0]);
    cluster.process(Node(cluster.first_extent_nodes()[0])).crash();
    cluster.attach(&volume, 1).verify(0..2);
}

#[test]
fn a_full_cell_takes_writes_to_parts_of_old_blocks_and_trims_give_all_its_room_back() {
    let cluster = Cluster::new(1, Shape::of_mebibytes(&[4; 4]));
    let volume = replicated(&cluster, 2, 4 * BLOCKS);
    let guest = cluster.attach(&volume, 0);
    let filled = guest.fill(4 * BLOCKS);
    assert!(filled < 4 * BLOCKS);
    (0..600).for_each(|turn| guest.write_part(turn * 7 % filled, turn % 3));
    guest.verify(0..filled);
    guest.trim(0..4 * BLOCKS);
    cluster.wait_until("the room to come back", || cluster.report_on(&volume).raw_bytes < 1 << 20);
    guest.verify(0..filled);
}

#[test]
fn a_hole_that_has_been_written_in_part_is_reported_as_data() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, BLOCKS);
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let client = cluster.wait("a handshake", Client::connect(&host, &address, &volume.name)).unwrap();
    let write = |offset, bytes| client.write(offset, vec![7; bytes].into());
    cluster.wait("a write", write(0, 4096)).unwrap();
    // The second meets the first in flight, so only its own byte of block 256 is logged, and that has no leaf.
    cluster.wait("two writes", try_join(write(255 * 4096, 4096), write(256 * 4096 - 1, 2))).unwrap();
    let spans = cluster.wait("block status", client.status(0, BLOCKS * 4096)).unwrap();
    let blocks: Vec<_> = spans.iter().map(|span| (span.bytes / 4096, span.allocated)).collect();
    assert_eq!(blocks, [(1, true), (254, false), (2, true), (BLOCKS - 257, false)]);
}

#[test]
fn many_parts_that_are_pending_when_the_cell_fills_up_keep_no_trim_from_making_room() {
    for (seed, loses_a_node) in [(1, false), (2, true)] {
        let cluster = Cluster::new(seed, Shape { max_extent_slots: 256, ..Shape::of_mebibytes(&[16; 5]) });
        let [patched, filler] = ["patched", "filler"]
            .map(|name| cluster.create_volume(name, 16 * BLOCKS, Policy::new(2, None).unwrap(), false));
        let (guest, neighbour) = (cluster.attach(&patched, 0), cluster.attach(&filler, 1));
        guest.write(0..BLOCKS);
        (0..120).for_each(|block| guest.write_part(block * 8, 2));
        let counters = cluster.status().counters;
        assert_eq!((counters.filled_out_blocks, counters.read_modify_writes), (0, 0));
        // Nothing is filled out while the volume has no owner.
        cluster.process(Gateway(0)).pause();
        assert!(neighbour.fill(16 * BLOCKS) < 16 * BLOCKS);
        cluster.process(Gateway(0)).crash();
        if loses_a_node {
            cluster.destroy(cluster.first_extent_nodes()[0]);
        }

        let guest = cluster.attach(&patched, 1);
        guest.verify(0..BLOCKS);
        let before = cluster.report_on(&patched).raw_bytes;
        (0..BLOCKS).step_by(8).for_each(|block| guest.trim(block + 1..block + 8));
        cluster.wait_until("the room to come back", || cluster.report_on(&patched).raw_bytes < before / 2);
        guest.verify(0..BLOCKS);
    }
}
