//! Repair goes around dead links, and a bound that status states is kept or withdrawn.

use std::rc::Rc;
use std::time::Duration;

use weir_commands::status::NO_BOUND_SECONDS;
use weir_core::Policy;
use weir_rpc::Link;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape, Volume};
use weir_wire::node::InjectLatency;
use weir_wire::types::NodeState;

use crate::{MILLISECOND, SECOND};

const BLOCKS: u32 = 2048;

/// Returns a volume that has been written, sealed and, if its policy says so, encoded.
fn at_rest(seed: u64, nodes: usize, policy: Policy) -> (Cluster, Rc<Volume>) {
    let cluster = Cluster::new(seed, Shape { encode_after: SECOND, ..Shape::roomy(nodes) });
    let volume = cluster.create_volume("disk", BLOCKS, policy, false);
    cluster.attach(&volume, 0).write(0..BLOCKS);
    cluster.world.run_for(10 * SECOND);
    let width = policy.stripe().map_or(policy.copies().into(), |stripe| stripe.width());
    assert!(cluster.extents().iter().any(|extent| extent.nodes.len() == width));
    (cluster, volume)
}

fn copies(count: u8) -> Policy {
    Policy::new(count, None).unwrap()
}

fn striped(copies: u8) -> Policy {
    Policy::with_usual_stripe(copies).unwrap()
}

/// Watches status until nothing is degraded or the bound is withdrawn, and returns the reason in that case. Every
/// bound that is stated meanwhile must hold.
#[track_caller]
fn follow_the_bound(cluster: &Cluster) -> Option<String> {
    cluster.wait_until("data to be degraded", || cluster.status().degraded_bytes > 0);
    let mut due = Duration::MAX;
    loop {
        let (asked, status) = (cluster.world.elapsed(), cluster.status());
        assert_eq!(status.no_bound_reason.is_some(), status.redundancy_bound_seconds == NO_BOUND_SECONDS);
        if status.degraded_bytes == 0 || status.no_bound_reason.is_some() {
            return status.no_bound_reason;
        }
        assert!(asked <= due, "redundancy was promised by {due:?}, and it is {asked:?}");
        due = due.min(cluster.world.elapsed() + Duration::from_secs(status.redundancy_bound_seconds));
        cluster.world.run_for(100 * MILLISECOND);
    }
}

#[track_caller]
fn is_repaired_despite(dead_links: &[(usize, usize)], nodes: usize, policy: Policy) {
    let (cluster, volume) = at_rest(1, nodes, policy);
    dead_links.iter().for_each(|&(one, other)| cluster.partition(Node(one), Node(other)));
    cluster.destroy(0);
    assert_eq!(follow_the_bound(&cluster), None, "{policy} on {nodes} nodes, without {dead_links:?}");
    cluster.destroy(1);
    cluster.read_back(&volume, 0);
}

/// Each cluster is so small that a lost piece has one possible target, or two.
#[test]
fn repair_goes_around_a_dead_link_between_any_two_survivors_under_every_policy() {
    for (nodes, policy) in [(4, copies(2)), (4, copies(3)), (6, striped(2)), (7, striped(3))] {
        (2..nodes).for_each(|other| is_repaired_despite(&[(1, other)], nodes, policy));
    }
}

#[test]
fn a_stripe_of_4_plus_1_is_repaired_though_no_survivor_reaches_all_the_others() {
    is_repaired_despite(&[(1, 2), (2, 3), (3, 4), (4, 5), (5, 1)], 6, striped(2));
}

#[test]
fn pieces_go_elsewhere_when_their_target_reaches_no_other_node() {
    let (cluster, _) = at_rest(1, 6, copies(3));
    (2..6).for_each(|other| cluster.partition(Node(1), Node(other)));
    cluster.destroy(0);
    assert_eq!(follow_the_bound(&cluster), None);
}

#[test]
fn the_bound_is_withdrawn_while_no_route_leads_from_the_last_copy_to_a_target() {
    let (cluster, _) = at_rest(1, 3, copies(2));
    cluster.partition(Node(1), Node(2));
    cluster.destroy(0);
    let reason = follow_the_bound(&cluster).expect("nothing can be repaired");
    assert!(reason.contains("n1 cannot reach n2") || reason.contains("n2 cannot reach n1"), "{reason}");
    for _ in 0..60 {
        cluster.world.run_for(SECOND);
        assert!(cluster.status().no_bound_reason.is_some());
    }
    cluster.world.heal();
    cluster.settle();
}

