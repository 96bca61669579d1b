//! New blocks that fit only once older ones have been striped.

use futures::future::join_all;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::{Cluster, Outcome, Shape};

#[test]
fn a_fill_that_outruns_the_encoder_waits_for_it() {
    let cluster = Cluster::new(1, Shape { max_extent_slots: 32, ..Shape::of_mebibytes(&[24; 8]) });
    let volume = cluster.create_volume("v", 32_768, Policy::with_usual_stripe(3).unwrap(), false);
    let as_copies = (cluster.status().free_bytes["3"] / BLOCK_BYTES as u64) as u32;
    let guest = cluster.attach(&volume, 0);
    for first in (0..as_copies * 3 / 2).step_by(256) {
        let writes = (first..first + 256).step_by(32).map(|at| guest.begin_write(at..at + 32));
        let outcomes = cluster.wait("the writes", join_all(writes));
        assert!(outcomes.iter().all(|it| *it == Outcome::Done), "at block {first}: {outcomes:?}");
    }
}
