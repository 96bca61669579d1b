//! Threads of the kernel that submit and complete requests for a loop that is short of processor time.
//!
//! Much of what a small direct read costs is spent in the kernel, on the thread that submits it. A ring with `SQPOLL`
//! has a thread of its own for that, which takes requests from shared memory, so handing one over costs the loop
//! nothing. But the thread spins while it is in use. So these rings are used only when the loop is mostly busy and cores are
//! not short, and are left alone again once it could do their work itself. Their threads then sleep.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

use weir_host::{Host, Instant};

use super::huge_pages::ReadBuffers;
use super::ring::{Ring, Submitter};

/// The time between two decisions about whether to hand requests over.
const WINDOW: Duration = Duration::from_millis(20);
/// The loop begins to hand requests over when it is running for more than the first share of its time, and stops when
/// that falls below the second.
const HAND_OVER_ABOVE: f32 = 0.7;
const TAKE_BACK_BELOW: f32 = 0.35;
/// With fewer requests than this in a window, something else is keeping the loop busy.
const LEAST_REQUESTS: u32 = 200;

pub struct PollingThreads {
    host: Host,
    /// A ring that the kernel has refused is not tried again.
    rings: Vec<OnceCell<Option<Rc<Ring>>>>,
    load: Cell<Load>,
    read_buffers: Rc<ReadBuffers>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    since: Instant,
    busy_time: Duration,
    requests: u32,
    is_handing_over: bool,
}

impl Load {
    /// Returns the load after counting one more request.
    fn after(self, now: Instant, busy_time: impl FnOnce() -> Duration) -> Self {
        if now - self.since < WINDOW {
            return Self { requests: self.requests + 1, ..self };
        }
        let busy_time = busy_time();
        let share = (busy_time - self.busy_time).div_duration_f32(now - self.since);
        let limit = if self.is_handing_over { TAKE_BACK_BELOW } else { HAND_OVER_ABOVE };
        Self {
            since: now,
            busy_time,
            requests: 1,
            is_handing_over: share > limit && self.requests >= LEAST_REQUESTS,
        }
    }
}

impl PollingThreads {
    pub fn new(host: &Host, most: usize, read_buffers: &Rc<ReadBuffers>) -> Self {
        Self {
            host: host.clone(),
            rings: (0..most).map(|_| OnceCell::new()).collect(),
            load: Cell::default(),
            read_buffers: read_buffers.clone(),
        }
    }

    /// Returns the ring for the next request to the `nth` device, unless the loop should submit it itself.
    pub fn ring_for(&self, nth: usize) -> Option<&Rc<Ring>> {
        let ring = &self.rings[nth.checked_rem(self.rings.len())?];
        self.load.update(|load| load.after(self.host.now(), || self.host.busy_time()));
        let start = || Ring::start(Submitter::PollingThread, &self.read_buffers).ok();
        (self.load.get().is_handing_over && !self.host.cores_are_short())
            .then(|| ring.get_or_init(start).as_ref())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn requests_are_handed_over_only_while_many_keep_the_loop_busy() {
        let (mut load, mut now, mut busy_time) = (Load::default(), Instant(0), Duration::ZERO);
        let mut is_handing_over_after = |gap_micros, share| {
            for _ in 0..10_000 {
                let gap = Duration::from_micros(gap_micros);
                (now, busy_time) = (now + gap, busy_time + gap.mul_f32(share));
                load = load.after(now, || busy_time);
            }
            load.is_handing_over
        };
        let phases = [(10, 0.6), (10, 0.8), (10, 0.5), (10, 0.3), (1000, 1.0)];
        assert_eq!(
            phases.map(|(gap, share)| is_handing_over_after(gap, share)),
            [false, true, true, false, false]
        );
    }
}
