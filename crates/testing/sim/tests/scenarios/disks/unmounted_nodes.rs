//! Nodes start on blank files, since none of their file systems is mounted yet. A later mount hides those files, so
//! what is acknowledged meanwhile must not be only there. No disk is harmed in these stories.

use std::rc::Rc;

use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::admin::{CommandDisk, CreateVolumes, DrainNode, ListVolumes, MaintainNode, ResumeNode};
use weir_wire::disk::{DiskAction, Tier};
use weir_world::{Drive, DrivesImage};

use crate::{SECOND, copies, is_read_within, replicated};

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
fn blank_files_that_an_earlier_start_has_left_get_no_data() {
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
fn nodes_on_blank_disks_take_no_data_after_a_failover_until_an_operator_resumes_them() {
    let (cluster, _) = cluster_with_data(1, 2, BLOCKS);
    let other = cluster.create_volume("other", 16, Policy::new(2, None).unwrap(), false);
    restart_with(&cluster, &ALL, Drive::wipe);
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);

    let guest = cluster.attach(&other, 0);
    assert_ne!(cluster.world.try_block_on(30 * SECOND, guest.begin_write(0..1)), Some(Outcome::Done));
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|warning| warning.message.contains("--former-disks-gone")), "{warnings:?}");
    (0..4).for_each(|node| cluster.give_up_former_disks(node));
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
fn nodes_in_doubt_that_come_back_on_their_own_disks_in_a_blackout_hold_nothing_up() {
    for (nodes, hide) in [2, 3, 4].into_iter().flat_map(|count| WAYS_TO_HIDE.map(|it| (&ALL[..count], it))) {
        let (cluster, volume) = cluster_with_data(1, 2, 256);
        for &node in nodes {
            restart_with(&cluster, &[node], hide);
            cluster.world.run_for(30 * SECOND);
        }
        cluster.black_out();
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "{nodes:?}");
        cluster.attach(&volume, 1).write(0..16);
    }
}

/// Their mounts would hide that they had saved it.
#[test]
fn no_command_is_confirmed_by_nodes_in_doubt_alone_while_another_answers() {
    let (cluster, _) = cluster_with_data(1, 2, 256);
    restart_with(&cluster, &[0, 1, 2], Drive::unmount);
    cluster.drives_of(3, "").iter().for_each(Drive::hang_writes);
    let resume = ResumeNode { name: "n3".into() };
    assert_eq!(cluster.try_ask(&resume), None);
    cluster.heal_disks(3);
    cluster.ask(&resume).unwrap();
}

/// The only other node is away. The mounts come in a blackout, after which the store has gone back.
#[test]
fn a_volume_whose_creation_only_nodes_in_doubt_have_saved_is_not_lost_unnoticed() {
    let (cluster, _) = cluster_with_data(1, 2, 256);
    cluster.process(Node(3)).lose_power();
    cluster.world.run_for(10 * SECOND);
    let earlier = cluster.stores[0].image();
    restart_with(&cluster, &[0, 1, 2], Drive::unmount);
    let create = CreateVolumes {
        request: 1,
        names: vec!["new".into()],
        size_bytes: 4096,
        policy: copies(2),
        shared: false,
        tenant: None,
        cell: None,
    };
    let is_confirmed = cluster.try_ask(&create) == Some(Ok(()));
    let warnings = cluster.status().warnings;
    cluster.black_out();
    cluster.stores[0].replace(earlier);
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    let is_denied = cluster.try_ask(&ListVolumes).is_some_and(|volumes| volumes.len() == 1);
    assert!(!(is_confirmed && is_denied), "a volume that was confirmed is gone");
    assert!(warnings.iter().any(|it| it.message.contains("only commands about nodes")), "{warnings:?}");
}

