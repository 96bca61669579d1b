//! The client's end of an RPC connection. A link connects when it is first used, and again after a failure or an
//! idle close.
//!
//! A link with [`Relays`] also goes around a dead path. It takes a path for dead when the server is silent on it and
//! answers on another, so a server that is merely slow or paused loses no call.
//!
//! A path that loses large packets, as with a wrong MTU, is as silent as a dead one. Each connection begins with a large
//! ping and repeats it while in use, and no reply can overtake its pong. After a connection that got no answer, calls wait for the pong too. So small calls never vouch for a path on which
//! no block could pass.

use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use rustc_hash::FxHashMap;
use weir_core::StoreId;
use weir_host::{Backoff, Host, Inbox, Instant, Outbox, Signal, Task};

use super::connect::{Connector, Path, Relays};
use super::frame::{self, Frame, FrameError, Head, Kind, LARGE_PING, Parsed};
use super::unsent::Unsent;
use super::{Addressee, AnyCall, Call, LinkError, Role, cluster_name};

const PING_AFTER: Duration = Duration::from_secs(1);
const LARGE_PING_EVERY: Duration = Duration::from_secs(5);
/// A peer that leaves this many pings unanswered is given up on.
const MAX_PINGS: u32 = 4;
/// A link with relays pings after this much silence, and looks for another path after as much again.
const PROBE_AFTER: Duration = Duration::from_millis(150);
/// A server that has just woken up answers on the old path about as soon as on the new one.
const LAST_CHANCE: Duration = Duration::from_millis(50);
/// A link that has not been used for this long since it found a relay tries the direct path again, which may only have been slow.
const REROUTED_FOR: Duration = Duration::from_secs(5);
/// How often a relayed link that is in use tries the direct path.
const RETRY_DIRECT: Backoff = Backoff { first: Duration::from_secs(1), longest: Duration::from_secs(4) };
/// The first bytes of the alert with which a TLS server answers anything that is not TLS.
const TLS_ALERT: [u8; 2] = [0x15, 0x03];
/// Calls to a peer that does not read fail, rather than pile up.
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Those who wait for room go on once no more than this is [`Unsent`]. It keeps a fast link busy, and leaves room for the
/// largest payload.
const ROOM_BELOW_BYTES: usize = 15 << 20;

/// A connection to one server, which is remade as needed. Dropping the link fails its pending calls.
pub struct Link {
    connector: Connector,
    current: RefCell<Option<(Rc<Connection>, Task)>>,
}

#[derive(Default)]
struct Connection {
    unsent: Unsent,
    outbox: Outbox,
    /// Those who wait for room hold this in turn.
    next_to_send: tokio::sync::Mutex<()>,
    last_call: Cell<u64>,
    /// The value of `last_call` when the link was last asked whether it is idle.
    last_call_before: Cell<u64>,
    calls: RefCell<FxHashMap<u64, Progress>>,
    /// Whether something was sent and nothing has been heard since.
    awaiting: Cell<bool>,
    sent: Signal,
    times_heard: Cell<u64>,
    heard_at: Cell<Option<Instant>>,
    peer_version: Cell<Option<u8>>,
    failure: RefCell<Option<LinkError>>,
    is_relayed: Cell<bool>,
    /// A better path than this connection's, for the next connection to use.
    better_path: RefCell<Option<Path>>,
    /// When it failed because that path had answered first.
    rerouted_at: Cell<Option<Instant>>,
    /// It was made in the place of such a path, which had gone unused. So the next is taken however old it is.
    is_second_try: Cell<bool>,
}

enum Progress {
    Waiting(Option<Waker>),
    Answered { message: Bytes, payload: Bytes },
}

impl Link {
    pub fn new(host: &Host, address: &str) -> Self {
        let connector = Connector {
            host: host.clone(),
            address: address.into(),
            addressee: Rc::default(),
            relays: None,
            runs_behind: false,
            refusal_believed_until: Rc::default(),
            is_unanswered: Rc::default(),
            searches: Rc::default(),
        };
        Self { connector, current: RefCell::new(None) }
    }

