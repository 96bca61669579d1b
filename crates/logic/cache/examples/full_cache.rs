//! The cache of a 48 TB node, with 2.4 TB of flash, under a working set of 1.3 times that.
//!
//! `cargo run --release -p weir-cache --example full_cache -- --skew 0.99`
//!
//! A real node takes weeks to settle, so this takes two short cuts. The cache starts with what an LRU cache would
//! hold. And the hottest tenth of it, which always hits, is read no more often than the rank just after it, with the
//! difference added to the hits. LRU's misses are from Che's approximation, which is all but exact at this size.

use std::ops::Range;

use anyhow::Context;
use clap::Parser;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_cache::volume::{GRANULE_BLOCKS, Locality, ReadCounts, promotion_for};
use weir_cache::{Cache, Reserved, SAVED_PAGE_BYTES, SavedPosition, Wanted};
use weir_core::slot::{SLOT_BYTES, bytes_of};
use weir_core::{Heat, PieceId, Promotion, VolumeId};
use weir_host::Instant;

/// The allocator that a node runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODE_TB: u64 = 48;
const CACHE_BYTES: u64 = 2_370_000_000_000;
/// Pieces of 256 MiB, which fill the node.
const PIECE_GRANULES: u64 = 8192;
const PIECES: u64 = 169_000;
/// A gateway's default. The node's share of the cluster's reads is about that of one gateway.
const READ_COUNT_BYTES: u64 = 16 << 20;

#[derive(Parser)]
struct Args {
    /// The exponent of Zipf's law.
    #[arg(long, default_value_t = 0.99)]
    skew: f64,
    /// Divides all sizes, so that a run can cover far more turnovers.
    #[arg(long, default_value_t = 1)]
    divide: u64,
    /// Each round makes as many reads as the cache holds granules.
    #[arg(long, default_value_t = 3)]
    rounds: u32,
}

/// Zipf's law over `0..granules`, with the rate of each rank below `head` lowered to that of `head`.
struct Ranks {
    skew: f64,
    head: f64,
    granules: f64,
}

impl Ranks {
    fn rate(&self, rank: f64) -> f64 {
        rank.max(self.head).powf(-self.skew)
    }

    /// The sum of the true rates of these ranks.
    fn mass(&self, ranks: Range<f64>) -> f64 {
        let power = 1.0 - self.skew;
        (ranks.end.powf(power) - ranks.start.powf(power)) / power
    }

    fn lowered_mass(&self) -> f64 {
        self.head * self.rate(0.0) + self.mass(self.head..self.granules)
    }

    fn draw(&self, rng: &mut impl Rng) -> u64 {
        let (power, mass) = (1.0 - self.skew, rng.random_range(0.0..self.lowered_mass()));
        let in_tail = mass - self.head * self.rate(0.0);
        if in_tail < 0.0 {
            return (mass / self.rate(0.0)) as u64;
        }
        (self.head.powf(power) + in_tail * power).powf(1.0 / power) as u64
    }

    fn sum(&self, of_rate: impl Fn(f64) -> f64) -> f64 {
        const STEPS: u32 = 100_000;
        let step = self.granules / f64::from(STEPS);
        (0..STEPS).map(|nth| step * of_rate(self.rate((f64::from(nth) + 0.5) * step))).sum()
    }

    /// How long a granule stays in an LRU cache without being read.
    fn lru_lifetime(&self, cached: f64) -> f64 {
        let is_too_long = |time: f64| self.sum(|rate| 1.0 - (-rate * time).exp()) > cached;
        let halve = |(low, high): (f64, f64), _| match (low * high).sqrt() {
            middle if is_too_long(middle) => (low, middle),
            middle => (middle, high),
        };
        (0..60).fold((1.0, 1e20), halve).0
    }
}

