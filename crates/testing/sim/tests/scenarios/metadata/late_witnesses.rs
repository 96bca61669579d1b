//! All power fails, the metadata store comes back without its last moment, and the nodes that know better are late.
//! Requests may wait, but old data must not be served.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::admin::{DrainNode, ExtentReport, MaintainNode, ResumeNode};
use weir_commands::volumes::{ChangePolicy, CreateVolumes};
use weir_core::Policy;
use weir_metastore::store::Image;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::types::disk::DiskAction;
use weir_wire::types::{LEASE, LEASE_MARGIN};
use weir_wire::{Subject, WarningCode};
use weir_world::Drive;

use crate::{SECOND, cut_off, give_up, is_read_within, plain_client, replicated, write_by_giving_up};

const NODES: usize = 7;

fn cluster_with_a_volume(seed: u64) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(NODES) });
    let volume = cluster.create_volume("disk", 8, Policy::new(2, None).unwrap(), false);
    (cluster, volume)
}

/// No node gets an answer to a heartbeat from now on. That stands for the time between two heartbeats.
fn hold_up_heartbeats(cluster: &Cluster) {
    (0..NODES).for_each(|node| cluster.partition(Controller(0), Node(node)));
}

fn black_out_and_roll_back(cluster: &Cluster, old: Image) {
    cluster.black_out();
    cluster.stores[0].replace(old);
    cluster.world.heal();
}

fn power_on_all_but(cluster: &Cluster, away: &[usize]) {
    let machines = cluster.shape.machines().into_iter();
    let others = machines.filter(|&machine| away.iter().all(|&node| machine != Node(node)));
    others.for_each(|machine| cluster.ensure_running(machine));
    cluster.world.run_for(SECOND / 100);
}

fn holders_of_new_extents(cluster: &Cluster, known: &[ExtentReport]) -> Vec<usize> {
    let new = cluster.extents().into_iter().filter(|extent| known.iter().all(|old| old.id != extent.id));
    let mut holders: Vec<usize> =
        new.flat_map(|extent| extent.nodes).map(|name| name[1..].parse().unwrap()).collect();
    holders.sort_unstable();
    holders.dedup();
    holders
}

/// Overwrites the volume in a new extent that the store then forgets, and returns the nodes that have it. Those are
/// the only two that the controller reaches, so no other knows of it. The write waits until the others have been
/// forgotten, which the store loses too.
fn lose_the_last_extent(cluster: &Cluster, volume: &Rc<Volume>, just_before: impl FnOnce()) -> Vec<usize> {
    let guest = cluster.attach(volume, 0);
    guest.write(0..8);
    cluster.world.run_for(30 * SECOND);
    (2..NODES).for_each(|node| cut_off(cluster, Node(node)));
    let (old, known) = (cluster.stores[0].image(), cluster.extents());
    just_before();
    cluster.world.run_for(2 * SECOND);
    // They go together, since a cell that is down to two nodes gives no further extent.
    write_by_giving_up(cluster, &guest, || (2..NODES).for_each(|node| cluster.tell(crate::forgetting(node))));
    let holders = holders_of_new_extents(cluster, &known);
    assert_eq!(holders, [0, 1]);
    black_out_and_roll_back(cluster, old);
    holders
}

#[test]
fn nodes_that_take_over_five_minutes_to_boot_do_not_let_old_data_be_served() {
    for seed in 0..8 {
        let (cluster, volume) = cluster_with_a_volume(seed);
        let holders = lose_the_last_extent(&cluster, &volume, || ());
        power_on_all_but(&cluster, &holders);
        is_read_within(&cluster, &volume, 1, 400 * SECOND);
    }
}

