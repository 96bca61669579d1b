use weir_core::compat::Added;
use weir_core::{ExtentId, NodeId};
use weir_wire::ErrorCode;
use weir_wire::control::{Notification, Purpose, Renew};
use weir_wire::node::{Build, Class};

use super::rig::*;

fn sources(build: &Build) -> usize {
    build.source.pieces.iter().filter(|(_, address)| address.is_some()).count()
}

#[test]
fn a_layout_names_a_lost_piece_until_its_replacement_is_durable_and_then_lists_that_last() {
    let mut rig = Rig::new(&[64; 5]);
    let (session, owned) = rig.attach(copies(3));
    let before = rig.write(owned, 1).remove(0);
    rig.hold_builds = true;
    rig.kill(before.layout.pieces()[0].node.0 as usize);
    rig.run(6.0);
    assert_eq!((rig.builds.len(), &rig.extent(owned, before.number).layout), (1, &before.layout));
    assert!(rig.cell.status().degraded_bytes > 0);

    rig.hold_builds = false;
    rig.run(0.2);
    let after = rig.extent(owned, before.number).clone();
    assert_eq!((after.version, &after.layout.pieces()[..2]), (1, &before.layout.pieces()[1..]));
    assert!(matches!(&rig.gateways[&session].1[..], [Notification::Moved(_, moved)] if *moved == after));
    rig.assert_at_rest();
}

#[test]
fn a_node_that_returns_is_as_good_as_a_repair() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 40);
    rig.hold_builds = true;
    rig.kill(0);
    rig.run(6.0);
    rig.restart(0);
    rig.run(0.2);
    assert_eq!(rig.cell.repairs.pending_count(), 0);
    // Its data counts as degraded until it is a recorder again.
    rig.run(1.4);
    assert_eq!(rig.cell.status().degraded_bytes, 0);
    rig.hold_builds = false;
    rig.run(1.0);
    assert_eq!(rig.cell.status().counters.pieces_rebuilt, 0);
    rig.assert_at_rest();
}

#[test]
fn a_piece_built_on_a_node_that_has_since_been_wiped_is_not_switched_to() {
    let mut rig = Rig::new(&[64; 4]);
    let (_, owned) = rig.attach(copies(2));
    let extent = rig.write(owned, 1).remove(0);
    rig.hold_builds = true;
    rig.kill(extent.layout.pieces()[0].node.0 as usize);
    rig.run(6.0);
    let (worker, job, build) = rig.builds.remove(0);
    let outcome = rig.build(worker, &build);
    rig.wipe(worker.0 as usize);
    rig.run(0.2);
    rig.cell.job_ended(job, outcome);
    assert_eq!(rig.extent(owned, extent.number).version, 0);
    rig.hold_builds = false;
    rig.run(1.0);
    rig.assert_at_rest();
}

#[test]
fn the_most_endangered_extents_are_repaired_first_on_all_survivors_at_once() {
    let mut rig = Rig::new(&[256; 6]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 300);
    rig.hold_builds = true;
    rig.kill(0);
    rig.kill(1);
    rig.run(6.0);
    assert!((2..6).all(|node| rig.builds.iter().any(|(worker, ..)| *worker == NodeId(node))));
    assert!(rig.builds.len() <= 16 && rig.builds.iter().all(|(.., build)| sources(build) == 1));
}

#[test]
fn hot_extents_are_repaired_before_others_that_are_as_endangered_but_not_before_those_that_are_more() {
    for dead in [1, 2] {
        let mut rig = Rig::new(&[256; 6]);
        let (session, owned) = rig.attach(copies(3));
        let mut hot = rig.write(owned, 300);
        hot.retain(|extent| extent.layout.nodes().filter(|node| node.0 < dead).count() == 1);
        let hot = &hot[hot.len() - 3..];
        rig.hold_builds = true;
        (0..dead).for_each(|node| rig.kill(node as _));
        let reads = hot.iter().map(|extent| (ExtentId { volume: owned.volume, number: extent.number }, 9));
        let hot_extents = Added::always(reads.collect());
        rig.cell.renew(Renew { hot_extents, ..rig.renewal_call(session) }).unwrap();
        rig.run(6.0);
        for extent in hot {
            let is_its = |build: &Build| build.source.pieces[0].0 == extent.layout.pieces()[0].id;
            assert_eq!(rig.builds.iter().any(|(.., build)| is_its(build)), dead == 1);
        }
    }
}

