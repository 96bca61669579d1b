use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::control::{LEASE, LEASE_MARGIN};
use weir_wire::status::NodeState;
use weir_world::{DiskFaults, Latency};

use crate::{MILLISECOND, SECOND, replicated};

#[test]
fn an_acknowledged_write_survives_a_blackout_on_any_one_of_its_copies() {
    for survivor in 0..3 {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let volume = replicated(&cluster, 3, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        let mut homes = cluster.first_homes();
        guest.write(0..8);
        cluster.black_out();

        homes.remove(survivor);
        homes.into_iter().for_each(|node| cluster.destroy(node));
        cluster.heal();
        cluster.attach(&volume, 1).verify(0..8);
    }
}

#[test]
fn a_live_owner_hands_over_without_its_lease_being_waited_out() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    cluster.world.run_for(2 * LEASE);
    let (source, destination) = (cluster.attach(&volume, 0), cluster.attach(&volume, 1));
    source.write(0..8);
    destination.verify(0..8);
    assert_eq!(cluster.report_on(&volume).owner.unwrap(), "g0");

    let began = cluster.world.elapsed();
    destination.write(0..4);
    assert!(cluster.world.elapsed() - began < LEASE / 2);
    assert_eq!(cluster.report_on(&volume).owner.unwrap(), "g1");
    destination.verify(0..8);
}

#[test]
fn a_client_that_changes_gateways_faster_than_the_log_is_replayed_does_not_keep_the_volume_from_being_read() {
    let cluster = Cluster::new(1, Shape { gateways: 3, max_extent_slots: 16, ..Shape::roomy(6) });
    let volume = replicated(&cluster, 2, 6000);
    cluster.attach(&volume, 0).write(0..6000);
    cluster.restart(Gateway(0));
    let slow = Latency::between(10 * MILLISECOND, 11 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = slow);

    let reader = cluster.attach(&volume, 2);
    let mut read = Box::pin(reader.begin_read(0..8));
    let outcome = (0..200).find_map(|round| {
        let restless = cluster.attach(&volume, round % 2);
        restless.leave_write(8..9);
        cluster.world.try_block_on(150 * MILLISECOND, &mut read)
    });
    assert_eq!(outcome, Some(Outcome::Done));
}

#[test]
fn a_frozen_gateway_that_wakes_serves_no_stale_read_and_lands_no_late_write() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    let (writer, reader) = (cluster.attach(&volume, 0), cluster.attach(&volume, 0));
    writer.write(0..8);
    cluster.process(Gateway(0)).pause();
    writer.leave_write(0..4);
    drop(writer);
    let successor = cluster.attach(&volume, 1);
    successor.write(0..8);

    let read = reader.begin_read(0..8);
    cluster.partition(Gateway(0), Controller(0));
    cluster.revive(Gateway(0));
    cluster.world.run_for(SECOND);
    cluster.heal();
    cluster.wait("the read to be answered or dropped", read);
    cluster.settle();
    successor.verify(0..8);
}

#[test]
fn a_new_controller_waits_out_a_lease_that_its_predecessor_granted() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    let cut_off = cluster.attach(&volume, 0);
    cut_off.write(0..8);
    cluster.partition(Gateway(0), Controller(0));
    cluster.restart(Controller(0));

    cluster.attach(&volume, 1).write(0..8);
    let read = cluster.world.try_block_on(SECOND, cut_off.begin_read(0..8));
    assert_ne!(read, Some(Outcome::Done));
}

/// The store goes back to when the lease was on record as over, just as the gateway has had it renewed.
#[test]
fn a_rollback_does_not_cut_short_the_lease_of_a_gateway_that_had_been_silent() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 8);
        let cut_off = cluster.attach(&volume, 0);
        cut_off.write(0..8);
        cluster.stop_gateway(1);
        cluster.partition(Gateway(0), Controller(0));
        // With such news, the renewal is answered without delay.
        cluster.restart(Node(0));
        cluster.world.run_for(LEASE + SECOND + seed as u32 * 20 * MILLISECOND);
        let old = cluster.stores[0].image();
        cluster.world.heal();
        cut_off.verify(0..8);

        roll_back_and_write_elsewhere(&cluster, &volume, old, &cut_off);
    }
}

