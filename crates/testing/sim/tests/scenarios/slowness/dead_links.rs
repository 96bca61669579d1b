//! One link is dead for good, and everything else is in order.

use std::rc::Rc;

use weir_core::Policy;
use weir_sim::Machine::{self, Controller, Gateway, Node};
use weir_sim::{Cluster, DeadLink, Outcome, Shape, Volume};
use weir_wire::types::NodeState;

use crate::{SECOND, longest_wait, replicated};

fn with_standbys(seed: u64) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { controllers: 3, ..Shape::roomy(6) });
    let volume = replicated(&cluster, 3, 256);
    cluster.attach(&volume, 0).write(0..256);
    (cluster, volume)
}

fn is_warned_of(cluster: &Cluster, text: &str) -> bool {
    cluster.status().warnings.iter().any(|warning| warning.message.contains(text))
}

#[test]
fn a_gateway_that_cannot_reach_the_leader_goes_through_a_standby_within_a_second() {
    for seed in 0..12 {
        let (cluster, volume) = with_standbys(seed);
        let (guest, before) = (cluster.attach(&volume, 0), cluster.status());
        longest_wait(&cluster, &guest, 0..256, SECOND + SECOND / 30 * seed as u32);
        let (gateway, leader) = (Gateway(0), cluster.active_controller());
        let links = [
            DeadLink::BothWays(gateway, leader),
            DeadLink::OneWay(gateway, leader),
            DeadLink::OneWay(leader, gateway),
        ];
        cluster.kill_link(links[seed as usize % 3]);
        let waited = longest_wait(&cluster, &guest, 0..256, 15 * SECOND);
        assert!(waited < SECOND, "seed {seed}: {waited:?}");
        assert!(is_warned_of(&cluster, "g0 cannot reach the active controller"));
        assert_eq!(cluster.status().term, before.term);

        cluster.restore_links();
        let waited = longest_wait(&cluster, &guest, 0..256, 6 * SECOND);
        assert!(waited < SECOND, "seed {seed}: {waited:?}");
        assert!(!is_warned_of(&cluster, "cannot reach"));
    }
}

#[test]
fn a_gateway_that_starts_behind_a_dead_link_serves_and_survives_the_loss_of_either_standby() {
    for nth in 1..=2 {
        let (cluster, volume) = with_standbys(1);
        let Controller(leader) = cluster.active_controller() else { unreachable!() };
        cluster.kill_link(DeadLink::BothWays(Gateway(1), Controller(leader)));
        cluster.restart(Gateway(1));
        cluster.world.run_for(SECOND);
        let guest = cluster.attach(&volume, 1);
        assert!(longest_wait(&cluster, &guest, 0..256, 2 * SECOND) < SECOND);
        cluster.process(Controller((leader + nth) % 3)).lose_power();
        let waited = longest_wait(&cluster, &guest, 0..256, 10 * SECOND);
        assert!(waited < SECOND, "{waited:?}");
    }
}

#[test]
fn a_node_that_cannot_reach_the_leader_stays_up_and_is_still_scrubbed() {
    let (cluster, _) = with_standbys(1);
    let node = cluster.first_extent_nodes()[0];
    cluster.kill_link(DeadLink::BothWays(Node(node), cluster.active_controller()));
    for _ in 0..100 {
        cluster.world.run_for(SECOND / 10);
        assert!(cluster.status().nodes.iter().all(|node| node.state == NodeState::Up));
    }
    assert!(is_warned_of(&cluster, &format!("n{node} cannot reach the active controller")));
    cluster.restart(Node(node));
    cluster.settle_and_scrub();
}

#[test]
fn a_shared_volume_is_served_through_two_gateways_that_cannot_reach_each_other() {
    let cluster = Cluster::new(1, Shape::roomy(5));
    let volume = cluster.create_volume("disk", 64, Policy::new(2, None).unwrap(), true);
    let (owner, other) = (cluster.share(&volume, 0), cluster.share(&volume, 1));
    owner.write(0..64);
    cluster.kill_link(DeadLink::BothWays(Gateway(0), Gateway(1)));
    assert!(longest_wait(&cluster, &other, 0..64, 5 * SECOND) < SECOND);
    owner.verify(0..64);
}

