//! The stand-in disks. Every access to a file passes through a [`Device`], which holds it for as long as the
//! real thing would have taken.

mod model;
mod scheduler;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

pub use model::Access;
use model::Model;
use scheduler::Scheduler;
use tokio::sync::oneshot;
use weir_host::{Host, Instant, Signal};
use weir_wire::node::Class;

use crate::Config;

pub struct Devices {
    pub flash: Rc<Device>,
    pub spindles: Vec<Rc<Device>>,
    pub dials: Rc<Dials>,
}

/// Set from outside, for all of a node's devices.
#[derive(Default)]
pub struct Dials {
    pub added_latency: Cell<Duration>,
    /// From 0 to 1. The drain's share rises with it.
    pub journal_fill: Cell<f32>,
}

impl Devices {
    pub fn new(host: &Host, config: &Config) -> Self {
        let dials = Rc::new(Dials::default());
        let device = |model| {
            let device = Rc::new(Device {
                host: host.clone(),
                throttle: config.throttle,
                dials: dials.clone(),
                scheduler: RefCell::new(Scheduler::new(model, host.rng())),
                enqueued: Signal::default(),
            });
            if config.throttle {
                host.spawn(device.clone().dispatch());
            }
            device
        };
        let flash =
            device(Model::Flash { iops: config.flash_iops, bytes_per_second: config.flash_bandwidth });
        let spindles = (0..config.spindles).map(|_| device(Model::Spindle)).collect();
        Self { flash, spindles, dials }
    }
}

pub struct Device {
    host: Host,
    throttle: bool,
    dials: Rc<Dials>,
    /// Its queues are bounded by the calls that the node admits.
    scheduler: RefCell<Scheduler<oneshot::Sender<Instant>>>,
    enqueued: Signal,
}

impl Device {
    /// Waits for a turn, does the real `io` during it, and returns when both are over.
    pub async fn access<T>(&self, class: Class, access: Access, io: impl Future<Output = T>) -> T {
        let added_latency = self.dials.added_latency.get();
        if !self.throttle && added_latency.is_zero() {
            return io.await;
        }
        let end = if self.throttle { self.book(class, access).await } else { self.host.now() };
        let outcome = io.await;
        self.host.sleep_until(end + added_latency).await;
        outcome
    }

    /// Puts `wider` in the place of an access that is waiting, unless that has begun.
    pub fn widen(&self, class: Class, waiting: Access, wider: Access) -> bool {
        self.scheduler.borrow_mut().widen(class, waiting, wider, self.host.now())
    }

    pub fn busy(&self) -> Duration {
        self.scheduler.borrow().busy()
    }

    async fn book(&self, class: Class, access: Access) -> Instant {
        let now = self.host.now();
        if let Some(end) = self.scheduler.borrow_mut().try_book(access, now) {
            return end;
        }
        let (waiter, turn) = oneshot::channel();
        self.scheduler.borrow_mut().enqueue(class, access, now, waiter);
        self.enqueued.raise();
        turn.await.expect("the scheduler outlives those who wait for it")
    }

    async fn dispatch(self: Rc<Self>) {
        loop {
            let due = self.enqueued.until_some(|| self.scheduler.borrow().next_step()).await;
            self.host.sleep_until(due).await;
            let booked = self.scheduler.borrow_mut().step(self.dials.journal_fill.get());
            if let Some((waiter, end)) = booked {
                let _ = waiter.send(end);
            }
        }
    }
}