#[test]
fn when_many_nodes_vanish_only_data_with_no_redundancy_left_is_repaired_for_a_time() {
    let mut rig = Rig::new(&[256; 10]);
    let (_, owned) = rig.attach(copies(3));
    let extents = rig.write(owned, 100);
    let lost = |extent: &&weir_wire::types::Extent| extent.layout.nodes().filter(|node| node.0 < 3).count();
    rig.delete(
        owned,
        extents.iter().filter(|extent| lost(extent) == 3).map(|extent| extent.number).collect(),
    );
    (0..3).for_each(|node| rig.kill(node));
    rig.run(2.0);
    let promised = rig.cell.status().redundancy_bound_seconds as f64;
    rig.run(8.0);
    for extent in extents.iter().filter(|extent| lost(extent) < 3) {
        assert_eq!(rig.extent(owned, extent.number).version == 1, lost(&extent) == 2);
    }
    assert!(rig.warns("probably the network"));
    rig.run(promised - 8.0);
    rig.assert_at_rest();
}

#[test]
fn an_open_extent_is_degraded_but_is_repaired_only_once_its_owner_has_sealed_it() {
    let mut rig = Rig::new(&[64; 4]);
    let (session, owned) = rig.attach(copies(2));
    let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
    rig.kill(extent.layout.pieces()[0].node.0 as usize);
    rig.run(10.0);
    assert!(rig.cell.status().degraded_bytes > 0 && rig.extent(owned, extent.number).version == 0);
    let id = ExtentId { volume: owned.volume, number: extent.number };
    assert!(matches!(rig.gateways[&session].1[0], Notification::Close(asked) if asked == id));
    rig.seal(owned, extent.number, 7).unwrap();
    rig.run(0.5);
    rig.assert_at_rest();
}

#[test]
fn a_copy_that_turns_out_short_when_it_is_sealed_is_rebuilt() {
    let mut rig = Rig::new(&[64; 4]);
    let (_, owned) = rig.attach(copies(2));
    let (extent, _) = rig.open(owned, Purpose::Writes).unwrap();
    let short = extent.layout.pieces()[0];
    rig.nodes[short.node.0 as usize].pieces.get_mut(&short.id).unwrap().slots = 3;
    rig.seal(owned, extent.number, 7).unwrap();
    rig.run(2.0);
    assert!(!rig.extent(owned, extent.number).layout.pieces().contains(&short));
    rig.assert_at_rest();
}

#[test]
fn an_extent_with_too_few_pieces_left_waits_for_them_and_status_says_so() {
    let mut rig = Rig::new(&[64; 6]);
    let (_, owned) = rig.attach(copies(2));
    let placement: Vec<_> = rig.write(owned, 1)[0].layout.nodes().map(|node| node.0 as usize).collect();
    placement.iter().for_each(|&node| rig.kill(node));
    rig.run(60.0);
    assert!(rig.warns("extents of v have too few good pieces"));
    rig.restart(placement[0]);
    rig.run(1.0);
    assert_eq!(rig.cell.repairs.pending_count(), 0);
    // The cell counts as degraded until its recorders are complete again.
    rig.run(6.0);
    rig.assert_at_rest();
}

#[test]
fn a_drain_empties_a_node_and_nothing_is_ever_degraded() {
    let mut rig = Rig::new(&[256; 5]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 100);
    assert_eq!(rig.cell.forget_node("n0", false).unwrap_err().code, ErrorCode::NodeRunning);
    rig.hold_builds = true;
    rig.cell.drain_node("n0").unwrap();
    rig.run(1.0);
    rig.fail_over();
    rig.run(1.0);
    assert!(!rig.builds.is_empty() && rig.cell.status().degraded_bytes == 0);
    rig.hold_builds = false;
    rig.run(2.0);
    assert!(rig.nodes[0].pieces.is_empty());
    rig.assert_at_rest();
}

#[test]
fn a_drain_is_refused_if_the_rest_could_not_keep_their_headroom() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    rig.fill(owned);
    assert_eq!(rig.cell.drain_node("n0").unwrap_err().code, ErrorCode::NoSpace);
}

#[test]
fn a_forgotten_node_is_rebuilt_at_once_and_may_return_only_empty() {
    let mut rig = Rig::new(&[64; 4]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 10);
    rig.kill(0);
    rig.run(2.0);
    rig.cell.forget_node("n0", false).unwrap();
    rig.run(0.2);
    rig.assert_at_rest();
    rig.restart(0);
    rig.run(1.0);
    assert_eq!(rig.cell.status().nodes.len(), 3);
    rig.wipe(0);
    rig.run(1.0);
    assert_eq!(rig.cell.status().nodes.len(), 4);
}

