//! A client that keeps many requests in flight on one connection.
//!
//! A request is sent when its method is called, whether or not the result is awaited. The caller bounds how
//! many are outstanding, and for how long.

mod changes;
mod handshake;
mod reply;

use std::cell::{Cell, RefCell};
use std::io;
use std::io::IoSlice;
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::{BufMut, Bytes};
use futures::TryFutureExt;
use futures::channel::oneshot;
use rustc_hash::FxHashMap;
use weir_host::net::Stream;
use weir_host::tls::Tls;
use weir_host::{Host, Inbox, Outbox, Task};

use self::reply::{Chunk, Reply};
use crate::protocol::{allocation, command, command_flag, magic};
use crate::{Errno, ExportInfo};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// The request failed, and the connection goes on.
    #[error("{errno}{}{reason}", if reason.is_empty() { "" } else { ": " })]
    Failed { errno: Errno, reason: String },
    #[error("the server refused: {0}")]
    Refused(String),
    /// A request that ends this way may or may not have taken effect.
    #[error("no connection: {0}")]
    Disconnected(String),
    #[error("the server broke the protocol: {0}")]
    Protocol(&'static str),
}

impl From<io::Error> for ClientError {
    fn from(error: io::Error) -> Self {
        ClientError::Disconnected(match error.kind() {
            io::ErrorKind::UnexpectedEof => "the server hung up".into(),
            _ => error.to_string(),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    pub bytes: u32,
    pub allocated: bool,
}

/// An NBD client with one connection, which is closed when the client is dropped.
pub struct Client {
    connection: Rc<Connection>,
    export: ExportInfo,
    has_status: bool,
    _tasks: [Task; 2],
}

struct Connection {
    stream: Rc<dyn Stream>,
    outbox: Outbox,
    last_cookie: Cell<u64>,
    times_heard: Cell<u64>,
    outstanding: RefCell<FxHashMap<u64, Outstanding>>,
}

struct Outstanding {
    reply: Reply,
    waiter: oneshot::Sender<Result<Reply, ClientError>>,
}

impl Client {
    pub async fn connect(host: &Host, address: &str, export: &str) -> Result<Self, ClientError> {
        Self::open(host, host.tls(), address, export, allocation::NAME).await
    }

    /// Connects to a server that is none of the cluster's, and so has no use for its credentials.
    pub async fn in_the_clear(host: &Host, address: &str, export: &str) -> Result<Self, ClientError> {
        Self::open(host, None, address, export, allocation::NAME).await
    }

    async fn open(
        host: &Host,
        tls: Option<&dyn Tls>,
        address: &str,
        export: &str,
        context: &str,
    ) -> Result<Self, ClientError> {
        let (stream, mut inbox, (export, has_status)) =
            handshake::open(host, tls, address, export, context).await?;
        let connection = Rc::new(Connection {
            stream,
            outbox: Outbox::default(),
            last_cookie: Cell::new(0),
            times_heard: Cell::new(0),
            outstanding: RefCell::default(),
        });
        let (writing, reading) = (connection.clone(), connection.clone());
        let writer = host.spawn_scoped(async move {
            if let Err(error) = writing.outbox.pump(&*writing.stream).await {
                writing.fail(&error.into());
            }
        });
        let reader = host.spawn_scoped(async move {
            loop {
                if let Err(error) = reading.take_chunk(&mut inbox).await {
                    return reading.fail(&error);
                }
            }
        });
        Ok(Self { connection, export, has_status, _tasks: [writer, reader] })
    }

    pub fn size_bytes(&self) -> u64 {
        self.export.size_bytes
    }

    pub fn export(&self) -> ExportInfo {
        self.export
    }

    /// Whether the server answers requests for block status.
    pub fn has_status(&self) -> bool {
        self.has_status
    }

    pub fn read(&self, offset: u64, bytes: u32) -> impl Future<Output = Result<Bytes, ClientError>> + use<> {
        let reply = self.send(command::READ, 0, offset, bytes);
        async { reply.await?.into_data() }
    }

    pub fn write(&self, offset: u64, data: Bytes) -> impl Future<Output = Result<(), ClientError>> + use<> {
        let bytes = u32::try_from(data.len()).expect("no write is as long as 4 GiB");
        let reply = self.send(command::WRITE, 0, offset, bytes);
        self.connection.outbox.push(data);
        reply.map_ok(drop)
    }

    pub fn trim(&self, offset: u64, bytes: u32) -> impl Future<Output = Result<(), ClientError>> + use<> {
        self.send(command::TRIM, 0, offset, bytes).map_ok(drop)
    }

    pub fn zero(
        &self,
        offset: u64,
        bytes: u32,
        keep_allocated: bool,
    ) -> impl Future<Output = Result<(), ClientError>> + use<> {
        let flags = if keep_allocated { command_flag::NO_HOLE } else { 0 };
        self.send(command::WRITE_ZEROES, flags, offset, bytes).map_ok(drop)
    }

    pub fn flush(&self) -> impl Future<Output = Result<(), ClientError>> + use<> {
        self.send(command::FLUSH, 0, 0, 0).map_ok(drop)
    }

    /// Asks for block status, and returns the spans from `offset` on. They may stop short of `bytes`.
    pub fn status(
        &self,
        offset: u64,
        bytes: u32,
    ) -> impl Future<Output = Result<Vec<Span>, ClientError>> + use<> {
        let span = |(bytes, flags)| Span { bytes, allocated: flags & allocation::HOLE == 0 };
        let reply = self.send(command::BLOCK_STATUS, 0, offset, bytes);
        reply.map_ok(move |reply| reply.into_spans().into_iter().map(span).collect())
    }

    /// Hangs up without a disconnect request, as a crashing client would. Outstanding requests fail.
    pub fn close(&self) {
        self.connection.fail(&closed());
    }

    /// Returns a count that rises while any bytes arrive, or the server takes some that had to wait.
    pub fn signs_of_life(&self) -> u64 {
        self.connection.times_heard.get() + self.connection.outbox.times_unblocked()
    }

    pub fn is_closed(&self) -> bool {
        self.connection.outbox.is_closed()
    }

    fn send(
        &self,
        kind: u16,
        flags: u16,
        offset: u64,
        bytes: u32,
    ) -> impl Future<Output = Result<Reply, ClientError>> + use<> {
        let Connection { outbox, last_cookie, outstanding, .. } = &*self.connection;
        let (waiter, replied) = oneshot::channel();
        if !outbox.is_closed() {
            let cookie = last_cookie.get() + 1;
            last_cookie.set(cookie);
            let reply = Reply::expecting(offset, if kind == command::READ { bytes } else { 0 });
            outstanding.borrow_mut().insert(cookie, Outstanding { reply, waiter });
            outbox.put(|out| put_request(out, (kind, flags), cookie, (offset, bytes)));
        }
        async { replied.await.unwrap_or_else(|_| Err(closed())) }
    }
}

impl Drop for Client {
    /// Says goodbye unless a request is outstanding. Then nothing is waiting to be sent, so the socket has room.
    fn drop(&mut self) {
        let Connection { stream, outbox, outstanding, .. } = &*self.connection;
        if !outbox.is_closed() && outstanding.borrow().is_empty() {
            let mut goodbye = Vec::new();
            put_request(&mut goodbye, (command::DISCONNECT, 0), 0, (0, 0));
            let (mut cx, mut unsent) = (Context::from_waker(Waker::noop()), &goodbye[..]);
            while !unsent.is_empty()
                && let Poll::Ready(Ok(bytes @ 1..)) = stream.poll_write(&mut cx, &[IoSlice::new(unsent)])
            {
                unsent = &unsent[bytes..];
            }
        }
        self.close();
    }
}

fn put_request(out: &mut impl BufMut, (kind, flags): (u16, u16), cookie: u64, (offset, bytes): (u64, u32)) {
    out.put_u32(magic::REQUEST);
    out.put_u16(flags);
    out.put_u16(kind);
    out.put_u64(cookie);
    out.put_u64(offset);
    out.put_u32(bytes);
}

fn closed() -> ClientError {
    ClientError::Disconnected("it was closed".into())
}

impl Connection {
    async fn take_chunk(&self, inbox: &mut Inbox) -> Result<(), ClientError> {
        let bytes_to_read = |cookie| Some(self.outstanding.borrow().get(&cookie)?.reply.bytes_to_read());
        let Chunk { cookie, is_last, content } =
            Chunk::receive(inbox, &self.times_heard, bytes_to_read).await?;
        let mut outstanding = self.outstanding.borrow_mut();
        outstanding.get_mut(&cookie).ok_or(reply::UNASKED)?.reply.add(content)?;
        if is_last && let Some(Outstanding { reply, waiter }) = outstanding.remove(&cookie) {
            let _unless_abandoned = waiter.send(reply.outcome());
        }
        Ok(())
    }

    fn fail(&self, error: &ClientError) {
        self.outbox.close();
        self.stream.close();
        for Outstanding { waiter, .. } in self.outstanding.take().into_values() {
            let _unless_abandoned = waiter.send(Err(error.clone()));
        }
    }
}
