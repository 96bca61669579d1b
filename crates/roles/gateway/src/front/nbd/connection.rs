//! One NBD connection, which is the only queue of its session.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::BytesMut;
use futures::future::LocalBoxFuture;
use weir_host::net::{Detached, Stream};
use weir_nbd::{Dialect, Errno, Replies};

use super::requests;
use crate::changes::Changes;
use crate::front::session::{Join, Queue, Session, Ticket};
use crate::route::Client;
use crate::volume::{IoError, Reply};

pub struct Connection {
    pub session: Rc<Session>,
    pub dialect: Dialect,
    /// The stream is taken out when the connection moves to another thread.
    pub stream: RefCell<Option<Rc<dyn Stream>>>,
    pub replies: Replies,
    /// There is one for each of the admission's bases.
    pub changes: Vec<Changes>,
    /// While the reader is parked, this holds what it has read ahead.
    parked: RefCell<Option<BytesMut>>,
    /// Whether the client has closed its end after a disconnect request, which the reader has yet to reach.
    pub has_said_goodbye: Cell<bool>,
}

/// Returns a connection that is on its way to its volume's thread. `unread` has come from the stream already.
pub fn join(stream: Detached, unread: BytesMut, dialect: Dialect) -> Join {
    Box::new(move |session| {
        let stream = match stream.attach() {
            Ok(stream) => stream,
            Err(error) => return tracing::warn!(%error, "dropping a client that its thread cannot take"),
        };
        let connection = Rc::new(Connection {
            session: session.clone(),
            dialect,
            stream: Some(stream.clone()).into(),
            replies: Replies::new(dialect),
            changes: session.peer.admission.bases.iter().cloned().map(Changes::since).collect(),
            parked: RefCell::default(),
            has_said_goodbye: Cell::new(false),
        });
        session.add(connection.clone());
        let sender = connection.clone();
        session.host().spawn(async move {
            let _ = sender.replies.outbox.pump_warily(sender.session.host(), &*stream).await;
            drop(stream);
            sender.session.peer.disconnect();
        });
        session.host().spawn(async move {
            requests::serve(&connection, unread).await;
            connection.session.peer.disconnect();
        });
    })
}

impl Connection {
    pub fn is_closed(&self) -> bool {
        self.replies.outbox.is_closed()
    }

    pub fn peer_has_closed(&self) -> bool {
        self.stream.borrow().as_ref().is_none_or(|stream| stream.peer_has_closed())
    }

    /// Stops the reader until the pause is over, and then gives it back its buffer, unless the connection has left.
    pub async fn park(&self, unread: BytesMut) -> Option<BytesMut> {
        let peer = &self.session.peer;
        self.parked.replace(Some(unread));
        peer.changed.raise();
        peer.changed.until(|| !peer.is_paused() || self.is_closed()).await;
        self.parked.take()
    }
}

impl Queue for Connection {
    fn answer(&self, Ticket { tag: cookie, offset }: Ticket, outcome: Result<Reply, IoError>) {
        match outcome {
            Ok(Reply::Done) => self.replies.done(cookie),
            Ok(Reply::Data(parts)) => self.replies.data(cookie, offset, parts),
            Ok(Reply::Spans(_) | Reply::Outline(_)) => unreachable!("only block status asks for these"),
            Err(error @ IoError::NoSpace) => self.replies.error(cookie, Errno::NoSpace, &error.to_string()),
            Err(error @ (IoError::Unreadable | IoError::InDoubt)) => {
                self.replies.error(cookie, Errno::Io, &error.to_string())
            }
            // An error would reach the guest. A broken connection makes the client connect and send it again.
            Err(IoError::Closed | IoError::Cancelled | IoError::ClaimAgain | IoError::Fenced) => {
                self.session.peer.disconnect()
            }
        }
    }

    fn unsent_bytes(&self) -> usize {
        self.replies.outbox.queued_bytes()
    }

    fn flushed(self: Rc<Self>) -> LocalBoxFuture<'static, ()> {
        let end = self.replies.outbox.position();
        Box::pin(async move { self.replies.outbox.flushed_to(end).await })
    }

    fn close(&self) {
        self.replies.outbox.close();
        self.stream.borrow().iter().for_each(|stream| stream.close());
    }

    fn is_parked(&self) -> bool {
        self.parked.borrow().is_some()
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Join>> {
        let leaving = self.parked.take().and_then(|unread| Some((self.stream.take()?, unread)));
        Box::pin(async {
            let (stream, unread) = leaving?;
            self.session.peer.changed.until(|| Rc::strong_count(&stream) == 1).await;
            Some(join(stream.detach().ok()?, unread, self.dialect))
        })
    }
}
