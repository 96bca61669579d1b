//! Runs the real cache code on traces and on synthetic loads, beside textbook policies, in seconds.
//!
//! ```text
//! cargo run --release -p weir-cache --example model -- main-job flat loop path/to/trace.xz path/to/trace.xz+1
//! ```
//!
//! For each load it prints the share of reads that miss flash, the share that would take over 10 ms on idle
//! spindles, and the bytes promoted to flash for each byte read.

mod cluster;
mod loads;
mod textbook;
mod trace;

use std::ops::Range;
use std::time::Duration;

use clap::Parser;

/// The cache's share of flash. The rest is the journal.
const CACHE_SHARE: f64 = 0.83;

#[derive(Parser)]
struct Args {
    /// `main-job`, `mixed` or `wide`, each also with `@SKEW`, `flat`, `flat-wide`, `loop`, `sweeps`, `drift`, `backup`, or the path of a trace. A trace has
    /// lines of `R` or `W`, a sector and a count, and may be compressed with xz. `PATH+N` shifts it by N sectors.
    loads: Vec<String>,
    /// Also run LRU, ARC, S3-FIFO and W-TinyLFU, as one cache of 32 KiB lines in the same room.
    #[arg(long)]
    textbook: bool,
    /// Multiplies the size of flash.
    #[arg(long, default_value_t = 1.0)]
    flash: f64,
}

pub struct Load {
    pub volumes: u32,
    pub volume_blocks: u64,
    pub flash_blocks: u64,
    /// The time from one request to the next.
    pub gap: Duration,
    /// The requests before this one are not counted.
    pub first_counted: usize,
    pub requests: Vec<Request>,
}

pub struct Request {
    pub volume: u32,
    pub is_write: bool,
    pub blocks: Range<u64>,
}

#[derive(Default)]
pub struct Score {
    reads: u64,
    read_blocks: u64,
    misses: u64,
    slow_reads: f64,
    promoted_blocks: u64,
}

impl Score {
    /// Counts a read that waited for these accesses to spindles, each of so many blocks.
    pub fn count_read(&mut self, blocks: u64, accesses: &[u32]) {
        // Positioning takes 2 to 14 ms, and a spindle reads 180 MB/s.
        let is_quick = |&blocks: &u32| ((8.0 - f64::from(blocks) * 4096.0 / 180e3) / 12.0).max(0.0);
        self.reads += 1;
        self.read_blocks += blocks;
        self.misses += u64::from(!accesses.is_empty());
        self.slow_reads += 1.0 - accesses.iter().map(is_quick).product::<f64>();
    }

    fn line(&self, load: &str, policy: &str) -> String {
        let percent = |count: f64| 100.0 * count / self.reads as f64;
        let (misses, slow) = (percent(self.misses as f64), percent(self.slow_reads));
        let promoted = self.promoted_blocks as f64 / self.read_blocks as f64;
        format!("{load:20} {policy:24} {misses:7.3}% miss {slow:6.2}% slow {promoted:7.3} promoted\n")
    }
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    std::thread::scope(|scope| {
        let runs: Vec<_> = args.loads.iter().map(|name| scope.spawn(|| run(name, &args))).collect();
        runs.into_iter()
            .try_for_each(|run| run.join().expect("no load panics").map(|report| print!("{report}")))
    })
}

fn run(name: &str, args: &Args) -> anyhow::Result<String> {
    let load = loads::named(name).map_or_else(|| trace::load(name), Ok)?;
    let name = name.rsplit('/').next().unwrap_or(name);
    let cache_blocks = (load.flash_blocks as f64 * args.flash * CACHE_SHARE) as u64;
    let mut report = cluster::run(&load, cache_blocks).line(name, "Weir");
    if args.textbook {
        report.extend(
            textbook::run_all(&load, cache_blocks).iter().map(|(policy, score)| score.line(name, policy)),
        );
    }
    Ok(report)
}
