//! Stores are lost in cells that have a past of moves, restores and upgrades.

use weir_commands::admin::FinishRestore;
use weir_commands::recovery::Recovery;
use weir_core::compat::{Gate, VERSION};
use weir_metastore::Backup;
use weir_sim::Cluster;
use weir_sim::Machine::{Controller, Node};
use weir_wire::WarningCode;

use super::caught_up_restores::restore_fresh_backup;
use super::recovery::{label_on, patient, recover};
use super::restores::*;
use crate::{SECOND, copies};

fn with_old_block(cluster: Cluster) -> Cluster {
    cluster.create_volume("disk", 256, copies(3), false);
    write_and_seal(&cluster, OLD);
    cluster
}

fn write_and_seal(cluster: &Cluster, byte: u8) {
    write(cluster, 0..1, byte);
    restart_gateway(cluster);
    cluster.world.run_for(5 * SECOND);
}

fn lose_store_for(cluster: &Cluster, backup: Backup, away: &[usize]) {
    cluster.black_out();
    cluster.stores[0].replace(Default::default());
    put_back(cluster, backup, |_| {});
    cluster.heal_but_for(away);
    cluster.world.run_for(15 * SECOND);
}

fn go_on_without(cluster: &Cluster, nodes: &[usize]) {
    cluster.wait_until("the recovery", || recover(cluster, nodes) == Recovery::Whole);
}

/// Nobody has finished that restore.
fn restored_before_upgrade() -> Cluster {
    let cluster = with_old_block(Cluster::before_upgrade(1, patient(5)));
    let backup = back_up(&cluster);
    cluster.create_volume("lost", 8, copies(3), false);
    restore(&cluster, backup);
    run_all_for(&cluster, 15 * SECOND);
    cluster
}

fn restored_and_upgraded() -> Cluster {
    let cluster = restored_before_upgrade();
    accept_loss(&cluster);
    cluster.finish_upgrade();
    cluster.world.run_for(10 * SECOND);
    cluster
}

fn has_volume(cluster: &Cluster, name: &str) -> bool {
    cluster.volumes().iter().any(|it| it.info.name == name)
}

#[test]
fn a_backup_from_after_an_unfinished_restore_is_brought_up_to_date() {
    let chosen = with_old_block(Cluster::new(1, patient(5)));
    restore_after(&chosen, SECOND, true);
    accept_loss(&chosen);
    let check = |cluster: Cluster| {
        let backup = back_up(&cluster);
        write_and_seal(&cluster, NEW);
        lose_store_for(&cluster, backup, &[]);
        assert_eq!(read(&cluster, 0), Some(NEW));
        assert!(cluster.status().warns(WarningCode::RestoreUnfinished));
    };
    check(chosen);
    check(restored_and_upgraded());
}

#[test]
fn an_old_store_of_a_cell_that_was_once_restored_is_doubted_if_it_goes_on_without_the_copies() {
    let cluster = restored_and_upgraded();
    [3, 4].into_iter().for_each(|node| cluster.process(Node(node)).crash());
    let old = cluster.stores[0].image();
    write_and_seal(&cluster, NEW);
    cluster.black_out();
    cluster.stores[0].replace(old);
    cluster.heal_but_for(&[0, 1, 2]);
    go_on_without(&cluster, &[0, 1, 2]);
    assert!(cluster.status().warns(WarningCode::LossAwaitsAcceptance));
}

#[test]
fn a_backup_from_before_the_upgrade_waits_for_the_copies_until_they_are_shown_or_given_up() {
    for is_given_up in [false, true] {
        let cluster = with_old_block(Cluster::before_upgrade(1, patient(24)));
        let backup = back_up(&cluster);
        cluster.finish_upgrade();
        write_and_seal(&cluster, NEW);
        let recorders = Vec::from_iter((0..24).filter(|&node| label_on(&cluster, node).is_some()));
        lose_store_for(&cluster, backup, &recorders);
        assert!(cluster.status().warns(WarningCode::StoreUnvalidated));
        if is_given_up {
            recover(&cluster, &recorders);
            cluster.world.run_for(10 * SECOND);
        }
        for _ in 0..2 {
            run_all_for(&cluster, 15 * SECOND);
            assert_eq!(recover(&cluster, &[]), Recovery::Whole);
            assert_eq!(read(&cluster, 0), (!is_given_up).then_some(NEW));
            cluster.black_out();
        }
    }
}

