//! No piece from before a restore goes until an operator says that the restore is final, and then the needless ones do.

use weir_commands::admin::{DrainNode, FinishRestore};
use weir_commands::volumes::DeleteVolumes;
use weir_core::Policy;
use weir_core::compat::Gate;
use weir_metastore::Backup;
use weir_sim::Machine::{Controller, Node};
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::types::disk::DiskAction;
use weir_wire::{Warning, WarningCode};

use super::restores::*;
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

/// Takes a backup, and has the nodes see a later state.
fn outdated_backup(cluster: &Cluster) -> Backup {
    let backup = back_up(cluster);
    cluster.create_volume(
        &format!("after-{}", backup.metadata_version.revision),
        1,
        Policy::new(3, None).unwrap(),
        false,
    );
    // Nodes save the version that they have seen within this time.
    cluster.world.run_for(4 * SECOND);
    backup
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

/// Cleaning gets less room for as long as any node keeps such pieces.
#[test]
fn status_says_that_a_restore_is_unfinished_while_the_nodes_that_keep_its_pieces_are_down() {
    let (cluster, _) = restored_from_before_its_volume();
    (0..5).for_each(|node| cluster.process(Node(node)).lose_power());
    cluster.world.run_for(10 * SECOND);
    let warnings = cluster.status().warnings;
    assert!(
        warnings.iter().any(|it| it.message.contains("The restore has not been finished")),
        "{warnings:?}"
    );
}

pub fn word(cluster: &Cluster) -> FinishRestore {
    let gate = Gate::ALWAYS;
    FinishRestore { gate, cell: Default::default(), term: cluster.status().term, no_more_nodes: false }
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
    assert!(refusal.message.contains("`weir metadata finish-restore`"), "{refusal}");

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
    assert!(cluster.status().warnings.iter().any(|it| it.message.contains("`weir metadata finish-restore`")));

    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_nothing_is_in_use(&cluster);
}

#[test]
fn nothing_stays_in_use_after_a_restore_on_a_node_that_was_away_until_after_a_failover() {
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
fn nothing_stays_in_use_after_a_restore_that_goes_back_past_earlier_restores() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let first = back_up(&cluster);
    let volume = replicated(&cluster, 3, 1024);
    for round in 0..3 {
        cluster.attach(&volume, 0).write(round * 64..(round + 1) * 64);
        cluster.stop_gateway(0);
        restore(&cluster, back_up(&cluster));
        run_all_for(&cluster, 10 * SECOND);
        accept_loss(&cluster);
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
    accept_loss(&cluster);
    cluster.attach(&volume, 0).verify(0..1024);
}

#[test]
fn the_word_deletes_nothing_that_is_on_record_or_is_being_written() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.ask(&word(&cluster)).unwrap();
    let volume = replicated(&cluster, 3, 1024);
    cluster.attach(&volume, 0).write(0..512);
    cluster.stop_gateway(0);
    restore(&cluster, outdated_backup(&cluster));
    run_all_for(&cluster, 10 * SECOND);
    accept_loss(&cluster);
    let guest = cluster.attach(&volume, 0);
    guest.write(512..520);
    (0..2).for_each(|_| cluster.ask(&word(&cluster)).unwrap());
    guest.write(520..1024);
    (0..cluster.shape.controllers).for_each(|it| cluster.process(Controller(it)).crash());
    run_all_for(&cluster, 60 * SECOND);
    cluster.attach(&volume, 0).verify(0..1024);
    assert_eq!(cluster.status().counters.pieces_rebuilt, 0);
}

/// Replaces every spindle, one node at a time, during the trial of an older backup. Returns a later one, in which the
/// extent with the last write is open.
fn lose_open_pieces_during_a_trial(cluster: &Cluster, restarts_nodes: bool, is_named: bool) -> Backup {
    cluster.create_volume("disk", 256, Policy::new(2, None).unwrap(), false);
    write(cluster, 0..8, OLD);
    restart_gateway(cluster);
    if is_named {
        write(cluster, 0..8, NEW);
    }
    let mut later = None;
    restore_after_doing(cluster, restarts_nodes, || {
        write(cluster, 0..8, NEW);
        later = Some(back_up(cluster));
    });
    cluster.world.run_for(10 * SECOND);
    if is_named {
        accept_loss(cluster);
        assert_eq!(read(cluster, 0), Some(NEW));
    }
    for node in 0..cluster.shape.nodes() {
        for disk in cluster.disks_of(node).into_iter().filter(|disk| disk.path.starts_with("slow/")) {
            cluster.command_disk(node, &disk.path, DiskAction::InjectFailure).unwrap();
            let is_removed = || cluster.command_disk(node, &disk.path, DiskAction::Remove).is_ok();
            cluster.wait_until("the spindle to be removed", is_removed);
            cluster.add_disk(node, &disk.path, disk.size_bytes).unwrap();
            cluster.world.run_for(30 * SECOND);
        }
    }
    later.unwrap()
}

#[test]
fn a_new_volume_outlasts_a_blackout_although_spindles_were_replaced_during_an_unfinished_restore() {
    for (restarts_nodes, is_named) in [(true, false), (false, false), (true, true), (false, true)] {
        let cluster = Cluster::new(1, Shape::roomy(3));
        lose_open_pieces_during_a_trial(&cluster, restarts_nodes, is_named);
        let volumes =
            ["a", "b", "c"].map(|name| cluster.create_volume(name, 8, Policy::new(2, None).unwrap(), false));
        volumes.iter().for_each(|volume| cluster.attach(volume, 0).write(0..8));
        cluster.black_out();
        run_all_for(&cluster, 10 * SECOND);
        volumes.iter().for_each(|volume| cluster.read_back(volume, 0));
    }
}

/// The nodes vouch again by then, and have no trace of the pieces that they have lost.
#[test]
fn a_later_backup_does_not_take_what_went_with_those_spindles_for_unwritten() {
    for (restarts_nodes, has_blackout) in [(true, true), (false, true), (false, false)] {
        let cluster = Cluster::new(1, Shape::roomy(3));
        let later = lose_open_pieces_during_a_trial(&cluster, restarts_nodes, false);
        if has_blackout {
            cluster.black_out();
        }
        restore(&cluster, later);
        for _ in 0..2 {
            run_all_for(&cluster, 60 * SECOND);
            assert_eq!(read(&cluster, 0), None);
            let warnings = cluster.status().warnings;
            assert!(warnings.iter().any(|it| it.code == WarningCode::LossAwaitsAcceptance), "{warnings:?}");
            restore(&cluster, back_up(&cluster));
        }
    }
}

fn warns_of_kept_pieces(cluster: &Cluster) -> bool {
    cluster.status().warnings.iter().any(|it| it.message.contains("`weir metadata finish-restore`"))
}

/// Both backups name the same pieces, and `trial` is done on the older one.
fn check_that_a_later_backup_outlasts(cluster: Cluster, trial: impl FnOnce(&Cluster)) {
    write(&cluster, 48..104, NEW);
    restart_gateway(&cluster);
    let older = back_up(&cluster);
    write(&cluster, 104..108, NEW);
    cluster.stop_gateway(0);
    cluster.black_out();
    let later = back_up(&cluster);

    restore(&cluster, older);
    run_all_for(&cluster, 10 * SECOND);
    accept_loss(&cluster);
    trial(&cluster);
    // A new term must not take those pieces for orphans.
    cluster.black_out();
    run_all_for(&cluster, 60 * SECOND);
    restore(&cluster, later);
    run_all_for(&cluster, 10 * SECOND);
    accept_loss(&cluster);
    assert_eq!([0, 48, 107].map(|block| read(&cluster, block)), [OLD, NEW, NEW].map(Some));
    assert_eq!(cluster.status().counters.pieces_rebuilt, 0);
}

#[test]
fn trying_an_older_backup_deletes_nothing_that_it_cleans() {
    check_that_a_later_backup_outlasts(settled_volume(1), |cluster| clean_away(cluster, 0..104));
}

#[test]
fn trying_an_older_backup_deletes_nothing_of_a_later_one_that_a_drain_moves() {
    check_that_a_later_backup_outlasts(settled_volume(1), |cluster| {
        let name = cluster.extents()[0].nodes[0].clone();
        cluster.ask(&DrainNode { name: name.clone() }).unwrap();
        let is_empty = || cluster.status().nodes.iter().any(|it| it.name == name && it.used_bytes == 0);
        cluster.wait_until("the drain to end", is_empty);
    });
}

pub fn delete_the_volume(cluster: &Cluster) {
    cluster
        .ask(&DeleteVolumes { names: vec!["disk".into()], force: true, seen: Default::default() })
        .unwrap();
    cluster.world.run_for(600 * SECOND);
}

#[test]
fn trying_an_older_backup_keeps_the_pieces_of_a_deleted_volume_for_a_later_one() {
    check_that_a_later_backup_outlasts(settled_volume(1), delete_the_volume);
}

#[test]
fn trying_an_older_backup_does_not_cut_off_the_end_of_a_log_if_its_missing_node_is_then_forgotten() {
    for seed in 0..4 {
        let cluster = settled_volume(seed);
        write(&cluster, 0..1, NEW);
        let older = outdated_backup(&cluster);
        (1..4).for_each(|block| write(&cluster, block..block + 1, NEW));
        let later = back_up(&cluster);
        let away = cluster.extents()[1].nodes[0][1..].parse().unwrap();
        for backup in [older, later] {
            restore(&cluster, backup);
            cluster.heal();
            cluster.process(Node(away)).crash();
            cluster.world.run_for(60 * SECOND);
            cluster.forget(away);
            accept_loss(&cluster);
            cluster.wait_until("the volume to go on", || read(&cluster, 3).is_some());
            assert!((0..4).all(|block| read(&cluster, block) == Some(NEW)), "seed {seed}");
        }
    }
}

/// The other copies may have been cut or deleted since the backup.
#[test]
fn trying_an_older_backup_waits_for_a_missing_copy_of_a_log_and_does_not_cut_off_its_end() {
    weir_sim::give_word_in_advance();
    for (seed, restarts_nodes) in (0..4).flat_map(|seed| [(seed, false), (seed, true)]) {
        let cluster = settled_volume(seed);
        write(&cluster, 0..1, NEW);
        let older = outdated_backup(&cluster);
        (1..4).for_each(|block| write(&cluster, block..block + 1, NEW));
        let later = back_up(&cluster);
        let away = cluster.extents()[0].nodes[0][1..].parse().unwrap();

        if restarts_nodes {
            cluster.black_out();
        }
        restore_under_running_nodes(&cluster, older);
        cluster.heal();
        cluster.process(Node(away)).crash();
        cluster.world.run_for(60 * SECOND);
        accept_loss(&cluster);
        let client = connect(&cluster);
        let reading = client.read(3 * 4096, 4096);
        let name = Node(away).to_string();
        let says_so = |it: &Warning| it.message.contains("where its log ends") && it.message.contains(&name);
        cluster.wait_until("status to name the node", || cluster.status().warnings.iter().any(says_so));
        run_all_for(&cluster, 30 * SECOND);
        assert_eq!(cluster.wait("the read", reading).unwrap()[0], NEW);
        restore(&cluster, later);
        run_all_for(&cluster, 10 * SECOND);
        accept_loss(&cluster);
        assert_eq!(read(&cluster, 3), Some(NEW), "seed {seed}");
    }
}

#[test]
fn what_the_restored_store_has_let_go_of_is_warned_of_and_goes_with_the_word() {
    let cluster = settled_volume(1);
    write(&cluster, 0..4, NEW);
    restore(&cluster, outdated_backup(&cluster));
    run_all_for(&cluster, SECOND);
    accept_loss(&cluster);
    assert_eq!(read(&cluster, 0), Some(NEW));
    delete_the_volume(&cluster);
    assert!(warns_of_kept_pieces(&cluster));
    let counted = cluster.status().nodes.iter().map(|node| node.used_bytes).sum::<u64>();
    assert_eq!(counted, bytes_on_spindles(&cluster));

    cluster.ask(&word(&cluster)).unwrap();
    cluster.world.run_for(10 * SECOND);
    assert_nothing_is_in_use(&cluster);
}

#[test]
fn a_full_cell_refuses_the_overwrites_that_it_has_no_room_for_until_the_word_is_given() {
    for seed in 0..6 {
        let shape = Shape { throttle: false, max_extent_slots: 64, ..Shape::of_mebibytes(&[8; 5]) };
        let cluster =
            if seed % 2 == 1 { Cluster::before_upgrade(seed, shape) } else { Cluster::new(seed, shape) };
        let volume = replicated(&cluster, 3, 4096);
        let blocks = cluster.attach(&volume, 0).fill(4096);
        cluster.stop_gateway(0);
        restore(&cluster, outdated_backup(&cluster));
        run_all_for(&cluster, 30 * SECOND);
        accept_loss(&cluster);

        let (guest, host) = (cluster.attach(&volume, 0), cluster.world.host());
        let overwrite = |nth: u32| {
            let block = nth * 37 % blocks;
            cluster.world.block_on(host.timeout(300 * SECOND, guest.begin_write(block..block + 1))).unwrap()
        };
        assert!((0..blocks).any(|nth| overwrite(nth) != Outcome::Done), "the cell was not full");
        assert!(warns_of_kept_pieces(&cluster));
        cluster.black_out();
        run_all_for(&cluster, 30 * SECOND);
        cluster.attach(&volume, 0).verify(0..blocks);

        cluster.finish_upgrade();
        cluster.ask(&word(&cluster)).unwrap();
        cluster.world.run_for(10 * SECOND);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..blocks);
        guest.verify(0..blocks);
    }
}

