//! How long clients wait when gateways and controllers fail. Times are virtual: they test the rules, not the machine.

use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::Rng;
use weir_core::{PieceId, slot};
use weir_rpc::Link;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Outcome, Shape, Volume};
use weir_wire::WarningCode;
use weir_wire::control::ListNames;
use weir_wire::node::{Class, Put};
use weir_wire::types::{LEASE, NodeState};

use crate::{MILLISECOND, SECOND, replicated};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The promise is 10 s. The rest is for machines that are slower than these.
const WITH_SLACK: Duration = Duration::from_secs(9);

fn with_controllers(seed: u64, controllers: usize) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { controllers, gateways: 3, ..Shape::roomy(6) });
    let volume = replicated(&cluster, 3, 256);
    cluster.attach(&volume, 0).write(0..256);
    (cluster, volume)
}

/// Cuts the power of a busy client's gateway, lets `meanwhile` happen, and returns how long the client stalled.
fn stall_after_death(cluster: &Cluster, volume: &Rc<Volume>, meanwhile: impl FnOnce()) -> Duration {
    let client = cluster.multipath_client(volume, &[0, 1, 2], CLIENT_TIMEOUT);
    cluster.world.run_for(2 * SECOND);
    cluster.process(Gateway(0)).lose_power();
    let died = cluster.world.elapsed();
    meanwhile();
    cluster.world.run_for(SECOND / 10);
    while client.stalled_for() > SECOND / 10 && cluster.world.elapsed() - died < 60 * SECOND {
        cluster.world.run_for(10 * MILLISECOND);
    }
    cluster.world.elapsed() - died
}

/// Cuts the power of the leader's machine. Its node goes too, and its etcd member was the one that led.
fn lose_the_active_controllers_machine(cluster: &Cluster) {
    cluster.process(cluster.active_controller()).lose_power();
    cluster.process(Node(0)).lose_power();
    cluster.stores[0].set_faults(|faults| faults.down = true);
    cluster.world.run_for(SECOND);
    cluster.stores[0].set_faults(|faults| faults.down = false);
}

/// From now on, the controller runs for a millisecond in every `period`.
fn starve(cluster: &Cluster, controller: usize, period: Duration) {
    let (host, process) = (cluster.world.host(), cluster.process(Controller(controller)));
    cluster.world.host().spawn(async move {
        loop {
            process.pause();
            host.sleep(period).await;
            process.resume();
            host.sleep(MILLISECOND).await;
        }
    });
}

#[test]
fn a_read_that_was_forwarded_to_a_dead_owner_waits_no_longer_than_its_lease() {
    let (cluster, volume) = with_controllers(1, 1);
    let (owner, reader) = (cluster.attach(&volume, 0), cluster.attach(&volume, 1));
    owner.write(0..1);
    reader.verify(0..1);
    cluster.process(Gateway(0)).lose_power();
    let died = cluster.world.elapsed();
    cluster.world.run_for(CLIENT_TIMEOUT);
    reader.verify(0..1);
    let stall = cluster.world.elapsed() - died;
    assert!(stall < LEASE + SECOND, "{stall:?}");
}

#[test]
fn a_dead_gateway_is_replaced_in_time_though_the_controller_and_an_etcd_member_die_with_it_or_after() {
    for (seed, later) in (1..).zip([0, 900, 2000, 3500, 5000]) {
        let (cluster, volume) = with_controllers(seed, 3);
        let stall = stall_after_death(&cluster, &volume, || {
            cluster.world.run_for(later * MILLISECOND);
            lose_the_active_controllers_machine(&cluster);
        });
        assert!(stall < WITH_SLACK, "{stall:?}, with the controller lost {later} ms later");
    }
}

#[test]
fn a_caller_does_not_go_back_to_a_silent_controller_while_its_successor_is_being_elected() {
    let (cluster, _) = with_controllers(1, 3);
    cluster.world.run_for(SECOND);
    cluster.process(cluster.active_controller()).lose_power();
    cluster.stores[0].set_faults(|faults| faults.down = true);
    let (host, store) = (cluster.world.host(), cluster.stores[0].clone());
    cluster.world.host().spawn(async move {
        host.sleep(SECOND * 3 / 4).await;
        store.set_faults(|faults| faults.down = false);
    });
    let asked = cluster.world.elapsed();
    cluster.status();
    // The election ends during what would be its second wait of 1.5 s.
    let waited = cluster.world.elapsed() - asked;
    assert!((1600 * MILLISECOND..2800 * MILLISECOND).contains(&waited), "{waited:?}");
}

