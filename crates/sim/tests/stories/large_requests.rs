use weir_sim::{Cluster, Shape};

use crate::{SECOND, replicated};

#[test]
fn a_sweep_sees_what_was_written_after_it_was_read_ahead_of() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = replicated(&cluster, 2, 700);
    let guest = cluster.attach(&volume, 0);
    guest.write(0..300);
    guest.write(350..700);
    guest.verify(0..160);
    cluster.world.run_for(SECOND);

    guest.write(170..171);
    guest.trim(200..202);
    guest.write(320..321);
    guest.verify(160..700);
}
