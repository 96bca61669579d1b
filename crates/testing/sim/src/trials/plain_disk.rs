//! A client for trials that are too large to keep a history. Each block holds its address and a version, which the
//! trial must remember.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::Client;
use weir_wire::admin::GrowVolume;
use weir_wire::snapshots::{CreateSnapshots, Creation};

use crate::{Cluster, Machine};

const BULK_BLOCKS: u32 = 256;

pub struct PlainDisk(Client);

fn contents(block: u32, version: u32) -> Vec<u8> {
    (u64::from(block) << 32 | u64::from(version)).to_le_bytes().repeat(BLOCK_BYTES / 8)
}

fn offset_of(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}

fn in_bulk(blocks: u32) -> impl Iterator<Item = Range<u32>> {
    (0..blocks).step_by(BULK_BLOCKS as usize).map(move |first| first..blocks.min(first + BULK_BLOCKS))
}

impl PlainDisk {
    pub fn open(cluster: &Cluster, name: &str, gateway: usize) -> Self {
        let (host, address) = (cluster.world.host(), Machine::Gateway(gateway).nbd_address());
        Self(cluster.wait("a handshake", Client::connect(&host, &address, name)).expect("the export exists"))
    }

    /// Creates a volume, and writes version 0 of all its blocks in order.
    pub fn filled(cluster: &Cluster, name: &str, blocks: u32, policy: Policy) -> Self {
        cluster.create_volume(name, 1, policy, false);
        cluster
            .ask(&GrowVolume { name: name.into(), size_bytes: offset_of(blocks), seen: Default::default() })
            .expect("it exists");
        let disk = Self::open(cluster, name, 0);
        cluster.world.block_on(stream::iter(in_bulk(blocks)).for_each(|blocks| disk.write(blocks, 0)));
        disk
    }

    pub async fn write(&self, blocks: Range<u32>, version: u32) {
        let data: Bytes =
            blocks.clone().map(|block| contents(block, version)).collect::<Vec<_>>().concat().into();
        self.0.write(offset_of(blocks.start), data).await.expect("there is room");
    }

    pub async fn verify(&self, blocks: Range<u32>, version_of: impl Fn(u32) -> u32) {
        let read = self.0.read(offset_of(blocks.start), (blocks.len() * BLOCK_BYTES) as u32).await;
        for (block, data) in blocks.zip(read.expect("it can be read").chunks(BLOCK_BYTES)) {
            assert!(data == contents(block, version_of(block)), "block {block} is wrong");
        }
    }

    pub async fn verify_all(&self, versions: &[u32]) {
        for blocks in in_bulk(versions.len() as u32) {
            self.verify(blocks, |block| versions[block as usize]).await;
        }
    }
}

pub fn take_snapshot(cluster: &Cluster, name: &str) {
    let request = cluster.world.host().random();
    let create = CreateSnapshots {
        request,
        names: vec![name.into()],
        together: false,
        unix_seconds: 0,
        seen: Default::default(),
    };
    while cluster.ask(&create).expect("there is room") == Creation::Pending {
        cluster.world.run_for(Duration::from_millis(20));
    }
}