#[test]
fn a_controller_that_keeps_restarting_does_not_keep_a_dead_gateways_lease_alive() {
    let (cluster, volume) = with_controllers(1, 1);
    let (host, reader) = (cluster.world.host(), cluster.attach(&volume, 1));
    cluster.process(Gateway(0)).lose_power();
    let (died, mut read) = (host.now(), Box::pin(reader.begin_read(0..1)));
    let outcome = (0..10).find_map(|_| {
        let outcome = cluster.world.try_block_on(2200 * MILLISECOND, &mut read);
        cluster.restart(Controller(0));
        outcome
    });
    assert!(outcome == Some(Outcome::Done) && host.now() - died < WITH_SLACK, "{:?}", host.now() - died);
}

#[test]
fn a_controller_that_keeps_stalling_does_not_keep_a_dead_gateways_lease_alive() {
    let (cluster, volume) = with_controllers(1, 1);
    let stall = stall_after_death(&cluster, &volume, || {
        for _ in 0..8 {
            cluster.process(Controller(0)).pause();
            cluster.world.run_for(500 * MILLISECOND);
            cluster.ensure_running(Controller(0));
            cluster.world.run_for(250 * MILLISECOND);
        }
    });
    assert!(stall < WITH_SLACK, "{stall:?}");
}

#[test]
fn a_starved_controller_gives_way_before_any_lease_runs_out() {
    for period in [500, 800, 1100] {
        let (cluster, volume) = with_controllers(1, 3);
        let (guest, before) = (cluster.attach(&volume, 0), cluster.status());
        let Controller(leader) = cluster.active_controller() else { unreachable!() };
        starve(&cluster, leader, period * MILLISECOND);
        for _ in 0..100 {
            assert_eq!(cluster.world.try_block_on(SECOND / 10, guest.begin_read(0..1)), Some(Outcome::Done));
            cluster.world.run_for(SECOND / 5);
        }
        assert_eq!(cluster.status().term.0, before.term.0 + 1, "stalls of {period} ms");
    }
}

#[test]
fn controllers_that_are_all_starved_keep_their_leader_and_still_renew_leases() {
    for controllers in [1, 3] {
        let (cluster, volume) = with_controllers(1, controllers);
        let (guest, term) = (cluster.attach(&volume, 0), cluster.status().term);
        (0..controllers).for_each(|nth| starve(&cluster, nth, (500 + 7 * nth as u32) * MILLISECOND));
        for _ in 0..300 {
            assert_eq!(cluster.world.try_block_on(SECOND / 10, guest.begin_read(0..1)), Some(Outcome::Done));
            cluster.world.run_for(SECOND / 5);
        }
        assert_eq!(cluster.status().term, term);
    }
}

/// Injects one fault into the control plane, or ends one, and then lets up to 1.5 s pass.
fn disrupt_the_controllers(cluster: &Cluster, rng: &mut impl Rng) -> Duration {
    let (controller, store) = (Controller(rng.random_range(0..3)), &cluster.stores[0]);
    match rng.random_range(0..10) {
        0 => cluster.process(controller).lose_power(),
        1 => cluster.restart(controller),
        2 | 3 => cluster.process(controller).pause(),
        4 => store.set_faults(|faults| _ = faults.cut_off.insert(controller.to_string())),
        5 => store.set_faults(|faults| faults.down = true),
        6 => store.set_faults(|faults| (faults.unknown_percent, faults.latency) = (20, 100 * MILLISECOND)),
        _ => {
            store.set_faults(|faults| *faults = Default::default());
            (0..3).for_each(|nth| cluster.ensure_running(Controller(nth)));
        }
    }
    rng.random_range(0..1500) * MILLISECOND
}