/// The read of the guest that is `cut_off` need not be answered. An answer is checked.
fn roll_back_and_write_elsewhere(
    cluster: &Cluster,
    volume: &std::rc::Rc<weir_sim::Volume>,
    old: weir_metastore::store::Image,
    cut_off: &weir_sim::Guest,
) {
    cluster.partition(Gateway(0), Controller(0));
    cluster.process(Controller(0)).lose_power();
    cluster.stores[0].replace(old);
    cluster.revive(Controller(0));
    cluster.revive(Gateway(1));
    let successor = cluster.roam(volume, &[1], 10 * SECOND);
    cluster.world.run_for(3 * SECOND);
    drop(successor);
    cluster.world.try_block_on(SECOND, cut_off.begin_read(0..8));
}

/// As above, but the nodes hear nothing of the renewal: they are cut off, or the controller changes just then.
#[test]
fn a_rollback_that_no_node_could_expose_does_not_cut_short_a_lease_either() {
    for seed in 0..120 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 8);
        let cut_off = cluster.attach(&volume, 0);
        cut_off.write(0..8);
        cluster.stop_gateway(1);
        cluster.partition(Gateway(0), Controller(0));
        cluster.world.run_for(LEASE + SECOND + seed as u32 * 20 * MILLISECOND);
        let old = cluster.stores[0].image();
        cluster.world.heal();
        if seed % 2 == 0 {
            cluster.world.run_for((seed as u32 * 7 % 50) * 10 * MILLISECOND);
            cluster.restart(Controller(0));
            cut_off.verify(0..8);
        } else {
            (0..4).for_each(|node| cluster.partition(Node(node), Controller(0)));
            cluster.world.try_block_on(3 * SECOND, cut_off.begin_read(0..8));
        }

        cluster.world.heal();
        roll_back_and_write_elsewhere(&cluster, &volume, old, &cut_off);
    }
}

#[test]
fn a_gateway_that_had_been_silent_reads_again_though_no_node_can_store_anything() {
    let cluster = Cluster::new(1, Shape::roomy(3));
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.stop_gateway(1);
    for disk in cluster.disks.iter().flatten() {
        disk.set_faults(DiskFaults { capacity_bytes: Some(disk.used_bytes()), ..DiskFaults::default() });
    }
    cluster.world.try_block_on(10 * SECOND, guest.begin_write(4..8));
    assert!(cluster.status().nodes.iter().all(|node| node.state != NodeState::Up));

    cluster.partition(Gateway(0), Controller(0));
    cluster.world.run_for(LEASE + SECOND);
    cluster.world.heal();
    guest.verify(0..4);
}

#[test]
fn a_rollback_that_few_nodes_could_expose_waits_for_them() {
    for (nodes, copies, witnesses, down) in [(4, 2, 1, 0), (4, 2, 1, 3), (7, 3, 2, 3), (7, 3, 1, 3)] {
        for seed in 0..60 {
            let cluster = Cluster::new(seed, Shape::roomy(nodes));
            let volume = replicated(&cluster, copies, 8);
            let cut_off = cluster.attach(&volume, 0);
            cut_off.write(0..8);
            cluster.stop_gateway(1);
            cluster.partition(Gateway(0), Controller(0));
            cluster.world.run_for(LEASE + SECOND + seed as u32 * 20 * MILLISECOND);
            let old = cluster.stores[0].image();
            cluster.world.heal();
            (witnesses..nodes).for_each(|node| cluster.partition(Node(node), Controller(0)));
            cluster.world.run_for(5 * SECOND);
            cluster.world.try_block_on(3 * SECOND, cut_off.begin_read(0..8));

            cluster.process(Controller(0)).lose_power();
            cluster.world.heal();
            cluster.partition(Gateway(0), Controller(0));
            cluster.stores[0].replace(old);
            cluster.revive(Gateway(1));
            let successor = cluster.roam(&volume, &[1], 10 * SECOND);
            cluster.world.run_for(down * SECOND + seed as u32 * 7 * MILLISECOND);
            cluster.revive(Controller(0));
            cluster.world.run_for(1500 * MILLISECOND);
            drop(successor);
            cluster.world.try_block_on(SECOND, cut_off.begin_read(0..8));
        }
    }
}

