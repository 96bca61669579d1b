//! The rate limits of a volume, and the measured traffic of its clients.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};

use crate::types::slow::SlowRequests;

/// Limits on all of a volume's clients together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    /// The limit on reads, writes, zeroings and trims.
    pub ops_per_second: Option<NonZeroU64>,
    /// The limit on bytes read and written together. A trim moves no bytes.
    pub bytes_per_second: Option<NonZeroU64>,
    /// What goes unused under the limits is saved, up to this many seconds' worth, and may be spent at any speed.
    pub burst_seconds: Added<10, NonZeroU32>,
}

impl Caps {
    pub const MAX_BURST_SECONDS: u32 = 24 * 3600;

    pub fn new(ops_per_second: Option<NonZeroU64>, bytes_per_second: Option<NonZeroU64>) -> Self {
        Self { ops_per_second, bytes_per_second, burst_seconds: Added::default() }
    }

    pub fn limit_anything(self) -> bool {
        self.ops_per_second.is_some() || self.bytes_per_second.is_some()
    }

    /// Takes each setting that these lack from the `defaults`.
    pub fn or(self, defaults: Self) -> Self {
        Self {
            ops_per_second: self.ops_per_second.or(defaults.ops_per_second),
            bytes_per_second: self.bytes_per_second.or(defaults.bytes_per_second),
            burst_seconds: if self.burst_seconds.get().is_some() {
                self.burst_seconds
            } else {
                defaults.burst_seconds
            },
        }
    }
}

/// What a gateway has counted for each volume since its last batch. It sends a batch again until a renewal that has it
/// is answered, so each request is counted once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tallies {
    /// This rises from 1 in each session.
    pub serial: u64,
    pub each: Vec<(VolumeId, Tally)>,
}

/// A guest that has been paused by a refusal sends no more writes, so the warning must outlast the shortage.
pub const REFUSAL_SHOWN_FOR: Duration = Duration::from_secs(3600);

/// Tells a leader that may be new how long ago each volume was refused a write. The answer has those that status still names.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecallRefusals {
    pub gate: Gate<10>,
    pub ages: Vec<(VolumeId, Duration)>,
}

/// Sums over clients' requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub reads: Answered,
    /// Writes include zeroings and trims.
    pub writes: Answered,
    /// The time that requests have waited for a cap.
    pub capped_micros: u64,
    /// Writes that were refused for lack of space.
    pub refused_writes: u64,
    /// Requests that got an error because data is lost.
    pub failed_requests: u64,
}

/// Requests that have succeeded. Their times leave out the wait for a cap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answered {
    pub requests: u64,
    pub bytes: u64,
    pub micros: u64,
    pub slow_requests: u64,
}

impl Tally {
    /// The figures come from other processes, so they must not overflow whatever they are.
    pub fn add(&mut self, other: &Self) {
        let add = |sum: &mut u64, more: u64| *sum = sum.saturating_add(more);
        for (sum, more) in [(&mut self.reads, other.reads), (&mut self.writes, other.writes)] {
            add(&mut sum.requests, more.requests);
            add(&mut sum.bytes, more.bytes);
            add(&mut sum.micros, more.micros);
            add(&mut sum.slow_requests, more.slow_requests);
        }
        add(&mut self.capped_micros, other.capped_micros);
        add(&mut self.refused_writes, other.refused_writes);
        add(&mut self.failed_requests, other.failed_requests);
    }
}

/// A volume's traffic over about a second, as the volume's owner saw it. Field names are those of `weir top --json`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub reads: Traffic,
    /// Writes include zeroings and trims.
    pub writes: Traffic,
    /// The share of the requests that a cap kept waiting, from 0 to 1.
    pub capped_share: f32,
    /// The rule that has kept requests waiting longest before they began, if any has.
    pub held_by: Added<11, Hold>,
}

/// Why a gateway holds a volume's requests back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Hold {
    Recoveries,
    Cap,
    Flood,
    Room,
    Checkpoints,
    Backlog,
}

impl Hold {
    pub const ALL: [Self; 6] =
        [Self::Recoveries, Self::Cap, Self::Flood, Self::Room, Self::Checkpoints, Self::Backlog];
}

/// Latency runs from a request's arrival at the owner to its answer, and includes waiting for a cap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    pub ops_per_second: f32,
    pub bytes_per_second: f32,
    pub p50_ms: f32,
    pub p99_ms: f32,
    /// The share of the requests that were slow, from 0 to 1.
    pub slow_share: f32,
    pub slow: SlowRequests,
}
