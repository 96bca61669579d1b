//! Reads that are read ahead of, and writes that take long to arrive, keep their order. A stream of writes is spread.

use futures::{StreamExt, stream};
use weir_core::{Policy, Stripe};
use weir_sim::{Cluster, Outcome, Shape};

use crate::{MILLISECOND, SECOND, plain_client, replicated};

/// Returns a mebibyte that does not compress.
fn data_of(nth: u64) -> Vec<u8> {
    weir_sim::noise(1 << 20).iter().map(|byte| byte ^ nth as u8).collect()
}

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

#[test]
fn a_sweep_of_spindles_is_read_ahead_of_and_no_piece_is_read_twice() {
    const MEBIBYTES: u64 = 96;
    let shape = Shape { max_extent_slots: 16384, encode_after: SECOND, ..Shape::of_mebibytes(&[8192; 4]) };
    let (cluster, policy) = (Cluster::new(1, shape), Policy::new(2, Stripe::new(2, 1).ok()).unwrap());
    cluster.create_volume("disk", MEBIBYTES as u32 * 256, policy, false);
    let client = plain_client(&cluster, 0, "disk");
    (0..MEBIBYTES)
        .for_each(|nth| cluster.wait("a write", client.write(nth << 20, data_of(nth).into())).unwrap());
    let read_from_spindles = |after| {
        cluster.world.run_for(after);
        let disks = (0..4).flat_map(|node| cluster.disks_of(node));
        disks.filter(|disk| !disk.path.contains("flash")).map(|disk| disk.read_bytes).sum::<u64>() >> 20
    };
    let read =
        |nth: u64| assert!(cluster.wait("a read", client.read(nth << 20, 1 << 20)).unwrap() == data_of(nth));
    let before = read_from_spindles(60 * SECOND);
    (0..48).for_each(read);
    assert!(read_from_spindles(3 * SECOND) - before >= 48 + 16);
    (48..MEBIBYTES).for_each(read);
    assert!(read_from_spindles(3 * SECOND) - before <= MEBIBYTES * 9 / 8);
}

#[test]
fn a_write_that_is_still_being_received_does_not_land_on_that_of_a_new_connection_to_a_shared_volume() {
    let cluster = Cluster::new(1, Shape::roomy(4));
    let volume = cluster.create_volume("disk", 64, Policy::new(2, None).unwrap(), true);
    let old = cluster.attach(&volume, 0);
    old.write(0..1);
    cluster.world.adjust(|conditions| conditions.large_read_time = 300 * MILLISECOND);
    let earlier = old.begin_write(0..48);
    cluster.world.run_for(10 * MILLISECOND);

    let new = cluster.attach(&volume, 0);
    new.write(0..1);
    // While the earlier write is unanswered, the history would allow it to land.
    let reader = plain_client(&cluster, 0, "disk");
    let first_bytes = || cluster.wait("a read", reader.read(0, 512)).unwrap();
    let acknowledged = first_bytes();
    assert_eq!(cluster.wait("the earlier write", earlier), Outcome::Disconnected);
    cluster.world.run_for(SECOND);
    assert_eq!(first_bytes(), acknowledged);
    new.verify(0..48);
}

#[test]
fn a_stream_of_writes_moves_from_node_to_node_and_passes_through_their_flash_only_once() {
    const MEBIBYTES: u64 = 640;
    let sizes = Shape::of_mebibytes(&[16_384; 7]);
    let cluster =
        Cluster::new(1, Shape { max_extent_slots: 65_536, spindles: 6, flash_bytes: 1 << 30, ..sizes });
    replicated(&cluster, 3, MEBIBYTES as u32 * 256);
    let client = plain_client(&cluster, 0, "disk");
    let write = async |nth: u64| client.write(nth << 20, data_of(nth).into()).await.unwrap();
    cluster.wait("a stream", stream::iter(0..MEBIBYTES).for_each_concurrent(16, write));
    let extents = Vec::from_iter(cluster.extents().into_iter().filter(|it| !it.id.number.is_cold()));
    cluster.world.run_for(5 * SECOND);
    let flash = (0..7).flat_map(|node| cluster.disks_of(node)).filter(|disk| disk.path.contains("flash"));
    let read_back = flash.map(|disk| disk.read_bytes).sum::<u64>() >> 20;
    assert!(read_back < MEBIBYTES, "{read_back} MiB of three copies were read back");

    let mut last = extents.windows(2).rev().take(12);
    assert!(last.all(|pair| pair[0].nodes.iter().all(|node| !pair[1].nodes.contains(node))), "{extents:?}");
    assert!(extents.len() > 16, "{extents:?}");
    for nth in (0..MEBIBYTES).step_by(7) {
        assert!(cluster.wait("a read", client.read(nth << 20, 1 << 20)).unwrap() == data_of(nth));
    }
}
