//! One connection writes at a time to a volume that is not shared, and attachments say which may.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join;
use weir_commands::admin::ListClients;
use weir_commands::volumes::AttachMode::{Exclusive, Force, Migrate};
use weir_commands::volumes::{AttachMode, DeleteVolumes};
use weir_core::Policy;
use weir_nbd::Client;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Uri, Volume};
use weir_wire::Controllers;
use weir_wire::types::LEASE;
use weir_world::Latency;

use crate::{MILLISECOND, SECOND, replicated};

fn one_volume(seed: u64) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape::roomy(4));
    let volume = replicated(&cluster, 3, 400);
    (cluster, volume)
}

#[track_caller]
fn attach(cluster: &Cluster, volume: &Rc<Volume>, gateway: usize, mode: AttachMode) -> Option<Uri> {
    cluster.wait("an attachment", cluster.orchestrator_of(volume).attach(gateway, mode))
}

fn warns(cluster: &Cluster, words: &str) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.message.contains(words))
}

/// The old connection never hangs up, and is never silent for long. That is what a proxy makes of an abandoned one.
#[test]
fn a_late_write_on_an_older_connection_does_not_land_though_nothing_shows_that_its_client_has_gone() {
    for (gateway, has_written) in [(0, false), (0, true), (1, false), (1, true)] {
        let (cluster, volume) = one_volume(1);
        let old = cluster.attach(&volume, 0);
        if has_written {
            old.write(0..8);
        }
        let new = cluster.attach(&volume, gateway);
        new.write(0..8);
        old.verify(0..8);

        assert_eq!(old.try_write(0..8), Outcome::Disconnected);
        new.verify(0..8);
        cluster.wait_until("status to explain", || warns(&cluster, "a newer connection"));
        assert!(!warns(&cluster, "take turns"));
        cluster.world.run_for(61 * SECOND);
        assert!(!warns(&cluster, "a newer connection"));
    }
}

/// Whole, partial and large writes wait in different places, and the newer connection's trim goes ahead of them all.
#[test]
fn what_an_older_connection_has_queued_does_not_land_on_the_trim_of_a_newer_one() {
    for seed in 0..10 {
        let (cluster, volume) = one_volume(seed);
        let old = cluster.attach(&volume, 0);
        old.write(0..200);
        // A write that reached the gateway only after the newer connection was opened would keep that one out instead.
        let slow = Latency::between(20 * MILLISECOND, 20 * MILLISECOND);
        cluster.world.adjust(|conditions| conditions.disk_latency = slow);
        (0..30).for_each(|_| old.leave_write(0..200));
        let last = old.begin_write(0..1);
        cluster.world.run_for(50 * MILLISECOND);
        let new = cluster.attach(&volume, 0);

        new.trim(0..200);
        assert_eq!(
            cluster.wait("the last write", last),
            Outcome::Disconnected,
            "nothing was left in the queue"
        );
        cluster.world.run_for(5 * SECOND);
        new.verify(0..200);
    }
}

/// No node answers, so the older connection's write stays in the log, and may yet become visible.
#[test]
fn zeroing_a_hole_waits_for_what_an_older_connection_has_sent_to_the_nodes() {
    // A new client's requests reach the volume only while the leader reaches recorders.
    for are_stopped in [true, false] {
        for is_whole_block in [true, false] {
            let (cluster, volume) = one_volume(1);
            let old = cluster.attach(&volume, 0);
            old.write(0..8);
            match are_stopped {
                true => (0..4).for_each(|node| cluster.process(Node(node)).pause()),
                false => (0..4).for_each(|node| cluster.partition(Gateway(0), Node(node))),
            }
            old.leave_write(0..1);
            let new = cluster.attach(&volume, 0);
            let mut zeroing = match is_whole_block {
                true => new.begin_trim(9..10).boxed_local(),
                false => new.begin_trim_part(9, 1).boxed_local(),
            };
            assert_eq!(cluster.world.try_block_on(SECOND, &mut zeroing), None);

            cluster.heal();
            assert_eq!(cluster.wait("the zeroing", zeroing), Outcome::Done);
            new.verify(0..10);
        }
    }
}

