//! Who gets a device next, and until when. No I/O and no timers.
//!
//! Clients go first, and every transfer is booked a slice at a time. While a background class waits it is
//! owed its share of the time that passes; once that debt exceeds the model's grace, it goes ahead of
//! clients. Time that clients leave over goes to the most urgent class, and a transfer that has begun keeps
//! the head until a client wants it.

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use weir_host::Instant;
use weir_wire::node::Class;

use super::model::{Access, Model};

const CLASSES: [Class; 7] = [
    Class::Client,
    Class::Drain,
    Class::UrgentRepair,
    Class::Repair,
    Class::Upkeep,
    Class::Warming,
    Class::Scrub,
];

/// What a class is guaranteed. Even with a full journal, the shares leave clients 16%.
fn share(class: Class, journal_fill: f32) -> f32 {
    match class {
        Class::Client => 0.0,
        Class::Drain => 0.1 + 0.25 * ((journal_fill - 0.5) / 0.4).clamp(0.0, 1.0),
        Class::UrgentRepair => 0.45,
        Class::Repair => 0.3,
        Class::Upkeep => 0.15,
        Class::Warming | Class::Scrub => 0.02,
    }
}

struct Transfer<T> {
    access: Access,
    remaining: Duration,
    arrived: Instant,
    waiter: T,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Head {
    Parked,
    At(u64),
    /// Part of the way through the first transfer of this class.
    Within(Class),
}

pub struct Scheduler<T> {
    model: Model,
    rng: SmallRng,
    queues: [VecDeque<Transfer<T>>; CLASSES.len()],
    owed: [Duration; CLASSES.len()],
    head: Head,
    free_at: Instant,
    busy: Duration,
}

impl<T> Scheduler<T> {
    pub fn new(model: Model, rng: SmallRng) -> Self {
        let (queues, owed, free_at, busy) = Default::default();
        Self { model, rng, queues, owed, head: Head::Parked, free_at, busy }
    }

    /// All the time that has been booked so far.
    pub fn busy(&self) -> Duration {
        self.busy
    }

    /// When [`Scheduler::step`] is next due, if anyone waits.
    pub fn next_step(&self) -> Option<Instant> {
        self.queues.iter().any(|queue| !queue.is_empty()).then(|| self.open_at())
    }

    /// Books an access that need not queue, and says when it ends.
    pub fn try_book(&mut self, access: Access, now: Instant) -> Option<Instant> {
        let transfer = self.model.transfer(access);
        if self.open_at() > now || transfer > self.model.slice() || self.next_step().is_some() {
            return None;
        }
        self.occupy(now, self.head == Head::At(access.offset), transfer);
        Some(self.finish(access))
    }

    pub fn enqueue(&mut self, class: Class, access: Access, now: Instant, waiter: T) {
        let remaining = self.model.transfer(access);
        self.queues[class as usize].push_back(Transfer { access, remaining, arrived: now, waiter });
    }

    /// Puts `wider` in the place of a transfer that has not begun. It cannot begin before it was asked for.
    pub fn widen(&mut self, class: Class, waiting: Access, wider: Access, now: Instant) -> bool {
        let whole = self.model.transfer(waiting);
        let is_it = |transfer: &&mut Transfer<T>| transfer.access == waiting && transfer.remaining == whole;
        let Some(transfer) = self.queues[class as usize].iter_mut().find(is_it) else { return false };
        (transfer.access, transfer.remaining, transfer.arrived) = (wider, self.model.transfer(wider), now);
        true
    }

    /// Books one slice. If it is the last of its transfer, returns the waiter and when the transfer ends.
    pub fn step(&mut self, journal_fill: f32) -> Option<(T, Instant)> {
        let class = self.choose()?;
        let mut transfer = self.queues[class as usize].pop_front()?;
        let is_fresh = transfer.remaining == self.model.transfer(transfer.access);
        let in_position =
            self.head == if is_fresh { Head::At(transfer.access.offset) } else { Head::Within(class) };
        let slice = transfer.remaining.min(self.model.slice());
        let cost = self.occupy(transfer.arrived, in_position, slice);

        for other in CLASSES {
            if other == class || self.waits(other) {
                self.owed[other as usize] += cost.mul_f32(share(other, journal_fill));
            }
        }
        self.owed[class as usize] = self.owed[class as usize].saturating_sub(cost);

        transfer.remaining -= slice;
        if transfer.remaining.is_zero() {
            return Some((transfer.waiter, self.finish(transfer.access)));
        }
        self.head = Head::Within(class);
        self.queues[class as usize].push_front(transfer);
        None
    }

