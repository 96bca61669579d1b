//! Threads that submit and complete requests for a loop that is short of processor time.
//!
//! Most of what a small direct read costs is spent in the kernel, on the thread that submits it. Handing that to another
//! thread costs two wake-ups, which a loop with time to spare should not pay. So the threads start only when the loop
//! is nearly full, and are left alone again once it could do their work itself.

use std::cell::{Cell, OnceCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use weir_host::{Host, Instant, Remote};

use super::open::OpenDevice;
use super::request::Request;
use super::ring::Ring;

/// Between decisions.
const WINDOW: Duration = Duration::from_millis(20);
/// The shares of its time for which the loop is running when it begins to hand requests over, and when it ceases to.
const HAND_OVER_ABOVE: f32 = 0.9;
const TAKE_BACK_BELOW: f32 = 0.45;
/// With fewer requests in a window, it is not they that keep the loop busy.
const LEAST_REQUESTS: u32 = 200;

/// Each thread has a ring of its own, or uses the pool if it was refused one.
type RemoteRing = Remote<Option<Rc<Ring>>>;

pub struct IoThreads {
    host: Host,
    /// A thread that could not be started is not tried again.
    threads: Vec<OnceCell<Option<RemoteRing>>>,
    load: Cell<Load>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    since: Instant,
    busy_time: Duration,
    requests: u32,
    is_handing_over: bool,
}

impl Load {
    /// Counts a request.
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

impl IoThreads {
    pub fn new(host: &Host, most: usize) -> Self {
        Self {
            host: host.clone(),
            threads: (0..most).map(|_| OnceCell::new()).collect(),
            load: Cell::default(),
        }
    }

    /// The thread for the next request to the `nth` device, unless the loop should submit it itself.
    pub fn thread_for(&self, nth: usize) -> Option<IoThread<'_>> {
        self.load.update(|load| load.after(self.host.now(), || self.host.busy_time()));
        self.load.get().is_handing_over.then(|| self.started(nth))?
    }

    pub fn started(&self, nth: usize) -> Option<IoThread<'_>> {
        let start = || self.host.start_thread("io", |_| Rc::new(Ring::start().ok())).ok();
        self.threads[nth.checked_rem(self.threads.len())?].get_or_init(start).as_ref().map(IoThread)
    }
}

pub struct IoThread<'a>(&'a RemoteRing);

impl IoThread<'_> {
    pub fn push(
        &self,
        device: Arc<OpenDevice>,
        request: Request,
    ) -> impl Future<Output = io::Result<Request>> + use<> {
        let outcome = self.0.call(|ring| async move {
            match &*ring {
                Some(ring) => ring.push(device, request).await,
                None => super::in_pool(move || request.perform(&device.file)).await,
            }
        });
        async { outcome.await.map_err(io::Error::other)? }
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
        let phases = [(10, 0.8), (10, 1.0), (10, 0.6), (10, 0.4), (1000, 1.0)];
        assert_eq!(
            phases.map(|(gap, share)| is_handing_over_after(gap, share)),
            [false, true, true, false, false]
        );
    }
}
