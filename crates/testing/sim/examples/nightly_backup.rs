//! The speed of a full backup, after days of random overwrites with a snapshot every night. `--help` lists what can be changed.
//!
//!     cargo run --release -p weir-sim --example nightly_backup

use clap::Parser;
use weir_sim::NightlyTrial;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() {
    println!("{:.2?}", NightlyTrial::parse().run());
}