    /// Returns a link to the same server, which has a connection of its own.
    pub fn another(&self) -> Self {
        let is_unanswered = Rc::new(Cell::new(self.connector.is_unanswered.get()));
        Self {
            connector: Connector { is_unanswered, searches: Rc::default(), ..self.connector.clone() },
            current: RefCell::new(None),
        }
    }

    pub fn with_relays(mut self, relays: Relays) -> Self {
        self.connector.relays = Some(relays);
        self
    }

    /// Has the link [give way](weir_host::Platform::run_behind) to the work that clients wait for.
    pub fn running_behind(mut self) -> Self {
        self.connector.runs_behind = true;
        self
    }

    /// Has any other server refuse the link's calls. They then fail as they do if nobody listens.
    pub fn meant_for(self, addressee: Addressee) -> Self {
        self.connector.addressee.replace(Some(addressee));
        self
    }

    /// Works like [`Self::meant_for`] from the next call on, for a caller that learns its store once the link is in use.
    pub fn keep_to_cell_of(&self, store: StoreId) {
        let addressee = Addressee::in_cell_of(store);
        if self.connector.addressee.replace(Some(addressee.clone())).as_ref() != Some(&addressee)
            && let Some((connection, _)) = &*self.current.borrow()
        {
            connection.address_to(&addressee);
        }
    }

    pub fn is_relayed(&self) -> bool {
        let current = self.current.borrow();
        current
            .as_ref()
            .is_some_and(|(connection, _)| connection.is_relayed.get() && !connection.outbox.is_closed())
    }

    /// Finds out whether the server answers on a new connection: through this `relay` alone, or else a direct one.
    pub fn try_path(&self, server: Role, relay: Option<String>) -> impl Future<Output = bool> + use<> {
        let connector = self.connector.clone();
        async move {
            match relay {
                Some(relay) => connector.find_path_through(relay, server).await.is_some(),
                None => connector.find_direct_path(server).await.is_some(),
            }
        }
    }

    pub fn address(&self) -> &str {
        &self.connector.address
    }

    /// Returns a count that changes whenever something arrives.
    pub fn times_heard(&self) -> u64 {
        self.current.borrow().as_ref().map_or(0, |(connection, _)| connection.times_heard.get())
    }

    /// Returns when something last arrived over the present connection.
    pub fn heard_at(&self) -> Option<Instant> {
        self.current.borrow().as_ref()?.0.heard_at.get()
    }

    /// Returns the version of the peer's release, once it has answered on the present connection.
    pub fn peer_version(&self) -> Option<u8> {
        self.current.borrow().as_ref()?.0.peer_version.get()
    }

    /// Whether so much waits to be sent that more would only lengthen the queue.
    pub fn is_backed_up(&self) -> bool {
        let current = self.current.borrow();
        current.as_ref().is_some_and(|(connection, _)| connection.unsent.bytes() > ROOM_BELOW_BYTES)
    }

    /// Whether a call may be sent without [waiting for room](Self::wait_for_room).
    pub fn has_room(&self) -> bool {
        let current = self.current.borrow();
        !self.is_backed_up()
            && current.as_ref().is_none_or(|(connection, _)| connection.next_to_send.try_lock().is_ok())
    }

    /// Waits in turn until little is queued, or the connection fails. The call must then be sent at once. Callers who
    /// together may have more to send than a link queues must do this, or they would fail it though its peer is reading.
    pub async fn wait_for_room(&self) -> Result<(), LinkError> {
        let Some(connection) = self.current.borrow().as_ref().map(|(connection, _)| connection.clone())
        else {
            return Ok(());
        };
        let _turn = connection.next_to_send.lock().await;
        connection.unsent.drained_to(ROOM_BELOW_BYTES).await;
        connection.failure.borrow().clone().map_or(Ok(()), Err)
    }

