//! One seed of a full cell whose disks mix noise, zeros, text and parts of blocks, and may be very sparse. An offer at rest must
//! be taken, no overwrite or trim may be refused, and the room of what is gone must come back at rest.

mod disk;

use std::time::Duration;

pub use disk::{Content, MixedDisk};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use weir_core::size::MIB;
use weir_core::slot::{self, BLOCK_BYTES};
use weir_core::{Policy, Scheme};
use weir_format::extent::Packer;
use weir_wire::types::Counters;

use crate::random_choices::{RandomChoices, random_policy};
use crate::{Cluster, Shape};

const BLOCK: u64 = BLOCK_BYTES as u64;
/// This is 16 TiB.
const DISK_BLOCKS: u64 = 1 << 32;
/// More would only make a seed slow.
const MOST_BLOCKS: u64 = 60_000;
const MOST_OVERWRITES: usize = 30_000;
const REST: Duration = Duration::from_secs(15);
/// These are generous figures for what a block and a stretch of blocks take in the map and the indexes.
const BYTES_PER_BLOCK: u64 = 32;
const BYTES_PER_STRETCH: u64 = 128;
/// A checkpoint, and garbage that is too little to free.
const SPARE_SLOTS: u32 = 96;

/// Runs one seed, and panics if a promise is broken.
pub fn run_with_unequal_blocks(seed: u64) -> Counters {
    let rng = &mut SmallRng::seed_from_u64(seed);
    let (least_mebibytes, skew) = (rng.one_of([12, 16, 24]), rng.one_of([0.0, 0.0, 0.3]));
    let sizes = (0..rng.random_range(4..=8)).map(|_| least_mebibytes << u32::from(rng.random_bool(skew)));
    let sizes = Vec::from_iter(sizes);
    let shape = Shape {
        throttle: rng.random_bool(0.2),
        map_cache_bytes: rng.one_of([MIB / 16, MIB, 16 * MIB]),
        max_extent_slots: rng.one_of([128, 256]),
        encode_after: Duration::from_secs(rng.one_of([1, 5])),
        ..Shape::of_mebibytes(&sizes)
    };
    let policy = random_policy(rng.one_of([2, 3]), shape.domains(), rng);
    tracing::info!(?shape, ?policy);
    let cluster = Cluster::new(rng.random(), shape);
    let offered_blocks = || cluster.status().free_bytes[&policy.copies().to_string()] / BLOCK;

    let mut disks = Vec::new();
    for nth in 0..rng.random_range(1..=2) {
        let mut disk = MixedDisk::create(&cluster, &format!("v{nth}"), DISK_BLOCKS, policy);
        write_image(&cluster, &mut disk, offered_blocks() / rng.one_of([2, 3, 8]), rng);
        disks.push(disk);
    }
    let mut filler = MixedDisk::create(&cluster, "filler", DISK_BLOCKS, policy);
    for round in 0..3 {
        cluster.world.run_for(REST);
        let offered = offered_blocks();
        if round == 0 && rng.random() {
            disks.iter().for_each(|disk| overwrite_some(disk, rng));
        }
        let taken = filler.fill(offered);
        assert_eq!(taken, offered, "not all the blocks that were offered were taken in round {round}");
        filler.fill(DISK_BLOCKS / 4);
        for disk in &mut disks {
            overwrite_some(disk, rng);
            if rng.random_bool(0.3) {
                trim_some(disk, rng);
                filler.fill(DISK_BLOCKS / 4);
            }
        }
        if rng.random_bool(0.3) {
            cluster.close_volumes();
            disks.iter_mut().chain([&mut filler]).for_each(MixedDisk::connect_again);
        }
        filler.overwrite(&Vec::from_iter(filler.blocks_with(|_| true).choose_multiple(rng, 300).copied()), 4);
        cluster.check_headroom();
    }

    // A cell with room to spare is in no hurry, and must give the room back all the same.
    filler.trim(&filler.blocks_with(|_| true));
    for disk in &mut disks {
        trim_some(disk, rng);
        cluster.check_takes_only_what_it_needs(disk, policy);
        disk.verify_some(rng);
    }
    cluster.status().counters
}

