//! Single disks fail, and are drained, added and replaced while their node runs.

use std::rc::Rc;

use weir_commands::admin::{MaintainNode, ResumeNode};
use weir_commands::status::NodeReport;
use weir_core::size::MIB;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::types::NodeState;
use weir_wire::types::disk::{DiskAction, DiskReport, DiskState, Tier};
use weir_wire::{AdminError, ErrorCode, WarningCode};
use weir_world::Drive;

use crate::{MILLISECOND, SECOND, longest_wait, replicated};

const BLOCKS: u32 = 2048;
const SPINDLE: &str = "slow/spindle-1";
const FLASH: &str = "flash/journal";

/// No node is ever lost by waiting, so whatever is repaired is repaired because of its disk.
fn filled(seed: u64) -> (Cluster, Rc<Volume>) {
    filled_with_flash(seed, 4 * MIB)
}

fn filled_with_flash(seed: u64, flash_bytes: u64) -> (Cluster, Rc<Volume>) {
    filled_on(5, seed, flash_bytes)
}

fn filled_on(nodes: usize, seed: u64, flash_bytes: u64) -> (Cluster, Rc<Volume>) {
    let shape = Shape {
        spindles: 3,
        flash_bytes,
        rebuild_after: 3600 * SECOND,
        ..Shape::of_mebibytes(&vec![48; nodes])
    };
    let cluster = Cluster::new(seed, shape);
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.attach(&volume, 0).fill(BLOCKS);
    cluster.world.run_for(60 * SECOND);
    (cluster, volume)
}

fn first_node(cluster: &Cluster) -> NodeReport {
    cluster.status().nodes.into_iter().find(|node| node.name == "n0").unwrap()
}

fn disk(cluster: &Cluster, path: &str) -> DiskReport {
    cluster.disks_of(0).into_iter().find(|disk| disk.path == path).unwrap()
}

fn verify_without_two_others(cluster: &Cluster, volume: &Rc<Volume>) {
    cluster.settle();
    [1, 2].into_iter().for_each(|node| cluster.process(Node(node)).crash());
    cluster.read_back(volume, 0);
}

#[test]
fn a_dead_spindle_costs_only_its_pieces_and_is_replaced_while_its_node_runs() {
    for seed in 0..4 {
        let (cluster, volume) = filled(seed);
        let (before, held_bytes) = (first_node(&cluster), disk(&cluster, SPINDLE).used_bytes);
        let guest = cluster.attach(&volume, 0);
        cluster.disks[0].get(SPINDLE).unwrap().fail();
        assert!(longest_wait(&cluster, &guest, 0..BLOCKS, 5 * SECOND) < 500 * MILLISECOND);
        cluster.wait_until("the repair", || {
            disk(&cluster, SPINDLE).state.is_lost() && cluster.status().degraded_bytes == 0
        });

        let (status, during) = (cluster.status(), first_node(&cluster));
        assert_eq!((during.state, during.incarnation), (NodeState::Up, before.incarnation));
        assert_eq!(during.capacity_bytes, 32 * MIB);
        assert!((1..=held_bytes / (64 << 10)).contains(&status.counters.pieces_rebuilt));
        assert!(disk(&cluster, SPINDLE).errors.sum() > 0);

        cluster.add_disk(0, SPINDLE, 64 * MIB).unwrap();
        cluster.wait_until("the new disk to count", || first_node(&cluster).capacity_bytes == 96 * MIB);
        assert_eq!(
            (first_node(&cluster).incarnation, disk(&cluster, SPINDLE).errors.sum()),
            (before.incarnation, 0)
        );
        verify_without_two_others(&cluster, &volume);
    }
}

#[test]
fn acknowledged_writes_that_have_lost_a_copy_with_a_disk_count_as_degraded() {
    let cluster = Cluster::new(1, Shape { gateways: 1, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 2, 64);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..4);
    cluster.process(Gateway(0)).crash();
    let node = cluster.first_extent_nodes()[0];
    cluster.command_disk(node, FLASH, DiskAction::InjectFailure).unwrap();
    // Nobody knows of it before the node next uses the device.
    let has_lost_a_disk = |node: &NodeReport| node.disks.iter().any(|disk| disk.state.is_lost());
    cluster.wait_until("the disk to fail", || cluster.status().nodes.iter().any(has_lost_a_disk));
    cluster.world.run_for(SECOND);
    let names_node = || cluster.extents().iter().any(|extent| extent.nodes.contains(&format!("n{node}")));
    for _ in 0..600 {
        assert!(cluster.status().degraded_bytes > 0 || !names_node(), "status called it healthy");
        cluster.world.run_for(SECOND);
    }
    assert!(!names_node() && cluster.status().degraded_bytes == 0, "it is not repaired without a gateway");
    cluster.ensure_running(Gateway(0));
    cluster.attach(&volume, 0).verify(0..4);
}

