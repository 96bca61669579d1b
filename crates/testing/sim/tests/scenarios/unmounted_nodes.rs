//! Nodes start on blank files, since none of their file systems is mounted yet. A later mount hides those files, so
//! what is acknowledged meanwhile must not be only there. No disk is harmed in these stories.

use std::rc::Rc;

use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::admin::ResumeNode;
use weir_world::{Drive, DrivesImage};

use crate::{SECOND, replicated};

const BLOCKS: u32 = 4096;
const ALL: [usize; 4] = [0, 1, 2, 3];
const WAYS_TO_HIDE: [fn(&Drive); 2] = [Drive::unmount, Drive::displace];

fn cluster_with_data(seed: u64, copies: u8, blocks: u32) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, copies, BLOCKS);
    cluster.attach(&volume, 0).write(0..blocks);
    cluster.world.run_for(30 * SECOND);
    (cluster, volume)
}

fn restart_with(cluster: &Cluster, nodes: &[usize], change: fn(&Drive)) {
    for &node in nodes {
        cluster.process(Node(node)).lose_power();
        cluster.drives_of(node, "").iter().for_each(change);
    }
    nodes.iter().for_each(|&node| cluster.ensure_running(Node(node)));
    cluster.world.run_for(5 * SECOND);
}

/// Writes for as long as that is acknowledged.
fn write_all(cluster: &Cluster, volume: &Rc<Volume>) {
    if let Some(guest) = cluster.try_attach(volume, 0, 30 * SECOND) {
        let is_done = |block| cluster.world.try_block_on(30 * SECOND, guest.begin_write(block..block + 16));
        let _written = (0..BLOCKS).step_by(16).all(|block| is_done(block) == Some(Outcome::Done));
    }
}

fn write_and_mount(cluster: &Cluster, volume: &Rc<Volume>, nodes: &[usize]) {
    write_all(cluster, volume);
    restart_with(cluster, nodes, Drive::revive);
    cluster.read_back(volume, 1);
}

#[test]
fn nodes_that_start_on_blank_files_together_acknowledge_nothing_that_their_mounts_will_hide() {
    for (seed, (copies, nodes)) in (0..).zip([(2, &ALL[..]), (3, &ALL), (2, &[0, 1, 2])]) {
        for hide in WAYS_TO_HIDE {
            let (cluster, volume) = cluster_with_data(seed, copies, BLOCKS);
            restart_with(&cluster, nodes, hide);
            write_and_mount(&cluster, &volume, nodes);
            cluster.attach(&volume, 1).write(0..16);
        }
    }
}

#[test]
fn blank_files_that_an_earlier_start_has_left_get_no_data_either() {
    let (cluster, volume) = cluster_with_data(1, 2, BLOCKS);
    let images = || ALL.map(|node| cluster.image_of(node));
    let start_on = |images: &[DrivesImage]| {
        ALL.into_iter().for_each(|node| cluster.roll_back(node, &images[node]));
        restart_with(&cluster, &ALL, Drive::revive);
    };
    let own = images();
    restart_with(&cluster, &ALL, Drive::wipe);
    let blank = images();
    start_on(&own);
    let own = images();
    start_on(&blank);
    write_all(&cluster, &volume);
    start_on(&own);
    cluster.read_back(&volume, 1);
}

#[test]
fn nodes_on_blank_disks_take_no_data_after_a_failover_either_until_an_operator_resumes_them() {
    let (cluster, _) = cluster_with_data(1, 2, BLOCKS);
    let other = cluster.create_volume("other", 16, Policy::new(2, None).unwrap(), false);
    restart_with(&cluster, &ALL, Drive::wipe);
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);

    let guest = cluster.attach(&other, 0);
    assert_ne!(cluster.world.try_block_on(30 * SECOND, guest.begin_write(0..1)), Some(Outcome::Done));
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|warning| warning.contains("`weir node resume`")), "{warnings:?}");
    (0..4).for_each(|node| cluster.ask(&ResumeNode { name: Node(node).to_string() }).unwrap());
    cluster.wait_until("a write", || guest.try_write(0..16) == Outcome::Done);
    guest.verify(0..16);
}

#[test]
fn nodes_that_held_nothing_and_start_on_blank_files_acknowledge_nothing_that_their_mounts_will_hide() {
    for hide in WAYS_TO_HIDE {
        let (cluster, volume) = cluster_with_data(1, 2, 0);
        restart_with(&cluster, &ALL, hide);
        write_and_mount(&cluster, &volume, &ALL);
    }
}

#[test]
fn nodes_that_held_nothing_stay_in_doubt_through_failovers_and_however_far_apart_they_start() {
    for hide in WAYS_TO_HIDE {
        let (cluster, volume) = cluster_with_data(1, 2, 0);
        ALL.into_iter().for_each(|node| cluster.process(Node(node)).lose_power());
        for node in ALL {
            restart_with(&cluster, &[node], hide);
            cluster.world.run_for(60 * SECOND);
        }
        cluster.restart(cluster.active_controller());
        cluster.world.run_for(30 * SECOND);
        write_and_mount(&cluster, &volume, &ALL);
        cluster.attach(&volume, 1).write(0..16);
    }
}

#[test]
fn nodes_that_are_emptied_one_after_another_are_not_doubted() {
    let (cluster, volume) = cluster_with_data(1, 2, 0);
    ALL.into_iter().for_each(|node| restart_with(&cluster, &[node], Drive::wipe));
    cluster.attach(&volume, 0).write(0..16);
}

/// Only the mounts that the files lie on tell this from the story above, in which the nodes must take writes.
#[test]
fn nodes_that_start_on_blank_files_one_after_another_acknowledge_nothing_that_their_mounts_will_hide() {
    let (cluster, volume) = cluster_with_data(1, 2, 0);
    ALL.into_iter().for_each(|node| restart_with(&cluster, &[node], Drive::unmount));
    write_and_mount(&cluster, &volume, &ALL);
}

/// A piece that is rebuilt in place gets a new identifier, so the one that the mount brings back would count for nothing.
#[test]
fn nothing_is_rebuilt_onto_nodes_that_start_on_blank_files_one_after_another() {
    let (cluster, volume) = cluster_with_data(1, 2, 256);
    for node in ALL {
        restart_with(&cluster, &[node], Drive::unmount);
        cluster.world.run_for(30 * SECOND);
    }
    restart_with(&cluster, &ALL, Drive::revive);
    cluster.read_back(&volume, 1);
}

#[test]
fn a_node_on_other_mounts_stays_in_doubt_through_a_failover_until_it_is_resumed() {
    let (cluster, volume) = cluster_with_data(1, 2, BLOCKS);
    let is_in_doubt =
        || cluster.status().warnings.iter().any(|it| it.starts_with("n0 came back on other disks"));
    restart_with(&cluster, &[0], Drive::unmount);
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);
    assert!(is_in_doubt());
    cluster.ask(&ResumeNode { name: Node(0).to_string() }).unwrap();
    cluster.world.run_for(30 * SECOND);
    assert!(!is_in_doubt());
    cluster.read_back(&volume, 1);
}

/// L3: until the second mounts come, this cannot be told from nodes that get new disks, which must take writes.
#[test]
#[should_panic(expected = "waited 120s for a read")]
fn nodes_on_blank_file_systems_that_others_will_be_mounted_over_acknowledge_nothing_that_those_will_hide() {
    let (cluster, volume) = cluster_with_data(1, 2, 0);
    ALL.into_iter().for_each(|node| restart_with(&cluster, &[node], Drive::displace));
    write_and_mount(&cluster, &volume, &ALL);
}
