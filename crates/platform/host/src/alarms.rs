//! The queue of alarms behind a platform's timers.

use std::collections::BTreeMap;
use std::task::Waker;

use crate::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AlarmId(Instant, u64);

/// Alarms ring in order of time. Those with the same time ring in the order in which they were set.
#[derive(Default)]
pub struct Alarms {
    set: BTreeMap<AlarmId, Waker>,
    serial: u64,
}

impl Alarms {
    pub fn set(&mut self, at: Instant, waker: Waker) -> AlarmId {
        self.serial += 1;
        let alarm = AlarmId(at, self.serial);
        self.set.insert(alarm, waker);
        alarm
    }

    pub fn cancel(&mut self, alarm: AlarmId) -> Option<Waker> {
        self.set.remove(&alarm)
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.set.first_key_value().map(|(alarm, _)| alarm.0)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Waker> {
        self.set.first_entry().filter(|first| first.key().0 <= now).map(|first| first.remove())
    }
}