#[test]
fn the_last_copy_is_read_although_its_link_to_the_gateway_is_dead() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 600 * SECOND, ..Shape::roomy(5) });
    let guest = cluster.attach(&replicated(&cluster, 2, 16), 0);
    guest.write(0..16);
    let homes = cluster.first_extent_nodes();
    cluster.kill_link(DeadLink::BothWays(Gateway(0), Node(homes[0])));
    cluster.process(Node(homes[1])).lose_power();
    guest.verify(0..16);
    cluster.world.run_for(SECOND);
    assert!(is_warned_of(&cluster, &format!("g0: reaches n{} only through other nodes", homes[0])));
}

/// Leaves a node of the volume's first extent out of every gateway's reach, and perhaps out of every other node's.
fn hide_a_node(seed: u64, copies: u8, from_nodes_too: bool) -> (Cluster, Rc<Volume>, Vec<usize>) {
    let cluster = Cluster::new(seed, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(5) });
    let volume = replicated(&cluster, copies, 256);
    cluster.attach(&volume, 0).write(0..256);
    let homes = cluster.first_extent_nodes();
    let is_cut = |&other: &Machine| match other {
        Gateway(_) => true,
        Node(node) => from_nodes_too && node != homes[0],
        _ => false,
    };
    let others = cluster.shape.machines().into_iter().filter(is_cut);
    others.for_each(|other| cluster.partition(other, Node(homes[0])));
    (cluster, volume, homes)
}

#[test]
fn a_node_that_no_gateway_can_call_holds_up_no_request() {
    for seed in 0..8 {
        let (cluster, volume, _) = hide_a_node(seed, 2 + seed as u8 % 2, seed / 2 % 2 == 1);
        for gateway in 0..2 {
            let guest = cluster.attach(&volume, gateway);
            let waited = longest_wait(&cluster, &guest, 0..256, 10 * SECOND);
            assert!(waited < SECOND, "seed {seed}: {waited:?}");
            cluster.process(Gateway(0)).lose_power();
        }
    }
}

fn lose_another_node_long_after_one_was_hidden(from_nodes_too: bool) {
    for seed in 0..4 {
        let (cluster, volume, homes) = hide_a_node(seed, 2, from_nodes_too);
        let guest = cluster.attach(&volume, 0);
        guest.verify(0..256);
        cluster.world.run_for(600 * SECOND);
        assert_eq!(cluster.status().degraded_bytes, 0);
        cluster.process(Node(homes[1])).lose_power();
        let read = cluster.world.try_block_on(600 * SECOND, guest.begin_read(0..256));
        assert_eq!(read, Some(Outcome::Done), "the data is out of reach");
    }
}

#[test]
fn the_copies_of_a_node_that_no_gateway_can_call_count_since_other_nodes_can_fetch_them() {
    lose_another_node_long_after_one_was_hidden(false);
}

#[test]
fn a_node_that_only_the_controller_can_call_has_its_pieces_rebuilt() {
    lose_another_node_long_after_one_was_hidden(true);
}

#[test]
fn a_hidden_failure_domain_whose_nodes_can_call_each_other_has_its_pieces_rebuilt() {
    hide_two_nodes_that_reach_each_other(2);
}

#[test]
fn two_failure_domains_behind_one_firewall_have_their_pieces_rebuilt() {
    hide_two_nodes_that_reach_each_other(1);
}

