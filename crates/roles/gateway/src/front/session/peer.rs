//! A session's client as its volume's route sees it: all of its queues together.

use std::cell::{Cell, OnceCell, RefCell};
use std::net::IpAddr;
use std::rc::{Rc, Weak};

use futures::future::{LocalBoxFuture, join_all};
use weir_core::{FencingToken, Role};
use weir_engine::budget::Budget;
use weir_engine::volume::Caller;
use weir_engine::wait_queue::WaitQueue;
use weir_host::{Instant, Signal};
use weir_wire::types::nvme_hosts::Sighting;
use weir_wire::types::writers::{AttachmentId, ConnectionId};

use super::{Admission, Join, Queue, Session};
use crate::route::{Client, Resume};

pub struct Peer {
    pub admission: Admission,
    pub budget: Budget,
    /// Its queues wait for room in one line, or one with small requests would keep a larger one out.
    pub(super) line_for_room: WaitQueue,
    pub nvme_host: OnceCell<Sighting>,
    /// This is raised when the session is paused, goes on or is disconnected, and when a queue parks.
    pub changed: Signal,
    pub(super) session: Weak<Session>,
    queues: RefCell<Vec<Weak<dyn Queue>>>,
    is_paused: Cell<bool>,
    is_disconnected: Cell<bool>,
}

impl Peer {
    pub(super) fn new(admission: Admission, session: Weak<Session>) -> Self {
        let (budget, line_for_room, changed, queues, is_paused, is_disconnected) = Default::default();
        Self {
            admission,
            budget,
            line_for_room,
            nvme_host: OnceCell::new(),
            changed,
            session,
            queues,
            is_paused,
            is_disconnected,
        }
    }

    /// Whether the queues should take no more requests for now, so that the session can move to another thread.
    pub fn is_paused(&self) -> bool {
        self.is_paused.get()
    }

    pub(super) fn add(&self, queue: &Rc<dyn Queue>) {
        let mut queues = self.queues.borrow_mut();
        queues.retain(|other| other.strong_count() > 0);
        queues.push(Rc::downgrade(queue));
    }

    pub(super) fn queues(&self) -> Vec<Rc<dyn Queue>> {
        self.queues.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

pub fn name_of_client(identity: Option<String>, origin: Option<IpAddr>) -> String {
    match (identity, origin.filter(|address| !address.is_loopback())) {
        (Some(identity), Some(address)) => format!("{identity} from {address}"),
        (Some(identity), None) => identity,
        (None, Some(address)) => format!("a client from {address}"),
        (None, None) => "a local client".into(),
    }
}

impl Caller for Peer {
    /// A closed socket does not show that, since the client may have asked for its last answers first.
    fn has_hung_up(&self) -> bool {
        self.is_disconnected()
    }

    fn is_background(&self) -> bool {
        self.admission.is_background
    }
}

impl Client for Peer {
    fn name(&self) -> String {
        let identity = self.admission.identity.as_ref().map(ToString::to_string);
        let identity = self.nvme_host().map(Sighting::name).or(identity);
        name_of_client(identity, self.admission.origin)
    }

    fn nvme_host(&self) -> Option<&Sighting> {
        self.nvme_host.get()
    }

    fn attachment(&self) -> Option<AttachmentId> {
        self.admission.id.attachment
    }

    fn as_host(&self) -> Option<ConnectionId> {
        self.admission.needs_attachment.then_some(self.admission.id)
    }

    fn fencing_token(&self) -> FencingToken {
        self.admission.id.fencing_token
    }

    fn tenant(&self) -> Option<String> {
        let identity = self.admission.identity.as_ref()?;
        matches!(identity.role(), Role::Tenant | Role::TenantAdmin).then(|| identity.name().into())
    }

    fn opened_at(&self) -> Option<Instant> {
        Some(self.admission.opened_at)
    }

    fn disconnect(&self) {
        self.is_disconnected.set(true);
        self.queues().iter().for_each(|queue| queue.close());
        self.changed.raise();
        self.budget.eased.raise();
    }

    fn is_disconnected(&self) -> bool {
        self.is_disconnected.get()
    }

    fn note_write(&self) {
        self.admission.conduct.iter().for_each(|it| it.note_write());
    }

    fn end_use(&self) {
        self.admission.conduct.iter().for_each(|it| it.note_final());
    }

    fn flushed(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {
            join_all(self.queues().into_iter().map(Queue::flushed)).await;
        })
    }

    fn set_paused(&self, is_paused: bool) {
        self.is_paused.set(is_paused);
        self.changed.raise();
    }

    fn drained(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {
            let are_parked = || self.queues().iter().all(|queue| queue.is_parked());
            self.changed.until(|| are_parked() || self.is_disconnected()).await;
            self.budget.eased.until(|| self.budget.is_idle()).await;
            self.flushed().await;
        })
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Resume>> {
        Box::pin(async {
            let queues = (!self.is_disconnected()).then(|| self.queues())?;
            let leaving = Vec::from_iter(queues.iter().map(|queue| queue.detach()));
            self.disconnect();
            let joins: Vec<Join> = join_all(leaving).await.into_iter().collect::<Option<_>>()?;
            let admission = self.admission.clone();
            let resume: Resume = Box::new(move |route| {
                let session = Session::open(route, admission);
                joins.into_iter().for_each(|join| join(session.clone()));
            });
            Some(resume)
        })
    }
}
