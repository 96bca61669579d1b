//! One NBD connection, which is the only queue of its session.

use std::cell::Cell;
use std::rc::Rc;

use bytes::BytesMut;
use futures::future::LocalBoxFuture;
use weir_engine::volume::{IoError, Reply};
use weir_host::net::Detached;
use weir_nbd::{Dialect, Errno, Replies};

use super::requests;
use crate::changes::Changes;
use crate::front::session::{Join, Queue, Session, Socket, Ticket};
use crate::route::Client;

pub struct Connection {
    pub session: Rc<Session>,
    pub dialect: Dialect,
    pub socket: Socket<BytesMut>,
    pub replies: Replies,
    /// There is one for each of the admission's bases.
    pub changes: Vec<Changes>,
    /// Whether the client has closed its end after a disconnect request, which the reader has yet to reach.
    pub has_said_goodbye: Cell<bool>,
}

/// Returns a connection that is on its way to its volume's thread. `unread` has come from the stream already.
pub fn join(stream: Detached, unread: BytesMut, dialect: Dialect) -> Join {
    Box::new(move |session| {
        let Some(socket) = Socket::attach(&session, stream) else { return };
        let connection = Rc::new(Connection {
            session: session.clone(),
            dialect,
            socket,
            replies: Replies::new(dialect),
            changes: session.peer.admission.bases.iter().cloned().map(Changes::since).collect(),
            has_said_goodbye: Cell::new(false),
        });
        session.add(connection.clone());
        let sender = connection.clone();
        session.host().spawn(async move { sender.socket.pump(&sender.replies.outbox).await });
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
        self.socket.close();
    }

    fn is_parked(&self) -> bool {
        self.socket.is_parked()
    }

    fn detach(&self) -> LocalBoxFuture<'_, Option<Join>> {
        let leaving = self.socket.detach();
        Box::pin(async { leaving.await.map(|(stream, unread)| join(stream, unread, self.dialect)) })
    }
}