#[test]
fn a_write_that_is_still_being_received_does_not_land_on_that_of_a_newer_connection() {
    let (cluster, volume) = one_volume(1);
    let old = cluster.attach(&volume, 0);
    old.write(0..1);
    cluster.world.adjust(|conditions| conditions.large_read_time = 300 * MILLISECOND);
    let earlier = old.begin_write(0..48);
    cluster.world.run_for(10 * MILLISECOND);

    let new = cluster.attach(&volume, 0);
    new.write(0..1);
    assert_eq!(cluster.wait("the earlier write", earlier), Outcome::Disconnected);
    new.verify(0..48);
}

/// TCP sends the abandoned connection's write again only some time after the partition's end.
#[test]
fn a_client_that_falls_back_on_an_older_connection_must_make_a_new_one_and_then_sees_no_late_write() {
    for seed in 0..24 {
        let (cluster, volume) = one_volume(seed);
        cluster.world.adjust(|conditions| conditions.retransmissions_back_off = true);
        let older = cluster.attach(&volume, 0);
        older.write(8..16);
        let abandoned = cluster.attach(&volume, 0);
        abandoned.write(0..8);
        cluster.world.partition_one_way("test", &Gateway(0).to_string());
        abandoned.leave_write(0..1);
        cluster.world.run_for(2 * SECOND);
        drop(abandoned);
        cluster.world.run_for(200 * MILLISECOND);
        cluster.heal();

        assert_eq!(older.try_write(0..8), Outcome::Disconnected);
        let new = cluster.attach(&volume, 0);
        new.write(0..8);
        cluster.world.run_for(5 * SECOND);
        new.verify(0..8);
    }
}

#[test]
fn a_newer_connection_that_only_reads_shuts_nobody_out() {
    let (cluster, volume) = one_volume(1);
    let guest = cluster.attach(&volume, 0);
    for gateway in 0..2 {
        guest.write(0..8);
        cluster.attach(&volume, gateway).verify(0..8);
    }
    guest.write(0..8);
}

#[test]
fn a_connection_that_has_had_another_write_since_it_was_opened_must_connect_again_and_shuts_nobody_out() {
    for (gateway, restarts_controller) in [(0, false), (1, false), (1, true)] {
        let (cluster, volume) = one_volume(1);
        let source = cluster.attach(&volume, 0);
        source.write(0..8);
        let target = cluster.attach(&volume, gateway);
        source.write(0..8);
        if restarts_controller {
            cluster.restart(Controller(0));
        }

        assert_eq!(target.try_write(8..16), Outcome::Disconnected);
        cluster.wait_until("status to explain", || warns(&cluster, "has written since"));
        source.write(0..8);
        cluster.attach(&volume, gateway).write(8..16);
    }
}

#[test]
fn the_death_of_a_writer_s_gateway_does_not_hide_whether_it_wrote_after_a_connection_was_opened() {
    let (cluster, volume) = one_volume(1);
    let writer = cluster.attach(&volume, 0);
    writer.write(0..8);
    let before = cluster.attach(&volume, 1);
    writer.write(0..8);
    let after = cluster.attach(&volume, 1);
    cluster.process(Gateway(0)).lose_power();

    assert_eq!(before.try_write(0..8), Outcome::Disconnected);
    after.write(0..8);
}

#[test]
fn a_new_connection_takes_over_from_a_gateway_that_only_the_controller_reaches() {
    let (cluster, volume) = one_volume(1);
    let old = cluster.attach(&volume, 0);
    old.write(0..8);
    let others = cluster.shape.machines().into_iter().filter(|other| !matches!(other, Controller(_)));
    others.for_each(|other| cluster.partition(Gateway(0), other));

    cluster.wait_until("a write", || cluster.attach(&volume, 1).try_write(0..8) == Outcome::Done);
}

/// The same silence, but this time the fault is with the gateway of the new connection.
#[test]
fn a_handshake_at_a_gateway_that_reaches_only_the_controller_takes_nothing_from_the_writer() {
    let (cluster, volume) = one_volume(1);
    let writer = cluster.attach(&volume, 0);
    writer.write(0..8);
    let others = cluster.shape.machines().into_iter().filter(|other| !matches!(other, Controller(_)));
    others.for_each(|other| cluster.partition(Gateway(1), other));

    let _reader = cluster.attach(&volume, 1);
    assert_eq!(cluster.report_on(&volume).owner.unwrap(), "g0");
    writer.write(0..8);
}

#[test]
fn status_warns_of_two_clients_that_take_turns() {
    for other in 0..2 {
        let (cluster, volume) = one_volume(1);
        let mut last = cluster.attach(&volume, 0);
        for gateway in [other, 0] {
            let next = cluster.attach(&volume, gateway);
            next.write(0..8);
            assert_eq!(std::mem::replace(&mut last, next).try_write(0..8), Outcome::Disconnected);
        }
        cluster.wait_until("the warning", || warns(&cluster, "take turns writing to volume disk"));
    }
}

