//! With three cells or more, a new directory does without one of them if the others vouch for its store.

use std::time::Duration;

use weir_commands::tenants::ListQuotas;
use weir_metastore::{MemoryStore, Overwrite};
use weir_sim::Machine::{Controller, Directory};
use weir_sim::{Cluster, Shape};
use weir_wire::control::ListNames;

use super::directory_stores::{
    assert_creation_waits_for_another_cell, client_of, create, create_at, opens, quota_of, start_directory,
    volumes_named,
};
use crate::SECOND;

/// The directory's store comes after those of the cells.
const DIRECTORY: usize = 3;

fn three_cells() -> Cluster {
    let cluster = Cluster::new(1, Shape { cells: 3, gateways: 1, ..Shape::roomy(12) });
    assert!(create(&cluster, "first", 0));
    cluster.world.run_for(10 * SECOND);
    cluster
}

#[test]
fn volumes_are_created_after_failovers_of_the_directory_while_one_of_three_cells_is_down() {
    let cluster = three_cells();
    assert!(create(&cluster, "db", 2));
    cluster.process(Controller(2)).crash();
    for (name, cell) in [("second", 0), ("third", 1)] {
        cluster.restart(Directory(0));
        assert!(create(&cluster, name, cell), "no volume is created");
        assert!(!create(&cluster, "db", cell));
    }
    assert_eq!(cluster.ask_front(&ListNames), ["db", "first", "second", "third"]);
    assert_eq!(["third", "none", "db"].map(|name| opens(&cluster, name)), [Some(true), Some(false), None]);
}

/// Gives a name to cell 2 while the cell `absent` is down. Then cell 2 dies, and the directory's store goes back.
fn lose_a_name(absent: usize) -> Cluster {
    let cluster = three_cells();
    let old = cluster.stores[DIRECTORY].image();
    cluster.process(Controller(absent)).crash();
    assert!(create(&cluster, "db", 2));
    [Controller(2), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    cluster.stores[DIRECTORY].replace(old);
    cluster.ensure_running(Controller(absent));
    cluster
}

/// Later terms no longer find the evidence in the cells.
fn assert_name_is_neither_denied_nor_given_again(cluster: &Cluster) {
    for _term in 0..3 {
        cluster.restart(Directory(0));
        cluster.world.run_for(10 * SECOND);
        assert_ne!(opens(cluster, "db"), Some(false), "the volume is denied");
        assert!(!create(cluster, "db", 0) && !create(cluster, "db", 1), "the name is given again");
    }
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(volumes_named(cluster, "db"), 1);
}

#[test]
fn a_store_that_has_gone_back_is_exposed_without_the_cell_that_has_the_name() {
    [0, 1].into_iter().for_each(|absent| assert_name_is_neither_denied_nor_given_again(&lose_a_name(absent)));
}

#[test]
fn no_cell_vouches_for_a_store_that_has_been_restored() {
    let cluster = lose_a_name(0);
    let host = cluster.world.host();
    let store = cluster.stores[DIRECTORY].connect(&host, "test");
    cluster.wait("a backup and a restore", async {
        let backup = weir_metastore::backup(&host, store.clone()).await.unwrap().unwrap();
        weir_metastore::restore(&host, store, backup, Overwrite::Anything, Duration::ZERO).await.unwrap();
    });
    assert_name_is_neither_denied_nor_given_again(&cluster);
}

#[test]
fn a_cosigner_that_has_been_restored_or_emptied_vouches_for_nothing() {
    for is_emptied in [false, true] {
        let cluster = three_cells();
        let [backup, old] = [0, DIRECTORY].map(|store| cluster.stores[store].image());
        cluster.process(Controller(1)).crash();
        assert!(create(&cluster, "db", 2));
        [Controller(0), Controller(2), Directory(0)].into_iter().for_each(|it| cluster.process(it).crash());
        cluster.stores[DIRECTORY].replace(old);
        cluster.stop_gateway(0);
        if is_emptied {
            let nodes = (0..cluster.shape.nodes()).filter(|&node| cluster.shape.cell_of(node) == 0);
            nodes.for_each(|node| cluster.process(weir_sim::Machine::Node(node)).crash());
            cluster.stores[0].replace(Default::default());
        } else {
            cluster.stores[0].replace(backup);
            cluster.restore_store_from_itself();
        }
        [Controller(0), Controller(1)].into_iter().for_each(|it| cluster.ensure_running(it));
        for _term in 0..2 {
            cluster.restart(Directory(0));
            cluster.world.run_for(20 * SECOND);
            assert!(!create(&cluster, "db", 1), "the name is given again");
        }
    }
}

#[test]
fn two_copies_of_the_store_that_each_miss_another_cell_give_no_name_out_twice() {
    let (cluster, copy) = (three_cells(), MemoryStore::default());
    copy.replace(cluster.stores[DIRECTORY].image());
    cluster.partition(Directory(0), Controller(2));
    let _second = start_directory(&cluster, Directory(1), &copy, &[0, 1, 2]);
    cluster.partition(Directory(1), Controller(0));
    cluster.world.run_for(10 * SECOND);
    assert!(create_at(&cluster, Directory(1), "db", 2));
    assert!(!create_at(&cluster, Directory(0), "db", 0));
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert_eq!(volumes_named(&cluster, "db"), 1);
}

#[test]
fn a_quota_that_only_the_silent_cell_might_have_is_not_passed_over() {
    let cluster = three_cells();
    let old = cluster.stores[DIRECTORY].image();
    [Controller(0), Controller(1)].into_iter().for_each(|machine| cluster.process(machine).crash());
    let directory = client_of(&cluster, Directory(0));
    let is_set = cluster.wait("an answer", directory.try_once(&quota_of(1), 15 * SECOND)).unwrap().is_ok();
    [Controller(2), Directory(0)].into_iter().for_each(|machine| cluster.process(machine).crash());
    cluster.stores[DIRECTORY].replace(old);
    [Controller(0), Controller(1), Directory(0)].into_iter().for_each(|it| cluster.ensure_running(it));
    let listed = cluster.world.try_block_on(30 * SECOND, client_of(&cluster, Directory(0)).call(&ListQuotas));
    assert!(!is_set || listed.is_none_or(|quotas| !quotas.is_empty()));
}

/// A change needs a second cell to cosign it.
#[test]
fn of_three_cells_one_gets_no_volume_until_another_is_back() {
    let cluster = three_cells();
    [Controller(1), Controller(2)].into_iter().for_each(|machine| cluster.process(machine).crash());
    assert_creation_waits_for_another_cell(&cluster);
}
