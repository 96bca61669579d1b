//! Damage beyond the policy costs only the blocks that are really gone.

use weir_commands::admin::{DismissObjection, ForgetNode};
use weir_commands::names::UndeleteVolume;
use weir_commands::snapshots::CloneSnapshot;
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_core::compat::Gate;
use weir_rpc::Link;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Ledger, Shape};
use weir_wire::node::InjectLatency;
use weir_wire::types::NodeState;
use weir_wire::{ErrorCode, WarningCode};
use weir_world::Drive;

use crate::snapshots::squeezed_extents::squeeze_blocks;
use crate::{SECOND, copies, give_up};

pub const BLOCKS: u64 = 48;
pub const NONE: [u64; 0] = [];

pub fn shape(checks_jobs: bool) -> Shape {
    Shape { checks_jobs, encode_after: 3 * SECOND, ..Shape::roomy(10) }
}

pub fn cell(checks_jobs: bool) -> Cluster {
    Cluster::new(1, shape(checks_jobs))
}

/// Runs the test with each policy, both with credentials and without.
pub fn with_each_policy(test: impl Fn(&Cluster, Policy)) {
    let striped = |copies| Policy::with_usual_stripe(copies).unwrap();
    for policy in [copies(2), copies(3), striped(2), striped(3)] {
        for checks_jobs in [false, true] {
            println!("{policy}, {checks_jobs}");
            test(&cell(checks_jobs), policy);
        }
    }
}

/// All of its blocks are in the cell's first extent, and nobody has it open.
pub fn settled(cluster: &Cluster, policy: Policy) -> Ledger<'_> {
    cluster.create_volume("disk", BLOCKS as u32, policy, false);
    let mut disk = Ledger::new(cluster, "disk", BLOCKS);
    disk.write(0..BLOCKS);
    cluster.close_volumes();
    cluster.world.run_for(30 * SECOND);
    disk
}

/// Rots block 0 in the first piece, and stops as many of the extent's other nodes as the policy survives. Returns those.
fn damage(cluster: &Cluster, disk: &Ledger, policy: Policy) -> Vec<usize> {
    let nodes = cluster.first_extent_nodes();
    disk.rot(nodes[0], 0);
    let dead = nodes[1..policy.copies().into()].to_vec();
    dead.iter().for_each(|&node| cluster.process(Node(node)).crash());
    dead
}

pub fn until_whole(cluster: &Cluster) {
    cluster.world.run_for(3 * SECOND);
    cluster.wait_until("a repair", || cluster.status().degraded_bytes == 0);
}

/// Returns the room that nodes which are up spend on other pieces than those of the extents.
pub fn spare_bytes(cluster: &Cluster) -> u64 {
    let (extents, mut nodes) = (cluster.extents(), cluster.status().nodes);
    nodes.retain(|node| node.state == NodeState::Up);
    let needed: u64 = extents.iter().map(|extent| extent.piece_bytes * extent.nodes.len() as u64).sum();
    nodes.iter().map(|node| node.used_bytes).sum::<u64>().abs_diff(needed)
}

#[test]
fn all_but_a_lost_slot_is_repaired_and_survives_the_next_loss() {
    with_each_policy(|cluster, policy| {
        let mut disk = settled(cluster, policy);
        damage(cluster, &disk, policy);
        until_whole(cluster);
        let lost = disk.lost();
        // A stripe also loses what the dead nodes had in the same row.
        assert_eq!((lost[0], lost.len()), (0, policy.stripe().map_or(1, |stripe| stripe.parity() + 1)));

        let sound_piece = policy.stripe().map_or(0, |stripe| stripe.data() - 1);
        cluster.process(Node(cluster.first_extent_nodes()[sound_piece])).crash();
        until_whole(cluster);
        assert_eq!(disk.unreadable(), lost);
        cluster.scrub();
        assert_eq!(cluster.status().scrub.damaged_pieces, 0);

        disk.trim(0..1);
        lost[1..].iter().for_each(|&block| disk.write(block..block + 1));
        assert_eq!(disk.lost(), NONE);
    });
}

