//! The server's end of RPC connections: it accepts them, checks who is calling, and hands each call to the role.

use std::cell::{Cell, OnceCell};
use std::marker::PhantomData;
use std::net::IpAddr;
use std::pin::pin;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::Either;
use tokio::sync::Semaphore;
use weir_core::compat::{ClusterVersion, FIRST_VERSION, NotSwitchedOn, VERSION};
use weir_core::{Identity, Role, StoreId};
use weir_host::net::{Listener, Stream};
use weir_host::{ConnectionPermit, ConnectionQuota, HandshakeLimiter, Host, Inbox, Outbox};

use super::frame::{self, Frame, FrameError, Head, Kind, LARGE_PING, Parsed};
use super::{Addressee, Call, Forbidden, cluster_name, connect, principal, relay};

/// No more calls are taken from a peer that has left this much of its replies unread.
const MAX_UNREAD_BYTES: usize = 32 << 20;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const REJECTION_LINGER: Duration = Duration::from_secs(1);
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(10);
/// A controller decides each call as it reads it. Its standbys' pings must not wait for all that one caller has sent.
const MAX_CONTROL_CALLS_PER_STEP: usize = 64;
const MAX_CONNECTIONS: usize = 16_384;
/// A gateway needs three for each of its threads. An operator's scripts may run many commands at once.
const MAX_CONNECTIONS_PER_CALLER: usize = 96;
/// This is larger than any call to a node, so that those calls never wait for a permit.
const LARGE_FRAME_BYTES: usize = 5 << 20;
const LARGE_FRAMES_PER_CALLER: usize = 4;
const LARGE_FRAME_WITHIN: Duration = Duration::from_secs(60);
/// A caller that waits for its turn hears from the server this often, and so does not take the path for dead.
const BEAT: Duration = Duration::from_millis(100);
/// A large frame that has not grown for this many beats gives up a turn that another waits for.
const MAX_SILENT_BEATS: u32 = 10;

/// The calls that a server understands. It is implemented by [`service!`](crate::service).
pub trait Service: Sized + 'static {
    const SERVER: Role;

    /// Whether `role` may make any of the calls.
    fn serves(role: Role) -> bool;

    /// Whether a controller of a named cluster takes this call from somebody who has not said which cluster is meant.
    fn takes_nameless(_method: u16, _message: &[u8]) -> Result<bool, FrameError> {
        Ok(false)
    }

    fn decode(method: u16, message: &[u8], replier: &Replier) -> Result<Self, FrameError>;
}

/// Serves two services on one address.
impl<A: Service, B: Service> Service for Either<A, B> {
    const SERVER: Role = A::SERVER;

    fn serves(role: Role) -> bool {
        A::serves(role) || B::serves(role)
    }

    fn takes_nameless(method: u16, message: &[u8]) -> Result<bool, FrameError> {
        Ok(A::takes_nameless(method, message)? || B::takes_nameless(method, message)?)
    }

    fn decode(method: u16, message: &[u8], replier: &Replier) -> Result<Self, FrameError> {
        match A::decode(method, message, replier) {
            Err(FrameError::UnknownMethod(_)) => B::decode(method, message, replier).map(Either::Right),
            first => first.map(Either::Left),
        }
    }
}

/// Where the reply to one call goes.
#[derive(Clone, Default)]
pub struct Replier {
    connection: Rc<ServerConnection>,
    call: u64,
    caller_version: u8,
    /// The format of the call's message, which is the oldest that can hold it.
    format: u8,
}

#[derive(Default)]
struct ServerConnection {
    outbox: Outbox,
    caller: Option<Identity>,
    /// For whom the caller acts, if not for itself.
    principal: OnceCell<Identity>,
    store_meant: Cell<Option<StoreId>>,
    stream: Option<Weak<dyn Stream>>,
    is_relayed: bool,
    presence: Presence,
}

impl ServerConnection {
    fn caller_has_hung_up(&self) -> bool {
        self.stream.as_ref().and_then(Weak::upgrade).is_none_or(|stream| stream.peer_has_closed())
    }
}

/// Tells any thread whether a caller's connection has ended.
#[derive(Clone, Default)]
pub struct Presence(Arc<AtomicBool>);

