use proptest::prelude::*;
use rand::Rng;
use rand::seq::IteratorRandom;
use weir_core::NodeId;
use weir_placement::{Damage, Mode, Nodes, Refusal};

use crate::model::{Cluster, any_shape, most_rebuildable, scheme, spec};

/// Admits random nodes until hardly any are left: far tighter than the placer would leave it.
fn cram(cluster: &mut Cluster, largest_piece: u64) {
    for _ in 0..1500 {
        let (width, piece_bytes) =
            (cluster.rng.random_range(2..=5), cluster.rng.random_range(1..=largest_piece));
        let all = (0..cluster.nodes.len() as u32).map(NodeId);
        let nodes: Nodes = all.choose_multiple(&mut cluster.rng, width).into();
        if cluster.space_map.admit(&nodes, piece_bytes, Mode::KeepHeadroom).is_ok() {
            cluster.add(nodes, piece_bytes);
        }
    }
}

/// Plans and carries out the repair, checking every target. Returns how many extents were stranded.
fn rebuild(cluster: &mut Cluster, (positions, damage): (Vec<usize>, Vec<Damage>)) -> usize {
    let plan = cluster.space_map.plan_repair(&damage);
    for ((position, damage), targets) in positions.into_iter().zip(damage).zip(plan.targets).rev() {
        let mut nodes = damage.siblings;
        for target in targets {
            assert!(cluster.space_map.can_take(target, damage.piece_bytes, &nodes));
            nodes.push(target);
        }
        cluster.remove(position);
        if !nodes.is_empty() {
            cluster.add(nodes, damage.piece_bytes);
        }
    }
    plan.stranded.len()
}

proptest! {
    #[test]
    fn no_piece_is_stranded_by_the_loss_of_any_domain(shape in any_shape(), largest in 1..9u64, seed: u64) {
        let mut full = Cluster::new(shape, largest, seed);
        cram(&mut full, largest);
        for &(_, domain) in &full.nodes {
            let mut cluster = full.clone();
            let loss = cluster.lose(|node| full.domain(node) == domain);
            prop_assert!(!cluster.space_map.is_overfilled_without(&[]));
            prop_assert_eq!(rebuild(&mut cluster, loss), 0);
        }
    }

    #[test]
    fn without_headroom_repair_saves_as_much_as_a_maximum_matching(shape in any_shape(), seed: u64) {
        let mut cluster = Cluster::new(shape, 1, seed);
        cram(&mut cluster, 1);
        for (node, free) in (0..).map(NodeId).zip(cluster.frees()) {
            let bytes = cluster.rng.random_range(0..=free as u64);
            cluster.add_transient(node, bytes);
        }
        let loss = cluster.lose(|node| node == NodeId(0));
        let mut frees = cluster.frees();
        frees[0] = 0;
        let hopeless = loss.1.len() - most_rebuildable(&cluster, &loss.1, &frees);
        prop_assert_eq!(rebuild(&mut cluster, loss), hopeless);
    }

    #[test]
    fn two_lost_pieces_of_an_extent_get_distinct_domains(shape in any_shape(), seed: u64) {
        let mut cluster = Cluster::new(shape, 4, seed);
        cram(&mut cluster, 4);
        let loss = cluster.lose(|node| node.0 < 2);
        rebuild(&mut cluster, loss);
    }

    #[test]
    fn a_drain_that_is_allowed_leaves_headroom(shape in any_shape(), kept in 0.1..1.0, seed: u64) {
        let mut cluster = Cluster::new(shape, 1, seed);
        while cluster.write(scheme("3"), 1).is_ok() {}
        for _ in 0..(cluster.extents.len() as f64 * (1.0 - kept)) as usize {
            cluster.remove(cluster.extents.len() - 1);
        }
        if cluster.space_map.can_drain(NodeId(0)).is_ok() {
            let loss = cluster.lose(|node| node == NodeId(0));
            prop_assert_eq!(rebuild(&mut cluster, loss), 0);
            prop_assert_eq!(cluster.space_map.deficit_bytes(), 0);
        }
    }
}

#[test]
fn a_drain_whose_dry_run_only_just_keeps_the_headroom_is_refused() {
    let mut cluster = Cluster::of_sizes(&[48, 52, 38, 15, 32, 15], 1, 3545984658293019555);
    while cluster.write(scheme("3"), 1).is_ok() {}
    let mut allowed = 0;
    for last in (0..cluster.extents.len()).rev() {
        if cluster.space_map.can_drain(NodeId(0)).is_ok() {
            let mut drained = cluster.clone();
            let loss = drained.lose(|node| node == NodeId(0));
            assert_eq!((rebuild(&mut drained, loss), drained.space_map.deficit_bytes()), (0, 0));
            allowed += 1;
        }
        cluster.remove(last);
    }
    assert!(allowed > 0);
}

#[test]
fn a_drain_is_refused_once_the_rest_could_not_hold_everything() {
    let mut cluster = Cluster::of_sizes(&[4800, 4800, 400, 400, 400, 400], 1, 1);
    (0..1100).for_each(|_| cluster.write(scheme("2"), 1).unwrap());
    assert_eq!(cluster.space_map.can_drain(NodeId(5)), Ok(()));
    assert!(matches!(cluster.space_map.can_drain(NodeId(0)), Err(Refusal::NoHeadroom { .. })));

    let mut cluster = Cluster::of_sizes(&[100; 4], 1, 1);
    cluster.write(scheme("3"), 1).unwrap();
    assert_eq!(cluster.space_map.can_drain(NodeId(0)), Err(Refusal::TooFewDomains { needed: 4, members: 3 }));
}

#[test]
fn a_drain_of_a_disk_counts_what_earlier_ones_have_yet_to_move() {
    for written in (0..1400).step_by(10) {
        let mut cluster = Cluster::of_sizes(&[600; 6], 1, 1);
        (0..written).for_each(|_| cluster.write(scheme("2"), 1).unwrap());
        let mut capacity_bytes = 3600;
        for node in (0..6).map(NodeId) {
            if cluster.space_map.after_shrinking(node, 400).is_ok() {
                cluster.space_map.set_node(node, spec(200, node.0 as usize));
                capacity_bytes -= 400;
            }
        }
        let largest = if capacity_bytes > 1200 { 600 } else { 200 };
        assert!(2 * written + largest <= capacity_bytes, "{written} leave no headroom in {capacity_bytes}");
        // Two drains leave 2,800 bytes.
        assert!(written > 1000 || capacity_bytes <= 2800, "with {written}, drains that fit are refused");
    }
}

#[test]
fn repair_is_spread_over_all_survivors() {
    let mut cluster = Cluster::of_sizes(&[2000; 11], 1, 1);
    (0..3000).for_each(|_| cluster.write(scheme("3"), 1).unwrap());
    let (_, damage) = cluster.lose(|node| node == NodeId(0));
    let plan = cluster.space_map.plan_repair(&damage);
    for survivor in (1..11).map(NodeId) {
        let taken = plan.targets.iter().filter(|targets| targets.contains(&survivor)).count();
        assert!(taken.abs_diff(damage.len() / 10) < 10, "{taken} of {}", damage.len());
    }
}
