//! One I/O queue, which is a connection of its own.

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::LocalBoxFuture;
use weir_engine::budget::EarlyData;
use weir_engine::volume::{IoError, Reply};
use weir_host::Host;
use weir_host::net::Detached;
use weir_nvme::target::{Connect, Dialect, Io, Replies};
use weir_nvme::{Status, Violation};

use super::association::Association;
use super::commands;
use crate::front::session::{Join, Queue, Session, Socket, Ticket};
use crate::route::Client;

const TERMINATED_WITHIN: Duration = Duration::from_secs(1);

pub struct IoQueue {
    pub session: Rc<Session>,
    pub association: Rc<Association>,
    pub socket: Socket<Unread>,
    pub replies: Rc<Replies>,
}

pub struct Unread {
    pub bytes: BytesMut,
    pub backlog: Backlog,
}

/// The commands that have been parsed, and wait for room. The data of those that came behind another is counted.
pub type Backlog = VecDeque<(Io, Option<EarlyData>)>;

/// Returns a queue that is on its way to its volume's thread. A new one has yet to be accepted, for a controller.
pub fn join(
    stream: Detached,
    unread: Unread,
    dialect: Dialect,
    has_multipath: bool,
    new: Option<(Connect, u16)>,
) -> Join {
    Box::new(move |session| {
        let Some((association, socket)) =
            session.queue::<Association>().zip(Socket::attach(&session, stream))
        else {
            return session.peer.disconnect();
        };
        association.ledger.has_multipath.get_or_init(|| has_multipath);
        let replies = Rc::new(Replies::new(dialect));
        new.inspect(|(connect, controller)| connect.accept(&replies, *controller));
        let queue = Rc::new(IoQueue { session: session.clone(), association, socket, replies });
        session.add(queue.clone());
        let sender = queue.clone();
        session.host().spawn(async move { sender.socket.pump(&sender.replies.outbox).await });
        session.host().spawn(async move {
            commands::serve(&queue, unread).await;
            queue.session.peer.disconnect();
        });
    })
}

/// Tells a host what it has done wrong, before it is disconnected.
pub async fn terminate(host: &Host, replies: &Replies, violation: Violation) {
    tracing::warn!(%violation, "dropping an NVMe host");
    replies.terminate(violation);
    let _ = host.timeout(TERMINATED_WITHIN, replies.outbox.flushed()).await;
}

fn ends_path(error: &IoError) -> bool {
    matches!(error, IoError::Closed | IoError::Cancelled | IoError::ClaimAgain | IoError::Fenced)
}

impl Queue for IoQueue {
    /// Any other error that a host is sent reaches its guest after five retries with no pause. So there is none for passing
    /// trouble.
    fn answer(&self, Ticket { tag, .. }: Ticket, outcome: Result<Reply, IoError>) {
        let (replies, ledger) = (&self.replies, &self.association.ledger);
        // The ledger must not have a later write begin in place of one that may yet be applied.
        if outcome.as_ref().is_err_and(ends_path) {
            self.session.peer.disconnect();
        }
        let Some(command) = ledger.end(tag, outcome.is_ok()) else { return };
        match outcome {
            Ok(Reply::Done) => replies.complete(command, Status::SUCCESS),
            Ok(Reply::Data(parts)) => replies.data(command, parts),
            Ok(Reply::Spans(_) | Reply::Outline(_)) => unreachable!("only block status asks for these"),
            Err(IoError::NoSpace) => replies.complete(command, Status::CAPACITY_EXCEEDED),
            Err(IoError::Unreadable) => replies.complete(command, Status::UNREADABLE),
            Err(IoError::InDoubt) => replies.complete(command, Status::INTERNAL_ERROR),
            Err(IoError::Closed | IoError::Cancelled | IoError::ClaimAgain | IoError::Fenced) => {}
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
        Box::pin(async {
            leaving.await.map(|(stream, unread)| {
                join(stream, unread, self.replies.dialect(), self.association.ledger.has_multipath(), None)
            })
        })
    }
}