#[test]
fn cleaning_that_frees_nothing_leaves_the_room_for_a_rebuild() {
    for seed in 0..4 {
        let shape = Shape { throttle: false, max_extent_slots: 64, ..Shape::of_mebibytes(&[8; 5]) };
        let cluster = Cluster::new(seed, shape);
        let volume = replicated(&cluster, 3, 4096);
        let blocks = cluster.attach(&volume, 0).fill(4096);
        cluster.stop_gateway(0);
        restore(&cluster, outdated_backup(&cluster));
        run_all_for(&cluster, 30 * SECOND);
        accept_loss(&cluster);
        let guest = cluster.attach(&volume, 0);
        (0..blocks / 16).for_each(|nth| guest.trim(nth * 16..nth * 16 + 4));
        cluster.world.run_for(60 * SECOND);
        cluster.destroy(0);
        cluster.world.run_for(300 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0, "seed {seed}");
        guest.verify(0..blocks);
    }
}

#[test]
fn a_full_cell_takes_every_overwrite_after_a_restore_that_lacks_nothing() {
    let cluster =
        Cluster::new(0, Shape { throttle: false, max_extent_slots: 64, ..Shape::of_mebibytes(&[8; 5]) });
    let volume = replicated(&cluster, 3, 4096);
    let blocks = cluster.attach(&volume, 0).fill(4096);
    cluster.stop_gateway(0);
    super::caught_up_restores::restore_fresh_backup(&cluster);
    run_all_for(&cluster, 30 * SECOND);
    let guest = cluster.attach(&volume, 0);
    for block in (0..blocks).map(|nth| nth * 37 % blocks) {
        let outcome = cluster.world.try_block_on(300 * SECOND, guest.begin_write(block..block + 1));
        assert_eq!(outcome, Some(Outcome::Done), "an overwrite was refused");
    }
}

again_at_a_word! {
    trying_an_older_backup_waits_for_a_missing_copy_of_a_log_and_does_not_cut_off_its_end,
}
