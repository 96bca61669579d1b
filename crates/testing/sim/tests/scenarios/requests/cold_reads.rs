//! A name is found in its cold extent with one call, whatever news or slots are lost, and is never taken for zeros.

use std::ops::Range;

use weir_core::{ExtentId, Policy};
use weir_format::extent::Shape as ExtentShape;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Ledger, Shape};

use crate::redundancy::lost_slots::{BLOCKS, NONE, settled, shape, until_whole};
use crate::{SECOND, copies, plain_client};

fn is_flushed(cluster: &Cluster) -> bool {
    cluster.extents().iter().all(|extent| extent.id.number.is_cold())
}

#[test]
fn neighbours_that_were_written_apart_take_one_read_of_a_node_and_none_of_an_index() {
    for has_compressible_data in [false, true] {
        let shape = Shape { max_extent_slots: 1024, has_compressible_data, ..shape(false) };
        let cluster = Cluster::new(1, shape);
        let guest = cluster.attach(&cluster.create_volume("disk", 256, copies(2), false), 0);
        (0..256).map(|nth| nth * 37 % 256).for_each(|block| guest.write(block..block + 1));
        cluster.wait_until("a flush", || is_flushed(&cluster));
        // The owner has kept the index from the flush, and so does not notice this.
        let (extent, shape) = first_cold_extent(&cluster);
        let pages = shape.index_slots().flat_map(|page| [page, shape.twin_of(page).unwrap()]);
        pages.for_each(|slot| rot_slot(&cluster, extent, slot));
        let reads_of_nodes = || {
            cluster.world.run_for(3 * SECOND);
            cluster.status().counters.flash_hits + cluster.status().counters.flash_misses
        };
        // A block that is hardly ever read is asked of both copies.
        let read_all = || [64, 0, 192, 128].into_iter().for_each(|first| guest.verify(first..first + 16));
        (0..3).for_each(|_| read_all());
        let before = reads_of_nodes();
        read_all();
        assert_eq!(reads_of_nodes() - before, 4);
    }
}

#[test]
fn a_clone_reads_its_template_although_it_has_not_heard_of_every_flush() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape { encode_after: 5 * SECOND, ..Shape::roomy(8) });
        let volume = cluster.create_volume("disk", 512, Policy::with_usual_stripe(2).unwrap(), false);
        cluster.attach(&volume, 0).write(0..512);
        let clone = cluster.clone_snapshot(&cluster.snapshot(&volume, "template"), "clone");
        let guest = cluster.attach(&clone, 1);
        guest.write(7..8);
        assert!(!cluster.first_extent().id.number.is_cold());
        // This loses news, among other things.
        cluster.world.adjust(|conditions| conditions.buggify_rate = 0.5);
        cluster.wait_until("the flushes", || is_flushed(&cluster));
        cluster.world.run_for(30 * SECOND);
        guest.verify(0..512);
    }
}

fn first_cold_extent(cluster: &Cluster) -> (ExtentId, ExtentShape) {
    let mut extents = cluster.stored_extents().into_iter();
    extents.find_map(|(id, extent)| Some((id, extent.contents()?.shape))).expect("a cold extent")
}

/// Flips a bit of a slot on every node. It is found by its tag.
pub fn rot_slot(cluster: &Cluster, extent: ExtentId, slot: u32) {
    let tag = (6 | (extent.number.0 % (1 << 36)) << 4 | u64::from(slot) << 40).to_le_bytes();
    let tag = [&[0; 16][..], &tag, &extent.volume.serial.to_le_bytes()[..4]].concat();
    let drives = (0..cluster.shape.nodes()).flat_map(|node| cluster.drives_of(node, ""));
    let rotten = drives.map(|drive| drive.find(&tag).into_iter().map(|at| drive.flip_bit(at)).count());
    assert!(rotten.sum::<usize>() >= 2);
}