#[test]
fn a_lost_slot_comes_back_with_a_lost_node_even_after_a_failover() {
    with_each_policy(|cluster, policy| {
        let disk = settled(cluster, policy);
        let dead = damage(cluster, &disk, policy);
        until_whole(cluster);
        assert_ne!(disk.unreadable(), NONE);
        cluster.restart(Controller(0));
        cluster.world.run_for(30 * SECOND);
        cluster.ensure_running(Node(dead[0]));
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
        cluster.wait_until("the former pieces to go", || spare_bytes(cluster) == 0);
        cluster.process(Node(dead[0])).crash();
        assert_eq!(disk.unreadable(), NONE);
    });
}

#[test]
fn a_lost_slot_comes_back_although_a_node_with_the_rest_of_its_extent_lacks_its_flash() {
    with_each_policy(|cluster, policy| {
        let disk = settled(cluster, policy);
        let dead = damage(cluster, &disk, policy);
        until_whole(cluster);
        assert_ne!(disk.unreadable(), NONE);
        cluster.world.run_for(30 * SECOND);
        let holder = cluster.first_extent_nodes()[0];
        cluster.process(Node(holder)).crash();
        cluster.drives_of(holder, "flash").iter().for_each(Drive::unplug);
        cluster.ensure_running(Node(holder));
        cluster.world.run_for(10 * SECOND);
        cluster.ensure_running(Node(dead[0]));
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    });
}

#[test]
fn a_lost_slot_comes_back_although_the_cell_has_got_credentials_meanwhile() {
    for policy in [copies(2), Policy::with_usual_stripe(2).unwrap()] {
        let cluster = cell(false);
        let disk = settled(&cluster, policy);
        let dead = damage(&cluster, &disk, policy);
        until_whole(&cluster);
        let lost = disk.lost();
        assert_ne!(lost, NONE);
        cluster.begin_checking_jobs();
        cluster.world.run_for(60 * SECOND);
        assert_eq!(disk.unreadable(), lost);
        cluster.ensure_running(Node(dead[0]));
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
        cluster.wait_until("all to be signed", || !cluster.status().warns(WarningCode::UnsignedData));
        assert_eq!(disk.unreadable(), NONE);
    }
}

#[test]
fn no_quorum_of_silent_recorders_is_dismissed_and_lost_slots_outlast_the_wait() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
    let disk = settled(&cluster, copies(3));
    let dead = damage(&cluster, &disk, copies(3));
    cluster.world.run_for(1300 * SECOND);
    assert_eq!(disk.lost(), [0]);
    // The one node with the slot returns in a blackout, after which all that have the rest of the extent are away.
    let away = cluster.first_extent_nodes();
    cluster.black_out();
    cluster.heal_but_for(&[&away[..], &dead[1..]].concat());
    cluster.world.run_for(30 * SECOND);
    dismiss_as_advised(&cluster, away[0]);
    // Two of the three recorders could be running, and extending a lease that the third cannot recall.
    for name in away[1..].iter().map(|&node| Node(node).to_string()) {
        let advice = refusal_to_forget(&cluster, &name);
        assert!(!advice.contains("dismiss"), "{advice}");
        let answer = cluster.ask(&DismissObjection { gate: Gate::ALWAYS, name });
        assert_eq!(answer.map_err(|refusal| refusal.code), Err(ErrorCode::NodeDown));
    }
    cluster.world.run_for(30 * SECOND);
    assert!(cluster.status().warns(WarningCode::StoreUnvalidated));
    cluster.heal();
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
}

#[test]
fn a_store_that_waits_for_nodes_with_last_copies_is_validated_without_giving_those_up() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
    let disk = settled(&cluster, copies(2));
    let away = cluster.first_extent_nodes();
    disk.rot(away[0], 0);
    cluster.black_out();
    cluster.heal_but_for(&away);
    cluster.world.run_for(30 * SECOND);
    away.iter().for_each(|&node| dismiss_as_advised(&cluster, node));
    cluster
        .wait_until("the store to be validated", || !cluster.status().warns(WarningCode::StoreUnvalidated));
    cluster.heal();
    cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
}

fn refusal_to_forget(cluster: &Cluster, name: &str) -> String {
    let forget = ForgetNode { name: name.into(), even_with_last_copies: Default::default() };
    cluster.ask(&forget).unwrap_err().to_string()
}

fn dismiss_as_advised(cluster: &Cluster, node: usize) {
    assert!(cluster.status().warns(WarningCode::StoreUnvalidated));
    let name = Node(node).to_string();
    let advice = refusal_to_forget(cluster, &name);
    assert!(advice.contains(&format!("`weir metadata dismiss {name}`")), "{advice}");
    assert_eq!(cluster.ask(&DismissObjection { gate: Gate::ALWAYS, name }), Ok(true));
}

