//! A repair has put every stripe of a nearly full cell on the same six nodes, and the two that were lost return.

use rand::Rng;
use weir_core::Policy;
use weir_sim::Machine::Node;
use weir_sim::{Cluster, Shape, noise};

use crate::{SECOND, plain_client};

const CHUNK_BYTES: u64 = 64 << 10;
const HOT_CHUNKS: u64 = 384;

#[test]
fn a_nearly_full_cell_takes_overwrites_after_two_lost_nodes_have_returned() {
    let shape = Shape::of_mebibytes(&[50, 75, 75, 75, 50, 75, 50, 50]);
    let cluster = Cluster::new(
        1,
        Shape {
            throttle: false,
            max_extent_slots: 128,
            encode_after: 2 * SECOND,
            rebuild_after: 4 * SECOND,
            ..shape
        },
    );
    for name in ["hot", "ballast"] {
        cluster.create_volume(name, 1 << 17, Policy::with_usual_stripe(3).unwrap(), false);
    }
    let (hot, ballast) = (plain_client(&cluster, 0, "hot"), plain_client(&cluster, 1, "ballast"));
    let write = |client: &weir_nbd::Client, nth: u64| {
        cluster.world.block_on(client.write(nth * CHUNK_BYTES, noise(CHUNK_BYTES as usize)))
    };
    (0..HOT_CHUNKS).for_each(|nth| write(&hot, nth).unwrap());
    let mut filled = 0;
    while let Some(chunks @ 16..) = (cluster.status().free_bytes["3"] / CHUNK_BYTES).checked_sub(80) {
        (filled..filled + chunks).for_each(|nth| write(&ballast, nth).unwrap());
        filled += chunks;
        cluster.world.run_for(6 * SECOND);
    }
    let mut rng = cluster.world.host().rng();
    let mut overwrite = |chunks: u64| {
        let is_refused = |_: &u64| write(&hot, rng.random_range(0..HOT_CHUNKS)).is_err();
        assert_eq!((0..chunks).find(is_refused), None, "an overwrite was refused");
    };
    overwrite(HOT_CHUNKS);

    let lost = [Node(0), Node(4)];
    lost.iter().for_each(|&node| cluster.process(node).crash());
    cluster.world.run_for(12 * SECOND);
    lost.iter().for_each(|&node| cluster.restart(node));
    cluster.world.run_for(5 * SECOND);
    overwrite(4 * HOT_CHUNKS);
}
