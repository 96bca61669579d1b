//! Cold stripes, which are longer than the cell's largest extent.

use std::rc::Rc;

use weir_commands::volumes::ChangePolicy;
use weir_core::{Policy, slot};
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape, Volume};

use crate::SECOND;

const EXTENT_SLOTS: u32 = 1024;
const BLOCKS: u32 = 6 * EXTENT_SLOTS;
const FILLER_BLOCKS: u32 = 18 * EXTENT_SLOTS;

fn only_copies() -> Policy {
    Policy::new(3, None).unwrap()
}

fn long_stripes(cluster: &Cluster) -> usize {
    let usual_bytes = slot::piece_bytes(EXTENT_SLOTS / 4);
    cluster.extents().iter().filter(|it| it.nodes.len() == 6 && it.piece_bytes > usual_bytes).count()
}

/// Returns how many blocks would take as much room in 4+2 as all that is stored.
fn stored_blocks(cluster: &Cluster) -> f64 {
    let raw_bytes: u64 = cluster.extents().iter().map(|it| it.piece_bytes * it.nodes.len() as u64).sum();
    raw_bytes as f64 / 1.5 / slot::SLOT_BYTES as f64
}

/// Returns a volume that has long stripes, and the one that crowds its cell.
fn crowded() -> (Cluster, Rc<Volume>, Rc<Volume>) {
    let shape =
        Shape { max_extent_slots: EXTENT_SLOTS, encode_after: SECOND, ..Shape::of_mebibytes(&[64; 8]) };
    let cluster = Cluster::new(1, shape);
    let volume = cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(3).unwrap(), false);
    let filler = cluster.create_volume("filler", FILLER_BLOCKS, only_copies(), false);
    for volume in [&volume, &filler] {
        cluster.attach(volume, 0).write(0..volume.blocks);
        cluster.world.run_for(10 * SECOND);
    }
    let (guest, host) = (cluster.attach(&volume, 0), cluster.world.host());
    cluster.wait_until("long stripes", || {
        for _ in 0..32 {
            let first = host.random() as u32 % (BLOCKS / 16) * 16;
            guest.write(first..first + 16);
        }
        long_stripes(&cluster) > 1
    });
    drop(guest);
    // A cell that is full, and not just crowded, is right to refuse a snapshot.
    let mut unwanted = (0..FILLER_BLOCKS).step_by(256);
    while cluster.status().free_bytes["3"] == 0 {
        let first = unwanted.next().expect("trims make room");
        cluster.attach(&filler, 0).trim(first..first + 256);
        cluster.world.run_for(SECOND);
    }
    assert!(long_stripes(&cluster) > 1);
    (cluster, volume, filler)
}

#[test]
fn long_stripes_become_copies_after_two_losses_or_a_change_of_policy() {
    for has_losses in [true, false] {
        let (cluster, volume, filler) = crowded();
        // Otherwise the volume would rewrite them by itself.
        let _kept = cluster.snapshot(&volume, "kept");
        cluster.delete_volume(&filler);
        cluster.world.run_for(5 * SECOND);
        assert!(long_stripes(&cluster) > 0);
        if has_losses {
            (0..2).for_each(|node| cluster.destroy(node));
        } else {
            let change =
                ChangePolicy { name: volume.name.clone(), policy: only_copies(), seen: Default::default() };
            assert!(cluster.ask(&change).is_ok());
        }
        cluster.wait_until("only copies", || cluster.extents().iter().all(|it| it.nodes.len() == 3));
        cluster.settle();
        cluster.read_back(&volume, 0);
    }
}

#[test]
fn long_stripes_are_merged_by_a_new_owner_once_the_cell_has_room_again() {
    let (cluster, volume, filler) = crowded();
    cluster.restart(Gateway(0));
    cluster.delete_volume(&filler);
    let guest = cluster.attach(&volume, 0);
    (0..BLOCKS).step_by(16).for_each(|first| guest.trim(first..first + 4));
    cluster.wait_until("their merging", || stored_blocks(&cluster) < 1.1 * 0.75 * f64::from(BLOCKS));
    guest.verify(0..BLOCKS);
}

#[test]
fn long_stripes_that_a_snapshot_keeps_lose_their_garbage() {
    let (cluster, volume, filler) = crowded();
    let old = cluster.snapshot(&volume, "old");
    cluster.delete_volume(&filler);
    let guest = cluster.attach(&volume, 0);
    (0..BLOCKS).step_by(16).for_each(|first| guest.write(first..first + 10));
    let _new = cluster.snapshot(&volume, "new");
    assert!(long_stripes(&cluster) > 0);
    cluster.delete_snapshot(&old);
    cluster.wait_until("their merging", || stored_blocks(&cluster) < 1.25 * f64::from(BLOCKS));
    guest.verify(0..BLOCKS);
}
