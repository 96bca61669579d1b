//! `CLOCK_BOOTTIME`, and alarms on one timerfd. Tokio's own timers tick in milliseconds.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::OwnedFd;
use std::task::Waker;
use std::time::Duration;

use rustix::time::{
    ClockId, DynamicClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use weir_host::{AlarmId, Alarms, Instant};

const NANOS_PER_SECOND: u64 = 1_000_000_000;
/// How late an alarm may be if a loop that has been napping becomes too busy to.
const BACKSTOP: Duration = Duration::from_millis(1);

/// Leases are counted on this clock because it runs on while the machine is suspended.
pub fn now() -> Instant {
    let time = rustix::time::clock_gettime_dynamic(DynamicClockId::Known(ClockId::Boottime))
        .expect("Linux has had this clock since 2.6.39");
    Instant(time.tv_sec as u64 * NANOS_PER_SECOND + time.tv_nsec as u64)
}

pub struct Clock {
    timer: AsyncFd<OwnedFd>,
    alarms: RefCell<Alarms>,
    /// Most alarms are timeouts that get cancelled. The timer is left to ring for nothing, which is cheaper
    /// than a system call for each.
    armed_for: Cell<Option<Instant>>,
    /// While the loop naps, it rings the alarms itself after each nap, and the timer is only a backstop.
    is_napping: Cell<bool>,
}

impl Clock {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self {
            timer,
            alarms: RefCell::default(),
            armed_for: Cell::new(None),
            is_napping: Cell::new(false),
        })
    }

    pub fn set(&self, at: Instant, waker: Waker) -> AlarmId {
        self.ring_by(self.at_the_latest(at));
        self.alarms.borrow_mut().set(at, waker)
    }

    pub fn cancel(&self, alarm: AlarmId) {
        let _dropped_after_the_borrow = self.alarms.borrow_mut().cancel(alarm);
    }

    pub async fn ring_alarms(&self) {
        while let Ok(mut rang) = self.timer.readable().await {
            // Arming resets the timer's count, so it need not be read.
            rang.clear_ready();
            self.armed_for.set(None);
            self.ring_due();
            self.earliest().inspect(|&next| self.ring_by(self.at_the_latest(next)));
        }
    }

    /// The thread is about to wait for events, unless this gives it work.
    pub fn prepare_to_wait(&self, has_napped: bool) {
        let was_napping = self.is_napping.replace(has_napped);
        if (was_napping || has_napped) && !self.ring_due() {
            self.earliest().inspect(|&next| self.ring_by(next));
        }
    }

    fn ring_due(&self) -> bool {
        let (now, mut alarms) = (now(), self.alarms.borrow_mut());
        std::iter::from_fn(|| alarms.pop_due(now)).map(Waker::wake).count() > 0
    }

    fn earliest(&self) -> Option<Instant> {
        self.alarms.borrow().earliest()
    }

    fn at_the_latest(&self, at: Instant) -> Instant {
        if self.is_napping.get() { at + BACKSTOP } else { at }
    }

    fn ring_by(&self, at: Instant) {
        if self.armed_for.get().is_none_or(|armed| at < armed) {
            self.arm(at);
        }
    }

    fn arm(&self, at: Instant) {
        let it_value =
            Timespec { tv_sec: (at.0 / NANOS_PER_SECOND) as _, tv_nsec: (at.0 % NANOS_PER_SECOND) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)
            .expect("the timer and the time are valid");
        self.armed_for.set(Some(at));
    }
}