fn hide_two_nodes_that_reach_each_other(nodes_per_machine: usize) {
    for seed in 0..4 {
        let shape = Shape { nodes_per_machine, rebuild_after: 60 * SECOND, ..Shape::roomy(8) };
        let cluster = Cluster::new(seed, shape);
        let volume = replicated(&cluster, 2, 256);
        let guest = cluster.attach(&volume, 0);
        guest.write(0..256);
        let homes = cluster.first_extent_nodes();
        // With both copies of any extent behind the firewall, nobody could rebuild them.
        let extents = cluster.extents();
        let has_both = |rack: &[Machine; 2]| {
            extents.iter().any(|extent| rack.iter().all(|node| extent.nodes.contains(&node.to_string())))
        };
        let rack = (1..8).map(|bits| [homes[0], homes[0] ^ bits].map(Node)).find(|it| !has_both(it)).unwrap();
        let others = cluster.shape.machines().into_iter().filter(|it| matches!(it, Gateway(_) | Node(_)));
        for other in others.filter(|other| !rack.contains(other)) {
            rack.iter().for_each(|&node| cluster.partition(other, node));
        }
        cluster.world.run_for(600 * SECOND);
        cluster.process(Node(homes[1])).lose_power();
        let read = cluster.world.try_block_on(600 * SECOND, guest.begin_read(0..256));
        assert_eq!(read, Some(Outcome::Done), "seed {seed}: the data is out of reach");
    }
}

fn nodes_not_up(cluster: &Cluster) -> Vec<String> {
    cluster
        .status()
        .nodes
        .into_iter()
        .filter(|node| node.state != NodeState::Up)
        .map(|node| node.name)
        .collect()
}

#[test]
fn status_says_why_also_after_a_failover_and_the_node_is_up_again_once_the_network_is_mended() {
    for seed in 0..4 {
        let (cluster, volume, homes) = hide_a_node(seed, 2 + seed as u8 % 2, true);
        let (guest, name) = (cluster.attach(&volume, 0), format!("n{}", homes[0]));
        for _term in 0..2 {
            assert!(longest_wait(&cluster, &guest, 0..8, 10 * SECOND) < SECOND, "seed {seed}");
            cluster.world.run_for(50 * SECOND);
            for _ in 0..60 {
                cluster.world.run_for(SECOND);
                assert_eq!(nodes_not_up(&cluster), [&*name], "seed {seed}");
            }
            assert!(is_warned_of(&cluster, &format!("{name} answers the controller, but")));
            cluster.restart(Controller(0));
            cluster.world.run_for(10 * SECOND);
        }
        cluster.world.run_for(60 * SECOND);
        cluster.heal();
        cluster.world.run_for(15 * SECOND);
        assert_eq!(nodes_not_up(&cluster), [""; 0], "seed {seed}");
        assert!(!is_warned_of(&cluster, "answers the controller, but"));
        cluster.settle_and_scrub();
        guest.verify(0..256);
    }
}

#[test]
fn no_node_is_blamed_for_the_network_of_a_gateway_or_for_what_only_gateways_or_only_nodes_cannot_call() {
    let of_gateway = || (0..5).map(|node| (Gateway(1), Node(node)));
    let of_node = |one| (0..5).filter(move |&other| other != one).map(move |other| (Node(one), Node(other)));
    let between_halves = (0..2).flat_map(|one| (2..5).map(move |other| (Node(one), Node(other))));
    let faults: [Vec<_>; 5] = [
        of_gateway().collect(),
        of_node(0).collect(),
        of_gateway().chain((0..5).flat_map(of_node)).collect(),
        of_gateway().chain(between_halves).collect(),
        // The controller reaches no relay but the node that it asks about.
        of_gateway().chain((1..5).map(|node| (Controller(0), Node(node)))).collect(),
    ];
    for (case, links) in faults.into_iter().enumerate() {
        let cluster =
            Cluster::new(1, Shape { controllers: 3, rebuild_after: 60 * SECOND, ..Shape::roomy(5) });
        let guests = [0, 1].map(|gateway| {
            let policy = Policy::new(3, None).unwrap();
            cluster.attach(&cluster.create_volume(&format!("disk{gateway}"), 256, policy, false), gateway)
        });
        guests.iter().for_each(|guest| guest.write(0..256));
        let leader = cluster.active_controller();
        for (one, other) in links {
            cluster.partition(if one == Controller(0) { leader } else { one }, other);
        }
        guests.iter().for_each(|guest| guest.leave_write(0..256));
        cluster.world.run_for(10 * SECOND);
        for _ in 0..300 {
            cluster.world.run_for(SECOND);
            assert_eq!(nodes_not_up(&cluster), [""; 0], "case {case}");
        }
        assert_eq!(is_warned_of(&cluster, "answers the controller, but"), case == 1, "case {case}");
    }
}

