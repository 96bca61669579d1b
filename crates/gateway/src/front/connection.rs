//! NBD connections: the handshake, and then a task for each request.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use weir_host::Inbox;
use weir_host::net::{Listener, Stream};
use weir_nbd::{Command, Errno, Parsed, REQUEST_HEADER_BYTES, Session};
use weir_wire::forward::Operation;

use super::charge::Charge;
use super::client::Client;
use super::doubt::Doubt;
use super::exports::Exports;
use crate::Gateway;
use crate::discovery::Found;
use crate::route::Route;
use crate::volume::{IoError, Reply, Request};

/// Long enough to outlast the absence of a controller, since it takes one to find a volume.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
/// A write that is no larger is read before there is room for it, since the inbox reads that far ahead anyway.
const UNCHARGED_WRITE_BYTES: usize = REQUEST_HEADER_BYTES + (64 << 10);
/// The longest reply to a request for block status.
const STATUS_BYTES: u64 = 32 << 10;

pub async fn serve_clients(gateway: Rc<Gateway>, listener: Box<dyn Listener>) {
    let host = &gateway.shared.host;
    loop {
        match listener.accept().await {
            Ok(stream) => host.spawn(serve_client(gateway.clone(), stream)),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                host.sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_client(gateway: Rc<Gateway>, stream: Rc<dyn Stream>) {
    let host = &gateway.shared.host;
    let exports = Exports(&gateway);
    let origin = stream.origin();
    let handshake = host.timeout(HANDSHAKE_WITHIN, weir_nbd::negotiate(stream, host.tls(), &exports));
    let Session { export, stream, inbox, dialect } =
        match gateway.lobby.hold(origin, Box::pin(handshake)).await {
            Some(Ok(Ok(session))) => session,
            Some(Ok(Err(error))) => return tracing::debug!(%error, "a handshake ended without an export"),
            Some(Err(_)) | None => return tracing::debug!("a client did not finish its handshake"),
        };
    let (Found { guard, info, ticket }, account) = export;
    let route = gateway.routes.to(&gateway, &guard.cell, info);
    let doubt = Doubt::new(host.now(), route.mark());
    let client = Rc::new(Client::new(stream, dialect, ticket, account, doubt));
    let writer = client.clone();
    host.spawn(async move {
        let _ = writer.replies.outbox.pump(&*writer.stream).await;
        writer.close();
    });

    Box::pin(route.welcome(host, &client)).await;
    match take_requests(&gateway, &route, &client, inbox).await {
        Ok(()) => {
            client.budget.eased.until(|| client.budget.is_idle() || client.replies.outbox.is_closed()).await;
            client.replies.outbox.drained_to(0).await;
        }
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {
            tracing::warn!(%error, "dropping a client")
        }
        Err(_) => {}
    }
    client.close();
    route.see_off(&client);
}

/// Returns `Ok` when the client says goodbye.
async fn take_requests(
    gateway: &Rc<Gateway>,
    route: &Rc<Route>,
    client: &Rc<Client>,
    mut inbox: Inbox,
) -> io::Result<()> {
    // For the write that has just arrived, if it was large.
    let mut prepaid = None;
    while !client.replies.outbox.is_closed() {
        match client
            .dialect
            .parse(&mut inbox.buffer)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?
        {
            Parsed::NeedsBytes(bytes) if bytes <= UNCHARGED_WRITE_BYTES => {
                fill(client, &mut inbox, bytes).await?
            }
            Parsed::NeedsBytes(bytes) => {
                let charge =
                    Charge::wait_for(gateway, route, client, (bytes - REQUEST_HEADER_BYTES) as u64).await;
                charge.unless_stalled(fill(client, &mut inbox, bytes)).await.transpose()?;
                prepaid = Some(charge);
            }
            Parsed::Request(request) => {
                let bytes = match request.command {
                    Command::Read | Command::Write(_) => request.bytes.into(),
                    _ => 0,
                };
                let held_bytes =
                    if matches!(request.command, Command::Status { .. }) { STATUS_BYTES } else { bytes };
                let charge = match prepaid.take() {
                    Some(charge) => charge,
                    None => Charge::wait_for(gateway, route, client, held_bytes).await,
                };
                let writes =
                    matches!(request.command, Command::Write(_) | Command::Trim | Command::Zero { .. });
                if writes && client.is_overtaken.get() {
                    break;
                }
                client.note_taken_in(if writes { bytes } else { 0 });
                let route = route.clone();
                gateway.shared.host.spawn(async move {
                    answer(&charge.gateway, &route, &charge.client, request).await;
                    charge.settle().await;
                });
            }
            Parsed::Invalid(request, errno, why) => {
                prepaid = None;
                let charge = Charge::wait_for(gateway, route, client, 0).await;
                client.replies.error(request.cookie, errno, why);
                gateway.shared.host.spawn(charge.settle());
            }
            Parsed::Disconnect => {
                client.is_departing.set(true);
                return Ok(());
            }
        }
    }
    Err(io::ErrorKind::ConnectionAborted.into())
}

async fn fill(client: &Client, inbox: &mut Inbox, bytes: usize) -> io::Result<()> {
    let is_between_requests = inbox.buffer.is_empty();
    let mut fill = pin!(inbox.fill(bytes));
    poll_fn(|cx| {
        let filled = fill.as_mut().poll(cx);
        match filled {
            Poll::Pending if client.stream.is_behind() => client.note_held_back(),
            Poll::Pending => client.note_nothing_to_read(is_between_requests),
            Poll::Ready(_) => {}
        }
        filled
    })
    .await
}

async fn answer(gateway: &Gateway, route: &Route, client: &Rc<Client>, request: weir_nbd::Request) {
    let replies = &client.replies;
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
    let (meter, host) = (&route.cell.latency, &gateway.shared.host);
    let started = meter.read_clock();
    gateway.lone_client.note_request(host, started);
    let outcome = route.execute(client, &Request { operation, offset, bytes, data }, started).await;
    gateway.lone_client.note_answer(host, meter.last_reading());
    if outcome.is_ok() {
        meter.record(operation, started);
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
        Err(IoError::Closed | IoError::Cancelled) => client.close(),
    }
}
