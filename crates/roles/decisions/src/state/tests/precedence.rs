//! No other work holds up a repair, or hides it from the bound.

use std::mem::take;

use weir_core::compat::Added;
use weir_core::{NodeId, PieceId};
use weir_wire::control::Renew;
use weir_wire::node::{Build, JobError};
use weir_wire::types::Extent;

use super::rig::*;

#[test]
fn a_drain_under_clients_does_not_hold_a_degraded_extent_past_its_bound() {
    // A whole extent of two copies has as little to spare as the degraded one.
    [2, 3].into_iter().for_each(lose_a_piece_while_draining);
}

#[test]
fn a_slow_worker_that_gateways_find_late_keeps_only_the_repairs_that_it_has_begun() {
    let tenths = [true, false].map(tenths_of_a_second_to_heal_beside_a_slow_worker);
    assert!(tenths[0] <= 100 && tenths[1] >= 300, "{tenths:?}");
}

/// Its jobs take five seconds, and its share is several times as many as it runs at once.
fn tenths_of_a_second_to_heal_beside_a_slow_worker(is_late: bool) -> u32 {
    let mut rig = Rig::new(&[1024; 12]);
    let (session, owned) = rig.attach(copies(2));
    rig.write(owned, 2200);
    rig.hold_builds = true;
    rig.kill(0);
    while rig.builds.is_empty() {
        rig.run(0.1);
    }
    let (slow, mut tenths) = (NodeId(1), 0);
    while rig.cell.status().degraded_bytes > 0 {
        tenths += 1;
        let late_nodes = Added::always(Vec::from_iter(is_late.then_some(slow)));
        rig.cell.renew(Renew { late_nodes, ..rig.renewal_call(session) }).unwrap();
        let ended = rig.builds.extract_if(.., |(worker, ..)| *worker != slow || tenths % 50 == 0);
        for (worker, job, build) in Vec::from_iter(ended) {
            let outcome = rig.build(worker, &build);
            rig.cell.job_ended(job, outcome);
        }
        rig.run(0.1);
    }
    assert_eq!(rig.cell.space.deficit_bytes(), 0);
    tenths
}

fn lose_a_piece_while_draining(drained_copies: u8) {
    let mut rig = Rig::new(&[4352; 8]);
    let (session, drained) = rig.attach(copies(drained_copies));
    rig.write(drained, 12_000 / usize::from(drained_copies - 1));
    let volume = rig.create("w", copies(3)).unwrap();
    let owned = rig.take_over(session, volume, None);
    rig.write(owned, 20);
    let piece = *rig.nodes[7].pieces.keys().max().unwrap();
    let step = |rig: &mut Rig| {
        rig.cell.counters.client_reads += 1;
        for (worker, job, build) in std::mem::take(&mut rig.builds) {
            let outcome = rig.build(worker, &build);
            rig.cell.job_ended(job, outcome);
        }
        rig.run(0.1);
    };
    rig.hold_builds = true;
    step(&mut rig);
    rig.cell.drain_node("n0").unwrap();
    (0..10).for_each(|_| step(&mut rig));
    rig.nodes[7].pieces.remove(&piece);
    rig.restart(7);
    while rig.cell.status().degraded_bytes == 0 {
        step(&mut rig);
    }
    let status = rig.cell.status();
    let mut seconds = 0.0;
    while rig.cell.status().degraded_bytes > 0 {
        step(&mut rig);
        seconds += 0.1;
    }
    assert!(seconds <= status.redundancy_bound_seconds as f64);
}

/// It has no piece on `n0`.
fn apart_from_the_drain(extents: &[Extent]) -> &Extent {
    extents.iter().rev().find(|extent| extent.layout.nodes().all(|node| node != NodeId(0))).unwrap()
}

fn damage(rig: &mut Rig, extent: &Extent, index: usize) -> PieceId {
    let piece = extent.layout.pieces()[index];
    rig.cell.mark_faulty(piece.node, piece.id, crate::membership::PieceFault::Damaged);
    piece.id
}

fn replaces(build: &Build, piece: PieceId) -> bool {
    build.source.pieces.iter().any(|&(source, _)| source == piece)
}

fn repairs_of(rig: &Rig, piece: PieceId) -> usize {
    rig.builds.iter().filter(|(.., build)| build.class.is_repair() && replaces(build, piece)).count()
}

