//! The calling end. It connects when it is first used, and again after a break or a rest.

use std::cell::{Cell, RefCell};
use std::io;
use std::marker::PhantomData;
use std::pin::{Pin, pin};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::future::select;
use rustc_hash::FxHashMap;
use weir_host::net::Stream;
use weir_host::{Host, Inbox, Outbox, Signal, Task};

use super::frame::{self, Frame, FrameError, Head, Kind, Parsed};
use super::{Call, Role};

const PING_AFTER: Duration = Duration::from_secs(1);
/// A peer that leaves this many pings unanswered is given up on.
const MAX_PINGS: u32 = 4;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A server that is flooded with handshakes takes them in turn.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(4);
/// How the record begins with which TLS answers what is not TLS.
const TLS_ALERT: [u8; 2] = [0x15, 0x03];
/// Calls to a peer that does not read fail, rather than pile up.
const MAX_QUEUED_BYTES: usize = 128 << 20;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    #[error("cannot connect: {0}")]
    Unreachable(Rc<str>),
    /// Something listens, but it is paused or overwhelmed. As with an unreachable peer, the call was not sent.
    #[error("the peer does not answer the handshake")]
    NoHandshake,
    #[error("the connection broke: {0}")]
    Broken(Rc<str>),
    #[error("the peer rejected us: {0}")]
    Rejected(Rc<str>),
    /// One end does not accept the other's credentials.
    #[error("{0}")]
    Untrusted(Rc<str>),
    #[error("{}", FrameError::Version(*.0))]
    Incompatible(u8),
    #[error("the peer is not reading what it is sent")]
    Congested,
}

impl From<FrameError> for LinkError {
    fn from(error: FrameError) -> Self {
        match error {
            FrameError::Io(error) if error.kind() == io::ErrorKind::PermissionDenied => {
                LinkError::Untrusted(error.to_string().into())
            }
            FrameError::Version(version) => LinkError::Incompatible(version),
            _ => LinkError::Broken(error.to_string().into()),
        }
    }
}

/// Dropping the link fails its pending calls.
pub struct Link {
    host: Host,
    address: Rc<str>,
    current: RefCell<Option<(Rc<Connection>, Task)>>,
}

#[derive(Default)]
struct Connection {
    outbox: Outbox,
    last_call: Cell<u64>,
    /// As it was when the link was last asked whether it is idle.
    last_call_before: Cell<u64>,
    calls: RefCell<FxHashMap<u64, Progress>>,
    /// Whether something was sent and nothing has been heard since.
    awaiting: Cell<bool>,
    sent: Signal,
    times_heard: Cell<u64>,
    failure: RefCell<Option<LinkError>>,
}

enum Progress {
    Waiting(Option<Waker>),
    Answered { message: Bytes, payload: Bytes },
}

impl Link {
    pub fn new(host: &Host, address: &str) -> Self {
        Self { host: host.clone(), address: address.into(), current: RefCell::new(None) }
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    /// Changes whenever something arrives.
    pub fn times_heard(&self) -> u64 {
        self.current.borrow().as_ref().map_or(0, |(connection, _)| connection.times_heard.get())
    }

    /// Sends at once, whether or not the result is awaited. There is no time limit while the peer lives.
    pub fn call_with<C: Call>(&self, call: &C, payload: Bytes) -> Pending<C> {
        let connection = self.connection(C::SERVER);
        if connection.outbox.queued_bytes() > MAX_QUEUED_BYTES {
            connection.fail(LinkError::Congested);
        }
        let id = connection.last_call.get() + 1;
        connection.last_call.set(id);
        connection.calls.borrow_mut().insert(id, Progress::Waiting(None));
        frame::send(
            &connection.outbox,
            Head { kind: Kind::Call, method: C::METHOD, call: id },
            call,
            payload,
        );
        connection.awaiting.set(true);
        connection.sent.raise();
        Pending { connection, id, call: PhantomData }
    }

    /// A call with no payload either way.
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
        if let Some((connection, _)) = current.as_ref().filter(|(old, _)| !old.outbox.is_closed()) {
            return connection.clone();
        }
        let connection = Rc::new(Connection::default());
        let driver = Driver(connection.clone());
        let task = self.host.spawn_scoped(driver.run(self.host.clone(), self.address.clone(), server));
        *current = Some((connection.clone(), task));
        connection
    }
}

/// Fails the connection however its task ends.
struct Driver(Rc<Connection>);

impl Driver {
    async fn run(self, host: Host, address: Rc<str>, server: Role) {
        let connection = &*self.0;
        let stream = match connect(&host, &address, server).await {
            Ok(stream) => stream,
            Err(error) => return connection.fail(error),
        };
        // Tasks of their own, so that a reply does not poll the writer, nor a call the reader.
        let (shared, writing) = (self.0.clone(), stream.clone());
        let _writer = host.spawn_scoped(async move {
            let _ = shared.outbox.pump(&*writing).await;
            writing.close();
        });
        let (replies, silence) =
            (pin!(connection.take_replies(Inbox::new(stream))), pin!(connection.watch(&host)));
        connection.fail(select(replies, silence).await.factor_first().0);
    }
}

