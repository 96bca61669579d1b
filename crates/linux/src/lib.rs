//! The real host: one thread that runs tokio, with timers as fine as flash needs.

mod clock;
mod courier;
mod disk;
mod idle;
mod nap;
mod ration;
mod shortcut;
mod socket;
mod vigil;

use std::cell::RefCell;
use std::io;
use std::rc::Rc;
use std::task::Waker;

use futures::future::LocalBoxFuture;
use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};
use weir_host::{AlarmId, Host, Instant, Platform};

use crate::clock::Clock;
pub use crate::disk::directory;
use crate::vigil::Vigil;

/// Runs `main` and the tasks that it spawns on this thread, until `main` returns.
pub fn run<T>(main: impl AsyncFnOnce(Host) -> T) -> io::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .on_thread_park(idle::before_waiting)
        .build_local(Default::default())?;
    runtime.block_on(async {
        let linux = Rc::new(Linux {
            clock: Rc::new(Clock::new()?),
            vigil: Vigil::default(),
            rng: RefCell::new(SmallRng::from_os_rng()),
        });
        idle::adopt(&linux.clock);
        let host = Host::new(linux.clone());
        let watcher = linux.clone();
        host.spawn(async move { watcher.vigil.keep().await });
        host.spawn(async move { linux.clock.ring_alarms().await });
        Ok(main(host).await)
    })
}

struct Linux {
    clock: Rc<Clock>,
    vigil: Vigil,
    rng: RefCell<SmallRng>,
}

impl Platform for Linux {
    fn now(&self) -> Instant {
        clock::now()
    }

    fn set_alarm(&self, at: Instant, waker: Waker) -> AlarmId {
        self.clock.set(at, waker)
    }

    fn cancel_alarm(&self, alarm: AlarmId) {
        self.clock.cancel(alarm);
    }

    fn note_streams(&self, streams: usize) {
        idle::note_streams(streams);
    }

    fn stay_awake_until(&self, until: Instant) {
        self.vigil.extend(until);
    }

    fn random(&self) -> u64 {
        self.rng.borrow_mut().next_u64()
    }

    fn spawn_boxed(&self, task: LocalBoxFuture<'static, ()>) {
        tokio::task::spawn_local(task);
    }
}
