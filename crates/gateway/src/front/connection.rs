//! NBD connections: the handshake, and then a task for each request.

use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use weir_host::Inbox;
use weir_host::net::{Listener, Stream};
use weir_nbd::{Catalog, Command, Errno, Parsed, Session};
use weir_wire::forward::Operation;

use super::client::{Client, MAX_UNREAD_BYTES};
use super::route::Route;
use crate::Gateway;
use crate::cell::Found;
use crate::cell::Meter;
use crate::volume::{IoError, Reply, Request};

/// Long enough to outlast the absence of a controller, since it takes one to find a volume.
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(60);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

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

struct Exports<'a>(&'a Rc<Gateway>);

impl Catalog for Exports<'_> {
    type Export = Found;

    async fn names(&self) -> Vec<String> {
        self.0.atlas.names().await
    }

    async fn find(&self, name: &str) -> Option<(Found, u64)> {
        let found = self.0.atlas.find(self.0, name).await?;
        let size_bytes = found.info.size_bytes;
        Some((found, size_bytes))
    }
}

async fn serve_client(gateway: Rc<Gateway>, stream: Rc<dyn Stream>) {
    let host = &gateway.shared.host;
    let exports = Exports(&gateway);
    let handshake = Box::pin(host.timeout(HANDSHAKE_WITHIN, weir_nbd::negotiate(stream, &exports)));
    let Session { export: Found { cell, info, ticket }, stream, inbox, dialect } = match handshake.await {
        Ok(Ok(session)) => session,
        Ok(Err(error)) => return tracing::debug!(%error, "a handshake ended without an export"),
        Err(_) => return tracing::info!("a client did not finish its handshake"),
    };
    let client = Rc::new(Client::new(stream, dialect, ticket));
    let route = gateway.routes.to(&gateway, &cell, info);
    let writer = client.clone();
    host.spawn(async move {
        let _ = writer.outbox.pump(&*writer.stream).await;
        writer.close();
    });

    Box::pin(route.welcome(host, &client)).await;
    match take_requests(&gateway, &route, &client, inbox).await {
        Ok(()) => {
            client.budget.eased.until(|| client.budget.is_idle() || client.outbox.is_closed()).await;
            client.outbox.drained_to(0).await;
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
    while !client.outbox.is_closed() {
        match client
            .dialect
            .parse(&mut inbox.buffer)
            .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?
        {
            Parsed::NeedsBytes(bytes) => {
                let mut fill = pin!(inbox.fill(bytes));
                poll_fn(|cx| {
                    let filled = fill.as_mut().poll(cx);
                    if filled.is_pending() {
                        client.note_nothing_to_read();
                    }
                    filled
                })
                .await?;
            }
            Parsed::Request(request) => {
                let bytes = if matches!(request.command, Command::Read | Command::Write(_)) {
                    request.bytes.into()
                } else {
                    0
                };
                wait_for_room(gateway, route, client, bytes).await;
                let writes =
                    matches!(request.command, Command::Write(_) | Command::Trim | Command::Zero { .. });
                if writes && client.is_overtaken.get() {
                    break;
                }
                client.note_read(bytes);
                client.budget.take(bytes);
                gateway.budget.take(bytes);
                let (owner, route, client) = (gateway.clone(), route.clone(), client.clone());
                gateway.shared.host.spawn(async move {
                    answer(&route, &client, &route.cell.meter, request).await;
                    client.budget.give_back(bytes);
                    owner.budget.give_back(bytes);
                });
            }
            Parsed::Invalid(request, errno, why) => {
                wait_for_room(gateway, route, client, 0).await;
                client.dialect.reply_error(&client.outbox, request.cookie, errno, why);
            }
            Parsed::Disconnect => {
                client.is_departing.set(true);
                return Ok(());
            }
        }
    }
    Err(io::ErrorKind::ConnectionAborted.into())
}

async fn wait_for_room(gateway: &Gateway, route: &Route, client: &Client, bytes: u64) {
    let has_own_room = || client.budget.admits(bytes, route.terms.is_capped()) || client.outbox.is_closed();
    let gateway_has_room = || gateway.budget.admits_from(&client.budget, bytes) || client.outbox.is_closed();
    if !(has_own_room() && gateway_has_room() && client.outbox.queued_bytes() <= MAX_UNREAD_BYTES) {
        client.note_held_back();
        client.outbox.drained_to(MAX_UNREAD_BYTES).await;
        client.budget.eased.until(has_own_room).await;
        gateway.budget.eased.until(gateway_has_room).await;
    }
}

async fn answer(route: &Route, client: &Rc<Client>, meter: &Meter, request: weir_nbd::Request) {
    let (dialect, outbox) = (client.dialect, &client.outbox);
    let weir_nbd::Request { cookie, offset, bytes, command } = request;
    let most_spans = if matches!(command, Command::Status { only_one: true }) { 1 } else { usize::MAX };
    let (operation, data) = match command {
        // Every write that has been answered is durable already.
        Command::Flush | Command::Cache => return dialect.reply_done(outbox, cookie),
        Command::Read => (Operation::Read, Bytes::new()),
        Command::Write(data) => (Operation::Write, data),
        Command::Trim | Command::Zero { keep_allocated: false } => (Operation::Trim, Bytes::new()),
        Command::Zero { keep_allocated: true } => (Operation::Zero, Bytes::new()),
        Command::Status { .. } => (Operation::Survey, Bytes::new()),
    };
    let started = meter.read_clock();
    let outcome = route.execute(client, &Request { operation, offset, bytes, data }).await;
    if outcome.is_ok() {
        meter.record(operation, started);
    }
    match outcome {
        Ok(Reply::Done) => dialect.reply_done(outbox, cookie),
        Ok(Reply::Data(parts)) => dialect.reply_data(outbox, cookie, offset, &parts),
        Ok(Reply::Spans(spans)) => {
            dialect.reply_status(
                outbox,
                cookie,
                spans.iter().take(most_spans).map(|span| (span.bytes, span.allocated)),
            );
        }
        Err(error @ IoError::NoSpace) => {
            dialect.reply_error(outbox, cookie, Errno::NoSpace, &error.to_string())
        }
        Err(error @ IoError::Unreadable) => {
            dialect.reply_error(outbox, cookie, Errno::Io, &error.to_string())
        }
        // An error would reach the guest. A broken connection makes the client connect and send it again.
        Err(IoError::Closed) => client.close(),
    }
}