#[test]
fn a_node_whose_flash_has_died_serves_its_spindles_and_takes_writes_again_with_new_flash() {
    for seed in 0..4 {
        let (cluster, volume) = filled(seed);
        let (before, guest) = (first_node(&cluster), cluster.attach(&volume, 0));
        guest.write(0..16);
        cluster.command_disk(0, FLASH, DiskAction::InjectFailure).unwrap();
        assert!(longest_wait(&cluster, &guest, 0..BLOCKS, 12 * SECOND) < 500 * MILLISECOND);
        cluster.settle();
        assert!(disk(&cluster, FLASH).state.is_lost());
        assert!(cluster.status().counters.pieces_rebuilt < 8, "what was on the spindles is not rebuilt");

        cluster.add_disk(0, FLASH, 2 * MIB).unwrap();
        longest_wait(&cluster, &guest, 0..BLOCKS, 10 * SECOND);
        assert!(disk(&cluster, FLASH).written_bytes > 100_000);
        assert_eq!(first_node(&cluster).incarnation, before.incarnation);
        verify_without_two_others(&cluster, &volume);
    }
}

#[test]
fn status_names_a_node_whose_flash_has_been_removed_until_it_has_new_flash() {
    let (cluster, volume) = filled(1);
    let named = || {
        cluster.world.run_for(20 * SECOND);
        let warnings = cluster.status().warnings.into_iter();
        Vec::from_iter(warnings.filter(|it| it.code == WarningCode::NodeCannotStore).map(|it| it.message))
    };
    cluster.command_disk(0, FLASH, DiskAction::InjectFailure).unwrap();
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.wait_until("the flash to fail", || disk(&cluster, FLASH).state.is_lost());
    assert!(named().is_empty());
    cluster.command_disk(0, FLASH, DiskAction::Remove).unwrap();
    assert!(matches!(&named()[..], [only] if only.starts_with("n0 has no flash")), "{:?}", named());
    cluster.add_disk(0, FLASH, 4 * MIB).unwrap();
    assert!(named().is_empty());
}

#[test]
fn a_disk_is_drained_and_removed_with_no_dip_in_redundancy() {
    // With fewer than six nodes, a node's only flash may not be drained.
    for (path, nodes, seed) in [(SPINDLE, 5, 1), (FLASH, 6, 1), (FLASH, 6, 2)] {
        let (cluster, volume) = filled_on(nodes, seed, 4 * MIB);
        cluster.attach(&volume, 0).write(0..16);
        assert!(
            cluster.command_disk(0, path, DiskAction::Remove).unwrap_err().message.contains("drain it first")
        );
        cluster.command_disk(0, path, DiskAction::Drain).unwrap();
        cluster.wait_until("the disk to be empty", || {
            assert_eq!(cluster.status().degraded_bytes, 0);
            matches!(disk(&cluster, path), DiskReport { state: DiskState::Draining, used_bytes: 0, .. })
        });
        cluster.command_disk(0, path, DiskAction::Remove).unwrap();
        cluster.disks[0].get(path).unwrap().unplug();
        cluster.restart(Node(0));
        verify_without_two_others(&cluster, &volume);
    }
}

fn cluster_with_spindles(nodes: usize, spindles: u32, blocks: u32) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(1, Shape { spindles, ..Shape::roomy(nodes) });
    let volume = replicated(&cluster, 3, 4 * BLOCKS);
    cluster.attach(&volume, 0).fill(blocks);
    cluster.world.run_for(60 * SECOND);
    (cluster, volume)
}

fn first_spindle(cluster: &Cluster, node: usize) -> String {
    cluster.disks_of(node).into_iter().find(|disk| disk.tier == Tier::Slow).unwrap().path
}

fn drain_first_spindle(cluster: &Cluster, node: usize) -> Result<(), AdminError> {
    let outcome = cluster.command_disk(node, &first_spindle(cluster, node), DiskAction::Drain);
    cluster.world.run_for(60 * SECOND);
    outcome
}

