//! Damages a volume beyond its policy, and works out from the pieces alone which blocks that may cost.

use std::collections::BTreeMap;

use bytes::Bytes;
use weir_core::Stripe;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_engine::map::page::{self as map_page, StoredPage};
use weir_rpc::Link;
use weir_wire::node::{Class, Flow, Holding, Read};

use super::losses::Ledger;
use crate::{Cluster, Machine};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// The tag of a slot with pages of the map begins with this.
const PAGES_TAG: [u8; 5] = [3, 0, 0, 0, 0];

pub struct Damage<'a> {
    cluster: &'a Cluster,
    dead: Vec<usize>,
    /// What each checkpoint that has been noted holds, oldest first.
    checkpoints: Vec<Ledger<'a>>,
    /// Each slot of pages that has been seen on a disk, with the first of those checkpoints after which it was there.
    stored_pages: BTreeMap<Vec<u8>, usize>,
    /// All that the nodes held before the damage.
    slots: Vec<Slot>,
    rotten_pages: Option<Bytes>,
    /// The slots that held the rotten block.
    rotten: Vec<Slot>,
}

pub struct Cost {
    /// The blocks under a lost page that the version still needs.
    pub unmapped: Vec<u64>,
    pub without_slots: Vec<u64>,
}

#[derive(Clone)]
struct Slot {
    node: usize,
    piece: Holding,
    row: usize,
    bytes: Bytes,
}

impl Slot {
    fn has_pages(&self) -> bool {
        self.bytes[BLOCK_BYTES..].starts_with(&PAGES_TAG)
    }

    /// The pieces of a stripe have one length, and consecutive identifiers until the first repair.
    fn shares_row_with(&self, other: &Self, stripe: Stripe) -> bool {
        (self.row, self.piece.slots) == (other.row, other.piece.slots)
            && self.piece.piece.0.abs_diff(other.piece.piece.0) < stripe.width() as u64
    }
}

impl<'a> Damage<'a> {
    pub fn new(cluster: &'a Cluster) -> Self {
        let (dead, checkpoints, stored_pages, slots, rotten_pages, rotten) = Default::default();
        Self { cluster, dead, checkpoints, stored_pages, slots, rotten_pages, rotten }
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

    /// Call this after a checkpoint or a snapshot. The pages that it has replaced then excuse no error.
    pub fn note_pages(&mut self, disk: &Ledger<'a>) {
        for drive in self.live_nodes().into_iter().flat_map(|node| self.cluster.drives_of(node, "")) {
            for at in drive.find(&PAGES_TAG).into_iter().filter_map(|tag| tag.checked_sub(BLOCK)) {
                self.stored_pages.entry(drive.read(at, BLOCK_BYTES)).or_insert(self.checkpoints.len());
            }
        }
        self.checkpoints.push(disk.clone());
    }

    /// Whether the version's map has a newer page than the one in this slot. A write alone does not show that, since its
    /// block may still be deferred at the checkpoint.
    fn has_replaced(&self, version: &Ledger, slot: &[u8], page: &StoredPage) -> bool {
        let Some(&stored) = self.stored_pages.get(slot) else { return false };
        let last = self.checkpoints.iter().rposition(|it| it.name == version.name);
        let slots = self.stored_pages.iter().filter(|&(_, &seen)| Some(seen) <= last);
        let mut others = slots.filter_map(|(slot, _)| map_page::unpack(slot).ok()).flatten();
        let newest_entry = |page: &StoredPage| page.entries().ok().and_then(|it| it.iter().copied().max());
        version.has_written_since(&self.checkpoints[stored], page.key.blocks())
            && others.any(|other| other.key == page.key && newest_entry(&other) > newest_entry(page))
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
        let Some(slot) = later.filter(|it| it.has_pages()).nth(nth) else {
            return;
        };
        for drive in self.live_nodes().into_iter().flat_map(|node| self.cluster.drives_of(node, "")) {
            drive.find(&slot.bytes[..=BLOCK_BYTES]).into_iter().for_each(|at| drive.flip_bit(at));
        }
        self.rotten_pages = Some(slot.bytes.slice(..BLOCK_BYTES));
    }

    fn is_lost(&self, slot: &Slot, stripe: Option<Stripe>) -> bool {
        let needs = |rotten| {
            self.dead.contains(&slot.node) && stripe.is_some_and(|it| slot.shares_row_with(rotten, it))
        };
        self.rotten.iter().any(|rotten| rotten.bytes == slot.bytes || needs(rotten))
    }

    /// Returns the slots of pages that have rotted, or that lay on a dead node in the row of a block that has.
    fn lost_pages(&self, stripe: Option<Stripe>) -> Vec<Bytes> {
        let is_lost_everywhere = |slot: &&Slot| {
            self.slots.iter().filter(|it| it.bytes == slot.bytes).all(|it| self.is_lost(it, stripe))
        };
        let neighbours = self.slots.iter().filter(|it| it.has_pages()).filter(is_lost_everywhere);
        neighbours.map(|it| it.bytes.slice(..BLOCK_BYTES)).chain(self.rotten_pages.clone()).collect()
    }

    /// Returns the blocks of a volume or a snapshot that may give errors.
    pub fn cost_to(&self, version: &Ledger, stripe: Option<Stripe>) -> Cost {
        let mut unmapped = Vec::new();
        for slot in self.lost_pages(stripe) {
            let pages = map_page::unpack(&slot).expect("the slot was intact").into_iter();
            let needed = pages.filter(|page| !self.has_replaced(version, &slot, page));
            unmapped.extend(needed.map(|page| page.key.blocks()));
        }
        let is_lost = |slot: &Slot| self.is_lost(slot, stripe);
        let has_lost_its_slot = |block| {
            version.contents(block) != [0; BLOCK_BYTES]
                && self.slots_with(version, block).iter().map(is_lost).min() == Some(true)
        };
        let (unmapped, mapped): (_, Vec<u64>) =
            version.blocks().partition(|block| unmapped.iter().any(|it| it.contains(block)));
        Cost {
            unmapped,
            without_slots: mapped.into_iter().filter(|&block| has_lost_its_slot(block)).collect(),
        }
    }
}
