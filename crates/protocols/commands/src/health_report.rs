//! A process's own report of its health. It is read by whoever runs the role, and is not sent over the wire.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_core::Expiry;
use weir_wire::types::latency::Latencies;
use weir_wire::types::usage::Tally;
use weir_wire::types::{Counters, NodeLoad};

use crate::status::Status;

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
    Mover {
        shipments: u64,
        copied_bytes: u64,
    },
}

/// What the volumes and the tenants of a cell use. The tallies begin with the active controller's term.
#[derive(Clone, Debug, Default)]
pub struct UsageReport {
    pub volumes: Vec<VolumeUse>,
    pub tenants: BTreeMap<String, Use>,
}

#[derive(Clone, Debug)]
pub struct VolumeUse {
    pub name: String,
    pub tenant: Option<String>,
    pub used: Use,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Use {
    pub tally: Tally,
    pub size_bytes: u64,
    pub reserved_bytes: u64,
    /// The blocks that it holds, as of the last checkpoint.
    pub stored_bytes: u64,
    /// The space on the nodes, with copies, parity and garbage, but without what snapshots keep.
    pub raw_bytes: u64,
    pub snapshot_raw_bytes: u64,
    /// What the nodes have cached of it and its snapshots.
    pub flash_bytes: u64,
}

type Reader = Box<dyn Fn() -> HealthReport>;
type UsageReader = Box<dyn Fn() -> Option<UsageReport>>;
type ExpiryReader = Box<dyn Fn() -> Vec<Expiry>>;
type RollCall = Box<dyn Fn() -> LocalBoxFuture<'static, ()>>;

/// Lets the owner of a role look inside it. The role does no work for it until somebody looks.
#[derive(Clone, Default)]
pub struct Monitor(Rc<Attached>);

#[derive(Default)]
struct Attached {
    read: RefCell<Option<Reader>>,
    read_usage: RefCell<Option<UsageReader>>,
    read_expiries: RefCell<Option<ExpiryReader>>,
    call_threads: RefCell<Option<RollCall>>,
}

impl Monitor {
    pub fn attach(&self, read: impl Fn() -> HealthReport + 'static) {
        self.0.read.replace(Some(Box::new(read)));
    }

    /// This takes a look at every volume, so it is kept apart from the health report.
    pub fn attach_usage(&self, read: impl Fn() -> Option<UsageReport> + 'static) {
        self.0.read_usage.replace(Some(Box::new(read)));
    }

    /// Only an active controller has this.
    pub fn read_usage(&self) -> Option<UsageReport> {
        self.0.read_usage.borrow().as_ref()?()
    }

    pub fn attach_expiries(&self, read: impl Fn() -> Vec<Expiry> + 'static) {
        self.0.read_expiries.replace(Some(Box::new(read)));
    }

    /// Returns the certificates that any process has reported as due. Only an active controller has them.
    pub fn read_expiries(&self) -> Vec<Expiry> {
        self.0.read_expiries.borrow().as_ref().map(|read| read()).unwrap_or_default()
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
