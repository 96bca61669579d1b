//! A second node works out what a job should have built.

use weir_core::SlotBitmap;
use weir_wire::node::{Build, CrossCheck, JobError, NodeError, Selection};

use crate::cluster::{Cluster, scheme};

#[test]
fn a_dry_run_gives_the_digests_of_the_pieces_that_the_job_builds() {
    let live = SlotBitmap::of(2500, (0..2500).filter(|slot| slot % 700 < 333));
    let squeeze = Some(Selection { live, is_source_squeezed: false });
    for (from, to) in [("3", "4+2"), ("2", "3"), ("4+2", "2+1"), ("3+1", "2"), ("4+2", "4+2")] {
        for selection in [None, squeeze.clone()] {
            let (mut cluster, width) = (Cluster::holding(from, 2500), scheme(to).width());
            if from == "4+2" {
                cluster.lose(1);
            }
            let build = Build { selection, ..cluster.request(scheme(to), 0..width) };
            let expected = [false, true].map(|compares| cluster.dry_run(&build, compares).unwrap());
            cluster.build(&build).unwrap();
            let built = Vec::from_iter((0..width).map(|index| cluster.new_digest(index)));
            assert_eq!(expected, [built.clone(), built], "{from} to {to}");
        }
    }
}

#[test]
fn a_dry_run_that_compares_its_sources_notices_any_one_that_is_false() {
    for (from, at) in [("2", 1500), ("4+1", 300)] {
        for piece in 0..scheme(from).width() {
            let cluster = Cluster::holding(from, 2000);
            cluster.falsify(piece, at);
            let outcome = cluster.dry_run(&cluster.request(scheme("2+1"), 0..3), true);
            assert_eq!(outcome, Err(JobError::Inconsistent), "piece {piece} of {from}");
        }
    }
}

#[test]
fn a_node_that_serves_false_bytes_does_not_spoil_the_piece_that_is_rebuilt_from_them() {
    for false_piece in 1..6 {
        let mut cluster = Cluster::holding("4+2", 2000);
        cluster.lose(0);
        cluster.falsify(false_piece, 300);
        assert_eq!(cluster.repair_with_cross_check(&[0]), Err(JobError::Inconsistent));
    }
    for false_copy in 0..2 {
        let cluster = Cluster::holding("2", 2000);
        cluster.falsify(false_copy, 1500);
        assert_eq!(cluster.repair_with_cross_check(&[0]), Err(JobError::Inconsistent), "a move");
    }
}

#[test]
fn a_repair_goes_on_without_a_cross_check_where_there_is_none() {
    for from in ["3", "4+2"] {
        let mut cluster = Cluster::holding(from, 2000);
        cluster.lose(0);
        cluster.repair_with_cross_check(&[0]).unwrap();

        let mut cluster = Cluster::holding(from, 2000);
        cluster.lose(0);
        cluster.damage(1, 7);
        cluster.damage(2, 300);
        cluster.repair_with_cross_check(&[0]).unwrap();

        let mut cluster = Cluster::holding(from, 2000);
        cluster.lose(0);
        cluster.process(1).crash();
        cluster.repair_with_cross_check(&[0]).unwrap();
    }
}

#[test]
fn a_job_that_awaits_its_cross_check_goes_without_only_where_a_node_says_that_it_lacks_the_slot() {
    let with_false_copy = || {
        let cluster = Cluster::holding("2", 2000);
        cluster.falsify(1, 1500);
        cluster
    };
    let cluster = with_false_copy();
    cluster.node(0).refusals.push(NodeError::Busy);
    assert_eq!(cluster.repair_with(CrossCheck::Awaited, &[0]), Err(JobError::Inconsistent));

    let cluster = with_false_copy();
    cluster.node(0).hangs = true;
    assert!(cluster.repair_with(CrossCheck::Awaited, &[0]).is_err());

    let cluster = with_false_copy();
    cluster.process(0).crash();
    assert!(cluster.repair_with(CrossCheck::Awaited, &[0]).is_err());

    let cluster = Cluster::holding("2", 2000);
    cluster.damage(0, 7);
    cluster.repair_with(CrossCheck::Awaited, &[0]).unwrap();
    cluster.node(0).pieces.clear();
    cluster.repair_with(CrossCheck::Awaited, &[1]).unwrap();
}
