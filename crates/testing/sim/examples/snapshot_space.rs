//! The space that a rotation of snapshots takes: a tenth of the volume is written before each, and the last 7 are kept.
//!
//!     cargo run --release -p weir-sim --example snapshot_space -- SKEW [STRIPE|none] [MEBIBYTES] [EXTENT_SLOTS] [ROUNDS]

use std::time::Duration;

use weir_core::Policy;
use weir_sim::RetentionTrial;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |nth, default: &str| std::env::args().nth(nth).unwrap_or(default.into());
    let number = |nth, default| argument(nth, default).parse::<u32>().expect("a number");
    let trial = RetentionTrial {
        skew: argument(1, "1").parse().expect("an exponent"),
        policy: Policy::new(3, argument(2, "4+2").parse().ok()).expect("a stripe with two parity pieces"),
        blocks: number(3, "128") * 256,
        max_extent_slots: number(4, "1024"),
        rounds: number(5, "100"),
        kept_snapshots: 7,
        pause: Duration::from_secs(20),
    };
    println!("{:.2?}", trial.run(1));
}
