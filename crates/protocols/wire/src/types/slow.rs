//! Breaks down the time of slow requests by what they were waiting for.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A request that takes at least this long is slow.
pub const SLOW: Duration = Duration::from_millis(10);

/// What a request was waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The gateway held the request: for a cap, a recovery, the lease, an overlapping write, or its turn in the log.
    Queue,
    /// A page of the block map was being read.
    Map,
    /// The request was on its way to or from a node, or a process was waiting for a processor. This is the time that
    /// the other stages leave unexplained.
    Network,
    /// A node was reading flash, or committing its journal. Time in the node's queue counts too.
    Flash,
    /// A node was reading a spindle. Time in the spindle's queue counts too.
    Spindle,
    /// Its first choice of piece was late or failed, and it was tried again or read from another copy.
    Retry,
    /// Its data was being read from the other pieces of a stripe, and decoded.
    Decode,
}

impl Stage {
    pub const ALL: [Stage; 7] =
        [Self::Queue, Self::Map, Self::Network, Self::Flash, Self::Spindle, Self::Retry, Self::Decode];

    pub fn name(self) -> &'static str {
        ["queue", "map", "network", "flash", "spindle", "retry", "decode"][self as usize]
    }
}

/// Some slow requests, and the sum of their times in each stage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SlowRequests {
    pub count: u64,
    pub micros: StageMicros,
}

/// The fields are named for `--json`, and are in the order of [`Stage`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageMicros {
    queue: u64,
    map: u64,
    network: u64,
    flash: u64,
    spindle: u64,
    retry: u64,
    decode: u64,
}

impl From<[u64; 7]> for StageMicros {
    fn from([queue, map, network, flash, spindle, retry, decode]: [u64; 7]) -> Self {
        Self { queue, map, network, flash, spindle, retry, decode }
    }
}

impl StageMicros {
    pub fn of(&self, stage: Stage) -> u64 {
        [self.queue, self.map, self.network, self.flash, self.spindle, self.retry, self.decode]
            [stage as usize]
    }
}

impl SlowRequests {
    pub fn plus(&self, other: &Self) -> Self {
        self.combine(other, u64::saturating_add)
    }

    pub fn since(&self, earlier: &Self) -> Self {
        self.combine(earlier, u64::saturating_sub)
    }

    pub fn less(&self, stage: Stage, time: Duration) -> Self {
        let micros = Stage::ALL.map(|it| if it == stage { time.as_micros() as u64 } else { 0 }).into();
        self.since(&Self { count: 0, micros })
    }

    /// Returns each stage that took any time with its share of the whole, the largest first.
    pub fn shares(&self) -> Vec<(Stage, f64)> {
        let total: f64 = Stage::ALL.iter().map(|&stage| self.micros.of(stage) as f64).sum();
        let used = Stage::ALL.into_iter().filter(|&stage| self.micros.of(stage) > 0);
        let mut shares: Vec<_> = used.map(|stage| (stage, self.micros.of(stage) as f64 / total)).collect();
        shares.sort_by(|a, b| b.1.total_cmp(&a.1));
        shares
    }

    /// The figures come from other processes, so they must not overflow whatever they are.
    fn combine(&self, other: &Self, with: fn(u64, u64) -> u64) -> Self {
        let micros = Stage::ALL.map(|stage| with(self.micros.of(stage), other.micros.of(stage))).into();
        Self { count: with(self.count, other.count), micros }
    }
}
