use proptest::prelude::*;
use rand::Rng;
use rand::seq::IteratorRandom;
use weir_core::NodeId;
use weir_placement::{Availability, Mode, NodeSpec, Nodes, ProtectedScheme, Refusal, Request, SpaceMap};

use crate::model::{Cluster, any_scheme, any_shape, scheme, spec};

const LARGEST: u64 = 7;

/// One step of a history that no placer would choose: random nodes, deletions, transient bytes and new labels.
fn stir(cluster: &mut Cluster) -> Result<(), TestCaseError> {
    let count = cluster.nodes.len();
    let node = cluster.rng.random_range(0..count);
    match cluster.rng.random_range(0..20) {
        0 => cluster.add_transient(NodeId(node as u32), 3),
        1 => {
            cluster.nodes[node].0 += 10;
            cluster.nodes[node].1 = cluster.rng.random_range(0..9);
            cluster
                .space_map
                .set_node(NodeId(node as u32), spec(cluster.nodes[node].0, cluster.nodes[node].1));
        }
        2..5 if !cluster.extents.is_empty() => {
            let index = cluster.rng.random_range(0..cluster.extents.len());
            cluster.remove(index);
        }
        _ => {
            let (width, piece_bytes) =
                (cluster.rng.random_range(2..=6), cluster.rng.random_range(1..=LARGEST));
            let nodes: Nodes = (0..count as u32).map(NodeId).choose_multiple(&mut cluster.rng, width).into();
            let verdict = cluster.space_map.admit(&nodes, piece_bytes, Mode::KeepHeadroom);
            let background = cluster.space_map.admit(&nodes, piece_bytes, Mode::RoomOnly);

            cluster.add(nodes.clone(), piece_bytes);
            let frees = cluster.frees();
            let fits = cluster.mask(&nodes).count_ones() as usize == nodes.len()
                && nodes.iter().all(|node| frees[node.0 as usize] >= 0);
            prop_assert_eq!(background.is_ok(), fits);
            match cluster.deficit() {
                _ if !fits => prop_assert!(verdict.is_err()),
                0 => prop_assert_eq!(verdict, Ok(())),
                short_bytes => prop_assert_eq!(verdict, Err(Refusal::NoHeadroom { short_bytes })),
            }
            if verdict.is_err() {
                cluster.remove(cluster.extents.len() - 1);
            }
        }
    }
    Ok(())
}

proptest! {
    #[test]
    fn admission_and_free_space_agree_with_brute_force(shape in any_shape(), scheme in any_scheme(), seed: u64) {
        let mut cluster = Cluster::new(shape, LARGEST, seed);
        for _ in 0..120 {
            stir(&mut cluster)?;
            let (slacks, deficit) = (cluster.slacks(), cluster.deficit());
            prop_assert_eq!(cluster.space_map.deficit_bytes(), deficit);

            let least_up_to = |size: usize, divisor: &dyn Fn(usize) -> i64| {
                slacks.iter().filter(|set| set.0 <= size).map(|set| set.1 / divisor(set.0)).min().unwrap()
            };
            let level = least_up_to(scheme.width(), &|size| (scheme.width() - size + 1) as i64);
            let free_bytes = if deficit > 0 { 0 } else { level as u64 * scheme.data_pieces() as u64 };
            prop_assert_eq!(cluster.space_map.free_bytes(scheme), free_bytes);

            let widest = cluster.extents.iter().map(|extent| extent.0.len()).max().unwrap_or(1);
            let least = least_up_to(widest, &|_| 1);
            prop_assert!((least.min(least / 2)..=least).contains(&cluster.space_map.least_slack_bytes()));

            let space = cluster.space_map.breakdown(scheme);
            let kept = space.reserve_bytes + space.headroom_bytes + space.stranded_bytes;
            prop_assert_eq!(space.usable_bytes + space.redundancy_bytes + kept, space.raw_bytes);
        }
    }

    #[test]
    fn headroom_holds_at_every_stage_of_encoding(shape in any_shape(), stripe in any_scheme(), seed: u64) {
        let mut cluster = Cluster::new(shape, LARGEST, seed);
        while cluster.write(scheme("2"), LARGEST).is_ok() {}
        for _ in 0..cluster.extents.len() / 8 {
            cluster.remove(0);
        }
        for index in (0..cluster.extents.len()).rev() {
            let (old, old_bytes) = cluster.extents[index].clone();
            let request = Request::new(stripe, 2);
            let Ok(new) = cluster.space_map.place_replacing(request, &old, old_bytes, &mut cluster.rng) else { break };

            let mut writing = cluster.clone();
            new.iter().for_each(|&node| writing.add_transient(node, 2));
            prop_assert_eq!(writing.deficit(), 0);

            cluster.remove(index);
            cluster.add(new, 2);
            let mut deleting = cluster.clone();
            old.iter().for_each(|&node| deleting.add_transient(node, old_bytes));
            prop_assert_eq!(deleting.deficit(), 0);
            prop_assert!(deleting.frees().iter().all(|&free| free >= 0));
        }
    }
}