/// Each resume comes twice, as it does after a lost reply.
#[test]
fn a_rolling_restart_onto_blank_files_moves_nothing_beneath_their_mounts() {
    for hide in WAYS_TO_HIDE {
        let (cluster, volume) = cluster_with_data(1, 2, 256);
        for node in ALL {
            let name = || Node(node).to_string();
            let _refused_if_degraded = cluster.ask(&MaintainNode { name: name(), period: 600 * SECOND });
            restart_with(&cluster, &[node], hide);
            (0..2).for_each(|_| cluster.ask(&ResumeNode { name: name() }).unwrap());
            cluster.world.run_for(30 * SECOND);
        }
        restart_with(&cluster, &ALL, Drive::revive);
        cluster.read_back(&volume, 1);
    }
}

/// Returns whether the drain was accepted.
fn drain_and_restart_with(cluster: &Cluster, node: usize, change: fn(&Drive)) -> bool {
    let is_accepted = cluster.drain(node);
    if is_accepted {
        cluster.wait_until_empty(node);
        cluster.world.run_for(10 * SECOND);
        restart_with(cluster, &[node], change);
        cluster.ask(&ResumeNode { name: Node(node).to_string() }).unwrap();
        cluster.world.run_for(30 * SECOND);
    }
    is_accepted
}

#[test]
fn nor_does_one_that_drains_each_node_first() {
    for (cluster, volume) in [cluster_with_data(1, 2, 0), cluster_before_upgrade()] {
        cluster.attach(&volume, 0).write(0..256);
        ALL.into_iter().for_each(|node| _ = drain_and_restart_with(&cluster, node, Drive::displace));
        write_and_mount(&cluster, &volume, &ALL);
    }
}

#[test]
fn drained_nodes_that_come_back_on_their_own_disks_together_are_in_no_doubt() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    cluster.attach(&replicated(&cluster, 2, BLOCKS), 0).write(0..256);
    [0, 1].into_iter().for_each(|node| assert!(drain_and_restart_with(&cluster, node, Drive::unmount)));
    restart_with(&cluster, &[0, 1], Drive::revive);
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.status().warnings, []);
}

fn is_draining(cluster: &Cluster, node: usize) -> bool {
    cluster.status().nodes.iter().any(|it| it.name == Node(node).to_string() && it.draining)
}

fn check_drain_outlasts_late_mounts(
    (cluster, volume): &(Cluster, Rc<Volume>),
    hide: fn(&Drive),
    fails_over: bool,
) {
    assert!(cluster.drain(0));
    cluster.wait_until_empty(0);
    (0..2).for_each(|_| restart_with(cluster, &[0], hide));
    write_all(cluster, volume);
    if fails_over {
        cluster.restart(cluster.active_controller());
        cluster.world.run_for(30 * SECOND);
    }
    restart_with(cluster, &[0], Drive::revive);
    assert!(is_draining(cluster, 0), "the drain has been lost");
    cluster.wait_until_empty(0);
    cluster.wait_until("full redundancy", || cluster.status().degraded_bytes == 0);
    cluster.read_back(volume, 1);
}

#[test]
fn a_drained_node_that_has_started_without_its_mounts_is_still_drained_on_its_own_disks() {
    for hide in WAYS_TO_HIDE {
        check_drain_outlasts_late_mounts(&cluster_with_data(1, 2, 256), hide, true);
        check_drain_outlasts_late_mounts(&cluster_before_upgrade(), hide, true);
    }
}

#[test]
fn a_drain_that_is_given_on_blank_files_outlasts_the_return_of_the_node_s_own_disks() {
    let (cluster, _) = cluster_with_data(1, 2, 0);
    restart_with(&cluster, &[0], Drive::unmount);
    assert!(cluster.drain(0));
    restart_with(&cluster, &[0], Drive::revive);
    assert!(is_draining(&cluster, 0));
}

