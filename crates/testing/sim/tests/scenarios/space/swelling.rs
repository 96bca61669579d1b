//! A full cell whose data comes to compress worse takes the overwrites that are no larger, and only those.

use bytes::Bytes;
use futures::future::{join, join_all};
use weir_nbd::{Client, ClientError, Errno};
use weir_sim::Machine::Gateway;
use weir_sim::{Cluster, Shape, noise};
use weir_wire::WarningCode;

use crate::{SECOND, copies, plain_client};

const CHUNK_BYTES: u64 = 16 * 4096;
const IMAGE_CHUNKS: u64 = 512;

/// Returns a chunk in which so much of each block is random.
fn chunk_with(random_bytes: usize) -> Bytes {
    let mut chunk = noise(CHUNK_BYTES as usize).to_vec();
    chunk.chunks_mut(4096).for_each(|block| block[random_bytes..].fill(0));
    chunk.into()
}

fn is_taken(cluster: &Cluster, client: &Client, offset: u64, data: Bytes) -> bool {
    match cluster.world.block_on(client.write(offset, data)) {
        Ok(()) => true,
        Err(ClientError::Failed { errno: Errno::NoSpace, .. }) => false,
        Err(other) => panic!("{other}"),
    }
}

/// Returns a full cell, and the clients of an image that compresses well and of a volume with so many random chunks.
fn full_cell(image_random_bytes: usize) -> (Cluster, Client, Client, u64) {
    let shape = Shape { throttle: false, encode_after: SECOND, ..Shape::of_mebibytes(&[32; 4]) };
    let cluster = Cluster::new(1, Shape { max_extent_slots: 64, ..shape });
    for name in ["image", "filler"] {
        cluster.create_volume(name, 32_768, copies(2), false);
    }
    let (image, filler) = (plain_client(&cluster, 0, "image"), plain_client(&cluster, 1, "filler"));
    let write = |client, nth: u64, random_bytes| {
        is_taken(&cluster, client, nth * CHUNK_BYTES, chunk_with(random_bytes))
    };
    assert!((0..IMAGE_CHUNKS).all(|nth| write(&image, nth, image_random_bytes)));
    cluster.world.run_for(20 * SECOND);
    let filled = (0..).take_while(|&nth| write(&filler, nth, 4096)).count() as u64;
    cluster.world.run_for(20 * SECOND);
    (cluster, image, filler, filled)
}

#[test]
fn a_deep_queue_of_larger_overwrites_is_answered_in_seconds_and_leaves_other_volumes_their_room() {
    let (cluster, image, filler, filled) = full_cell(1024);
    let began = cluster.world.host().now();
    let writes = (0..IMAGE_CHUNKS).map(|nth| image.write(nth * CHUNK_BYTES, chunk_with(4096)));
    let outcomes = cluster.world.block_on(join_all(writes));
    let took = cluster.world.host().now() - began;
    assert!(took < 15 * SECOND, "the answers took {took:?}");
    let errors = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
    assert!(!errors.is_empty());
    assert!(errors.iter().all(|it| matches!(it, ClientError::Failed { errno: Errno::NoSpace, .. })));
    assert!((0..filled).all(|nth| is_taken(&cluster, &filler, nth * CHUNK_BYTES, chunk_with(4096))));
}

#[test]
fn a_volume_that_has_swollen_in_a_full_cell_is_refused_only_the_overwrites_that_are_larger() {
    let (cluster, image, filler, filled) = full_cell(1024);
    let write = |client, nth: u64, random_bytes| {
        is_taken(&cluster, client, nth * CHUNK_BYTES, chunk_with(random_bytes))
    };
    let swollen = (0..IMAGE_CHUNKS).take_while(|&nth| write(&image, nth, 4096)).count() as u64;
    assert!((1..IMAGE_CHUNKS - 8).contains(&swollen), "{swollen} chunks have grown");
    assert!(cluster.status().warns(WarningCode::CompressesWorse));
    let last = IMAGE_CHUNKS - 1;
    for _ in 0..4 {
        assert!(
            (0..swollen).all(|nth| write(&image, nth, 4096)),
            "an overwrite of the same size was refused"
        );
    }
    assert!((0..filled).all(|nth| write(&filler, nth, 4096)));
    assert!(write(&image, last, 1000) && !write(&image, last - 1, 2048));
    assert!(!is_taken(&cluster, &image, (last - 2) * CHUNK_BYTES + 2048, noise(512)));
    assert!(is_taken(&cluster, &image, (last - 2) * CHUNK_BYTES + 512, vec![0; 512].into()));

    cluster.process(Gateway(0)).crash();
    let later_owner = plain_client(&cluster, 1, "image");
    assert!(!write(&later_owner, last - 3, 4096) && write(&later_owner, 0, 4096));
    cluster.world.block_on(filler.trim(0, (filled * CHUNK_BYTES) as u32)).unwrap();
    cluster.world.run_for(30 * SECOND);
    assert!(write(&later_owner, last - 3, 4096));
    assert!(!cluster.status().warns(WarningCode::CompressesWorse));
}

#[test]
fn a_neighbour_is_never_refused_while_a_volume_swells_manyfold_at_a_deep_queue() {
    let (cluster, image, filler, filled) = full_cell(64);
    let swelling = join_all((0..IMAGE_CHUNKS).map(|nth| image.write(nth * CHUNK_BYTES, chunk_with(4096))));
    let overwriting = async {
        for nth in 0..filled {
            let outcome = filler.write(nth * CHUNK_BYTES, chunk_with(4096)).await;
            assert!(outcome.is_ok(), "the neighbour was refused");
            cluster.world.host().sleep(SECOND / 50).await;
        }
    };
    cluster.world.block_on(join(swelling, overwriting));
}