#[test]
fn a_hidden_node_is_rebuilt_also_if_no_gateway_has_had_a_reason_to_call_it() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 60 * SECOND, ..Shape::roomy(5) });
    let volume = replicated(&cluster, 2, 256);
    cluster.attach(&volume, 0).write(0..256);
    let homes = cluster.first_extent_nodes();
    cluster.stop_gateway(0);
    cluster.world.run_for(120 * SECOND);
    let others = cluster.shape.machines().into_iter();
    let others = others.filter(|&other| !matches!(other, Controller(_)) && other != Node(homes[0]));
    others.for_each(|other| cluster.partition(other, Node(homes[0])));
    cluster.world.run_for(600 * SECOND);
    cluster.process(Node(homes[1])).lose_power();
    let read = cluster.world.try_block_on(600 * SECOND, cluster.attach(&volume, 1).begin_read(0..256));
    assert_eq!(read, Some(Outcome::Done), "the data is out of reach");
}

/// Has the links of that machine to the other roles drop large packets, either those that it sends or those that it is sent.
fn give_a_wrong_mtu(cluster: &Cluster, machine: Machine, is_sender: bool) {
    let others = cluster.shape.machines().into_iter().filter(|&other| other != machine);
    for other in others.filter(|other| matches!(other, Controller(_) | Gateway(_) | Node(_))) {
        let (from, to) = if is_sender { (machine, other) } else { (other, machine) };
        cluster.world.drop_large_packets(&from.to_string(), &to.to_string());
    }
}

#[test]
fn a_leader_whose_link_drops_large_packets_gives_way_once() {
    for seed in 0..6 {
        let cluster = Cluster::new(seed, Shape { controllers: 3, max_extent_slots: 16, ..Shape::roomy(6) });
        let volume = replicated(&cluster, 2, 2048);
        cluster.attach(&volume, 0).write(0..2048);
        cluster.stop_gateway(0);
        let (leader, term) = (cluster.active_controller(), cluster.status().term);
        give_a_wrong_mtu(&cluster, leader, seed % 2 == 0);
        cluster.world.run_for(15 * SECOND);
        assert_ne!(cluster.active_controller(), leader, "seed {seed}");
        cluster.attach(&volume, 1).verify(0..2048);
        cluster.world.run_for(60 * SECOND);
        cluster.heal();
        cluster.world.run_for(30 * SECOND);
        assert_eq!(cluster.status().term.0, term.0 + 1, "seed {seed}");
    }
}

#[test]
fn a_wrong_mtu_at_a_standby_or_at_nodes_costs_no_failover() {
    for seed in 0..8 {
        let (cluster, _) = with_standbys(seed);
        let (Controller(leader), term) = (cluster.active_controller(), cluster.status().term) else {
            unreachable!()
        };
        let machines = if seed < 2 { vec![Controller((leader + 1) % 3)] } else { vec![Node(0), Node(1)] };
        machines.into_iter().for_each(|machine| give_a_wrong_mtu(&cluster, machine, seed % 2 == 0));
        cluster.world.run_for(60 * SECOND + SECOND / 2 * seed as u32);
        cluster.heal();
        cluster.world.run_for(30 * SECOND);
        assert_eq!(cluster.status().term, term, "seed {seed}");
    }
}

