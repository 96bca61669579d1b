//! Load over NBD or NVMe/TCP, with every read checked against the writes that were acknowledged.
//!
//! The load is divided into **lanes**. A lane is one connection and a range of one volume that no other lane
//! touches, so it keeps the history of its blocks alone, and threads share nothing but counters.

mod args;
mod client;
mod history;
mod lane;
mod pattern;
mod progress;
mod report;
mod route;
mod target;
mod worker;
mod workload;

use std::sync::atomic::AtomicBool;
use std::{io, thread};

pub use args::Args;
pub use report::{Faults, Report, Summary};
use weir_core::size::Size;
use weir_nbd::ClientError;

use crate::progress::Progress;
use crate::report::Tally;

#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    #[error(
        "'{0}' is not a volume's name, nbd://HOST[:PORT]/NAME, nbd+unix:///NAME?socket=PATH or nvme://HOST[:PORT]/NQN[?key-file=PATH]"
    )]
    BadTarget(String),
    #[error("cannot take a key from {file}: {why}")]
    BadKey { file: String, why: String },
    #[error("{0} is listed twice: for more connections to one volume, use --connections")]
    Repeated(String),
    #[error("no gateway is known for {0}: give its NBD URI, or --via")]
    NoGateway(String),
    #[error("{volume}: {error}")]
    Volume { volume: String, error: ClientError },
    #[error("{0} holds data, which the benchmark would destroy: use an empty volume, or pass --overwrite")]
    HoldsData(String),
    #[error("{volume} leaves each connection {room}, too little for a request of {request}")]
    TooSmall { volume: String, room: Size, request: Size },
    #[error("{count} blocks were read back wrong; the first: {first}")]
    WrongReads { count: u64, first: String },
    #[error("{count} requests failed; the first: {first}")]
    FailedRequests { count: u64, first: String },
    #[error("{0} needs TLS: give --credentials")]
    NoCredentials(String),
    #[error(transparent)]
    Credentials(#[from] weir_tls::CredentialsError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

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
