//! If the headroom held, a loss is repaired, although its pieces are not all planned together.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use weir_core::NodeId;

use super::rig::*;
use crate::FailureDomain;

/// Fills a cell, whose nodes are given rack by rack in MiB, with two copies.
fn full(racks: &[&[u64]]) -> Rig {
    full_with(2, 1, racks)
}

fn full_with(count: u8, spindles: u32, racks: &[&[u64]]) -> Rig {
    let mut rig = Rig::new(&[]);
    rig.cell.cx.failure_domain = FailureDomain::Rack;
    for (rack, mib) in
        racks.iter().enumerate().flat_map(|(rack, sizes)| sizes.iter().map(move |mib| (rack, mib)))
    {
        rig.add_node(*mib);
        let profile = &mut rig.nodes.last_mut().unwrap().beat.profile;
        (profile.labels.rack, profile.spindles) = (Some(format!("r{rack}")), spindles);
    }
    rig.run(0.3);
    let (_, owned) = rig.attach(copies(count));
    rig.fill(owned);
    assert_eq!(rig.cell.space.map().deficit_bytes(), 0);
    rig
}

#[track_caller]
fn expect_repair(rig: &mut Rig) {
    rig.run(60.0);
    let status = rig.cell.status();
    assert_eq!(status.degraded_bytes, 0, "the loss is not repaired: {:?}", status.warnings);
}

#[test]
fn a_rack_is_rebuilt_although_its_nodes_are_missed_a_tenth_of_a_second_apart() {
    // When a rack loses power, its nodes' last heartbeats are up to 0.4 s apart.
    for seconds_apart in [0.0, 0.1] {
        println!("{seconds_apart} s apart");
        let mut rig = full(&[&[1536, 384, 128], &[1536], &[384], &[384], &[128, 128, 128], &[128]]);
        for node in 0..3 {
            rig.kill(node);
            rig.run(seconds_apart);
        }
        expect_repair(&mut rig);
    }
}

#[test]
fn one_node_is_rebuilt_although_it_has_more_pieces_than_are_planned_at_once() {
    // At the larger scale it has fewer pieces than a 48 TB node of a full cell.
    // With one spindle it then runs out of entries first, while the small nodes run out of bytes.
    for (scale, spindles) in [(1, 1), (100, 1), (100, 3)] {
        let sizes = [1536, 1536, 128, 384, 384, 128, 256, 128, 128, 128].map(|mib| [mib * scale]);
        let mut rig = full_with(2, spindles, &sizes.each_ref().map(|rack| &rack[..]));
        println!("{} pieces", rig.nodes[0].pieces.len());
        rig.kill(0);
        expect_repair(&mut rig);
    }
}

#[test]
fn plans_that_have_been_changed_are_carried_out_while_the_pieces_of_another_node_are_visited() {
    let sizes = [1536, 1536, 128, 384, 384, 128, 256, 128, 128, 128].map(|mib| [mib * 100]);
    let mut rig = full_with(2, 3, &sizes.each_ref().map(|rack| &rack[..]));
    let change = |rig: &mut Rig, node: usize| rig.cell.resume_node(&format!("n{node}")).unwrap();
    rig.hold_builds = true;
    rig.kill(0);
    while rig.cell.repairs.planned_for(NodeId(2)).next().is_none() {
        rig.run(0.1);
    }
    // The node to which early plans will be turned changes after those were made.
    change(&mut rig, 1);
    rig.run(20.0);
    assert!(rig.cell.repairs.unplaceable().is_empty());
    assert_eq!(rig.cell.status().counters.pieces_rebuilt, 0, "way is made without a copy");
    rig.hold_builds = false;
    change(&mut rig, 3);
    change(&mut rig, 4);
    expect_repair(&mut rig);
}

#[test]
fn a_rack_is_rebuilt_in_any_shape_however_far_apart_its_nodes_are_missed() {
    for seed in 0..120 {
        let mut rng = StdRng::seed_from_u64(seed);
        let count = rng.random_range(2..=3);
        // The rack that is lost is large, and so are one or two others. Every node has one spindle.
        let mut racks = vec![vec![*[768, 384].choose(&mut rng).unwrap(), 384, 128]];
        racks.extend((1..count).map(|_| vec![*[1536, 1024].choose(&mut rng).unwrap()]));
        for _ in 0..rng.random_range(3..6) {
            racks.push(
                (0..rng.random_range(1..3)).map(|_| *[128, 128, 384].choose(&mut rng).unwrap()).collect(),
            );
        }
        // After seconds, the first nodes' pieces have been rebuilt, and must move again.
        let seconds_apart = *[0.1, 0.4, 8.0].choose(&mut rng).unwrap();
        println!("seed {seed}: {count} copies on {racks:?}, {seconds_apart} s apart");
        let mut rig = full_with(count, 1, &Vec::from_iter(racks.iter().map(|rack| &rack[..])));
        for node in 0..3 {
            rig.kill(node);
            rig.run(seconds_apart);
        }
        expect_repair(&mut rig);
    }
}
