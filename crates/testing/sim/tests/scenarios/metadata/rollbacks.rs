//! The metadata store goes back in time. That must be detected, or do no harm.

use std::rc::Rc;
use std::time::Duration;

use rand::Rng;
use weir_commands::admin::MaintainNode;
use weir_core::Policy;
use weir_metastore::store::Image;
use weir_sim::Machine::{Controller, Gateway, Node};
use weir_sim::{Cluster, Guest, Outcome, Shape, Volume};
use weir_wire::types::{LEASE, NodeState};
use weir_world::DiskFaults;

use crate::{MILLISECOND, SECOND, cut_off, is_read_within, replicated, write_by_giving_up};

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
            (0..4).for_each(|node| cluster.ensure_running(Node(node)));
        }
        cluster.ensure_running(Controller(0));
        cluster.ensure_running(Gateway(0));
        cluster.world.run_for(100 * MILLISECOND);
        assert!(!is_read_within(&cluster, &volume, 0, 20 * SECOND));
        assert!(cluster.status().warnings.iter().any(|warning| warning.message.contains("store is current")));
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 0, 20 * SECOND));
    }
}

#[test]
fn status_does_not_advise_forgetting_the_nodes_that_refuse_an_old_store() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 5 * SECOND, ..Shape::roomy(7) });
    let volume = replicated(&cluster, 2, 8);
    let old = cluster.stores[0].image();
    cluster.attach(&volume, 0).write(0..8);
    cluster.world.run_for(30 * SECOND);
    cluster.black_out();
    cluster.stores[0].replace(old);
    // With any more, the store would be recovered.
    cluster.heal_but_for(&[0, 1, 2, 3]);
    cluster.world.run_for(15 * SECOND);
    let warnings = cluster.status().warnings;
    assert!(warnings[0].message.contains("older than"), "{warnings:?}");
    assert!(
        !warnings.iter().any(|it| it.message.contains("Forget") || it.message.contains("vanished")),
        "{warnings:?}"
    );
}

#[test]
fn a_store_that_is_rolled_back_by_less_than_a_heartbeat_serves_no_old_data() {
    weir_sim::give_word_in_advance();
    for are_holders_late in [false, true] {
        let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(7) });
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(30 * SECOND);
        // Only the nodes that take the extent hear anything between the image and the blackout.
        let homes = cluster.first_extent_nodes();
        let staying = [homes[0], (0..7).find(|node| !homes.contains(node)).unwrap()];
        let away = (0..7).filter(|node| !staying.contains(node));
        away.clone().for_each(|node| cut_off(&cluster, Node(node)));
        let (old, known) = (cluster.stores[0].image(), cluster.extents());
        cluster.world.run_for(2 * SECOND);
        write_by_giving_up(&cluster, &guest, || away.for_each(|node| crate::give_up(&cluster, node)));
        let mut holders = cluster.extents();
        holders.retain(|extent| known.iter().all(|old| old.id != extent.id));
        cluster.black_out();
        let current = cluster.stores[0].image();
        cluster.stores[0].replace(old);
        cluster.heal();

        let is_holder =
            |node: &usize| holders.iter().any(|extent| extent.nodes.contains(&Node(*node).to_string()));
        assert!((2..=3).contains(&(0..7).filter(is_holder).count()), "a majority must know no better");
        let late = (0..7).filter(is_holder).filter(|_| are_holders_late);
        late.for_each(|node| cluster.partition(Controller(0), Node(node)));
        assert!(!is_read_within(&cluster, &volume, 1, 10 * SECOND) || !are_holders_late);
        cluster.heal();
        assert!(is_read_within(&cluster, &volume, 1, 10 * SECOND));
        assert!(!cluster.status().warnings.iter().any(|it| it.message.contains("store is older")));

        cluster.black_out();
        cluster.stores[0].replace(current);
        cluster.heal();
        cluster.attach(&volume, 0).verify(0..8);
    }
}

