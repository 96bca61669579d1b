//! Damages a volume beyond its policy, and works out from the pieces alone which blocks that may cost.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_core::Stripe;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_gateway::map_page;
use weir_wire::node::{Class, Flow, Holding, Read};
use weir_wire::rpc::Link;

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
    /// All that the nodes held before the damage.
    slots: Vec<Slot>,
    rotten_pages: Option<Bytes>,
    /// The slots that held the rotten block.
    rotten: Vec<Slot>,
}

#[derive(Clone)]
struct Slot {
    node: usize,
    piece: Holding,
    row: usize,
    bytes: Bytes,
}

impl Slot {
    /// The pieces of a stripe have one length, and consecutive identifiers until the first repair.
    fn shares_row_with(&self, other: &Self, stripe: Stripe) -> bool {
        (self.row, self.piece.slots) == (other.row, other.piece.slots)
            && self.piece.piece.0.abs_diff(other.piece.piece.0) < stripe.width() as u64
    }
}

impl<'a> Damage<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        let (dead, stored_pages, slots, rotten_pages, rotten) = Default::default();
        Self { cluster, dead, stored_pages, slots, rotten_pages, rotten }
    }

    /// Call this before any damage. It asks the nodes, since a search of their disks would also find deleted pieces.
    pub fn read_all_pieces(&mut self) {
        let cluster = self.cluster;
        for node in self.live_nodes() {
            let link = Link::new(&cluster.world.host(), &cluster.address_of(node));
            for piece in cluster.pieces_on(node).expect("the node is up") {
                let (class, flow) = (Class::Background, Flow::default());
                let read =
                    Read { piece: piece.piece, at: 0, count: piece.slots, class, flow, promotion: None };
                let (_, bytes) =
                    cluster.wait("a piece", link.call_with(&read, Bytes::new())).expect("the node is up");
                let slots = bytes.chunks(SLOT_BYTES).enumerate();
                self.slots.extend(slots.map(|(row, slot)| Slot {
                    node,
                    piece,
                    row,
                    bytes: bytes.slice_ref(slot),
                }));
            }
        }
    }

    fn slots_with(&self, version: &Ledger, block: u64) -> Vec<Slot> {
        let label = version.label(block);
        self.slots.iter().filter(|slot| slot.bytes.starts_with(&label)).cloned().collect()
    }

    /// Returns the nodes that hold the block's last version.
    pub fn holders(&self, disk: &Ledger, block: u64) -> Vec<usize> {
        self.slots_with(disk, block).iter().map(|slot| slot.node).collect()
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
    pub fn rot_block(&mut self, disk: &Ledger, block: u64) {
        self.rotten = self.slots_with(disk, block);
        self.live_nodes().into_iter().for_each(|node| disk.rot(node, block));
    }

    /// Rots the `nth` slot of pages that follows the block in its piece, if there is one, on every node that lives.
    pub fn rot_pages_after(&mut self, disk: &Ledger, block: u64, nth: usize) {
        let first = &self.slots_with(disk, block)[0];
        let later = self.slots.iter().filter(|it| it.piece.piece == first.piece.piece && it.row > first.row);
        let Some(slot) = later.filter(|it| it.bytes[BLOCK_BYTES..].starts_with(&PAGES_TAG)).nth(nth) else {
            return;
        };
        for drive in self.live_nodes().into_iter().flat_map(|node| self.cluster.drives_of(node, "")) {
            drive.find(&slot.bytes[..=BLOCK_BYTES]).into_iter().for_each(|at| drive.flip_bit(at));
        }
        self.rotten_pages = Some(slot.bytes.slice(..BLOCK_BYTES));
    }

    /// Returns the blocks of a volume or a snapshot that may give errors.
    pub fn cost_to(&self, version: &Ledger, stripe: Option<Stripe>) -> Vec<u64> {
        let mut unmapped = Vec::new();
        if let Some(slot) = &self.rotten_pages {
            let pages = map_page::unpack(slot).expect("the slot was intact").into_iter();
            unmapped.extend(pages.map(|page| page.key.blocks()).filter(|blocks| {
                self.stored_pages
                    .get(&slot[..])
                    .is_none_or(|then| !version.has_written_since(then, blocks.clone()))
            }));
        }
        let is_lost = |slot: &Slot| {
            let needs = |rotten| {
                self.dead.contains(&slot.node) && stripe.is_some_and(|it| slot.shares_row_with(rotten, it))
            };
            self.rotten.iter().any(|rotten| rotten.bytes == slot.bytes || needs(rotten))
        };
        let has_lost_its_slot = |block| {
            version.contents(block) != [0; BLOCK_BYTES]
                && self.slots_with(version, block).iter().map(is_lost).min() == Some(true)
        };
        let is_gone = |block: &u64| unmapped.iter().any(|it| it.contains(block)) || has_lost_its_slot(*block);
        version.blocks().filter(is_gone).collect()
    }
}
