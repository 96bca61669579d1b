//! The answering end.

use std::marker::PhantomData;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::Either;
use weir_host::net::{Listener, Stream};
use weir_host::{Host, Inbox, Outbox};

use super::Call;
use super::frame::{self, Frame, FrameError, Head, Kind};

/// No more calls are taken from a peer that has left this much of its replies unread.
const MAX_UNREAD_BYTES: usize = 32 << 20;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const REJECTION_LINGER: Duration = Duration::from_secs(1);

/// The calls that a server understands. Made by [`service!`](crate::service).
pub trait Service: Sized + 'static {
    fn decode(method: u16, message: &[u8], replier: &Replier) -> Result<Self, FrameError>;
}

/// Two services on one address.
impl<A: Service, B: Service> Service for Either<A, B> {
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
    outbox: Rc<Outbox>,
    call: u64,
}

impl Replier {
    pub fn responder<C>(&self) -> Responder<C> {
        Responder(self.clone(), PhantomData)
    }

    pub fn caller_is_gone(&self) -> bool {
        self.outbox.is_closed()
    }
}

/// Dropping it sends nothing, and leaves the caller waiting.
pub struct Responder<C>(Replier, PhantomData<fn(C)>);

impl<C: Call> Responder<C> {
    pub fn reply(self, reply: C::Reply) {
        self.reply_with(reply, Bytes::new());
    }

    pub fn reply_with(self, reply: C::Reply, payload: Bytes) {
        frame::send(
            &self.0.outbox,
            Head { kind: Kind::Reply, method: C::METHOD, call: self.0.call },
            &reply,
            payload,
        );
    }

    pub fn caller_is_gone(&self) -> bool {
        self.0.caller_is_gone()
    }

    pub fn replier(&self) -> Replier {
        self.0.clone()
    }
}

/// Serves for ever. `handle` gets each call with its payload, in order for each connection. It must not
/// block: it replies, queues the call, or spawns a task.
pub async fn serve<S: Service>(host: Host, listener: Box<dyn Listener>, handle: impl Fn(S, Bytes) + 'static) {
    let handle = Rc::new(handle);
    loop {
        match listener.accept().await {
            Ok(stream) => host.spawn(serve_connection(host.clone(), stream, handle.clone())),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                host.sleep(ACCEPT_RETRY).await;
            }
        }
    }
}

async fn serve_connection<S: Service>(host: Host, stream: Rc<dyn Stream>, handle: Rc<impl Fn(S, Bytes)>) {
    let outbox = Rc::new(Outbox::default());
    let (pumped, writing) = (outbox.clone(), stream.clone());
    let _writer = host.spawn_scoped(async move {
        let _ = pumped.pump(&*writing).await;
        writing.close();
    });
    let Err(error) = take_calls(Inbox::new(stream), &outbox, &*handle).await;
    if !matches!(error, FrameError::Io(_)) {
        tracing::warn!(%error, "rejecting a peer");
        frame::send(&outbox, Head::bare(Kind::Rejection), &error.to_string(), Bytes::new());
        let _ = host.timeout(REJECTION_LINGER, outbox.drained_to(0)).await;
    }
    outbox.close();
}

async fn take_calls<S: Service>(
    mut inbox: Inbox,
    outbox: &Rc<Outbox>,
    handle: &impl Fn(S, Bytes),
) -> Result<std::convert::Infallible, FrameError> {
    loop {
        outbox.drained_to(MAX_UNREAD_BYTES).await;
        let Frame { head, message, payload } = frame::receive(&mut inbox).await?;
        match head.kind {
            Kind::Call => {
                let replier = Replier { outbox: outbox.clone(), call: head.call };
                handle(S::decode(head.method, &message, &replier)?, payload);
            }
            Kind::Ping => frame::send(outbox, Head::bare(Kind::Pong), &(), Bytes::new()),
            other => return Err(FrameError::UnknownKind(other as u8)),
        }
    }
}
