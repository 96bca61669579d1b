//! Volumes that have reserved space, in a cell that others fill.

use std::rc::Rc;
use std::slice;

use weir_commands::volumes::ReserveSpace;
use weir_core::compat::Gate;
use weir_core::slot::BLOCK_BYTES;
use weir_core::{Policy, Stripe};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::{AdminError, ErrorCode, WarningCode};

use crate::{SECOND, copies};

const PLENTY_OF_BLOCKS: u32 = 32_768;
const BLOCKS: u32 = 768;

pub(super) fn cell(seed: u64, sizes: &[u64]) -> Cluster {
    Cluster::new(seed, Shape { max_extent_slots: 32, ..Shape::of_mebibytes(sizes) })
}

pub(super) fn reserve(cluster: &Cluster, name: &str, blocks: u32) -> Result<(), AdminError> {
    let bytes = u64::from(blocks) * BLOCK_BYTES as u64;
    cluster.ask(&ReserveSpace { gate: Gate::early(), name: name.into(), bytes, seen: Default::default() })
}

fn written(cluster: &Cluster, name: &str, policy: Policy) -> Rc<Volume> {
    let volume = cluster.create_volume(name, BLOCKS, policy, false);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    volume
}

/// Has a new volume take all that it can, and returns how many blocks that was.
pub(super) fn fill(cluster: &Cluster, name: &str, policy: Policy) -> u32 {
    let taken = cluster
        .attach(&cluster.create_volume(name, PLENTY_OF_BLOCKS, policy, false), 0)
        .fill(PLENTY_OF_BLOCKS);
    assert!(taken < PLENTY_OF_BLOCKS);
    taken
}

#[test]
fn volumes_that_are_wholly_reserved_are_overwritten_again_and_again_after_a_snapshot_while_others_fill_the_cell()
 {
    let striped = Policy::new(3, Stripe::new(4, 2).ok()).unwrap();
    let cases = [
        (&[16; 6][..], copies(3), copies(3)),
        (&[48, 24, 16, 12, 8, 8], copies(3), copies(2)),
        (&[48, 24, 16, 12, 8, 8], copies(2), copies(3)),
        (&[12; 8], striped, striped),
    ];
    for (seed, (sizes, policy, others)) in (1..).zip(cases) {
        let cluster = cell(seed, sizes);
        let volumes = ["a", "b"].map(|name| written(&cluster, name, policy));
        ["a", "b"].into_iter().for_each(|name| reserve(&cluster, name, BLOCKS).unwrap());
        cluster.snapshot_together(&volumes, "night");
        fill(&cluster, "hog", others);
        cluster.restart(cluster.active_controller());
        for (volume, hog) in volumes.iter().zip(["second", "third"]) {
            fill(&cluster, hog, others);
            let guest = cluster.attach(volume, 1);
            (0..3 * BLOCKS).map(|turn| turn * 97 % BLOCKS).for_each(|block| guest.write(block..block + 1));
            guest.verify(0..BLOCKS);
        }
        cluster.check_headroom();
    }
}

#[test]
fn a_smaller_reservation_gives_about_that_much_and_leaves_the_room_of_the_next() {
    // In some of these, the hog is refused while it has many extents open that it has yet to write.
    (1..=24).for_each(check_smaller_reservations);
}

fn check_smaller_reservations(seed: u64) {
    let cluster = cell(seed, &[16; 6]);
    let volumes = ["a", "b"].map(|name| cluster.create_volume(name, PLENTY_OF_BLOCKS, copies(3), false));
    ["a", "b"].into_iter().for_each(|name| reserve(&cluster, name, BLOCKS).unwrap());
    let offered = cluster.status().free_bytes["3"] / BLOCK_BYTES as u64;
    let taken = u64::from(fill(&cluster, "hog", copies(3)));
    assert!((offered..offered * 11 / 10).contains(&taken), "took {taken} of {offered}");
    for volume in &volumes {
        let taken = cluster.attach(volume, 0).fill(PLENTY_OF_BLOCKS);
        assert!((BLOCKS..BLOCKS * 5 / 4).contains(&taken), "took {taken}");
    }
}

#[test]
fn neither_a_reservation_nor_the_snapshot_that_renews_it_takes_room_that_is_not_there() {
    let cluster = cell(1, &[16; 6]);
    let volume = written(&cluster, "a", copies(3));
    reserve(&cluster, "a", BLOCKS).unwrap();
    let free_blocks = || (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
    let (at_first, other) = (free_blocks(), cluster.create_volume("b", PLENTY_OF_BLOCKS, copies(3), false));
    assert_eq!(reserve(&cluster, "b", at_first * 11 / 10).unwrap_err().code, ErrorCode::NoSpace);
    reserve(&cluster, "b", at_first - BLOCKS / 2).unwrap();
    let snapshot = cluster.wait("a refusal", cluster.begin_snapshot(slice::from_ref(&volume), "night"));
    assert_eq!(snapshot.err().map(|why| why.code), Some(ErrorCode::NoSpace));
    assert!(!cluster.status().warns(WarningCode::ReservationsUnmet));

    cluster.destroy(0);
    cluster.wait_until("the warning", || cluster.status().warns(WarningCode::ReservationsUnmet));
    cluster.delete_volume(&other);
    cluster.world.run_for(SECOND);
    assert!(!cluster.status().warns(WarningCode::ReservationsUnmet));
    cluster.snapshot(&volume, "night");
}