impl Presence {
    pub fn is_gone(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}

/// How a connection goes on once it carries no more calls.
enum Tunnel {
    /// This server is the relay. The caller keeps its permit meanwhile.
    To(Rc<dyn Stream>, ConnectionPermit<Account, LargeFrames>),
    /// The peer is a relay, and its caller's connection follows.
    FromRelay,
}

impl Replier {
    pub fn responder<C>(&self) -> Responder<C> {
        Responder(self.clone(), PhantomData)
    }

    pub fn caller_is_gone(&self) -> bool {
        self.connection.outbox.is_closed()
    }

    /// Returns the replies that have yet to leave. To close this ends the connection.
    pub fn outbox(&self) -> &Outbox {
        &self.connection.outbox
    }

    /// Returns whose rights the call has, which is known only with TLS.
    pub fn caller(&self) -> Option<&Identity> {
        self.connection.principal.get().or(self.connection.caller.as_ref())
    }

    /// Returns the server of the API that has passed the call on, if one has.
    pub fn agent(&self) -> Option<&Identity> {
        self.connection.principal.get().and(self.connection.caller.as_ref())
    }

    pub fn caller_version(&self) -> u8 {
        self.caller_version
    }

    /// Returns whether the caller's release fits the cluster, and tells it why if not.
    pub fn check_caller_fits(&self, cluster: ClusterVersion) -> bool {
        cluster.admit(self.caller_version).map_err(|mismatch| self.reject_as_misfit(mismatch)).is_ok()
    }

    /// Fails if the call holds anything of a version that the cluster has not switched on.
    pub fn check_format(&self, cluster: ClusterVersion) -> Result<(), NotSwitchedOn> {
        cluster.check_has(self.format)
    }

    /// Tells the caller that it cannot be served at the cluster's version. That ends all calls on its connection.
    pub fn reject_as_misfit(&self, why: impl ToString) {
        frame::send(&self.connection.outbox, Head::bare(Kind::Misfit), &why.to_string(), Bytes::new());
    }

    /// Decodes a call if the caller may make it.
    pub fn admit<C: Call>(&self, message: &[u8]) -> Result<C, FrameError> {
        match self.agent() {
            Some(agent) if !C::CALLERS.contains(&Role::Platform) => {
                Err(Forbidden::Call(agent.clone(), C::NAME).into())
            }
            _ => super::admit(self.caller(), message),
        }
    }
}

/// Sends the reply to one call. Dropping it sends nothing, and leaves the caller waiting.
pub struct Responder<C>(Replier, PhantomData<fn(C)>);

impl<C: Call> Responder<C> {
    pub fn reply(self, reply: C::Reply) {
        self.reply_with(reply, Bytes::new());
    }

    pub fn reply_with(self, reply: C::Reply, payload: Bytes) {
        self.send_head(&reply, payload.len());
        self.0.connection.outbox.push(payload);
    }

    /// Takes the parts, which the caller gets as one payload.
    pub fn reply_with_parts(self, reply: C::Reply, parts: &mut [Bytes]) {
        self.send_head(&reply, parts.iter().map(Bytes::len).sum());
        parts.iter_mut().for_each(|part| self.0.connection.outbox.push(std::mem::take(part)));
    }

    /// Passes the call on unless its caller's release does not fit the cluster. Such a caller is told why instead.
    pub fn if_caller_fits(self, cluster: ClusterVersion) -> Option<Self> {
        self.0.check_caller_fits(cluster).then_some(self)
    }

    /// A reply is in the newest format that both ends have, so that it carries codes whatever the
    /// cluster's version.
    fn send_head(&self, reply: &C::Reply, payload_bytes: usize) {
        let head = Head { kind: Kind::Reply, method: C::METHOD, call: self.0.call };
        let format = self.0.caller_version.clamp(FIRST_VERSION, VERSION);
        frame::send_head(&self.0.connection.outbox, head, format, reply, payload_bytes);
    }

    pub fn caller_is_gone(&self) -> bool {
        self.0.caller_is_gone()
    }

    pub fn caller_presence(&self) -> Presence {
        self.0.connection.presence.clone()
    }

