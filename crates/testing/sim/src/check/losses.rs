//! Checks a volume that has been damaged beyond its policy. A block may then give an error, but never other bytes.

use std::ops::Range;
use std::rc::Rc;

use weir_core::Policy;
use weir_core::slot::BLOCK_BYTES;
use weir_nbd::Client;
use weir_wire::types::lost_slots::Surveyed;
use weir_wire::{Subject, WarningCode};
use weir_world::Rot;

use crate::{Cluster, Machine, Volume, noise};

const BLOCK: u64 = BLOCK_BYTES as u64;

/// Remembers what each block of a volume or a snapshot must hold. Each version of a block can be found on the disks.
#[derive(Clone)]
pub struct Ledger<'a> {
    cluster: &'a Cluster,
    pub(super) name: String,
    /// For each block, how often it has been written, and whether it has been trimmed since.
    blocks: Vec<(u32, bool)>,
}

impl<'a> Ledger<'a> {
    /// The volume must be empty.
    pub fn new(cluster: &'a Cluster, name: &str, blocks: u64) -> Self {
        Self { cluster, name: name.into(), blocks: vec![(0, true); blocks as usize] }
    }

    /// Returns the ledger of a snapshot or a clone that holds the same.
    pub fn copied_as(&self, name: &str) -> Self {
        Self { name: name.into(), ..self.clone() }
    }

    /// Returns what the cluster's commands take for a volume. It knows nothing of the contents.
    pub fn handle(&self, policy: Policy) -> Rc<Volume> {
        Rc::new(Volume::new(&self.cluster.timeline, &self.name, self.blocks.len() as u32, policy, false))
    }

    pub(super) fn blocks(&self) -> Range<u64> {
        0..self.blocks.len() as u64
    }

    pub fn connect(&self) -> Client {
        let (host, address) = (self.cluster.world.host(), Machine::Gateway(0).nbd_address());
        self.cluster
            .wait("a handshake", Client::connect(&host, &address, &self.name))
            .expect("it is exported")
    }

    pub fn write(&mut self, blocks: Range<u64>) {
        let client = self.connect();
        for block in blocks {
            self.blocks[block as usize] = (self.blocks[block as usize].0 + 1, false);
            let write = client.write(block * BLOCK, self.contents(block).into());
            self.cluster.wait("a write", write).expect("a write is taken");
        }
    }

    pub fn trim(&mut self, blocks: Range<u64>) {
        let (client, bytes) = (self.connect(), (blocks.end - blocks.start) * BLOCK);
        self.cluster
            .wait("a trim", client.trim(blocks.start * BLOCK, bytes as u32))
            .expect("a trim is taken");
        blocks.for_each(|block| self.blocks[block as usize].1 = true);
    }

    /// Reads and checks every block, and returns those that give an error.
    pub fn unreadable(&self) -> Vec<u64> {
        let client = self.connect();
        let fails = |&block: &u64| {
            let read = self.cluster.wait("a read", client.read(block * BLOCK, BLOCK as u32));
            read.inspect(|it| assert!(**it == self.contents(block), "block {block} has wrong bytes")).is_err()
        };
        self.blocks().filter(fails).collect()
    }

    /// Returns the blocks of which status says that they are lost.
    pub fn named_by_status(&self) -> Vec<u64> {
        let status = self.cluster.status();
        let Some(warning) = status.warning_about(WarningCode::BlocksLost, Subject::Volume, &self.name) else {
            return Vec::new();
        };
        let words = Vec::from_iter(warning.message.split([' ', ',', '.']));
        let blocks_in = |bytes: &str| bytes.parse::<u64>().expect("it is a number") / BLOCK;
        let ranges = words.windows(4).filter(|words| words[1..3] == ["bytes", "at"]);
        ranges.flat_map(|words| blocks_in(words[3])..blocks_in(words[3]) + blocks_in(words[0])).collect()
    }

    /// Returns the blocks that give errors. Status must come to name just those, and none may be called a hole.
    pub fn lost(&self) -> Vec<u64> {
        let (lost, client) = (self.unreadable(), self.connect());
        let what = format!("status to name blocks {lost:?} of {}", self.name);
        let runs = lost.chunk_by(|one, next| one + 1 == *next).take(Surveyed::MAX_RANGES);
        let named = Vec::from_iter(runs.flatten().copied());
        self.cluster.wait_until(&what, || self.named_by_status() == named);
        for &block in &lost {
            let spans = self.cluster.wait("block status", client.status(block * BLOCK, BLOCK as u32));
            assert!(spans.iter().flatten().all(|span| span.allocated), "lost block {block} is called a hole");
        }
        lost
    }

    /// Flips a bit of the block's last version, wherever it is on the node's disks.
    pub fn rot(&self, node: usize, block: u64) {
        self.rot_as(Rot::FlippedBit, node, block);
    }

    pub fn rot_as(&self, rot: Rot, node: usize, block: u64) {
        for drive in self.cluster.drives_of(node, "") {
            // A sector in the middle of the block holds nothing of its neighbours.
            let within = if rot == Rot::FlippedBit { 0 } else { BLOCK / 2 };
            drive.find(&self.label(block)).into_iter().for_each(|at| drive.rot(at + within, rot));
        }
    }

    /// Whether any of these blocks has been written since the ledger was the `earlier` one.
    pub(super) fn has_written_since(&self, earlier: &Self, blocks: Range<u64>) -> bool {
        let mut pairs = (0..).zip(self.blocks.iter().zip(&earlier.blocks));
        pairs.any(|(block, (now, then))| blocks.contains(&block) && now.0 > then.0)
    }

    /// A block fills a slot of a cold extent, or two fifths of one if the cluster has compressible data.
    pub fn contents(&self, block: u64) -> Vec<u8> {
        let random_bytes = if self.cluster.shape.has_compressible_data { 1600 } else { BLOCK_BYTES };
        let mut bytes = match self.blocks[block as usize] {
            (_, true) => Vec::new(),
            _ => [&self.label(block), &noise(random_bytes)[..]].concat(),
        };
        bytes.resize(BLOCK_BYTES, 0);
        bytes
    }

    pub(super) fn label(&self, block: u64) -> Vec<u8> {
        let label = format!("version {} of block {block}", self.blocks[block as usize].0);
        format!("{label}: {:08x}", weir_core::checksum(label.as_bytes())).into()
    }
}