/// Writes stretches until so many of their blocks are not zeros.
fn write_image(cluster: &Cluster, disk: &mut MixedDisk<'_>, blocks: u64, rng: &mut SmallRng) {
    let (gap, longest) = rng.one_of([(0, 32), (0, 32), (0, 2), (256, 8), (65_536, 1)]);
    let (zeros_per_block, text_share) = (rng.one_of([0, 1, 8, 80]), rng.one_of([0.0, 0.3, 1.0]));
    let (mut next, mut written, mut all) = (0, 0, 0);
    while written < blocks && all < MOST_BLOCKS {
        let count = rng.random_range(1..=longest);
        let content = if rng.random_bool(text_share) { Content::Text } else { Content::Noise };
        let zeros = rng.random_range(0..=2 * count * zeros_per_block);
        let rows = (0..zeros).step_by(64).map(|at| (next + count + at, 64.min(zeros - at), Content::Zeros));
        for (first, count, content) in [(next, count, content)].into_iter().chain(rows) {
            // Zeros take their full room until they have been flushed.
            cluster.wait_until("room for an image", || disk.write(first, count, content));
        }
        (next, written, all) = (next + count + zeros + gap, written + count, all + count + zeros);
    }
}

fn some_blocks(disk: &MixedDisk<'_>, rng: &mut SmallRng) -> Vec<u64> {
    let [takes_zeros, takes_others] = rng.one_of([[true, false], [false, true], [true, true]]);
    disk.blocks_with(|content| if content == Content::Zeros { takes_zeros } else { takes_others })
}

fn overwrite_some(disk: &MixedDisk<'_>, rng: &mut SmallRng) {
    let mut blocks = some_blocks(disk, rng);
    if rng.random_bool(0.7) {
        blocks.shuffle(rng);
    }
    blocks.truncate(rng.one_of([300, 3000, MOST_OVERWRITES]));
    disk.overwrite(&blocks, rng.one_of([1, 8, 32]));
    disk.overwrite_parts(&blocks[..blocks.len().min(rng.one_of([0, 20, 200]))], rng.random_range(1..8));
}

fn trim_some(disk: &mut MixedDisk<'_>, rng: &mut SmallRng) {
    let blocks = some_blocks(disk, rng);
    disk.trim(&blocks[..blocks.len() / rng.one_of([1, 2])]);
}

impl Cluster {
    /// Waits until a disk at rest has given back all but a little garbage.
    #[track_caller]
    pub fn check_takes_only_what_it_needs(&self, disk: &MixedDisk<'_>, policy: Policy) {
        let blocks = disk.blocks_with(|_| true);
        let stretches = blocks.chunk_by(|one, next| one + 1 == *next).count() as u64;
        let bytes =
            disk.compressed_bytes() + blocks.len() as u64 * BYTES_PER_BLOCK + stretches * BYTES_PER_STRETCH;
        let id = disk.report().info.id;
        self.wait_until("the room of dead blocks to come back", || {
            let (mut taken_bytes, mut index_slots) = (0, 0);
            for extent in self.extents().into_iter().filter(|it| it.id.volume == id) {
                let stripe = policy.stripe().filter(|_| extent.nodes.len() > policy.copies().into());
                let scheme = stripe.map_or(Scheme::Copies(policy.copies()), Scheme::Stripe);
                taken_bytes += extent.piece_bytes * scheme.data_pieces() as u64;
                index_slots += Packer::usual_overhead_slots(scheme) + scheme.data_pieces() as u32;
            }
            taken_bytes <= bytes + bytes / 8 + slot::bytes_of(index_slots + SPARE_SLOTS)
        });
    }
}