/// After an outage of every controller, a node may be seconds late in finding the new one.
#[test]
fn a_gateway_whose_renewal_too_few_nodes_know_of_waits_and_status_says_so() {
    for ((nodes, copies, witnesses), seed) in
        [(4, 2, 1), (7, 3, 2)].into_iter().flat_map(|shape| (50..150).map(move |seed| (shape, seed)))
    {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(nodes) });
        let controllers = [0, 1, 2].map(Controller);
        let cut = |machine| controllers.iter().for_each(|&controller| cluster.partition(machine, controller));
        let volume = replicated(&cluster, copies, 8);
        let cut_off = cluster.attach(&volume, 0);
        cut_off.write(0..8);
        cluster.stop_gateway(1);
        cut(Gateway(0));
        cluster.world.run_for(LEASE + SECOND + seed as u32 % 60 * 20 * MILLISECOND);
        let old = cluster.stores[0].image();
        cluster.world.heal();
        (witnesses..nodes).map(Node).for_each(cut);
        cluster.world.run_for(5 * SECOND);
        assert_eq!(cluster.world.try_block_on(3 * SECOND, cut_off.begin_read(0..8)), None);
        assert!(cluster.status().warnings.iter().any(|warning| warning.contains("The lease of g0")));

        controllers.iter().for_each(|&controller| cluster.process(controller).lose_power());
        cluster.world.heal();
        cut(Gateway(0));
        cluster.stores[0].replace(old);
        cluster.revive(Gateway(1));
        let successor = cluster.roam(&volume, &[1], 10 * SECOND);
        cluster.world.run_for(seed as u32 * 7 * MILLISECOND);
        controllers.iter().for_each(|&controller| cluster.revive(controller));
        cluster.world.run_for(3 * SECOND);
        drop(successor);
        cluster.world.try_block_on(SECOND, cut_off.begin_read(0..8));
    }
}

#[test]
fn a_failover_of_the_controller_drops_no_connection() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 3, 300);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..100);
    cluster.process(cluster.active_controller()).pause();
    guest.write(0..300);
    cluster.heal();
    cluster.stores[0].set_faults(|faults| faults.down = true);
    cluster.world.run_for(3 * LEASE);
    cluster.heal();
    guest.verify(0..300);
}

#[test]
fn restarting_the_nodes_does_not_undo_a_fence() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    let deposed = cluster.attach(&volume, 0);
    deposed.write(0..8);
    cluster.shape.machines().into_iter().for_each(|other| cluster.partition(Gateway(0), other));
    let late = deposed.begin_write(0..8);
    let successor = cluster.attach(&volume, 1);
    successor.write(0..4);

    (0..4).for_each(|node| cluster.restart(Node(node)));
    cluster.heal();
    assert_eq!(cluster.wait("the late write", late), Outcome::Disconnected);
    successor.verify(0..8);
}

/// Two copies of an open extent, of which the first has been rolled back. Everything is without power.
fn with_a_copy_rolled_back() -> (Cluster, std::rc::Rc<weir_sim::Volume>, Vec<usize>) {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..2);
    let homes = cluster.first_homes();
    let old = cluster.image_of(homes[0]);
    guest.write(0..4);
    cluster.black_out();
    cluster.roll_back(homes[0], &old);
    drop(guest);
    (cluster, volume, homes)
}

#[test]
fn a_takeover_takes_the_longest_copy_and_brings_it_to_the_full_count_before_serving() {
    let (cluster, volume, homes) = with_a_copy_rolled_back();
    cluster.heal();
    cluster.attach(&volume, 1).verify(0..8);

    cluster.black_out();
    cluster.destroy(homes[1]);
    cluster.heal();
    cluster.attach(&volume, 0).verify(0..8);
}