/// One failure is within the policy's tolerance, and the other node is not waited for at all.
#[test]
fn one_wiped_node_and_one_that_is_slow_to_boot_do_not_let_old_data_be_served() {
    for seed in 0..8 {
        let (cluster, volume) = cluster_with_a_volume(seed);
        let holders = lose_the_last_extent(&cluster, &volume, || ());
        cluster.destroy(holders[0]);
        power_on_all_but(&cluster, &holders[1..2]);
        is_read_within(&cluster, &volume, 1, 15 * SECOND);
    }
}

#[test]
fn a_node_whose_maintenance_had_just_ended_is_waited_for() {
    for seed in 0..24 {
        let (cluster, volume) = cluster_with_a_volume(seed);
        let name = || Node(0).to_string();
        cluster.ask(&MaintainNode { name: name(), period: 3600 * SECOND }).unwrap();
        // Too few nodes hear of it, so it takes effect without being confirmed.
        let resume = || assert_eq!(cluster.try_ask(&ResumeNode { name: name() }), None);
        let holders = lose_the_last_extent(&cluster, &volume, resume);
        power_on_all_but(&cluster, &holders);
        is_read_within(&cluster, &volume, 1, 15 * SECOND);
    }
}

#[test]
fn a_node_that_is_wiped_as_soon_as_it_has_been_drained_is_not_waited_for() {
    for seed in 0..8 {
        let (cluster, volume) = cluster_with_a_volume(seed);
        cluster.attach(&volume, 0).write(0..8);
        let homes = holders_of_new_extents(&cluster, &[]);
        let empty = Vec::from_iter((0..NODES).filter(|node| !homes.contains(node)));
        cluster.ask(&DrainNode { name: Node(empty[0]).to_string() }).unwrap();
        cluster.black_out();
        empty[..2].iter().for_each(|&node| cluster.destroy(node));
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND), "seed {seed}");
    }
}

#[test]
fn forgetting_a_node_that_never_returns_ends_the_wait() {
    let (cluster, volume) = cluster_with_a_volume(1);
    cluster.attach(&volume, 0).write(0..8);
    let gone: Vec<_> =
        (0..NODES).filter(|node| !cluster.first_extent_nodes().contains(node)).take(4).collect();
    cluster.black_out();
    power_on_all_but(&cluster, &gone);
    for &node in &gone {
        assert!(!is_read_within(&cluster, &volume, 1, 400 * SECOND));
        assert!(cluster.status().warnings[0].message.contains("Forget those that are gone for good"));
        cluster.forget(node);
    }
    assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND));
}

#[test]
fn a_volume_is_read_after_a_failover_while_two_nodes_that_have_none_of_it_are_away() {
    let (cluster, volume) = cluster_with_a_volume(1);
    cluster.attach(&volume, 0).write(0..8);
    let away: Vec<_> =
        (0..NODES).filter(|node| !cluster.first_extent_nodes().contains(node)).take(2).collect();
    away.iter().for_each(|&node| cluster.process(Node(node)).lose_power());
    cluster.world.run_for(10 * SECOND);
    assert!(is_read_within(&cluster, &volume, 0, 15 * SECOND));
    cluster.restart(Controller(0));
    assert!(is_read_within(&cluster, &volume, 0, 60 * SECOND), "the volume waits");
}

#[test]
fn nodes_that_started_on_empty_disks_are_heard_once_their_own_return() {
    let (cluster, volume) = cluster_with_a_volume(1);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    cluster.black_out();
    let own: Vec<_> = homes.iter().map(|&node| cluster.image_of(node)).collect();
    homes.iter().for_each(|&node| cluster.destroy(node));
    cluster.heal();
    assert!(!is_read_within(&cluster, &volume, 1, 30 * SECOND));
    let warnings = cluster.status().warnings;
    assert!(warnings[0].message.contains("Only the former disks of"));
    assert!(!warnings.iter().any(|warning| warning.message.contains("`weir node resume")), "{warnings:?}");

    homes.iter().zip(&own).for_each(|(&node, image)| cluster.roll_back(node, image));
    cluster.heal();
    assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND));
}

