//! TCP and Unix sockets.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::FileTypeExt;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};
use futures::future::{Either, LocalBoxFuture, select};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{AddressFamily, RecvFlags, Shutdown, sockopt};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use weir_host::net::{Detached, Helper, Listener, Stream, slices_of, sole_owner};

use crate::bulk_receive::BulkReceive;
use crate::bulk_send::BulkSend;
use crate::event_loop::EventLoop;
use crate::poller::Watched;
use crate::read_budget::{READ_BUDGET_BYTES, ReadBudget};
use crate::socket_calls::{Sent, receive_into_room, send};
use crate::{crew, inherited, local_transport, names, relief, tcp};

const UNIX_BUFFER_BYTES: usize = 2 << 20;
const BOUNCE_BUFFER_BYTES: usize = 64 << 10;

pub fn look_up(address: &str) -> LocalBoxFuture<'static, io::Result<()>> {
    let address = address.to_owned();
    Box::pin(async move { if address.contains('/') { Ok(()) } else { names::learn(&address).await } })
}

pub fn connect(events: &Rc<EventLoop>, address: &str) -> LocalBoxFuture<'static, io::Result<Rc<dyn Stream>>> {
    let (events, address) = (events.clone(), address.to_owned());
    Box::pin(async move {
        if address.contains('/') {
            Socket::unix(&events, UnixStream::connect(address).await?)
        } else if let Some(local) = local_transport::connect(&address).await {
            Socket::unix(&events, local)
        } else {
            Socket::tcp(&events, tcp::connect(&address).await?)
        }
    })
}

pub fn listen(events: &Rc<EventLoop>, address: &str) -> io::Result<Box<dyn Listener>> {
    let events = events.clone();
    if address.contains('/') {
        let listener = inherited::unix_listener(address).map_or_else(|| bind_unix(address), Ok)?;
        listener.set_nonblocking(true)?;
        return Ok(Box::new(Listening {
            events,
            listeners: Listeners::Unix(UnixListener::from_std(listener)?),
        }));
    }
    let listener = tcp::listen(address)?;
    listener.set_nonblocking(true)?;
    let local = local_transport::listen(listener.local_addr()?)?;
    Ok(Box::new(Listening { events, listeners: Listeners::Tcp(TcpListener::from_std(listener)?, local) }))
}

/// Binds a Unix socket, and replaces an old one at that path if nobody listens on it any more.
fn bind_unix(path: &str) -> io::Result<std::os::unix::net::UnixListener> {
    let is_socket = std::fs::metadata(path).is_ok_and(|found| found.file_type().is_socket());
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
        std::fs::remove_file(path)?;
    }
    let listener = std::os::unix::net::UnixListener::bind(path)?;
    rustix::net::listen(&listener, tcp::BACKLOG)?;
    Ok(listener)
}

struct Listening {
    events: Rc<EventLoop>,
    listeners: Listeners,
}

enum Listeners {
    Tcp(TcpListener, Option<UnixListener>),
    Unix(UnixListener),
}

impl Listener for Listening {
    fn accept(&self) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        let events = &self.events;
        Box::pin(async move {
            match &self.listeners {
                Listeners::Tcp(listener, None) => Socket::tcp(events, listener.accept().await?.0),
                Listeners::Tcp(listener, Some(local)) => {
                    match select(pin!(listener.accept()), pin!(local.accept())).await {
                        Either::Left((accepted, _)) => Socket::tcp(events, accepted?.0),
                        Either::Right((accepted, _)) => Socket::unix(events, accepted?.0),
                    }
                }
                Listeners::Unix(listener) => Socket::unix(events, listener.accept().await?.0),
            }
        })
    }
}

struct Socket {
    watched: Watched,
    bulk_send: BulkSend,
    is_tcp: bool,
    bulk_receive: BulkReceive,
    reads: ReadBudget,
}

impl Socket {
    fn tcp(events: &Rc<EventLoop>, stream: TcpStream) -> io::Result<Rc<dyn Stream>> {
        tcp::configure(&stream)?;
        Self::adopt(events, stream.into_std()?.into())
    }

    fn unix(events: &Rc<EventLoop>, stream: UnixStream) -> io::Result<Rc<dyn Stream>> {
        // The kernel grants less if it allows less. Unlike TCP's, this buffer does not grow by itself.
        sockopt::set_socket_send_buffer_size(&stream, UNIX_BUFFER_BYTES)?;
        Self::adopt(events, stream.into_std()?.into())
    }

    fn adopt(events: &Rc<EventLoop>, fd: OwnedFd) -> io::Result<Rc<dyn Stream>> {
        let (bulk_send, bulk_receive, reads) = Default::default();
        Ok(Rc::new(Self {
            is_tcp: sockopt::socket_domain(&fd)? != AddressFamily::UNIX,
            watched: events.poller.watch(fd.into())?,
            bulk_send,
            bulk_receive,
            reads,
        }))
    }

    /// TCP puts a receive to sleep while a send is under way, even on a socket that does not block.
    fn is_held(&self) -> bool {
        self.is_tcp && self.bulk_send.is_engaged()
    }

    fn is_worth_handing_off(&self, missing_bytes: usize) -> bool {
        relief::is_large(missing_bytes)
            && !self.bulk_receive.is_under_way()
            && rustix::io::ioctl_fionread(&self.watched.fd)
                .is_ok_and(|bytes| relief::is_large_part(bytes as usize))
    }