#[test]
fn a_backup_that_lacks_nothing_is_not_doubted_for_a_node_that_missed_its_last_term() {
    weir_sim::give_word_in_advance();
    let cluster = with_old_block(Cluster::before_upgrade(1, patient(5)));
    cluster.black_out();
    cluster.heal_but_for(&[4]);
    cluster.world.run_for(15 * SECOND);
    cluster.create_volume("second", 8, copies(3), false);
    restore_fresh_backup(&cluster);
    cluster.heal_but_for(&[0]);
    cluster.world.run_for(5 * SECOND);
    run_all_for(&cluster, 15 * SECOND);
    assert_eq!(read(&cluster, 0), Some(OLD));
}

#[test]
fn a_later_backup_is_tried_although_its_restore_has_a_lower_revision_than_the_copies() {
    let cluster = with_old_block(Cluster::new(1, patient(5)));
    let earlier = back_up(&cluster);
    cluster.create_volume("second", 8, copies(3), false);
    let later = back_up(&cluster);
    for _ in 0..2 {
        restore(&cluster, earlier.clone());
        run_all_for(&cluster, 15 * SECOND);
    }
    assert!(!has_volume(&cluster, "second"));
    lose_store_for(&cluster, later, &[]);
    assert!(has_volume(&cluster, "second"));
}

#[test]
fn a_copy_from_before_a_move_goes_on_ahead_of_what_a_gateway_has_seen() {
    let cluster = with_old_block(Cluster::new(1, patient(5)));
    restore_fresh_backup(&cluster);
    cluster.heal_but_for(&[3, 4]);
    cluster.world.run_for(SECOND);
    go_on_without(&cluster, &[3, 4]);
    cluster.world.run_for(20 * SECOND);
    [Controller(0), Node(0), Node(1), Node(2)].into_iter().for_each(|it| cluster.process(it).crash());
    cluster.stores[0].replace(Default::default());
    cluster.heal_but_for(&[0, 1, 2]);
    cluster.world.run_for(5 * SECOND);
    go_on_without(&cluster, &[0, 1, 2]);
    cluster.world.run_for(20 * SECOND);
    assert_eq!(recover(&cluster, &[]), Recovery::Whole);
}

#[test]
fn a_recovery_or_a_restore_before_the_upgrade_is_finished_stores_nothing_of_the_new_version() {
    let cluster = with_old_block(Cluster::before_upgrade(1, patient(5)));
    let old = cluster.stores[0].image();
    write_and_seal(&cluster, NEW);
    cluster.black_out();
    cluster.stores[0].replace(old);
    run_all_for(&cluster, 5 * SECOND);
    assert_eq!(read(&cluster, 0), Some(NEW));
    restore(&cluster, back_up(&cluster));
    run_all_for(&cluster, 15 * SECOND);
    assert_eq!(read(&cluster, 0), None);
    assert!(back_up(&cluster).records.values().all(|record| record[0] < VERSION));
}

/// All nodes run, and the command names them in every term until it is done.
fn back_before_the_upgrade_without_the_copies() -> Cluster {
    let cluster = with_old_block(Cluster::before_upgrade(1, patient(5)));
    let earlier = back_up(&cluster);
    cluster.create_volume("second", 8, copies(3), false);
    let later = back_up(&cluster);
    restore(&cluster, earlier);
    run_all_for(&cluster, 15 * SECOND);
    accept_loss(&cluster);
    cluster.finish_upgrade();
    cluster.world.run_for(10 * SECOND);
    lose_store_for(&cluster, later, &[]);
    go_on_without(&cluster, &[0, 1, 2, 3, 4]);
    cluster
}

#[test]
fn giving_up_the_copies_of_running_nodes_comes_to_an_end() {
    assert!(has_volume(&back_before_the_upgrade_without_the_copies(), "second"));
}

fn gone_on_beyond_the_copies() -> Cluster {
    let cluster = back_before_the_upgrade_without_the_copies();
    accept_loss(&cluster);
    let (cell, term) = (Default::default(), cluster.status().term);
    cluster.tell(FinishRestore { gate: Gate::ALWAYS, cell, term, no_more_nodes: false });
    cluster.create_volume("new", 8, copies(3), false);
    write_and_seal(&cluster, NEW);
    cluster
}

#[test]
fn copies_that_were_given_up_do_not_overwrite_a_later_backup() {
    let cluster = gone_on_beyond_the_copies();
    lose_store_for(&cluster, back_up(&cluster), &[]);
    assert_eq!(recover(&cluster, &[]), Recovery::Whole);
    assert!(has_volume(&cluster, "new"));
    assert_eq!(read(&cluster, 0), Some(NEW));
}

again_at_a_word! {
    a_backup_that_lacks_nothing_is_not_doubted_for_a_node_that_missed_its_last_term,
}
