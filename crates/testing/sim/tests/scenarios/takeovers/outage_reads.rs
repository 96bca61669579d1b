//! Connected guests go on reading without controllers, whatever came before. Times are virtual.

use std::ops::Range;

use weir_core::{Policy, Stripe};
use weir_sim::{Cluster, Guest, Machine, Outcome, Shape};

use super::credit::{BLOCKS, kill_controllers, shape};
use crate::{MILLISECOND, SECOND};

fn reads(cluster: &Cluster, guest: &Guest<'_>, blocks: Range<u32>) -> bool {
    let read = |first| cluster.world.try_block_on(10 * SECOND, guest.begin_read(first..first + 8));
    blocks.step_by(8).all(|first| read(first) == Some(Outcome::Done))
}

#[test]
fn all_is_read_although_a_leader_was_lost_with_news_of_moved_extents() {
    for seed in 0..4 {
        let cluster =
            Cluster::new(seed, Shape { encode_after: SECOND, extents_per_grant_page: 5, ..shape(8) });
        let policy = Policy::new(3, Some(Stripe::new(3, 2).unwrap())).unwrap();
        let guest = cluster.attach(&cluster.create_volume("disk", 8 * BLOCKS, policy, false), 0);
        guest.write(0..8 * BLOCKS);
        while cluster.extents().iter().all(|extent| extent.nodes.len() == 3) {
            cluster.world.run_for(MILLISECOND);
        }
        kill_controllers(&cluster);
        cluster.heal();
        cluster.world.run_for(90 * SECOND);
        kill_controllers(&cluster);
        assert!(reads(&cluster, &guest, 0..8 * BLOCKS), "seed {seed}");
    }
}

#[test]
fn all_is_read_although_extents_moved_while_the_gateway_did_not_reach_the_leader() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { encode_after: 15 * SECOND, ..shape(8) });
        let policy = Policy::new(3, Some(Stripe::new(3, 2).unwrap())).unwrap();
        let guest = cluster.attach(&cluster.create_volume("disk", 8 * BLOCKS, policy, false), 0);
        guest.write(0..8 * BLOCKS);
        while cluster.extents().iter().all(|extent| extent.nodes.len() == 3) {
            cluster.world.run_for(5 * MILLISECOND);
        }
        cluster.shape.controllers_of(0).for_each(|it| cluster.partition(it, Machine::Gateway(0)));
        cluster.world.run_for(3 * SECOND);
        kill_controllers(&cluster);
        assert!(reads(&cluster, &guest, 0..8 * BLOCKS), "seed {seed}");
    }
}

#[test]
fn a_forwarding_gateway_finds_the_owner_again_after_their_link_was_dead() {
    let cluster = Cluster::new(1, shape(5));
    let volume = crate::replicated(&cluster, 3, BLOCKS);
    let (_writer, reader) = (super::credit::writer(&cluster, &volume), cluster.attach(&volume, 1));
    reader.verify(0..8);
    kill_controllers(&cluster);
    cluster.partition(Machine::Gateway(0), Machine::Gateway(1));
    (0..5).for_each(|node| cluster.partition(Machine::Gateway(1), Machine::Node(node)));
    let mut read = Box::pin(reader.begin_read(0..8));
    assert_eq!(cluster.world.try_block_on(20 * SECOND, &mut read), None);
    cluster.heal();
    kill_controllers(&cluster);
    assert_eq!(cluster.world.try_block_on(20 * SECOND, read), Some(Outcome::Done));
}

#[test]
fn a_reader_goes_on_when_the_last_client_at_the_owner_has_left() {
    for delay in [MILLISECOND, 5 * SECOND] {
        let cluster = Cluster::new(1, shape(5));
        let volume = crate::replicated(&cluster, 3, BLOCKS);
        let (writer, reader) = (super::credit::writer(&cluster, &volume), cluster.attach(&volume, 1));
        reader.verify(0..8);
        drop(writer);
        cluster.world.run_for(SECOND);
        kill_controllers(&cluster);
        cluster.world.run_for(delay);
        assert!(reads(&cluster, &reader, 0..BLOCKS), "after {delay:?}");
    }
}

#[test]
fn a_guest_that_has_only_connected_can_read() {
    let cluster = Cluster::new(1, shape(5));
    let guest = cluster.attach(&crate::replicated(&cluster, 3, BLOCKS), 0);
    cluster.world.run_for(10 * SECOND);
    kill_controllers(&cluster);
    assert!(reads(&cluster, &guest, 0..BLOCKS));
}

#[test]
fn a_resting_reader_can_read_although_the_owner_that_it_knew_has_stopped() {
    let cluster = Cluster::new(1, shape(5));
    let volume = crate::replicated(&cluster, 3, BLOCKS);
    let (_writer, reader) = (super::credit::writer(&cluster, &volume), cluster.attach(&volume, 1));
    reader.verify(0..8);
    cluster.stop_gateway(0);
    cluster.world.run_for(30 * SECOND);
    kill_controllers(&cluster);
    assert!(reads(&cluster, &reader, 0..BLOCKS));
}

fn cell_with_two_threads(seed: u64) -> Cluster {
    Cluster::new(seed, Shape { gateway_threads: "2".parse().unwrap(), ..shape(5) })
}

/// Each gateway then moves a volume to its other thread about twice a second.
fn let_volumes_move(cluster: &Cluster, may_move: bool) {
    cluster.world.adjust(|conditions| conditions.buggify_rate = if may_move { 0.9 } else { 0.0 });
}

#[test]
fn a_resting_reader_can_read_although_the_volume_has_just_moved_between_the_threads_of_either_gateway() {
    for seed in 0..4 {
        let cluster = cell_with_two_threads(seed);
        let volume = crate::replicated(&cluster, 3, BLOCKS);
        let (_writer, reader) = (super::credit::writer(&cluster, &volume), cluster.attach(&volume, 1));
        reader.verify(0..8);
        let_volumes_move(&cluster, true);
        cluster.world.run_for(3 * SECOND);
        let_volumes_move(&cluster, false);
        cluster.world.run_for(SECOND);
        kill_controllers(&cluster);
        assert!(reads(&cluster, &reader, 0..BLOCKS), "seed {seed}");
    }
}

#[test]
fn no_volume_begins_to_move_between_threads_in_the_first_second_of_an_outage() {
    for seed in 0..4 {
        let cluster = cell_with_two_threads(seed);
        let guest = super::credit::writer(&cluster, &crate::replicated(&cluster, 3, BLOCKS));
        cluster.world.run_for(120 * SECOND);
        kill_controllers(&cluster);
        let_volumes_move(&cluster, true);
        cluster.world.run_for(3 * SECOND);
        assert!(reads(&cluster, &guest, 0..BLOCKS), "seed {seed}");
    }
}

#[test]
fn a_resting_reader_learns_of_a_new_owner_however_often_it_moves_between_threads() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { gateways: 3, ..cell_with_two_threads(seed).shape.clone() });
        let volume = crate::replicated(&cluster, 3, BLOCKS);
        let (first, reader) = (super::credit::writer(&cluster, &volume), cluster.attach(&volume, 1));
        reader.verify(0..8);
        drop(first);
        let second = cluster.attach(&volume, 2);
        second.write(0..8);
        let_volumes_move(&cluster, true);
        cluster.world.run_for(25 * SECOND);
        let_volumes_move(&cluster, false);
        cluster.world.run_for(SECOND);
        kill_controllers(&cluster);
        assert!(reads(&cluster, &reader, 0..BLOCKS), "seed {seed}");
    }
}
