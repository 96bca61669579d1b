//! A node starts with blank disks at the paths of some of its own, which may be gone or only late. No operator acts.

use std::rc::Rc;

use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::disk::{DiskAction, DiskState};
use weir_world::Drive;

use crate::{SECOND, replicated};

const BLOCKS: u32 = 1024;
const PARTS: [&str; 3] = ["slow", "slow/spindle-1", "flash"];

/// Returns the volume too, and the nodes of its first extent.
fn black_out_with_data(seed: u64, nodes: usize, copies: u8) -> (Cluster, Rc<Volume>, Vec<usize>) {
    let cluster =
        Cluster::new(seed, Shape { spindles: 2, rebuild_after: 20 * SECOND, ..Shape::roomy(nodes) });
    let volume = replicated(&cluster, copies, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let homes = cluster.first_extent_nodes();
    cluster.black_out();
    (cluster, volume, homes)
}

fn power_on_with(cluster: &Cluster, nodes: &[usize], part: &str, change: Change) {
    nodes.iter().for_each(|&node| cluster.drives_of(node, part).iter().for_each(change));
    cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
    cluster.world.run_for(10 * SECOND);
}

type Change = fn(&Drive);

fn with_each_way_to_hide((seed, part): (u64, &str)) -> [(u64, &str, Change); 2] {
    [(seed, part, Drive::unmount), (seed, part, Drive::displace)]
}

fn is_whole(cluster: &Cluster, node: usize) -> bool {
    let disks = cluster.disks_of(node);
    disks.len() == 3 && disks.iter().all(|disk| disk.state == DiskState::Active)
}

/// With 3 copies, too few nodes are left to rebuild anything elsewhere.
#[test]
fn nodes_whose_disks_are_blank_in_part_rejoin_by_themselves() {
    for (seed, (part, copies)) in (0..).zip(PARTS.into_iter().flat_map(|part| [(part, 2), (part, 3)])) {
        let (cluster, volume, homes) = black_out_with_data(seed, 4, copies);
        power_on_with(&cluster, &homes[1..], part, Drive::wipe);
        assert!(!is_whole(&cluster, homes[1]), "{part}");
        cluster
            .wait_until("the blank disks to be taken", || homes.iter().all(|&node| is_whole(&cluster, node)));
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 1);
    }
}

fn rejoins_with_blank_flash(is_before_upgrade: bool) -> bool {
    let cluster = (if is_before_upgrade { Cluster::before_upgrade } else { Cluster::new })(
        1,
        Shape { spindles: 2, rebuild_after: 20 * SECOND, ..Shape::roomy(4) },
    );
    cluster.attach(&replicated(&cluster, 2, BLOCKS), 0).write(0..BLOCKS);
    let node = cluster.extents().pop().unwrap().nodes[0][1..].parse().unwrap();
    cluster.black_out();
    power_on_with(&cluster, &[node], "flash", Drive::wipe);
    cluster.world.run_for(120 * SECOND);
    is_whole(&cluster, node)
}

#[test]
fn a_node_with_blank_flash_rejoins_by_itself_before_an_upgrade_is_finished() {
    assert!(rejoins_with_blank_flash(false));
    assert!(rejoins_with_blank_flash(true), "the blank disk has not been taken");
}

/// The node loses its only slow disk, has its flash drained, and restarts. It then has nowhere to commit to.
fn rejoins_with_drained_flash(is_flash_wiped: bool) -> bool {
    let cluster = Cluster::new(1, Shape { spindles: 1, rebuild_after: 20 * SECOND, ..Shape::roomy(6) });
    let volume = replicated(&cluster, 2, BLOCKS);
    cluster.black_out();
    power_on_with(&cluster, &[0], "slow", Drive::wipe);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.command_disk(0, "flash/journal", DiskAction::Drain).unwrap();
    cluster.world.run_for(2 * SECOND);
    cluster.black_out();
    power_on_with(&cluster, if is_flash_wiped { &[0] } else { &[] }, "flash", Drive::wipe);
    cluster.world.run_for(120 * SECOND);
    cluster.read_back(&volume, 1);
    cluster.disks_of(0).iter().all(|disk| disk.state != DiskState::Missing)
}

#[test]
fn a_node_with_drained_flash_takes_a_blank_disk_for_its_only_slow_one() {
    assert!(rejoins_with_drained_flash(true));
    assert!(rejoins_with_drained_flash(false), "the blank disk has not been taken");
}