#[test]
fn no_slot_is_given_up_while_a_node_that_may_have_it_is_only_away() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(6) });
    let disk = settled(&cluster, copies(2));
    let (nodes, away) = (cluster.first_extent_nodes(), damage(&cluster, &disk, copies(2)));
    let client = disk.connect();
    let mut read = Box::pin(client.read(0, 4096));
    assert!(cluster.world.try_block_on(100 * SECOND, &mut read).is_none());
    assert_eq!(cluster.first_extent_nodes(), nodes);
    cluster.ensure_running(Node(away[0]));
    assert_eq!(cluster.wait("a read", read).unwrap(), disk.contents(0));
}

#[test]
fn a_slot_is_given_up_only_once_a_disk_that_may_have_it_has_been_away_for_long() {
    for returns in [true, false] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 100 * SECOND, ..Shape::roomy(6) });
        let (disk, nodes) = (settled(&cluster, copies(2)), cluster.first_extent_nodes());
        disk.rot(nodes[0], 0);
        cluster.process(Node(nodes[1])).crash();
        cluster.drives_of(nodes[1], "slow").iter().for_each(|drive| drive.unplug());
        cluster.ensure_running(Node(nodes[1]));
        let client = disk.connect();
        let mut read = Box::pin(client.read(0, 4096));
        assert!(cluster.world.try_block_on(90 * SECOND, &mut read).is_none());
        assert!(!cluster.status().warns(WarningCode::BlocksLost));
        if returns {
            cluster.heal_disks(nodes[1]);
        }
        assert_eq!(cluster.wait("a read", read).ok(), returns.then(|| disk.contents(0).into()));
        until_whole(&cluster);
    }
}

#[test]
fn a_late_disk_is_waited_for_although_another_of_its_node_has_long_been_dead() {
    let cluster = Cluster::new(1, Shape { spindles: 3, rebuild_after: 100 * SECOND, ..Shape::roomy(6) });
    let (disk, nodes) = (settled(&cluster, copies(2)), cluster.first_extent_nodes());
    let (others, late): (Vec<_>, Vec<_>) =
        cluster.drives_of(nodes[1], "slow").into_iter().partition(|it| it.find(&disk.contents(0)).is_empty());
    let restart_without = |drive: &Drive| {
        cluster.process(Node(nodes[1])).crash();
        drive.unplug();
        cluster.ensure_running(Node(nodes[1]));
    };
    restart_without(&others[0]);
    cluster.world.run_for(150 * SECOND);

    disk.rot(nodes[0], 0);
    restart_without(&late[0]);
    let client = disk.connect();
    let mut read = Box::pin(client.read(0, 4096));
    assert!(cluster.world.try_block_on(90 * SECOND, &mut read).is_none());
    late[0].revive();
    assert_eq!(cluster.wait("a read", read).unwrap(), disk.contents(0));
}

#[test]
fn a_slot_that_has_rotted_in_every_copy_keeps_no_old_piece() {
    let cluster = cell(true);
    let disk = settled(&cluster, copies(3));
    cluster.first_extent_nodes().into_iter().for_each(|node| disk.rot(node, 7));
    cluster.scrub();
    until_whole(&cluster);
    assert_eq!(disk.unreadable(), [7]);
    cluster.wait_until("the old pieces to go", || spare_bytes(&cluster) == 0);
}

fn may_forget(cluster: &Cluster, node: usize) -> bool {
    cluster
        .ask(&ForgetNode { name: Node(node).to_string(), even_with_last_copies: Default::default() })
        .is_ok()
}

pub fn warns_of_loss(cluster: &Cluster) -> bool {
    let codes = [WarningCode::BlocksLost, WarningCode::BlocksMayBeLost, WarningCode::TooFewPieces];
    cluster.status().warnings.iter().any(|warning| codes.contains(&warning.code))
}