/// The old store takes the volume to have 3 copies, and so does not wait for two nodes.
#[test]
fn nothing_is_written_with_fewer_copies_before_the_new_policy_is_saved() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(NODES) });
        let volume = replicated(&cluster, 3, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        hold_up_heartbeats(&cluster);
        let (old, known) = (cluster.stores[0].image(), cluster.extents());
        let policy = Policy::new(2, None).unwrap();
        let change = ChangePolicy { name: volume.name.clone(), policy, seen: Default::default() };
        assert_eq!(cluster.try_ask(&change), None);
        cluster.world.try_block_on(SECOND / 2, guest.begin_write(0..8));
        let holders = holders_of_new_extents(&cluster, &known);
        black_out_and_roll_back(&cluster, old);
        power_on_all_but(&cluster, &holders);
        is_read_within(&cluster, &volume, 1, 15 * SECOND);
    }
}

#[test]
fn nothing_is_written_to_a_new_volume_with_fewer_copies_than_any_other_before_it_is_saved() {
    let cluster = Cluster::new(1, Shape::roomy(NODES));
    cluster.attach(&replicated(&cluster, 3, 8), 0).write(0..8);
    cluster.world.run_for(30 * SECOND);
    hold_up_heartbeats(&cluster);
    let create = CreateVolumes {
        request: 1,
        names: vec!["new".into()],
        size_bytes: 1 << 20,
        policy: Policy::new(2, None).unwrap(),
        shared: false,
        tenant: None,
        cell: None,
        stays_uncompressed: Default::default(),
        flash: Default::default(),
        filled_by: Default::default(),
    };
    assert_eq!(cluster.try_ask(&create), None);
    let (host, address) = (cluster.world.host(), Gateway(0).nbd_address());
    let connected = cluster.world.try_block_on(SECOND, Client::connect(&host, &address, "new"));
    assert!(!matches!(connected, Some(Ok(_))));
}

#[test]
fn a_node_that_starts_without_its_journal_and_one_that_is_slow_to_boot_do_not_let_old_data_be_served() {
    let faults: [fn(&Drive); 3] = [Drive::unplug, Drive::fail, Drive::wipe];
    for (seed, fault) in (0..6).zip(faults.iter().cycle()) {
        let (cluster, volume) = cluster_with_a_volume(seed);
        let holders = lose_the_last_extent(&cluster, &volume, || ());
        cluster.drives_of(holders[0], "flash").iter().for_each(fault);
        power_on_all_but(&cluster, &holders[1..2]);
        is_read_within(&cluster, &volume, 1, 15 * SECOND);
    }
}

#[test]
fn nodes_that_started_without_their_journals_are_heard_once_those_return_or_are_given_up() {
    weir_sim::give_word_in_advance();
    for are_given_up in [false, true] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(NODES) });
        let volume = replicated(&cluster, 2, 8);
        cluster.attach(&volume, 0).write(0..8);
        let nodes: Vec<_> =
            (0..NODES).filter(|node| !cluster.first_extent_nodes().contains(node)).take(2).collect();
        cluster.black_out();
        nodes.iter().flat_map(|&node| cluster.drives_of(node, "flash")).for_each(|drive| drive.unplug());
        power_on_all_but(&cluster, &[]);
        assert!(!is_read_within(&cluster, &volume, 1, 30 * SECOND));
        cluster.restart(Controller(0));
        assert!(!is_read_within(&cluster, &volume, 1, 30 * SECOND));
        assert!(cluster.status().warnings[0].message.contains("run `weir metadata dismiss`"));

        let _operator = are_given_up.then(|| cluster.keep_dismissing_lost_copies());
        match are_given_up {
            true => cluster.command_disk(nodes[0], "flash/journal", DiskAction::Remove).unwrap(),
            false => cluster.heal_disks(nodes[0]),
        }
        assert!(is_read_within(&cluster, &volume, 1, 30 * SECOND));
    }
}

