//! The level of the failure domain belongs to the cell, and pieces that share a domain are moved apart.

use std::collections::BTreeSet;

use weir_commands::volumes::ChangePolicy;
use weir_core::Policy;

use super::rig::*;
use crate::FailureDomain::{self, Node, Rack};

/// Returns a cell of `racks` racks with two nodes each, and a volume with 60 extents.
fn cell(start: Start, level: FailureDomain, racks: usize, policy: Policy) -> (Rig, Owned) {
    let mut rig = start(&[]);
    rig.cell.cx.config.may_lower_failure_domain = true;
    fail_over_to(&mut rig, level);
    rig.cell.cx.config.may_lower_failure_domain = false;
    for node in 0..2 * racks {
        rig.add_node(128);
        rig.nodes[node].beat.profile.labels.rack = Some(format!("r{}", node / 2));
    }
    rig.run(0.2);
    let (_, owned) = rig.attach(policy);
    rig.write_cold(owned, 60);
    rig.run(20.0);
    (rig, owned)
}

fn fail_over_to(rig: &mut Rig, flag: FailureDomain) {
    rig.cell.cx.config.failure_domain = Some(flag);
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
    for start in BOTH_VERSIONS {
        let (mut rig, owned) = cell(start, Rack, 4, copies(2));
        fail_over_to(&mut rig, Node);
        rig.run(5.0);
        rig.write_cold(owned, 60);
        assert_eq!(crowded(&rig), 0);

        rig.cell.cx.config.may_lower_failure_domain = true;
        fail_over_to(&mut rig, Node);
        rig.run(5.0);
        rig.write_cold(owned, 60);
        assert!(crowded(&rig) > 0);
    }
}

