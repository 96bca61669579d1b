//! The cell goes on from a backup that names a leaf of the map which is gone.

use std::ops::Range;

use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};

use super::restores::*;
use crate::SECOND;

/// The checkpoint has the leaf of the first blocks in the extent that held them. The log after it gives those blocks up,
/// so that extent is gone by the time of the restore.
fn restored_without_a_leaf(seed: u64, give_up: impl FnOnce(&Cluster)) -> Cluster {
    let cluster = Cluster::new(seed, Shape { gateways: 1, ..Shape::roomy(8) });
    cluster.create_volume("disk", 1024, Policy::new(3, None).unwrap(), false);
    for blocks in [0..8, 512..560] {
        // Otherwise the blocks would wait in the summary for their leaf.
        read(&cluster, blocks.start);
        write(&cluster, blocks, OLD);
        restart_gateway(&cluster);
    }
    let first = cluster.extents()[0].id;
    write(&cluster, 768..792, NEW);
    give_up(&cluster);
    let backup = back_up(&cluster);
    cluster.wait_until("the extent to go", || {
        read(&cluster, 8);
        write(&cluster, 8..9, NEW);
        restart_gateway(&cluster);
        cluster.extents().iter().all(|extent| extent.id != first)
    });
    // A gateway would flush the log for its garbage, and the checkpoint of the backup would go too.
    cluster.process(Gateway(0)).crash();
    cluster.world.run_for(3 * SECOND);
    restore(&cluster, backup);
    cluster
}

#[test]
fn a_trim_whose_leaf_has_been_cleaned_since_the_backup_costs_only_the_blocks_of_that_leaf() {
    for seed in 0..4 {
        let cluster = restored_without_a_leaf(seed, |cluster| {
            write(cluster, 0..1, NEW);
            cluster.wait("a trim", connect(cluster).trim(0, 513 * BLOCK_BYTES as u32)).unwrap();
        });
        run_all_for(&cluster, 10 * SECOND);
        assert_eq!(read(&cluster, 513), None);
        accept_loss(&cluster);
        cluster.wait_until("the volume to go on", || read(&cluster, 768).is_some());
        for _ in 0..2 {
            let expected = [Some(0), Some(0), Some(0), Some(OLD), Some(NEW)];
            assert_eq!([0, 1, 512, 513, 768].map(|block| read(&cluster, block)), expected, "seed {seed}");
            restart_gateway(&cluster);
        }
    }
}

#[test]
fn the_last_writes_to_a_lost_leaf_do_not_hang_the_volume_though_one_of_their_copies_returns_late() {
    weir_sim::give_word_in_advance();
    for (seed, trims) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let mut away = 0;
        let cluster = restored_without_a_leaf(seed, |cluster| {
            if trims {
                cluster.wait("a trim", connect(cluster).trim(0, BLOCK_BYTES as u32)).unwrap();
            }
            write(cluster, 0..8, NEW);
            away = cluster.extents()[2].nodes[0][1..].parse().unwrap();
        });
        cluster.heal();
        cluster.process(Node(away)).crash();
        cluster.world.run_for(60 * SECOND);
        accept_loss(&cluster);
        cluster.heal();
        cluster.wait_until("the volume to go on", || read(&cluster, 768).is_some());
        assert_eq!([0, 512].map(|block| read(&cluster, block)), [Some(NEW), Some(OLD)], "seed {seed}");
    }
}

/// The loss of the first leaf has been accepted, and the acceptance is used up.
fn going_on_without_a_leaf(seed: u64) -> Cluster {
    let cluster = restored_without_a_leaf(seed, |cluster| {
        cluster.wait("a trim", connect(cluster).trim(0, 8 * BLOCK_BYTES as u32)).unwrap();
    });
    run_all_for(&cluster, 10 * SECOND);
    assert_eq!(read(&cluster, 512), None);
    accept_loss(&cluster);
    cluster.wait_until("the volume to go on", || read(&cluster, 768).is_some());
    restart_gateway(&cluster);
    cluster
}