#[test]
fn the_bound_is_withdrawn_while_an_open_extent_waits_for_a_takeover_after_a_blackout() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("disk", BLOCKS, copies(2), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..8);
    let missing = Node(cluster.first_extent_nodes()[0]);
    cluster.black_out();
    let returning = cluster.shape.machines().into_iter().filter(|&machine| machine != missing);
    returning.for_each(|machine| cluster.ensure_running(machine));

    let reason = follow_the_bound(&cluster).expect("one of two restarted copies does not show the log's end");
    assert!(reason.contains("an open extent of disk"), "{reason}");
    cluster.ensure_running(missing);
    cluster.settle();
    cluster.read_back(&volume, 0);
}

#[test]
fn the_bound_is_withdrawn_no_later_than_its_end_when_disks_are_slower_than_it_assumes() {
    let (cluster, _) = at_rest(1, 4, copies(2));
    cluster.process(Gateway(0)).crash();
    let slow_down = |added_latency| {
        for node in 1..4 {
            let link = Link::new(&cluster.world.host(), &Node(node).address());
            cluster.wait("a node to slow down", link.call(&InjectLatency { added_latency })).unwrap();
        }
    };
    slow_down(4 * SECOND);
    cluster.destroy(0);
    let reason = follow_the_bound(&cluster).expect("repair cannot keep up");
    assert!(reason.contains("fallen behind"), "{reason}");
    slow_down(Duration::ZERO);
    cluster.settle();
}

#[test]
fn a_repair_begins_again_after_the_node_that_was_to_check_it_has_restarted() {
    let cell = |seed| Cluster::new(seed, Shape { checks_jobs: true, ..Shape::roomy(8) });
    assert_repair_outlasts(cell, |cluster, node| cluster.restart(Node(node)));
}

/// No call fails here. The controller abandons the job when it misses the node. The nodes that joined first check the first
/// jobs, and they are small so that they have no other part in them.
#[test]
fn a_repair_begins_again_after_the_node_that_was_to_check_it_has_been_silent() {
    let cell = |seed| {
        let shape = Shape { checks_jobs: true, ..Shape::of_mebibytes(&[8, 8, 8, 256, 256, 256, 256, 256]) };
        let cluster = Cluster::without_nodes(seed, shape, &[3, 4, 5, 6, 7]);
        cluster.heal();
        cluster.settle();
        cluster
    };
    assert_repair_outlasts(cell, |cluster, node| {
        cluster.process(Node(node)).lose_power();
        cluster.world.run_for(2 * SECOND);
        cluster.ensure_running(Node(node));
    });
}

/// The fault strikes each node in turn, during a repair that is checked.
fn assert_repair_outlasts(cell: impl Fn(u64) -> Cluster, fault: impl Fn(&Cluster, usize)) {
    for (seed, struck) in (0..4).flat_map(|seed| (0..8).map(move |node| (seed, node))) {
        let cluster = cell(seed);
        let volume = cluster.create_volume("disk", 32, copies(3), false);
        cluster.attach(&volume, 0).write(0..32);
        cluster.close_volumes();
        cluster.world.run_for(30 * SECOND);
        let nodes = cluster.first_extent_nodes();
        let source = Link::new(&cluster.world.host(), &Node(nodes[0]).address());
        cluster
            .wait("a node to slow down", source.call(&InjectLatency { added_latency: 4 * SECOND }))
            .unwrap();
        // Only a job that builds a piece for another node than its worker is checked.
        nodes[1..].iter().for_each(|&node| cluster.process(Node(node)).crash());
        cluster.wait_until("both to be lost", || {
            cluster.status().nodes.iter().filter(|node| node.state == NodeState::Lost).count() == 2
        });
        cluster.world.run_for(SECOND);
        assert_ne!(cluster.status().degraded_bytes, 0, "the repair must still be under way");
        fault(&cluster, struck);
        cluster.wait_until("the repair", || cluster.status().degraded_bytes == 0);
    }
}