/// Blank files on the node's own file system end the wait for its former disks at once.
fn check_drain_outlasts_blank_files_in_place(
    (cluster, volume): &(Cluster, Rc<Volume>),
    is_given_first: bool,
) {
    write_all(cluster, volume);
    cluster.world.run_for(30 * SECOND);
    cluster.process(Node(0)).lose_power();
    let own = cluster.image_of(0);
    assert!(!is_given_first || cluster.drain(0));
    restart_with(cluster, &[0], Drive::wipe);
    assert!(is_given_first || cluster.drain(0));
    cluster.world.run_for(60 * SECOND);
    assert!(is_draining(cluster, 0));
    cluster.roll_back(0, &own);
    restart_with(cluster, &[0], Drive::revive);
    assert!(is_draining(cluster, 0), "the drain has been lost");
    cluster.read_back(volume, 1);
}

#[test]
fn so_does_one_that_ends_on_blank_files_on_the_node_s_own_file_system() {
    check_drain_outlasts_blank_files_in_place(&cluster_with_data(1, 2, 0), true);
    check_drain_outlasts_blank_files_in_place(&cluster_with_data(1, 2, 0), false);
    check_drain_outlasts_blank_files_in_place(&cluster_before_upgrade(), true);
}

#[test]
fn a_drain_does_not_come_back_once_another_has_counted_on_the_node() {
    let (cluster, _) = cluster_with_data(1, 2, 0);
    assert!(cluster.drain(0));
    restart_with(&cluster, &[0], Drive::displace);
    assert!(cluster.drain(1));
    restart_with(&cluster, &[0], Drive::revive);
    assert!(!is_draining(&cluster, 0));
}

#[test]
fn the_disks_of_all_nodes_are_replaced_in_turn_and_only_new_file_systems_need_a_word() {
    for (replace, is_new) in [(Drive::wipe as fn(&Drive), false), (Drive::displace, true)] {
        let (cluster, volume) = cluster_with_data(1, 2, 256);
        for node in ALL {
            assert!(drain_and_restart_with(&cluster, node, replace));
            if is_new {
                cluster.give_up_former_disks(node);
            }
            assert_eq!(cluster.status().warnings, []);
        }
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_node_on_other_mounts_stays_in_doubt_through_a_failover_until_it_is_resumed() {
    let (cluster, volume) = cluster_with_data(1, 2, BLOCKS);
    let is_in_doubt =
        || cluster.status().warnings.iter().any(|it| it.message.starts_with("n0 came back on other disks"));
    restart_with(&cluster, &[0], Drive::unmount);
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);
    assert!(is_in_doubt());
    cluster.give_up_former_disks(0);
    cluster.world.run_for(30 * SECOND);
    assert!(!is_in_doubt());
    cluster.read_back(&volume, 1);
}

/// Until the second mounts come, this cannot be told from nodes that get new disks.
#[test]
fn nodes_on_blank_file_systems_that_others_will_be_mounted_over_acknowledge_nothing_that_those_will_hide() {
    for (blocks, fails_over) in [(0, false), (0, true), (256, true)] {
        let (cluster, volume) = cluster_with_data(1, 2, blocks);
        for node in ALL {
            restart_with(&cluster, &[node], Drive::displace);
            if fails_over {
                cluster.restart(cluster.active_controller());
                cluster.world.run_for(30 * SECOND);
            }
        }
        write_and_mount(&cluster, &volume, &ALL);
        cluster.attach(&volume, 1).write(0..16);
    }
}

#[test]
fn one_node_on_a_new_file_system_takes_data_unasked_and_the_next_once_the_first_is_confirmed() {
    let (cluster, volume) = cluster_with_data(1, 2, 0);
    let takes_data = |node: usize| {
        cluster.world.run_for(30 * SECOND);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        cluster.extents().iter().any(|extent| extent.nodes.contains(&Node(node).to_string()))
    };
    let resume = |node| cluster.ask(&ResumeNode { name: Node(node).to_string() }).unwrap();
    [0, 1].into_iter().for_each(|node| restart_with(&cluster, &[node], Drive::displace));
    assert_eq!([0, 1].map(takes_data), [true, false]);
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|it| it.message.starts_with("n0 took new disks unasked")), "{warnings:?}");

    cluster.ask(&MaintainNode { name: "n0".into(), period: 600 * SECOND }).unwrap();
    resume(0);
    resume(0);
    assert!(!takes_data(1), "the end of a maintenance says nothing about disks");
    cluster.give_up_former_disks(0);
    assert!(takes_data(1));
}

