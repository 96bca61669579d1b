//! How much may be at the device at once.
//!
//! What has been issued cannot be overtaken, so the device is given only as much as it has lately been completing
//! within a short target. That comes to one request for a spindle, and to hundreds for a fast SSD.

use std::time::Duration;

use weir_host::Instant;

use super::SLICE_BYTES;

/// The device's speed is averaged over about this much of its busy time.
const AVERAGING_SECONDS: f32 = 0.02;
/// A longer time between completions says that the process was paused or that the device stalled, not how fast it is.
const LONGEST_SERVICE: Duration = Duration::from_millis(250);
const MAX_REQUESTS: u32 = 256;
/// The slice that continues a transfer is issued before the last has completed, so that a spindle keeps streaming.
const SEQUENTIAL_REQUESTS: u32 = 2;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// How long the device should take to complete all that it has been given.
    target: Duration,
    /// This much is allowed however slow the device seems. Flash needs it to work in parallel.
    min_requests: u32,
    min_bytes: u64,
    /// How much time a class must be owed before it goes ahead of more urgent ones.
    pub grace: Duration,
}

impl Limits {
    /// The grace is more than a seek or two, so that only a lasting queue of clients waits for background work.
    pub const SLOW: Self = Self {
        target: Duration::from_millis(2),
        min_requests: 1,
        min_bytes: SLICE_BYTES,
        grace: Duration::from_millis(20),
    };
    pub const FLASH: Self = Self {
        target: Duration::from_millis(1),
        min_requests: 64,
        min_bytes: 2 * SLICE_BYTES,
        grace: Duration::from_millis(1),
    };
}

pub struct Window {
    limits: Limits,
    requests: u32,
    bytes: u64,
    last_completion: Instant,
    /// What has completed, in sums that decay over the averaging time.
    completed_requests: f32,
    completed_bytes: f32,
}

impl Window {
    pub fn new(limits: Limits) -> Self {
        Self {
            limits,
            requests: 0,
            bytes: 0,
            last_completion: Instant(0),
            completed_requests: 0.0,
            completed_bytes: 0.0,
        }
    }

    pub fn admits(&self, is_sequential: bool) -> bool {
        let most_bytes = self.limits.min_bytes.max(self.within_target(self.completed_bytes) as u64);
        self.requests < self.most_requests() && self.bytes < most_bytes
            || is_sequential && self.requests < SEQUENTIAL_REQUESTS
    }

    /// Whether the device behaves like a spindle, for which each request is costly whatever its size.
    pub fn is_seek_bound(&self) -> bool {
        self.most_requests() == 1
    }

    pub fn issue(&mut self, bytes: u64) {
        self.requests += 1;
        self.bytes += bytes;
    }

    /// Returns the device's time that the request accounts for: all since it was issued or since the last
    /// completion, whichever was later. These times add up to the time for which the device was busy.
    pub fn complete(&mut self, bytes: u64, issued_at: Instant, now: Instant) -> Duration {
        self.requests -= 1;
        self.bytes -= bytes;
        let service = (now - issued_at.max(self.last_completion)).min(LONGEST_SERVICE);
        self.last_completion = now;
        let decay = AVERAGING_SECONDS / (AVERAGING_SECONDS + service.as_secs_f32());
        self.completed_requests = (self.completed_requests + 1.0) * decay;
        self.completed_bytes = (self.completed_bytes + bytes as f32) * decay;
        service
    }

    fn most_requests(&self) -> u32 {
        (self.within_target(self.completed_requests) as u32).clamp(self.limits.min_requests, MAX_REQUESTS)
    }

    fn within_target(&self, completed: f32) -> f32 {
        completed * self.limits.target.as_secs_f32() / AVERAGING_SECONDS
    }
}
