//! A connection on its way to a thread: from the main thread after its handshake, or from one shard to another.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

use bytes::BytesMut;
use futures::channel::oneshot;
use weir_host::net::Detached;
use weir_host::{Instant, Signal};
use weir_nbd::Dialect;
use weir_wire::writers::ConnectionId;

use super::connection::Connection;
use crate::budget::{CellBudgets, InboxRoom, SharedBudget};
use crate::changes::Base;
use crate::route::{Client, Opened, Resume};

/// What was agreed in the handshake. It holds for the connection on every thread.
#[derive(Clone)]
pub struct Admission {
    pub id: ConnectionId,
    pub opened_at: Instant,
    /// A connection cannot write without this.
    pub opened: Option<Opened>,
    pub dialect: Dialect,
    /// The base of each dirty bitmap that the client has selected.
    pub bases: Vec<Base>,
    pub principal_budget: Arc<SharedBudget>,
    pub gateway_budget: Arc<SharedBudget>,
    pub cell_budgets: CellBudgets,
    pub inbox_room: Arc<InboxRoom>,
    /// The main thread counts the connection, and stays in its cell, until every copy of this has been dropped.
    pub _is_open: Arc<oneshot::Sender<()>>,
}

pub struct Transfer {
    pub stream: Detached,
    /// What has been read from the stream, and is not yet a whole request that has been taken.
    pub unread: BytesMut,
    pub admission: Admission,
}

/// The state that is shared by the task that reads a connection and a route that wants to move it.
#[derive(Default)]
pub struct Pause {
    pub is_wanted: Cell<bool>,
    /// While the reader has stopped, this holds what it has read ahead.
    pub unread: RefCell<Option<BytesMut>>,
    pub changed: Signal,
}

impl Connection {
    /// Stops the reader until the pause is over, and then gives it back its buffer, unless the connection has left.
    pub async fn wait_out_pause(&self, unread: BytesMut) -> Option<BytesMut> {
        self.pause.unread.replace(Some(unread));
        self.pause.changed.raise();
        self.pause.changed.until(|| !self.pause.is_wanted.get() || self.is_disconnected()).await;
        self.pause.unread.take()
    }

    pub(super) async fn until_drained(&self) {
        self.pause.changed.until(|| self.pause.unread.borrow().is_some() || self.is_disconnected()).await;
        self.budget.eased.until(|| self.budget.is_idle()).await;
        self.replies.outbox.drained_to(0).await;
    }

    pub(super) async fn take_off_thread(&self) -> Option<Resume> {
        let unread = self.pause.unread.take().filter(|_| !self.is_disconnected())?;
        let stream = self.stream.take()?;
        // With no stream to close, this only ends the tasks that read and write it.
        self.disconnect();
        self.pause.changed.until(|| Rc::strong_count(&stream) == 1).await;
        let transfer = Transfer { stream: stream.detach().ok()?, unread, admission: self.admission.clone() };
        Some(Box::new(move |route| super::requests::start(route, transfer)))
    }
}
