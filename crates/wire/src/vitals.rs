//! How one process is doing, by its own account. It is asked by whoever runs the role, not over the wire.

use std::cell::RefCell;
use std::rc::Rc;

use crate::latency::Latencies;
use crate::status::{Counters, NodeLoad, Status};

#[derive(Clone, Debug)]
pub struct Vitals {
    /// Why it is not ready, in plain words.
    pub hindrance: Option<String>,
    pub figures: Figures,
}

#[derive(Clone, Debug)]
pub enum Figures {
    Starting,
    Node(Counters, NodeLoad),
    Gateway {
        counted: Counters,
        timed: Box<Latencies>,
        /// How many are serving volumes.
        threads: u32,
    },
    Active(Box<Status>),
    /// With the active controller's address, if it is known.
    Standby(Option<String>),
    Directory {
        is_active: bool,
    },
}

type Reader = Box<dyn Fn() -> Vitals>;

/// Lets the owner of a role look inside it. The role does no work for it until somebody looks.
#[derive(Clone, Default)]
pub struct Monitor(Rc<RefCell<Option<Reader>>>);

impl Monitor {
    pub fn attach(&self, read: impl Fn() -> Vitals + 'static) {
        self.0.replace(Some(Box::new(read)));
    }

    pub fn read(&self) -> Vitals {
        let starting = || Vitals { hindrance: Some("it is starting".into()), figures: Figures::Starting };
        self.0.borrow().as_ref().map_or_else(starting, |read| read())
    }
}
