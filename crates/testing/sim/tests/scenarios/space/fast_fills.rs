//! New blocks that fit only once older ones have been striped or moved.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Guest, Outcome, Shape};

use super::reservations::reserve;
use crate::SECOND;

fn free_blocks(cluster: &Cluster) -> u32 {
    (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32
}

fn write_fast(cluster: &Cluster, guest: &Guest, blocks: Range<u32>) {
    for first in blocks.step_by(256) {
        let writes = (first..first + 256).step_by(32).map(|at| guest.begin_write(at..at + 32));
        let outcomes = cluster.wait("the writes", join_all(writes));
        assert!(outcomes.iter().all(|it| *it == Outcome::Done), "at block {first}: {outcomes:?}");
    }
}

fn write_half_more_than_fits_as_copies(cluster: &Cluster) {
    let volume = cluster.create_volume("v", 32_768, Policy::with_usual_stripe(3).unwrap(), false);
    let as_copies = free_blocks(cluster);
    write_fast(cluster, &cluster.attach(&volume, 0), 0..as_copies * 3 / 2);
}

#[test]
fn a_fill_that_outruns_the_encoder_waits_for_it() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 32, ..Shape::of_mebibytes(&[24; 8]) });
    write_half_more_than_fits_as_copies(&cluster);
}

#[test]
fn a_fill_hurries_the_encoder_also_where_the_rest_of_the_room_is_reserved() {
    let shape = Shape { max_extent_slots: 32, encode_after: 3600 * SECOND, ..Shape::of_mebibytes(&[24; 8]) };
    let cluster = Cluster::new(1, shape);
    let blocks = free_blocks(&cluster) / 2;
    cluster.create_volume("reserved", blocks, crate::copies(3), false);
    reserve(&cluster, "reserved", blocks).unwrap();
    write_half_more_than_fits_as_copies(&cluster);
}

#[test]
fn fills_that_outrun_their_flushes_are_slowed_and_never_stalled() {
    const BLOCKS: u32 = 16_384;
    let shape = Shape { max_extent_slots: 256, flash_bytes: 32 << 20, ..Shape::of_mebibytes(&[96; 8]) };
    let (cluster, policy) = (Cluster::new(1, shape), Policy::with_usual_stripe(3).unwrap());
    let guest = |nth: usize| {
        cluster.attach(&cluster.create_volume(&format!("v{nth}"), BLOCKS, policy, false), nth % 2)
    };
    let (guests, host) = (Vec::from_iter((0..5).map(guest)), cluster.world.host());
    let longest_wait = async |guest: &Guest<'_>| {
        let mut longest = Duration::ZERO;
        for first in (0..BLOCKS).step_by(64) {
            let began = host.now();
            assert_eq!(guest.begin_write(first..first + 64).await, Outcome::Done);
            longest = longest.max(host.now() - began);
        }
        longest
    };
    let waits = cluster.world.block_on(join_all(guests.iter().map(longest_wait)));
    assert!(waits.iter().all(|&wait| wait < SECOND), "a write has waited for a second: {waits:?}");
}
