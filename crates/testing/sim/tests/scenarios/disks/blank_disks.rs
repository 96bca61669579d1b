//! Nodes start with only some of their own disks, and with blank ones, former ones or another node's for the rest.

use std::rc::Rc;

use weir_commands::recovery::RejoinNode;
use weir_core::compat::Gate;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::types::disk::{DiskAction, DiskState, Tier};
use weir_wire::{ErrorCode, WarningCode};
use weir_world::Drive;

use super::{count_warnings, fail_over, restart_with};
use crate::{SECOND, replicated};

const BLOCKS: u32 = 1024;
const PARTS: [&str; 3] = ["slow", "slow/spindle-1", "flash"];
const FIRST_DISKS: [(&str, Tier); 2] = [("slow/spindle-0", Tier::Slow), ("flash/journal", Tier::Flash)];

fn shape(nodes: usize, spindles: u32) -> Shape {
    Shape { spindles, rebuild_after: 20 * SECOND, ..Shape::roomy(nodes) }
}

fn with_data(cluster: Cluster, copies: u8) -> (Cluster, Rc<Volume>) {
    let volume = replicated(&cluster, copies, BLOCKS);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    (cluster, volume)
}

fn is_whole(cluster: &Cluster, node: usize) -> bool {
    let disks = cluster.disks_of(node);
    disks.len() == cluster.drives_of(node, "").len() && disks.iter().all(|it| it.state == DiskState::Active)
}

/// With 3 copies, too few nodes are left to rebuild anything elsewhere.
#[test]
fn nodes_whose_disks_are_blank_in_part_take_those_on_one_command_and_not_before() {
    for (seed, (part, copies)) in (0..).zip(PARTS.into_iter().flat_map(|part| [(part, 2), (part, 3)])) {
        for new in [Cluster::before_upgrade, Cluster::new] {
            let (cluster, volume) = with_data(new(seed, shape(4, 2)), copies);
            let nodes = &cluster.first_extent_nodes()[1..];
            cluster.black_out();
            restart_with(&cluster, nodes, part, Drive::wipe);
            cluster.heal();
            cluster.world.run_for(120 * SECOND);
            for &node in nodes {
                assert!(cluster.drives_of(node, part).iter().all(|drive| drive.used_bytes() == 0), "{part}");
                let outcome = cluster.rejoin(node, false).map_err(|why| why.code);
                let can_save = !cluster.status().warns(WarningCode::StoreUnvalidated);
                assert_eq!(
                    outcome,
                    if can_save { Ok(vec![]) } else { Err(ErrorCode::Unconfirmed) },
                    "{part}"
                );
                cluster.wait_until("the blank disks to be taken", || is_whole(&cluster, node));
            }
            let _operator = cluster.keep_dismissing_lost_copies();
            cluster.settle_and_scrub();
            cluster.read_back(&volume, 1);
        }
    }
}

