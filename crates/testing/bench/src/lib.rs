//! Load over NBD or NVMe/TCP, with every read checked against the writes that were acknowledged.
//!
//! It may touch gateways, as any client does, and nothing behind them.
//!
//! The load is divided into **lanes**. A lane is one connection and a range of one volume that no other lane
//! touches, so it keeps the history of its blocks alone, and threads share nothing but counters.

mod args;
mod client;
mod error;
mod history;
mod lane;
mod pattern;
mod progress;
mod report;
mod route;
mod size_mix;
mod target;
mod worker;
mod workload;

use std::sync::atomic::AtomicBool;
use std::thread;

pub use args::Args;
pub use error::BenchError;
pub use report::{Faults, Report, Summary};

use crate::progress::Progress;
use crate::report::Tally;

/// Blocks until the run is over, and shows its progress if stderr is a terminal. Failed requests and wrong reads
/// do not end it: see [`Report::verdict`].
///
/// Volumes that are given by name are spread over the NBD addresses in `gateways`.
pub fn run(args: &Args, gateways: &[String]) -> Result<Report, BenchError> {
    run_until(args, gateways, &AtomicBool::new(false))
}

/// Setting `enough` ends the load before its time. The phases around it are still done in full.
pub fn run_until(args: &Args, gateways: &[String], enough: &AtomicBool) -> Result<Report, BenchError> {
    let plans = lane::plan(args, &target::resolve(args, gateways)?);
    let threads = args.threads().min(plans.len());
    let progress = &Progress::new(threads);
    let tally = thread::scope(|scope| {
        let start = |thread| {
            let plans: Vec<_> = plans.iter().skip(thread).step_by(threads).cloned().collect();
            scope.spawn(move || worker::run(args, plans, progress, enough))
        };
        let workers: Vec<_> = (0..threads).map(start).collect();
        progress.show(args, || workers.iter().all(|worker| worker.is_finished()));
        workers.into_iter().try_fold(Tally::default(), |sum, worker| {
            worker.join().expect("a worker does not panic").map(|tally| sum.plus(tally))
        })
    })?;
    Ok(tally.into_report(args))
}
