//! Ages one volume under the planner of merges, and prints what its writes and a scan cost the spindles.
//!
//!     cargo run -p weir-format --example ageing -- full=85 skew=0.9 snapshots=7
//!
//! A volume of 16 GiB stands for any larger one, and its flushes and extents shrink with it. Writes have 4, 16 or 64 KiB, do not
//! compress, and follow a Zipf law over scattered granules. Pages of the map and of indexes are left out, and so are queues.
//! The second half of the days is measured. `journal/sorted-runs.md` has the figures.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use weir_core::ExtentNumber;
use weir_format::extent::{Key, Subject};
use weir_format::runs::{Kind, Limits, Order, Rectangle, Source, next_flush, next_merge};

const MOST_BLOCKS: usize = 1 << 22;
const GRANULE: usize = 16;
/// The fleet at half of its peak overwrites this share of its data in a day.
const DAILY_SHARE: f64 = 0.085;
const SEEK_MS: f64 = 8.0;
const BLOCK_MS: f64 = 4096.0 / 180e3;
/// These are in blocks at their true size. A spindle seeks again after a transfer, a reader is a window ahead, and the sources
/// of a merge share the buffers.
const TRANSFER: usize = 1024;
const WINDOW: usize = 8192;
const BUFFERS: usize = 1 << 17;

/// A block's address, and the time of its write, counted in blocks written.
type Block = (u32, u32);

struct Extent {
    rectangle: Rectangle,
    kind: Kind,
    blocks: Vec<Block>,
    live: usize,
    written_at: u32,
}

struct Version {
    kept: Range<u64>,
    map: Vec<u32>,
}

#[derive(Default)]
struct Costs {
    written: usize,
    moved: usize,
    outputs: usize,
    spindle_ms: f64,
    garbage_shares: Vec<f64>,
    most_room_share: f64,
}

struct Volume {
    /// How many true blocks each one here stands for.
    scale: f64,
    limits: Limits,
    allowance: f64,
    /// Whether a version may use the garbage that the others are allowed and do not have.
    is_pooled: bool,
    data_pieces: usize,
    unit: usize,
    now: u32,
    /// The snapshots, and then the head.
    versions: VecDeque<Version>,
    extents: BTreeMap<u32, Extent>,
    next_number: u32,
    /// The extent that has each of the head's blocks.
    homes: Vec<u32>,
    log: Vec<Block>,
    costs: Costs,
}

fn key_of(&(address, _): &Block) -> Key {
    Key::of(Subject::Block(address.into()))
}

fn within(blocks: &[Block], keys: Range<Key>) -> &[Block] {
    let below = |key| blocks.partition_point(|it| key_of(it) < key);
    &blocks[below(keys.start)..below(keys.end)]
}

impl Version {
    fn keeps(&self, extent: &Extent) -> bool {
        self.kept.contains(&extent.rectangle.births().start.0)
    }

    fn live_in<'a>(&'a self, blocks: &'a [Block], keys: Range<Key>) -> impl Iterator<Item = Block> + 'a {
        within(blocks, keys).iter().copied().filter(|it| self.map[it.0 as usize] == it.1)
    }
}

impl Volume {
    fn write(&mut self, addresses: Range<usize>) {
        let head = self.versions.back_mut().unwrap();
        self.costs.written += addresses.len();
        for address in addresses {
            let old = self.extents.get_mut(&std::mem::take(&mut self.homes[address]));
            old.into_iter().filter(|old| head.keeps(old)).for_each(|old| old.live -= 1);
            self.now += 1;
            head.map[address] = self.now;
            self.log.push((address as u32, self.now));
        }
        if self.log.len() as u64 >= self.limits.flush_bytes {
            self.seal();
            self.settle_all();
        }
    }

    fn seal(&mut self) {
        self.log.sort_unstable();
        let (blocks, rectangle) =
            (std::mem::take(&mut self.log), Rectangle::of_log(ExtentNumber(self.next_number.into())));
        let live = self.versions.back().unwrap().live_in(&blocks, rectangle.keys()).count();
        self.add(Extent { rectangle, kind: Kind::Log { is_due: true }, blocks, live, written_at: self.now });
    }

    fn add(&mut self, extent: Extent) {
        let head = self.versions.back().unwrap();
        head.live_in(&extent.blocks, extent.rectangle.keys())
            .for_each(|it| self.homes[it.0 as usize] = self.next_number);
        self.extents.insert(self.next_number, extent);
        self.next_number += 1;
    }

    /// The oldest goes first, since its garbage has lasted longest.
    fn settle_all(&mut self) {
        (0..self.versions.len()).for_each(|keeper| self.settle(keeper));
    }