/// As many holders as the policy survives go back with the store, and as many again are late.
#[test]
fn a_node_whose_disks_have_gone_back_and_one_that_is_slow_to_boot_do_not_let_old_data_be_served() {
    for (seed, (nodes, copies)) in (0..24).zip([(4, 2), (NODES, 2), (NODES, 3)].into_iter().cycle()) {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) });
        let volume = replicated(&cluster, copies, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND + seed as u32 * SECOND / 8);
        let images: Vec<_> = (0..nodes).map(|node| cluster.image_of(node)).collect();
        let (old, known) = (cluster.stores[0].image(), cluster.extents());
        guest.write(0..8);
        let mut faulty = holders_of_new_extents(&cluster, &known);
        black_out_and_roll_back(&cluster, old);

        faulty.extend(Vec::from_iter((0..nodes).filter(|node| !faulty.contains(node))));
        let failures = usize::from(copies) - 1;
        faulty[..failures].iter().for_each(|&node| cluster.roll_back(node, &images[node]));
        power_on_all_but(&cluster, &faulty[failures..2 * failures]);
        is_read_within(&cluster, &volume, 1, 15 * SECOND);
    }
}

/// The controller reaches only the first `reached` nodes at the last write. Then as many of those as the policy survives
/// go back with the store, and as many again are late.
fn go_back_after_a_write_that_reached(reached: usize, nodes: usize, copies: u8, seed: u64) {
    go_back_after_a_write_that_waited(20 * SECOND, reached, nodes, copies, seed, |_| ());
}

fn go_back_after_a_write_that_waited(
    wait: Duration,
    reached: usize,
    nodes: usize,
    copies: u8,
    seed: u64,
    meanwhile: fn(&Cluster),
) -> (Cluster, Rc<Volume>) {
    let (cluster, volume, images) = black_out_after_a_write(wait, reached, nodes, copies, seed, meanwhile);
    let failures = usize::from(copies) - 1;
    (0..failures).for_each(|node| cluster.roll_back(node, &images[node]));
    power_on_all_but(&cluster, &Vec::from_iter(failures..2 * failures));
    is_read_within(&cluster, &volume, 1, 15 * SECOND);
    (cluster, volume)
}

/// Returns the nodes' images too, from the moment to which the store has gone back. `meanwhile` runs just after it.
fn black_out_after_a_write(
    wait: Duration,
    reached: usize,
    nodes: usize,
    copies: u8,
    seed: u64,
    meanwhile: fn(&Cluster),
) -> (Cluster, Rc<Volume>, Vec<weir_world::DrivesImage>) {
    let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) });
    let volume = replicated(&cluster, copies, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.world.run_for(30 * SECOND);
    (reached..nodes).for_each(|node| cut_off(&cluster, Node(node)));
    let old = cluster.stores[0].image();
    let images: Vec<_> = (0..nodes).map(|node| cluster.image_of(node)).collect();
    meanwhile(&cluster);
    cluster.world.run_for(2 * SECOND);
    cluster.world.try_block_on(wait, guest.begin_write(0..8));
    black_out_and_roll_back(&cluster, old);
    (cluster, volume, images)
}

#[test]
fn disks_that_went_back_serve_no_old_data_if_all_other_nodes_were_out_of_reach_at_the_last_write() {
    for (seed, nodes) in (1..9).zip([NODES, 4].into_iter().cycle()) {
        go_back_after_a_write_that_reached(2, nodes, 2, seed);
    }
}

#[test]
fn disks_that_went_back_serve_no_old_data_of_three_copies_if_only_four_nodes_were_within_reach() {
    (0..4).for_each(|seed| go_back_after_a_write_that_reached(4, NODES, 3, seed));
}

#[test]
fn disks_that_went_back_serve_no_old_data_in_a_cell_of_three_nodes_of_which_one_was_out_of_reach() {
    (1..9).for_each(|seed| go_back_after_a_write_that_reached(2, 3, 2, seed));
}

