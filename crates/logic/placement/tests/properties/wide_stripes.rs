//! Stripes so wide that the search for the least slack cannot visit the sets of domains one by one.

use rand::Rng;
use rand::seq::IteratorRandom;
use weir_core::NodeId;

use crate::model::{Cluster, scheme};

#[test]
fn very_wide_stripes_fill_what_was_reported_on_barely_enough_nodes() {
    let uneven = |count: u64| Vec::from_iter((0..count).map(|nth| 200 + 100 * (nth % 4)));
    let cases = [
        ("16+4", vec![400; 22]),
        ("16+4", vec![400; 24]),
        ("16+2", vec![400; 20]),
        ("10+2", vec![400; 15]),
        ("10+2", uneven(17)),
        ("16+4", uneven(26)),
        ("8+3", uneven(24)),
    ];
    for (name, sizes) in cases {
        let (mut cluster, scheme) = (Cluster::of_sizes(&sizes, 1, 1), scheme(name));
        let promised = cluster.space_map.free_bytes(scheme) / scheme.data_pieces() as u64;
        while cluster.write(scheme, 1).is_ok() {}
        let filled = cluster.extents.len() as u64;
        assert!(filled <= promised && filled * 100 >= promised * 98, "{name}: {filled} of {promised}");
        assert_eq!(cluster.space_map.deficit_bytes(), 0);
    }
}

#[test]
fn no_shortage_is_overlooked_among_wide_stripes() {
    for seed in 0..12 {
        // The last two nodes share a domain.
        let shape = (0..13).map(|nth: usize| (60 + (nth as u64 * seed) % 40, nth.min(11)));
        let mut cluster = Cluster::new(shape.collect(), 1, seed);
        for _ in 0..80 {
            let width = [3, 9, 10, 10][cluster.rng.random_range(0..4)];
            let nodes = (0..13).map(NodeId).choose_multiple(&mut cluster.rng, width);
            cluster.add(nodes.into(), 1);
            let least = cluster
                .slacks()
                .into_iter()
                .filter(|set| set.0 <= cluster.space_map.widest())
                .map(|set| set.1)
                .min();
            assert!(Some(cluster.space_map.least_slack_bytes()) <= least);
            assert!(cluster.space_map.deficit_bytes() >= cluster.deficit());
        }
    }
}
