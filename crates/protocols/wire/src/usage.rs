//! The rate limits of a volume, and the measured traffic of its clients.

use std::num::NonZeroU64;

use serde::{Deserialize, Serialize};

use crate::slow::SlowRequests;

/// Limits on all of a volume's clients together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    /// The limit on reads, writes, zeroings and trims.
    pub ops_per_second: Option<NonZeroU64>,
    /// The limit on bytes read and written together. A trim moves no bytes.
    pub bytes_per_second: Option<NonZeroU64>,
}

/// A volume's traffic over about a second, as the volume's owner saw it. Field names are those of `weir top --json`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Usage {
    pub reads: Traffic,
    /// Writes include zeroings and trims.
    pub writes: Traffic,
    /// The share of the requests that a cap kept waiting, from 0 to 1.
    pub capped_share: f32,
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
