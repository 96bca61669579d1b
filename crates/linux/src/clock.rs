//! `CLOCK_BOOTTIME`, and alarms on one timerfd. Tokio's own timers tick in milliseconds.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::OwnedFd;
use std::task::Waker;

use rustix::time::{
    ClockId, DynamicClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use weir_host::{AlarmId, Alarms, Instant};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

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
}

impl Clock {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, flags)?;
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, alarms: RefCell::default(), armed_for: Cell::new(None) })
    }

    pub fn set(&self, at: Instant, waker: Waker) -> AlarmId {
        if self.armed_for.get().is_none_or(|armed| at < armed) {
            self.arm(at);
        }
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
            let now = now();
            let mut alarms = self.alarms.borrow_mut();
            while let Some(waker) = alarms.pop_due(now) {
                waker.wake();
            }
            if let Some(next) = alarms.earliest() {
                self.arm(next);
            }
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