#[test]
fn a_heartbeat_that_was_on_its_way_from_an_empty_disk_does_not_bring_back_a_forgotten_node() {
    let mut rig = Rig::new(&[64; 4]);
    rig.wipe(0);
    let last_beat = rig.nodes[0].beat.clone();
    rig.kill(0);
    rig.run(2.0);
    rig.cell.forget_node("n0", false).unwrap();
    rig.cell.heartbeat(last_beat).unwrap();
    rig.run(1.0);
    assert!(rig.cell.nodes.views(rig.cell.cluster_version())[0].forgotten);
}

#[test]
fn a_scrub_finishes_without_a_dead_node_and_what_it_found_is_degraded_by_then() {
    for mut rig in BOTH_VERSIONS.map(|start| start(&[64; 8])) {
        let (_, owned) = rig.attach(striped(2));
        let written = rig.write_cold(owned, 2);
        rig.kill(7);
        rig.run(12.0);
        let rotten = rig.extent(owned, written[0].number).layout.pieces()[0];
        let wrong = rig.extent(owned, written[1].number).layout.pieces()[4];
        rig.nodes[rotten.node.0 as usize].rotten.insert(rotten.id);
        rig.wrong_parity.push(wrong.id);

        rig.hold_builds = true;
        let pass = rig.cell.start_scrub();
        rig.flush();
        let status = rig.cell.status();
        assert_eq!((status.scrub.finished_pass, status.scrub.damaged_pieces), (pass, 2));
        assert!(status.degraded_bytes > 0);
        assert!(rig.builds.iter().any(|(.., build)| build.source.pieces.contains(&(wrong.id, None))));
        rig.hold_builds = false;
        rig.run(2.0);
        rig.assert_at_rest();
    }
}

#[test]
fn a_new_controller_counts_as_degraded_what_lies_on_nodes_that_it_has_not_checked() {
    let mut rig = Rig::new(&[64; 5]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 20);
    rig.kill(0);
    rig.run(2.0);
    let degraded_bytes = rig.cell.status().degraded_bytes;
    rig.fail_over();
    assert_eq!(rig.cell.status().degraded_bytes, 20 * weir_core::slot::bytes_of(SLOTS));
    assert!(rig.warns("has just taken over"));

    rig.run(0.5);
    let bound_seconds = rig.cell.status().redundancy_bound_seconds;
    for _ in 0..50 {
        assert_eq!(rig.cell.status().degraded_bytes, degraded_bytes);
        rig.run(0.1);
    }
    rig.run(bound_seconds as f64 - 5.0);
    rig.assert_at_rest();
}

#[test]
fn a_large_node_that_returns_empty_is_rebuilt_by_the_whole_cell() {
    let mut rig = Rig::new(&[8192; 8]);
    let (_, owned) = rig.attach(copies(2));
    rig.write(owned, 6000);
    rig.hold_builds = true;
    rig.wipe(0);
    rig.run(1.0);
    assert!((1..8).all(|node| rig.builds.iter().any(|(worker, ..)| *worker == NodeId(node))));
    rig.hold_builds = false;
    rig.run(2.0);
    rig.assert_at_rest();
}

#[test]
fn repair_that_has_no_redundancy_left_gets_the_larger_share_of_the_disks() {
    for (count, class) in [(2, Class::UrgentRepair), (3, Class::Repair)] {
        let mut rig = Rig::new(&[64; 5]);
        let (_, owned) = rig.attach(copies(count));
        rig.write(owned, 20);
        rig.hold_builds = true;
        rig.kill(0);
        rig.run(6.0);
        assert!(!rig.builds.is_empty() && rig.builds.iter().all(|(.., build)| build.class == class));
    }
}

#[test]
fn the_bound_is_withdrawn_while_a_piece_has_nowhere_to_go_and_stated_again_once_it_has() {
    let mut rig = Rig::new(&[64; 4]);
    let (_, owned) = rig.attach(copies(3));
    rig.write(owned, 20);
    (0..2).for_each(|node| rig.kill(node));
    rig.run(8.0);
    assert!(rig.cell.status().no_bound_reason.unwrap().contains("no node with room"));
    rig.hold_builds = true;
    rig.add_node(64);
    rig.run(2.0);
    let status = rig.cell.status();
    assert!(status.degraded_bytes > 0 && status.no_bound_reason.is_none(), "{status:?}");
}
