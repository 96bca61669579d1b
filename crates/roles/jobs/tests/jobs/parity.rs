use weir_wire::node::JobError;

use crate::cluster::{Cluster, id};

#[test]
fn wrong_parity_with_good_checksums_is_named() {
    for (stored_as, last) in [("4+1", 4), ("4+2", 5)] {
        let cluster = Cluster::holding(stored_as, 1100);
        assert_eq!(cluster.check_parity(), Ok(vec![]));
        cluster.falsify(last, 274);
        assert_eq!(cluster.check_parity(), Ok(vec![id(last)]));
    }
}

#[test]
fn parity_is_not_blamed_for_wrong_data() {
    let cluster = Cluster::holding("4+2", 100);
    cluster.falsify(2, 7);
    assert_eq!(cluster.check_parity(), Err(JobError::Inconsistent));
}

#[test]
fn a_piece_that_cannot_be_read_is_not_passed_as_checked() {
    let cluster = Cluster::holding("4+2", 100);
    cluster.damage(5, 7);
    assert_eq!(cluster.check_parity(), Err(JobError::Unreadable { at: 7 }));
}

#[test]
fn copies_that_differ_with_good_checksums_are_found() {
    for index in 0..3 {
        let cluster = Cluster::holding("3", 1100);
        assert_eq!(cluster.check_parity(), Ok(vec![]));
        cluster.falsify(index, 1099);
        assert_eq!(cluster.check_parity(), Err(JobError::Inconsistent));
    }
}