// P25: until a mount comes, these are the nodes of the story above that must acknowledge nothing.
#[test]
#[should_panic(expected = "the second node takes no data")]
fn a_second_node_on_a_new_file_system_takes_data_unasked() {
    let (cluster, volume) = cluster_with_data(1, 2, 0);
    [0, 1].into_iter().for_each(|node| restart_with(&cluster, &[node], Drive::displace));
    cluster.attach(&volume, 0).write(0..BLOCKS);
    assert!(
        cluster.extents().iter().any(|it| it.nodes.contains(&"n1".into())),
        "the second node takes no data"
    );
}

#[test]
fn a_node_that_is_back_on_its_own_file_system_holds_up_no_other() {
    let (cluster, volume) = cluster_with_data(1, 2, 256);
    for node in ALL {
        restart_with(&cluster, &[node], Drive::displace);
        cluster.settle();
        assert_eq!(cluster.status().warnings, []);
        restart_with(&cluster, &[node], Drive::revive);
        cluster.settle();
    }
    cluster.read_back(&volume, 1);
}

#[test]
fn running_nodes_acknowledge_nothing_on_disks_that_blank_ones_are_mounted_over() {
    for tier in [Tier::Slow, Tier::Flash] {
        let (cluster, volume) = cluster_with_data(1, 2, 0);
        let paths_of =
            |node| cluster.disks_of(node).into_iter().filter(|it| it.tier == tier).map(|it| it.path);
        let disks = Vec::from_iter(ALL.into_iter().flat_map(|node| paths_of(node).map(move |it| (node, it))));
        let guest = cluster.attach(&volume, 0);
        disks.iter().for_each(|(node, path)| cluster.cover_disk(*node, path));
        cluster.world.run_for(10 * SECOND);
        cluster.restart(cluster.active_controller());
        cluster.world.run_for(30 * SECOND);
        assert_ne!(cluster.world.try_block_on(30 * SECOND, guest.begin_write(0..1)), Some(Outcome::Done));
        let warnings = cluster.status().warnings;
        assert!(warnings.iter().any(|it| it.message.contains("no longer leads")), "{warnings:?}");
        assert!(cluster.ask(&CommandDisk::give_up_former_disks("n0".into())).is_err());

        let add = DiskAction::Add { tier, file_bytes: None, overwrite: false };
        disks.iter().for_each(|(node, path)| cluster.command_disk(*node, path, add).unwrap());
        cluster.wait_until("a write", || guest.try_write(0..256) == Outcome::Done);
        cluster.wait_until("the hidden disks to go", || cluster.status().warnings.is_empty());
        restart_with(&cluster, &ALL, Drive::revive);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn the_data_of_a_node_whose_disks_are_hidden_is_moved_before_its_next_start() {
    // Two nodes that are left have no headroom for two copies.
    for (nodes, outcome) in [(4, Outcome::NoSpace), (5, Outcome::Done)] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) });
        let volume = replicated(&cluster, 2, BLOCKS);
        cluster.attach(&volume, 0).write(0..256);
        cluster.world.run_for(30 * SECOND);
        for node in [0, 1] {
            cluster.disks_of(node).iter().for_each(|disk| cluster.cover_disk(node, &disk.path));
        }
        cluster.world.run_for(10 * SECOND);
        assert_eq!(cluster.attach(&volume, 0).try_write(256..512), outcome);
        [0, 1].into_iter().for_each(|node| cluster.wait_until_empty(node));
        restart_with(&cluster, &[0, 1], Drive::revive);
        cluster.read_back(&volume, 1);
    }
}

