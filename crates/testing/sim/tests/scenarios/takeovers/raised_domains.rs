//! The controllers are lost just after the failure domain has been raised. Times are virtual.

use std::collections::BTreeSet;

use weir_controller::FailureDomain;
use weir_sim::Machine::{Gateway, Node};
use weir_sim::{Cluster, Shape};
use weir_wire::WarningCode;

use super::credit::{BLOCKS, credit_bytes, kill_controllers, rewrites, shape, writer};
use crate::{MILLISECOND, replicated};

const NODES: usize = 21;

fn cell_by_node(seed: u64) -> Cluster {
    let failure_domain = Some(FailureDomain::Node);
    Cluster::new(seed, Shape { nodes_per_machine: 3, failure_domain, ..shape(NODES) })
}

#[test]
fn a_gateway_that_has_heard_from_the_new_leader_opens_no_extent_within_one_domain() {
    for seed in 0..4 {
        let cluster = cell_by_node(seed);
        let guest = writer(&cluster, &replicated(&cluster, 3, BLOCKS));
        // A credit that has been used stays for the first seconds of the next term.
        kill_controllers(&cluster);
        assert!(rewrites(&cluster, &guest));
        cluster.raise_failure_domain(FailureDomain::Rack);
        cluster.wait_until("a renewal", || credit_bytes(&cluster) > 0);
        cluster.world.run_for(500 * MILLISECOND);
        let last = cluster.extents().iter().map(|it| it.id).max();
        kill_controllers(&cluster);
        (0..4).for_each(|_| assert!(rewrites(&cluster, &guest), "seed {seed}"));
        // No piece can be moved before the extents are listed.
        (0..NODES).for_each(|one| (0..one).for_each(|other| cluster.partition(Node(one), Node(other))));
        cluster.shape.controllers_of(0).for_each(|it| cluster.ensure_running(it));
        cluster.wait_until("the notes", || cluster.status().counters.extents_opened_on_credit > 0);
        for extent in cluster.extents().iter().filter(|it| Some(it.id) > last) {
            let rack_of = |name: &String| cluster.shape.domain_of(name[1..].parse().unwrap());
            let racks = BTreeSet::from_iter(extent.nodes.iter().map(rack_of));
            assert_eq!(racks.len(), extent.nodes.len(), "seed {seed}: {extent:?}");
        }
    }
}

#[test]
fn status_names_a_gateway_for_which_the_level_is_not_in_force_yet() {
    let cluster = cell_by_node(1);
    let _guest = writer(&cluster, &replicated(&cluster, 3, BLOCKS));
    cluster.shape.controllers_of(0).for_each(|it| cluster.partition(it, Gateway(0)));
    cluster.raise_failure_domain(FailureDomain::Rack);
    assert!(cluster.status().warns(WarningCode::FailureDomainNotRaised));
    cluster.heal();
    cluster.wait_until("a sound credit", || !cluster.status().warns(WarningCode::FailureDomainNotRaised));
}
