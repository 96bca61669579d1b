//! A process's own report of its health. It is read by whoever runs the role, and is not sent over the wire.

use std::cell::RefCell;
use std::rc::Rc;

use futures::future::LocalBoxFuture;

use crate::latency::Latencies;
use crate::status::{Counters, NodeLoad, Status};

#[derive(Clone, Debug)]
pub struct HealthReport {
    /// Why the process is not ready, in plain words.
    pub not_ready_reason: Option<String>,
    pub figures: RoleMetrics,
}

#[derive(Clone, Debug)]
pub enum RoleMetrics {
    Starting,
    Node(Counters, NodeLoad),
    Gateway {
        counted: Counters,
        timed: Box<Latencies>,
        /// How many threads are serving volumes.
        threads: u32,
        /// The controllers of each cell that it is in.
        cells: Vec<Vec<String>>,
    },
    Active(Box<Status>),
    /// A standby controller, with the active controller's address if it is known.
    Standby(Option<String>),
    Directory {
        is_active: bool,
    },
}

type Reader = Box<dyn Fn() -> HealthReport>;
type RollCall = Box<dyn Fn() -> LocalBoxFuture<'static, ()>>;

/// Lets the owner of a role look inside it. The role does no work for it until somebody looks.
#[derive(Clone, Default)]
pub struct Monitor(Rc<Attached>);

#[derive(Default)]
struct Attached {
    read: RefCell<Option<Reader>>,
    call_threads: RefCell<Option<RollCall>>,
}

impl Monitor {
    pub fn attach(&self, read: impl Fn() -> HealthReport + 'static) {
        self.0.read.replace(Some(Box::new(read)));
    }

    /// A role that cannot work without other threads gives a way to wait until each has answered.
    pub fn attach_threads(&self, call: impl Fn() -> LocalBoxFuture<'static, ()> + 'static) {
        self.0.call_threads.replace(Some(Box::new(call)));
    }

    /// Never returns if one of the role's threads hangs.
    pub async fn until_threads_answer(&self) {
        let answered = self.0.call_threads.borrow().as_ref().map(|call| call());
        if let Some(answered) = answered {
            answered.await;
        }
    }

    pub fn read(&self) -> HealthReport {
        let starting = || HealthReport {
            not_ready_reason: Some("it is starting".into()),
            figures: RoleMetrics::Starting,
        };
        self.0.read.borrow().as_ref().map_or_else(starting, |read| read())
    }
}