#[test]
fn a_takeover_waits_and_says_why_while_the_only_copy_in_reach_may_be_short() {
    let (cluster, volume, homes) = with_a_copy_rolled_back();
    cluster.heal();
    cluster.process(Node(homes[1])).lose_power();
    let guest = cluster.attach(&volume, 1);
    let mut read = Box::pin(guest.begin_read(0..8));
    assert_eq!(cluster.world.try_block_on(60 * SECOND, &mut read), None);
    let (warnings, missing) = (cluster.status().warnings, Node(homes[1]).to_string());
    assert!(
        warnings.iter().any(|warning| warning.contains("disk") && warning.contains(&missing)),
        "{warnings:?}"
    );

    cluster.heal();
    assert_eq!(cluster.wait("the read", read), Outcome::Done);
}

#[test]
fn giving_a_node_up_is_advised_only_once_it_has_been_waited_for_in_vain() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let away = cluster.first_homes()[0];
    cluster.black_out();
    cluster.heal();
    cluster.process(Node(away)).lose_power();
    let warns = |words| cluster.status().warnings.iter().any(|warning| warning.contains(words));

    cluster.wait_until("the takeover to wait", || warns("cannot tell where its log ends"));
    assert!(!warns("weir node forget"));
    cluster.wait_until("the advice", || warns("weir node forget"));
}

#[test]
fn rot_in_one_copy_cuts_no_acknowledged_write_off_the_log_though_every_node_has_restarted() {
    for seed in 0..10 {
        let cluster = Cluster::new(seed, Shape::roomy(5));
        let volume = replicated(&cluster, 3, 32);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        let homes = cluster.first_homes();
        let old = cluster.image_of(homes[0]);
        guest.write(0..32);
        cluster.black_out();
        cluster.roll_back(homes[0], &old);
        cluster.heal();
        // Only now, or recovery would find the rot first and the copy would look merely short.
        cluster.world.run_for(SECOND);
        cluster.disks[homes[1]].iter().for_each(|disk| (0..200).for_each(|_| disk.flip_random_bit()));
        cluster.attach(&volume, 1).verify(0..32);
    }
}

#[test]
fn a_takeover_with_one_copy_wiped_and_the_other_rotten_says_so_rather_than_go_back_in_time() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 400);
    let guest = cluster.attach(&volume, 0);
    (0..8).for_each(|block| guest.write(block..block + 1));
    let homes = cluster.first_homes();
    cluster.process(Gateway(0)).crash();
    cluster.destroy(homes[0]);
    cluster.heal();
    cluster.wait_until("the volume to be given up for now", || {
        cluster.disks[homes[1]].iter().for_each(|disk| (0..200).for_each(|_| disk.flip_random_bit()));
        cluster.status().warnings.iter().any(|warning| warning.contains("cannot be attached"))
    });

    let guest = cluster.attach(&volume, 1);
    assert_eq!(cluster.world.try_block_on(30 * SECOND, guest.begin_read(0..8)), None);
}

#[test]
fn forgetting_a_node_lets_a_takeover_go_on_without_it() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let gone = cluster.first_homes()[0];
    cluster.black_out();
    cluster.heal();
    cluster.destroy(gone);
    cluster.world.run_for(20 * SECOND);

    cluster.forget(gone);
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn an_empty_or_rolled_back_store_is_refused_and_deletes_nothing() {
    for is_emptied in [true, false] {
        let cluster = Cluster::new(1, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 400);
        cluster.attach(&volume, 0).write(0..100);
        let old = if is_emptied { Default::default() } else { cluster.stores[0].image() };
        cluster.attach(&volume, 0).write(50..400);
        cluster.settle();
        cluster.black_out();
        let current = cluster.stores[0].image();
        cluster.stores[0].replace(old);
        cluster.heal();
        cluster.world.run_for(60 * SECOND);

        cluster.black_out();
        cluster.stores[0].replace(current);
        cluster.heal();
        cluster.attach(&volume, 0).verify(0..400);
    }
}