/// The node's new disks have never heard that version 9 is on, so only the controller knows where its flash was mounted.
#[test]
fn logs_stop_waiting_for_blank_flash_whose_mount_only_the_controller_knows() {
    for (hide, is_taken) in [(Drive::wipe as Change, true), (Drive::unmount, false)] {
        let (cluster, volume, _) = black_out_with_data(1, 4, 2);
        cluster.heal();
        cluster.attach(&volume, 0).write(0..16);
        let node = cluster.extents().pop().unwrap().nodes[0][1..].parse().unwrap();
        cluster.black_out();
        cluster.destroy(node);
        cluster.ensure_running(Node(node));
        cluster.world.run_for(5 * SECOND);
        cluster.process(Node(node)).lose_power();
        power_on_with(&cluster, &[node], "flash", hide);
        let guest = cluster.attach(&volume, 1);
        let outcome = cluster.world.try_block_on(60 * SECOND, guest.begin_read(0..16));
        assert_eq!(outcome, is_taken.then_some(Outcome::Done));
        cluster.world.run_for(30 * SECOND);
        assert_eq!(is_whole(&cluster, node), is_taken);
    }
}

/// The node remembers the file beneath the mount as its own, and only the controller knows better.
#[test]
fn a_node_that_began_anew_beneath_a_late_mount_takes_the_blank_disk_that_is_then_mounted() {
    let (cluster, volume, homes) = black_out_with_data(1, 4, 2);
    cluster.destroy(homes[0]);
    power_on_with(&cluster, &homes[..1], "slow/spindle-1", Drive::unmount);
    cluster.process(Node(homes[0])).lose_power();
    power_on_with(&cluster, &homes[..1], "slow/spindle-1", Drive::revive);
    cluster.wait_until("the blank disk to be taken", || is_whole(&cluster, homes[0]));
    let is_in_doubt =
        || cluster.status().warnings.iter().any(|it| it.message.contains("came back on other disks"));
    cluster.wait_until("the doubt to end", || !is_in_doubt());
    cluster.read_back(&volume, 1);
}

#[test]
fn the_end_of_a_drain_does_not_keep_such_a_node_from_taking_the_blank_disk() {
    let (cluster, volume, homes) = black_out_with_data(1, 4, 2);
    cluster.destroy(homes[0]);
    power_on_with(&cluster, &homes[..1], "slow/spindle-1", Drive::unmount);
    assert!(cluster.drain(homes[0]));
    cluster.resume_all();
    cluster.process(Node(homes[0])).lose_power();
    power_on_with(&cluster, &homes[..1], "slow/spindle-1", Drive::revive);
    cluster.wait_until("the blank disk to be taken", || is_whole(&cluster, homes[0]));
    cluster.read_back(&volume, 1);
}