#[test]
fn a_gateway_exposes_a_store_that_has_forgotten_giving_it_a_volume() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 8);
    cluster.world.run_for(2 * SECOND);
    let guest = cluster.attach(&volume, 0);
    let old = cluster.stores[0].image();
    guest.verify(0..8);
    cluster.process(Controller(0)).lose_power();
    cluster.stores[0].replace(old);
    (0..4).for_each(|node| cluster.partition(Controller(0), Node(node)));
    cluster.ensure_running(Controller(0));
    cluster.wait_until("the rollback to come to light", || {
        cluster
            .status()
            .warnings
            .iter()
            .any(|warning| warning.message.contains("older than one that g0 has seen"))
    });
}

/// A guest on gateway 0, and a store that will go back to `old` behind its back.
struct Stage<'a> {
    cluster: &'a Cluster,
    volume: Rc<Volume>,
    guest: Guest<'a>,
    old: Image,
}

impl<'a> Stage<'a> {
    /// In `old`, the guest's lease has been on record as over for a second and `more`.
    fn after_a_silence(cluster: &'a Cluster, copies: u8, more: Duration, meanwhile: impl FnOnce()) -> Self {
        let volume = replicated(cluster, copies, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.stop_gateway(1);
        cut_off(cluster, Gateway(0));
        meanwhile();
        cluster.world.run_for(LEASE + SECOND + more);
        let old = cluster.stores[0].image();
        cluster.world.heal();
        Self { cluster, volume, guest, old }
    }

    fn roll_back(&self) {
        self.cluster
            .shape
            .controllers_of(0)
            .for_each(|controller| self.cluster.process(controller).lose_power());
        self.cluster.stores[0].replace(self.old.clone());
    }

    /// The guest is cut off, and the controllers stay `down` for a while. Another guest then has `time` to write.
    /// The first guest's read need not be answered. An answer is checked.
    fn write_elsewhere(self, down: Duration, time: Duration) {
        let Self { cluster, volume, guest, .. } = self;
        cut_off(cluster, Gateway(0));
        cluster.ensure_running(Gateway(1));
        let successor = cluster.multipath_client(&volume, &[1], 10 * SECOND);
        cluster.world.run_for(down);
        cluster.shape.controllers_of(0).for_each(|controller| cluster.ensure_running(controller));
        cluster.world.run_for(time);
        drop(successor);
        cluster.world.try_block_on(SECOND, guest.begin_read(0..8));
    }
}

/// The store goes back to when the lease was on record as over, just as the gateway has had it renewed.
#[test]
fn a_rollback_does_not_cut_short_the_lease_of_a_gateway_that_had_been_silent() {
    for seed in 0..24 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        // With a notification to deliver, the renewal is answered without delay.
        let stage =
            Stage::after_a_silence(&cluster, 2, seed as u32 * 20 * MILLISECOND, || cluster.restart(Node(0)));
        stage.guest.verify(0..8);
        stage.roll_back();
        stage.write_elsewhere(Duration::ZERO, 3 * SECOND);
    }
}

/// As above, but the nodes hear nothing of the renewal: they are cut off, or the controller changes just then.
#[test]
fn a_rollback_that_no_node_could_expose_does_not_cut_short_a_lease() {
    for seed in 0..120 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let stage = Stage::after_a_silence(&cluster, 2, seed as u32 * 20 * MILLISECOND, || ());
        if seed % 2 == 0 {
            cluster.world.run_for((seed as u32 * 7 % 50) * 10 * MILLISECOND);
            cluster.restart(Controller(0));
            stage.guest.verify(0..8);
        } else {
            (0..4).for_each(|node| cut_off(&cluster, Node(node)));
            cluster.world.try_block_on(3 * SECOND, stage.guest.begin_read(0..8));
        }
        cluster.world.heal();
        stage.roll_back();
        stage.write_elsewhere(Duration::ZERO, 3 * SECOND);
    }
}

#[test]
fn a_rollback_that_few_nodes_could_expose_waits_for_them() {
    for (nodes, copies, holders, down) in [(4, 2, 1, 0), (4, 2, 1, 3), (7, 3, 2, 3), (7, 3, 1, 3)] {
        for seed in 0..60 {
            let cluster = Cluster::new(seed, Shape::roomy(nodes));
            let stage = Stage::after_a_silence(&cluster, copies, seed as u32 * 20 * MILLISECOND, || ());
            (holders..nodes).for_each(|node| cut_off(&cluster, Node(node)));
            cluster.world.run_for(5 * SECOND);
            cluster.world.try_block_on(3 * SECOND, stage.guest.begin_read(0..8));
            stage.roll_back();
            cluster.world.heal();
            stage.write_elsewhere(down * SECOND + seed as u32 * 7 * MILLISECOND, 1500 * MILLISECOND);
        }
    }
}

