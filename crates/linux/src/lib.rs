//! The real host: an event loop on each thread, with timers as fine as flash needs.

mod clock;
mod courier;
mod device;
mod event_loop;
mod loan;
mod mailbox;
mod nap;
mod poller;
mod porter;
mod ration;
mod shelter;
mod shortcut;
mod sidecar;
mod socket;
mod tasks;
mod thread;
mod wake;

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use weir_host::{AlarmId, Host, Instant, Platform, ThreadMain};

pub use crate::device::{IoEngine, devices};
use crate::event_loop::EventLoop;

/// Runs `main` and the tasks that it spawns on this thread, until `main` returns.
pub fn run<T>(main: impl AsyncFnOnce(Host) -> T) -> io::Result<T> {
    let events = EventLoop::new()?;
    sidecar::alongside(|| run_on(events, main))
}

fn run_on<T>(events: Rc<EventLoop>, main: impl AsyncFnOnce(Host) -> T) -> T {
    let host = Host::new(Rc::new(Linux { events: events.clone(), rng: SmallRng::from_os_rng().into() }));
    events.run(async { main(host).await })
}

struct Linux {
    events: Rc<EventLoop>,
    rng: RefCell<SmallRng>,
}

impl Platform for Linux {
    fn now(&self) -> Instant {
        clock::now()
    }

    fn set_alarm(&self, at: Instant, waker: Waker) -> AlarmId {
        self.events.clock.set(at, waker)
    }

    fn cancel_alarm(&self, alarm: AlarmId) {
        self.events.clock.cancel(alarm);
    }

    fn note_streams(&self, streams: usize) {
        self.events.napper.borrow_mut().streams = streams;
    }

    fn is_stretched(&self) -> bool {
        self.events.napper.borrow().is_stretched
    }

    fn stay_awake_until(&self, until: Instant) {
        self.events.awake_until.set(until);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        drop(tokio::task::spawn_blocking(work));
    }

    fn random(&self) -> u64 {
        self.rng.borrow_mut().next_u64()
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        self.events.spawn(task);
    }

    fn spawn_thread(&self, name: &str, main: ThreadMain) -> io::Result<()> {
        thread::spawn(name, main)
    }

    fn cores(&self) -> usize {
        std::thread::available_parallelism().map_or(1, usize::from)
    }

    fn busy_time(&self) -> Duration {
        clock::thread_time()
    }
}
