//! Volumes change owner, by hand-over or by takeover, with no lost write and no stale read.

use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape};
use weir_wire::WarningCode;
use weir_wire::types::{LEASE, LEASE_MARGIN};
use weir_world::{Drive, Latency, Rot};

use crate::{MILLISECOND, SECOND, replicated};

#[test]
fn an_acknowledged_write_survives_a_blackout_on_any_one_of_its_copies() {
    for survivor in 0..3 {
        let cluster = Cluster::new(1, Shape::roomy(5));
        let volume = replicated(&cluster, 3, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        let mut homes = cluster.first_extent_nodes();
        guest.write(0..8);
        cluster.black_out();

        homes.remove(survivor);
        homes.iter().for_each(|&node| cluster.destroy(node));
        cluster.heal();
        // For all that the leader knows, those two had saved a change with a third whose disks have gone back.
        let _operator = cluster.keep_dismissing_lost_copies();
        cluster.attach(&volume, 1).verify(0..8);
    }
}

#[test]
fn a_live_owner_hands_over_without_its_lease_being_waited_out() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 8);
    cluster.world.run_for(2 * LEASE);
    let source = cluster.attach(&volume, 0);
    source.write(0..8);
    let destination = cluster.attach(&volume, 1);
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
    cluster.ensure_running(Gateway(0));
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

/// Returns two copies of an open extent, of which the first has been rolled back. Everything is without power.
fn with_a_copy_rolled_back() -> (Cluster, std::rc::Rc<weir_sim::Volume>, Vec<usize>) {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..2);
    let homes = cluster.first_extent_nodes();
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
    weir_sim::give_word_in_advance();
    let (cluster, volume, homes) = with_a_copy_rolled_back();
    cluster.heal();
    cluster.process(Node(homes[1])).lose_power();
    let guest = cluster.attach(&volume, 1);
    let mut read = Box::pin(guest.begin_read(0..8));
    assert_eq!(cluster.world.try_block_on(60 * SECOND, &mut read), None);
    let (warnings, missing) = (cluster.status().warnings, Node(homes[1]).to_string());
    assert!(
        warnings.iter().any(|warning| warning.message.contains("disk") && warning.message.contains(&missing)),
        "{warnings:?}"
    );

    cluster.heal();
    assert_eq!(cluster.wait("the read", read), Outcome::Done);
}

#[test]
fn giving_a_node_up_is_advised_only_once_it_has_been_waited_for_in_vain() {
    weir_sim::give_word_in_advance();
    let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let away = cluster.first_extent_nodes()[0];
    cluster.black_out();
    cluster.heal();
    cluster.process(Node(away)).lose_power();
    let warns = |words| cluster.status().warnings.iter().any(|warning| warning.message.contains(words));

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
        let homes = cluster.first_extent_nodes();
        let old = cluster.image_of(homes[0]);
        guest.write(0..32);
        cluster.black_out();
        cluster.roll_back(homes[0], &old);
        cluster.heal();
        // This comes only now, because recovery would otherwise find the damage first and the copy would look merely
        // short.
        cluster.world.run_for(SECOND);
        cluster.drives_of(homes[1], "").iter().for_each(|disk| (0..200).for_each(|_| disk.flip_random_bit()));
        cluster.attach(&volume, 1).verify(0..32);
    }
}

#[test]
fn a_takeover_with_one_copy_wiped_and_the_other_rotten_says_so_rather_than_go_back_in_time() {
    [false, true].into_iter().for_each(assert_takeover_waits_for_rotten_copy);
}

fn assert_takeover_waits_for_rotten_copy(rots_anywhere: bool) {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 400);
    let guest = cluster.attach(&volume, 0);
    let images_of = |node| Vec::from_iter(cluster.drives_of(node, "").iter().map(Drive::image));
    let before_writes = Vec::from_iter((0..4).map(images_of));
    (0..8).for_each(|block| guest.write(block..block + 1));
    let homes = cluster.first_extent_nodes();
    cluster.process(Gateway(0)).crash();
    // The takeover waits until the slots are on the spindles. A destage from memory would heal rot in the journal.
    (0..cluster.shape.controllers).for_each(|controller| cluster.process(Controller(controller)).crash());
    cluster.world.run_for(15 * SECOND);
    cluster.destroy(homes[0]);
    cluster.heal();
    cluster.wait_until("the volume to be given up for now", || {
        for (disk, image) in cluster.drives_of(homes[1], "").iter().zip(&before_writes[homes[1]]) {
            (0..200).for_each(|_| match rots_anywhere {
                true => disk.flip_random_bit(),
                false => disk.rot_at_random_since(image, Rot::FlippedBit),
            });
        }
        let status = cluster.status();
        // A disk with a rotten label is taken for another.
        status.warnings.iter().any(|warning| warning.message.contains("cannot be attached"))
            || rots_anywhere
                && status.warns(WarningCode::LogEndUnknown)
                && status.warns(WarningCode::DiskHasLastCopies)
    });

    let guest = cluster.attach(&volume, 1);
    assert_eq!(cluster.world.try_block_on(30 * SECOND, guest.begin_read(0..8)), None);
}

