//! What the block map's pages weigh, and what checkpoints add to a volume's writes.
//!
//!     cargo run --release -p weir-engine --example block_map -- 1 64 1024
//!
//! Each number is a volume's size in GiB. The volume is filled in order, or at random, and then overwritten.

use std::num::ParseIntError;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use weir_core::ExtentNumber;
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS};
use weir_engine::Location;
use weir_engine::map::BlockMap;
use weir_engine::map::page::{self as map_page, Entries};

/// This is as many as the gateway lets come between two checkpoints.
const WRITES_PER_CHECKPOINT: usize = 16_384;
const WRITES: usize = 64 * WRITES_PER_CHECKPOINT;

#[derive(Default)]
struct Volume {
    map: BlockMap,
    slots: u64,
    /// The number and the bytes of the leaves that have been stored, and the same for index pages.
    stored: [(usize, usize); 2],
}

fn main() -> Result<(), ParseIntError> {
    println!("   GiB  filled    writes      leaf B  index B  extra slots/write  if flat");
    for size in std::env::args().skip(1) {
        let (blocks, mut rng) = (size.parse::<u32>()? << 18, SmallRng::seed_from_u64(1));
        for filled in ["in order", "random"] {
            let mut order: Vec<u32> = (0..blocks).collect();
            if filled == "random" {
                order.shuffle(&mut rng);
            }
            for pattern in ["sequential", "skewed", "uniform"] {
                let mut volume = Volume::filled(&order);
                let block = |write: usize| match pattern {
                    "sequential" => write as u32 % blocks,
                    "skewed" => skewed(&mut rng, blocks),
                    _ => rng.random_range(0..blocks),
                };
                println!("{size:>6}  {filled:8}  {pattern:10}  {}", volume.overwrite(block));
            }
        }
    }
    Ok(())
}

/// Nearly Zipf 1 over single blocks, with the hot ones scattered across the volume.
fn skewed(rng: &mut SmallRng, blocks: u32) -> u32 {
    let rank = f64::from(blocks).powf(rng.random()) as u64;
    (rank * 2_654_435_761 % u64::from(blocks)) as u32
}

impl Volume {
    /// `order` gives each block's place in the log.
    fn filled(order: &[u32]) -> Self {
        let mut volume = Self { slots: order.len() as u64, ..Self::default() };
        for (block, &place) in (0..).zip(order) {
            volume.map.set(block, Some(location(place.into())));
        }
        volume.checkpoint();
        Self { stored: Default::default(), ..volume }
    }

    fn overwrite(&mut self, mut block: impl FnMut(usize) -> u32) -> String {
        let before = self.slots;
        for write in 0..WRITES {
            self.map.set(block(write).into(), Some(location(self.slots)));
            self.slots += 1;
            if (write + 1) % WRITES_PER_CHECKPOINT == 0 {
                self.checkpoint();
            }
        }
        let [leaf_bytes, index_bytes] = self.stored.map(|(pages, bytes)| bytes / pages);
        let extra = (self.slots - before) as f64 / WRITES as f64 - 1.0;
        let flat_slots = (self.stored[0].0 + self.stored[1].0) * size_of::<Entries>() / BLOCK_BYTES;
        format!("{leaf_bytes:6}  {index_bytes:7}  {extra:17.4}  {:7.4}", flat_slots as f64 / WRITES as f64)
    }

    fn checkpoint(&mut self) {
        let mut image = self.map.image();
        for (count, bytes) in &mut self.stored {
            let changes = self.map.take_unstored(usize::MAX);
            let packed = map_page::pack(changes.iter().map(|change| (change.key, &*change.entries)));
            for page in packed.pages {
                (*count, *bytes) = (*count + 1, *bytes + page.stored_bytes as usize);
                let home = page.block_index.map(|home| location(self.slots + home as u64));
                self.map.stored(&mut image, page.key, page.stored_bytes, home);
            }
            self.slots += packed.blocks.len() as u64;
            self.map.add_indexes(&mut image);
        }
        self.slots += image.summary.encode().len().div_ceil(BLOCK_BYTES) as u64;
    }
}

fn location(slot: u64) -> Location {
    let extent_slots = u64::from(MAX_EXTENT_SLOTS);
    Location::new(ExtentNumber(1 + slot / extent_slots), (slot % extent_slots) as u32)
}
