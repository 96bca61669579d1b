//! A read whose slots keep moving ends, and reports no loss.

use std::cell::Cell;

use bytes::Bytes;
use futures::future::{join, join_all};
use rand::Rng;
use rand::seq::SliceRandom;
use weir_core::Policy;
use weir_core::size::MIB;
use weir_core::slot::BLOCK_BYTES;
use weir_sim::Machine::{Controller, Gateway};
use weir_sim::{Cluster, Shape, noise};

use crate::{MILLISECOND, SECOND, plain_client, replicated};

const BLOCKS: u32 = 8192;
const READ_BYTES: u32 = 32 << 20;

fn contents(block: u32) -> Bytes {
    noise(BLOCK_BYTES)
        .iter()
        .zip(block.to_le_bytes().iter().cycle())
        .map(|(noise, own)| noise ^ own)
        .collect()
}

#[test]
fn the_longest_reads_of_a_scattered_volume_succeed_until_a_mebibyte_has_been_cleaned_under_them() {
    let shape = Shape { max_extent_slots: 128, flash_bytes: 2 * MIB, ..Shape::of_mebibytes(&[32; 4]) };
    let cluster = Cluster::new(1, shape);
    replicated(&cluster, 2, BLOCKS);
    let (host, [writer, reader]) =
        (cluster.world.host(), [0, 0].map(|at| plain_client(&cluster, at, "disk")));
    let write = async |blocks: &[u32]| {
        let one = |&block: &u32| writer.write(u64::from(block) * BLOCK_BYTES as u64, contents(block));
        join_all(blocks.iter().map(one)).await.into_iter().for_each(Result::unwrap);
    };
    let mut blocks = Vec::from_iter(0..BLOCKS);
    while cluster.status().counters.cleaned_bytes < MIB {
        blocks.shuffle(&mut host.rng());
        blocks.chunks(1024).for_each(|some| cluster.wait("writes", write(some)));
    }

    let is_read = Cell::new(false);
    let overwrite = async || {
        while !is_read.get() {
            write(&[(); 16].map(|()| host.rng().random_range(0..BLOCKS))).await;
            host.sleep(2 * MILLISECOND).await;
        }
    };
    let read_from = async |first: u32| {
        let read = reader.read(u64::from(first) * BLOCK_BYTES as u64, READ_BYTES).await.unwrap();
        assert!(read.chunks(BLOCK_BYTES).zip(first..).all(|(found, block)| found == contents(block)));
    };
    let back_up = async || {
        join_all([0; 3].map(read_from)).await;
        is_read.set(true);
    };
    let (cleaned, began) = (|| cluster.status().counters.cleaned_bytes, host.now());
    let read_while_overwriting = || {
        is_read.set(false);
        let time_left = (300 * SECOND).saturating_sub(host.now() - began);
        let ended = cluster.world.try_block_on(time_left, join(overwrite(), back_up()));
        assert!(ended.is_some(), "the reads never end, or nothing is cleaned meanwhile");
    };
    // The status lags, so at first it still grows by what was cleaned before the reads.
    while host.now() - began < 2 * SECOND {
        read_while_overwriting();
    }
    let cleaned_before = cleaned();
    while cleaned() < cleaned_before + MIB {
        read_while_overwriting();
    }
}

#[test]
fn a_read_that_finds_one_extent_after_another_moved_reports_no_loss() {
    const BLOCKS: u32 = 2048;
    let cluster =
        Cluster::before_upgrade(1, Shape { gateways: 1, encode_after: 20 * SECOND, ..Shape::roomy(6) });
    cluster.create_volume("disk", BLOCKS, Policy::with_usual_stripe(2).unwrap(), false);
    let client = plain_client(&cluster, 0, "disk");
    let data = Bytes::from(Vec::from_iter((0..BLOCKS).map(contents)).concat());
    cluster.wait("a write", client.write(0, data.clone())).unwrap();
    cluster.world.run_for(15 * SECOND);

    // The news of the encoding is lost with the controller.
    cluster.partition(Gateway(0), Controller(0));
    cluster.wait_until("the encoding", || cluster.status().counters.extents_encoded >= 30);
    cluster.restart(Controller(0));
    cluster.heal();
    cluster.world.run_for(30 * SECOND);
    assert!(cluster.wait("a read", client.read(0, data.len() as u32)).unwrap() == data);
}