#[test]
fn status_names_the_lost_blocks_of_a_volume_and_a_snapshot_that_nobody_has_open() {
    let cluster = cell(false);
    let volume = cluster.create_volume("disk", BLOCKS as u32, copies(2), false);
    let mut disk = Ledger::new(&cluster, "disk", BLOCKS);
    disk.write(0..BLOCKS);
    let (snapshot, old) = (cluster.snapshot(&volume, "old"), disk.copied_as("disk@old"));
    cluster.close_volumes();
    let dead = damage(&cluster, &disk, copies(2))[0];
    for _ in 0..2 {
        cluster
            .wait_until("both to be named", || disk.named_by_status() == [0] && old.named_by_status() == [0]);
        cluster.close_volumes();
        cluster.restart(Controller(0));
    }

    disk.write(0..1);
    assert_eq!((disk.lost(), old.lost()), (vec![], vec![0]));
    assert!(!may_forget(&cluster, dead), "the snapshot still needs the node");
    cluster.delete_snapshot(&snapshot);
    cluster.wait_until("the loss to cost nothing", || !warns_of_loss(&cluster) && spare_bytes(&cluster) == 0);
    assert!(may_forget(&cluster, dead));
}

#[test]
fn a_lost_slot_that_is_garbage_costs_nothing_and_does_not_stop_its_extent_from_being_cleaned() {
    for checks_jobs in [false, true] {
        let cluster = cell(checks_jobs);
        let (mut disk, extent) = (settled(&cluster, copies(3)), cluster.first_extent().id);
        let before = disk.clone();
        disk.write(0..1);
        cluster.close_volumes();
        damage(&cluster, &before, copies(3));
        until_whole(&cluster);
        cluster.wait_until("the loss to cost nothing", || {
            !warns_of_loss(&cluster) && spare_bytes(&cluster) == 0
        });
        cluster.close_volumes();
        disk.trim(2..BLOCKS);
        cluster.wait_until("the extent to be cleaned", || cluster.first_extent().id != extent);
        assert_eq!(disk.lost(), NONE);
    }
}

#[test]
#[should_panic(expected = "a live block is lost")]
fn a_rotten_slot_of_garbage_in_a_stripe_does_not_make_one_dead_node_cost_a_block() {
    let (cluster, policy) = (cell(false), Policy::with_usual_stripe(2).unwrap());
    let mut disk = settled(&cluster, policy);
    let before = disk.clone();
    disk.write(0..1);
    cluster.close_volumes();
    damage(&cluster, &before, policy);
    until_whole(&cluster);
    assert_eq!(disk.unreadable(), NONE, "a live block is lost");
}

#[test]
fn a_lost_block_keeps_its_extent_from_being_cleaned_only_while_it_may_come_back() {
    for returns in [true, false] {
        let cluster = cell(false);
        let (mut disk, extent) = (settled(&cluster, copies(2)), cluster.first_extent().id);
        let dead = damage(&cluster, &disk, copies(2))[0];
        disk.trim(2..BLOCKS);
        cluster.world.run_for(60 * SECOND);
        assert_eq!((disk.lost(), cluster.first_extent().id), (vec![0], extent));
        if returns {
            cluster.ensure_running(Node(dead))
        } else {
            give_up(&cluster, dead)
        }
        cluster.wait_until("the extent to be cleaned", || cluster.first_extent().id != extent);
        cluster.restart(Gateway(0));
        cluster.restart(Controller(0));
        cluster.world.run_for(SECOND);
        assert_eq!(disk.lost(), if returns { vec![] } else { vec![0] });
    }
}

#[test]
fn a_write_to_a_part_of_a_lost_block_is_read_back_and_the_rest_stays_lost() {
    let cluster = cell(false);
    let disk = settled(&cluster, copies(2));
    damage(&cluster, &disk, copies(2));
    until_whole(&cluster);
    let write = |at| cluster.wait("a write", disk.connect().write(at, vec![7; 2048].into())).unwrap();
    let read = |at, bytes| cluster.wait("a read", disk.connect().read(at, bytes)).ok();
    write(0);
    cluster.world.run_for(100 * SECOND);
    cluster.close_volumes();
    assert_eq!((read(0, 2048), read(2048, 1)), (Some(vec![7; 2048].into()), None));
    write(2048);
    assert_eq!(read(0, 4096), Some(vec![7; 4096].into()));
    cluster.wait_until("the warning to end", || !warns_of_loss(&cluster));
}

