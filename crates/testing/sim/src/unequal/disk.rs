//! A guest whose blocks compress unequally. It writes each block again only with the bytes that it had, so no overwrite is larger.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, join_all};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, RngCore, SeedableRng};
use weir_commands::volumes::{GrowVolume, VolumeReport};
use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_format::extent::{Block, Compressor};
use weir_nbd::{Client, ClientError, Errno};

use crate::trials::plain_disk::{delete_snapshot, take_snapshot};
use crate::{Cluster, Machine};

const BLOCK: u64 = BLOCK_BYTES as u64;
const SECTOR_BYTES: usize = 512;
/// A refusal may take a minute, and a request may be queued behind one other.
const ENDS_WITHIN: Duration = Duration::from_secs(200);
const BLOCKS_PER_FILL: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    Zeros,
    /// It shrinks to anything between a few bytes and three quarters of a block.
    Text,
    Noise,
}

impl Content {
    fn of(self, block: u64) -> Block {
        let (mut bytes, mut rng) = ([0; BLOCK_BYTES], SmallRng::seed_from_u64(block));
        match self {
            Self::Zeros => {}
            Self::Text => {
                let length = rng.random_range(1..=BLOCK_BYTES);
                rng.fill_bytes(&mut bytes[..length]);
                bytes[..length].iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
            }
            Self::Noise => rng.fill_bytes(&mut bytes),
        }
        bytes
    }
}

pub struct MixedDisk<'a> {
    cluster: &'a Cluster,
    name: String,
    client: Client,
    blocks: BTreeMap<u64, Content>,
}

impl<'a> MixedDisk<'a> {
    pub fn create(cluster: &'a Cluster, name: &str, blocks: u64, policy: Policy) -> Self {
        cluster.create_volume(name, 1, policy, false);
        let grow = GrowVolume { name: name.into(), size_bytes: blocks * BLOCK, seen: Default::default() };
        cluster.ask(&grow).expect("a thin volume can grow");
        Self { cluster, name: name.into(), client: connect(cluster, name), blocks: BTreeMap::new() }
    }

    pub fn connect_again(&mut self) {
        self.client = connect(self.cluster, &self.name);
    }

    pub fn report(&self) -> VolumeReport {
        self.cluster.volumes().into_iter().find(|it| it.info.name == self.name).expect("it exists")
    }

    /// Returns the blocks that have been written with a content that `is_wanted`.
    pub fn blocks_with(&self, is_wanted: impl Fn(Content) -> bool) -> Vec<u64> {
        self.blocks.iter().filter(|it| is_wanted(*it.1)).map(|it| *it.0).collect()
    }

    /// Returns what the blocks take once they have been compressed, without a map or an index.
    pub fn compressed_bytes(&self) -> u64 {
        let mut compressor = Compressor::default();
        let of_zeros = compressor.compress(&[0; BLOCK_BYTES]).len();
        let bytes_of = |(&block, &content): (&u64, &Content)| match content {
            Content::Zeros => of_zeros,
            _ => compressor.compress(&content.of(block)).len(),
        };
        self.blocks.iter().map(bytes_of).sum::<usize>() as u64
    }

    /// Writes so many new blocks from the `first` on, and returns whether they were taken.
    pub fn write(&mut self, first: u64, count: u64, content: Content) -> bool {
        let is_taken = self.are_taken([self.request(first, count, content)]);
        self.blocks.extend((first..first + count).filter(|_| is_taken).map(|block| (block, content)));
        is_taken
    }

    /// Appends noise until it has written at least so many blocks or is refused, and returns how many were taken.
    pub fn fill(&mut self, blocks: u64) -> u64 {
        let first = self.blocks.last_key_value().map_or(0, |it| it.0 + 1);
        let counts =
            (0..blocks).step_by(BLOCKS_PER_FILL as usize).map(|at| (at, BLOCKS_PER_FILL.min(blocks - at)));
        counts.take_while(|&(at, count)| self.write(first + at, count, Content::Noise)).map(|it| it.1).sum()
    }

    /// Writes each of the blocks again by itself, with so many requests `at_once`.
    #[track_caller]
    pub fn overwrite(&self, blocks: &[u64], at_once: usize) {
        for (nth, blocks) in blocks.chunks(at_once).enumerate() {
            let is_taken = self.are_taken(blocks.iter().map(|&it| self.request(it, 1, self.blocks[&it])));
            assert!(is_taken, "{} was refused an overwrite after {}", self.name, nth * at_once);
        }
    }

    /// Does the same with all but the last sector of each block, or with fewer.
    #[track_caller]
    pub fn overwrite_parts(&self, blocks: &[u64], sectors: usize) {
        for &block in blocks {
            let part = Bytes::copy_from_slice(&self.blocks[&block].of(block)[..sectors * SECTOR_BYTES]);
            let is_taken = self.are_taken([self.client.write(block * BLOCK, part)]);
            assert!(is_taken, "{} was refused an overwrite of a part of a block", self.name);
        }
    }

    /// The blocks are in order.
    #[track_caller]
    pub fn trim(&mut self, blocks: &[u64]) {
        for row in blocks.chunk_by(|one, next| one + 1 == *next) {
            let trim = self.client.trim(row[0] * BLOCK, (row.len() * BLOCK_BYTES) as u32);
            assert!(self.are_taken([trim]), "{} was refused a trim", self.name);
            row.iter().for_each(|block| _ = self.blocks.remove(block));
        }
    }

    pub fn keep_a_snapshot_for(&self, time: Duration) {
        let name = self.take_snapshot("brief");
        self.cluster.world.run_for(time);
        delete_snapshot(self.cluster, name);
    }

    /// Returns the snapshot's full name.
    pub fn take_snapshot(&self, name: &str) -> String {
        let name = format!("{}@{name}", self.name);
        take_snapshot(self.cluster, &name);
        name
    }

    #[track_caller]
    pub fn verify_some(&self, rng: &mut SmallRng) {
        for (&block, content) in self.blocks.iter().choose_multiple(rng, 64) {
            let read = self.cluster.wait("a read", self.client.read(block * BLOCK, BLOCK_BYTES as u32));
            assert!(read.is_ok_and(|it| it[..] == content.of(block)), "{} has lost block {block}", self.name);
        }
    }

    fn request(
        &self,
        first: u64,
        count: u64,
        content: Content,
    ) -> impl Future<Output = Result<(), ClientError>> + use<> {
        match content {
            Content::Zeros => Either::Left(self.client.zero(first * BLOCK, (count * BLOCK) as u32, true)),
            _ => {
                let bytes = Vec::from_iter((first..first + count).map(|block| content.of(block)));
                Either::Right(self.client.write(first * BLOCK, bytes.into_flattened().into()))
            }
        }
    }

    #[track_caller]
    fn are_taken(&self, requests: impl IntoIterator<Item: Future<Output = Result<(), ClientError>>>) -> bool {
        let Some(answers) = self.cluster.world.try_block_on(ENDS_WITHIN, join_all(requests)) else {
            panic!("a request of {} had no answer after {ENDS_WITHIN:?}", self.name)
        };
        answers.into_iter().all(|answer| match answer {
            Ok(()) => true,
            Err(ClientError::Failed { errno: Errno::NoSpace, .. }) => false,
            Err(other) => panic!("a request of {} has failed: {other}", self.name),
        })
    }
}

fn connect(cluster: &Cluster, name: &str) -> Client {
    let (host, address) = (cluster.world.host(), Machine::Gateway(0).nbd_address());
    cluster.wait("a handshake", Client::connect(&host, &address, name)).expect("the volume exists")
}
