use proptest::prelude::*;
use weir_core::size::MIB;
use weir_core::slot::{self, BLOCK_BYTES};
use weir_core::{NodeId, Scheme};
use weir_placement::{Request, bound_bytes};

use crate::model::{Cluster, any_scheme, scheme, spec};

/// Nodes of 243 MiB for every four units, of which they keep 1% for themselves.
fn scaled_down(units: &[u64], seed: u64) -> (Cluster, Vec<u64>) {
    let raw: Vec<u64> = units.iter().map(|units| units * 243 * MIB / 4).collect();
    let net: Vec<u64> = raw.iter().map(|bytes| bytes - bytes / 100).collect();
    let largest = Cluster::of_sizes(&net, 0, seed).space_map.reserves().largest_extent_bytes();
    (Cluster::of_sizes(&net, largest, seed), raw)
}

/// Writes as a controller would, down to the growth reserve. Returns the user bytes accepted.
fn grow(cluster: &mut Cluster, scheme: Scheme) -> u64 {
    let reserves = cluster.space_map.reserves();
    let slots = reserves.largest_extent_slots();
    let mut user_bytes = 0;
    while cluster.space_map.free_bytes(scheme) >= reserves.growth_bytes(scheme) + slot::piece_bytes(slots) {
        cluster.write(scheme, slot::piece_bytes(scheme.piece_slots(slots))).unwrap();
        user_bytes += u64::from(slots) * BLOCK_BYTES as u64;
    }
    user_bytes
}

proptest! {

    #[test]
    fn the_free_bytes_reported_at_the_start_are_filled(
        sizes in prop::collection::vec(prop_oneof![200..400u64, 200..2400u64], 3..12),
        scheme in any_scheme(),
        seed: u64,
    ) {
        let mut cluster = Cluster::of_sizes(&sizes, 1, seed);
        let promised = cluster.space_map.free_bytes(scheme) / scheme.data_pieces() as u64;
        while cluster.write(scheme, 1).is_ok() {}
        let filled = cluster.extents.len() as u64;
        prop_assert!(filled <= promised && filled * 1000 >= promised * 995, "{filled} of {promised}");
        prop_assert_eq!(cluster.deficit(), 0);
    }

    #[test]
    fn users_get_what_was_reported_and_nine_tenths_of_the_bound(
        units in prop_oneof![Just(vec![48, 48, 4, 4, 4, 4]), prop::collection::vec(4..=48u64, 5..12)],
        copies in 2..=3u8,
        seed: u64,
    ) {
        let scheme = Scheme::Copies(copies);
        let (mut cluster, raw) = scaled_down(&units, seed);
        let reported = cluster.space_map.breakdown(scheme).usable_bytes;
        let accepted = grow(&mut cluster, scheme);
        prop_assert!(accepted <= reported && reported - accepted < 2 * cluster.largest_piece);
        prop_assert!(accepted * 10 >= bound_bytes(&raw, scheme) * 9, "{accepted}");
    }
}

#[test]
fn data_that_arrives_as_copies_and_is_encoded_nears_the_stripe_bound() {
    let (copies, stripe) = (scheme("2"), scheme("4+1"));
    for units in [&[48, 4, 4, 4, 4, 4, 4, 4, 4, 4, 4][..], &[48, 48, 32, 24, 16, 16, 12, 8, 4, 4]] {
        let (mut cluster, raw) = scaled_down(units, 1);
        let piece_bytes =
            slot::piece_bytes(stripe.piece_slots(cluster.space_map.reserves().largest_extent_slots()));
        let mut accepted = 0;
        while let written @ 1.. = grow(&mut cluster, copies) {
            accepted += written;
            while let Some(index) = cluster.extents.iter().rposition(|extent| extent.0.len() == 2) {
                let (old, old_bytes) = cluster.extents[index].clone();
                let request = Request::new(stripe, piece_bytes);
                let new =
                    cluster.space_map.place_replacing(request, &old, old_bytes, &mut cluster.rng).unwrap();
                cluster.remove(index);
                cluster.add(new, piece_bytes);
            }
        }
        let share = accepted as f64 / bound_bytes(&raw, stripe) as f64;
        assert!(share >= 0.88, "{share} of the bound on {units:?}");
        assert_eq!(cluster.deficit(), 0);
    }
}

#[test]
fn an_empty_node_that_joins_a_full_cluster_is_not_flooded() {
    let mut cluster = Cluster::of_sizes(&[1000; 40], 1, 1);
    (0..11_700).for_each(|_| cluster.write(scheme("3"), 1).unwrap());
    cluster.nodes.push((1000, 40));
    cluster.space_map.set_node(NodeId(40), spec(1000, 40));
    (0..410).for_each(|_| cluster.write(scheme("3"), 1).unwrap());
    let fair_share = 30;
    assert!((fair_share..4 * fair_share).contains(&cluster.space_map.used_bytes(NodeId(40))));
}
