//! Lends a node's connections to other threads, for as long as its own thread is short of time.
//!
//! Sockets and TLS take more of a small read's time than the store does, and they need none of its state. But a hand-over
//! costs two wake-ups, so a node that is not busy keeps its connections, and starts no thread.

mod pipe;
mod stream;

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::time::Duration;

use weir_host::net::Stream;
use weir_host::{Host, Instant, Remote};

use self::stream::LendableStream;

const WINDOW: Duration = Duration::from_millis(100);
const LEND_ABOVE_BUSY_SHARE: f32 = 0.8;
/// With fewer calls than this, something else is keeping the thread busy.
const LEAST_CALLS_PER_SECOND: f32 = 30_000.0;

pub struct Connections {
    host: Host,
    /// A thread that could not be started is not tried again.
    threads: Vec<OnceCell<Option<Remote<Host>>>>,
    next_thread: Cell<usize>,
    calls: Cell<u32>,
    load: Cell<Load>,
}

#[derive(Clone, Copy, Default)]
struct Load {
    since: Instant,
    busy_time: Duration,
    /// While connections are lent, the calls a second that had kept the thread busy.
    lent_at_rate: Option<f32>,
}

impl Load {
    /// Connections come back by the rate of calls. The thread's own load says little once it has been relieved.
    fn after(self, calls: u32, now: Instant, busy_time: Duration) -> Self {
        let rate = calls as f32 / (now - self.since).as_secs_f32();
        let is_busy = (busy_time - self.busy_time).div_duration_f32(now - self.since) > LEND_ABOVE_BUSY_SHARE;
        let lent_at_rate = match self.lent_at_rate {
            None => (is_busy && rate >= LEAST_CALLS_PER_SECOND).then_some(rate),
            Some(earlier) => (rate >= earlier / 2.0).then_some(earlier),
        };
        Self { since: now, busy_time, lent_at_rate }
    }
}

impl Connections {
    pub fn new(host: &Host, most_threads: usize) -> Rc<Self> {
        let (threads, (next_thread, calls, load)) = (vec![OnceCell::new(); most_threads], Default::default());
        Rc::new(Self { host: host.clone(), threads, next_thread, calls, load })
    }

    pub fn adopt(self: &Rc<Self>, stream: Rc<dyn Stream>) -> Rc<dyn Stream> {
        if self.threads.is_empty() { stream } else { Rc::new(LendableStream::new(self.clone(), stream)) }
    }

    pub fn note_call(&self) {
        self.calls.update(|calls| calls.saturating_add(1));
    }

    fn should_be_lent(&self, now: Instant) -> bool {
        if now - self.load.get().since >= WINDOW {
            let mut load = self.load.get().after(self.calls.take(), now, self.host.busy_time());
            if self.host.buggify() {
                load.lent_at_rate = Some(f32::INFINITY);
            }
            self.load.set(load);
        }
        self.load.get().lent_at_rate.is_some()
    }

    fn next_thread(&self) -> Option<&Remote<Host>> {
        let nth = self.next_thread.replace((self.next_thread.get() + 1) % self.threads.len());
        let start = || self.host.start_thread("connections", |host| Rc::new(host.clone())).ok();
        self.threads[nth].get_or_init(start).as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_are_lent_once_many_calls_keep_the_thread_busy_and_until_they_have_halved() {
        let mut load = Load::default();
        let is_lent_after = |(calls, share)| {
            load = load.after(calls, load.since + WINDOW, load.busy_time + WINDOW.mul_f32(share));
            load.lent_at_rate.is_some()
        };
        let phases = [(100, 1.0), (20_000, 0.7), (20_000, 0.9), (11_000, 0.2), (9000, 0.2)];
        assert_eq!(phases.map(is_lent_after), [false, false, true, true, false]);
    }
}