#[test]
fn no_blank_file_is_taken_while_more_nodes_have_one_than_the_policy_survives() {
    for (seed, part, hide) in (0..).zip(PARTS).flat_map(with_each_way_to_hide) {
        let (cluster, volume, homes) = black_out_with_data(seed, 5, 2);
        power_on_with(&cluster, &homes, part, hide);
        cluster.world.run_for(300 * SECOND);
        assert!(homes.iter().all(|&node| !is_whole(&cluster, node)), "{part}");
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_late_disk_that_has_last_copies_is_waited_for_however_long() {
    for (seed, part, hide) in (0..).zip(["slow", "flash"]).flat_map(with_each_way_to_hide) {
        let (cluster, volume, _) = black_out_with_data(seed, 4, 2);
        power_on_with(&cluster, &[], "", Drive::revive);
        cluster.attach(&volume, 0).write(0..16);
        let newest = cluster.extents().pop().unwrap();
        let [late, gone] = [0, 1].map(|copy| newest.nodes[copy][1..].parse().unwrap());
        cluster.process(Gateway(0)).lose_power();
        cluster.process(Node(late)).lose_power();
        cluster.destroy(gone);
        power_on_with(&cluster, &[late], part, hide);
        // Now only one node looks blank.
        cluster.give_up_former_disks(gone);
        cluster.world.run_for(300 * SECOND);
        assert!(!is_whole(&cluster, late), "{part}");
        cluster.heal_disks(late);
        cluster.read_back(&volume, 1);
    }
}

/// The node may be running as the mount comes, and then loses nothing. Otherwise that is the failure of one node.
#[test]
fn a_disk_that_is_mounted_after_its_stand_in_was_taken_is_used_again() {
    for (seed, (part, is_running)) in (0..).zip(PARTS.into_iter().flat_map(|it| [(it, true), (it, false)])) {
        let (cluster, volume, homes) = black_out_with_data(seed, 3, 2);
        power_on_with(&cluster, &homes[..1], part, Drive::displace);
        cluster.wait_until("the blank files to be taken", || is_whole(&cluster, homes[0]));
        cluster.attach(&volume, 0).write(0..BLOCKS);
        if !is_running {
            cluster.process(Node(homes[0])).lose_power();
        }
        cluster.heal();
        cluster.world.run_for(120 * SECOND);
        assert!(is_whole(&cluster, homes[0]), "{part}: {:?}", cluster.disks_of(homes[0]));

        cluster.black_out();
        cluster.destroy(homes[1]);
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

/// Each node has been rebuilt before the next starts without its spindles. The mounts all come in one blackout.
#[test]
fn stand_ins_that_come_one_after_another_acknowledge_nothing_that_their_mounts_will_hide() {
    let (cluster, volume, _) = black_out_with_data(1, 5, 2);
    cluster.heal();
    for node in 0..3 {
        cluster.process(Node(node)).lose_power();
        power_on_with(&cluster, &[node], "slow", Drive::displace);
        cluster.world.run_for(120 * SECOND);
    }
    cluster.attach(&volume, 0).write(0..BLOCKS);
    let were_taken = [0, 1, 2].map(|node| is_whole(&cluster, node));
    cluster.black_out();
    cluster.heal();
    cluster.read_back(&volume, 1);
    assert_eq!(were_taken, [true, false, false]);
}

/// One node gets stand-ins for its two spindles in turn, and the first spindle comes back. The second stand-in is a
/// blank file, or one that the node has used before.
#[test]
fn trust_lasts_until_the_last_stand_in_of_a_node_has_gone() {
    for was_used in [false, true] {
        let (cluster, volume, _) = black_out_with_data(1, 5, 2);
        cluster.heal();
        let restart_with = |node, part, change: Change| {
            cluster.process(Node(node)).lose_power();
            power_on_with(&cluster, &[node], part, change);
            cluster.world.run_for(120 * SECOND);
        };
        if was_used {
            restart_with(0, "slow/spindle-1", Drive::lift);
            restart_with(0, "slow/spindle-1", Drive::revive);
        }
        restart_with(0, "slow/spindle-0", Drive::lift);
        restart_with(0, "slow/spindle-1", Drive::lift);
        restart_with(0, "slow/spindle-0", Drive::revive);
        assert!(is_whole(&cluster, 0));
        restart_with(1, "slow", Drive::lift);
        assert!(!is_whole(&cluster, 1), "two nodes use stand-ins");

        restart_with(0, "slow/spindle-1", Drive::revive);
        assert!(is_whole(&cluster, 1));
        cluster.read_back(&volume, 1);
    }
}

/// Each of three nodes has once used the files beneath its spindles' mounts, and has got its own disks back.
fn cluster_with_former_stand_ins() -> (Cluster, Rc<Volume>) {
    let (cluster, volume, _) = black_out_with_data(1, 5, 2);
    cluster.heal();
    for node in 0..3 {
        for change in [Drive::lift, Drive::revive] {
            restart_with_spindles(&cluster, node, change);
            assert!(is_whole(&cluster, node));
        }
    }
    (cluster, volume)
}

fn restart_with_spindles(cluster: &Cluster, node: usize, change: Change) {
    cluster.process(Node(node)).lose_power();
    power_on_with(cluster, &[node], "slow", change);
    cluster.world.run_for(120 * SECOND);
}

/// The mounts come in a blackout, or while the nodes run.
#[test]
fn former_stand_ins_that_come_again_acknowledge_nothing_that_their_mounts_will_hide() {
    for are_running in [false, true] {
        let (cluster, volume) = cluster_with_former_stand_ins();
        (0..3).for_each(|node| restart_with_spindles(&cluster, node, Drive::lift));
        cluster.restart(cluster.active_controller());
        cluster.world.run_for(30 * SECOND);
        assert_eq!([0, 1, 2].map(|node| is_whole(&cluster, node)), [true, false, false]);
        if are_running {
            cluster.heal();
            cluster.world.run_for(120 * SECOND);
            assert!((0..3).all(|node| is_whole(&cluster, node)));
        }
        cluster.attach(&volume, 0).try_write(0..BLOCKS);
        cluster.black_out();
        cluster.heal();
        cluster.read_back(&volume, 1);
        cluster.world.run_for(120 * SECOND);
        assert_eq!(cluster.status().warnings, []);
    }
}

/// Three nodes in turn get stand-ins for all their disks, and their own disks back. When they next start without their
/// mounts, the old files know only of each other, so that no disk is missing.
fn write_to_full_sets_of_former_stand_ins(
    cluster: &Cluster,
    volume: &Rc<Volume>,
    operate: impl Fn(usize, &str),
) {
    let restart_with = |node, part, change: Change| {
        cluster.process(Node(node)).lose_power();
        power_on_with(cluster, &[node], part, change);
    };
    for node in 0..3 {
        for part in ["flash", "slow"] {
            restart_with(node, part, Drive::lift);
            operate(node, part);
            cluster.world.run_for(120 * SECOND);
        }
        restart_with(node, "", Drive::revive);
        operate(node, "");
        cluster.world.run_for(120 * SECOND);
    }
    assert_eq!(cluster.status().warnings.iter().find(|it| it.message.contains("disk")), None);
    for node in 0..3 {
        restart_with(node, "", Drive::lift);
        cluster.restart(cluster.active_controller());
        cluster.world.run_for(120 * SECOND);
    }
    cluster.attach(volume, 0).try_write(0..BLOCKS);
    cluster.black_out();
    cluster.heal();
    cluster.world.run_for(120 * SECOND);
    let warnings = cluster.status().warnings;
    assert!(
        !warnings.iter().any(|it| it.message.contains("too few good pieces")),
        "the mounts have hidden data"
    );
    cluster.read_back(volume, 1);
    assert_eq!(warnings.iter().find(|it| it.message.contains("disk")), None);
}

#[test]
fn full_sets_of_former_stand_ins_acknowledge_nothing_that_their_mounts_will_hide() {
    let (cluster, volume, _) = black_out_with_data(1, 5, 2);
    cluster.heal();
    write_to_full_sets_of_former_stand_ins(&cluster, &volume, |_, _| {});
}

#[test]
fn a_former_stand_in_is_used_once_the_disk_that_it_stands_in_for_is_given_up() {
    let (cluster, _) = cluster_with_former_stand_ins();
    (0..2).for_each(|node| restart_with_spindles(&cluster, node, Drive::lift));
    assert!(cluster.status().warnings.iter().any(|it| it.message.starts_with("n1 came back on other disks")));
    cluster.give_up_former_disks(1);
    cluster.world.run_for(120 * SECOND);
    assert_eq!(cluster.status().warnings, []);
}

/// Of three nodes, too few are left to take writes without the late disks.
#[test]
fn a_stand_in_acknowledges_nothing_that_its_mount_and_the_loss_of_one_node_will_hide() {
    for (nodes, outcome) in [(3, Outcome::NoSpace), (4, Outcome::Done)] {
        let cluster =
            Cluster::new(1, Shape { spindles: 2, rebuild_after: 20 * SECOND, ..Shape::roomy(nodes) });
        let volume = replicated(&cluster, 2, BLOCKS);
        cluster.attach(&volume, 0).write(0..BLOCKS);
        // With a late copy of the log's end, the volume would rightly wait, and there would be no write to look at.
        let numbers = |names: &[String]| Vec::from_iter(names.iter().map(|name| name[1..].parse().unwrap()));
        let homes: Vec<Vec<usize>> = cluster.extents().iter().map(|extent| numbers(&extent.nodes)).collect();
        let homes = homes.iter().find(|it| !homes[homes.len() - 1].contains(&it[0])).unwrap();
        cluster.black_out();
        power_on_with(&cluster, &homes[..1], "slow", Drive::unmount);
        cluster.world.run_for(120 * SECOND);
        let written = cluster.attach(&volume, 0).try_write(0..BLOCKS);
        cluster.black_out();
        cluster.destroy(homes[1]);
        cluster.heal();
        cluster.read_back(&volume, 1);
        assert_eq!(written, outcome);
    }
}