    /// Unlike `caller_is_gone`, this also sees a hang-up that has arrived behind calls which have yet to be read. It
    /// costs a system call.
    pub fn caller_has_hung_up(&self) -> bool {
        self.0.connection.caller_has_hung_up()
    }

    pub fn caller(&self) -> Option<&Identity> {
        self.0.caller()
    }

    /// Returns the store whose cell the caller means, if it has said so.
    pub fn store_meant(&self) -> Option<StoreId> {
        self.0.connection.store_meant.get()
    }

    /// Whether the call came through a relay, because the caller cannot reach this server directly.
    pub fn is_relayed(&self) -> bool {
        self.0.connection.is_relayed
    }

    pub fn replier(&self) -> Replier {
        self.0.clone()
    }
}

/// Serves for ever. `handle` gets each call with its payload, in order for each connection. It must not
/// block: it replies, queues the call, or spawns a task.
pub async fn serve<S: Service>(
    host: Host,
    listener: Box<dyn Listener>,
    handle: impl Fn(S, BytesMut) + 'static,
) {
    serve_as(host, listener, |stream| stream, |_| true, handle).await;
}

/// Works like [`serve`], and rejects a connection that is meant for somebody else. `is_this_server` is asked before
/// each call, because a server's identity can change while a connection lasts. `adopt` may wrap each stream once
/// its peer is known.
pub async fn serve_as<S: Service>(
    host: Host,
    listener: Box<dyn Listener>,
    adopt: impl Fn(Rc<dyn Stream>) -> Rc<dyn Stream> + 'static,
    is_this_server: impl Fn(&Addressee) -> bool + 'static,
    handle: impl Fn(S, BytesMut) + 'static,
) {
    let (is_this_server, handshakes) = (Box::new(is_this_server), HandshakeLimiter::default());
    let quota = ConnectionQuota::new(MAX_CONNECTIONS);
    let server = Rc::new(Server {
        host: host.clone(),
        adopt: Box::new(adopt),
        is_this_server,
        handle,
        handshakes,
        quota,
        onward: connect::Onward::default(),
    });
    loop {
        match listener.accept().await {
            // A server that has been slow finds many of these, and would stay slow if it greeted each.
            Ok(stream) if stream.peer_has_closed() => {}
            Ok(stream) => host.spawn(server.clone().serve_connection(stream)),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                host.sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

type Adopt = Box<dyn Fn(Rc<dyn Stream>) -> Rc<dyn Stream>>;

struct Server<F> {
    host: Host,
    adopt: Adopt,
    is_this_server: Box<dyn Fn(&Addressee) -> bool>,
    handle: F,
    handshakes: HandshakeLimiter,
    quota: Rc<ConnectionQuota<Account, LargeFrames>>,
    onward: connect::Onward,
}

/// Whom a connection is counted against.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Account {
    caller: Option<Identity>,
    /// Without TLS this keeps a machine with a slow link from holding up the large frames of others.
    origin: Option<IpAddr>,
    /// A gateway needs links of its own to another for each cell that both serve.
    store: Option<StoreId>,
}

/// Limits how many large frames one caller may be sending, since each pins its memory until the last byte comes.
struct LargeFrames {
    turns: Semaphore,
    /// Each frame that has a turn or waits for one holds this.
    queue: Rc<()>,
}

impl Default for LargeFrames {
    fn default() -> Self {
        Self { turns: Semaphore::new(LARGE_FRAMES_PER_CALLER), queue: Rc::default() }
    }
}

impl LargeFrames {
    fn has_waiters(&self) -> bool {
        Rc::strong_count(&self.queue) > 1 + LARGE_FRAMES_PER_CALLER
    }
}

impl<F> Server<F> {
    async fn serve_connection<S: Service>(self: Rc<Self>, stream: Rc<dyn Stream>)
    where
        F: Fn(S, BytesMut),
    {
        let Some(stream) = self.identify(stream).await.map(&self.adopt) else { return };
        match self.serve_calls(&stream, false).await {
            Some(Tunnel::To(onward, _permit)) => relay::splice(&*stream, &*onward).await,
            Some(Tunnel::FromRelay) => {
                let Some(stream) = self.identify(stream).await else { return };
                Box::pin(self.serve_calls(&stream, true)).await;
            }
            None => {}
        }
    }

    async fn serve_calls<S: Service>(&self, stream: &Rc<dyn Stream>, is_relayed: bool) -> Option<Tunnel>
    where
        F: Fn(S, BytesMut),
    {
        let connection = Rc::new(ServerConnection {
            outbox: Outbox::default(),
            caller: stream.peer().cloned(),
            principal: OnceCell::new(),
            store_meant: Cell::default(),
            stream: Some(Rc::downgrade(stream)),
            is_relayed,
            presence: Presence::default(),
        });
        let (pumped, writing, host) = (connection.clone(), stream.clone(), self.host.clone());
        let _writer = self.host.spawn_scoped(async move {
            host.run_last();
            let _ = pumped.outbox.pump(&*writing).await;
            writing.close();
        });
        let error = match self.take_calls(Inbox::new(stream.clone()), &connection).await {
            Ok(tunnel) => {
                frame::send(&connection.outbox, Head::bare(Kind::Pong), &(), Bytes::new());
                connection.outbox.drained_to(0).await;
                return Some(tunnel);
            }
            Err(error) => error,
        };
        if !matches!(error, FrameError::Io(_)) {
            // Every caller of a server that is down asks the relays for it, and whoever has its address now.
            if !matches!(
                error,
                FrameError::CannotRelay | FrameError::Misdirected(_) | FrameError::OtherCluster(_)
            ) {
                tracing::warn!(%error, "rejecting a peer");
            }
            frame::send(&connection.outbox, Head::bare(Kind::Rejection), &error.to_string(), Bytes::new());
            let _ = self.host.timeout(REJECTION_LINGER, connection.outbox.drained_to(0)).await;
        }
        connection.outbox.close();
        connection.presence.0.store(true, Ordering::SeqCst);
        None
    }

    async fn identify(&self, stream: Rc<dyn Stream>) -> Option<Rc<dyn Stream>> {
        let Some(tls) = self.host.tls() else { return Some(stream) };
        let origin = stream.origin();
        self.handshakes
            .hold(origin, self.host.timeout(HANDSHAKE_WITHIN, tls.answer(stream)))
            .await?
            .ok()?
            .ok()
    }

    async fn take_calls<S: Service>(
        &self,
        mut inbox: Inbox,
        connection: &Rc<ServerConnection>,
    ) -> Result<Tunnel, FrameError>
    where
        F: Fn(S, BytesMut),
    {
        // This is checked before a byte is read, so that a tenant's certificate cannot make a node hold anything.
        let is_relay = connection.caller.as_ref().is_none_or(|caller| relay::may_relay(caller.role()));
        if let Some(stranger) =
            connection.caller.as_ref().filter(|caller| !S::serves(caller.role()) && !is_relay)
        {
            return Err(Forbidden::Stranger(stranger.clone()).into());
        }
        let most = if connection.caller.is_some() { MAX_CONNECTIONS_PER_CALLER } else { MAX_CONNECTIONS };
        let stream =
            connection.stream.as_ref().and_then(Weak::upgrade).filter(|_| connection.caller.is_none());
        let origin = stream.and_then(|stream| stream.origin());
        let account = |store| Account { caller: connection.caller.clone(), origin, store };
        let mut permit = self.quota.take(account(None), most)?;
        let (mut has_called, mut has_named_cluster, mut addressee) = (false, false, None::<Addressee>);
        let (mut step, mut calls_in_step) = (self.host.step(), 0);
        loop {
            connection.outbox.drained_to(MAX_UNREAD_BYTES).await;
            let Frame { head, sender, message, payload } =
                self.receive::<S>(&mut inbox, &connection.outbox, &permit).await?;
            if head == cluster_name::HEAD {
                cluster_name::check(&self.host, &message)?;
                has_named_cluster = true;
            }
            if let Some(caller) = connection.caller.as_ref().filter(|_| head == principal::HEAD) {
                let named = principal::check(caller, &message)?;
                permit =
                    self.quota.take(Account { caller: Some(named.clone()), origin, store: None }, most)?;
                connection.principal.set(named).map_err(|_| Forbidden::Principal(caller.clone()))?;
            }
            if head == Addressee::HEAD {
                connection.store_meant.set(Some(addressee.insert(frame::decode(&message)?).store));
            }
            if let Some(other) = addressee.take_if(|addressee| !(self.is_this_server)(addressee)) {
                return Err(FrameError::Misdirected(other));
            }
            if head == Addressee::HEAD && S::SERVER == Role::Gateway {
                permit = self.quota.take(account(connection.store_meant.get()), most)?;
            }
            let may_be_tunnel = !has_called && !connection.is_relayed && inbox.buffer.is_empty();
            match head.kind {
                Kind::Relay if may_be_tunnel => {
                    let is_wanted = || !connection.caller_has_hung_up();
                    let onward =
                        Box::pin(self.onward.connect(&self.host, frame::decode(&message)?, is_wanted));
                    return Ok(Tunnel::To(onward.await?, permit));
                }
                Kind::Relayed if may_be_tunnel && is_relay => return Ok(Tunnel::FromRelay),
                Kind::Call => {
                    if S::SERVER == Role::Controller && !has_named_cluster && addressee.is_none() {
                        cluster_name::check_nameless(&self.host, || {
                            S::takes_nameless(head.method, &message)
                        })?;
                    }
                    has_called = true;
                    let replier = Replier {
                        connection: connection.clone(),
                        call: head.call,
                        caller_version: sender,
                        format: message.first().copied().unwrap_or_default(),
                    };
                    (self.handle)(S::decode(head.method, &message, &replier)?, payload);
                    if S::SERVER == Role::Controller {
                        let is_same_step = std::mem::replace(&mut step, self.host.step()) == step;
                        calls_in_step = if is_same_step { calls_in_step + 1 } else { 1 };
                        if calls_in_step >= MAX_CONTROL_CALLS_PER_STEP {
                            self.host.yield_now().await;
                        }
                    }
                }
                Kind::Ping => {
                    let echo = if payload.len() < LARGE_PING.len() { Bytes::new() } else { LARGE_PING };
                    frame::send(&connection.outbox, Head::bare(Kind::Pong), &(), echo)
                }
                other => return Err(FrameError::UnknownKind(other as u8)),
            }
        }
    }

    async fn receive<S: Service>(
        &self,
        inbox: &mut Inbox,
        outbox: &Outbox,
        large: &LargeFrames,
    ) -> Result<Frame, FrameError> {
        loop {
            match frame::parse(&mut inbox.buffer)? {
                Parsed::Frame(frame) => return Ok(frame),
                Parsed::NeedsBytes(bytes) if bytes < LARGE_FRAME_BYTES => inbox.fill(bytes).await?,
                Parsed::NeedsBytes(bytes) => {
                    Box::pin(self.fill_in_turn::<S>(inbox, outbox, large, bytes)).await?
                }
            }
        }
    }

    async fn fill_in_turn<S: Service>(
        &self,
        inbox: &mut Inbox,
        outbox: &Outbox,
        large: &LargeFrames,
        bytes: usize,
    ) -> Result<(), FrameError> {
        let (_place, mut turn) = (large.queue.clone(), pin!(large.turns.acquire()));
        let _turn = loop {
            match self.host.timeout(BEAT, &mut turn).await {
                Ok(turn) => break turn,
                // The caller's pings lie behind the frame, which is not being read.
                Err(_) if outbox.queued_bytes() == 0 => {
                    frame::send(outbox, Head::bare(Kind::Pong), &(), Bytes::new())
                }
                Err(_) => {}
            }
        };
        let (began, mut silent_beats) = (self.host.now(), 0);
        while inbox.buffer.len() < bytes {
            // No call to a node is large, so there a silent frame is in nobody's way.
            let is_in_the_way =
                silent_beats >= MAX_SILENT_BEATS && large.has_waiters() && S::SERVER != Role::Node;
            if is_in_the_way || self.host.now() - began > LARGE_FRAME_WITHIN {
                return Err(FrameError::Stalled(bytes));
            }
            silent_beats = match self.host.timeout(BEAT, inbox.fill_towards(bytes)).await {
                Ok(filled) => filled.map(|()| 0)?,
                Err(_) => silent_beats + 1,
            };
        }
        Ok(())
    }
}