#[test]
fn the_last_spindle_of_a_recorder_without_flash_is_drained() {
    let cluster = crate::Cluster::new(1, Shape { spindles: 1, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 3, BLOCKS);
    cluster.disks[0].get(FLASH).unwrap().unplug();
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.world.run_for(60 * SECOND);
    let path = first_spindle(&cluster, 0);
    drain_first_spindle(&cluster, 0).unwrap();
    assert_eq!(disk(&cluster, &path).used_bytes, 0);
    cluster.read_back(&volume, 1);
}

#[test]
fn a_node_whose_last_spindle_is_draining_counts_as_no_room() {
    let (cluster, volume) = cluster_with_spindles(5, 1, 256);
    let (free_bytes, path) = (|| cluster.status().free_bytes["3"], first_spindle(&cluster, 0));
    let with_five = free_bytes();
    assert!(cluster.drain(0));
    cluster.world.run_for(60 * SECOND);
    let with_four = free_bytes();
    cluster.ask(&ResumeNode { name: "n0".into() }).unwrap();

    drain_first_spindle(&cluster, 0).unwrap();
    cluster.world.run_for(60 * SECOND);
    assert!(free_bytes().abs_diff(with_four) < MIB, "{} are offered, not {with_four}", free_bytes());
    assert_eq!(drain_first_spindle(&cluster, 1).unwrap_err().code, ErrorCode::TooFewFailureDomains);
    assert!(!cluster.drain(1));
    cluster.attach(&volume, 0).write(0..256);

    cluster.command_disk(0, &path, DiskAction::Resume).unwrap();
    cluster.wait_until("the room to be back", || free_bytes() > with_four.midpoint(with_five));
    cluster.read_back(&volume, 1);
}

#[test]
fn a_node_whose_last_spindle_is_draining_counts_as_no_room_if_it_is_off_during_a_failover() {
    let (cluster, _) = cluster_with_spindles(5, 1, 256);
    drain_first_spindle(&cluster, 0).unwrap();
    cluster.ask(&MaintainNode { name: "n0".into(), period: 600 * SECOND }).unwrap();
    cluster.process(Node(0)).crash();
    cluster.restart(Controller(0));
    cluster.world.run_for(30 * SECOND);
    assert!(!cluster.drain(1), "too few failure domains would be left");
}

#[test]
fn a_drain_that_has_not_reached_its_node_counts_at_once_and_begins_when_the_node_is_back() {
    for (nodes, is_there_room_for_another) in [(5, false), (6, true)] {
        let cluster =
            Cluster::new(1, Shape { spindles: 1, rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) });
        cluster.attach(&replicated(&cluster, 3, BLOCKS), 0).write(0..256);
        let path = first_spindle(&cluster, 0);
        cluster.process(Node(0)).crash();
        assert!(
            cluster
                .command_disk(0, &path, DiskAction::Drain)
                .unwrap_err()
                .message
                .contains("once it answers")
        );
        assert_eq!(cluster.drain(1), is_there_room_for_another);
        cluster.restart(Controller(0));
        cluster.heal();
        let is_empty = |disk: &DiskReport| disk.state == DiskState::Draining && disk.used_bytes == 0;
        cluster.wait_until("the drain", || cluster.disks_of(0).iter().any(is_empty));
    }
}

#[test]
fn the_drain_of_a_disk_that_is_astray_is_checked_like_any_other() {
    for (nodes, path, fits) in
        [(4, None, false), (5, None, true), (5, Some(FLASH), false), (6, Some(FLASH), true)]
    {
        let (cluster, _) = cluster_with_spindles(nodes, 1, 256);
        let path = path.map_or_else(|| first_spindle(&cluster, 0), String::from);
        cluster.cover_disk(0, &path);
        cluster.world.run_for(30 * SECOND);
        assert_eq!(cluster.command_disk(0, &path, DiskAction::Drain).is_ok(), fits, "{path}, {nodes} nodes");
    }
}

