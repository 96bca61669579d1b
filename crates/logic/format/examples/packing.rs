//! Measures cold extents: what the blocks of real files and the index take, and the time for each block.
//!
//!     cargo run --release -p weir-format --example packing -- /usr/lib /var/log
//!
//! Each file is cut into blocks, and those of zeros are left out. Each time is the best of several passes.

#![expect(clippy::disallowed_methods, reason = "this measures real time")]

use std::fs;
use std::hint::black_box;
use std::path::Path;
use std::time::Instant;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use weir_core::slot::{BLOCK_BYTES, MAX_EXTENT_SLOTS, SLOT_BYTES};
use weir_core::{ExtentId, ExtentNumber, Location, Scheme, VolumeId};
use weir_format::extent::{
    Block, ColdExtent, Compressor, Decompressor, Directory, Finished, IndexPage, Name, Packer,
};
use weir_format::protection::Protection;
use weir_format::runs::FIRST_COLD_NUMBER;

/// This is 256 MiB, as much as a flush takes.
const BLOCKS: usize = 1 << 16;
/// A volume of 250 GB has so many.
const VOLUME_BLOCKS: u64 = 61_000_000;

/// Keeps an even sample of the blocks under a path, in their order.
fn sample(path: &Path, blocks: &mut Vec<Block>, seen: &mut usize, step: &mut usize) {
    if path.is_symlink() {
    } else if let Ok(entries) = fs::read_dir(path) {
        entries.flatten().for_each(|entry| sample(&entry.path(), blocks, seen, step));
    } else if path.is_file() {
        let mut bytes = fs::read(path).unwrap_or_default();
        bytes.resize(bytes.len().next_multiple_of(BLOCK_BYTES), 0);
        for block in bytes.as_chunks().0.iter().filter(|block| **block != [0; BLOCK_BYTES]) {
            blocks.extend((*seen / 256).is_multiple_of(*step).then_some(block));
            *seen += 1;
            if blocks.len() == BLOCKS {
                *blocks = blocks.chunks(256).step_by(2).flatten().copied().collect();
                *step *= 2;
            }
        }
    }
}

fn microseconds_each(count: usize, mut pass: impl FnMut()) -> f64 {
    let time = |_| {
        let start = Instant::now();
        pass();
        start.elapsed().as_secs_f64() * 1e6 / count as f64
    };
    (0..5).map(time).fold(f64::MAX, f64::min)
}

/// Names the blocks as if writes of `each` blocks had been spread over a volume, and over so many extents of its log.
fn names(count: usize, each: usize, extents: u64) -> Vec<Name> {
    let (mut rng, mut names) = (SmallRng::seed_from_u64(1), Vec::new());
    let gap = VOLUME_BLOCKS / count.div_ceil(each) as u64;
    for write in 0..count.div_ceil(each) as u64 {
        let born = Location::new(ExtentNumber(rng.random_range(1..=extents)), rng.random_range(0..40_000));
        let first = write * gap + rng.random_range(0..gap - each as u64);
        names.extend((0..each as u32).map(|nth| Name::block(first + u64::from(nth), born.plus(nth))));
    }
    names.truncate(count);
    names
}

fn pack(names: &[Name], stored: &[Vec<u8>], mut send: impl FnMut(&[u8])) -> ColdExtent {
    let id = ExtentId { volume: VolumeId::default(), number: FIRST_COLD_NUMBER };
    let mut packer =
        Packer::new(id, Scheme::Stripe("8+2".parse().unwrap()), MAX_EXTENT_SLOTS, Protection::of(None));
    for (names, stored) in names.chunks(256).zip(stored.chunks(256)) {
        names.iter().zip(stored).for_each(|(&name, bytes)| _ = packer.push(name, bytes));
        send(&packer.take_slots());
    }
    let Finished { shape, rest, .. } = packer.finish().unwrap();
    send(&rest);
    ColdExtent { id, shape }
}