#[test]
fn a_lost_slot_comes_back_after_its_extent_has_been_encoded_and_squeezed() {
    for checks_jobs in [false, true] {
        let cluster =
            Cluster::before_upgrade(1, Shape { checks_jobs, encode_after: 40 * SECOND, ..Shape::roomy(10) });
        let policy = Policy::with_usual_stripe(2).unwrap();
        let volume = cluster.create_volume("disk", BLOCKS as u32, policy, false);
        let mut disk = Ledger::new(&cluster, "disk", BLOCKS);
        disk.write(1..BLOCKS);
        disk.write(0..1);
        let first = cluster.snapshot(&volume, "first");
        disk.trim(1..BLOCKS - 4);
        cluster.snapshot(&volume, "second");
        cluster.close_volumes();
        let dead = damage(&cluster, &disk, policy)[0];
        cluster.wait_until("a stripe", || cluster.first_extent_nodes().len() == 5);
        let bytes = cluster.first_extent().piece_bytes;
        cluster.delete_snapshot(&first);
        squeeze_blocks(&cluster, "disk@second", true, BLOCKS as u32, |slot| slot >= BLOCKS as u32 - 5);
        cluster.wait_until("a squeeze", || cluster.first_extent().piece_bytes < bytes);
        assert_eq!(disk.lost(), [0]);
        cluster.ensure_running(Node(dead));
        cluster.wait_until("the block to return", || disk.unreadable().is_empty());
    }
}

#[test]
fn a_clone_is_flattened_with_a_block_that_is_lost_for_good_and_the_block_counts_as_changed() {
    let cluster = cell(false);
    let volume = cluster.create_volume("disk", BLOCKS as u32, copies(2), false);
    let mut disk = Ledger::new(&cluster, "disk", BLOCKS);
    disk.write(0..BLOCKS);
    let snapshot = cluster.snapshot(&volume, "old");
    let (names, seen) = (vec!["clone".into()], Default::default());
    cluster
        .ask(&CloneSnapshot {
            request: 1,
            snapshot: "disk@old".into(),
            names,
            shared: false,
            tenant: None,
            seen,
            are_idle: Default::default(),
        })
        .unwrap();
    let mut flat = disk.copied_as("clone");
    let clone = flat.handle(copies(2));
    cluster.first_extent_nodes().into_iter().for_each(|node| disk.rot(node, 7));
    cluster.flatten(&clone);
    cluster.delete_snapshot(&snapshot);
    cluster.delete_volume(&volume);
    assert_eq!(flat.lost(), [7]);

    cluster.snapshot(&clone, "one");
    flat.write(20..21);
    cluster.snapshot(&clone, "two");
    assert_eq!(flat.copied_as("clone@two").lost(), [7]);
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let changed =
        cluster.wait("changes", weir_nbd::Client::changed_ranges(&host, &address, "clone@two", "one"));
    assert_eq!(changed.unwrap(), [7 * 4096..8 * 4096, 20 * 4096..21 * 4096]);
}

/// A salvage reads the slot from only one copy, so each node forges in turn. Which copy is read is a matter of chance.
#[test]
fn a_mark_that_one_node_has_forged_loses_no_block() {
    let runs =
        [1, 2, 3, 4].map(|seed| [0, 1, 2].map(|forger| check_forged_mark_loses_no_block(seed, forger)));
    assert!(runs.iter().all(|seed| seed.iter().any(Option::is_some)), "no forgery has been read: {runs:?}");
    assert!(runs.as_flattened().contains(&Some(Finder::Checker)), "{runs:?}");
}

#[derive(Debug, PartialEq)]
enum Finder {
    /// It has compared its sources, and refused the job.
    Worker,
    Checker,
}

/// Returns who has noticed the forgery.
fn check_forged_mark_loses_no_block(seed: u64, forger: usize) -> Option<Finder> {
    let cluster = Cluster::new(seed, shape(true));
    let disk = settled(&cluster, copies(3));
    let nodes = cluster.first_extent_nodes();
    let mark = [&[0; 4096][..], &weir_core::slot::LOST].concat();
    for drive in cluster.drives_of(nodes[forger], "slow") {
        for at in drive.find(&disk.contents(0)[..30]) {
            // The checksum on a disk is masked, and the mask stays.
            let old = drive.read(at, mark.len() + 4);
            let (body, sum) = old.split_last_chunk().unwrap();
            let sum = u32::from_le_bytes(*sum) ^ weir_core::checksum(body) ^ weir_core::checksum(&mark);
            drive.overwrite(at, &[&mark[..], &sum.to_le_bytes()].concat());
        }
    }
    // Other damage in every copy makes the repair a salvage.
    nodes.iter().for_each(|&node| disk.rot(node, 7));
    cluster.scrub();
    let mut finder = None;
    // A gateway may settle the disagreement within a second.
    for _ in 0..1000 {
        cluster.world.run_for(SECOND / 10);
        let status = cluster.status();
        if status.warns(WarningCode::JobFailedCheck) {
            finder = Some(Finder::Checker);
        } else if status.no_bound_reason.is_some_and(|why| why.contains("do not agree")) {
            finder.get_or_insert(Finder::Worker);
        }
    }
    assert_eq!(disk.unreadable(), [7]);
    finder
}

