//! Decides how much may be in flight at the device.
//!
//! What has been issued cannot be overtaken, so the device is given only as much as it has lately been completing
//! within a short target. That comes to one request for a spindle, and to hundreds for a fast SSD. A device that is slow
//! to answer but works in parallel is given more, as [`Depth`] finds.

use std::time::Duration;

use weir_host::Instant;

use super::SLICE_BYTES;
use super::depth::{Depth, MAX_DEPTH};

/// The device's speed is averaged over about this much of its busy time.
const AVERAGING_SECONDS: f32 = 0.02;
/// A longer time between completions says that the process was paused or that the device stalled, not how fast it is.
const LONGEST_SERVICE: Duration = Duration::from_millis(250);
/// The slice that continues a transfer is issued before the last has completed, so that a spindle keeps streaming.
const SEQUENTIAL_REQUESTS: u32 = 2;
/// Reads up to this size show how quickly the device answers, and may overtake what it has been given.
const SHORT_READ_BYTES: u64 = 64 << 10;
/// Short reads that average less than this count as quick. No spindle answers random reads this soon, nor
/// does any device that makes them wait for long transfers.
const QUICK_READ_SECONDS: f32 = 0.001;
/// A device is taken to be a spindle until about 40 reads have shown otherwise.
const FIRST_READ_SECONDS: f32 = 0.01;
const AVERAGED_READS: f32 = 16.0;
/// The estimate of a seek follows slower reads only over about this long, so that a passing queue is not taken for seeks.
const SEEK_ESTIMATE_RISES_OVER: Duration = Duration::from_secs(30);
/// A device whose reads are quick is given this many requests, however slow its writes make it seem.
const REQUESTS_BESIDE_SLOW_WRITES: u32 = 16;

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
    depth: Depth,
    /// The mean time from issue to completion of clients' short random reads.
    read_seconds: f32,
    /// The lowest that `read_seconds` has lately been, which is what a seek costs when nothing queues.
    seek_seconds: f32,
    last_short_read: Instant,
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
            depth: Depth::default(),
            read_seconds: FIRST_READ_SECONDS,
            seek_seconds: FIRST_READ_SECONDS,
            last_short_read: Instant(0),
        }
    }

    pub fn admits(&self, is_sequential: bool, may_try_depths: bool) -> bool {
        let depth = if may_try_depths { self.depth.on_trial() } else { self.depth.kept() };
        let most_bytes =
            (self.limits.min_bytes * u64::from(depth)).max(self.within_target(self.completed_bytes) as u64);
        self.requests < self.requests_for_speed().max(depth) && self.bytes < most_bytes
            || is_sequential && self.requests < SEQUENTIAL_REQUESTS
    }

    /// Whether a read would be answered at once even though the device is busy with writes, as on an SSD.
    pub fn lets_read_overtake(&self, bytes: u64) -> bool {
        bytes <= SHORT_READ_BYTES
            && self.read_seconds < QUICK_READ_SECONDS
            && self.requests < self.requests_for_speed().max(REQUESTS_BESIDE_SLOW_WRITES)
    }

    /// Learns from a client's read that did not continue the request before it.
    pub fn learn_read_time(&mut self, bytes: u64, issued_at: Instant, now: Instant) {
        if bytes > SHORT_READ_BYTES {
            return;
        }
        let took_seconds = (now - issued_at).as_secs_f32().min(FIRST_READ_SECONDS);
        self.read_seconds += (took_seconds - self.read_seconds) / AVERAGED_READS;
        let since_last = now - std::mem::replace(&mut self.last_short_read, now);
        let rise = since_last.div_duration_f32(SEEK_ESTIMATE_RISES_OVER).min(1.0);
        self.seek_seconds =
            self.read_seconds.min(self.seek_seconds + (self.read_seconds - self.seek_seconds) * rise);
    }

    /// Whether a short gap between two reads is cheaper to read than to skip.
    ///
    /// An SSD or a network disk that has run out of bandwidth completes as few requests as a spindle does. If it were
    /// then made to read a spindle's gaps, it would stay overloaded.
    pub fn are_gaps_worth_reading(&self) -> bool {
        self.is_seek_bound() && !self.has_quick_reads()
    }

    /// Whether short random reads have lately been answered sooner than any spindle could.
    pub fn has_quick_reads(&self) -> bool {
        self.seek_seconds < QUICK_READ_SECONDS
    }

    /// Whether the device behaves like spindles, for which each request is costly whatever its size.
    pub fn is_seek_bound(&self) -> bool {
        self.requests_for_speed() == 1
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

    /// Learns from a request that has completed while others waited for room, and depths could be tried.
    pub fn learn_depth(&mut self, cost_bytes: u64, service: Duration) {
        // A device that is given more than any trial would give it, because it is fast, has nothing to show.
        if self.requests_for_speed() < 2 * self.depth.kept() {
            self.depth.count(cost_bytes, service);
        }
    }

    fn requests_for_speed(&self) -> u32 {
        (self.within_target(self.completed_requests) as u32).clamp(self.limits.min_requests, MAX_DEPTH)
    }

    fn within_target(&self, completed: f32) -> f32 {
        completed * self.limits.target.as_secs_f32() / AVERAGING_SECONDS
    }
}