#[test]
fn disks_that_went_back_serve_no_old_data_if_the_old_store_has_the_late_node_in_maintenance() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(3) });
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        cluster.ask(&MaintainNode { name: Node(1).to_string(), period: 3600 * SECOND }).unwrap();
        cut_off(&cluster, Node(2));
        cluster.world.run_for(5 * SECOND);
        let (old, image) = (cluster.stores[0].image(), cluster.image_of(0));
        cluster.ask(&ResumeNode { name: Node(1).to_string() }).unwrap();
        guest.write(0..8);
        black_out_and_roll_back(&cluster, old);
        cluster.roll_back(0, &image);
        power_on_all_but(&cluster, &[1]);
        assert!(!is_read_within(&cluster, &volume, 1, 60 * SECOND));
    }
}

#[test]
fn disks_that_went_back_serve_no_old_data_after_a_further_failover_or_however_late_the_other_node_is() {
    let (cluster, volume) = go_back_after_a_write_that_waited(20 * SECOND, 2, 3, 2, 1, |_| ());
    cluster.restart(Controller(0));
    is_read_within(&cluster, &volume, 1, 2000 * SECOND);
}

#[test]
fn a_cell_of_five_serves_no_old_data_of_three_copies_if_one_node_has_gone_back_and_two_are_late() {
    let (cluster, volume, images) = black_out_after_a_write(20 * SECOND, 3, 5, 3, 1, |_| ());
    cluster.roll_back(0, &images[0]);
    power_on_all_but(&cluster, &[1, 2]);
    is_read_within(&cluster, &volume, 1, 2000 * SECOND);
}

/// The limit, if the controllers have lost their state too: the cell cannot tell this from a blackout that has cost it one
/// node, and goes on from the older state. The late node exposes that when it returns, and the cell stops. Had it been in time,
/// nothing would have been lost.
fn goes_on_until_the_late_node_exposes_it(go_back: impl Fn() -> (Cluster, Rc<Volume>, usize)) {
    let (cluster, volume, _) = go_back();
    power_on_all_but(&cluster, &[]);
    assert!(is_read_within(&cluster, &volume, 1, 60 * SECOND));

    let (cluster, volume, late) = go_back();
    cluster.erase_controllers_disks();
    power_on_all_but(&cluster, &[late]);
    let reader = plain_client(&cluster, 1, "disk");
    assert!(cluster.wait("a read", reader.read(0, 4096)).is_ok());
    cluster.ensure_running(Node(late));
    cluster.wait_until("the cell to stop", || cluster.status().warns(WarningCode::StoreRolledBack));
    cluster.world.run_for(LEASE + LEASE_MARGIN);
    let read = cluster.world.try_block_on(30 * SECOND, reader.read(0, 4096));
    assert!(!matches!(read, Some(Ok(_))), "older bytes are still served");
    assert!(!is_read_within(&cluster, &volume, 0, 30 * SECOND));
}

#[test]
fn two_of_five_nodes_that_go_back_with_the_store_are_exposed_by_the_third_that_had_saved_the_write() {
    weir_sim::give_word_in_advance();
    goes_on_until_the_late_node_exposes_it(|| {
        let (cluster, volume, images) = black_out_after_a_write(20 * SECOND, 3, 5, 3, 1, |_| ());
        (0..2).for_each(|node| cluster.roll_back(node, &images[node]));
        (cluster, volume, 2)
    });
}

/// For all that the leader knows, that node has the last extent, and the other that had it has gone back.
#[test]
fn a_cell_of_three_waits_after_a_blackout_for_a_node_without_data_and_goes_on_when_it_returns() {
    let (cluster, volume, dead) = black_out_and_lose_a_node_without_data(3, 2);
    assert!(!is_read_within(&cluster, &volume, 1, 700 * SECOND));
    assert!(cluster.status().warns_about(
        WarningCode::StoreUnvalidated,
        Subject::Node,
        &Node(dead).to_string()
    ));
    cluster.ensure_running(Node(dead));
    assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND));
}