#[test]
fn an_index_is_read_from_whichever_of_its_slots_and_their_twins_are_left() {
    for is_page_in_twin in [false, true] {
        let cluster = Cluster::new(1, shape(false));
        let disk = settled(&cluster, copies(2));
        let (extent, shape) = first_cold_extent(&cluster);
        let [page, directory] = [shape.index_slots().start, shape.directory_slots().start];
        let [first, second] = if is_page_in_twin { [page, directory] } else { [directory, page] };
        [first, shape.twin_of(second).unwrap()].into_iter().for_each(|slot| rot_slot(&cluster, extent, slot));
        for _ in 0..2 {
            (0..2).for_each(|gateway| cluster.restart(Gateway(gateway)));
            cluster.world.run_for(5 * SECOND);
            assert_eq!(disk.lost(), NONE);
            cluster.scrub();
            until_whole(&cluster);
        }
    }
}

#[test]
fn blocks_whose_index_is_lost_give_errors_and_are_named_until_they_are_overwritten() {
    let cluster = Cluster::new(1, shape(false));
    let mut disk = settled(&cluster, copies(2));
    // This takes the map and its summary to another extent.
    disk.write(0..1);
    cluster.world.run_for(SECOND);
    cluster.close_volumes();
    let (extent, shape) = first_cold_extent(&cluster);
    let page = shape.index_slots().start;
    [page, shape.twin_of(page).unwrap()].into_iter().for_each(|slot| rot_slot(&cluster, extent, slot));
    (0..2).for_each(|gateway| cluster.restart(Gateway(gateway)));
    cluster.world.run_for(5 * SECOND);
    assert_eq!(disk.lost(), Vec::from_iter(1..BLOCKS));
    disk.write(1..BLOCKS);
    assert_eq!(disk.lost(), NONE);
}

#[test]
fn a_lost_slot_takes_only_the_compressed_blocks_that_have_bytes_in_it() {
    let cluster = Cluster::new(1, Shape { has_compressible_data: true, ..shape(true) });
    let disk: Ledger = settled(&cluster, copies(2));
    cluster.first_extent_nodes().into_iter().for_each(|node| disk.rot(node, 20));
    let lost = disk.lost();
    assert!(lost.contains(&20) && (3..=4).contains(&lost.len()), "{lost:?}");
}

/// A slot holds a hundred of these blocks, and the gateway has room for the places of only the hot ones.
#[test]
fn blocks_that_share_a_slot_keep_their_order_when_only_some_of_their_places_are_in_memory() {
    const GRANULES: u64 = 16;
    let cluster = Cluster::new(1, Shape { map_cache_bytes: 6 << 10, max_extent_slots: 1024, ..shape(false) });
    cluster.create_volume("disk", 8 * GRANULES as u32, copies(2), false);
    let client = plain_client(&cluster, 0, "disk");
    let contents = |granules: Range<u64>| {
        Vec::from_iter((8 * granules.start..8 * granules.end).flat_map(|block| [block as u8 + 1; 4096]))
    };
    for nth in (0..GRANULES).rev() {
        cluster.wait("a write", client.write(nth << 15, contents(nth..nth + 1).into())).unwrap();
    }
    cluster.wait_until("a flush", || is_flushed(&cluster));
    // This moves the map to another extent, so that reading its leaf does not bring the index page back.
    cluster.wait("a write", client.write(0, contents(0..1).into())).unwrap();
    cluster.wait_until("another flush", || is_flushed(&cluster));
    let verify = |granules: Range<u64>| {
        let read = client.read(granules.start << 15, ((granules.end - granules.start) << 15) as u32);
        assert!(cluster.wait("a read", read).unwrap() == contents(granules.clone()), "{granules:?}");
    };
    for first in [1, 6] {
        [first + 2, first, first + 2, first].into_iter().for_each(|nth| verify(nth..nth + 1));
        cluster.world.run_for(2 * SECOND);
        verify(first..first + 3);
    }
}
