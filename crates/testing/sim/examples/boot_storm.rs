//! Prints what the nodes read and promote when many clones of one template boot from cold.
//!
//!     cargo run --release -p weir-sim --example boot_storm -- CLONES [GATEWAYS] [STRIPE|none] [WITHIN_SECONDS] [MEBIBYTES] [SEED]

use std::time::Duration;

use weir_core::Policy;
use weir_sim::BootTrial;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    let argument = |nth, default: &str| std::env::args().nth(nth).unwrap_or(default.into());
    let number = |nth, default| argument(nth, default).parse::<u32>().expect("a number");
    let trial = BootTrial {
        clones: number(1, "200") as usize,
        gateways: number(2, "4") as usize,
        policy: Policy::new(3, argument(3, "4+2").parse().ok()).expect("a stripe with two parity pieces"),
        started_within: Duration::from_secs(number(4, "0").into()),
        template_mib: number(5, "64"),
    };
    println!("{:.2?}", trial.run(number(6, "1").into()));
}