#[test]
fn forgetting_a_node_lets_a_takeover_go_on_without_it() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    let gone = cluster.first_extent_nodes()[0];
    cluster.black_out();
    cluster.heal();
    cluster.destroy(gone);
    cluster.world.run_for(20 * SECOND);

    cluster.forget(gone);
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn what_a_closed_connection_had_queued_does_not_land_on_a_later_write() {
    // A new client's requests reach the volume only while the leader reaches recorders.
    for are_stopped in [true, false] {
        for seed in 0..10 {
            let cluster = Cluster::new(seed, Shape::roomy(4));
            let volume = replicated(&cluster, 2, 8);
            let abandoned = cluster.attach(&volume, 0);
            abandoned.write(0..8);
            match are_stopped {
                true => (0..4).for_each(|node| cluster.process(Node(node)).pause()),
                false => (0..4).for_each(|node| cluster.partition(Gateway(0), Node(node))),
            }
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
    let homes = cluster.first_extent_nodes();
    cluster.process(Gateway(0)).lose_power();
    cluster.destroy(homes[0]);
    cluster.settle();

    cluster.destroy(homes[1]);
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_volume_is_read_though_too_few_nodes_are_left_to_write_on() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    cluster.process(Gateway(0)).crash();
    homes[..2].iter().for_each(|&node| cluster.destroy(node));
    cluster.wait_until("status to say what would help", || {
        cluster.status().warnings.iter().any(|warning| warning.message.contains("start the node, or add one"))
    });

    homes[..2].iter().for_each(|&node| cluster.forget(node));
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_takeover_with_too_few_nodes_to_write_on_goes_on_when_the_copy_that_it_missed_returns() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(4) });
    let volume = replicated(&cluster, 3, 8);
    cluster.attach(&volume, 0).write(0..8);
    let homes = cluster.first_extent_nodes();
    cluster.process(Gateway(0)).crash();
    cluster.process(Node(homes[0])).lose_power();
    for node in (0..4).filter(|node| !homes[..2].contains(node)) {
        cluster.destroy(node);
        cluster.forget(node);
    }
    let advice = format!("Bring back some of n{}, or", homes[0]);
    cluster.wait_until("status to say what would help", || {
        cluster.status().warnings.iter().any(|warning| warning.message.contains(&advice))
    });

    cluster.ensure_running(Node(homes[0]));
    cluster.attach(&volume, 1).verify(0..8);
}

#[test]
fn a_takeover_that_is_only_slow_does_not_ask_for_another_node() {
    let cluster = Cluster::new(1, Shape::roomy(6));
    let volume = replicated(&cluster, 3, 16);
    cluster.attach(&volume, 0).write(0..16);
    let away = cluster.first_extent_nodes()[0];
    cluster.process(Gateway(0)).crash();
    cluster.process(Node(away)).lose_power();
    let slow = Latency::between(150 * MILLISECOND, 151 * MILLISECOND);
    cluster.world.adjust(|conditions| conditions.network_latency = slow);

    let guest = cluster.attach(&volume, 1);
    let mut write = Box::pin(guest.begin_write(0..1));
    cluster.wait_until("the takeover", || {
        let warnings = cluster.status().warnings;
        assert!(!warnings.iter().any(|warning| warning.message.contains("nowhere to put")), "{warnings:?}");
        cluster.world.try_block_on(MILLISECOND, &mut write).is_some()
    });
}

/// The first successor hears only from the copy that knows the first write to be acknowledged, so its checkpoint leaves
/// that write where it is. The second hears only from the other copy, and takes that write for under-replicated.
#[test]
fn a_takeover_that_interrupts_another_cuts_off_nothing_that_its_checkpoint_needs() {
    let mut interruptions = 0;
    for step in 0.. {
        let cluster = Cluster::new(1, Shape { gateways: 3, rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
        let volume = replicated(&cluster, 2, 400);
        cluster
            .world
            .adjust(|conditions| conditions.network_latency = Latency::between(MILLISECOND, MILLISECOND));
        let [guest, reader] = [0, 1].map(|gateway| cluster.attach(&volume, gateway));
        guest.write(0..4);
        let (first, homes) = (cluster.extents()[0].id, cluster.first_extent_nodes());
        let is_uncut =
            || cluster.extents().iter().any(|extent| extent.id == first && extent.piece_bytes > 5 << 12);
        cluster.partition(Gateway(0), Node(homes[1]));
        guest.leave_write(4..8);
        cluster.world.run_for(5 * MILLISECOND);
        cluster.process(Gateway(0)).lose_power();

        cluster.keep_from_node(1, homes[1]);
        cluster.keep_from_node(2, homes[0]);
        cluster.world.run_for(LEASE + LEASE_MARGIN + 200 * MILLISECOND);
        drop(reader.begin_read(0..1));
        // The reader's gateway may try the old owner first.
        let has_claimed = |_| cluster.report_on(&volume).owner.as_deref() == Some("g1");
        assert!((0..1000).any(has_claimed), "the first successor has not claimed the volume");
        // The silent copy is given 100 ms, and then a probe.
        cluster.world.run_for((100 + step) * MILLISECOND);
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