fn main() -> anyhow::Result<()> {
    let Args { skew, divide, rounds } = Args::parse();
    anyhow::ensure!(skew > 0.0 && skew != 1.0 && divide > 0, "the skew must be positive and not exactly 1");
    let slots = (CACHE_BYTES / divide / SLOT_BYTES as u64) as u32;
    let cached = f64::from(slots) / GRANULE_BLOCKS as f64;
    let ranks = Ranks { skew, head: cached / 10.0, granules: cached * 1.3 };
    let (mut cache, mut rng) = (Cache::new(slots, SmallRng::seed_from_u64(1)), SmallRng::seed_from_u64(2));
    // Multiplying by a large prime scatters the ranks over the node.
    let granule_of = |rank: u64| rank * 2_654_435_761 % (PIECES / divide * PIECE_GRANULES);
    let place_of =
        |granule| (PieceId(granule / PIECE_GRANULES), (granule % PIECE_GRANULES * GRANULE_BLOCKS) as u32);

    let lifetime = ranks.lru_lifetime(cached);
    for rank in 0..ranks.granules as u64 {
        if rng.random_bool(1.0 - (-ranks.rate(rank as f64) * lifetime).exp()) {
            let (piece, first) = place_of(granule_of(rank));
            let reserved = cache.offer(piece, first, &[Heat::of_reads(1); GRANULE_BLOCKS as usize]);
            fill(&mut cache, reserved);
        }
    }
    let all_reads = ranks.mass(0.5..ranks.granules);
    let lru_misses = ranks.sum(|rate| rate * (-rate * lifetime).exp()) / all_reads;
    println!(
        "{} GB on flash. LRU would miss {:.5}%",
        bytes_of(cache.cached_slots()) / 1_000_000_000,
        100.0 * lru_misses
    );

    let (mut counts, mut locality) = (ReadCounts::new(READ_COUNT_BYTES / divide), Locality::default());
    for round in 0..rounds {
        let (mut misses, mut promotions, started) = (0.0, 0.0, processor_seconds()?);
        for _ in 0..cached as u64 {
            let granule = granule_of(ranks.draw(&mut rng));
            let ((piece, first), nth) = (place_of(granule), rng.random_range(0..GRANULE_BLOCKS));
            let (block, at) = (granule * GRANULE_BLOCKS + nth, first + nth as u32);
            locality.count_read(&mut counts, VolumeId::default(), &(block..block + 1), Instant(0));
            let alone = Promotion::alone(counts.heat_of(VolumeId::default(), block));
            if cache.read(piece, at..at + 1, &alone).is_empty() {
                let slot_of = |other: u64| at.checked_add_signed((other as i64 - block as i64) as i32);
                let promotion = promotion_for(alone, block..block + 1, at, &locality, slot_of);
                let reserved =
                    cache.promote(piece, &Wanted::new(&(at..at + 1), &promotion, &(0..u32::MAX)), alone.heat);
                misses += 1.0;
                promotions += f64::from(!reserved.is_empty());
                fill(&mut cache, reserved);
            }
        }
        counts.age(1.0);
        let (missed, each) =
            (misses / cached * ranks.lowered_mass() / all_reads, (processor_seconds()? - started) / cached);
        println!(
            "round {round}: {:.5}% miss, {:.2} times LRU's, {:.1}% of them promoted, {:.2} µs a read",
            100.0 * missed,
            missed / lru_misses,
            100.0 * promotions / misses,
            each * 1e6
        );
    }
    drop(counts);
    let peak_mib = peak_mib()? - ((READ_COUNT_BYTES / divide) >> 20) as f64;
    println!(
        "peak memory {peak_mib:.0} MiB, {:.1} MiB for each TB of the node",
        peak_mib * divide as f64 / NODE_TB as f64
    );
    restart(cache, slots)
}

fn fill(cache: &mut Cache, reserved: Reserved) {
    reserved.into_iter().for_each(|run| cache.filled(run, true));
}

/// Saves the index, and restores it into a new cache.
fn restart(cache: Cache, slots: u32) -> anyhow::Result<()> {
    let mut pages = vec![[1; SAVED_PAGE_BYTES]; Cache::saved_pages(slots) as usize];
    let (cached_slots, started) = (cache.cached_slots(), processor_seconds()?);
    pages.iter_mut().try_fold(SavedPosition::default(), |position, page| cache.save_page(position, 0, page));
    let saving = processor_seconds()? - started;
    drop(cache);

    let (started, mut cache) = (processor_seconds()?, Cache::new(slots, SmallRng::seed_from_u64(1)));
    cache.begin_restoring();
    pages.iter().try_fold(SavedPosition::default(), |position, page| {
        cache.restore_page(position, 0, page, |_| u32::MAX)
    });
    cache.end_restoring();
    let (restoring, share) =
        (processor_seconds()? - started, f64::from(cache.cached_slots()) / f64::from(cached_slots));
    println!(
        "saving took {saving:.1} s of processor and restoring {restoring:.1} s, which kept {:.1}%",
        100.0 * share
    );
    Ok(())
}

fn processor_seconds() -> anyhow::Result<f64> {
    let times = std::fs::read_to_string("/proc/self/schedstat")?;
    Ok(times.split(' ').next().context("no processor time")?.parse::<f64>()? / 1e9)
}

fn peak_mib() -> anyhow::Result<f64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak memory")?;
    Ok(peak.trim().trim_end_matches(" kB").parse::<f64>()? / 1024.0)
}