/// Returns the bytes that are left if the blocks are tried as `is_tried` says, given how many before have not shrunk.
fn bytes_if(lengths: &[usize], is_tried: impl Fn(usize) -> bool) -> usize {
    let mut failures = 0;
    let each = lengths.iter().map(|&length| {
        let shrinks = is_tried(failures) && length <= BLOCK_BYTES / 8 * 7;
        failures = if shrinks { 0 } else { failures + 1 };
        if shrinks { length } else { BLOCK_BYTES }
    });
    each.sum()
}

fn measure(title: &str, blocks: &[Block]) {
    let (mut compressor, count) = (Compressor::default(), blocks.len());
    let share = |bytes: usize| bytes as f64 / (count * BLOCK_BYTES) as f64;
    let stored = Vec::from_iter(blocks.iter().map(|block| compressor.compress(block).to_vec()));
    let compressing =
        microseconds_each(count, || blocks.iter().for_each(|it| _ = black_box(compressor.compress(it))));
    let (mut zstd, mut lengths) = (zstd::bulk::Compressor::new(1).unwrap(), Vec::new());
    let trying = microseconds_each(count, || {
        lengths = blocks.iter().map(|it| zstd.compress(it).unwrap().len()).collect()
    });
    println!(
        "{title}: {count} blocks shrink to {:.4} in {compressing:.2} µs each. Trying all gives {:.4} in {trying:.2}, and backing off {:.4}",
        share(stored.iter().map(Vec::len).sum()),
        share(bytes_if(&lengths, |_| true)),
        share(bytes_if(&lengths, |failures| failures < 16 || failures % 64 == 15)),
    );
    for (each, extents) in [(256, 128), (4, 128), (1, 50_000)] {
        let (names, mut slots) = (names(count, each, extents), Vec::new());
        let extent = pack(&names, &stored, |more| slots.extend_from_slice(more));
        let packing = microseconds_each(count, || _ = pack(&names, &stored, |more| _ = black_box(more)));
        let slots = Bytes::from(slots);
        let from = |slot: u32| {
            Protection::of(None)
                .reveal(extent.id.volume, [], slots.slice(slot as usize * SLOT_BYTES..))
                .unwrap()
        };
        let directory = Directory::decode(extent, &from(extent.shape.directory_slots().start)).unwrap();
        let (index, mut pages, mut places) = (extent.shape.index_slots(), Vec::new(), Vec::new());
        let decode = |page| IndexPage::decode(extent, &directory, page, &from(page)).unwrap();
        let decoding = microseconds_each(index.len(), || pages = index.clone().map(decode).collect());
        let find = |&name: &Name| {
            pages[(directory.page_of(name).unwrap() - index.start) as usize].find(name).unwrap()
        };
        let finding = microseconds_each(count, || places = names.iter().map(find).collect());
        let (mut decompressor, all) = (Decompressor::default(), from(0));
        let reading = microseconds_each(count, || {
            for (&place, block) in places.iter().zip(blocks) {
                assert!(*extent.read(place, 0, &all, &mut decompressor).unwrap() == *block);
            }
        });
        println!(
            "  writes of {:4} KiB: index {:.3}%, {:.3} raw bytes in 8+2, {:.2} slots a read. \
             µs: pack {packing:.2}, decode a page {decoding:.1}, find {finding:.2}, read {reading:.2}",
            each * 4,
            100.0 * share(index.len() * BLOCK_BYTES),
            share(slots.len()) * 1.25,
            places.iter().map(|place| place.slots().len()).sum::<usize>() as f64 / count as f64,
        );
    }
}

fn main() {
    let mut random = vec![[0; BLOCK_BYTES]; BLOCKS];
    SmallRng::seed_from_u64(1).fill_bytes(random.as_flattened_mut());
    measure("random", &random);
    measure("random, in the processor's cache", &random[..256]);
    random.iter_mut().for_each(|block| block[BLOCK_BYTES / 2..].fill(0));
    measure("half random", &random);
    for path in std::env::args().skip(1) {
        let mut blocks = Vec::new();
        sample(path.as_ref(), &mut blocks, &mut 0, &mut 1);
        measure(&path, &blocks);
    }
}