#[test]
fn a_stripe_with_too_few_pieces_holds_up_no_drain_no_maintenance_and_no_flush() {
    let cluster = cell(false);
    let mut disk = settled(&cluster, Policy::with_usual_stripe(2).unwrap());
    // This takes the map and the checkpoint out of the stripe.
    disk.trim(47..48);
    cluster.close_volumes();
    let nodes = cluster.first_extent_nodes();
    nodes[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.world.run_for(10 * SECOND);
    nodes[..2].iter().for_each(|&node| give_up(&cluster, node));
    cluster.wait_until("status to name what is lost", || !disk.named_by_status().is_empty());
    let (lost, status) = (disk.named_by_status(), cluster.status());
    assert_eq!(status.unrepairable_bytes.get(), Some(&status.degraded_bytes));

    assert!(cluster.drain(nodes[2]));
    cluster.wait_until("the drain", || !cluster.first_extent_nodes().contains(&nodes[2]));
    let first_left = lost.len() as u64;
    let read = |block| cluster.wait("a read", disk.connect().read(block * 4096, 4096)).ok();
    assert_eq!((read(first_left - 1), read(first_left)), (None, Some(disk.contents(first_left).into())));

    let other = cluster.create_volume("other", 64, copies(2), false);
    let guest = cluster.attach(&other, 0);
    guest.write(0..48);
    guest.trim(1..48);
    cluster.snapshot(&other, "sparse");
    let id = cluster.volumes().iter().find(|it| it.info.name == "other").unwrap().info.id;
    let is_flushed = || cluster.extents().iter().any(|it| it.id.volume == id && it.id.number.is_cold());
    cluster.wait_until("a flush", is_flushed);
    let maintain =
        weir_commands::admin::MaintainNode { name: Node(nodes[3]).to_string(), period: 60 * SECOND };
    cluster.ask(&maintain).unwrap();
}

#[test]
fn a_stripe_with_a_lost_slot_is_narrowed_when_too_few_domains_are_left() {
    for checks_jobs in [false, true] {
        let cluster = Cluster::new(1, Shape { checks_jobs, encode_after: 3 * SECOND, ..Shape::roomy(7) });
        let policy = Policy::with_usual_stripe(3).unwrap();
        let disk = settled(&cluster, policy);
        let dead = damage(&cluster, &disk, policy);
        until_whole(&cluster);
        assert_eq!((cluster.first_extent_nodes().len(), disk.lost().len()), (3, 3));
        cluster.ensure_running(Node(dead[0]));
        cluster.wait_until("the blocks to return", || disk.unreadable().is_empty());
    }
}

/// There is a target for only one of the two absent pieces, so the salvage leaves a piece of its new layout unwritten.
fn check_comes_back_after_a_salvage_without_enough_nodes(cluster: &Cluster, disk: &Ledger, policy: Policy) {
    let (before, away) = (cluster.first_extent_nodes(), damage(cluster, disk, policy));
    // The stripe would be narrowed a moment later.
    for _ in (0..30_000).take_while(|_| cluster.first_extent_nodes() == before) {
        cluster.world.run_for(SECOND / 1000);
    }
    let after = cluster.first_extent_nodes();
    assert_eq!(after.iter().filter(|node| away.contains(node)).count(), 1, "{before:?} has become {after:?}");

    [before[0], before[3]].into_iter().for_each(|node| cluster.process(Node(node)).crash());
    away.iter().for_each(|&node| cluster.ensure_running(Node(node)));
    cluster.world.run_for(60 * SECOND);
    assert_eq!(disk.unreadable(), NONE);
    until_whole(cluster);
}

#[test]
fn a_stripe_that_was_salvaged_without_enough_nodes_comes_back_from_its_former_pieces() {
    for checks_jobs in [false, true] {
        let cluster = Cluster::new(1, Shape { checks_jobs, encode_after: 3 * SECOND, ..Shape::roomy(7) });
        let policy = Policy::with_usual_stripe(3).unwrap();
        check_comes_back_after_a_salvage_without_enough_nodes(&cluster, &settled(&cluster, policy), policy);
    }
}

#[test]
fn such_a_stripe_comes_back_although_it_was_squeezed_and_only_its_former_pieces_have_the_bitmap() {
    for checks_jobs in [false, true] {
        let cluster =
            Cluster::before_upgrade(1, Shape { checks_jobs, encode_after: 3 * SECOND, ..Shape::roomy(7) });
        let policy = Policy::with_usual_stripe(3).unwrap();
        let volume = cluster.create_volume("disk", BLOCKS as u32, policy, false);
        let mut disk = Ledger::new(&cluster, "disk", BLOCKS);
        disk.write(0..BLOCKS);
        let first = cluster.snapshot(&volume, "first");
        disk.trim(BLOCKS / 2..BLOCKS);
        cluster.snapshot(&volume, "second");
        cluster.close_volumes();
        cluster.wait_until("a stripe", || cluster.first_extent_nodes().len() == 6);
        cluster.delete_snapshot(&first);
        squeeze_blocks(&cluster, "disk@second", true, BLOCKS as u32, |slot| slot < BLOCKS as u32 / 2);
        cluster.close_volumes();
        cluster.world.run_for(30 * SECOND);
        check_comes_back_after_a_salvage_without_enough_nodes(&cluster, &disk, policy);
    }
}

#[test]
fn a_deleted_volume_that_is_kept_gets_its_lost_block_back() {
    let cluster = Cluster::new(1, Shape { keep_deleted: 3600 * SECOND, ..Shape::roomy(10) });
    let disk = settled(&cluster, copies(2));
    let volume = cluster.volumes()[0].info.id;
    cluster.delete_volume(&disk.handle(copies(2)));
    let dead = damage(&cluster, &disk, copies(2))[0];
    until_whole(&cluster);
    cluster.world.run_for(100 * SECOND);
    assert!(!may_forget(&cluster, dead));
    cluster.ensure_running(Node(dead));
    cluster.wait_until("the warning to end", || !warns_of_loss(&cluster));
    cluster.ask(&UndeleteVolume { request: 1, volume, name: "disk".into() }).unwrap();
    assert_eq!(disk.lost(), NONE);
}

/// A job is abandoned when the node that is to check it fails, and that node may have no other part in it.
#[test]
fn a_salvage_begins_again_after_the_node_that_was_to_check_it_has_been_away() {
    for (nth, seconds) in (0..4).flat_map(|nth| [2, 6, 10].map(|seconds| (nth, seconds))) {
        let shape = Shape { checks_jobs: true, rebuild_after: 20 * SECOND, ..Shape::roomy(6) };
        let cluster = Cluster::new(1, shape);
        let (disk, nodes) = (settled(&cluster, copies(2)), cluster.first_extent_nodes());
        let source = Link::new(&cluster.world.host(), &Node(nodes[0]).address());
        cluster.wait("a node to slow down", source.call(&InjectLatency { added_latency: SECOND })).unwrap();
        let has = |node: usize, state| {
            cluster.status().nodes.iter().any(|it| it.name == Node(node).to_string() && it.state == state)
        };
        let dead = damage(&cluster, &disk, copies(2))[0];
        cluster.wait_until("the node to be lost", || has(dead, NodeState::Lost));
        cluster.world.run_for(seconds * SECOND);

        let other = (0..6).filter(|node| !nodes.contains(node)).nth(nth).unwrap();
        cluster.process(Node(other)).crash();
        cluster.wait_until("another to be missed", || has(other, NodeState::Suspect));
        cluster.ensure_running(Node(other));
        until_whole(&cluster);
        assert_eq!(disk.lost(), [0]);
    }
}

/// Closes the volume, and rots these blocks on every node.
fn lose(cluster: &Cluster, disk: &Ledger, blocks: std::ops::Range<u64>) {
    cluster.world.run_for(10 * SECOND);
    cluster.close_volumes();
    cluster.world.run_for(30 * SECOND);
    blocks.for_each(|block| (0..cluster.shape.nodes()).for_each(|node| disk.rot(node, block)));
}

#[test]
fn lost_blocks_can_be_overwritten_by_sectors_although_their_fragments_have_used_up_the_budget() {
    overwrite_lost_blocks_by_sectors(cell(false), false);
}

#[test]
fn lost_blocks_can_be_overwritten_by_sectors_in_a_full_cell() {
    let shape = Shape { throttle: false, ..Shape::of_mebibytes(&[16; 4]) };
    overwrite_lost_blocks_by_sectors(Cluster::new(1, shape), true);
}

fn overwrite_lost_blocks_by_sectors(cluster: Cluster, is_full: bool) {
    let blocks = 100;
    cluster.create_volume("disk", blocks as u32, copies(2), false);
    let mut disk = Ledger::new(&cluster, "disk", blocks);
    disk.write(0..blocks);
    lose(&cluster, &disk, 0..blocks);
    // Reads would have the blocks given up, and the filler would take their room.
    if is_full {
        cluster.attach(&cluster.create_volume("filler", 20_000, copies(2), false), 0).fill(20_000);
        cluster.world.run_for(SECOND);
    } else {
        assert_eq!(disk.unreadable().len() as u64, blocks);
    }
    let client = disk.connect();
    for sector in (0..blocks).map(|block| block * 8 + 7).chain(0..blocks * 8) {
        let write = cluster.wait("a write", client.write(sector * 512, vec![7; 512].into()));
        assert!(write.is_ok(), "sector {sector}: {write:?}");
    }
    assert!(cluster.wait("a read", client.read(0, blocks as u32 * 4096)).unwrap().iter().all(|&it| it == 7));
}

#[test]
fn a_lost_block_within_which_the_volume_ends_is_mended_by_an_overwrite_or_a_trim() {
    for byte in [7, 0] {
        // In a cold extent the short block would share its slot with the map and the summary.
        let cluster = Cluster::new(1, Shape::roomy(10));
        let grow = |size_bytes| {
            cluster.ask(&GrowVolume { name: "disk".into(), size_bytes, seen: Default::default() }).unwrap();
            cluster.world.run_for(2 * SECOND);
        };
        cluster.create_volume("disk", 1, copies(2), false);
        grow(4096 + 1024);
        let mut disk = Ledger::new(&cluster, "disk", 1);
        disk.write(0..1);
        // The last block gets the first one's label, and so rots with it.
        let client = disk.connect();
        let labelled = cluster.wait("a read", client.read(0, 1024)).unwrap();
        cluster.wait("a write", client.write(4096, labelled)).unwrap();
        drop(client);
        lose(&cluster, &disk, 0..1);

        let client = disk.connect();
        assert!(cluster.wait("a read", client.read(4096, 1024)).is_err());
        match byte {
            0 => cluster.wait("a trim", client.trim(4096, 1024)).unwrap(),
            _ => cluster.wait("a write", client.write(4096, vec![byte; 1024].into())).unwrap(),
        };
        grow(8192);
        let read = cluster.wait("a read", disk.connect().read(4096, 4096)).unwrap();
        assert_eq!(read, [vec![byte; 1024], vec![0; 3072]].concat());
    }
}

#[test]
fn trims_during_a_flush_excuse_no_lost_block_that_may_come_back() {
    const MANY: u64 = 1000;
    let cluster =
        Cluster::new(1, Shape { encode_after: 3600 * SECOND, max_extent_slots: 1024, ..shape(false) });
    cluster.create_volume("disk", MANY as u32, copies(2), false);
    let mut disk = Ledger::new(&cluster, "disk", MANY);
    disk.write(0..MANY);
    cluster.close_volumes();
    let dead = damage(&cluster, &disk, copies(2))[0];
    until_whole(&cluster);
    assert_eq!(disk.lost(), [0]);
    // An eager new owner flushes before a survey has told it what to leave alone.
    cluster.world.adjust(|conditions| conditions.buggify_rate = 0.2);
    for first in [1, 21, 41] {
        cluster.close_volumes();
        (first..first + 20).for_each(|block| disk.trim(block..block + 1));
    }
    cluster.ensure_running(Node(dead));
    cluster.wait_until("the block to return", || disk.unreadable().is_empty());
}