#[test]
fn a_rolled_back_store_serves_no_old_data_to_a_gateway_that_is_up_before_the_nodes_are_heard() {
    for are_cut_off in [false, true] {
        let cluster = Cluster::new(1, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 400);
        cluster.attach(&volume, 0).write(0..400);
        cluster.stop_gateway(0);
        let old = cluster.stores[0].image();
        cluster.attach(&volume, 1).write(0..8);
        cluster.settle();
        cluster.black_out();
        cluster.stores[0].replace(old);

        if are_cut_off {
            (0..4).for_each(|node| cluster.partition(Controller(0), Node(node)));
            (0..4).for_each(|node| cluster.revive(Node(node)));
        }
        cluster.revive(Controller(0));
        cluster.revive(Gateway(0));
        cluster.world.run_for(100 * MILLISECOND);
        let guest = cluster.attach(&volume, 0);
        let mut read = Box::pin(guest.begin_read(0..8));
        assert_eq!(cluster.world.try_block_on(20 * SECOND, &mut read), None);
        assert!(cluster.status().warnings.iter().any(|warning| warning.contains("store is current")));
        cluster.heal();
        assert_eq!(cluster.world.try_block_on(20 * SECOND, &mut read), None);
    }
}

#[test]
fn a_store_that_is_rolled_back_by_less_than_a_heartbeat_serves_no_old_data() {
    for are_witnesses_late in [false, true] {
        let cluster = Cluster::new(1, Shape::roomy(7));
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        // No node gets an answer to a heartbeat between the image and the blackout.
        (0..7).for_each(|node| cluster.partition(Controller(0), Node(node)));
        let (old, known) = (cluster.stores[0].image(), cluster.extents());
        guest.write(0..8);
        let mut witnesses = cluster.extents();
        witnesses.retain(|extent| known.iter().all(|old| old.id != extent.id));
        cluster.black_out();
        let current = cluster.stores[0].image();
        cluster.stores[0].replace(old);
        cluster.heal();

        let is_witness =
            |node: &usize| witnesses.iter().any(|extent| extent.nodes.contains(&Node(*node).to_string()));
        assert!((2..=3).contains(&(0..7).filter(is_witness).count()), "a majority must know no better");
        let late = (0..7).filter(is_witness).filter(|_| are_witnesses_late);
        late.for_each(|node| cluster.partition(Controller(0), Node(node)));
        let guest = cluster.attach(&volume, 1);
        let mut read = Box::pin(guest.begin_read(0..8));
        assert_eq!(cluster.world.try_block_on(10 * SECOND, &mut read), None);
        cluster.heal();
        assert_eq!(cluster.world.try_block_on(10 * SECOND, &mut read), None);
        assert!(cluster.status().warnings.iter().any(|warning| warning.contains("store is older")));

        cluster.black_out();
        cluster.stores[0].replace(current);
        // Nodes that believed the old store take this one for a rollback, until it has been restored.
        cluster.restore_store_from_itself();
        cluster.heal();
        cluster.attach(&volume, 0).verify(0..8);
    }
}

#[test]
fn a_gateway_exposes_a_store_that_has_forgotten_giving_it_a_volume() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    cluster.world.run_for(2 * SECOND);
    (0..4).for_each(|node| cluster.partition(Controller(0), Node(node)));
    let guest = cluster.attach(&volume, 0);
    let old = cluster.stores[0].image();
    guest.verify(0..8);
    cluster.process(Controller(0)).lose_power();
    cluster.stores[0].replace(old);
    cluster.heal();
    cluster.wait_until("the rollback to come to light", || {
        cluster.status().warnings.iter().any(|warning| warning.contains("older than one that g0 has seen"))
    });
}

#[test]
fn what_a_closed_connection_had_queued_does_not_land_on_a_later_write() {
    for seed in 0..10 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 8);
        let abandoned = cluster.attach(&volume, 0);
        abandoned.write(0..8);
        (0..4).for_each(|node| cluster.process(Node(node)).pause());
        (0..200).for_each(|_| abandoned.leave_write(0..8));
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);

        let guest = cluster.attach(&volume, 0);
        let write = guest.begin_write(0..8);
        cluster.heal();
        assert_eq!(cluster.wait("the write", write), Outcome::Done);
        cluster.world.run_for(5 * SECOND);
        guest.verify(0..8);
    }
}

