//! A client for trials that are too large to keep a history. Each block holds its address and a version, which the
//! trial must remember.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use weir_commands::snapshots::{CreateSnapshots, Creation, DeleteSnapshots, FindSnapshots};
use weir_commands::volumes::GrowVolume;
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::{Client, ClientError};

use crate::guest::registers::words;
use crate::{Cluster, Machine};

const BULK_BLOCKS: u32 = 256;
const WAIT_FOR_ENCODING: Duration = Duration::from_secs(60);

pub struct PlainDisk(Client);

fn contents(block: u32, version: u32) -> Vec<u8> {
    words(u64::from(block) << 32 | u64::from(version), BLOCK_BYTES, true)
}

fn offset_of(block: u32) -> u64 {
    u64::from(block) * BLOCK_BYTES as u64
}

pub fn in_bulk(blocks: u32) -> impl Iterator<Item = Range<u32>> {
    (0..blocks).step_by(BULK_BLOCKS as usize).map(move |first| first..blocks.min(first + BULK_BLOCKS))
}

impl PlainDisk {
    pub fn open(cluster: &Cluster, name: &str, gateway: usize) -> Self {
        let (host, address) = (cluster.world.host(), Machine::Gateway(gateway).nbd_address());
        Self(cluster.wait("a handshake", Client::connect(&host, &address, name)).expect("the export exists"))
    }

    pub fn empty(cluster: &Cluster, name: &str, blocks: u32, policy: Policy) -> Self {
        cluster.create_volume(name, 1, policy, false);
        cluster
            .ask(&GrowVolume { name: name.into(), size_bytes: offset_of(blocks), seen: Default::default() })
            .expect("it exists");
        Self::open(cluster, name, 0)
    }

    /// Creates a volume, and writes version 0 of all its blocks in order.
    pub fn filled(cluster: &Cluster, name: &str, blocks: u32, policy: Policy) -> Self {
        let disk = Self::empty(cluster, name, blocks, policy);
        cluster.world.block_on(stream::iter(in_bulk(blocks)).for_each(|blocks| disk.write(blocks, 0)));
        disk
    }

    /// Writes version 0 of all blocks, in a cell that has room for them only as fast as it encodes them. Returns the longest wait.
    pub async fn fill_patiently(&self, cluster: &Cluster, blocks: u32, at_once: usize) -> Duration {
        let host = cluster.world.host();
        let write = async |blocks: Range<u32>| {
            let began = host.now();
            while let Err(error) = self.try_write(blocks.clone(), |_| 0).await {
                assert!(host.now() < began + WAIT_FOR_ENCODING, "the cell is full: {error}");
                host.sleep(Duration::from_millis(100)).await;
            }
            host.now() - began
        };
        let waits = stream::iter(in_bulk(blocks)).map(write).buffer_unordered(at_once);
        waits.fold(Duration::ZERO, async |longest, wait| longest.max(wait)).await
    }

    async fn try_write(
        &self,
        blocks: Range<u32>,
        version_of: impl Fn(u32) -> u32,
    ) -> Result<(), ClientError> {
        let data = Vec::from_iter(blocks.clone().map(|block| contents(block, version_of(block))));
        self.0.write(offset_of(blocks.start), Bytes::from(data.concat())).await
    }

    pub async fn write(&self, blocks: Range<u32>, version: u32) {
        self.write_each(blocks, |_| version).await;
    }

    pub async fn write_each(&self, blocks: Range<u32>, version_of: impl Fn(u32) -> u32) {
        self.try_write(blocks, version_of).await.expect("there is room");
    }

    /// Returns the version of each block, having checked that it is whole and in its place.
    pub async fn read_versions(&self, blocks: Range<u32>) -> Vec<u32> {
        let read = self.0.read(offset_of(blocks.start), (blocks.len() * BLOCK_BYTES) as u32).await;
        let version_in = |(block, data): (u32, &[u8])| {
            let version = u32::from_le_bytes(*data.first_chunk().expect("it is a block"));
            assert!(data == contents(block, version), "block {block} is wrong");
            version
        };
        blocks.zip(read.expect("it can be read").chunks(BLOCK_BYTES)).map(version_in).collect()
    }

    pub async fn verify(&self, blocks: Range<u32>, version_of: impl Fn(u32) -> u32) {
        for (block, version) in blocks.clone().zip(self.read_versions(blocks).await) {
            assert_eq!(version, version_of(block), "block {block} has the wrong version");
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

pub fn delete_snapshot(cluster: &Cluster, name: String) {
    let found = cluster.ask(&FindSnapshots { names: vec![name] }).expect("it exists");
    cluster.ask(&DeleteSnapshots { snapshots: vec![found[0].info.id], force: true }).expect("it is forced");
}