fn black_out_and_lose_a_node_without_data(nodes: usize, copies: u8) -> (Cluster, Rc<Volume>, usize) {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) });
    let volume = replicated(&cluster, copies, 8);
    cluster.attach(&volume, 0).write(0..8);
    let dead = (0..nodes).find(|node| !cluster.first_extent_nodes().contains(node)).unwrap();
    cluster.black_out();
    power_on_all_but(&cluster, &[dead]);
    (cluster, volume, dead)
}

#[test]
fn status_blames_no_node_that_runs_for_that_wait() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 5 * SECOND, ..Shape::roomy(3) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.world.run_for(60 * SECOND);
    let holders = cluster.first_extent_nodes();
    cluster.black_out();
    power_on_all_but(&cluster, &holders);
    cluster.world.run_for(10 * SECOND);
    power_on_all_but(&cluster, &holders[..1]);
    cluster.world.run_for(30 * SECOND);
    let warnings = cluster.status().warnings;
    assert!(warnings[0].message.contains(&format!("Start n{}, ", holders[0])), "{warnings:?}");
    assert!(!warnings.iter().any(|it| it.message.contains(&format!("n{}", holders[1]))), "{warnings:?}");
}

#[test]
fn only_a_cell_of_three_waits_for_one_node_after_a_blackout_and_only_until_it_is_forgotten() {
    weir_sim::give_word_in_advance();
    for (nodes, copies) in [(4, 2), (4, 3), (5, 3)] {
        let (cluster, volume, _) = black_out_and_lose_a_node_without_data(nodes, copies);
        assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND), "{nodes} nodes, {copies} copies");
    }
    let (cluster, volume, dead) = black_out_and_lose_a_node_without_data(3, 2);
    cluster.world.run_for(10 * SECOND);
    assert!(cluster.status().warnings[0].message.contains(&format!("Start n{dead}, ")));
    cluster.forget(dead);
    assert!(is_read_within(&cluster, &volume, 1, 15 * SECOND));
}

#[test]
fn disks_that_went_back_serve_no_old_data_if_all_other_nodes_had_been_declared_lost() {
    let (cluster, volume) = go_back_after_a_write_that_waited(700 * SECOND, 2, NODES, 2, 1, |_| ());
    cluster.heal();
    cluster.read_back(&volume, 1);
}

/// Writes do not wait for nodes that have been forgotten, so the cell had become one of two nodes.
#[test]
fn forgotten_nodes_that_agree_with_an_old_store_and_an_old_disk_are_exposed_by_the_other_node_that_was_left()
{
    weir_sim::give_word_in_advance();
    goes_on_until_the_late_node_exposes_it(|| {
        let (cluster, volume) = cluster_with_a_volume(1);
        let mut images = Vec::new();
        let holders = lose_the_last_extent(&cluster, &volume, || {
            images.extend((0..NODES).map(|node| cluster.image_of(node)))
        });
        cluster.roll_back(holders[0], &images[holders[0]]);
        (cluster, volume, holders[1])
    });
}

/// Four nodes are a quorum, but too few for 3 copies.
#[test]
fn disks_that_went_back_serve_no_old_data_of_three_copies_if_three_of_seven_nodes_had_been_declared_lost() {
    go_back_after_a_write_that_waited(700 * SECOND, 4, NODES, 3, 1, |_| ());
}

/// The leader does not know yet that they are out of reach, so the commands take effect.
#[test]
fn disks_that_went_back_serve_no_old_data_if_nodes_had_been_put_in_maintenance_that_too_few_had_heard_of() {
    go_back_after_a_write_that_waited(20 * SECOND, 2, 4, 2, 1, |cluster| {
        cluster.try_ask(&MaintainNode { name: Node(3).to_string(), period: 3600 * SECOND });
    });
}

