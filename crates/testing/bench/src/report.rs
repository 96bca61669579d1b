//! What is counted during a run, and how it is reported.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use indicatif::HumanCount;
use serde::Serialize;
use weir_core::size::Size;

use crate::pattern::BLOCK_BYTES;
use crate::workload::{Kind, Request};
use crate::{Args, BenchError};

const SIGNIFICANT_DIGITS: u8 = 3;

/// One thread's counts, or their sum.
#[derive(Default)]
pub struct Tally {
    reads: Timings,
    writes: Timings,
    /// The time until the last measured request was answered, so a backlog lowers the rate.
    pub elapsed: Duration,
    pub wrong_blocks: Faults,
    pub failed_requests: Faults,
    pub unsent_requests: u64,
    pub reconnections: u64,
}

struct Timings {
    nanos: Histogram<u64>,
    bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Faults {
    pub count: u64,
    pub first: Option<String>,
}

impl Faults {
    pub(crate) fn add(&mut self, description: String) {
        self.count += 1;
        self.first.get_or_insert(description);
    }

    fn plus(self, other: Self) -> Self {
        Self { count: self.count + other.count, first: self.first.or(other.first) }
    }
}

impl Default for Timings {
    fn default() -> Self {
        Self { nanos: Histogram::new(SIGNIFICANT_DIGITS).expect("up to five digits"), bytes: 0 }
    }
}

impl Timings {
    fn plus(self, other: Self) -> Self {
        Self { nanos: self.nanos + &other.nanos, bytes: self.bytes + other.bytes }
    }

    fn summary(&self, elapsed: Duration) -> Summary {
        let milliseconds_at = |quantile| self.nanos.value_at_quantile(quantile) as f64 / 1e6;
        Summary {
            requests: self.nanos.len(),
            requests_per_second: self.nanos.len() as f64 / elapsed.as_secs_f64(),
            bytes_per_second: self.bytes as f64 / elapsed.as_secs_f64(),
            p50_ms: milliseconds_at(0.5),
            p90_ms: milliseconds_at(0.9),
            p99_ms: milliseconds_at(0.99),
            p999_ms: milliseconds_at(0.999),
            max_ms: milliseconds_at(1.0),
        }
    }
}

impl Tally {
    pub fn record(&mut self, request: &Request, latency: Duration) {
        let timings = if request.kind == Kind::Read { &mut self.reads } else { &mut self.writes };
        timings.nanos.record(latency.as_nanos() as u64).expect("the histogram grows as needed");
        timings.bytes += (request.blocks.len() * BLOCK_BYTES) as u64;
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            reads: self.reads.plus(other.reads),
            writes: self.writes.plus(other.writes),
            elapsed: self.elapsed.max(other.elapsed),
            wrong_blocks: self.wrong_blocks.plus(other.wrong_blocks),
            failed_requests: self.failed_requests.plus(other.failed_requests),
            unsent_requests: self.unsent_requests + other.unsent_requests,
            reconnections: self.reconnections + other.reconnections,
        }
    }

    pub fn into_report(self, args: &Args) -> Report {
        Report {
            seconds: self.elapsed.as_secs_f64(),
            offered_per_second: args.rate.map(Into::into),
            connections: args.volumes.len() * usize::from(args.connections.get()),
            depth: args.depth(),
            reads: self.reads.summary(self.elapsed),
            writes: self.writes.summary(self.elapsed),
            wrong_blocks: self.wrong_blocks,
            failed_requests: self.failed_requests,
            unsent_requests: self.unsent_requests,
            reconnections: self.reconnections,
        }
    }
}

/// Field names are those of `--json`.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub seconds: f64,
    /// This is none in a closed loop.
    pub offered_per_second: Option<u32>,
    pub connections: usize,
    pub depth: usize,
    pub reads: Summary,
    pub writes: Summary,
    pub wrong_blocks: Faults,
    pub failed_requests: Faults,
    /// Requests that were due, but still queued behind others well after the end.
    pub unsent_requests: u64,
    pub reconnections: u64,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Summary {
    pub requests: u64,
    pub requests_per_second: f64,
    pub bytes_per_second: f64,
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Report {
    pub fn verdict(self) -> Result<(), BenchError> {
        match (self.wrong_blocks, self.failed_requests) {
            (Faults { count, first: Some(first) }, _) => Err(BenchError::WrongReads { count, first }),
            (_, Faults { count, first: Some(first) }) => Err(BenchError::FailedRequests { count, first }),
            _ => Ok(()),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seconds, connections, depth, .. } = self;
        match self.offered_per_second {
            Some(rate) => write!(f, "Open loop at {} op/s", HumanCount(rate.into()))?,
            None => write!(f, "Closed loop at depth {depth}")?,
        }
        writeln!(
            f,
            " on {connections} connection{}, for {seconds:.1} s\n",
            if *connections == 1 { "" } else { "s" }
        )?;
        write!(f, "{:6}{:>11}{:>14}", "", "op/s", "throughput")?;
        ["p50", "p90", "p99", "p99.9", "max"].iter().try_for_each(|title| write!(f, "{title:>10}"))?;
        writeln!(f)?;
        for (name, row) in [("reads", self.reads), ("writes", self.writes)] {
            if row.requests > 0 {
                let rate = HumanCount(row.requests_per_second.round() as u64).to_string();
                write!(f, "{name:6}{rate:>11}{:>12}/s", Size(row.bytes_per_second as u64))?;
                for ms in [row.p50_ms, row.p90_ms, row.p99_ms, row.p999_ms, row.max_ms] {
                    write!(f, "{ms:>7.*} ms", if ms < 100.0 { 2 } else { 0 })?;
                }
                writeln!(f)?;
            }
        }
        writeln!(f)?;
        for (count, what) in [
            (self.reconnections, "Broken connections that were made again"),
            (self.unsent_requests, "The load was not kept up with. Requests never sent"),
            (self.failed_requests.count, "Requests that failed"),
        ] {
            if count > 0 {
                writeln!(f, "{what}: {}", HumanCount(count))?;
            }
        }
        match self.wrong_blocks.count {
            0 => writeln!(f, "Every read was checked, and was right."),
            count => writeln!(f, "BLOCKS READ BACK WRONG: {}", HumanCount(count)),
        }
    }
}