async fn connect(host: &Host, address: &str, server: Role) -> Result<Rc<dyn Stream>, LinkError> {
    fn unreachable(error: impl ToString) -> LinkError {
        LinkError::Unreachable(error.to_string().into())
    }
    let connected = host.timeout(CONNECT_TIMEOUT, host.connect(address)).await;
    let stream = connected.map_err(unreachable)?.map_err(unreachable)?;
    let Some(tls) = host.tls() else { return Ok(stream) };
    match host
        .timeout(HANDSHAKE_TIMEOUT, tls.call(stream, server))
        .await
        .map_err(|_| LinkError::NoHandshake)?
    {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Err(FrameError::Io(error).into()),
        secured => secured.map_err(unreachable),
    }
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.fail(LinkError::Broken("closed by this end".into()));
    }
}

impl Connection {
    async fn take_replies(&self, mut inbox: Inbox) -> LinkError {
        loop {
            let Frame { head, message, payload } = match self.receive(&mut inbox).await {
                Ok(frame) => frame,
                Err(_)
                    if inbox.buffer.len() < frame::HEADER_BYTES && inbox.buffer.starts_with(&TLS_ALERT) =>
                {
                    return LinkError::Untrusted("the peer requires TLS, and we have no credentials".into());
                }
                Err(error) => return error.into(),
            };
            self.awaiting.set(false);
            if head.kind == Kind::Rejection {
                return LinkError::Rejected(frame::decode::<String>(&message).unwrap_or_default().into());
            }
            if head.kind == Kind::Reply
                && let Some(progress) = self.calls.borrow_mut().get_mut(&head.call)
                && let Progress::Waiting(Some(waker)) =
                    std::mem::replace(progress, Progress::Answered { message, payload })
            {
                waker.wake();
            }
        }
    }

    /// Counts each part of a frame as a sign of life, since a large one may take long to arrive.
    async fn receive(&self, inbox: &mut Inbox) -> Result<Frame, FrameError> {
        loop {
            match frame::parse(&mut inbox.buffer)? {
                Parsed::Frame(frame) => return Ok(frame),
                Parsed::NeedsBytes(bytes) => inbox.fill_towards(bytes).await?,
            }
            self.times_heard.set(self.times_heard.get() + 1);
        }
    }

    fn expects_more(&self) -> bool {
        self.awaiting.get() || !self.calls.borrow().is_empty()
    }

    /// Returns once the peer has been silent for too long. An idle link costs nothing.
    async fn watch(&self, host: &Host) -> LinkError {
        let signs_of_life = || self.times_heard.get() + self.outbox.times_unblocked();
        let mut pings = 0;
        while pings <= MAX_PINGS {
            self.sent.until(|| self.expects_more()).await;
            let before = signs_of_life();
            host.sleep(PING_AFTER).await;
            pings = if signs_of_life() == before { pings + 1 } else { 0 };
            if pings > 0 {
                frame::send(&self.outbox, Head::bare(Kind::Ping), &(), Bytes::new());
            }
        }
        LinkError::Broken("the peer is silent".into())
    }

    fn fail(&self, error: LinkError) {
        self.failure.borrow_mut().get_or_insert(error);
        self.outbox.close();
        for progress in self.calls.borrow().values() {
            if let Progress::Waiting(Some(waker)) = progress {
                waker.wake_by_ref();
            }
        }
    }
}

/// A call on its way. Yields the reply and its payload. Dropping it abandons the reply.
pub struct Pending<C> {
    connection: Rc<Connection>,
    id: u64,
    call: PhantomData<fn(C)>,
}

impl<C: Call> Future for Pending<C> {
    type Output = Result<(C::Reply, Bytes), LinkError>;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let mut calls = self.connection.calls.borrow_mut();
        match (calls.get_mut(&self.id).expect("listed until dropped"), &*self.connection.failure.borrow()) {
            (Progress::Answered { message, payload }, _) => {
                Poll::Ready(Ok((frame::decode(message)?, std::mem::take(payload))))
            }
            (Progress::Waiting(_), Some(failure)) => Poll::Ready(Err(failure.clone())),
            (Progress::Waiting(waker), None) => {
                *waker = Some(cx.waker().clone());
                Poll::Pending
            }
        }
    }
}

impl<C> Drop for Pending<C> {
    fn drop(&mut self) {
        let _dropped_after_the_borrow = self.connection.calls.borrow_mut().remove(&self.id);
    }
}
