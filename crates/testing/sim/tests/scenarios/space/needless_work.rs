//! Work that keepers leave undone, since thousands of quiet volumes would multiply it.

use weir_core::Policy;
use weir_sim::{Cluster, Shape};

use crate::{MILLISECOND, SECOND};

#[test]
fn a_short_log_that_is_being_overwritten_is_flushed_only_once_its_volume_rests() {
    let cluster = Cluster::new(1, Shape { encode_after: 2 * SECOND, ..Shape::of_mebibytes(&[64; 8]) });
    let volume = cluster.create_volume("disk", 256, Policy::with_usual_stripe(3).unwrap(), false);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..256);
    (0..256).step_by(8).for_each(|first| guest.write(first..first + 3));
    for block in 0..30 {
        guest.write(block..block + 1);
        cluster.world.run_for(300 * MILLISECOND);
    }
    let flushed_bytes = || cluster.status().counters.flushed_bytes;
    assert_eq!(flushed_bytes(), 0);
    cluster.wait_until("the log to be flushed", || flushed_bytes() > 0);
    guest.verify(0..256);
}
