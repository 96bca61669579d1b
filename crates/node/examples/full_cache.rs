//! Fills the cache's index of a 48 TB node with runs of one length, churns it, and says what that took.
//!
//! `cargo run --release -p weir-node --example full_cache -- RUN_SLOTS`

use std::time::Duration;

use anyhow::Context;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use weir_core::slot::bytes_of;
use weir_core::{Heat, PieceId};
use weir_host::Host;
use weir_node::cache::{Cache, Motive};

/// The one that a node runs with.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// What 2.4 TB of flash has room for.
const BERTHS: u32 = 582_000_000;
const PIECES: u64 = 169_000;
const PIECE_SLOTS: u32 = 1 << 16;
const CHURNED_RUNS: u32 = 3_000_000;

fn main() -> anyhow::Result<()> {
    let run_slots = std::env::args().nth(1).context("give the length of a run in slots")?.parse()?;
    weir_linux::run(async |host| measure(&host, run_slots))?
}

fn measure(host: &Host, run_slots: u32) -> anyhow::Result<()> {
    let (mut cache, mut rng) = (Cache::new(BERTHS, host.rng()), SmallRng::seed_from_u64(1));
    let mut anywhere =
        || (PieceId(rng.random_range(0..PIECES)), rng.random_range(0..PIECE_SLOTS / run_slots) * run_slots);
    let (fills, now) = (BERTHS / run_slots.max(8) / 100 * 103, host.now());
    for (phase, count, heat) in [("filled", fills, Heat(1)), ("churned", CHURNED_RUNS, Heat(2))] {
        let started = host.now();
        for _ in 0..count {
            let (piece, first) = anywhere();
            let slots = first..first + run_slots;
            for run in cache.admit(piece, &[slots], heat, Motive::Carried, now) {
                cache.filled(run, true);
            }
        }
        report(phase, &cache, (host.now() - started) / count)?;
    }
    let started = host.now();
    for _ in 0..CHURNED_RUNS {
        let (piece, first) = anywhere();
        std::hint::black_box(cache.find(piece, first, Some(Heat(3)), now));
    }
    report("searched", &cache, (host.now() - started) / CHURNED_RUNS)
}

fn report(phase: &str, cache: &Cache, each: Duration) -> anyhow::Result<()> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak memory")?;
    let cached_gb = bytes_of(cache.cached_slots()) / 1_000_000_000;
    println!("{phase}: {cached_gb} GB on flash, {each:.1?} each, peak memory {}", peak.trim());
    Ok(())
}
