//! Synthetic loads. Each is counted only after it has warmed the cache.

use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_distr::Zipf;
use weir_cache::volume::GRANULE_BLOCKS;

use crate::{Load, Request};

const BLOCKS_PER_MIB: u64 = 256;

/// The requests of a main job.
struct Mix {
    /// The sizes of requests, in blocks. Each is as likely as the others.
    sizes: &'static [u64],
    /// Popularity is by groups of this many blocks.
    group_blocks: u64,
    /// How often each volume gets a new hottest group, and the others move down a rank.
    shift_every: Duration,
}

const SMALL: Mix = Mix { sizes: &[1], group_blocks: GRANULE_BLOCKS, shift_every: Duration::MAX };
const MIXED: Mix =
    Mix { sizes: &[1, 1, 1, 1, 1, 1, 2, 4, 4, 16], group_blocks: 16, shift_every: Duration::from_secs(30) };

pub fn named(name: &str) -> Option<Load> {
    let mut rng = SmallRng::seed_from_u64(1);
    let (name, skew) =
        name.split_once('@').map_or(Some((name, 1.4)), |(name, skew)| Some((name, skew.parse().ok()?)))?;
    match name {
        "main-job" => return Some(main_job(skew, SMALL, &mut rng)),
        "mixed" => return Some(main_job(skew, MIXED, &mut rng)),
        "wide" => return Some(wide(skew, &mut rng)),
        _ => {}
    }
    // The rest use ten volumes of 128 MiB, a working set of 346 MiB in scattered granules, and 266 MiB of flash.
    let (volumes, volume_blocks, set) = (10, 128 * BLOCKS_PER_MIB, 346 * BLOCKS_PER_MIB / GRANULE_BLOCKS);
    let mut granules: Vec<_> = (0..volumes * volume_blocks / GRANULE_BLOCKS).collect();
    granules.shuffle(&mut rng);
    let at = |block: u64, count, is_write| {
        let first = block % volume_blocks;
        Request { volume: (block / volume_blocks % volumes) as u32, is_write, blocks: first..first + count }
    };
    let read = |rank: u64| at(granules[rank as usize % granules.len()] * GRANULE_BLOCKS, 4, false);
    let zipf = Zipf::new(set as f64, 0.99).expect("it is valid");
    let mut next: Box<dyn FnMut(u64) -> Request> = match name {
        "flat" => Box::new(|_| read(rng.random_range(0..set))),
        // The working set is in stretches of 256 KiB.
        "flat-wide" => {
            Box::new(|_| at(rng.random_range(0..set / 8) * 3 * 64 + rng.random_range(0..16) * 4, 4, false))
        }
        "loop" => Box::new(|nth| read(nth % set)),
        // The hot set is replaced three times over while it is counted.
        "drift" => Box::new(|nth| read(rng.sample(zipf) as u64 + set * 40 - nth * set / 50_000)),
        // Every fourth request belongs to a sequential read of all the data, in requests of 64 KiB.
        "sweeps" | "backup" => Box::new(|nth| match nth % 4 {
            0 => at(nth * 4, 16, name == "backup"),
            _ => read(rng.sample(zipf) as u64),
        }),
        _ => return None,
    };
    Some(Load {
        volumes: volumes as u32,
        volume_blocks,
        flash_blocks: 266 * BLOCKS_PER_MIB,
        gap: Duration::from_micros(400),
        first_counted: 150_000,
        requests: (0..300_000).map(&mut next).collect(),
    })
}

/// A quarter of the main job: 750 volumes of 8 MiB, 70% reads, and a working set of 1.3 times flash. A fifth of the
/// writes go where the reads go, and the rest to a set that is never read.
/// Whatever the sizes, it moves the bytes of 75,000 requests of 4 KiB a second.
fn main_job(skew: f64, Mix { sizes, group_blocks, shift_every }: Mix, rng: &mut SmallRng) -> Load {
    const VOLUMES: u32 = 750;
    const VOLUME_BLOCKS: u64 = 8 * BLOCKS_PER_MIB;
    let (groups, read_set, write_set) =
        (VOLUME_BLOCKS / group_blocks, 568 / group_blocks, 304 / group_blocks);
    let layout = |_| {
        let mut groups: Vec<_> = (0..groups).collect();
        groups.shuffle(rng);
        groups
    };
    let layouts: Vec<_> = (0..VOLUMES).map(layout).collect();
    // No volume has more than about 4% of the requests.
    let volumes = WeightedIndex::new((1..=VOLUMES).map(|rank| f64::from(rank).powf(-1.3).min(0.062)));
    let volumes = volumes.expect("the weights are positive");
    let reads = Zipf::new(read_set as f64, skew).expect("the skew is valid");
    let writes = Zipf::new(write_set as f64, 1.0).expect("it is valid");
    let per_second = 75_000 * sizes.len() as u32 / sizes.iter().sum::<u64>() as u32;
    let gap = Duration::from_secs(1) / per_second;
    let request = |nth: u32| {
        let (volume, is_write) = (rng.sample(&volumes), rng.random_bool(0.3));
        let is_unread = is_write && rng.random_bool(0.8);
        let rank = if is_unread { groups / 2 + rng.sample(writes) as u64 } else { rng.sample(reads) as u64 };
        let shifts = (gap * nth).div_duration_f64(shift_every) as u64;
        let (group, size) = (
            layouts[volume][((rank + groups - shifts) % groups) as usize],
            *sizes.choose(rng).expect("there are sizes"),
        );
        let block = group * group_blocks + rng.random_range(0..group_blocks / size) * size;
        Request { volume: volume as u32, is_write, blocks: block..block + size }
    };
    Load {
        volumes: VOLUMES,
        volume_blocks: VOLUME_BLOCKS,
        flash_blocks: 1280 * BLOCKS_PER_MIB,
        gap,
        first_counted: 48 * per_second as usize,
        requests: (0..80 * per_second).map(request).collect(),
    }
}

/// A quarter of the main job with requests of 33 KiB and popularity by 128 KiB. Most groups are read once or twice in all.
fn wide(skew: f64, rng: &mut SmallRng) -> Load {
    const VOLUMES: u32 = 14;
    const GROUPS: u64 = 4096;
    const SIZES: [u64; 20] = [1, 1, 1, 1, 1, 1, 2, 2, 4, 4, 4, 8, 8, 8, 16, 16, 16, 16, 32, 32];
    let mut groups = Vec::from_iter(0..GROUPS);
    groups.shuffle(rng);
    let volumes = WeightedIndex::new((1..=VOLUMES).map(|rank| f64::from(rank).powf(-1.3).min(0.25)));
    let volumes = volumes.expect("the weights are positive");
    let reads = Zipf::new(0.456 * GROUPS as f64, skew).expect("the skew is valid");
    let request = |_| {
        let (volume, is_write) = (rng.sample(&volumes) as u32, rng.random_bool(0.1));
        let (group, size) =
            (groups[rng.sample(reads) as usize], *SIZES.choose(rng).expect("there are sizes"));
        let block = (group + u64::from(volume) * 97) % GROUPS * 32 + rng.random_range(0..32 / size) * size;
        Request { volume, is_write, blocks: block..block + size }
    };
    Load {
        volumes: VOLUMES,
        volume_blocks: GROUPS * 32,
        flash_blocks: 2000 * BLOCKS_PER_MIB,
        gap: Duration::from_micros(30),
        first_counted: 2_000_000,
        requests: (0..3_000_000).map(request).collect(),
    }
}
