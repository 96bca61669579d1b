//! The one scheduler of background work, which all the volumes of a thread share.
//!
//! Each piece of work belongs to a [class](Class), whose rule says how much of it may run at once and how it is paced.
//! Priority is inherited in both directions. Work that clients are waiting for is not paced, and clients are slowed
//! for a class that [outranks](Scheduler::outranks_clients) them.

mod backing_off;
mod classes;
mod pacer;

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use backing_off::BackingOff;
pub use classes::Class;
use pacer::Pacer;
use tokio::sync::{Semaphore, SemaphorePermit};
use weir_host::{Host, Instant, Signal};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    CanWait,
    /// The work is slowed only for want of cores, and can be put off for a moment.
    IsBehind,
    ClientsAreWaiting,
}

pub struct Scheduler {
    host: Host,
    queues: Rc<[Queue; Class::ALL.len()]>,
    /// Each cell has its own, since work that waits for a cell that is down keeps its capacity.
    capacities: [Semaphore; Class::ALL.len()],
    is_thread_busy: Rc<Cell<bool>>,
    backing_off: Rc<RefCell<BackingOff>>,
    /// This is raised when clients that are held back may be able to go on.
    pub eased: Rc<Signal>,
}

fn full_capacities() -> [Semaphore; Class::ALL.len()] {
    Class::ALL.map(|class| Semaphore::new(class.rule().capacity as usize))
}

struct Queue {
    pacer: RefCell<Pacer>,
    /// How many pieces of work are preempting clients.
    preempting: Cell<usize>,
    is_backlogged: Cell<bool>,
    /// No work that can wait starts before this.
    put_off_until: Cell<Instant>,
}

/// The work counts as running until this is dropped.
#[must_use]
pub struct Permit<'a> {
    host: &'a Host,
    queue: &'a Queue,
    started_at: Instant,
    _capacity: Option<SemaphorePermit<'a>>,
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let now = self.host.now();
        self.queue.pacer.borrow_mut().finish(now, now - self.started_at);
    }
}

/// Counts a piece of work as preempting clients, however it ends.
struct Preemption<'a>(&'a Queue, &'a Signal);

impl Drop for Preemption<'_> {
    fn drop(&mut self) {
        self.0.preempting.update(|count| count - 1);
        if self.0.preempting.get() == 0 {
            self.1.raise();
        }
    }
}

impl Scheduler {
    pub fn new(host: &Host) -> Self {
        let queue = |class: Class| Queue {
            pacer: Pacer::new(class.rule().pacing).into(),
            preempting: Cell::new(0),
            is_backlogged: Cell::new(false),
            put_off_until: Cell::default(),
        };
        Self {
            host: host.clone(),
            queues: Rc::new(Class::ALL.map(queue)),
            capacities: full_capacities(),
            is_thread_busy: Rc::default(),
            backing_off: Rc::default(),
            eased: Rc::default(),
        }
    }

    /// Returns a scheduler that shares all with this one but its capacities.
    pub fn for_another_cell(&self) -> Self {
        Self {
            host: self.host.clone(),
            queues: self.queues.clone(),
            capacities: full_capacities(),
            is_thread_busy: self.is_thread_busy.clone(),
            backing_off: self.backing_off.clone(),
            eased: self.eased.clone(),
        }
    }

    /// Says whether clients are keeping this thread so busy that work which can wait should be paced.
    pub fn set_thread_busy(&self, is_busy: bool) {
        self.is_thread_busy.set(is_busy);
    }

    pub fn note_written(&self, slots: u32) {
        self.backing_off.borrow_mut().note_written(slots);
    }

    /// Adapts flushes and merges to the machine's load. They give way only on a thread that `has_clients`.
    pub fn review_cores(&self, elapsed: Duration, has_clients: bool) {
        let pressure = if has_clients { self.host.core_pressure() } else { 0.0 };
        self.backing_off.borrow_mut().review(elapsed, pressure);
    }

    fn queue(&self, class: Class) -> &Queue {
        &self.queues[class as usize]
    }

    /// Waits until work of this cost may start. Work that costs nothing needs no capacity.
    pub async fn admit(&self, class: Class, cost: u32, urgency: Urgency) -> Permit<'_> {
        let (host, queue, rule) = (&self.host, self.queue(class), class.rule());
        if urgency != Urgency::ClientsAreWaiting {
            let now = host.now();
            let start = match urgency {
                Urgency::CanWait => queue.pacer.borrow_mut().book(now, cost, self.is_thread_busy.get()),
                _ => now,
            };
            let mut start = start.max(queue.put_off_until.get());
            if class == Class::CleaningRead {
                start = start.max(self.backing_off.borrow_mut().book(now, cost));
            }
            if start > now {
                host.sleep_until(start).await;
            }
        }
        let acquire = self.capacities[class as usize].acquire_many(cost.min(rule.capacity));
        let _capacity = match rule.longest_wait {
            _ if cost == 0 => None,
            Some(limit) => host.timeout(limit, acquire).await.ok().and_then(Result::ok),
            None => acquire.await.ok(),
        };
        Permit { host, queue, started_at: host.now(), _capacity }
    }

    /// Holds back the work of a class that can wait. So that the class cannot be starved, this does nothing until
    /// four times `period` has passed since the last hold ended.
    pub fn put_off(&self, class: Class, period: Duration) {
        let (until, now) = (&self.queue(class).put_off_until, self.host.now());
        if until.get() == Instant::default() || now >= until.get() + 4 * period {
            until.set(now + period);
        }
    }

    /// Admits work whose cost grows with the size of its volume.
    pub async fn admit_metadata(&self, volume_bytes: u64) -> Permit<'_> {
        self.admit(Class::Metadata, (volume_bytes >> 40) as u32, Urgency::CanWait).await
    }

    /// Whether the class's pacing would let work start now.
    pub fn is_ready(&self, class: Class) -> bool {
        self.queue(class).pacer.borrow().is_ready(self.host.now())
    }

    /// Runs `work`, and lets its class outrank clients meanwhile for as long as its rule allows.
    pub async fn run_first<T>(&self, class: Class, work: impl Future<Output = T>) -> T {
        let (queue, mut work) = (self.queue(class), pin!(work));
        queue.preempting.update(|count| count + 1);
        let preemption = Preemption(queue, &self.eased);
        let in_time = self.host.timeout(class.rule().preempts_for, &mut work).await;
        drop(preemption);
        match in_time {
            Ok(outcome) => outcome,
            Err(_) => work.await,
        }
    }

    /// Says whether clients are making work for a class faster than it gets done, so that it must outrank them.
    pub fn set_backlogged(&self, class: Class, is_backlogged: bool) {
        self.queue(class).is_backlogged.set(is_backlogged);
        self.eased.raise();
    }

    /// Whether the requests that compete with this class should be slowed.
    pub fn outranks_clients(&self, class: Class) -> bool {
        let queue = self.queue(class);
        queue.preempting.get() > 0 || queue.is_backlogged.get()
    }
}
