//! The queue of alarms behind a platform's timers.
//!
//! Nearly every alarm is a timeout that is cancelled. That only marks it, and the marked ones are swept out together.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::task::Waker;

use slab::Slab;

use crate::Instant;

/// A sweep is not worth its while for fewer.
const LEAST_SWEPT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct AlarmId {
    serial: u64,
    key: usize,
}

/// Alarms ring in order of time. Those with the same time ring in the order in which they were set.
#[derive(Default)]
pub struct Alarms {
    /// The first of these has not been cancelled.
    queue: BinaryHeap<Reverse<(Instant, AlarmId)>>,
    /// The alarms that are set, each with its serial number.
    wakers: Slab<(u64, Waker)>,
    serial: u64,
}

impl AlarmId {
    fn is_in(self, wakers: &Slab<(u64, Waker)>) -> bool {
        wakers.get(self.key).is_some_and(|&(serial, _)| serial == self.serial)
    }
}

impl Alarms {
    pub fn set(&mut self, at: Instant, waker: Waker) -> AlarmId {
        self.serial += 1;
        let alarm = AlarmId { serial: self.serial, key: self.wakers.insert((self.serial, waker)) };
        self.queue.push(Reverse((at, alarm)));
        alarm
    }

    pub fn cancel(&mut self, alarm: AlarmId) -> Option<Waker> {
        let Self { queue, wakers, .. } = self;
        let (_, waker) = alarm.is_in(wakers).then(|| wakers.remove(alarm.key))?;
        if queue.len() >= 2 * wakers.len() + LEAST_SWEPT {
            queue.retain(|Reverse((_, alarm))| alarm.is_in(wakers));
        }
        while queue.peek().is_some_and(|Reverse((_, alarm))| !alarm.is_in(wakers)) {
            queue.pop();
        }
        Some(waker)
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.queue.peek().map(|&Reverse((at, _))| at)
    }

    pub fn pop_due(&mut self, now: Instant) -> Option<Waker> {
        let &Reverse((_, alarm)) = self.queue.peek().filter(|Reverse((at, _))| *at <= now)?;
        self.cancel(alarm)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn alarms_ring_in_order_and_cancelled_ones_neither_ring_nor_pile_up() {
        let (mut alarms, mut set, mut rng) = (Alarms::default(), Vec::new(), SmallRng::seed_from_u64(1));
        for _ in 0..20_000 {
            let at = Instant(rng.random_range(0..500));
            set.push((at, alarms.set(at, Waker::noop().clone())));
            set.sort();
            if set.len() > 100 && rng.random_bool(0.9) {
                let (_, alarm) = set.remove(rng.random_range(0..set.len()));
                assert!(alarms.cancel(alarm).is_some() && alarms.cancel(alarm).is_none());
            } else if set.len() > 100 {
                let (at, first) = set.remove(0);
                assert!(alarms.pop_due(at).is_some() && alarms.cancel(first).is_none());
            }
            assert_eq!(alarms.earliest(), Some(set[0].0));
            assert!(alarms.queue.len() <= 2 * set.len() + LEAST_SWEPT);
        }
    }
}
