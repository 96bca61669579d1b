//! Stands for a [controller](super::controller) on its volume's thread, as a queue that takes no requests.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures::channel::{mpsc, oneshot};
use futures::future::{LocalBoxFuture, join3, ready, select};
use weir_engine::volume::{IoError, Reply};
use weir_nvme::Status;
use weir_wire::types::nvme_hosts::Sighting;

use super::ledger::Ledger;
use crate::front::session::{Join, Queue, Session, Ticket};
use crate::route::Client;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A renewal that was sent before this wait no longer counts as prompt after it.
const SIZE_CHECKED_WITHIN: Duration = Duration::from_secs(2);

/// What the controller is told. It learns of the session's end when the channel closes.
pub enum Event {
    Size(u64),
    CheckSize(oneshot::Sender<u64>),
    /// Whether the host should keep to its other paths, since no node is in reach.
    CutOff(bool),
}

pub struct Association {
    session: Rc<Session>,
    events: RefCell<Option<mpsc::UnboundedSender<Event>>>,
    /// Whether the attachment names another gateway after this one.
    has_standby: bool,
    pub ledger: Ledger,
}

/// This must join before the controller's I/O queues.
pub fn join(events: mpsc::UnboundedSender<Event>, has_standby: bool, host: Sighting) -> Join {
    Box::new(move |session| {
        session.peer.nvme_host.get_or_init(|| host);
        let association = Rc::new(Association {
            session: session.clone(),
            events: Some(events).into(),
            has_standby,
            ledger: Ledger::new(session.clone()),
        });
        session.add(association.clone());
        session.host().spawn(async move {
            let peer = &association.session.peer;
            let serve =
                join3(association.report_size(), association.make_way(), association.answer_in_time());
            select(pin!(peer.changed.until(|| peer.is_disconnected())), pin!(serve)).await;
        });
    })
}

impl Association {
    /// Returns the status for a request that reaches past `size_bytes`. The host may know of a [growth](super::size) from another path.
    pub async fn status_past_end(&self, size_bytes: u64) -> Status {
        let ((answer, answered), route) = (oneshot::channel(), self.session.volume.route());
        self.tell(Event::CheckSize(answer));
        let present = match self.session.host().timeout(SIZE_CHECKED_WITHIN, answered).await {
            Ok(answer) => answer.ok(),
            // A controller that cannot save answers no lookup, but its renewals have brought whatever it has told anybody.
            Err(_) => route.cell.has_fresh_news().then(|| route.limits.size_bytes()),
        };
        if present.is_some_and(|it| it <= size_bytes) { Status::OUT_OF_RANGE } else { Status::PATH_ERROR }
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
            self.session.host().sleep(LOOK_EVERY).await;
        }
    }

    /// A path that has timed out takes all its other commands along, and cannot be connected again without a controller. It is
    /// left to do so only if the fault may be this gateway's, and the host has a standby to try.
    async fn answer_in_time(&self) {
        let route = self.session.volume.route();
        loop {
            self.session.host().sleep(LOOK_EVERY).await;
            let may_do_better =
                self.has_standby && !route.cell.are_controllers_away() && !route.limits.is_capped();
            if self.ledger.may_send_back() && !may_do_better {
                self.ledger.send_back_overdue();
            }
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

    fn close(&self) {
        self.events.take();
        self.ledger.close();
    }

    fn is_parked(&self) -> bool {
        true
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Join>> {
        let carried = self.events.take().zip(self.session.peer.nvme_host().cloned());
        Box::pin(ready(carried.map(|(events, host)| join(events, self.has_standby, host))))
    }
}