/// After an outage of every controller, a node may be seconds late in finding the new one.
#[test]
fn a_gateway_whose_renewal_too_few_nodes_know_of_waits_and_status_says_so() {
    for ((nodes, copies, holders), seed) in
        [(4, 2, 1), (7, 3, 2)].into_iter().flat_map(|shape| (50..150).map(move |seed| (shape, seed)))
    {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(nodes) });
        let stage = Stage::after_a_silence(&cluster, copies, seed as u32 % 60 * 20 * MILLISECOND, || ());
        (holders..nodes).for_each(|node| cut_off(&cluster, Node(node)));
        cluster.world.run_for(5 * SECOND);
        assert_eq!(cluster.world.try_block_on(3 * SECOND, stage.guest.begin_read(0..8)), None);
        assert!(cluster.status().warnings.iter().any(|warning| warning.message.contains("The lease of g0")));
        stage.roll_back();
        cluster.world.heal();
        stage.write_elsewhere(seed as u32 * 7 * MILLISECOND, 3 * SECOND);
    }
}

#[test]
fn a_recorder_that_is_cordoned_is_waited_for_like_any_other() {
    for (is_drained, seed) in (50..150).flat_map(|seed| [(false, seed), (true, seed)]) {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(5) });
        let stage = Stage::after_a_silence(&cluster, 2, seed as u32 % 60 * 20 * MILLISECOND, || {
            if is_drained {
                assert!(cluster.drain(0));
            } else {
                cluster.ask(&MaintainNode { name: Node(0).to_string(), period: 600 * SECOND }).unwrap();
            }
            // Otherwise a call that was on its way would tell them of the renewal when the network heals.
            (2..5).for_each(|node| cut_off(&cluster, Node(node)));
        });
        (2..5).for_each(|node| cut_off(&cluster, Node(node)));
        cluster.world.run_for(5 * SECOND);
        stage.guest.verify(0..8);
        stage.roll_back();
        cluster.world.heal();
        (0..seed as usize % 3).for_each(|node| cut_off(&cluster, Node(node)));
        stage.write_elsewhere(seed as u32 * 7 * MILLISECOND, 3 * SECOND);
    }
}

/// The guest only reads, so no append tells the nodes that it has the volume.
#[test]
fn a_store_that_has_forgotten_a_grant_gives_the_volume_to_nobody_else() {
    for seed in 0..40 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 8);
        cluster.attach(&volume, 1).write(0..8);
        cluster.stop_gateway(1);
        cluster.world.run_for(10 * SECOND + seed as u32 * 10 * MILLISECOND);
        let (guest, old) = (cluster.attach(&volume, 0), cluster.stores[0].image());
        guest.verify(0..8);
        if seed % 2 == 0 {
            (0..4).for_each(|node| cluster.restart(Node(node)));
        }
        let stage = Stage { cluster: &cluster, volume, guest, old };
        stage.roll_back();
        stage.write_elsewhere(Duration::ZERO, 3 * SECOND);
    }
}

fn swap_store(cluster: &Cluster, image: &Image) {
    cluster.shape.controllers_of(0).for_each(|controller| cluster.process(controller).lose_power());
    cluster.stores[0].replace(image.clone());
    cluster.shape.controllers_of(0).for_each(|controller| cluster.ensure_running(controller));
}