    /// The planner is given blocks for bytes, and blocks written for seconds.
    fn settle(&mut self, keeper: usize) {
        let mut before = None;
        loop {
            let kept = self.extents.values().filter(|extent| self.versions[keeper].keeps(extent));
            let mut sources = Vec::from_iter(kept.map(|extent| Source {
                rectangle: extent.rectangle,
                kind: extent.kind,
                is_pinned: false,
                is_taken: false,
                live_bytes: extent.live as u64,
                garbage_bytes: (extent.blocks.len() - extent.live) as u64,
                age: Duration::from_secs((self.now - extent.written_at).into()),
            }));
            sources.sort_by_key(|source| source.rectangle);
            let stored: usize = self.extents.values().map(|extent| extent.blocks.len()).sum();
            let room_share = (stored as f64 - *before.get_or_insert(stored) as f64) / self.homes.len() as f64;
            self.costs.most_room_share = self.costs.most_room_share.max(room_share);
            let sharing =
                self.extents.values().filter(|it| self.is_pooled || self.versions[keeper].keeps(it));
            let unused: f64 =
                sharing.map(|it| (1.0 + self.allowance) * it.live as f64 - it.blocks.len() as f64).sum();
            let limits = Limits {
                allowed_garbage_bytes: (unused
                    + sources.iter().map(|it| it.garbage_bytes).sum::<u64>() as f64)
                    as u64,
                is_frozen: keeper + 1 < self.versions.len(),
                ..self.limits
            };
            let Some(order) = next_flush(&sources, &limits).or_else(|| next_merge(&sources, &limits)) else {
                return;
            };
            self.carry_out(keeper, order);
        }
    }

    fn carry_out(&mut self, keeper: usize, Order { rectangle, is_fresh, .. }: Order) {
        let version = &self.versions[keeper];
        let sources = || self.extents.values().filter(|extent| extent.rectangle.overlaps(rectangle));
        let mut blocks =
            Vec::from_iter(sources().flat_map(|it| version.live_in(&it.blocks, it.rectangle.keys())));
        blocks.sort();
        let end = blocks.get(self.limits.extent_bytes as usize).map_or(rectangle.keys().end, key_of);
        blocks.truncate(self.limits.extent_bytes as usize);
        let rectangle = Rectangle::new(rectangle.births(), rectangle.keys().start..end).unwrap();

        let runs = sources().filter(|it| it.rectangle.keys().contains(&rectangle.keys().start)).count();
        let transfer = (BUFFERS / runs.max(1) / self.data_pieces).clamp(self.unit, TRANSFER);
        for source in self.extents.values_mut().filter(|extent| extent.rectangle.overlaps(rectangle)) {
            let passed = source.rectangle.keys().start..end;
            let live = version.live_in(&source.blocks, passed.clone()).count();
            if !matches!(source.kind, Kind::Log { .. }) && live > 0 {
                let read = within(&source.blocks, passed).len();
                let seeks = (read as f64 / transfer as f64).max(self.data_pieces as f64 / self.scale);
                self.costs.spindle_ms += read as f64 * BLOCK_MS + seeks * SEEK_MS;
                self.costs.moved += live;
            }
            source.live -= live;
        }
        self.extents.retain(|_, extent| {
            let left = if extent.rectangle.overlaps(rectangle) {
                extent.rectangle.left_by(rectangle)
            } else {
                Some(extent.rectangle)
            };
            left.inspect(|&left| extent.rectangle = left).is_some()
        });
        if !blocks.is_empty() {
            // Each piece takes a seek for each transfer, and three for its sync and the look at the label.
            self.costs.outputs += 1;
            let piece = blocks.len() as f64 * self.scale / self.data_pieces as f64;
            let piece_ms = piece * BLOCK_MS + SEEK_MS * (3.0 + (piece / TRANSFER as f64).ceil());
            self.costs.spindle_ms += piece_ms * (self.data_pieces + 2) as f64 / self.scale;
            let kind = if is_fresh { Kind::Fresh } else { Kind::Merged };
            self.add(Extent { rectangle, kind, live: blocks.len(), blocks, written_at: self.now });
        }
    }

    fn take_snapshot(&mut self, kept_snapshots: usize) {
        self.seal();
        let (snapshot, cut) = (self.versions.back_mut().unwrap(), self.next_number.into());
        snapshot.kept.end = cut;
        let head = Version { kept: cut..u64::MAX, map: snapshot.map.clone() };
        self.versions.push_back(head);
        if self.versions.len() > kept_snapshots + 1 {
            self.versions.pop_front();
            let heir = &mut self.versions[0];
            heir.kept.start = 0;
            for extent in self.extents.values_mut().filter(|extent| heir.keeps(extent)) {
                extent.live = heir.live_in(&extent.blocks, extent.rectangle.keys()).count();
            }
        }
        self.settle_all();
    }