#[test]
fn a_late_disk_is_used_again_however_late_and_whether_or_not_its_node_runs() {
    for (seed, (part, is_running)) in (0..).zip(PARTS.into_iter().flat_map(|it| [(it, true), (it, false)])) {
        let (cluster, volume) = with_data(Cluster::new(seed, shape(5, 2)), 2);
        let homes = cluster.first_extent_nodes();
        restart_with(&cluster, &homes, part, Drive::unmount);
        cluster.world.run_for(300 * SECOND);
        if !is_running {
            cluster.black_out();
        }
        cluster.heal();
        cluster.wait_until("the disks to be back", || homes.iter().all(|&node| is_whole(&cluster, node)));
        cluster.read_back(&volume, 1);
        cluster.settle();

        cluster.black_out();
        cluster.destroy(homes[1]);
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn no_command_gives_up_last_copies_unasked() {
    for (path, tier) in FIRST_DISKS {
        // Only what has been flushed is sure to lie on a spindle.
        let is_flushed = tier == Tier::Slow;
        let shape = if is_flushed { Shape { encode_after: SECOND, ..shape(5, 1) } } else { shape(5, 1) };
        let (cluster, volume) = with_data(Cluster::new(1, shape), 2);
        cluster.attach(&volume, 0).write(0..16);
        if is_flushed {
            cluster.wait_until("a flush", || cluster.extents().iter().all(|it| it.id.number.is_cold()));
        }
        let newest = cluster.extents().into_iter().rfind(|it| it.id.number.is_cold() == is_flushed).unwrap();
        let [late, gone] = [0, 1].map(|copy| newest.nodes[copy][1..].parse().unwrap());
        cluster.process(Gateway(0)).lose_power();
        cluster.process(Node(gone)).lose_power();
        restart_with(&cluster, &[late], path, Drive::unmount);
        cluster.world.run_for(60 * SECOND);
        assert_eq!(count_warnings(&cluster, WarningCode::DiskHasLastCopies), 1, "{path}");
        assert_eq!(count_warnings(&cluster, WarningCode::DiskMissing), 0, "{path}");

        let add = DiskAction::Add { tier, file_bytes: None, overwrite: true };
        for action in [DiskAction::Remove, add] {
            assert_eq!(cluster.command_disk(late, path, action).unwrap_err().code, ErrorCode::LastCopy);
        }
        assert_eq!(cluster.rejoin(late, false).unwrap_err().code, ErrorCode::LastCopy);

        cluster.heal();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_spindle_that_was_given_up_is_added_again_with_its_last_copies() {
    for overwrite in [false, true] {
        let (cluster, volume) = with_data(Cluster::new(1, shape(5, 1)), 2);
        cluster.stop_gateway(0);
        cluster.world.run_for(30 * SECOND);
        let (homes, (path, tier)) = (cluster.first_extent_nodes(), FIRST_DISKS[0]);
        cluster.destroy(homes[1]);
        restart_with(&cluster, &homes[..1], path, Drive::unplug);
        cluster.give_up_disk(homes[0], path).unwrap();

        restart_with(&cluster, &homes[..1], path, Drive::revive);
        assert_eq!(count_warnings(&cluster, WarningCode::DiskNotAdded), 1);
        cluster.command_disk(homes[0], path, DiskAction::Add { tier, file_bytes: None, overwrite }).unwrap();
        cluster.world.run_for(10 * SECOND);
        cluster.read_back(&volume, 1);
    }
}

/// The files have the nodes' identities, and know only of each other, so that no disk seems to be missing.
#[test]
fn full_sets_of_former_disks_acknowledge_nothing_that_mounts_will_hide() {
    let (cluster, volume) = with_data(Cluster::new(1, shape(5, 1)), 2);
    for node in 0..3 {
        for (part, change) in
            [("flash", Drive::unmount as fn(&Drive)), ("slow", Drive::unmount), ("", Drive::revive)]
        {
            restart_with(&cluster, &[node], part, change);
            assert_eq!(cluster.rejoin(node, false), Ok(vec![]));
            cluster.settle();
        }
    }
    restart_with(&cluster, &[0, 1, 2], "", Drive::unmount);
    fail_over(&cluster);
    assert_eq!(count_warnings(&cluster, WarningCode::NodeWithoutItsDisks), 3);
    cluster.black_out();
    cluster.heal();
    cluster.read_back(&volume, 1);
    cluster.wait_until("all to be well", || cluster.status().warnings.is_empty());
}

/// Returns whether each of the node's first disks could be removed.
fn replace_disks_at_new_paths(cluster: &Cluster, node: usize) -> [bool; 2] {
    FIRST_DISKS.map(|(path, _)| {
        let old = cluster.disks[node].get(path).unwrap();
        cluster.add_disk(node, &path.replace('/', "/new-"), old.size_bytes()).unwrap();
        cluster.world.run_for(2 * SECOND);
        cluster.command_disk(node, path, DiskAction::Drain).unwrap();
        let is_empty = || cluster.disks_of(node).iter().any(|it| it.path == path && it.used_bytes == 0);
        cluster.wait_until("the disk to be empty", is_empty);
        cluster.command_disk(node, path, DiskAction::Remove).inspect(|()| old.unplug()).is_ok()
    })
}

#[test]
fn nodes_find_the_disks_that_were_added_although_their_flags_name_none_of_them() {
    let (cluster, volume) = with_data(Cluster::new(1, shape(4, 1)), 2);
    (0..4).for_each(|node| assert_eq!(replace_disks_at_new_paths(&cluster, node), [true, true]));
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.black_out();
    cluster.shape.machines().into_iter().for_each(|machine| cluster.ensure_running(machine));
    cluster.read_back(&volume, 1);
}

#[test]
fn a_rejoin_gives_up_an_added_disk_and_does_not_erase_what_has_taken_its_path() {
    let (cluster, _) = with_data(Cluster::new(1, shape(4, 1)), 2);
    cluster.add_disk(0, "slow/added", 16 << 20).unwrap();
    cluster.process(Node(0)).crash();
    let other = cluster.disks[0].insert("slow/added", 16 << 20);
    other.overwrite(1024, b"a file system");
    let before = other.image();
    cluster.ensure_running(Node(0));
    cluster.world.run_for(30 * SECOND);
    assert_eq!(cluster.rejoin(0, false).unwrap().len(), 0);
    cluster.wait_until("the disk to be given up", || cluster.disks_of(0).len() == 2);
    assert!(other.image() == before);
}

#[test]
fn disks_that_two_nodes_have_exchanged_are_not_overwritten_and_serve_again_once_put_back() {
    for (path, _) in FIRST_DISKS {
        let (cluster, volume) = with_data(Cluster::new(1, shape(5, 2)), 3);
        let [one, other, ..] = cluster.first_extent_nodes()[..] else { unreachable!() };
        cluster.swap_disks([one, other], path);
        cluster.heal();
        cluster.world.run_for(60 * SECOND);
        for (node, owner) in [(one, other), (other, one)] {
            let left_out = cluster.rejoin(node, false).unwrap();
            assert!(
                matches!(&left_out[..], [why] if why.message.contains(&format!("a disk of n{owner}"))),
                "{left_out:?}"
            );
        }
        cluster.swap_disks([one, other], path);
        cluster.heal();
        cluster.wait_until("the disks to be back", || is_whole(&cluster, one) && is_whole(&cluster, other));
        cluster.settle_and_scrub();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_stopped_nodes_disk_that_is_plugged_into_a_running_node_is_overwritten_only_once_it_is_given_up() {
    for new in [Cluster::new, Cluster::before_upgrade] {
        let (cluster, volume) = with_data(new(1, shape(5, 2)), 2);
        let (owner, (path, tier)) = (cluster.first_extent_nodes()[0], FIRST_DISKS[0]);
        let taker = (owner + 1) % 5;
        cluster.process(Node(owner)).lose_power();
        cluster.world.run_for(10 * SECOND);
        cluster.move_disk((owner, path), (taker, "slow/moved"));

        let add = DiskAction::Add { tier, file_bytes: None, overwrite: true };
        let add = || cluster.command_disk(taker, "slow/moved", add).map_err(|why| why.code);
        assert_eq!([add(), add()], [Err(ErrorCode::LastCopy); 2]);

        crate::give_up(&cluster, owner);
        cluster.world.run_for(120 * SECOND);
        assert_eq!(add(), Ok(()));
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_rejoin_on_unusable_disks_is_refused_with_the_reason_and_the_node_goes_on_waiting() {
    let (cluster, volume) = with_data(Cluster::new(1, shape(4, 1)), 2);
    cluster.process(Node(0)).crash();
    let plug_in = |size_bytes| FIRST_DISKS.map(|(path, _)| cluster.disks[0].insert(path, size_bytes));
    plug_in(8192);
    cluster.ensure_running(Node(0));
    cluster.world.run_for(20 * SECOND);
    let (gate, name) = (Gate::early(), Node(0).to_string());
    let plain = RejoinNode { gate, name, overwrite: false, even_with_last_copies: false };
    for _ in 0..2 {
        assert!(cluster.ask_cell(0, &plain).unwrap_err().message.contains("is smaller than"));
    }
    plug_in(16 << 20);
    cluster.rejoin(0, false).unwrap();
    cluster.read_back(&volume, 1);
}

#[test]
fn a_nodes_own_disk_at_a_new_path_is_overwritten_as_the_other_tier_only_once_it_is_given_up() {
    let (cluster, volume) = with_data(Cluster::new(1, shape(5, 2)), 2);
    cluster.process(Node(0)).lose_power();
    cluster.move_disk((0, "slow/spindle-0"), (0, "moved"));
    cluster.ensure_running(Node(0));
    cluster.world.run_for(120 * SECOND);
    let moved = cluster.disks[0].get("moved").unwrap();
    let before = moved.image();
    let add = DiskAction::Add { tier: Tier::Flash, file_bytes: None, overwrite: true };
    assert!(cluster.command_disk(0, "moved", add).unwrap_err().message.contains("other tier"));
    assert!(moved.image() == before);

    cluster.command_disk(0, "slow/spindle-0", DiskAction::Remove).unwrap();
    cluster.command_disk(0, "moved", add).unwrap();
    cluster.read_back(&volume, 1);
}

#[test]
fn flagged_and_added_disks_that_swap_their_names_in_a_blackout_are_found() {
    let cluster = Cluster::new(1, shape(4, 1));
    (0..4).for_each(|node| cluster.add_disk(node, "slow/added", 16 << 20).unwrap());
    let (cluster, volume) = with_data(cluster, 2);
    cluster.black_out();
    for drives in &cluster.disks {
        let [flagged, added] = ["slow/spindle-0", "slow/added"].map(|path| drives.cover(path));
        drives.uncover("slow/spindle-0", added);
        drives.uncover("slow/added", flagged);
    }
    cluster.heal();
    cluster.world.run_for(20 * SECOND);
    assert!((0..4).all(|node| is_whole(&cluster, node)));
    cluster.read_back(&volume, 1);
}

#[test]
fn a_late_disk_that_has_swapped_names_with_an_added_one_is_found_after_a_restart() {
    let cluster = Cluster::new(1, shape(4, 1));
    cluster.add_disk(0, "slow/added", 16 << 20).unwrap();
    cluster.world.run_for(10 * SECOND);
    cluster.process(Node(0)).lose_power();
    let [flagged, added] = ["slow/spindle-0", "slow/added"].map(|path| cluster.disks[0].cover(path));
    cluster.disks[0].uncover("slow/spindle-0", added);
    cluster.disks[0].uncover("slow/added", flagged.clone());
    flagged.unplug();
    for _ in 0..2 {
        cluster.restart(Node(0));
        cluster.world.run_for(10 * SECOND);
    }
    flagged.revive();
    cluster.world.run_for(20 * SECOND);
    assert!(is_whole(&cluster, 0));
}

#[test]
fn a_disk_of_a_node_of_another_cell_is_not_overwritten_unasked() {
    let cluster = Cluster::new(1, Shape { cells: 2, ..shape(8, 1) });
    let taker = (1..8).find(|&node| cluster.shape.cell_of(node) != cluster.shape.cell_of(0)).unwrap();
    cluster.process(Node(0)).lose_power();
    cluster.world.run_for(10 * SECOND);
    cluster.move_disk((0, "slow/spindle-0"), (taker, "slow/moved"));
    let add = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: true };
    let add = || cluster.command_disk(taker, "slow/moved", add).map_err(|why| why.code);
    assert_eq!([add(), add()], [Err(ErrorCode::LastCopy); 2]);
}

#[test]
fn added_disks_whose_names_shift_into_a_freed_path_of_the_flags_all_stay_in_service() {
    let cluster = Cluster::new(1, shape(5, 1));
    for path in ["slow/first", "slow/second", "flash/added"] {
        cluster.add_disk(0, path, 16 << 20).unwrap();
    }
    for (path, _) in FIRST_DISKS {
        for action in [DiskAction::Drain, DiskAction::Remove] {
            cluster.world.run_for(20 * SECOND);
            cluster.command_disk(0, path, action).unwrap();
        }
    }
    cluster.world.run_for(5 * SECOND);
    cluster.process(Node(0)).lose_power();
    cluster.disks[0].get("flash/journal").unwrap().unplug();
    cluster.move_disk((0, "slow/first"), (0, "slow/spindle-0"));
    cluster.move_disk((0, "slow/second"), (0, "slow/first"));
    cluster.ensure_running(Node(0));
    cluster.world.run_for(20 * SECOND);
    let disks = Vec::from_iter(cluster.disks_of(0).into_iter().map(|disk| (disk.path, disk.state)));
    assert_eq!(
        disks,
        ["slow/first", "slow/spindle-0", "flash/added"].map(|it| (it.to_owned(), DiskState::Active))
    );
}

#[test]
fn withdrawn_disks_with_last_copies_are_taken_back_by_an_addition_and_not_replaced_by_one() {
    let cluster = Cluster::new(1, shape(4, 1));
    (0..4).for_each(|node| cluster.add_disk(node, "slow/added", 1 << 30).unwrap());
    (0..4).for_each(|node| cluster.command_disk(node, "slow/spindle-0", DiskAction::Drain).unwrap());
    let (cluster, volume) = with_data(cluster, 2);
    (0..4).for_each(|node| cluster.command_disk(node, "slow/spindle-0", DiskAction::Resume).unwrap());
    cluster.world.run_for(30 * SECOND);
    let home = cluster.first_extent_nodes()[0];
    cluster.black_out();
    cluster.rename_flagged_disks();
    cluster.shape.controllers_of(0).chain((0..4).map(Node)).for_each(|it| cluster.ensure_running(it));
    cluster.world.run_for(30 * SECOND);
    let add = DiskAction::Add { tier: Tier::Slow, file_bytes: None, overwrite: false };
    let hidden = cluster.disks[home].cover("slow/added");
    assert_eq!(cluster.command_disk(home, "slow/added", add).unwrap_err().code, ErrorCode::LastCopy);
    cluster.disks[home].uncover("slow/added", hidden);

    (0..4).for_each(|node| cluster.command_disk(node, "slow/added", add).unwrap());
    cluster.heal();
    cluster.read_back(&volume, 1);
}