/// It needs no grant, only a renewal.
#[test]
fn an_owner_whose_replacement_is_rolled_back_does_not_serve_again() {
    for seed in 0..40 {
        let cluster = Cluster::new(seed, Shape { controllers: [1, 3][seed as usize % 2], ..Shape::roomy(6) });
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.world.run_for(10 * SECOND);
        cut_off(&cluster, Gateway(0));
        // These nodes have not seen the newer metadata version.
        let ignorant: Vec<_> =
            (0..6).filter(|node| !cluster.first_extent_nodes().contains(node)).take(2).collect();
        ignorant.iter().for_each(|&node| cluster.process(Node(node)).lose_power());
        cluster.world.run_for(seed as u32 % 3 * 2 * SECOND);
        let old = cluster.stores[0].image();
        cluster.attach(&volume, 1).write(0..8);
        cluster.process(Gateway(1)).lose_power();

        swap_store(&cluster, &old);
        cluster.world.heal();
        ignorant.iter().for_each(|&node| cluster.ensure_running(Node(node)));
        let late = (0..6).filter(|node| seed % 4 < 2 && !ignorant.contains(node));
        late.for_each(|node| cut_off(&cluster, Node(node)));
        let outcome = cluster.world.try_block_on(20 * SECOND, guest.begin_read(0..8));
        assert_eq!(outcome, (seed % 4 >= 2).then_some(Outcome::Disconnected));
    }
}

#[test]
fn an_old_store_gives_no_lease_that_the_true_one_would_not_wait_for() {
    for seed in 0..40 {
        let cluster = Cluster::new(seed, Shape::roomy(4));
        let volume = replicated(&cluster, 2, 8);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..8);
        cluster.stop_gateway(1);
        cluster.world.run_for(10 * SECOND);
        cut_off(&cluster, Gateway(0));
        let false_store = cluster.stores[0].image();
        cluster.world.run_for((3 + seed as u32 % 5) * SECOND);
        let stage = Stage { cluster: &cluster, volume, guest, old: cluster.stores[0].image() };

        swap_store(&cluster, &false_store);
        cluster.world.heal();
        (0..4 * (seed as usize % 2)).for_each(|node| cut_off(&cluster, Node(node)));
        cluster.world.run_for(20 * SECOND);
        stage.roll_back();
        cluster.world.heal();
        stage.write_elsewhere(Duration::ZERO, 4500 * MILLISECOND);
    }
}

#[test]
fn a_frozen_leader_that_finds_its_own_head_again_does_not_carry_on() {
    for seed in 0..40 {
        let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(6) });
        let volume = replicated(&cluster, 3, 8);
        cluster.attach(&volume, 1).write(0..8);
        cluster.stop_gateway(1);
        cluster.ensure_running(Gateway(1));
        cluster.world.run_for(10 * SECOND + seed as u32 * 10 * MILLISECOND);
        let (leader, writer) = (cluster.active_controller(), cluster.attach(&volume, 1));
        [leader, Gateway(1)].into_iter().for_each(|machine| cluster.process(machine).pause());
        cluster.world.run_for(50 * MILLISECOND);
        let old = cluster.stores[0].image();
        cluster.partition(Gateway(0), leader);
        // These are the members of the rollback quorum that the leader will call. It then has only the length of its
        // absence to go by.
        let ignorant = (0..2).filter(|_| seed % 2 == 0).map(Node);
        ignorant.for_each(|node| cut_off(&cluster, node));
        let guest = cluster.attach(&volume, 0);
        guest.verify(0..8);

        let others = cluster.shape.controllers_of(0).filter(|&other| other != leader);
        others.for_each(|other| cluster.process(other).lose_power());
        cluster.stores[0].replace(old);
        if seed % 2 == 0 {
            cluster.world.heal();
            cut_off(&cluster, Gateway(0));
            (2..6).for_each(|node| cut_off(&cluster, Node(node)));
        }
        cluster.ensure_running(leader);
        cluster.world.run_for(20 * MILLISECOND);
        cluster.ensure_running(Gateway(1));
        cluster.world.run_for(seed as u32 * 10 * MILLISECOND);
        cluster.world.try_block_on(3 * SECOND, writer.begin_write(0..8));
        cluster.world.try_block_on(SECOND, guest.begin_read(0..8));
    }
}

#[test]
fn status_says_what_to_do_when_too_few_nodes_are_left_to_record_a_grant() {
    let cluster = Cluster::new(1, Shape::roomy(7));
    let volume = replicated(&cluster, 2, 8);
    (0..5).for_each(|node| cluster.process(Node(node)).lose_power());
    cluster.wait_until("status to say what would help", || {
        cluster.status().warnings.iter().any(|warning| warning.message.contains("forget those that are gone"))
    });
    (0..5).for_each(|node| cluster.forget(node));
    cluster.attach(&volume, 0).verify(0..8);
}