    /// Sends a call at once, whether or not the result is awaited. There is no time limit while the peer lives.
    pub fn call_with<C: Call>(&self, call: &C, payload: Bytes) -> Pending<C> {
        self.call_any(AnyCall::of(call), payload).of_type()
    }

    pub fn call_any(&self, call: AnyCall<'_>, payload: Bytes) -> AnyPending {
        let connection = self.connection(call.server);
        if connection.unsent.bytes() + connection.outbox.queued_bytes() > MAX_QUEUED_BYTES {
            connection.fail(LinkError::Congested);
        }
        let id = connection.last_call.get() + 1;
        connection.last_call.set(id);
        connection.calls.borrow_mut().insert(id, Progress::Waiting(None));
        connection.unsent.send(
            &connection.outbox,
            Head { kind: Kind::Call, method: call.method, call: id },
            call.message,
            payload,
        );
        connection.awaiting.set(true);
        connection.sent.raise();
        AnyPending { connection, id }
    }

    /// Makes a call with no payload either way.
    pub fn call<C: Call>(&self, call: &C) -> impl Future<Output = Result<C::Reply, LinkError>> + use<C> {
        let pending = self.call_with(call, Bytes::new());
        async move { Ok(pending.await?.0) }
    }

    /// Closes the connection if no call has been made since the last time, and nothing is still to come.
    pub fn close_if_idle(&self) {
        self.current.borrow_mut().take_if(|(connection, _)| {
            let last_call = connection.last_call.get();
            connection.last_call_before.replace(last_call) == last_call && !connection.expects_more()
        });
    }

    fn connection(&self, server: Role) -> Rc<Connection> {
        let mut current = self.current.borrow_mut();
        if let Some((connection, _)) = current.as_ref().filter(|(old, _)| !old.is_finished()) {
            return connection.clone();
        }
        let (connection, old) = (Rc::new(Connection::default()), current.as_ref().map(|(old, _)| old));
        let rerouted_at = old.filter(|old| !old.is_second_try.get()).and_then(|old| old.rerouted_at.get());
        connection
            .is_second_try
            .set(rerouted_at.is_some_and(|at| self.connector.host.now() - at > REROUTED_FOR));
        let path = old.and_then(|old| old.better_path.take()).filter(|_| !connection.is_second_try.get());
        if let Some(addressee) = &*self.connector.addressee.borrow() {
            connection.address_to(addressee);
        } else if let Some(name) = self.connector.host.cluster_name().filter(|_| server == Role::Controller) {
            frame::send(&connection.outbox, cluster_name::HEAD, &name, LARGE_PING);
        } else {
            connection.ping(LARGE_PING);
        }
        if let Some(named) = self.connector.host.principal() {
            frame::send(
                &connection.outbox,
                super::principal::HEAD,
                &super::principal::message(named),
                Bytes::new(),
            );
        }
        let driver = Driver(connection.clone());
        let task = self.connector.host.spawn_scoped(driver.run(self.connector.clone(), server, path));
        *current = Some((connection.clone(), task));
        connection
    }
}

/// Fails the connection however its task ends.
struct Driver(Rc<Connection>);

