//! One real, unthrottled node, driven through its own protocol.
//!
//!     cargo bench --bench node_devices -- direct-reads    against fio, on the same disk
//!     cargo bench --bench node_devices -- shares          on a device that is slowed from outside, through FUSE
//!
//! `WEIR` names another build of the program to measure.

mod direct_reads;
mod rig;
mod shares;

use anyhow::Result;
use clap::{CommandFactory, Parser};

#[derive(Parser)]
struct Cli {
    #[command(subcommand)]
    benchmark: Option<Benchmark>,
    /// Cargo passes this
    #[arg(long, global = true, hide = true)]
    bench: bool,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    DirectReads(direct_reads::Args),
    Shares(shares::Args),
}

fn main() -> Result<()> {
    let benchmark = Cli::parse().benchmark;
    weir_linux::run(async |host| match benchmark {
        Some(Benchmark::DirectReads(args)) => args.run(&host).await,
        Some(Benchmark::Shares(args)) => args.run(&host).await,
        None => Ok(Cli::command().print_help()?),
    })?
}