/// Unlike the next scenario, this has writes between the rollbacks. So no node is lost, which could lose the last of them.
#[test]
fn three_gateways_behave_as_one_disk_whichever_store_is_put_in_when() {
    for seed in 0..600 {
        let (nodes_per_machine, machines) = (1 + usize::from(seed % 5 == 0), 3 + seed % 6);
        let shape = Shape {
            controllers: [1, 3][seed / 6 % 2],
            gateways: 3,
            nodes_per_machine,
            rebuild_after: 3600 * SECOND,
            ..Shape::roomy(nodes_per_machine * machines)
        };
        let cluster = Cluster::new(seed as u64, shape);
        let (world, mut rng) = (&cluster.world, cluster.world.host().rng());
        let volume = cluster.create_volume("disk", 8, Policy::new(2, None).unwrap(), seed % 7 < 2);
        let mut guests = [0, 1, 2].map(|gateway| Some(cluster.attach(&volume, gateway)));
        world.run_for(LEASE + SECOND);
        let mut images = Vec::new();
        for step in 0..30 {
            images.push(cluster.stores[0].image());
            let (gateway, limit) = (rng.random_range(0..3), rng.random_range(100..8000) * MILLISECOND);
            match rng.random_range(0..20) {
                what @ 0..9 => {
                    let guest =
                        guests[gateway].take().or_else(|| cluster.try_attach(&volume, gateway, SECOND));
                    guests[gateway] = guest.filter(|guest| {
                        let outcome = match what {
                            0..3 => world.try_block_on(limit, guest.begin_write(0..8)),
                            _ => world.try_block_on(limit, guest.begin_read(0..8)),
                        };
                        outcome != Some(Outcome::Disconnected)
                    });
                }
                9 => cut_off(&cluster, Gateway(gateway)),
                10 => world.run_for(limit),
                11 | 12 if step > 10 => swap_store(&cluster, &images[step - rng.random_range(0..6)]),
                _ => trouble(&cluster, &mut rng),
            }
        }
    }
}

/// Injects one fault into a node, a controller or the guest's gateway, or ends all faults.
fn trouble(cluster: &Cluster, rng: &mut impl Rng) {
    let node = rng.random_range(0..cluster.shape.nodes());
    match rng.random_range(0..12) {
        0 | 1 => cut_off(cluster, Gateway(0)),
        2 => cut_off(cluster, Node(node)),
        3 => (node..cluster.shape.nodes()).for_each(|node| cut_off(cluster, Node(node))),
        4 => (0..node).for_each(|node| cluster.restart(Node(node))),
        5 => cluster.process(Node(node)).pause(),
        6 => cluster.restart(Controller(rng.random_range(0..cluster.shape.controllers))),
        7 => (0..=node).for_each(|node| cluster.ensure_running(Node(node))),
        _ => cluster.world.heal(),
    }
}

#[test]
fn whoever_is_away_or_restarts_and_wherever_the_store_goes_back_to_no_read_is_stale() {
    for seed in 0..1500 {
        let shape = Shape { controllers: [1, 3][seed % 2], ..Shape::roomy(3 + seed % 7) };
        let cluster = Cluster::new(seed as u64, shape);
        let (mut rng, volume) = (cluster.world.host().rng(), replicated(&cluster, 2, 8));
        cluster.attach(&volume, 1).write(0..8);
        cluster.stop_gateway(1);
        cluster.world.run_for(LEASE + SECOND);

        let (guest, mut images) = (cluster.attach(&volume, 0), Vec::new());
        for _ in 0..rng.random_range(1..8) {
            images.push(cluster.stores[0].image());
            trouble(&cluster, &mut rng);
            if rng.random() {
                cluster.world.try_block_on(3 * SECOND, guest.begin_read(0..8));
            } else {
                cluster.world.run_for(rng.random_range(0..8000) * MILLISECOND);
            }
        }
        (0..rng.random_range(0..4)).for_each(|_| trouble(&cluster, &mut rng));
        let old = images.into_iter().rev().take(rng.random_range(1..4)).last().unwrap();
        let [down, time] = [0..1000, 500..4000].map(|range| rng.random_range(range) * MILLISECOND);
        let stage = Stage { cluster: &cluster, volume, guest, old };
        stage.roll_back();
        stage.write_elsewhere(down, time);
    }
}