#[test]
fn deleted_disks_get_no_new_data_and_lose_what_they_hold_to_others() {
    for part in ["slow", "flash", ""] {
        let cluster = Cluster::new(1, Shape::roomy(7));
        let volume = replicated(&cluster, 2, BLOCKS);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..256);
        let [one, other] = cluster.first_extent_nodes()[..] else { unreachable!() };
        for (path, _) in cluster.disks[one].all().iter().filter(|(path, _)| path.starts_with(part)) {
            cluster.cover_disk(one, path);
        }
        cluster.world.run_for(30 * SECOND);
        let on_it =
            || cluster.extents().iter().filter(|it| it.nodes.contains(&Node(one).to_string())).count();
        let before = on_it();
        guest.write(256..BLOCKS);
        assert!(on_it() <= if part == "flash" { before } else { 0 }, "{part}");

        cluster.restart(Node(one));
        cluster.process(Node(other)).crash();
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn no_write_is_acknowledged_on_a_disk_that_has_just_been_hidden() {
    for part in ["slow", "flash", ""] {
        let cluster = Cluster::new(1, Shape::roomy(7));
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        let [one, other] = cluster.first_extent_nodes()[..] else { unreachable!() };
        for (path, _) in cluster.disks[one].all().iter().filter(|(path, _)| path.starts_with(part)) {
            cluster.cover_disk(one, path);
        }
        guest.write(0..1);
        let homes = cluster.extents().pop().unwrap().nodes;
        assert!(!homes.contains(&Node(one).to_string()), "the write has a copy on a hidden disk: {part}");

        cluster.restart(Node(one));
        cluster.process(Node(other)).crash();
        guest.verify(0..1);
    }
}

#[test]
fn writes_go_on_while_the_paths_of_spindles_are_away_or_wait_if_too_few_are_left() {
    for (nodes, spindles, blocks) in [(3, 2, 3 * BLOCKS), (2, 1, 256), (3, 1, 256), (5, 1, 256)] {
        let (cluster, volume) = cluster_with_spindles(5, spindles, blocks);
        let (guest, path) = (cluster.attach(&volume, 0), first_spindle(&cluster, 0));
        // The idle volume's checkpoint is due now. It would wait too, and use up the time for which writes do.
        cluster.world.run_for(5 * SECOND);
        let hidden = Vec::from_iter((0..nodes).map(|node| cluster.disks[node].cover(&path)));
        cluster.world.run_for(120 * SECOND);
        let (mut write, goes_on) = (Box::pin(guest.begin_write(0..1)), spindles > 1 || nodes <= 2);
        let wait = if goes_on { SECOND } else { 30 * SECOND };
        assert_eq!(cluster.world.try_block_on(wait, &mut write), goes_on.then_some(Outcome::Done));
        (0..).zip(hidden).for_each(|(node, drive)| cluster.disks[node].uncover(&path, drive));
        if !goes_on {
            assert_eq!(cluster.world.try_block_on(30 * SECOND, write), Some(Outcome::Done));
        }
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn a_first_write_waits_for_the_paths_of_spindles_although_a_checkpoint_has_waited_before_it() {
    for nodes in [3, 5] {
        let (cluster, volume) = cluster_with_spindles(5, 1, 256);
        let (guest, path) = (cluster.attach(&volume, 0), first_spindle(&cluster, 0));
        let hidden = Vec::from_iter((0..nodes).map(|node| cluster.disks[node].cover(&path)));
        cluster.world.run_for(120 * SECOND);
        let mut write = Box::pin(guest.begin_write(0..1));
        let answer = cluster.world.try_block_on(30 * SECOND, &mut write);
        assert_ne!(answer, Some(Outcome::NoSpace), "the first write was refused");
        assert_eq!(answer, None);
        (0..).zip(hidden).for_each(|(node, drive)| cluster.disks[node].uncover(&path, drive));
        assert_eq!(cluster.world.try_block_on(30 * SECOND, write), Some(Outcome::Done));
        cluster.read_back(&volume, 1);
    }
}

#[test]
fn an_overwrite_waits_for_as_long_as_the_paths_of_most_spindles_are_away() {
    let (cluster, volume) = cluster_with_spindles(5, 1, 256);
    let (client, path) = (crate::plain_client(&cluster, 0, &volume.name), first_spindle(&cluster, 0));
    let _hidden = Vec::from_iter((0..3).map(|node| cluster.disks[node].cover(&path)));
    cluster.world.run_for(8 * SECOND);
    let answer = cluster.world.try_block_on(100 * SECOND, client.write(0, weir_sim::noise(1 << 20)));
    assert!(answer.is_none_or(|it| it.is_ok()), "the overwrite was refused");
}

#[test]
fn a_disk_that_was_added_or_is_plugged_in_late_is_found_after_a_restart() {
    let (cluster, volume) = filled(1);
    cluster.add_disk(0, "slow/added", 200 * MIB).unwrap();
    cluster.attach(&volume, 0).fill(BLOCKS);
    cluster.world.run_for(60 * SECOND);
    assert!(disk(&cluster, "slow/added").used_bytes > 0);
    cluster.restart(Node(0));
    cluster.settle();
    assert_eq!(
        (first_node(&cluster).capacity_bytes, cluster.status().counters.pieces_rebuilt),
        (248 * MIB, 0)
    );

    let late = cluster.disks[0].get(SPINDLE).unwrap();
    late.unplug();
    cluster.restart(Node(0));
    cluster.wait_until("the disk to be missed", || disk(&cluster, SPINDLE).state == DiskState::Missing);
    late.revive();
    cluster.wait_until("the disk to be found", || disk(&cluster, SPINDLE).state == DiskState::Active);
    verify_without_two_others(&cluster, &volume);
}

#[test]
fn a_disk_that_hangs_is_given_up_and_holds_up_no_client() {
    // With little flash and these seeds, the cleaner moves a block while its read is stuck.
    let with_little_flash = [12, 14, 25, 29].map(|seed| (seed, MIB));
    for (seed, flash_bytes) in (0..6).map(|seed| (seed, 4 * MIB)).chain(with_little_flash) {
        let (cluster, volume) = filled_with_flash(seed, flash_bytes);
        let guest = cluster.attach(&volume, 0);
        cluster.disks[0].get(SPINDLE).unwrap().hang();
        let longest = longest_wait(&cluster, &guest, 0..BLOCKS, 50 * SECOND);
        assert!(longest < SECOND, "seed {seed}: {longest:?}");
        assert!(disk(&cluster, SPINDLE).state.is_lost());
        verify_without_two_others(&cluster, &volume);
    }
}

#[test]
fn a_disk_that_has_corrupted_pieces_is_remembered_after_they_are_repaired() {
    let (cluster, _) = filled(1);
    (0..20).for_each(|_| cluster.disks[0].get(SPINDLE).unwrap().flip_random_bit());
    cluster.settle_and_scrub();
    cluster.world.run_for(11 * SECOND);
    let errors = disk(&cluster, SPINDLE).errors;
    assert!(errors.checksum > 0);
    cluster.black_out();
    cluster.heal();
    cluster.settle();
    assert!(disk(&cluster, SPINDLE).errors.checksum >= errors.checksum);
}

/// Fails spindles of the first node until it has noticed, and then makes them work again.
fn fail_for_a_while(cluster: &Cluster, volume: &Rc<Volume>, paths: &[&str]) {
    let drives: Vec<_> = paths.iter().map(|path| cluster.disks[0].get(path).unwrap()).collect();
    drives.iter().for_each(Drive::fail);
    longest_wait(cluster, &cluster.attach(volume, 0), 0..BLOCKS, 5 * SECOND);
    cluster.wait_until("the failures", || paths.iter().all(|path| disk(cluster, path).state.is_lost()));
    drives.iter().for_each(Drive::revive);
}

#[test]
fn a_disk_that_is_replaced_between_two_heartbeats_holds_up_no_other_drain() {
    let cluster = Cluster::new(1, Shape { spindles: 3, ..Shape::roomy(5) });
    let size_bytes = disk(&cluster, SPINDLE).size_bytes;
    for _ in 0..4 {
        cluster.command_disk(0, SPINDLE, DiskAction::Drain).unwrap();
        cluster.command_disk(0, SPINDLE, DiskAction::Remove).unwrap();
        cluster.add_disk(0, SPINDLE, size_bytes).unwrap();
        assert_eq!(cluster.command_disk(1, SPINDLE, DiskAction::Drain), Ok(()));
        cluster.command_disk(1, SPINDLE, DiskAction::Resume).unwrap();
        cluster.world.run_for(3 * SECOND);
    }
}

fn addition(tier: Tier) -> DiskAction {
    DiskAction::Add { tier, file_bytes: None, overwrite: false }
}

/// The first has the node read its disks again, and the second command arrives meanwhile.
#[test]
fn two_recovered_spindles_that_are_added_one_right_after_the_other_both_come_back() {
    for seed in 0..4 {
        let (cluster, volume) = filled(seed);
        let paths = ["slow/spindle-0", SPINDLE];
        fail_for_a_while(&cluster, &volume, &paths);
        for path in paths {
            let _perhaps_refused = cluster.command_disk(0, path, addition(Tier::Slow));
        }
        cluster.world.run_for(2 * SECOND);
        for path in paths {
            assert_eq!(disk(&cluster, path).state, DiskState::Active, "seed {seed}");
        }
        verify_without_two_others(&cluster, &volume);
    }
}

#[test]
fn a_recovered_spindle_comes_back_although_a_command_to_add_it_was_refused() {
    let (cluster, volume) = filled(1);
    fail_for_a_while(&cluster, &volume, &[SPINDLE]);
    assert!(
        cluster.command_disk(0, SPINDLE, addition(Tier::Flash)).unwrap_err().message.contains("other tier")
    );
    cluster.world.run_for(10 * SECOND);
    assert_eq!(disk(&cluster, SPINDLE).state, DiskState::Active);
    verify_without_two_others(&cluster, &volume);
}