/// `n0` is being drained, and no job ever ends.
fn draining(nodes: &[u64], count: u8, extents: usize) -> (Rig, Vec<Extent>) {
    let mut rig = Rig::new(nodes);
    let (_, owned) = rig.attach(copies(count));
    let extents = rig.write(owned, extents);
    rig.hold_builds = true;
    rig.cell.drain_node("n0").unwrap();
    rig.run(1.0);
    (rig, extents)
}

#[test]
fn a_drain_takes_neither_the_workers_of_a_repair_nor_its_share_of_the_disks() {
    let (mut rig, extents) = draining(&[512; 6], 3, 400);
    assert!(rig.builds.len() >= 20 && rig.builds.iter().all(|(.., build)| !build.class.is_repair()));
    let piece = damage(&mut rig, apart_from_the_drain(&extents), 0);
    rig.run(0.1);
    assert_eq!(repairs_of(&rig, piece), 1);
}

#[test]
fn a_move_that_is_under_way_becomes_a_repair_when_its_piece_goes_bad() {
    let (mut rig, extents) = draining(&[512; 6], 3, 400);
    let index_of = |extent: &Extent| extent.layout.nodes().position(|node| node == NodeId(0));
    let is_moving = |extent: &&Extent| replaces(&rig.builds[0].2, extent.layout.pieces()[0].id);
    let extent = extents.iter().find(is_moving).unwrap();
    let piece = damage(&mut rig, extent, index_of(extent).unwrap());
    rig.run(0.1);
    assert_eq!(repairs_of(&rig, piece), 1);
    rig.hold_builds = false;
    rig.run(2.0);
    rig.assert_at_rest();
}

#[test]
fn the_failures_of_a_move_are_not_held_against_the_repair_of_its_extent() {
    let (mut rig, extents) = draining(&[512; 6], 3, 20);
    let first = rig.builds[0].2.clone();
    for _ in 0..8 {
        rig.run(5.0);
        for (_, job, _) in take(&mut rig.builds) {
            rig.cell.job_ended(job, Some(Err(JobError::Inconsistent)));
        }
    }
    let extent = extents.iter().find(|extent| replaces(&first, extent.layout.pieces()[0].id)).unwrap();
    let piece = damage(&mut rig, extent, extent.layout.nodes().position(|node| node != NodeId(0)).unwrap());
    rig.run(0.1);
    assert_eq!(repairs_of(&rig, piece), 1);
}

#[test]
fn a_lost_piece_takes_the_last_target_from_one_that_is_only_being_drained() {
    let mut rig = Rig::new(&[512; 4]);
    let (_, owned) = rig.attach(copies(2));
    let extents = rig.write(owned, 60);
    rig.hold_builds = true;
    rig.cell.drain_node("n0").unwrap();
    rig.run(1.0);
    rig.kill(1);
    rig.kill(2);
    rig.run(6.0);
    rig.hold_builds = false;
    rig.run(1.0);
    // Only `n3` is left to take anything.
    for extent in extents.iter().filter(|extent| extent.layout.nodes().any(|node| node == NodeId(0))) {
        let placement: Vec<_> = rig.extent(owned, extent.number).layout.nodes().collect();
        assert!(placement.iter().all(|node| [0, 3].contains(&node.0)), "{extent:?} is now on {placement:?}");
    }
}

#[test]
fn a_large_drain_is_planned_after_a_repair_and_does_not_hide_it_from_the_bound() {
    let mut rig = Rig::new(&[1 << 17; 4]);
    let (session, narrow) = rig.attach(copies(2));
    rig.write(narrow, 70_000);
    rig.add_node(1 << 17);
    rig.run(1.0);
    let volume = rig.create("w", copies(3)).unwrap();
    let owned = rig.take_over(session, volume, None);
    let extents = rig.write(owned, 20);
    rig.hold_builds = true;

    let piece = damage(&mut rig, apart_from_the_drain(&extents), 0);
    let promised = rig.cell.repair_forecast().bound.unwrap();
    rig.cell.drain_node("n0").unwrap();
    rig.flush();
    // The drain's extents are taken up in slices.
    for _ in 0..4 {
        assert_eq!(repairs_of(&rig, piece), 1);
        let now_promised = rig.cell.repair_forecast().bound.unwrap();
        assert!(now_promised >= promised, "{promised:?}, and now {now_promised:?}");
        rig.run(0.1);
    }
    assert!(rig.cell.repairs.pending_count() > 32_768);
}