#[test]
fn a_gateway_that_had_been_silent_reads_again_though_no_node_can_store_anything() {
    let cluster = Cluster::new(1, Shape::roomy(3));
    let volume = replicated(&cluster, 2, 8);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    cluster.stop_gateway(1);
    for disk in (0..3).flat_map(|node| cluster.drives_of(node, "")) {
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
fn a_gateway_that_had_been_silent_reads_again_with_as_many_nodes_dead_as_its_policy_allows() {
    for (nodes, copies) in [(3, 2), (4, 3), (5, 3), (7, 3)] {
        let cluster = Cluster::new(1, Shape::roomy(nodes));
        let dead = (0..usize::from(copies) - 1).map(|node| cluster.process(Node(node)));
        let stage = Stage::after_a_silence(&cluster, copies, Duration::ZERO, || {
            dead.for_each(|node| node.lose_power())
        });
        stage.guest.verify(0..8);
    }
}

/// The other nodes go back with the store, so only the suspect ones know of the successor and of what it had written.
#[test]
fn a_leader_that_wakes_waits_for_the_suspect_nodes_that_its_lost_successor_may_have_written_to() {
    for (seed, suspect_for) in (0..20).map(|seed| (seed, 6)).chain((0..4).map(|seed| (seed, 310))) {
        let cluster =
            Cluster::new(seed, Shape { controllers: 3, rebuild_after: 3600 * SECOND, ..Shape::roomy(6) });
        let volume = replicated(&cluster, 2, 8);
        cluster.attach(&volume, 0).write(0..8);
        cluster.world.run_for(30 * SECOND);
        let (leader, homes) = (cluster.active_controller(), cluster.first_extent_nodes());
        let others: Vec<_> = cluster.shape.controllers_of(0).filter(|&other| other != leader).collect();
        let suspects: Vec<_> = (0..6).filter(|node| !homes.contains(node)).take(2).collect();
        suspects.iter().for_each(|&node| cut_off(&cluster, Node(node)));
        cluster.stop_gateway(1);
        cluster.world.run_for(suspect_for * SECOND + seed as u32 * 10 * MILLISECOND);
        cluster.process(leader).pause();
        cluster.world.run_for(50 * MILLISECOND);
        let old = cluster.stores[0].image();
        let ignorant = (0..6).filter(|node| !suspects.contains(node));
        let images: Vec<_> = ignorant.map(|node| (node, cluster.image_of(node))).collect();
        cluster.world.heal();
        let knowing = suspects.iter().map(|&node| Node(node)).chain(others).chain([Gateway(0)]);
        let all = cluster.shape.machines().into_iter().filter(|&machine| machine != leader);
        all.for_each(|machine| cluster.partition(machine, leader));
        cluster.world.run_for(7 * SECOND);
        cluster.attach(&volume, 0).write(0..8);

        knowing.clone().for_each(|machine| cluster.process(machine).lose_power());
        images.iter().for_each(|(node, image)| cluster.roll_back(*node, image));
        cluster.stores[0].replace(old);
        cluster.world.heal();
        knowing.for_each(|machine| cluster.partition(machine, leader));
        images.iter().for_each(|&(node, _)| cluster.ensure_running(Node(node)));
        cluster.ensure_running(leader);
        cluster.world.run_for(SECOND);
        cluster.ensure_running(Gateway(1));
        assert!(!is_read_within(&cluster, &volume, 1, 60 * SECOND), "seed {seed}");
        let names = format!("Start {}, {}, or", Node(suspects[0]), Node(suspects[1]));
        let warnings = cluster.status().warnings;
        assert!(warnings[0].message.contains(&names), "seed {seed}: {warnings:?}");
    }
}

again_at_a_word! {
    a_store_that_is_rolled_back_by_less_than_a_heartbeat_serves_no_old_data after 11 * crate::SECOND,
}
