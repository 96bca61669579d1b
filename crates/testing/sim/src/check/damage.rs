//! Damages a volume beyond its policy, and works out from the disks alone which blocks that may cost.

use std::collections::BTreeMap;

use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_gateway::map_page;

use super::losses::Ledger;
use crate::{Cluster, Machine};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The tag of a slot with pages of the map begins with this.
const PAGES_TAG: [u8; 5] = [3, 0, 0, 0, 0];

pub struct Damage<'a> {
    cluster: &'a Cluster,
    dead: Vec<usize>,
    /// Each slot of pages that has been seen on a disk, with what had been written by then.
    stored_pages: BTreeMap<Vec<u8>, Ledger<'a>>,
    rotten_pages: Vec<Vec<u8>>,
    rotten_blocks: Vec<Vec<u8>>,
    /// The [rows](row_at) of the stripes in which a block has rotted.
    rotten_rows: Vec<u64>,
}

/// Pieces are aligned to blocks, and slots are longer than those. So this tells the first 256 rows of a stripe apart.
fn row_at(offset: u64) -> u64 {
    offset % BLOCK
}

impl<'a> Damage<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        let (dead, stored_pages, rotten_pages, rotten_blocks, rotten_rows) = Default::default();
        Self { cluster, dead, stored_pages, rotten_pages, rotten_blocks, rotten_rows }
    }

    pub fn live_nodes(&self) -> Vec<usize> {
        (0..self.cluster.shape.nodes()).filter(|node| !self.dead.contains(node)).collect()
    }

    /// Call this after a checkpoint. Its pages then excuse no error once a block under them has been written again.
    pub fn note_pages(&mut self, disk: &Ledger<'a>) {
        for drive in self.live_nodes().into_iter().flat_map(|node| self.cluster.drives_of(node, "")) {
            for at in drive.find(&PAGES_TAG).into_iter().filter_map(|tag| tag.checked_sub(BLOCK)) {
                self.stored_pages.entry(drive.read(at, BLOCK_BYTES)).or_insert_with(|| disk.clone());
            }
        }
    }

    /// The node keeps its disks intact.
    pub fn kill(&mut self, node: usize) {
        self.cluster.process(Machine::Node(node)).crash();
        self.dead.push(node);
    }

    /// Rots the block's last version on every node that lives.
    pub fn rot_block(&mut self, disk: &Ledger, block: u64, may_be_striped: bool) {
        self.rotten_blocks.push(disk.contents(block));
        for node in self.live_nodes() {
            let places = disk.places(node, block).into_iter().filter(|_| may_be_striped);
            self.rotten_rows.extend(places.map(|(_, at)| row_at(at)));
            disk.rot(node, block);
        }
    }

    /// Rots the `nth` slot of pages that follows the block on the spindles of each node that lives, if one does closely.
    pub fn rot_pages_after(&mut self, disk: &Ledger, block: u64, nth: usize) {
        for (drive, first) in self.live_nodes().into_iter().flat_map(|node| disk.places(node, block)) {
            let slots = (1..64).map(|slots| first + slots * SLOT_BYTES as u64);
            if let Some(at) = slots.filter(|at| drive.read(at + BLOCK, PAGES_TAG.len()) == PAGES_TAG).nth(nth)
            {
                self.rotten_pages.push(drive.read(at, BLOCK_BYTES));
                drive.flip_bit(at);
            }
        }
    }

    /// Returns the blocks of a volume or a snapshot that may give errors. Call this before anything is repaired.
    pub fn cost_to(&self, version: &Ledger) -> Vec<u64> {
        let mut unmapped = Vec::new();
        for slot in &self.rotten_pages {
            let pages = map_page::unpack(slot).expect("the slot was intact").into_iter();
            unmapped.extend(pages.map(|page| page.key.blocks()).filter(|blocks| {
                self.stored_pages
                    .get(slot)
                    .is_none_or(|then| !version.has_written_since(then, blocks.clone()))
            }));
        }
        let needs_rotten_row = |block| {
            let mut places = self.dead.iter().flat_map(|&node| version.places(node, block));
            !self.rotten_rows.is_empty()
                && places.any(|(_, at)| self.rotten_rows.contains(&row_at(at)))
                && !self.live_nodes().into_iter().any(|node| version.is_on(node, block))
        };
        let has_lost_its_slot = |block| {
            let contents = version.contents(block);
            contents != [0; BLOCK_BYTES]
                && (self.rotten_blocks.contains(&contents) || needs_rotten_row(block))
        };
        let is_gone = |block: &u64| unmapped.iter().any(|it| it.contains(block)) || has_lost_its_slot(*block);
        version.blocks().filter(is_gone).collect()
    }
}
