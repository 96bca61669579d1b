//! The main job in a cell's third year: 80% full and overwritten, with requests of mixed sizes, a backup and a lost node.
//!
//! It prints what happened in each ten seconds, and fails unless the load's last two fifths kept to the limits of the main
//! job. It takes over six minutes, and over 32 GiB of memory. `--help` lists the sizes, skews and fills that can be changed.
//!
//!     cargo run --release -p weir-sim --example aged_cell

use std::process::ExitCode;
use std::time::Duration;

use clap::Parser;
use weir_sim::{AgedSecond, AgedTrial};
use weir_wire::types::Counters;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SECONDS_IN_A_LINE: usize = 10;
const MOST_READ_P99_MS: f64 = 10.0;
const MOST_WRITE_P99_MS: f64 = 20.0;
const LONGEST_WAIT_MS: f64 = 1000.0;

/// Returns the p99 and the longest of some latencies, in milliseconds.
fn tail_of(seconds: &[AgedSecond], latencies: fn(&AgedSecond) -> &Vec<Duration>) -> [f64; 2] {
    let mut all = Vec::from_iter(seconds.iter().flat_map(latencies));
    all.sort_unstable();
    [all.get(all.len() * 99 / 100), all.last()].map(|it| it.map_or(0.0, |it| it.as_secs_f64() * 1e3))
}

fn print_line(first: usize, before: &AgedSecond, seconds: &[AgedSecond]) {
    let (status, count) = (&seconds[seconds.len() - 1].status, seconds.len() as u64);
    let (counted, rate) =
        (status.counters.since(before.status.counters), |bytes: u64| bytes / count / 1_000_000);
    let busy = seconds.iter().flat_map(|it| &it.status.nodes).map(|node| node.load.spindle_busy_share);
    println!(
        "{first:6} {:8.1} {:9.1} {:8} {:7} {:7} {:6} {:6} {:8} {:7} {:6} {:8} {:4.0}%",
        tail_of(seconds, |it| &it.reads)[0],
        tail_of(seconds, |it| &it.writes)[0],
        counted.client_writes / count,
        rate(counted.client_written_bytes),
        rate(counted.flushed_bytes),
        rate(counted.cleaned_bytes),
        rate(seconds.iter().map(|it| it.backed_up_bytes).sum()),
        rate(counted.slow_written_bytes),
        status.space.values().next_back().map_or(0, |space| space.garbage_bytes >> 20),
        status.nodes.iter().map(|node| node.capacity_bytes - node.used_bytes).sum::<u64>() >> 20,
        status.degraded_bytes >> 20,
        100.0 * busy.clone().sum::<f32>() / busy.count() as f32,
    );
}

/// Prints what became of the reads in the seconds around the loss.
fn print_loss(seconds: &[AgedSecond], loss_at: usize) {
    println!("from the loss    slow reads, %  misses/s  decodes/s  promoted MB/s");
    for (from, to) in [(-20, 0), (0, 1), (1, 5), (5, 20), (0, 20)] {
        let [first, end] = [from, to].map(|offset| loss_at.saturating_add_signed(offset));
        let Some([before, within @ ..]) = seconds.get(first.wrapping_sub(1)..end) else { continue };
        let counted = seconds[end - 1].status.counters.since(before.status.counters);
        let reads = within.iter().flat_map(|second| &second.reads);
        let slow = reads.clone().filter(|took| took.as_secs_f64() * 1e3 > MOST_READ_P99_MS).count();
        let each = |count: u64| count / within.len() as u64;
        println!(
            "{from:3} to {to:2} s {:18.2} {:9} {:10} {:14.1}",
            100.0 * slow as f64 / reads.count() as f64,
            each(counted.flash_misses),
            each(counted.decoded_reads),
            each(counted.promoted_bytes) as f64 / 1e6,
        );
    }
}

fn main() -> ExitCode {
    let trial = AgedTrial::parse();
    let (fill, seconds) = trial.run();
    let Counters { client_written_bytes, flushed_bytes, cleaned_bytes, slow_written_bytes, .. } =
        fill.status.counters;
    let [written, flushed, merged, on_spindles] =
        [client_written_bytes, flushed_bytes, cleaned_bytes, slow_written_bytes].map(|bytes| bytes >> 20);
    println!(
        "The fill of {written} MiB took {:.1?}, and a write waited for {:.1?}.",
        fill.took, fill.longest_wait
    );
    println!("It flushed {flushed} MiB, merged {merged} and gave the spindles {on_spindles}.");
    println!("       p99, ms                     MB/s                            MiB");
    println!(
        "second     read     write writes/s written flushed merged backup spindles garbage unused degraded  busy"
    );
    for (nth, line) in seconds[1..].chunks(SECONDS_IN_A_LINE).enumerate() {
        print_line(nth * SECONDS_IN_A_LINE + 1, &seconds[nth * SECONDS_IN_A_LINE], line);
    }
    print_loss(&seconds, trial.loss_at as usize);
    let measured = &seconds[seconds.len() * 3 / 5..];
    let ([read, longest_read], [write, longest_write]) =
        (tail_of(measured, |it| &it.reads), tail_of(measured, |it| &it.writes));
    let longest = longest_read.max(longest_write);
    let has_passed = read < MOST_READ_P99_MS && write < MOST_WRITE_P99_MS && longest < LONGEST_WAIT_MS;
    let verdict = if has_passed { "passed" } else { "FAILED" };
    println!("{verdict}: read p99 {read:.1} ms, write p99 {write:.1} ms, longest wait {longest:.0} ms");
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
