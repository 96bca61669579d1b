//! Pieces from after a restored backup stay until an operator says that the restore is final, and then they go.

use weir_core::compat::{ClusterVersion, Gate};
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::admin::{DrainNode, FinishRestore};
use weir_wire::disk::DiskAction;

use crate::restores::{back_up, restore, run_all_for};
use crate::{SECOND, replicated};

/// Returns a node that has pieces of which the restored store has no record.
fn restored_from_before_its_volume() -> (Cluster, usize) {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let backup = cluster.stores[0].image();
    cluster.attach(&replicated(&cluster, 3, 1024), 0).write(0..1024);
    cluster.stop_gateway(0);
    let node = cluster.first_extent_nodes()[0];
    cluster.black_out();
    cluster.stores[0].replace(backup);
    cluster.restore_store_from_itself();
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    (cluster, node)
}

#[test]
fn a_drain_ends_after_a_restore() {
    let (cluster, node) = restored_from_before_its_volume();
    let name = Node(node).to_string();
    cluster.ask(&DrainNode { name: name.clone() }).unwrap();
    cluster.world.run_for(600 * SECOND);
    let node = cluster.status().nodes.into_iter().find(|node| node.name == name).unwrap();
    assert_eq!(node.used_bytes, 0, "bytes that the drain still waits for");
}

pub fn word(cluster: &Cluster) -> FinishRestore {
    let gate = Gate::open(ClusterVersion::OF_THIS_RELEASE).unwrap();
    FinishRestore { gate, cell: Default::default(), term: cluster.status().term }
}

/// This is what the nodes themselves say.
fn bytes_on_spindles(cluster: &Cluster) -> u64 {
    let disks = (0..cluster.shape.nodes()).flat_map(|node| cluster.disks_of(node));
    disks.filter(|disk| disk.path.starts_with("slow/")).map(|disk| disk.used_bytes).sum()
}

#[track_caller]
pub fn assert_nothing_is_in_use(cluster: &Cluster) {
    let status = cluster.status();
    assert_eq!(status.volumes, 0);
    assert_eq!(
        status.nodes.iter().map(|node| node.used_bytes).sum::<u64>(),
        0,
        "bytes in use with no volumes"
    );
    assert_eq!((bytes_on_spindles(cluster), status.warnings), (0, vec![]));
}

#[test]
fn a_disk_is_drained_and_removed_after_a_restore() {
    let (cluster, node) = restored_from_before_its_volume();
    let spindles = cluster.disks_of(node).into_iter().filter(|disk| disk.path.starts_with("slow/"));
    let path = spindles.max_by_key(|disk| disk.used_bytes).unwrap().path;
    cluster.command_disk(node, &path, DiskAction::Drain).unwrap();
    cluster.world.run_for(600 * SECOND);
    let refusal = cluster.command_disk(node, &path, DiskAction::Remove).unwrap_err();
    assert!(refusal.contains("`weir metadata finish-restore`"), "{refusal}");

    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_eq!(cluster.command_disk(node, &path, DiskAction::Remove), Ok(()), "whether the disk is removed");
}

#[test]
fn nothing_stays_in_use_after_a_restore_from_before_the_only_volume() {
    let (cluster, _) = restored_from_before_its_volume();
    let kept_bytes = bytes_on_spindles(&cluster);
    cluster.world.run_for(600 * SECOND);
    assert!(kept_bytes > 0 && bytes_on_spindles(&cluster) == kept_bytes);
    assert!(cluster.status().warnings.iter().any(|it| it.contains("`weir metadata finish-restore`")));

    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_nothing_is_in_use(&cluster);
}

#[test]
fn nor_on_a_node_that_was_away_until_after_a_failover() {
    let (cluster, node) = restored_from_before_its_volume();
    cluster.process(Node(node)).crash();
    cluster.world.run_for(5 * SECOND);
    cluster.ask(&word(&cluster)).unwrap();
    cluster.black_out();
    run_all_for(&cluster, 30 * SECOND);
    assert_nothing_is_in_use(&cluster);
}

/// Their identifiers are higher than those that the store is issuing.
#[test]
fn nor_after_going_back_past_earlier_restores() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let first = back_up(&cluster);
    let volume = replicated(&cluster, 3, 1024);
    for round in 0..3 {
        cluster.attach(&volume, 0).write(round * 64..(round + 1) * 64);
        cluster.stop_gateway(0);
        restore(&cluster, back_up(&cluster));
        run_all_for(&cluster, 10 * SECOND);
    }
    restore(&cluster, first);
    run_all_for(&cluster, 10 * SECOND);
    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_nothing_is_in_use(&cluster);
}

#[test]
fn the_word_covers_no_later_restore_even_if_it_is_repeated() {
    let (cluster, _) = restored_from_before_its_volume();
    let (before, word) = (back_up(&cluster), word(&cluster));
    cluster.ask(&word).unwrap();
    let after = back_up(&cluster);
    let volume = replicated(&cluster, 3, 1024);
    cluster.attach(&volume, 0).write(0..1024);
    cluster.stop_gateway(0);
    let latest = back_up(&cluster);
    for backup in [after, before] {
        restore(&cluster, backup);
        run_all_for(&cluster, 10 * SECOND);
        cluster.ask(&word).unwrap_err();
        cluster.world.run_for(60 * SECOND);
    }
    restore(&cluster, latest);
    run_all_for(&cluster, 10 * SECOND);
    cluster.attach(&volume, 0).verify(0..1024);
}

#[test]
fn the_word_deletes_nothing_that_is_on_record_or_is_being_written() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    assert!(cluster.ask(&word(&cluster)).unwrap_err().contains("never been restored"));
    let volume = replicated(&cluster, 3, 1024);
    cluster.attach(&volume, 0).write(0..512);
    cluster.stop_gateway(0);
    restore(&cluster, back_up(&cluster));
    run_all_for(&cluster, 10 * SECOND);
    let guest = cluster.attach(&volume, 0);
    guest.write(512..520);
    (0..2).for_each(|_| cluster.ask(&word(&cluster)).unwrap());
    guest.write(520..1024);
    (0..cluster.shape.controllers).for_each(|it| cluster.process(Controller(it)).crash());
    run_all_for(&cluster, 60 * SECOND);
    cluster.attach(&volume, 0).verify(0..1024);
    assert_eq!(cluster.status().counters.pieces_rebuilt, 0);
}
