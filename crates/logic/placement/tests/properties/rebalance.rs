//! Full clusters that gain nodes.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use weir_core::{NodeId, Scheme};
use weir_placement::{Availability, Movable, NodeSpec, ProtectedScheme, Request, SpaceMap, bound_bytes};

const PIECE: u64 = 1000;

/// Fills are given as shares of the bound.
#[derive(Debug)]
struct Outcome {
    holds_before: f64,
    holds_after: f64,
    moves: usize,
}

/// Fills nodes of `old` pieces to 95%, adds `new` ones, and rebalances until no plan is found.
fn grow(old: &[u64], new: &[u64], scheme: Scheme, rng: &mut SmallRng) -> Outcome {
    let mut space_map = SpaceMap::new(PIECE);
    let join = |space_map: &mut SpaceMap, first: usize, sizes: &[u64]| {
        for (index, pieces) in (first as u32..).zip(sizes) {
            // On top of the piece that each node holds back.
            let (capacity_bytes, domain) = ((pieces + 1) * PIECE, index.to_string());
            space_map.set_node(
                NodeId(index),
                NodeSpec { capacity_bytes, domain, spindles: 1, availability: Availability::Accepting },
            );
        }
    };
    join(&mut space_map, 0, old);
    let (mut extents, left_bytes) = (Vec::new(), space_map.free_bytes(scheme) / 20);
    while space_map.free_bytes(scheme) > left_bytes {
        let nodes = space_map.place(Request::new(scheme, PIECE), rng).unwrap();
        space_map.add(nodes.clone(), PIECE);
        extents.push(Movable { nodes, piece_bytes: PIECE });
    }
    join(&mut space_map, old.len(), new);

    let stored_bytes = (extents.len() * scheme.data_pieces()) as u64 * PIECE;
    let bound = bound_bytes(&[old, new].concat(), scheme) * PIECE;
    let holds = |space_map: &SpaceMap| (stored_bytes + space_map.free_bytes(scheme)) as f64 / bound as f64;
    let (holds_before, mut moves) = (holds(&space_map), 0);
    loop {
        extents.shuffle(rng);
        let free_before = space_map.free_bytes(scheme);
        let promised = space_map.rebalancing_gain_bytes(scheme, &extents, 1);
        let planned =
            space_map.plan_rebalancing(scheme, &[ProtectedScheme { scheme, floor_bytes: 0 }], &extents, 64);
        assert_eq!(space_map.free_bytes(scheme), free_before, "planning changes nothing");
        if planned.is_empty() {
            return Outcome { holds_before, holds_after: holds(&space_map), moves };
        }
        for piece_move in &planned {
            let nodes = &mut extents[piece_move.extent].nodes;
            assert!(space_map.can_take(piece_move.to, PIECE, nodes));
            space_map.remove(nodes.clone(), PIECE);
            *nodes = piece_move.applied_to(nodes);
            space_map.add(nodes.clone(), PIECE);
            space_map.add_transient(piece_move.from, PIECE);
            assert_eq!(space_map.deficit_bytes(), 0);
        }
        planned.iter().for_each(|piece_move| space_map.remove_transient(piece_move.from, PIECE));
        assert!(space_map.free_bytes(scheme) > free_before && promised > 0, "every plan gains");
        moves += planned.len();
    }
}

fn schemes() -> [Scheme; 4] {
    let stripe = |text: &str| Scheme::Stripe(text.parse().unwrap());
    [Scheme::Copies(2), Scheme::Copies(3), stripe("4+1"), stripe("4+2")]
}

#[test]
fn one_more_node_like_the_rest_needs_no_move() {
    for scheme in schemes() {
        let outcome = grow(&[400; 8], &[400], scheme, &mut SmallRng::seed_from_u64(1));
        assert!(outcome.moves == 0 && outcome.holds_before > 0.99, "{scheme}: {outcome:?}");
    }
}

#[test]
fn whatever_is_added_rebalancing_brings_the_cluster_close_to_its_bound() {
    for scheme in schemes() {
        let mut outcomes = Vec::new();
        for seed in 0..50 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let mut sizes = |counts: std::ops::Range<usize>| -> Vec<u64> {
                (0..rng.random_range(counts))
                    .map(|_| [100, 200, 400, 800, 1200][rng.random_range(0..5)])
                    .collect()
            };
            let (old, new) = (sizes(7..13), sizes(1..5));
            let outcome = grow(&old, &new, scheme, &mut rng);
            assert!(outcome.holds_after > 0.98, "{scheme} on {old:?} and {new:?}: {outcome:?}");
            outcomes.push(outcome);
        }
        let worst = |of: fn(&Outcome) -> f64| 100.0 * outcomes.iter().map(of).fold(f64::MAX, f64::min);
        println!(
            "{scheme}: {} of 50 were over 1% short; the worst held {:.1}% of the bound before, and {:.1}% after",
            outcomes.iter().filter(|outcome| outcome.holds_before < 0.99).count(),
            worst(|outcome| outcome.holds_before),
            worst(|outcome| outcome.holds_after),
        );
    }
}