#[test]
fn writes_wait_while_too_few_nodes_can_save_their_extent_and_status_says_so() {
    for (nodes, copies, silent) in [(4, 2, 2), (NODES, 2, 5), (NODES, 3, 3)] {
        for do_they_return in [true, false] {
            let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(nodes) });
            let volume = replicated(&cluster, copies, 8);
            let guest = cluster.attach(&volume, 0);
            guest.write(0..8);
            cluster.world.run_for(30 * SECOND);
            (0..silent).for_each(|node| cut_off(&cluster, Node(node)));
            cluster.world.run_for(2 * SECOND);
            let mut write = Box::pin(guest.begin_write(0..8));
            assert_eq!(cluster.world.try_block_on(20 * SECOND, &mut write), None);
            let warnings = cluster.status().warnings;
            assert!(
                warnings.iter().any(|it| it.message.contains("writes wait. Bring back some of n")),
                "{warnings:?}"
            );

            match do_they_return {
                true => cluster.world.heal(),
                false => (0..silent).for_each(|node| {
                    give_up(&cluster, node);
                    // The last ones leave too few domains for any later write.
                    cluster.world.run_for(SECOND)
                }),
            }
            assert_eq!(
                cluster.world.try_block_on(10 * SECOND, write),
                Some(Outcome::Done),
                "{nodes} nodes, {silent} silent"
            );
        }
    }
}

#[test]
fn once_those_nodes_are_lost_writes_are_refused_and_reads_go_on_until_they_return_or_are_forgotten() {
    // If a quorum of recorders is cut off, it could be serving another store, so reads stop too.
    for (nodes, copies, silent) in [(4, 2, 2), (NODES, 3, 3), (NODES, 2, 4)] {
        for do_they_return in [true, false] {
            let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(nodes) });
            let volume = replicated(&cluster, copies, 8);
            let guest = cluster.attach(&volume, 0);
            guest.write(0..8);
            cluster.world.run_for(30 * SECOND);
            let homes = cluster.first_extent_nodes();
            let away = Vec::from_iter((0..nodes).filter(|node| !homes.contains(node)).take(silent));
            away.iter().for_each(|&node| cut_off(&cluster, Node(node)));
            cluster.world.run_for(2 * SECOND);
            let outcome = cluster.world.try_block_on(600 * SECOND, guest.begin_write(0..8));
            assert_eq!(outcome, Some(Outcome::NoSpace), "{nodes} nodes, {copies} copies");
            let warnings = cluster.status().warnings;
            assert!(
                warnings.iter().any(|it| it.message.contains("forget those that are gone")),
                "{warnings:?}"
            );
            guest.verify(0..8);

            match do_they_return {
                true => cluster.world.heal(),
                false => away.iter().for_each(|&node| cluster.forget(node)),
            }
            // Writes need a failure domain to spare.
            if do_they_return || nodes - silent > copies.into() {
                cluster.wait_until("writes to be taken", || guest.try_write(0..4) == Outcome::Done);
            }
            cluster.process(Gateway(0)).lose_power();
            cluster.attach(&volume, 1).verify(0..8);
        }
    }
}

#[test]
fn writes_go_on_while_a_cell_loses_as_many_nodes_as_the_policy_survives_again_and_again() {
    for (nodes, copies) in [(NODES, 2), (NODES, 3), (9, 3)] {
        for does_fail_over in [false, true] {
            let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(nodes) });
            let volume = replicated(&cluster, copies, 8);
            let doomed = Vec::from_iter(usize::from(copies) + 1..nodes);
            for batch in doomed.chunks(usize::from(copies) - 1) {
                batch.iter().for_each(|&node| cluster.process(Node(node)).lose_power());
                let guest = cluster.attach(&volume, 0);
                let outcome = cluster.world.try_block_on(20 * SECOND, guest.begin_write(0..8));
                assert_eq!(outcome, Some(Outcome::Done), "{nodes} nodes, {copies} copies, without {batch:?}");
                cluster.world.run_for(120 * SECOND);
                if does_fail_over {
                    cluster.restart(Controller(0));
                    cluster.world.run_for(20 * SECOND);
                }
            }
            cluster.attach(&volume, 0).write(0..8);
        }
    }
}