fn cluster_before_upgrade() -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::before_upgrade(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    cluster.world.run_for(30 * SECOND);
    let volume = replicated(&cluster, 2, BLOCKS);
    (cluster, volume)
}

#[test]
fn nodes_on_blank_files_acknowledge_nothing_that_their_mounts_will_hide_before_an_upgrade_is_finished() {
    for fails_over in [true, false] {
        let (cluster, volume) = cluster_before_upgrade();
        for node in ALL {
            restart_with(&cluster, &[node], Drive::unmount);
            if fails_over {
                cluster.restart(cluster.active_controller());
                cluster.world.run_for(30 * SECOND);
            }
        }
        write_and_mount(&cluster, &volume, &ALL);
        cluster.attach(&volume, 1).write(0..16);
    }
}

#[test]
fn one_emptied_node_takes_data_unasked_through_failovers_and_blackouts_before_an_upgrade_is_finished() {
    let (cluster, volume) = cluster_before_upgrade();
    restart_with(&cluster, &[0], Drive::wipe);
    let fail_over = || cluster.restart(cluster.active_controller());
    let black_out = || (cluster.black_out(), cluster.heal()).1;
    for fault in [&(|| ()) as &dyn Fn(), &fail_over, &black_out] {
        fault();
        cluster.world.run_for(30 * SECOND);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        assert!(cluster.extents().iter().rev().take(16).any(|extent| extent.nodes.contains(&"n0".into())));
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_drain_and_a_failover_end_no_doubt_before_an_upgrade_is_finished() {
    let cluster = Cluster::before_upgrade(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(7) });
    cluster.world.run_for(30 * SECOND);
    replicated(&cluster, 2, BLOCKS);
    [0, 1].into_iter().for_each(|node| restart_with(&cluster, &[node], Drive::unmount));
    assert!(cluster.drain(1));
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);
    cluster.ask(&ResumeNode { name: "n1".into() }).unwrap();
    let warnings = cluster.status().warnings;
    assert!(warnings.iter().any(|it| it.message.contains("n1 came back on other disks")), "{warnings:?}");
}

#[test]
fn former_disks_can_be_given_up_before_an_upgrade_is_finished() {
    let (cluster, volume) = cluster_before_upgrade();
    restart_with(&cluster, &ALL, Drive::wipe);
    ALL.into_iter().for_each(|node| cluster.give_up_former_disks(node));
    cluster.restart(cluster.active_controller());
    cluster.world.run_for(30 * SECOND);
    cluster.attach(&volume, 0).write(0..16);
}

#[test]
fn a_drain_is_refused_if_only_nodes_in_doubt_would_make_up_the_failure_domains_or_the_room() {
    for (mebibytes, blocks) in [(&[256; 4][..], 256), (&[256, 256, 256, 16, 16, 16], 2 * BLOCKS)] {
        let cluster = Cluster::new(1, Shape::of_mebibytes(mebibytes));
        let volume = replicated(&cluster, 2, 2 * BLOCKS);
        cluster.attach(&volume, 0).write(0..blocks);
        for node in [0, 1] {
            restart_with(&cluster, &[node], Drive::unmount);
            cluster.world.run_for(60 * SECOND);
        }
        let refusal = cluster.ask(&DrainNode { name: "n2".into() }).expect_err("the drain is accepted");
        assert!(["n0", "n1", "in doubt"].iter().all(|it| refusal.message.contains(it)), "{refusal}");
        [0, 1].into_iter().for_each(|node| cluster.give_up_former_disks(node));
        cluster.world.run_for(60 * SECOND);
        assert!(cluster.drain(2));
        cluster.wait_until_empty(2);
    }
}