    /// Repeats `attempt` whenever there may be room, until it has found some.
    fn poll_send(
        &self,
        cx: &mut Context<'_>,
        mut attempt: impl FnMut(&mut Context<'_>) -> Poll<Sent>,
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(self.watched.poll_room(cx))?;
            match ready!(attempt(cx)) {
                Err(Errno::AGAIN) => self.watched.note_full()?,
                Err(Errno::INTR) => {}
                sent => return Poll::Ready(Ok(sent?)),
            }
        }
    }
}

/// Appends to `into`. Returns how much it got, and how much it had room for.
fn receive(
    fd: &OwnedFd,
    into: &mut BytesMut,
    wanted_bytes: usize,
    most_bytes: usize,
) -> Result<(usize, usize), Errno> {
    thread_local!(static BOUNCE_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; BOUNCE_BUFFER_BYTES]));
    if into.capacity() == 0 {
        // Most of what arrives is small. Copying it from a buffer that is always in the processor's cache costs
        // less than making room for the most that could come.
        return BOUNCE_BUFFER.with_borrow_mut(|bounce| {
            let room = wanted_bytes.min(BOUNCE_BUFFER_BYTES);
            let (received, _) = rustix::net::recv(fd, &mut bounce[..room], RecvFlags::empty())?;
            *into = BytesMut::from(&bounce[..received]);
            Ok((received, room))
        });
    }
    into.reserve(wanted_bytes);
    receive_into_room(fd, into, most_bytes)
}

impl Stream for Socket {
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        loop {
            if let Some(received) = ready!(self.bulk_receive.poll_finish(cx, &self.watched, into)) {
                return Poll::Ready(received);
            }
            ready!(self.watched.poll_input(cx));
            if self.is_held() {
                self.bulk_send.between_chunks(self.bulk_receive.begin(
                    &self.watched,
                    into,
                    wanted_bytes.max(1),
                ));
                continue;
            }
            if self.reads.has_run_out() {
                self.watched.yield_to_others(cx);
                return Poll::Pending;
            }
            match receive(&self.watched.fd, into, wanted_bytes.max(1), READ_BUDGET_BYTES) {
                Ok((received, room)) => {
                    if received < room {
                        // The socket is empty. Asking again just to hear so would double the system calls.
                        self.watched.note_drained();
                    }
                    self.reads.spend(received);
                    return Poll::Ready(Ok(received));
                }
                Err(Errno::AGAIN) => self.watched.note_empty(),
                Err(Errno::INTR) => {}
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
    }

    fn poll_read_rest(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        missing_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        if self.is_worth_handing_off(missing_bytes) && !self.is_held() {
            crew::run(self.bulk_receive.begin(&self.watched, into, missing_bytes));
        }
        self.poll_read(cx, into, missing_bytes)
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.poll_send(cx, |_| Poll::Ready(send(&self.watched.fd, parts)))
    }

    fn poll_write_shared(&self, cx: &mut Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        if self.bulk_send.is_engaged() || relief::hands_off(parts.iter().map(Bytes::len).sum()) {
            return self.poll_send(cx, |cx| self.bulk_send.poll_send(cx, &self.watched.fd, parts));
        }
        self.poll_write(cx, &slices_of(parts))
    }

    fn is_full(&self) -> bool {
        self.watched.wants_room()
    }

    fn helper_to_read(&self, missing_bytes: usize) -> Option<&dyn Helper> {
        self.is_worth_handing_off(missing_bytes).then_some(&self.watched)
    }

    fn helper_to_write(&self, bytes: usize) -> Option<&dyn Helper> {
        (relief::hands_off(bytes) && !self.bulk_send.is_engaged()).then_some(&self.watched)
    }

    fn bear_with_pause(&self) {
        if self.is_tcp
            && let Err(error) = tcp::bear_with_pause(self.watched.fd.as_fd())
        {
            tracing::debug!(%error, "cannot tell whether a peer is paused");
        }
    }

    fn peer_has_closed(&self) -> bool {
        // What the loop last heard may be from before this process was paused, so the kernel is asked.
        let mut socket = [PollFd::new(&self.watched.fd, PollFlags::RDHUP)];
        retry_on_intr(|| poll(&mut socket, Some(&Timespec::default()))) != Ok(0)
    }

    fn close(&self) {
        // It fails only if the connection has ended already.
        let _ = rustix::net::shutdown(&self.watched.fd, Shutdown::Both);
    }

    fn detach(self: Rc<Self>) -> io::Result<Detached> {
        // A send or receive that another thread has under way moves with the socket, and its result is taken
        // afterwards.
        let Self { watched, bulk_send, is_tcp, bulk_receive, reads } = sole_owner(self)?;
        let fd = watched.fd.clone();
        Ok(Detached::new(move || {
            let watched = EventLoop::current()?.poller.watch(fd)?;
            Ok(Rc::new(Self { watched, bulk_send, is_tcp, bulk_receive, reads }))
        }))
    }

    fn origin(&self) -> Option<IpAddr> {
        Some(
            SocketAddr::try_from(rustix::net::getpeername(&self.watched.fd).ok()??).ok()?.ip().to_canonical(),
        )
    }
}

#[cfg(test)]
mod tests;
