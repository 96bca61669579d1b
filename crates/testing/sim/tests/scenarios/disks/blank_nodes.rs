//! Nodes start with none of their own disks, which may be gone or only not mounted yet.

use std::rc::Rc;

use weir_commands::admin::{MaintainNode, ResumeNode};
use weir_commands::recovery::RejoinNode;
use weir_core::compat::Gate;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::types::NodeState;
use weir_wire::{ErrorCode, WarningCode};
use weir_world::Drive;

use super::{count_warnings, fail_over, restart_with};
use crate::{SECOND, copies, is_read_within, replicated};

const BLOCKS: u32 = 1024;
const ALL: [usize; 4] = [0, 1, 2, 3];
const BEFORE_AND_AFTER_AN_UPGRADE: [fn(u64, Shape) -> Cluster; 2] = [Cluster::before_upgrade, Cluster::new];

fn cluster_with_data(new: fn(u64, Shape) -> Cluster, blocks: u32) -> (Cluster, Rc<Volume>) {
    let cluster = new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, BLOCKS);
    cluster.attach(&volume, 0).write(0..blocks);
    cluster.world.run_for(30 * SECOND);
    (cluster, volume)
}

/// Writes for as long as that is acknowledged.
fn write_all(cluster: &Cluster, volume: &Rc<Volume>) {
    if let Some(guest) = cluster.try_attach(volume, 0, 30 * SECOND) {
        let is_done = |block| cluster.world.try_block_on(30 * SECOND, guest.begin_write(block..block + 16));
        let _written = (0..BLOCKS).step_by(16).all(|block| is_done(block) == Some(Outcome::Done));
    }
}

#[test]
fn nodes_without_their_mounts_write_nothing_beneath_them_and_join_once_they_come() {
    for new in BEFORE_AND_AFTER_AN_UPGRADE {
        for (nodes, blocks) in [(&ALL[..1], BLOCKS), (&ALL[..3], BLOCKS), (&ALL, BLOCKS), (&ALL, 0)] {
            let (cluster, volume) = cluster_with_data(new, blocks);
            for &node in nodes {
                restart_with(&cluster, &[node], "", Drive::unmount);
                fail_over(&cluster);
            }
            write_all(&cluster, &volume);
            assert_eq!(count_warnings(&cluster, WarningCode::NodeWithoutItsDisks), nodes.len());
            let mut drives = nodes.iter().flat_map(|&node| cluster.drives_of(node, ""));
            assert!(drives.all(|drive| drive.at_its_path().used_bytes() == 0));

            cluster.heal();
            cluster.read_back(&volume, 1);
            cluster.attach(&volume, 1).write(0..16);
            cluster.wait_until("all to be well", || cluster.status().warnings.is_empty());
        }
    }
}

#[test]
fn a_heartbeat_that_has_outlived_its_node_does_not_pass_for_a_rejoin() {
    for seed in 0..8 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        crate::cut_off(&cluster, Node(0));
        cluster.world.run_for(SECOND / 2);
        cluster.process(Node(0)).lose_power();
        cluster.world.heal();
        let (gate, name) = (Gate::early(), Node(0).to_string());
        let outcome =
            cluster.try_ask(&RejoinNode { gate, name, overwrite: false, even_with_last_copies: false });
        assert!(!matches!(outcome, Some(Ok(_))), "seed {seed}");
    }
}

#[test]
fn a_node_that_is_let_rejoin_with_only_its_former_flash_waits_for_its_spindle() {
    rejoin_with_only_former_flash(Drive::unplug);
}

#[test]
fn a_node_that_is_let_rejoin_with_only_its_former_flash_waits_for_a_spindle_that_has_failed() {
    rejoin_with_only_former_flash(Drive::fail);
}

fn rejoin_with_only_former_flash(harm_spindle: fn(&Drive)) {
    let (cluster, volume) = cluster_with_data(Cluster::new, 16);
    let former = Vec::from_iter(cluster.drives_of(0, "flash").iter().map(Drive::image));
    cluster.destroy(0);
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    cluster.process(Node(0)).lose_power();
    cluster.drives_of(0, "flash").iter().zip(&former).for_each(|(drive, image)| drive.restore(image));
    restart_with(&cluster, &[0], "slow", harm_spindle);
    let (gate, name) = (Gate::early(), Node(0).to_string());
    cluster.try_ask(&RejoinNode { gate, name, overwrite: true, even_with_last_copies: true });
    cluster.world.run_for(10 * SECOND);
    cluster.heal();
    cluster.adopt_blank_disks();
    cluster.settle();
    cluster.read_back(&volume, 1);
}

