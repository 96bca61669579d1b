//! The level of the failure domain belongs to the cell, and pieces that share a domain are moved apart.

use std::collections::BTreeSet;

use weir_core::Policy;

use super::rig::*;
use crate::FailureDomain::{self, Node, Rack};

/// Returns a cell of `racks` racks with two nodes each, and a volume with 60 extents.
fn cell(level: FailureDomain, racks: usize, policy: Policy) -> (Rig, Owned) {
    let mut rig = Rig::new(&[]);
    fail_over_to(&mut rig, level);
    for node in 0..2 * racks {
        rig.add_node(128);
        rig.nodes[node].beat.profile.labels.rack = Some(format!("r{}", node / 2));
    }
    rig.run(0.2);
    let (_, owned) = rig.attach(policy);
    rig.write(owned, 60);
    rig.run(20.0);
    (rig, owned)
}

fn fail_over_to(rig: &mut Rig, flag: FailureDomain) {
    rig.cell.cx.config.failure_domain = flag;
    rig.fail_over();
    rig.flush();
}

/// Counts the extents that have two pieces in one rack.
fn crowded(rig: &Rig) -> usize {
    let rack_of = |node: weir_core::NodeId| &rig.nodes[node.0 as usize].beat.profile.labels.rack;
    let layouts = rig.cell.extents.values().map(|extent| &extent.layout);
    layouts.filter(|it| BTreeSet::from_iter(it.nodes().map(rack_of)).len() < it.pieces().len()).count()
}

#[test]
fn a_controller_without_the_flag_keeps_the_cell_s_level_unless_it_is_told_to_lower_it() {
    let (mut rig, owned) = cell(Rack, 4, copies(2));
    fail_over_to(&mut rig, Node);
    rig.run(5.0);
    rig.write(owned, 60);
    assert_eq!(crowded(&rig), 0);

    rig.cell.cx.config.may_lower_failure_domain = true;
    fail_over_to(&mut rig, Node);
    rig.run(5.0);
    rig.write(owned, 60);
    assert!(crowded(&rig) > 0);
}

#[test]
fn raising_the_level_shows_the_pieces_that_share_a_domain_and_moves_them_apart() {
    for (racks, policy) in [(4, copies(2)), (4, copies(3)), (7, striped(3))] {
        let (mut rig, _) = cell(Node, racks, policy);
        assert!(crowded(&rig) > 0);
        rig.hold_builds = true;
        fail_over_to(&mut rig, Rack);
        rig.run(2.0);
        assert!(rig.cell.status().degraded_bytes > 0);
        assert!(rig.warns(&format!("{} extents of v have two pieces in one rack", crowded(&rig))));
        assert!(!rig.warns("too few good pieces"));

        rig.hold_builds = false;
        fail_over_to(&mut rig, Node);
        rig.run(90.0);
        assert_eq!((crowded(&rig), rig.cell.status().degraded_bytes), (0, 0));
        assert!(!rig.warns("two pieces"));
    }
}

#[test]
fn of_two_pieces_in_one_domain_the_good_one_stays() {
    for lost in 0..2 {
        let (mut rig, _) = cell(Node, 4, copies(2));
        rig.kill(lost);
        fail_over_to(&mut rig, Rack);
        rig.run(30.0);
        rig.assert_at_rest();
        assert_eq!(crowded(&rig), 0);
    }
}

#[test]
fn a_level_that_the_cell_cannot_keep_is_not_taken_and_status_says_why() {
    let (mut rig, owned) = cell(Node, 4, striped(3));
    fail_over_to(&mut rig, FailureDomain::Machine);
    assert!(rig.warns("n0 has no machine label"));
    fail_over_to(&mut rig, Rack);
    assert!(rig.warns("extents of 6 pieces need 7 failure domains, and there would be 4"));
    rig.run(5.0);
    rig.write(owned, 1);
    assert_eq!(rig.cell.status().degraded_bytes, 0);
}

#[test]
fn a_node_that_returns_in_another_rack_counts_for_nothing_until_its_pieces_have_been_rebuilt() {
    let (mut rig, _) = cell(Rack, 4, copies(2));
    rig.nodes[0].beat.profile.labels.rack = Some("r1".into());
    rig.restart(0);
    rig.run(3.0);
    assert!(rig.warns("it holds pieces as part of rack 'r0'") && rig.cell.status().degraded_bytes > 0);
    rig.run(30.0);
    assert_eq!((crowded(&rig), rig.cell.status().degraded_bytes), (0, 0));
}
