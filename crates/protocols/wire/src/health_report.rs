//! A process's own report of its health. It is read by whoever runs the role, and is not sent over the wire.

use std::cell::RefCell;
use std::rc::Rc;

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
    },
    Active(Box<Status>),
    /// A standby controller, with the active controller's address if it is known.
    Standby(Option<String>),
    Directory {
        is_active: bool,
    },
}

type Reader = Box<dyn Fn() -> HealthReport>;

/// Lets the owner of a role look inside it. The role does no work for it until somebody looks.
#[derive(Clone, Default)]
pub struct Monitor(Rc<RefCell<Option<Reader>>>);

impl Monitor {
    pub fn attach(&self, read: impl Fn() -> HealthReport + 'static) {
        self.0.replace(Some(Box::new(read)));
    }

    pub fn read(&self) -> HealthReport {
        let starting = || HealthReport {
            not_ready_reason: Some("it is starting".into()),
            figures: RoleMetrics::Starting,
        };
        self.0.borrow().as_ref().map_or_else(starting, |read| read())
    }
}
