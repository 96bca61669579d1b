//! How many reads miss flash in a part of the main job, before and after a largest node is lost.
//!
//! It takes a few minutes and about 6 GiB of memory. `--help` lists what can be changed.
//!
//!     cargo run --release -p weir-sim --example flash_at_peak

use clap::Parser;
use weir_sim::PeakTrial;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let seconds = PeakTrial::parse().run();
    println!("                 % of reads                    for each byte written");
    println!("from the loss    slow  misses decodes  degraded, MiB  merged   flash");
    for (from, to) in [(-20, 0), (0, 1), (1, 5), (5, 10), (10, 20), (20, 50), (0, 50)] {
        let [first, end] = [from, to].map(|offset| PeakTrial::LOSS_AT.saturating_add_signed(offset));
        let (within, status) = (&seconds[first..end], &seconds[end - 1].status);
        let counted = status.counters.since(seconds[first - 1].status.counters);
        let percent =
            |count: u64| 100.0 * count as f64 / within.iter().map(|it| f64::from(it.reads)).sum::<f64>();
        let for_each_byte = |bytes: u64| bytes as f64 / counted.client_written_bytes as f64;
        println!(
            "{from:3} to {to:2} s {:9.2} {:7.2} {:7.2} {:14} {:7.2} {:7.2}",
            percent(within.iter().map(|it| u64::from(it.slow_reads)).sum()),
            percent(counted.flash_misses),
            percent(counted.decoded_reads),
            status.degraded_bytes >> 20,
            for_each_byte(counted.cleaned_bytes),
            for_each_byte(counted.flash_written_bytes),
        );
    }
}