#[test]
fn later_writes_to_a_lost_leaf_hang_no_takeover_once_the_acceptance_is_used_up() {
    for seed in 0..4 {
        let cluster = going_on_without_a_leaf(seed);
        for (nth, byte) in [(0, 1), (1, 2), (2, 3)] {
            write(&cluster, 0..4, byte);
            let away = cluster.extents().last().unwrap().nodes[nth][1..].parse().unwrap();
            [Gateway(0), Node(away)].into_iter().for_each(|it| cluster.process(it).crash());
            cluster.ensure_running(Gateway(0));
            cluster.world.run_for(SECOND);
            assert_eq!([512, 0].map(|block| read(&cluster, block)), [Some(OLD), Some(byte)], "seed {seed}");
            run_all_for(&cluster, 10 * SECOND);
            assert_eq!([4, 9].map(|block| read(&cluster, block)), [Some(0), None], "seed {seed}");
        }
    }
}

#[test]
fn writes_to_a_lost_leaf_do_not_keep_their_extents_from_being_cleaned() {
    for seed in 0..4 {
        let cluster = going_on_without_a_leaf(seed);
        let ids = || Vec::from_iter(cluster.extents().into_iter().map(|extent| extent.id));
        let older = ids();
        // Each of these blocks stays live among garbage.
        for block in 0..40 {
            write(&cluster, block..block + 1, block as u8 + 1);
            write(&cluster, 800..848, NEW);
        }
        let written = Vec::from_iter(ids().into_iter().filter(|id| !older.contains(id)));
        cluster.wait_until("the garbage to go", || {
            write(&cluster, 800..848, NEW);
            cluster.world.run_for(SECOND);
            ids().iter().filter(|id| written.contains(id)).count() < 10
        });
        for _ in 0..2 {
            (0..40).for_each(|block| assert_eq!(read(&cluster, block), Some(block as u8 + 1), "seed {seed}"));
            assert_eq!([40, 512].map(|block| read(&cluster, block)), [None, Some(OLD)], "seed {seed}");
            restart_gateway(&cluster);
        }
    }
}

fn sound(nth: u64) -> Range<u64> {
    512 + nth * 48..560 + nth * 48
}

/// The extents that have both can never be deleted. This also returns a node that had the lost leaf.
fn with_lost_blocks_among_sound_ones() -> (Cluster, usize) {
    let cluster = Cluster::new(0, Shape::roomy(8));
    cluster.create_volume("disk", 2048, Policy::new(3, None).unwrap(), false);
    for nth in 0..20 {
        for blocks in [nth..nth + 1, sound(nth)] {
            read(&cluster, blocks.start);
            write(&cluster, blocks, OLD);
        }
    }
    restart_gateway(&cluster);
    // The leaf is stored again, in an extent that holds nothing else for long.
    let older = Vec::from_iter(cluster.extents().into_iter().map(|extent| extent.id));
    read(&cluster, 100);
    write(&cluster, 100..108, OLD);
    restart_gateway(&cluster);
    let doomed = cluster.extents().into_iter().find(|extent| !older.contains(&extent.id)).unwrap();
    let holder = doomed.nodes[0][1..].parse().unwrap();
    read(&cluster, 1792);
    write(&cluster, 1792..1840, OLD);
    restart_gateway(&cluster);
    write(&cluster, 1900..1924, NEW);
    cluster.wait("a trim", connect(&cluster).trim(100 * BLOCK_BYTES as u64, 8 * BLOCK_BYTES as u32)).unwrap();
    restore_after_doing(&cluster, true, || {
        cluster.wait_until("the extent to go", || {
            read(&cluster, 100);
            restart_gateway(&cluster);
            cluster.extents().iter().all(|extent| extent.id != doomed.id)
        });
        cluster.world.run_for(3 * SECOND);
    });
    cluster.world.run_for(10 * SECOND);
    assert_eq!(read(&cluster, 512), None);
    accept_loss(&cluster);
    cluster.wait_until("the volume to go on", || read(&cluster, 512).is_some());
    assert_eq!(read(&cluster, 0), None);
    (cluster, holder)
}

#[test]
fn copies_out_of_extents_that_a_lost_leaf_keeps_alive_do_not_fill_the_cell() {
    let (cluster, _) = with_lost_blocks_among_sound_ones();
    let used = || cluster.extents().iter().map(|extent| extent.piece_bytes).sum::<u64>();
    let before = used();
    (0..20).for_each(|nth| write(&cluster, sound(nth).start..sound(nth).start + 32, NEW));
    cluster.world.run_for(200 * SECOND);
    let taken = used().saturating_sub(before);
    assert!(taken < 24 * 32 * BLOCK_BYTES as u64, "{taken} bytes have been taken");
    (0..20).for_each(|nth| assert_eq!(read(&cluster, sound(nth).end - 1), Some(OLD)));
}