#[test]
fn raising_the_level_shows_the_pieces_that_share_a_domain_and_moves_them_apart() {
    for start in BOTH_VERSIONS {
        for (racks, policy) in [(4, copies(2)), (4, copies(3)), (7, striped(3))] {
            let (mut rig, _) = cell(start, Node, racks, policy);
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
}

#[test]
fn of_two_pieces_in_one_domain_the_good_one_stays() {
    for start in BOTH_VERSIONS {
        for lost in 0..2 {
            let (mut rig, _) = cell(start, Node, 4, copies(2));
            rig.kill(lost);
            fail_over_to(&mut rig, Rack);
            rig.run(30.0);
            rig.assert_at_rest();
            assert_eq!(crowded(&rig), 0);
        }
    }
}

#[test]
fn a_level_that_the_cell_cannot_keep_is_not_taken_and_status_says_why() {
    for start in BOTH_VERSIONS {
        let (mut rig, owned) = cell(start, Node, 4, striped(3));
        fail_over_to(&mut rig, FailureDomain::Machine);
        assert!(rig.warns("n0 has no machine label"));
        fail_over_to(&mut rig, Rack);
        assert!(rig.warns("extents of 6 pieces need 7 failure domains, and there would be 4"));
        rig.run(5.0);
        rig.write(owned, 1);
        assert_eq!(rig.cell.status().degraded_bytes, 0);
    }
}

#[test]
fn a_node_that_returns_in_another_rack_counts_for_nothing_until_its_pieces_have_been_rebuilt() {
    for start in BOTH_VERSIONS {
        let (mut rig, _) = cell(start, Rack, 4, copies(2));
        rig.nodes[0].beat.profile.labels.rack = Some("r1".into());
        rig.restart(0);
        rig.run(3.0);
        assert!(rig.warns("it holds pieces as part of rack 'r0'") && rig.cell.status().degraded_bytes > 0);
        rig.run(30.0);
        assert_eq!((crowded(&rig), rig.cell.status().degraded_bytes), (0, 0));
    }
}

/// Restarts each node with the label of a machine that it shares with the other node of its rack.
fn label_machines(rig: &mut Rig) {
    for node in 0..rig.nodes.len() {
        rig.nodes[node].beat.profile.labels.machine = Some(format!("m{}", node / 2));
        rig.restart(node);
    }
    rig.run(1.0);
}

/// Returns a cell that was begun with no flag, whose eight nodes have no machine labels.
fn default_cell(start: Start) -> Rig {
    let mut rig = start(&[]);
    for node in 0..8 {
        rig.add_node(128);
        rig.nodes[node].beat.profile.labels.rack = Some(format!("r{}", node / 2));
    }
    rig.run(0.2);
    rig
}

#[test]
fn in_a_new_cell_the_nodes_of_one_machine_are_one_domain_and_an_unlabelled_node_is_its_own() {
    for start in BOTH_VERSIONS {
        let mut rig = default_cell(start);
        label_machines(&mut rig);
        rig.fail_over();
        rig.add_node(128);
        rig.run(5.0);
        let (_, owned) = rig.attach(copies(3));
        rig.write_cold(owned, 60);
        assert_eq!((crowded(&rig), rig.cell.space.domains()), (0, 5));
    }
}

/// Gives the two nodes of each rack one address, with this beginning.
fn share_addresses(rig: &mut Rig, network: &str) {
    for (node, it) in rig.nodes.iter_mut().enumerate() {
        it.beat.profile.address = format!("{network}.{}:{node}", node / 2 + 1);
        it.beat.profile.labels.rack = Some(format!("r{}", node / 2));
    }
}

#[test]
fn unlabelled_nodes_that_join_at_one_address_are_one_machine_unless_that_is_loopback() {
    for (network, machines) in [("192.0.2", 4), ("127.0.0", 8)] {
        let mut rig = Rig::new(&[]);
        (0..8).for_each(|_| rig.add_node(128));
        share_addresses(&mut rig, network);
        rig.run(0.2);
        rig.fail_over();
        rig.run(5.0);
        let (_, owned) = rig.attach(copies(3));
        rig.write_cold(owned, 60);
        assert_eq!((crowded(&rig) == 0, rig.cell.space.domains()), (machines == 4, machines));
        assert!(!rig.warns("two pieces on one machine"));
    }
}

#[test]
fn an_unlabelled_node_follows_the_label_that_another_at_its_address_gets_or_joins_with() {
    for joins_labelled in [false, true] {
        let mut rig = Rig::new(&[]);
        (0..8).for_each(|_| rig.add_node(128));
        share_addresses(&mut rig, "192.0.2");
        if !joins_labelled {
            rig.run(5.0);
        }
        for node in (usize::from(joins_labelled)..8).step_by(2) {
            rig.nodes[node].beat.profile.labels.machine = Some(format!("m{}", node / 2));
            rig.restart(node);
        }
        rig.run(5.0);
        let (_, owned) = rig.attach(copies(3));
        rig.write_cold(owned, 60);
        assert_eq!((crowded(&rig), rig.cell.space.domains()), (0, 4));
    }
}

/// So it is in a cell of an earlier release, whose domains must not merge in the middle of an upgrade.
#[test]
fn unlabelled_members_that_turn_out_to_share_an_address_are_named_until_they_have_labels() {
    for start in BOTH_VERSIONS {
        let mut rig = default_cell(start);
        share_addresses(&mut rig, "192.0.2");
        (0..8).for_each(|node| rig.restart(node));
        rig.run(5.0);
        let (_, owned) = rig.attach(copies(3));
        rig.write_cold(owned, 60);
        assert!(crowded(&rig) > 0 && rig.warns("share an address and not a label"));
        label_machines(&mut rig);
        rig.run(90.0);
        assert!(crowded(&rig) == 0 && !rig.warns("two pieces on one machine"));
    }
}

#[test]
fn pieces_are_moved_apart_when_the_nodes_of_a_new_cell_get_their_machine_labels_late() {
    for start in BOTH_VERSIONS {
        let mut rig = default_cell(start);
        let (_, owned) = rig.attach(striped(3));
        rig.write_cold(owned, 60);
        rig.run(20.0);
        assert!(crowded(&rig) > 0);
        label_machines(&mut rig);
        rig.run(90.0);
        assert_eq!((crowded(&rig), rig.cell.status().degraded_bytes), (0, 0));
    }
}

#[test]
fn a_cell_that_goes_by_node_stays_so_and_says_how_to_part_the_pieces_that_share_a_machine() {
    for start in BOTH_VERSIONS {
        for policy in [copies(3), striped(3)] {
            let (mut rig, _) = cell(start, Node, 4, policy);
            assert!(!rig.warns("two pieces on one machine"));
            label_machines(&mut rig);
            rig.cell.cx.config.failure_domain = None;
            rig.fail_over();
            rig.run(30.0);
            assert!(crowded(&rig) > 0 && rig.warns("two pieces on one machine"));

            assert_eq!(rig.warns("--stripe none"), policy.stripe().is_some());
            rig.cell
                .change_policy(ChangePolicy { name: "v".into(), policy: copies(3), seen: Default::default() })
                .unwrap();
            rig.run(30.0);
            assert!(!rig.warns("--stripe none"));
            fail_over_to(&mut rig, FailureDomain::Machine);
            rig.run(90.0);
            assert!(crowded(&rig) == 0 && !rig.warns("two pieces"));
        }
    }
}

#[test]
fn a_node_whose_label_differs_from_another_only_in_case_or_spaces_is_turned_away() {
    for start in BOTH_VERSIONS {
        let (mut rig, _) = cell(start, Rack, 4, copies(2));
        for (node, rack) in (8..).zip(["R0", "r0 ", "r0"]) {
            rig.add_node(128);
            rig.nodes[node].beat.profile.labels.rack = Some(rack.into());
            let beat = rig.nodes[node].beat.clone();
            assert_eq!(rig.cell.heartbeat(beat).is_ok(), rack == "r0");
        }
        assert_eq!(rig.cell.space.domains(), 4);
        assert!(rig.warns("its rack \"R0\" differs from \"r0\" only in case or spaces"));
    }
}

#[test]
fn cleaning_is_steered_while_the_one_machine_that_has_most_nodes_is_away() {
    let mut rig = Rig::new(&[]);
    for node in 0..9 {
        rig.add_node(if node < 5 { 48 } else { 128 });
        rig.nodes[node].beat.profile.labels.machine = Some(format!("m{}", node.max(4)));
    }
    rig.run(0.2);
    let (_, owned) = rig.attach(copies(3));
    rig.fill(owned);
    (0..5).for_each(|node| rig.kill(node));
    rig.run(10.0);
    assert!(rig.cell.space.summary().under_pressure);
}