#[test]
fn a_refusal_says_why() {
    let mut cluster = Cluster::of_sizes(&[100, 100, 20], 10, 1);
    assert_eq!(cluster.write(scheme("3"), 10), Err(Refusal::TooFewDomains { needed: 4, members: 3 }));
    assert_eq!(cluster.write(scheme("2"), 200), Err(Refusal::NoRoom { needed: 2, with_room: 0 }));
    assert_eq!(cluster.write(scheme("2"), 10), Ok(()));
    assert_eq!(cluster.write(scheme("2"), 10), Err(Refusal::NoHeadroom { short_bytes: 10 }));

    cluster.space_map.set_availability(NodeId(0), Availability::Paused);
    let request = Request { avoid: &[NodeId(1)], ..Request::new(scheme("2"), 1) };
    let refusal = Refusal::TooFewAvailable { needed: 2, available: 1 };
    assert_eq!(cluster.space_map.place(request, &mut cluster.rng), Err(refusal));
}

#[test]
fn a_paused_node_takes_nothing_and_still_counts() {
    let mut cluster = Cluster::of_sizes(&[100; 5], 1, 1);
    let free_bytes = cluster.space_map.free_bytes(scheme("2"));
    cluster.space_map.set_availability(NodeId(2), Availability::Paused);
    assert_eq!(cluster.space_map.free_bytes(scheme("2")), free_bytes);
    while cluster.write(scheme("2"), 1).is_ok() {}
    assert_eq!(cluster.space_map.used_bytes(NodeId(2)), 0);
}

#[test]
fn once_a_loss_has_broken_the_headroom_only_background_work_is_placed() {
    let mut cluster = Cluster::of_sizes(&[100; 4], 1, 1);
    (0..80).for_each(|_| cluster.write(scheme("2"), 1).unwrap());
    assert!(cluster.space_map.keeps_headroom_after_largest_loss());
    (0..40).for_each(|_| cluster.write(scheme("2"), 1).unwrap());
    assert!(!cluster.space_map.keeps_headroom_after_largest_loss());

    cluster.lose(|node| node == NodeId(0));
    assert!(cluster.space_map.deficit_bytes() > 0);
    assert!(matches!(cluster.write(scheme("2"), 1), Err(Refusal::NoHeadroom { .. })));
    let background = Request { mode: Mode::RoomOnly, ..Request::new(scheme("2"), 1) };
    assert!(!cluster.space_map.place(background, &mut cluster.rng).unwrap().contains(&NodeId(0)));
}

#[test]
fn two_copies_keep_off_the_small_nodes_that_a_protected_third_copy_needs() {
    let lost_bytes = |protected: &[ProtectedScheme]| {
        let mut cluster = Cluster::of_sizes(&[600, 600, 600, 100, 100], 1, 1);
        (0..150).for_each(|_| cluster.add([0, 1, 2].map(NodeId).into_iter().collect(), 1));
        let before = cluster.space_map.free_bytes(scheme("3"));
        for _ in 0..100 {
            let request = Request { protected, ..Request::new(scheme("2"), 1) };
            let nodes = cluster.space_map.place(request, &mut cluster.rng).unwrap();
            cluster.add(nodes, 1);
        }
        before - cluster.space_map.free_bytes(scheme("3"))
    };
    assert!(lost_bytes(&[]) > 0);
    assert_eq!(lost_bytes(&[ProtectedScheme { scheme: scheme("3"), floor_bytes: 0 }]), 0);
}

#[test]
fn under_the_floor_a_stripe_replaces_copies_only_if_it_gives_back_all_that_it_takes() {
    let mut cluster = Cluster::of_sizes(&[1000, 1000, 100, 100, 100, 100], 16, 1);
    let copies = [NodeId(0), NodeId(2)];
    cluster.add(copies.into_iter().collect(), 16);
    let protected = &[ProtectedScheme { scheme: scheme("2"), floor_bytes: u64::MAX }];
    let mut replace = |stripe, piece_bytes| {
        let request = Request { protected, ..Request::new(scheme(stripe), piece_bytes) };
        cluster.space_map.place_replacing(request, &copies, 16, &mut cluster.rng).map(drop)
    };
    // Either has fewer raw bytes than the copies.
    assert_eq!([replace("3+1", 6), replace("4+1", 4)], [Err(Refusal::UnderFloor), Ok(())]);
}

/// The controller lowers the size of new pieces when a small node joins.
#[test]
fn spindles_keep_their_allowance_for_odd_room_while_large_pieces_are_stored() {
    let (mut map, nodes) = (SpaceMap::new(LARGEST), [0, 1].map(NodeId));
    for node in nodes {
        map.set_node(node, NodeSpec { spindles: 48, ..spec(48 * 10 * LARGEST, node.0 as usize) });
    }
    map.add(nodes, LARGEST);
    let before = map.free_bytes_on(nodes[0]);
    map.set_largest_piece(1);
    assert_eq!(map.free_bytes_on(nodes[0]), before, "room is offered that the stored pieces cannot use");
}