/// The leaf's extent cannot be rebuilt, so it names the dead node for ever.
#[test]
fn a_dead_node_of_a_lost_leaf_does_not_stop_the_cleaning() {
    let (cluster, holder) = with_lost_blocks_among_sound_ones();
    cluster.process(Node(holder)).crash();
    restart_gateway(&cluster);
    (0..20).for_each(|nth| write(&cluster, sound(nth).start..sound(nth).end - 1, NEW));
    cluster.world.run_for(100 * SECOND);
    (0..100).for_each(|_| write(&cluster, 1792..1840, NEW));
    cluster.world.run_for(200 * SECOND);
    assert!(cluster.extents().len() < 60, "the garbage stays");
    (0..20).for_each(|nth| assert_eq!(read(&cluster, sound(nth).end - 1), Some(OLD)));
}

/// A write counts out the block's old place only once its leaf has been read.
#[test]
fn a_dead_node_of_a_lost_leaf_does_not_keep_other_leaves_from_being_read_for_their_writes() {
    let (cluster, holder) = with_lost_blocks_among_sound_ones();
    cluster.process(Node(holder)).crash();
    let ids = || Vec::from_iter(cluster.extents().into_iter().map(|extent| extent.id));
    let older = ids();
    write(&cluster, 1536..1792, OLD);
    cluster.world.run_for(30 * SECOND);
    restart_gateway(&cluster);
    let written = Vec::from_iter(ids().into_iter().filter(|id| !older.contains(id)));
    write(&cluster, 0..1, NEW);
    cluster.world.run_for(SECOND);
    write(&cluster, 1536..1792, NEW);
    cluster.world.run_for(100 * SECOND);
    let left = ids().iter().filter(|id| written.contains(id)).count();
    assert!(left < written.len() / 2, "{left} of {} extents stay", written.len());
}

/// No page is lost here. The first leaf is out of reach for a moment, so the merger leaves it alone for 10 s.
#[test]
fn blocks_that_are_only_deferred_keep_no_victim_from_being_cleaned() {
    let cluster = Cluster::new(0, Shape { map_cache_bytes: 1, ..Shape::roomy(8) });
    cluster.create_volume("disk", 2048, Policy::new(2, None).unwrap(), false);
    for blocks in (0..20).flat_map(|nth| [nth..nth + 1, sound(nth)]) {
        write(&cluster, blocks, OLD);
    }
    let victims = Vec::from_iter(cluster.extents().into_iter().map(|extent| extent.id).take(12));
    restart_gateway(&cluster);
    // The leaf is stored again, among blocks that stay.
    read(&cluster, 100);
    write(&cluster, 100..140, OLD);
    restart_gateway(&cluster);
    let holders = cluster.extents().pop().unwrap().nodes;
    read(&cluster, 2000);
    write(&cluster, 2000..2040, OLD);
    restart_gateway(&cluster);
    read(&cluster, 2000);
    holders.iter().for_each(|name| cluster.process(Node(name[1..].parse().unwrap())).crash());
    write(&cluster, 0..20, NEW);
    cluster.world.run_for(3 * SECOND);
    run_all_for(&cluster, SECOND);
    let trimmed = 20 * 48 * BLOCK_BYTES as u32;
    cluster.wait("a trim", connect(&cluster).trim(sound(0).start * BLOCK_BYTES as u64, trimmed)).unwrap();
    cluster.world.run_for(4 * SECOND);
    let left = cluster.extents().iter().filter(|extent| victims.contains(&extent.id)).count();
    assert_eq!(left, 0, "victims wait for the merger");
    (0..20).for_each(|block| assert_eq!(read(&cluster, block), Some(NEW)));
}

#[test]
fn a_trim_of_all_the_blocks_of_a_lost_leaf_mends_them() {
    let cluster = going_on_without_a_leaf(0);
    let trimmed = cluster.wait("a trim", connect(&cluster).trim(0, 256 * BLOCK_BYTES as u32));
    trimmed.expect("the trim is refused");
    assert_eq!(read(&cluster, 0), Some(0));
}

again_at_a_word! {
    the_last_writes_to_a_lost_leaf_do_not_hang_the_volume_though_one_of_their_copies_returns_late,
}