impl Driver {
    async fn run(self, connector: Connector, server: Role, path: Option<Path>) {
        let (connection, host) = (&*self.0, &connector.host);
        let Path { stream, relay } = match path {
            Some(path) => path,
            None => match connector.connect(server).await {
                Ok(path) => path,
                Err(error) => return connection.fail(error),
            },
        };
        connector.is_unanswered.set(true);
        let _seeker = relay.as_ref().map(|relay| {
            tracing::warn!(
                server = &*connector.address,
                relay,
                "going through a relay: the direct path is dead"
            );
            connection.is_relayed.set(true);
            let (shared, connector) = (self.0.clone(), connector.clone());
            host.spawn_scoped(async move { shared.seek_direct_path(&connector, server).await })
        });
        let _watcher = connector.relays.is_some().then(|| {
            let (shared, connector) = (self.0.clone(), connector.clone());
            host.spawn_scoped(async move {
                shared.fail(shared.watch_path(&connector, server, relay.as_deref()).await);
            })
        });
        // The reader and the writer are separate tasks, so that a reply does not poll the writer, nor a call the
        // reader.
        let (shared, writing, writers_host) = (self.0.clone(), stream.clone(), host.clone());
        let runs_behind = connector.runs_behind;
        if runs_behind {
            host.run_behind();
        }
        let _writer = host.spawn_scoped(async move {
            if runs_behind {
                writers_host.run_behind()
            } else {
                writers_host.run_last()
            }
            select(pin!(shared.unsent.feed(&shared.outbox)), pin!(shared.outbox.pump(&*writing))).await;
            writing.close();
        });
        let (replies, silence) = (
            pin!(connection.take_replies(host, Inbox::new(stream), &connector.is_unanswered)),
            pin!(connection.watch(host)),
        );
        connection.fail(select(replies, silence).await.factor_first().0);
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.fail(LinkError::Broken("closed by this end".into()));
    }
}

impl Connection {
    async fn take_replies(&self, host: &Host, mut inbox: Inbox, is_unanswered: &Cell<bool>) -> LinkError {
        loop {
            let received = self.receive(host, &mut inbox).await;
            is_unanswered.set(false);
            let Frame { head, sender, message, payload } = match received {
                Ok(frame) => frame,
                Err(_)
                    if inbox.buffer.len() < frame::HEADER_BYTES && inbox.buffer.starts_with(&TLS_ALERT) =>
                {
                    return LinkError::Untrusted("the peer requires TLS, and we have no credentials".into());
                }
                Err(error) => return error.into(),
            };
            self.awaiting.set(false);
            self.peer_version.set(Some(sender));
            if head.kind == Kind::Rejection {
                return LinkError::rejection(&message);
            }
            if head.kind == Kind::Misfit {
                return LinkError::Misfit(frame::decode::<String>(&message).unwrap_or_default().into());
            }
            if head.kind == Kind::Reply
                && let Some(progress) = self.calls.borrow_mut().get_mut(&head.call)
                && let Progress::Waiting(Some(waker)) =
                    std::mem::replace(progress, Progress::Answered { message, payload: payload.freeze() })
            {
                waker.wake();
            }
        }
    }

    /// Counts each part of a frame as a sign of life, since a large one may take long to arrive.
    async fn receive(&self, host: &Host, inbox: &mut Inbox) -> Result<Frame, FrameError> {
        loop {
            match frame::parse(&mut inbox.buffer)? {
                Parsed::Frame(frame) => return Ok(frame),
                Parsed::NeedsBytes(bytes) => inbox.fill_towards(bytes).await?,
            }
            self.times_heard.set(self.times_heard.get() + 1);
            self.heard_at.set(Some(host.recently()));
        }
    }

    fn expects_more(&self) -> bool {
        self.awaiting.get() || !self.calls.borrow().is_empty()
    }

    /// A connection that works is left for a better one only between calls, so that calls stay in order.
    fn is_finished(&self) -> bool {
        self.outbox.is_closed() || (self.better_path.borrow().is_some() && !self.expects_more())
    }

    fn signs_of_life(&self) -> u64 {
        self.times_heard.get() + self.outbox.times_unblocked()
    }

    fn address_to(&self, addressee: &Addressee) {
        frame::send(&self.outbox, Addressee::HEAD, addressee, LARGE_PING);
    }

    fn ping(&self, payload: Bytes) {
        frame::send(&self.outbox, Head::bare(Kind::Ping), &(), payload);
    }

    /// Returns once the peer has been silent for too long. An idle link costs nothing.
    async fn watch(&self, host: &Host) -> LinkError {
        let (mut pings, mut tried_large_at) = (0, host.now());
        while pings <= MAX_PINGS {
            self.sent.until(|| self.expects_more()).await;
            if host.now() - tried_large_at >= LARGE_PING_EVERY {
                tried_large_at = host.now();
                self.ping(LARGE_PING);
                self.awaiting.set(true);
            }
            let before = self.signs_of_life();
            host.sleep(PING_AFTER).await;
            pings = if self.signs_of_life() == before { pings + 1 } else { 0 };
            if pings > 0 {
                self.ping(Bytes::new());
            }
        }
        LinkError::Broken("the peer is silent".into())
    }