/// The owner comes and goes, so that what is left of its lease is recorded, inherited and deleted in every order.
#[test]
fn however_controllers_fail_an_owner_has_stopped_serving_before_its_successor_writes() {
    for seed in 0..200 {
        let (cluster, volume) = with_controllers(seed, 3);
        let (mut rng, owner) = (cluster.world.host().rng(), cluster.attach(&volume, 0));
        let mut successor = cluster.attach(&volume, 1);
        let cut_off = || (0..3).for_each(|nth| cluster.partition(Gateway(0), Controller(nth)));
        for _ in 0..rng.random_range(0..16) {
            if rng.random() {
                cut_off()
            } else {
                cluster.world.heal()
            }
            cluster.world.run_for(disrupt_the_controllers(&cluster, &mut rng));
        }
        cut_off();

        let mut write = Box::pin(successor.begin_write(0..1));
        loop {
            match cluster.world.try_block_on(disrupt_the_controllers(&cluster, &mut rng), &mut write) {
                None => continue,
                Some(Outcome::Done) => break,
                Some(_) => cluster.stores[0].set_faults(|faults| *faults = Default::default()),
            }
            // Its own session has ended.
            (0..3).for_each(|nth| cluster.ensure_running(Controller(nth)));
            successor = cluster.attach(&volume, 1);
            write = Box::pin(successor.begin_write(0..1));
        }
        let read = cluster.world.try_block_on(SECOND, owner.begin_read(0..1));
        assert_ne!(read, Some(Outcome::Done), "seed {seed}");
    }
}

fn lose_the_store_for(cluster: &Cluster, time: Duration) {
    cluster.stores[0].set_faults(|faults| faults.down = true);
    cluster.world.run_for(time);
    cluster.stores[0].set_faults(|faults| faults.down = false);
}

#[test]
fn nodes_that_were_rebuilt_long_ago_are_not_waited_for_after_an_outage_of_the_store() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..Shape::roomy(8) });
    let guest = cluster.attach(&replicated(&cluster, 2, 8), 0);
    guest.write(0..8);
    cluster.restart(cluster.active_controller());
    for node in 0..2 {
        cluster.world.run_for(10 * SECOND);
        cluster.process(Node(node)).lose_power();
        cluster.world.run_for(25 * SECOND);
    }
    lose_the_store_for(&cluster, 8 * SECOND);
    assert_eq!(cluster.world.try_block_on(3 * SECOND, guest.begin_read(0..8)), Some(Outcome::Done));
}

#[test]
fn a_store_that_keeps_going_away_for_half_a_lease_stalls_no_read() {
    let (cluster, volume) = with_controllers(1, 1);
    let guest = cluster.attach(&volume, 0);
    for _ in 0..15 {
        lose_the_store_for(&cluster, 3200 * MILLISECOND);
        assert_eq!(cluster.world.try_block_on(SECOND / 10, guest.begin_read(0..1)), Some(Outcome::Done));
        cluster.world.run_for(600 * MILLISECOND);
    }
}

#[test]
fn refused_writes_are_named_across_failovers_until_one_succeeds_anywhere_or_for_an_hour() {
    for writes_again in [true, false] {
        let cluster = Cluster::new(1, Shape::of_mebibytes(&[8; 4]));
        let volume = replicated(&cluster, 3, 20_000);
        let is_named_after_failover = || {
            cluster.world.run_for(5 * SECOND);
            cluster.restart(Controller(0));
            cluster.world.run_for(15 * SECOND);
            cluster.status().warns(WarningCode::WritesWereRefused)
        };
        cluster.attach(&volume, 0).fill(20_000);
        assert!(is_named_after_failover() && is_named_after_failover());
        match writes_again {
            true => cluster.attach(&volume, 1).write(0..1),
            false => cluster.world.run_for(3550 * SECOND),
        }
        assert!(!is_named_after_failover());
    }
}