#[test]
fn a_node_that_no_block_can_reach_or_leave_is_rebuilt_although_its_heartbeats_are_small() {
    for seed in 0..4 {
        let cluster = Cluster::new(seed, Shape { controllers: 1 + seed as usize / 2 * 2, ..Shape::roomy(6) });
        let volume = replicated(&cluster, 2, 1024);
        cluster.attach(&volume, 0).write(0..1024);
        cluster.world.run_for(20 * SECOND);
        let is_on_it = || cluster.extents().iter().any(|it| it.nodes.contains(&Node(0).to_string()));
        assert!(is_on_it(), "seed {seed}");
        give_a_wrong_mtu(&cluster, Node(0), seed % 2 == 0);
        cluster.world.run_for(20 * SECOND);
        for _ in 0..60 {
            let status = cluster.status();
            let node = status.nodes.iter().find(|node| node.name == Node(0).to_string()).unwrap();
            assert_ne!(node.state, NodeState::Up, "seed {seed}");
            cluster.world.run_for(SECOND);
        }
        assert!(!is_on_it() && cluster.status().degraded_bytes == 0, "seed {seed}");
        cluster.attach(&volume, 0).verify(0..1024);
        cluster.heal();
        cluster.wait_until("it is up", || cluster.status().nodes.iter().all(|it| it.state == NodeState::Up));
    }
}

#[test]
fn a_gateway_that_no_block_can_reach_or_leave_gives_way_to_another() {
    for seed in 0..4 {
        let (cluster, volume) = with_standbys(seed);
        give_a_wrong_mtu(&cluster, Gateway(0), seed % 2 == 0);
        cluster.world.run_for(30 * SECOND);
        let read = cluster.world.try_block_on(30 * SECOND, cluster.attach(&volume, 1).begin_read(0..256));
        assert_eq!(read, Some(Outcome::Done), "seed {seed}");
    }
}

/// A node whose link loses some of its large packets looks like this to each leader in turn.
#[test]
fn a_wrong_mtu_between_the_leader_and_a_single_node_costs_no_failover() {
    for seed in 0..4 {
        let (cluster, _) = with_standbys(seed);
        let (leader, term) = (cluster.active_controller(), cluster.status().term);
        cluster.world.drop_large_packets(&Node(0).to_string(), &leader.to_string());
        cluster.world.run_for(60 * SECOND);
        assert_eq!(cluster.status().term, term, "seed {seed}");
    }
}

#[test]
fn a_wrong_mtu_between_the_leader_and_a_single_node_costs_no_failover_in_a_cell_of_three_nodes() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..Shape::roomy(3) });
    cluster.world.run_for(10 * SECOND);
    let (leader, term) = (cluster.active_controller(), cluster.status().term);
    cluster.world.drop_large_packets(&Node(0).to_string(), &leader.to_string());
    cluster.world.run_for(60 * SECOND);
    assert_eq!(cluster.status().term, term, "a healthy leader has been replaced");
}

#[test]
fn a_volume_is_opened_although_the_leader_s_large_packets_do_not_reach_its_gateway() {
    let cluster = Cluster::new(1, Shape { controllers: 3, max_extent_slots: 16, ..Shape::roomy(6) });
    let volume = replicated(&cluster, 2, 2048);
    cluster.attach(&volume, 0).write(0..2048);
    cluster.stop_gateway(0);
    cluster.world.drop_large_packets(&cluster.active_controller().to_string(), &Gateway(1).to_string());
    let read = cluster.world.try_block_on(60 * SECOND, cluster.attach(&volume, 1).begin_read(0..1));
    assert_eq!(read, Some(Outcome::Done), "the volume is not opened");
}

#[test]
fn a_store_is_recovered_after_a_blackout_although_each_controller_has_a_dead_link_to_a_recorder() {
    let cluster = Cluster::new(1, Shape { controllers: 3, ..Shape::roomy(3) });
    let volume = replicated(&cluster, 2, 8);
    cluster.attach(&volume, 0).write(0..8);
    cluster.black_out();
    cluster.stores[0].replace(Default::default());
    (0..3).for_each(|number| cluster.kill_link(DeadLink::BothWays(Controller(number), Node(number))));
    cluster.heal();
    cluster.read_back(&volume, 0);
}