/// Four recorders are too few if two of them go back with the store and two are late.
#[test]
fn a_write_waits_while_three_of_seven_recorders_are_silent_or_lost_and_goes_on_when_one_returns() {
    let waits = [(600 * SECOND, 20 * SECOND), (10 * SECOND, 30 * SECOND)];
    for (is_cut_off, (rebuild_after, wait)) in
        [false, true].into_iter().flat_map(|it| waits.map(|wait| (it, wait)))
    {
        let cluster = Cluster::new(1, Shape { rebuild_after, ..Shape::roomy(NODES) });
        let guest = cluster.attach(&replicated(&cluster, 3, 8), 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        match is_cut_off {
            true => (0..3).for_each(|node| cut_off(&cluster, Node(node))),
            false => (0..3).for_each(|node| cluster.process(Node(node)).lose_power()),
        }
        let mut write = Box::pin(guest.begin_write(0..8));
        assert_eq!(cluster.world.try_block_on(wait, &mut write), None);
        assert!(cluster.status().warns_about(WarningCode::ChangesUnsaved, Subject::Node, "n0"));
        cluster.world.heal();
        (1..3).for_each(|node| cut_off(&cluster, Node(node)));
        cluster.ensure_running(Node(0));
        assert_eq!(cluster.world.try_block_on(20 * SECOND, write), Some(Outcome::Done));
        guest.verify(0..8);
    }
}

#[test]
fn extents_that_were_opened_and_could_not_be_saved_do_not_stay_open() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 5 * SECOND, ..Shape::roomy(NODES) });
    let guest = cluster.attach(&replicated(&cluster, 3, 8), 0);
    guest.write(0..8);
    cluster.world.run_for(30 * SECOND);
    let known = cluster.extents();
    (0..3).for_each(|node| cluster.process(Node(node)).lose_power());
    assert_eq!(cluster.world.try_block_on(600 * SECOND, guest.begin_write(0..8)), Some(Outcome::NoSpace));
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    let is_new = |extent: &&ExtentReport| known.iter().all(|old| old.id != extent.id);
    let largest = known.iter().map(|extent| extent.piece_bytes).max();
    assert_eq!(
        cluster.extents().iter().filter(is_new).find(|it| Some(it.piece_bytes) > largest).map(|it| it.id),
        None
    );
}

#[test]
fn writes_go_on_with_a_node_in_maintenance_and_as_many_dead_as_the_policy_survives() {
    for (nodes, copies) in [(4, 2), (5, 2), (6, 3), (NODES, 3)] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(nodes) });
        let volume = replicated(&cluster, copies, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        cluster.ask(&MaintainNode { name: Node(0).to_string(), period: 3600 * SECOND }).unwrap();
        (0..copies.into()).for_each(|node| cluster.process(Node(node)).lose_power());
        let outcome = cluster.world.try_block_on(10 * SECOND, guest.begin_write(0..8));
        assert_eq!(outcome, Some(Outcome::Done), "{nodes} nodes");
    }
}

again_with_the_word_in_advance! {
    a_node_that_is_wiped_as_soon_as_it_has_been_drained_is_not_waited_for,
}

again_at_a_word! {
    nodes_that_started_without_their_journals_are_heard_once_those_return_or_are_given_up after 61 * crate::SECOND,
    two_of_five_nodes_that_go_back_with_the_store_are_exposed_by_the_third_that_had_saved_the_write,
    forgotten_nodes_that_agree_with_an_old_store_and_an_old_disk_are_exposed_by_the_other_node_that_was_left,
}