    fn choose(&self) -> Option<Class> {
        let owed = |class: Class| self.owed[class as usize];
        let waiting = || CLASSES.into_iter().filter(|&class| self.waits(class));
        if let Head::Within(class) = self.head
            && class != Class::Client
            && (!self.waits(Class::Client) || self.is_repaying(class))
        {
            return Some(class);
        }
        let overdue = waiting().filter(|&class| owed(class) >= self.model.grace());
        overdue.max_by_key(|&class| owed(class)).or_else(|| waiting().next())
    }

    /// Whether enough is still owed to a class to be worth keeping the head for.
    fn is_repaying(&self, class: Class) -> bool {
        self.owed[class as usize] >= self.model.grace() / 4
    }

    fn waits(&self, class: Class) -> bool {
        !self.queues[class as usize].is_empty()
    }

    fn open_at(&self) -> Instant {
        Instant(self.free_at.0.saturating_sub(self.model.latency().as_nanos() as u64))
    }

    /// Work starts as soon as both it and the device are there, however late this process looks.
    fn occupy(&mut self, arrived: Instant, in_position: bool, transfer: Duration) -> Duration {
        let cost = if in_position { transfer } else { transfer + self.model.positioning(&mut self.rng) };
        self.free_at = self.free_at.max(arrived) + cost;
        self.busy += cost;
        cost
    }

    fn finish(&mut self, access: Access) -> Instant {
        self.head = Head::At(access.offset + access.bytes);
        self.free_at + self.model.latency()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    fn spindle() -> Scheduler<Class> {
        Scheduler::new(Model::Spindle, SmallRng::seed_from_u64(1))
    }

    /// The share of a spindle's time that each class gets while all of `eager` always have work waiting.
    fn shares(eager: &[Class], journal_fill: f32) -> [f32; CLASSES.len()] {
        let (mut scheduler, mut time) = (spindle(), [Duration::ZERO; CLASSES.len()]);
        for _ in 0..100_000 {
            for &class in eager.iter().filter(|&&class| !scheduler.waits(class)).collect::<Vec<_>>() {
                let bytes = if class == Class::Client { 4096 } else { 1 << 20 };
                scheduler.enqueue(class, Access::at(1, bytes), Instant(0), class);
            }
            let (class, before) = (scheduler.choose().unwrap(), scheduler.busy());
            scheduler.step(journal_fill);
            time[class as usize] += scheduler.busy() - before;
        }
        time.map(|time| time.div_duration_f32(scheduler.busy()))
    }

    #[test]
    fn every_class_gets_its_share_of_a_saturated_spindle() {
        for journal_fill in [0.0, 1.0] {
            let classes: Vec<_> = CLASSES.into_iter().filter(|&class| class != Class::UrgentRepair).collect();
            let got = shares(&classes, journal_fill);
            for class in classes {
                assert!(got[class as usize] > 0.98 * share(class, journal_fill), "{class:?} in {got:?}");
            }
            assert!(got[Class::Client as usize] > 0.15, "{got:?}");
        }
    }

    #[test]
    fn repair_takes_no_more_than_its_share_from_clients() {
        assert!(shares(&[Class::Client, Class::Repair], 0.0)[Class::Client as usize] > 0.68);
    }

    #[test]
    fn a_client_waits_for_one_slice_of_a_long_transfer() {
        let mut scheduler = spindle();
        scheduler.enqueue(Class::Repair, Access::at(0, 4 << 20), Instant(0), Class::Repair);
        assert_eq!(scheduler.step(0.0), None);
        scheduler.enqueue(Class::Client, Access::at(1 << 30, 4096), Instant(0), Class::Client);
        assert_eq!(scheduler.step(0.0).map(|(class, _)| class), Some(Class::Client));
    }

    #[test]
    fn only_an_access_that_continues_the_last_is_spared_the_seek() {
        let mut scheduler = spindle();
        let mut cost = |offset, bytes| {
            let before = scheduler.busy();
            scheduler.enqueue(Class::Upkeep, Access::at(offset, bytes), Instant(0), Class::Upkeep);
            while scheduler.step(0.0).is_none() {}
            (scheduler.busy() - before).as_micros()
        };
        assert!((12_000..=24_000).contains(&cost(0, 1_800_000)));
        assert_eq!(cost(1_800_000, 1_800_000), 10_000);
        assert!((2_100..=14_100).contains(&cost(0, 18_000)));
    }

    #[test]
    fn flash_is_bound_by_requests_and_by_bytes() {
        let model = Model::Flash { iops: 80_000, bytes_per_second: 500_000_000 };
        for (requests, bytes) in [(80_000, 4096), (1_000, 500_000)] {
            let mut scheduler = Scheduler::new(model, SmallRng::seed_from_u64(1));
            (0..requests)
                .for_each(|_| scheduler.enqueue(Class::Client, Access::at(0, bytes), Instant(0), ()));
            let mut end = None;
            while scheduler.next_step().is_some() {
                end = scheduler.step(0.0);
            }
            assert_eq!(end, Some(((), Instant(1_000_100_000))));
        }
    }
}