    /// Returns once the peer is silent on this path, which goes through `relay`, and has answered on another.
    async fn watch_path(&self, connector: &Connector, server: Role, relay: Option<&str>) -> LinkError {
        let host = &connector.host;
        loop {
            self.sent.until(|| self.expects_more()).await;
            let before = self.signs_of_life();
            let is_silent_after = async |time| {
                host.sleep(time).await;
                self.signs_of_life() == before
            };
            if !is_silent_after(PROBE_AFTER).await {
                continue;
            }
            self.ping(Bytes::new());
            while is_silent_after(PROBE_AFTER).await {
                let heard = async { while is_silent_after(PROBE_AFTER).await {} };
                if let Either::Left((Some(path), _)) =
                    select(pin!(connector.find_other_path(server, relay)), pin!(heard)).await
                    && is_silent_after(LAST_CHANCE).await
                {
                    self.better_path.replace(Some(path));
                    self.rerouted_at.set(Some(host.now()));
                    return LinkError::Rerouted;
                }
            }
        }
    }

    async fn seek_direct_path(&self, connector: &Connector, server: Role) {
        for tries in (0..).take_while(|_| self.better_path.borrow().is_none()) {
            let last_call = self.last_call.get();
            connector.host.sleep(RETRY_DIRECT.after(tries)).await;
            self.sent.until(|| self.last_call.get() != last_call).await;
            if let Some(path) = connector.find_direct_path(server).await {
                tracing::info!(server = &*connector.address, "the direct path works again");
                self.better_path.replace(Some(path));
            }
        }
    }

    fn fail(&self, error: LinkError) {
        self.failure.borrow_mut().get_or_insert(error);
        self.outbox.close();
        self.unsent.clear();
        for progress in self.calls.borrow().values() {
            if let Progress::Waiting(Some(waker)) = progress {
                waker.wake_by_ref();
            }
        }
    }
}

/// A call that is in flight. It yields the reply and its payload. Dropping it abandons the reply.
pub struct Pending<C>(AnyPending, PhantomData<fn(C)>);

/// This is the same for a call of any type. It yields the reply undecoded.
pub struct AnyPending {
    connection: Rc<Connection>,
    id: u64,
}

impl AnyPending {
    pub fn of_type<C>(self) -> Pending<C> {
        Pending(self, PhantomData)
    }
}

impl<C> Pending<C> {
    /// Spares the link this call if it is still far back in the queue. Otherwise the peer gets it all the same. No reply may be
    /// awaited afterwards.
    pub fn withdraw(&self) {
        self.0.connection.unsent.withdraw(self.0.id);
    }
}

impl<C: Call> Future for Pending<C> {
    type Output = Result<(C::Reply, Bytes), LinkError>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let (message, payload) = ready!(Pin::new(&mut self.0).poll(cx))?;
        Poll::Ready(Ok((frame::decode(&message)?, payload)))
    }
}

impl Future for AnyPending {
    type Output = Result<(Bytes, Bytes), LinkError>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut calls = self.connection.calls.borrow_mut();
        match (calls.get_mut(&self.id).expect("listed until dropped"), &*self.connection.failure.borrow()) {
            (Progress::Answered { message, payload }, _) => {
                Poll::Ready(Ok((std::mem::take(message), std::mem::take(payload))))
            }
            (Progress::Waiting(_), Some(failure)) => Poll::Ready(Err(failure.clone())),
            (Progress::Waiting(waker), None) => {
                *waker = Some(cx.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl Drop for AnyPending {
    fn drop(&mut self) {
        let _dropped_after_the_borrow = self.connection.calls.borrow_mut().remove(&self.id);
    }
}
