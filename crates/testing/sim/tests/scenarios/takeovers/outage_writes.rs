//! Connected guests go on writing without controllers, whatever came before. Times are virtual.

use weir_sim::{Cluster, Shape};

use super::credit::{BLOCKS, credit_bytes, kill_controllers, rewrites, shape, writer};
use crate::{SECOND, copies};

#[test]
fn credit_is_used_although_another_volume_has_no_failure_domain_to_spare() {
    let cluster = Cluster::new(1, Shape { rebuild_after: 3 * SECOND, ..shape(4) });
    cluster.create_volume("unused", BLOCKS, copies(3), false);
    let guest = writer(&cluster, &crate::replicated(&cluster, 2, BLOCKS));
    cluster.process(weir_sim::Machine::Node(3)).lose_power();
    cluster.world.run_for(30 * SECOND);
    assert!(credit_bytes(&cluster) > 0);
    kill_controllers(&cluster);
    assert!((0..4).all(|_| rewrites(&cluster, &guest)));
}