/// Two nodes take the successor's extents from a gateway, but never hear from the successor itself.
#[test]
fn a_deposed_leader_that_wakes_up_deletes_none_of_its_successors_pieces() {
    let mut scenes = 0;
    for seed in 0..12 {
        let (sizes, unaware) = (Shape::of_mebibytes(&[32, 32, 32, 32, 32, 32, 128, 128]), [6, 7]);
        let shape = Shape { controllers: 2, rebuild_after: 3600 * SECOND, throttle: false, ..sizes };
        let cluster = Cluster::without_nodes(seed, shape, &unaware);
        let volume = replicated(&cluster, 2, 1024);
        unaware.into_iter().for_each(|node| cluster.ensure_running(Node(node)));
        let guest = cluster.attach(&volume, 0);
        guest.write(0..1);
        // Their next inventories fall due during the pause.
        cluster.world.run_for(8 * SECOND + seed as u32 * 150 * MILLISECOND);
        let deposed = cluster.active_controller();
        let successor = Controller(usize::from(deposed == Controller(0)));
        let keep_unaware = || unaware.into_iter().for_each(|node| cluster.partition(successor, Node(node)));
        keep_unaware();
        cluster.shape.machines().into_iter().for_each(|other| cluster.partition(deposed, other));
        cluster.world.sever(&Gateway(0).to_string(), &deposed.to_string());
        cluster.process(deposed).pause();
        cluster.stores[0].set_faults(|faults| _ = faults.cut_off.insert(deposed.to_string()));
        guest.write(0..1024);
        cluster.world.run_for(2 * SECOND);
        let is_only_on_unaware = |nodes: &[String]| nodes.iter().all(|node| node.as_str() >= "n6");
        scenes += usize::from(cluster.extents().iter().any(|it| is_only_on_unaware(&it.nodes)));
        cluster.world.heal();
        keep_unaware();
        cluster.partition(deposed, successor);
        cluster.process(deposed).resume();
        cluster.world.run_for(10 * SECOND);
        cluster.heal();
        cluster.read_back(&volume, 1);
    }
    assert!(scenes > 0);
}

/// To the leader, this looks just as if another had recovered the cell onto a new store, and had placed that piece.
#[test]
fn a_leader_that_reaches_no_recorders_deletes_no_piece_that_could_be_a_successors() {
    let cluster = Cluster::new(0, Shape { rebuild_after: 3600 * SECOND, ..Shape::roomy(7) });
    replicated(&cluster, 2, 8);
    // The node's next inventory falls due just after the cut.
    cluster.world.run_for(9700 * MILLISECOND - cluster.world.elapsed());
    (1..7).for_each(|node| crate::cut_off(&cluster, Node(node)));
    let (piece, mut slots, (heat, is_urgent)) = (PieceId(1 << 43), Default::default(), Default::default());
    slot::push(&mut slots, &[7; 4096], Default::default());
    let put = Put { piece, capacity_slots: 1, at: 0, last: true, class: Class::Repair, heat, is_urgent };
    let link = Link::new(&cluster.world.host(), &Node(0).address());
    cluster.wait("a piece", link.call_with(&put, slots.freeze())).unwrap().0.unwrap();
    let is_held = || cluster.pieces_on(0).unwrap().iter().any(|held| held.piece == piece);
    cluster.world.run_for(30 * SECOND);
    assert!(is_held(), "the piece has been deleted");
    cluster.heal();
    cluster.world.run_for(120 * SECOND);
    assert!(!is_held());
}

/// That is what tens of thousands of guests bring about when they connect together.
#[test]
fn a_leader_that_holds_all_the_calls_that_it_can_keeps_its_term_its_nodes_and_its_gateways() {
    let (cluster, volume) = with_controllers(1, 3);
    let (guest, before) = (cluster.attach(&volume, 0), cluster.status());
    let (host, link) =
        (cluster.world.host(), Link::new(&cluster.world.host(), &cluster.active_controller().address()));
    cluster.stores[0].set_faults(|faults| faults.delay = SECOND);
    let calls = FuturesUnordered::from_iter((0..70_000).map(|_| link.call(&ListNames)));
    let answers = cluster.wait("the answers", async {
        let answers: Vec<_> = calls.collect().await;
        host.sleep(3 * SECOND).await;
        answers
    });
    let sent_away = answers.into_iter().filter(|answer| answer.as_ref().unwrap().is_err()).count();
    assert!((1..5000).contains(&sent_away), "{sent_away} calls were sent away");

    let after = cluster.status();
    assert_eq!(after.term, before.term);
    assert!(after.nodes.iter().all(|node| node.state == NodeState::Up));
    guest.write(0..1);
}
