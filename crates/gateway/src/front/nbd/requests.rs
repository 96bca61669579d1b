//! A connection after its handshake: reading its requests, and a task that answers each.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use weir_host::Inbox;
use weir_nbd::{Command, Dialect, Errno, Negotiated, Parsed, REQUEST_HEADER_BYTES};
use weir_wire::forward::Operation;

use super::connection::Connection;
use super::reservation::Reservation;
use crate::front::Front;
use crate::front::exports::Export;
use crate::route::{Client, Session};
use crate::volume::{IoError, Reply, Request};

/// A write that is no larger is read before there is room for it, since the inbox reads that far ahead anyway.
const UNRESERVED_WRITE_BYTES: usize = REQUEST_HEADER_BYTES + (64 << 10);
/// The longest reply to a request for block status.
const STATUS_BYTES: u64 = 32 << 10;

pub async fn serve(front: &Rc<Front>, Negotiated { export, stream, inbox, dialect }: Negotiated<Export>) {
    let (gateway, host) = (&front.gateway, &front.gateway.shared.host);
    let Export { guard, info, connection: id, quota, .. } = export;
    let route = gateway.routes.to(gateway, &guard.cell, info);
    let connection = Rc::new(Connection::new(front.clone(), stream, dialect, quota, route.mark()));
    let sender = connection.clone();
    host.spawn(async move {
        let _ = sender.replies.outbox.pump(&*sender.stream).await;
        sender.disconnect();
    });

    let session = Rc::new(Box::pin(Session::open(host, route, id, connection.clone())).await);
    match take_requests(&connection, &session, dialect, inbox).await {
        Ok(()) => {
            let budget = &connection.budget;
            budget.eased.until(|| budget.is_idle() || connection.is_disconnected()).await;
            connection.replies.outbox.drained_to(0).await;
        }
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%error, "dropping a client")
        }
        Err(_) => {}
    }
    connection.disconnect();
}

/// Returns `Ok` when the client says goodbye.
async fn take_requests(
    connection: &Rc<Connection>,
    session: &Rc<Session>,
    dialect: Dialect,
    mut inbox: Inbox,
) -> io::Result<()> {
    let host = connection.host();
    let reserve = |bytes| Reservation::wait_for(connection, &session.route().limits, bytes);
    // The room for a large write is reserved before its data is read.
    let mut reserved = None;
    while !connection.is_disconnected() {
        let parsed = dialect.parse(&mut inbox.buffer);
        match parsed.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))? {
            Parsed::NeedsBytes(bytes) if bytes <= UNRESERVED_WRITE_BYTES => {
                fill(connection, &mut inbox, bytes).await?
            }
            Parsed::NeedsBytes(bytes) => {
                let reservation = reserve((bytes - REQUEST_HEADER_BYTES) as u64).await;
                reservation.unless_stalled(fill(connection, &mut inbox, bytes)).await.transpose()?;
                reserved = Some(reservation);
            }
            Parsed::Request(request) => {
                let bytes = match request.command {
                    Command::Read | Command::Write(_) => request.bytes.into(),
                    Command::Status { .. } => STATUS_BYTES,
                    _ => 0,
                };
                let reservation = match reserved.take() {
                    Some(reservation) => reservation,
                    None => reserve(bytes).await,
                };
                let writes = request.command.writes();
                if writes && connection.backlog.is_fenced() {
                    break;
                }
                connection.backlog.note_submitted(if writes { bytes } else { 0 });
                let session = session.clone();
                host.spawn(async move {
                    answer(&reservation.connection, &session, request).await;
                    reservation.hold_until_sent().await;
                });
            }
            Parsed::Invalid(request, errno, why) => {
                reserved = None;
                let reservation = reserve(0).await;
                connection.replies.error(request.cookie, errno, why);
                host.spawn(reservation.hold_until_sent());
            }
            Parsed::Disconnect => {
                connection.has_said_goodbye.set(true);
                return Ok(());
            }
        }
    }
    Err(io::ErrorKind::ConnectionAborted.into())
}

async fn fill(connection: &Connection, inbox: &mut Inbox, bytes: usize) -> io::Result<()> {
    let is_between_requests = inbox.buffer.is_empty();
    let mut fill = pin!(inbox.fill(bytes));
    poll_fn(|cx| {
        let filled = fill.as_mut().poll(cx);
        match filled {
            Poll::Pending if connection.stream.is_behind() => connection.backlog.note_held_back(),
            Poll::Pending => connection.backlog.note_nothing_to_read(is_between_requests),
            Poll::Ready(_) => {}
        }
        filled
    })
    .await
}

async fn answer(connection: &Connection, session: &Session, request: weir_nbd::Request) {
    let replies = &connection.replies;
    let weir_nbd::Request { cookie, offset, bytes, command } = request;
    let most_spans = if matches!(command, Command::Status { only_one: true }) { 1 } else { usize::MAX };
    let (operation, data) = match command {
        // Every write that has been answered is durable already.
        Command::Flush | Command::Cache => return replies.done(cookie),
        Command::Read => (Operation::Read, Bytes::new()),
        Command::Write(data) => (Operation::Write, data),
        Command::Trim | Command::Zero { keep_allocated: false } => (Operation::Trim, Bytes::new()),
        Command::Zero { keep_allocated: true } => (Operation::Zero, Bytes::new()),
        Command::Status { .. } => (Operation::Survey, Bytes::new()),
    };
    let (latency, busy_poll) = (&session.route().cell.latency, &connection.front.busy_poll);
    let started = latency.read_clock();
    busy_poll.note_request(connection.host(), started);
    let outcome = session.execute(&Request { operation, offset, bytes, data }, started).await;
    busy_poll.note_answer(connection.host(), latency.last_reading());
    if outcome.is_ok() {
        latency.record(operation, started);
    }
    match outcome {
        Ok(Reply::Done) => replies.done(cookie),
        Ok(Reply::Data(parts)) => replies.data(cookie, offset, parts),
        Ok(Reply::Spans(spans)) => {
            replies.status(cookie, spans.iter().take(most_spans).map(|span| (span.bytes, span.allocated)));
        }
        Err(error @ IoError::NoSpace) => replies.error(cookie, Errno::NoSpace, &error.to_string()),
        Err(error @ IoError::Unreadable) => replies.error(cookie, Errno::Io, &error.to_string()),
        // An error would reach the guest. A broken connection makes the client connect and send it again.
        Err(IoError::Closed | IoError::Cancelled) => connection.disconnect(),
    }
}
