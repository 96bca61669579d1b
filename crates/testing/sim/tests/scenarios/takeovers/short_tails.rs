//! What the next owner must replay stays short, whatever the last one was doing. Times are virtual.

use futures::{StreamExt, stream};
use weir_commands::volumes::GrowVolume;
use weir_core::size::MIB;
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape};

use crate::{SECOND, plain_client, replicated};

#[test]
fn a_takeover_after_scattered_trims_keeps_to_its_ten_seconds() {
    const TRIMS: u64 = 12_000;
    const SIZE_BYTES: u64 = 4 << 40;
    let shape = Shape {
        max_extent_slots: 8192,
        flash_bytes: 32 * MIB,
        map_cache_bytes: 384 * MIB,
        ..Shape::of_mebibytes(&[1024; 4])
    };
    let cluster = Cluster::new(1, shape);
    replicated(&cluster, 2, 8);
    cluster
        .ask(&GrowVolume { name: "disk".into(), size_bytes: SIZE_BYTES, seen: Default::default() })
        .unwrap();
    let place = |nth: u64| nth * 7919 % TRIMS * (SIZE_BYTES / MIB / TRIMS) * MIB;
    // Each owner leaves a checkpoint, so that the leaves lie far apart.
    for first in (0..TRIMS).step_by(500) {
        let client = plain_client(&cluster, (first / 500 % 2) as usize, "disk");
        let writes =
            stream::iter(first..first + 500).map(|nth| client.write(place(nth), vec![1; 8192].into()));
        cluster.world.block_on(writes.buffer_unordered(64).for_each(async |done| done.unwrap()));
        drop(client);
        cluster.world.run_for(15 * SECOND);
    }
    let client = plain_client(&cluster, 0, "disk");
    let trims = stream::iter(0..TRIMS).map(|nth| client.trim(place(nth * 4001 % TRIMS), 4096));
    cluster.world.block_on(trims.buffer_unordered(64).for_each(async |done| done.unwrap()));

    cluster.process(Gateway(0)).crash();
    let died_at = cluster.world.elapsed();
    let successor = plain_client(&cluster, 1, "disk");
    let read = cluster.wait("a read", successor.read(place(1), 8192)).unwrap();
    let took = cluster.world.elapsed() - died_at;
    assert!(took < 10 * SECOND, "the takeover has taken {took:?}");
    assert_eq!(read, [[0; 4096], [1; 4096]].concat());
}
