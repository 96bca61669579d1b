use std::time::Duration;

use weir_core::Scheme;
use weir_core::slot::MAX_STORED_SLOTS;
use weir_wire::node::{Build, JobError, NodeError};

use crate::cluster::{Cluster, id, scheme};

#[test]
fn any_scheme_becomes_any_other_at_any_length() {
    for (from, to) in [
        ("3", "4+2"),
        ("2", "4+1"),
        ("3", "2+4"),
        ("3", "16+4"),
        ("4+2", "3"),
        ("4+2", "3+2"),
        ("2+1 in long units", "4+2"),
    ] {
        for slots in [1, 5, 1024, 1025, 4500] {
            assert_eq!(Cluster::holding(from, slots).encode(to), Ok(()), "{slots} slots, {from} to {to}");
        }
    }
}

#[test]
fn a_small_extent_is_one_read() {
    let cluster = Cluster::holding("3", 256).with_tried_network();
    cluster.encode("4+2").unwrap();
    assert_eq!(cluster.reads().iter().sum::<usize>(), 1);
}

#[test]
fn trying_the_network_costs_one_read() {
    let cluster = Cluster::holding("4+2", 8400);
    cluster.repair(&[2]).unwrap();
    assert_eq!(cluster.reads(), [0, 0, 1 + 3, 0, 0, 0]);
}

#[test]
fn jobs_spread_their_reads_over_the_copies() {
    let cluster = Cluster::holding("3", 1);
    (0..30).for_each(|_| cluster.encode("4+2").unwrap());
    assert!(!cluster.reads().contains(&0));
}

#[test]
fn two_lost_pieces_are_decoded_from_one_read_of_each_row() {
    let mut cluster = Cluster::holding("4+2 in long units", 8400).with_tried_network();
    cluster.lose(1);
    cluster.lose(4);
    cluster.repair(&[4, 1]).unwrap();
    assert_eq!(cluster.reads(), [3, 0, 3, 3, 0, 3]);
}

#[test]
fn a_drain_copies_the_piece_instead_of_decoding_it() {
    let cluster = Cluster::holding("4+2", 8400).with_tried_network();
    cluster.repair(&[2]).unwrap();
    assert_eq!(cluster.reads(), [0, 0, 3, 0, 0, 0]);
}

#[test]
fn a_job_works_after_its_links_were_dropped_for_idleness() {
    let cluster = Cluster::holding("2", 10);
    cluster.repair(&[0]).unwrap();
    cluster.world.run_for(Duration::from_secs(600));
    cluster.repair(&[1]).unwrap();
}

#[test]
fn a_malformed_request_is_refused_before_anything_is_read() {
    let cluster = Cluster::holding("3", 10);
    let mistakes: [fn(&mut Build); 9] = [
        |build| build.source.slots = 0,
        |build| build.source.slots = MAX_STORED_SLOTS + 1,
        |build| build.source.pieces.truncate(2),
        |build| (build.source.scheme, build.source.pieces) = (Scheme::Copies(0), Vec::new()),
        |build| build.scheme = Scheme::Copies(0),
        |build| build.targets.clear(),
        |build| build.targets[0].index = 6,
        |build| build.targets[0].index = 1,
        |build| build.targets[0].piece = id(0),
    ];
    for mistake in mistakes {
        let mut build = cluster.request(scheme("4+2"), 0..6);
        mistake(&mut build);
        assert_eq!(cluster.build(&build), Err(JobError::Node(NodeError::Invalid)), "{build:?}");
    }
    assert_eq!(cluster.reads(), [0; 3]);
}