#[test]
fn only_an_attachment_writes_until_it_is_detached() {
    let (cluster, volume) = one_volume(1);
    let [plain, idle] = [0, 1].map(|gateway| cluster.attach(&volume, gateway));
    plain.write(0..8);
    let uri = attach(&cluster, &volume, 0, Exclusive).unwrap();
    assert!(attach(&cluster, &volume, 1, Exclusive).is_none());
    assert_eq!(plain.try_write(0..8), Outcome::Disconnected);
    assert_eq!(cluster.attach(&volume, 1).try_write(0..8), Outcome::NotPermitted);
    let mut elsewhere = uri.clone();
    elsewhere.gateway = 1;
    assert!(cluster.connect(&volume, &elsewhere).is_none());
    let guest = cluster.connect(&volume, &uri).unwrap();
    guest.write(0..4);
    cluster.attach(&volume, 1).verify(0..8);

    cluster.wait("a detach", cluster.orchestrator_of(&volume).detach()).unwrap();
    assert_eq!(guest.try_write(0..8), Outcome::Disconnected);
    assert_eq!(idle.try_write(0..8), Outcome::Disconnected);
    assert!(cluster.connect(&volume, &uri).is_none());
    cluster.attach(&volume, 1).write(4..8);
    cluster.read_back(&volume, 0);
}

/// Its gateway still reaches the nodes, and nobody seals its open extent until the volume is used again.
#[test]
fn a_forced_attachment_fences_one_whose_gateway_cannot_be_told() {
    let (cluster, volume) = one_volume(1);
    let old = attach(&cluster, &volume, 0, Exclusive).unwrap();
    let zombie = cluster.connect(&volume, &old).unwrap();
    zombie.write(0..1);
    cluster
        .shape
        .machines()
        .into_iter()
        .filter(|other| !matches!(other, Node(_)))
        .for_each(|other| cluster.partition(Gateway(0), other));
    let keep_busy = cluster.world.elapsed() + LEASE - SECOND;
    while cluster.world.elapsed() < keep_busy {
        zombie.leave_write(0..1);
        cluster.world.run_for(SECOND);
    }
    let new = attach(&cluster, &volume, 1, Force).unwrap();

    zombie.leave_write(1..2);
    cluster.world.run_for(100 * MILLISECOND);
    cluster.connect(&volume, &new).unwrap().verify(0..8);
    cluster.black_out();
    cluster.heal();
    assert!(cluster.connect(&volume, &old).is_none());
    cluster.connect(&volume, &new).unwrap().write(0..8);
}

#[test]
fn a_fence_is_completed_by_the_next_controller_though_the_operator_has_stopped_asking() {
    let (cluster, volume) = one_volume(1);
    let zombie = cluster.connect(&volume, &attach(&cluster, &volume, 0, Exclusive).unwrap()).unwrap();
    zombie.write(0..8);
    let orchestrator = cluster.orchestrator_of(&volume);
    cluster.process(Gateway(0)).pause();
    assert!(cluster.world.try_block_on(500 * MILLISECOND, orchestrator.detach()).is_none());
    cluster.restart(Controller(0));
    cluster.ensure_running(Gateway(0));

    cluster.wait_until("the fence", || zombie.try_write(0..1) == Outcome::Disconnected);
}

/// The target connects again, unless it accepts late writes.
#[test]
fn a_migration_hands_over_once_even_if_its_source_has_reconnected_since_the_target_connected() {
    for (gateway, accepts_late_writes) in [(0, false), (1, false), (0, true), (1, true)] {
        let (cluster, volume) = one_volume(1);
        let from = attach(&cluster, &volume, 0, Exclusive).unwrap();
        cluster.connect(&volume, &from).unwrap().write(0..8);
        let orchestrator = cluster.orchestrator_of(&volume);
        let to = cluster
            .wait("an attachment", orchestrator.attach_with(gateway, Migrate, accepts_late_writes))
            .unwrap();
        let mut target = cluster.connect(&volume, &to).unwrap();
        let source = cluster.connect(&volume, &from).unwrap();
        source.write(0..8);
        target.verify(0..8);

        if !accepts_late_writes {
            assert_eq!(target.try_write(0..4), Outcome::Disconnected);
            let advises = || {
                cluster.status().warnings.iter().any(|warning| warning.message.contains("reconnect-delay"))
            };
            cluster.wait_until("status to explain", advises);
            target = cluster.connect(&volume, &to).unwrap();
        }
        target.write(0..4);
        assert_eq!(source.try_write(0..8), Outcome::Disconnected);
        assert!(cluster.connect(&volume, &from).is_none());
        target.verify(0..8);
    }
}