#[test]
fn an_older_connection_is_closed_once_a_newer_one_has_written_elsewhere() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    let older = cluster.attach(&volume, 0);
    cluster.attach(&volume, 1).write(0..8);
    let newest = cluster.attach(&volume, 0);
    newest.write(0..4);

    assert_eq!(older.try_write(0..8), Outcome::Disconnected);
    newest.verify(0..8);
}

#[test]
fn the_open_extent_of_a_dead_gateway_is_repaired_though_nobody_attaches_the_volume() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_homes();
    cluster.process(Gateway(0)).lose_power();
    cluster.destroy(homes[0]);
    cluster.settle();

    cluster.destroy(homes[1]);
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_volume_is_read_though_too_few_nodes_are_left_to_write_on() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_homes();
    cluster.process(Gateway(0)).crash();
    homes[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.wait_until("status to say what would help", || {
        cluster.status().warnings.iter().any(|warning| warning.contains("weir node forget"))
    });

    homes[..2].iter().for_each(|&node| cluster.forget(node));
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_takeover_with_too_few_nodes_to_write_on_goes_on_when_the_copy_that_it_missed_returns() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_homes();
    cluster.process(Gateway(0)).crash();
    cluster.process(Node(homes[0])).lose_power();
    for node in (0..4).filter(|node| !homes[..2].contains(node)) {
        cluster.destroy(node);
        cluster.forget(node);
    }
    cluster.wait_until("status to say what would help", || {
        cluster.status().warnings.iter().any(|warning| warning.contains("start the node"))
    });

    cluster.revive(Node(homes[0]));
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_takeover_that_is_only_slow_does_not_ask_for_another_node() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let volume = replicated(&cluster, 3, 16);
    cluster.attach(&volume, 0).write(0..16);
    let away = cluster.first_homes()[0];
    cluster.process(Gateway(0)).crash();
    cluster.process(Node(away)).lose_power();
    let slow = Latency::between(150 * MILLISECOND, 151 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = slow);

    let guest = cluster.attach(&volume, 1);
    let mut write = Box::pin(guest.begin_write(0..1));
    cluster.wait_until("the takeover", || {
        let warnings = cluster.status().warnings;
        assert!(!warnings.iter().any(|warning| warning.contains("nowhere to put")), "{warnings:?}");
        cluster.world.try_block_on(MILLISECOND, &mut write).is_some()
    });
}

/// The first successor hears only from the copy that knows the first write to be acknowledged, so its checkpoint
/// leaves that write where it is. The second hears only from the other copy, and doubts it.
#[test]
fn a_takeover_that_interrupts_another_cuts_off_nothing_that_its_checkpoint_needs() {
    let mut interruptions = 0;
    for step in 0.. {
        let cluster = Cluster::new(1, Shape { gateways: 3, rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
        let volume = replicated(&cluster, 2, 400);
        cluster
            .world
            .adjust(|conditions| conditions.network_latency = Latency::between(MILLISECOND, MILLISECOND));
        let guest = cluster.attach(&volume, 0);
        guest.write(0..4);
        let (first, homes) = (cluster.extents()[0].id, cluster.first_homes());
        let is_uncut =
            || cluster.extents().iter().any(|extent| extent.id == first && extent.piece_bytes > 5 << 12);
        cluster.partition(Gateway(0), Node(homes[1]));
        guest.leave_write(4..8);
        cluster.world.run_for(5 * MILLISECOND);
        cluster.process(Gateway(0)).lose_power();

        cluster.partition(Gateway(1), Node(homes[1]));
        cluster.partition(Gateway(2), Node(homes[0]));
        let reader = cluster.attach(&volume, 1);
        cluster.world.run_for(LEASE + LEASE_MARGIN + 200 * MILLISECOND);
        drop(reader.begin_read(0..1));
        // The silent copy is given 300 ms, and then a probe.
        cluster.world.run_for((300 + step) * MILLISECOND);
        cluster.process(Gateway(1)).lose_power();
        cluster.world.run_for(SECOND);
        if !is_uncut() {
            break;
        }
        interruptions += u32::from(cluster.report_on(&volume).stored_bytes > 0);
        cluster.attach(&volume, 2).verify(0..8);
    }
    assert!(interruptions > 0, "no takeover died between its checkpoint and its seal");
}