#[test]
fn nodes_whose_mounts_come_in_a_blackout_hold_nothing_up() {
    let (cluster, volume) = cluster_with_data(Cluster::new, 256);
    restart_with(&cluster, &ALL[..3], "", Drive::unmount);
    cluster.black_out();
    cluster.heal();
    assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND));
    cluster.attach(&volume, 1).write(0..16);
}

/// Their mounts would hide that they had saved it.
#[test]
fn nodes_without_their_disks_confirm_no_command() {
    let (cluster, _) = cluster_with_data(Cluster::new, 256);
    cluster.process(Node(3)).lose_power();
    restart_with(&cluster, &ALL[..3], "", Drive::unmount);
    let resume = ResumeNode { name: "n3".into() };
    assert_ne!(cluster.try_ask(&resume), Some(Ok(())));
    cluster.heal();
    cluster.ask(&resume).unwrap();
}

#[test]
fn a_rolling_restart_lets_no_node_in_without_its_mounts_even_if_it_was_drained() {
    for drains in [false, true] {
        let (cluster, volume) = cluster_with_data(Cluster::new, 256);
        for node in ALL {
            let name = || Node(node).to_string();
            if node == 0 && drains {
                assert!(cluster.drain(node));
                cluster.wait_until_empty(node);
            }
            cluster.try_ask(&MaintainNode { name: name(), period: 600 * SECOND });
            restart_with(&cluster, &[node], "", Drive::unmount);
            cluster.try_ask(&ResumeNode { name: name() });
            cluster.world.run_for(30 * SECOND);
            assert_ne!(
                cluster.status().nodes.iter().find(|it| it.name == name()).unwrap().state,
                NodeState::Up
            );
        }
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_drain_outlasts_a_start_without_mounts_and_a_failover() {
    for new in BEFORE_AND_AFTER_AN_UPGRADE {
        let (cluster, volume) = cluster_with_data(new, 256);
        assert!(cluster.drain(0));
        cluster.wait_until_empty(0);
        restart_with(&cluster, &[0], "", Drive::unmount);
        write_all(&cluster, &volume);
        fail_over(&cluster);
        restart_with(&cluster, &[0], "", Drive::revive);
        assert!(cluster.status().nodes.iter().any(|it| it.name == "n0" && it.draining));
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn the_disks_of_all_nodes_are_replaced_in_turn_with_one_command_each() {
    for (new, drains) in BEFORE_AND_AFTER_AN_UPGRADE.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (cluster, volume) = cluster_with_data(new, 256);
        for node in ALL {
            if drains {
                assert!(cluster.drain(node));
                cluster.wait_until_empty(node);
            }
            restart_with(&cluster, &[node], "", Drive::wipe);
            // The command comes twice after a lost reply.
            (0..2).for_each(|_| assert_eq!(cluster.rejoin(node, false), Ok(vec![])));
            cluster.settle();
            assert_eq!(cluster.status().warnings, []);
        }
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_node_whose_disks_have_last_copies_rejoins_without_them_only_if_the_loss_is_accepted() {
    let (cluster, _) = cluster_with_data(Cluster::new, BLOCKS);
    let other = cluster.create_volume("other", 16, copies(2), false);
    let homes = cluster.first_extent_nodes();
    restart_with(&cluster, &homes, "", Drive::wipe);
    for &node in &homes {
        assert_eq!(cluster.rejoin(node, false).unwrap_err().code, ErrorCode::LastCopy);
        cluster.rejoin(node, true).unwrap();
    }
    let guest = cluster.attach(&other, 0);
    cluster.wait_until("a write", || guest.try_write(0..16) == Outcome::Done);
    guest.verify(0..16);
}

/// Neither has been silent for long enough to be suspect.
#[test]
fn two_nodes_that_have_just_started_without_their_disks_do_not_count_as_each_other_s_copies() {
    let (cluster, _) = cluster_with_data(Cluster::new, BLOCKS);
    let homes = cluster.first_extent_nodes();
    for &node in &homes {
        cluster.process(Node(node)).crash();
        cluster.drives_of(node, "").iter().for_each(Drive::unmount);
        cluster.ensure_running(Node(node));
    }
    cluster.world.run_for(SECOND / 10);
    assert_eq!(cluster.rejoin(homes[0], false).unwrap_err().code, ErrorCode::LastCopy);
}

#[test]
fn files_that_nodes_once_rejoined_with_are_not_used_again_unasked() {
    for new in BEFORE_AND_AFTER_AN_UPGRADE {
        let (cluster, volume) = cluster_with_data(new, 256);
        for (node, change) in
            ALL.into_iter().flat_map(|it| [Drive::unmount, Drive::revive].map(|to| (it, to)))
        {
            restart_with(&cluster, &[node], "", change);
            assert_eq!(cluster.rejoin(node, false), Ok(vec![]));
            cluster.settle();
        }
        restart_with(&cluster, &ALL, "", Drive::unmount);
        write_all(&cluster, &volume);
        assert_eq!(count_warnings(&cluster, WarningCode::NodeWithoutItsDisks), ALL.len());

        // For a while, each node sees some of both sets.
        ALL.iter().flat_map(|&node| cluster.drives_of(node, "flash")).for_each(|drive| drive.revive());
        cluster.world.run_for(20 * SECOND);
        cluster.heal();
        cluster.read_back(&volume, 1);
        cluster.wait_until("all to be well", || cluster.status().warnings.is_empty());
    }
}

#[test]
fn disks_that_are_hidden_under_running_nodes_are_reported_and_waited_for_after_a_restart() {
    // A restart that comes before the nodes have noticed finds the last writes only on flash.
    for (part, is_noticed) in ["slow", "flash", ""].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let (cluster, volume) = cluster_with_data(Cluster::new, 256);
        let (guest, mut hidden) = (cluster.attach(&volume, 0), Vec::new());
        guest.write(0..BLOCKS);
        for drives in &cluster.disks {
            let paths = drives.all().into_iter().map(|(path, _)| path).filter(|path| path.starts_with(part));
            hidden.extend(paths.map(|path| (drives, drives.cover(&path), path)));
        }
        if is_noticed {
            cluster.world.run_for(10 * SECOND);
            assert_ne!(count_warnings(&cluster, WarningCode::DiskPathChanged), 0);
            assert_eq!(cluster.world.try_block_on(30 * SECOND, guest.begin_write(0..16)), None);
        }
        restart_with(&cluster, &ALL, "", Drive::revive);
        write_all(&cluster, &volume);
        hidden.into_iter().for_each(|(drives, drive, path)| drives.uncover(&path, drive));
        cluster.world.run_for(10 * SECOND);
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_disk_that_is_back_lets_two_blank_nodes_rejoin_before_the_store_is_validated() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 0).write(0..16);
    cluster.close_volumes();
    cluster.world.run_for(30 * SECOND);
    let homes = cluster.first_extent_nodes();
    let (blank, third) = homes.split_at(2);
    restart_with(&cluster, blank, "", Drive::wipe);
    restart_with(&cluster, third, "slow", Drive::unplug);

    cluster.stores[0].set_faults(|faults| faults.down = true);
    restart_with(&cluster, third, "slow", Drive::unplug);
    cluster.stores[0].set_faults(|faults| faults.down = false);
    cluster.wait_until("the store to be doubted", || cluster.status().warns(WarningCode::StoreUnvalidated));
    restart_with(&cluster, third, "slow", Drive::revive);
    cluster.world.run_for(30 * SECOND);
    for &node in blank {
        assert_eq!(cluster.rejoin(node, false).unwrap_err().code, ErrorCode::Unconfirmed);
    }
    let _operator = cluster.keep_dismissing_lost_copies();
    cluster.settle();
    cluster.read_back(&volume, 1);
}

/// Whoever has replaced a node's disks repeats the command until it succeeds, and never again.
#[test]
fn a_rejoin_that_has_succeeded_outlasts_the_recovery_of_an_old_store() {
    let (cluster, volume) = cluster_with_data(Cluster::new, 16);
    let old = cluster.stores[0].image();
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.black_out();
    cluster.stores[0].replace(old);
    cluster.destroy(0);
    cluster.shape.controllers_of(0).chain([Node(0)]).for_each(|it| cluster.ensure_running(it));
    cluster.world.run_for(20 * SECOND);
    assert_eq!(count_warnings(&cluster, WarningCode::NodeWithoutItsDisks), 0, "the old store has let it in");

    cluster.heal();
    cluster.settle();
    cluster.read_back(&volume, 1);
}
