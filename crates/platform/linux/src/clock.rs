//! `CLOCK_BOOTTIME`, and alarms which the loop rings at each turn. A timerfd ends its wait when one is due.

use std::cell::{Cell, RefCell};
use std::io;
use std::os::fd::OwnedFd;
use std::task::Waker;
use std::time::Duration;

use rustix::time::{
    ClockId, DynamicClockId, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec,
};
use weir_host::{AlarmId, Alarms, Instant};

const NANOS_PER_SECOND: u64 = 1_000_000_000;

thread_local!(static LAST_READING: Cell<Instant> = const { Cell::new(Instant(0)) });

/// Leases are counted on this clock because it runs on while the machine is suspended.
pub fn now() -> Instant {
    let time = rustix::time::clock_gettime_dynamic(DynamicClockId::Known(ClockId::Boottime))
        .expect("Linux has had this clock since 2.6.39");
    LAST_READING.set(Instant(time.tv_sec as u64 * NANOS_PER_SECOND + time.tv_nsec as u64));
    last_reading()
}

pub fn last_reading() -> Instant {
    LAST_READING.get()
}

/// Returns the processor time of the calling thread.
pub fn thread_time() -> Duration {
    let time = rustix::time::clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Sleeps for `time`, unless a signal ends the sleep early. It bypasses the C library, whose pages a thread that has
/// just woken would have to look up again.
pub fn sleep(time: Duration) {
    let _ = rustix::thread::nanosleep(&Timespec {
        tv_sec: time.as_secs() as _,
        tv_nsec: time.subsec_nanos() as _,
    });
}

pub struct Clock {
    timer: OwnedFd,
    alarms: RefCell<Alarms>,
    /// When the timer will next ring. Most alarms are timeouts that get cancelled. The timer is left to ring for
    /// nothing, which is cheaper than a system call for each.
    armed_for: Cell<Instant>,
}

impl Clock {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = rustix::time::timerfd_create(TimerfdClockId::Boottime, flags)?;
        Ok(Self { timer, alarms: RefCell::default(), armed_for: Cell::default() })
    }

    /// Returns the timer's descriptor. Arming the timer resets its count, so it need not be read.
    pub fn doorbell(&self) -> &OwnedFd {
        &self.timer
    }

    pub fn set(&self, at: Instant, waker: Waker) -> AlarmId {
        self.alarms.borrow_mut().set(at, waker)
    }

    pub fn cancel(&self, alarm: AlarmId) {
        let _dropped_after_the_borrow = self.alarms.borrow_mut().cancel(alarm);
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.alarms.borrow().earliest()
    }

    /// Arms the timer so that it rings by the time of the next alarm. Returns false if an alarm is due already.
    pub fn prepare_to_wait(&self) -> bool {
        let Some(next) = self.earliest() else { return true };
        let now = now();
        if next > now && (self.armed_for.get() <= now || next < self.armed_for.get()) {
            self.arm(next);
        }
        next > now
    }

    /// Wakes the tasks whose alarms are due, and returns the current time.
    pub fn ring_due(&self) -> Instant {
        let (now, mut alarms) = (now(), self.alarms.borrow_mut());
        std::iter::from_fn(|| alarms.pop_due(now)).for_each(Waker::wake);
        now
    }

    fn arm(&self, at: Instant) {
        let it_value =
            Timespec { tv_sec: (at.0 / NANOS_PER_SECOND) as _, tv_nsec: (at.0 % NANOS_PER_SECOND) as _ };
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        rustix::time::timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &once)
            .expect("the timer and the time are valid");
        self.armed_for.set(at);
    }
}