#[test]
fn a_restored_backup_brings_back_no_attachment_that_has_ended() {
    let (cluster, volume) = one_volume(1);
    let uri = attach(&cluster, &volume, 0, Exclusive).unwrap();
    cluster.restore_store_from_itself();
    cluster.restart(Controller(0));
    assert!(cluster.connect(&volume, &uri).is_none());
}

#[test]
fn an_attachment_of_a_shared_volume_cannot_be_made_to_end_the_others() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("disk", 8, Policy::new(3, None).unwrap(), true);
    assert!([Force, Migrate].into_iter().all(|mode| attach(&cluster, &volume, 0, mode).is_none()));
}

#[test]
fn clients_are_listed_from_the_moment_they_connect_until_they_leave() {
    let (cluster, volume) = one_volume(1);
    let list = ListClients { volumes: vec![cluster.report_on(&volume).info.id] };
    let listed = || {
        let mut clients: Vec<_> = cluster
            .ask(&list)
            .clients
            .into_iter()
            .map(|(gateway, client)| (gateway, client.is_writer))
            .collect();
        clients.sort();
        clients
    };
    let writer = cluster.attach(&volume, 0);
    writer.write(0..1);
    let reader = cluster.attach(&volume, 1);
    assert_eq!(listed(), [("g0".into(), true), ("g1".into(), false)]);
    drop(reader);
    // The hang-up takes up to 200 µs to reach the gateway, and the question could overtake it.
    cluster.world.run_for(MILLISECOND / 4);
    assert_eq!(listed(), [("g0".into(), true)]);

    cluster.process(Gateway(0)).pause();
    assert_eq!(cluster.ask(&list).silent_owners, [("g0".into(), list.volumes[0])]);
}

/// The client starts at some moment from just before the deletion until just after it.
#[test]
fn a_client_that_races_with_a_deletion_either_finds_no_volume_or_keeps_it() {
    for cells in [1, 2] {
        let cluster = Cluster::new(1, Shape { cells, ..Shape::roomy(4 * cells) });
        let (host, mut deletions) = (cluster.world.host(), 0);
        let front = Controllers::new(&host, &cluster.shape.front_addresses());
        for round in 0..200 {
            let volume = cluster.create_volume(&format!("v{round}"), 8, Policy::new(3, None).unwrap(), false);
            let connect = async {
                host.sleep(Duration::from_micros(round * round)).await;
                Client::connect(&host, &Gateway(0).nbd_address(), &volume.name).await.ok()
            };
            let delete = async {
                host.sleep(2 * MILLISECOND).await;
                front
                    .call(&DeleteVolumes {
                        names: vec![volume.name.clone()],
                        force: false,
                        seen: Default::default(),
                    })
                    .await
            };
            let (connection, deletion) = cluster.wait("both", join(connect, delete));
            let is_left = cluster.volumes().iter().any(|left| left.info.name == volume.name);
            assert_eq!((connection.is_some(), deletion.is_err()), (is_left, is_left), "round {round}");
            deletions += u32::from(!is_left);
        }
        assert!((1..200).contains(&deletions), "{deletions} deletions");
    }
}

#[test]
fn a_leader_that_has_used_up_its_fencing_tokens_begins_a_new_term_and_guests_write_on() {
    let cluster = Cluster::new(1, Shape { fencing_tokens_per_term: 20, ..Shape::roomy(4) });
    let volume = cluster.create_volume("disk", 16, weir_core::Policy::new(2, None).unwrap(), false);
    let (first_term, lookup) = (cluster.status().term, weir_wire::control::Lookup::of("disk"));
    cluster.attach(&volume, 0).write(0..16);
    let tokens = Vec::from_iter((0..50).map(|_| cluster.ask(&lookup).unwrap().fencing_token));
    assert!(tokens.is_sorted_by(|earlier, later| earlier < later));
    assert!(cluster.status().term.0 >= first_term.0 + 2, "the terms have no end");
    let guest = cluster.attach(&volume, 1);
    guest.write(0..8);
    guest.verify(0..16);
}