    /// Returns the spindle time for each MiB of a scan of the head. A gap is read over if that is quicker than a seek.
    fn scan(&self) -> f64 {
        let (head, mut ms) = (self.versions.back().unwrap(), 0.0);
        for extent in self.extents.values() {
            let mut last = vec![None; self.data_pieces];
            for (slot, &(address, born)) in extent.blocks.iter().enumerate() {
                if head.map[address as usize] == born {
                    let at = slot / self.unit / self.data_pieces * self.unit + slot % self.unit;
                    let transfer = (address as usize / WINDOW, at / TRANSFER);
                    let before = last[slot / self.unit % self.data_pieces].replace((transfer, at));
                    let gap = before.filter(|before| before.0 == transfer).map(|before| at - before.1);
                    ms += gap.map_or(f64::MAX, |gap| gap as f64 * BLOCK_MS).min(SEEK_MS + BLOCK_MS);
                }
            }
        }
        ms / (self.homes.len() / 256) as f64
    }

    fn note_garbage(&mut self) {
        let sum = |of: fn(&Extent) -> usize| self.extents.values().map(of).sum::<usize>() as f64;
        self.costs.garbage_shares.push(sum(|it| it.blocks.len()) / sum(|it| it.live) - 1.0);
    }
}

fn main() {
    let words = Vec::from_iter(std::env::args().skip(1));
    let setting = |name: &str, default: f64| {
        let given = words.iter().find_map(|word| word.strip_prefix(name)?.strip_prefix('='));
        given.map_or(default, |text| text.parse().expect("NAME=NUMBER"))
    };
    let true_blocks = setting("volume-mb", 250e3) * 1e6 / 4096.0;
    let all_blocks = MOST_BLOCKS.min(true_blocks as usize / GRANULE * GRANULE);
    let scale = true_blocks / all_blocks as f64;
    let in_blocks = |megabytes: f64| (megabytes * 1e6 / 4096.0 / scale) as u64;
    let (snapshots, days) = (setting("snapshots", 7.0) as usize, setting("days", 200.0) as usize);
    let mut volume = Volume {
        scale,
        limits: Limits {
            flush_bytes: in_blocks(setting("flush-mb", 180.0)),
            extent_bytes: in_blocks(setting("extent-mb", 1070.0)),
            output_cost_bytes: in_blocks(setting("output-cost-mb", 13.0)),
            source_cost_bytes: in_blocks(setting("source-cost-mb", 2.2)),
            fan_in: setting("fan-in", 128.0) as usize,
            most_runs: setting("runs", 48.0) as usize,
            allowed_garbage_bytes: 0,
            room_bytes: in_blocks(setting("room-mb", 1e6)),
            is_cramped: false,
            is_frozen: false,
        },
        // Garbage gets four fifths of what is free, and of the reserve for growth.
        allowance: 0.8 * (106.0 / setting("full", 85.0) - 1.0),
        is_pooled: setting("pooled", 1.0) > 0.0,
        data_pieces: setting("pieces", 8.0) as usize,
        unit: setting("unit-mib", 1.0) as usize * 256,
        now: 0,
        versions: [Version { kept: 0..u64::MAX, map: vec![0; all_blocks] }].into(),
        extents: BTreeMap::new(),
        next_number: 1,
        homes: vec![0; all_blocks],
        log: Vec::new(),
        costs: Costs::default(),
    };
    let (mut rng, mut granules) =
        (SmallRng::seed_from_u64(1), Vec::from_iter((0..all_blocks).step_by(GRANULE)));
    granules.iter().for_each(|&first| volume.write(first..first + GRANULE));
    granules.shuffle(&mut rng);
    let (ranks, mut scans) = (Zipf::new(granules.len() as f64, setting("skew", 0.9)).unwrap(), Vec::new());
    for day in 0..days {
        if day == days / 2 {
            volume.costs = Costs::default();
        }
        let end = volume.now + (DAILY_SHARE * all_blocks as f64) as u32;
        while volume.now < end {
            let blocks = match rng.random_range(0..100) {
                ..50 => 1,
                50..85 => 4,
                _ => 16,
            };
            let first =
                granules[rng.sample(ranks) as usize - 1] + rng.random_range(0..GRANULE / blocks) * blocks;
            volume.write(first..first + blocks);
        }
        if snapshots > 0 {
            volume.take_snapshot(snapshots);
        }
        volume.note_garbage();
        scans.extend((day + 20 >= days).then(|| volume.scan()));
    }
    let mean = |numbers: &[f64]| numbers.iter().sum::<f64>() / numbers.len() as f64;
    let Costs { written, moved, outputs, spindle_ms, garbage_shares, most_room_share } = volume.costs;
    println!(
        "{}: moved {:.2} for each byte, {:.0} ms for each MiB written and {:.0} scanned; garbage {:.1}% of {:.1}% allowed, \
         merges took {:.1}% more at most; {} extents, and {:.1} outputs for each GiB",
        words.join(" "),
        moved as f64 / written as f64,
        spindle_ms / written as f64 * 256.0,
        mean(&scans),
        mean(&garbage_shares) * 100.0,
        volume.allowance * 100.0,
        most_room_share * 100.0,
        volume.extents.len(),
        outputs as f64 / (written as f64 * scale) * f64::from(1 << 18),
    );
}
