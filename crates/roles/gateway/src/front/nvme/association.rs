//! Stands for a [controller](super::controller) on its volume's thread, as a queue that takes no requests.
//!
//! Where an NBD client would be disconnected at a write, it has the session reopened instead. Meanwhile it holds that write
//! and all that follow, without their data. Then it has the host send them again, over whichever path it prefers by then.
//! To carry them out here would take the volume from a gateway that the host has just gone back to.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{Either, LocalBoxFuture, join3, ready, select};
use weir_host::Signal;
use weir_nvme::target::Replies;
use weir_nvme::{MAX_IO_QUEUES, MAX_QUEUE_ENTRIES, Status};

use crate::front::session::{Join, Queue, Rights, Session, Ticket};
use crate::route::Client;
use crate::volume::{IoError, Reply};

/// A host that keeps to its queues' sizes has no more commands outstanding.
const MAX_HELD: usize = MAX_IO_QUEUES as usize * MAX_QUEUE_ENTRIES as usize;
/// The session has this much in flight while writes are held, so that it does not move to another thread without them.
const HOLDING_BYTES: u64 = 1;
const LOOK_AT_LEASE_EVERY: Duration = Duration::from_secs(1);

/// What the controller is told. It learns of the session's end when the channel closes.
pub enum Event {
    Size(u64),
    /// Whether the host should keep to its other paths, since no node is in reach.
    CutOff(bool),
    Reopen(oneshot::Sender<Rights>),
}

pub struct Association {
    session: Rc<Session>,
    events: RefCell<Option<mpsc::UnboundedSender<Event>>>,
    /// Whether the attachment names another gateway after this one.
    has_standby: bool,
    host_name: String,
    writes_under_way: Cell<usize>,
    /// Each command is kept with the replies of its queue.
    held: RefCell<Vec<(Rc<Replies>, u16)>>,
    may_reopen: Signal,
}

/// This must join before the controller's I/O queues.
pub fn join(events: mpsc::UnboundedSender<Event>, has_standby: bool, host_name: String) -> Join {
    Box::new(move |session| {
        session.volume.reopen_in_place(&host_name);
        let (writes_under_way, held, may_reopen) = Default::default();
        let association = Rc::new(Association {
            session: session.clone(),
            events: Some(events).into(),
            has_standby,
            host_name,
            writes_under_way,
            held,
            may_reopen,
        });
        session.add(association.clone());
        session.host().spawn(async move {
            let peer = &association.session.peer;
            let serve =
                join3(association.report_size(), association.reopen_when_needed(), association.make_way());
            select(pin!(peer.changed.until(|| peer.is_disconnected())), pin!(serve)).await;
        });
    })
}

/// Has the session answer with its volume's size, at an instant at which the lease holds.
pub fn ask_for_size(answer: oneshot::Sender<u64>) -> Join {
    Box::new(move |session| {
        session.host().clone().spawn(async move {
            let (peer, route) = (&session.peer, session.volume.route());
            let leased = route.cell.lease_changed.until(|| route.cell.leased_session().is_some());
            if let Either::Left(_) =
                select(pin!(leased), pin!(peer.changed.until(|| peer.is_disconnected()))).await
            {
                let _ = answer.send(route.limits.size_bytes());
            }
        });
    })
}

impl Association {
    pub fn is_holding(&self) -> bool {
        !self.held.borrow().is_empty()
    }

    pub fn hold(&self, replies: &Rc<Replies>, command: u16) {
        let (peer, count) = (&self.session.peer, self.held.borrow().len());
        if count >= MAX_HELD || peer.is_disconnected() {
            return peer.disconnect();
        }
        if count == 0 {
            peer.budget.take(HOLDING_BYTES);
        }
        self.held.borrow_mut().push((replies.clone(), command));
    }

    pub fn begin_write(&self) {
        self.writes_under_way.update(|count| count + 1);
    }

    /// If the write is to be held, that comes first.
    pub fn end_write(&self) {
        self.writes_under_way.update(|count| count - 1);
        if self.is_holding() {
            self.may_reopen.raise();
        }
    }

    fn tell(&self, event: Event) {
        self.events.borrow().as_ref().map(|events| events.unbounded_send(event));
    }

    async fn report_size(&self) {
        let mut size_bytes = 0;
        loop {
            size_bytes = self.session.volume.route().limits.until_larger_than(size_bytes).await;
            self.tell(Event::Size(size_bytes));
        }
    }

    /// A gateway that is cut off from its cell or its nodes still answers keep-alives, so its host would wait 30 s to try another,
    /// and come back after 10. The last path is kept, since the whole cell may be down.
    async fn make_way(&self) {
        let (Session { peer, volume, .. }, mut was_stuck, mut told) = (&*self.session, false, None);
        let cell = &volume.route().cell;
        while self.has_standby && !peer.is_disconnected() {
            let is_cut_off = cell.nodes.are_out_of_reach();
            if told.replace(is_cut_off) != Some(is_cut_off) {
                self.tell(Event::CutOff(is_cut_off));
            }
            let is_stuck = !peer.budget.is_idle() && (is_cut_off || cell.leased_session().is_none());
            if std::mem::replace(&mut was_stuck, is_stuck) && is_stuck {
                let why = if is_cut_off { "no node is in reach" } else { "the lease has run out" };
                tracing::warn!(client = peer.name(), "sending an NVMe host to its other paths, since {why}");
                peer.disconnect();
            }
            self.session.host().sleep(LOOK_AT_LEASE_EVERY).await;
        }
    }

    async fn reopen_when_needed(&self) {
        loop {
            // So each write begins and ends under one fencing token.
            self.may_reopen.until(|| self.is_holding() && self.writes_under_way.get() == 0).await;
            let (answer, answered) = oneshot::channel();
            self.tell(Event::Reopen(answer));
            let Ok(rights) = answered.await else { return self.session.peer.disconnect() };
            assert_eq!(self.writes_under_way.get(), 0, "no write begins while others are held");
            self.session.reopen(rights);
            self.send_back_held();
        }
    }

    fn send_back_held(&self) {
        let held = self.held.take();
        held.iter().for_each(|(replies, command)| replies.complete(*command, Status::PATH_ERROR));
        if !held.is_empty() {
            self.session.peer.budget.give_back(HOLDING_BYTES);
        }
    }
}

impl Queue for Association {
    fn answer(&self, _: Ticket, _: Result<Reply, IoError>) {
        unreachable!("it takes no requests");
    }

    fn unsent_bytes(&self) -> usize {
        0
    }

    fn flushed(self: Rc<Self>) -> LocalBoxFuture<'static, ()> {
        Box::pin(ready(()))
    }

    /// A held write that was sent back now could be repeated under the old fencing token, so none is.
    fn close(&self) {
        self.events.take();
        if !self.held.take().is_empty() {
            self.session.peer.budget.give_back(HOLDING_BYTES);
        }
    }

    fn is_parked(&self) -> bool {
        true
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Join>> {
        Box::pin(ready(
            self.events.take().map(|events| join(events, self.has_standby, self.host_name.clone())),
        ))
    }
}
