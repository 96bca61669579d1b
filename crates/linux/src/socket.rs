//! TCP and Unix sockets.

use std::cell::RefCell;
use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileTypeExt;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, select};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown, sockopt};
use tokio::io::unix::AsyncFd;
use tokio::io::{Interest, Ready};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::sync::oneshot;
use weir_host::net::{Listener, Network, Stream, slices_of};

use crate::ration::Ration;
use crate::{Linux, courier, idle, shortcut};

/// Thousands of VMs may connect at once, after a restart.
const BACKLOG: i32 = 4096;
/// Finds peers that vanished without closing.
const KEEPALIVE: Duration = Duration::from_secs(30);

const UNIX_BUFFER_BYTES: usize = 2 << 20;
/// A larger send goes to tokio's blocking pool. Copying it would hold up the event loop for longer than a
/// hand-off takes, and the copies of a large append can then be sent side by side.
const MAX_INLINE_SEND_BYTES: usize = 256 << 10;

const LANDING_BYTES: usize = 64 << 10;

impl Network for Linux {
    fn connect(&self, address: &str) -> LocalBoxFuture<'static, io::Result<Rc<dyn Stream>>> {
        let address = address.to_owned();
        Box::pin(async move {
            if address.contains('/') {
                Socket::unix(UnixStream::connect(address).await?)
            } else if let Some(shortcut) = shortcut::connect(&address).await {
                Socket::unix(shortcut)
            } else {
                Socket::tcp(TcpStream::connect(address).await?)
            }
        })
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        if address.contains('/') {
            remove_abandoned_socket(address)?;
            return Ok(Box::new(Listening::Unix(UnixListener::bind(address)?)));
        }
        let listener = std::net::TcpListener::bind(address)?;
        rustix::net::listen(&listener, BACKLOG)?;
        listener.set_nonblocking(true)?;
        let shortcut = shortcut::listen(listener.local_addr()?)?;
        Ok(Box::new(Listening::Tcp(TcpListener::from_std(listener)?, shortcut)))
    }
}

fn remove_abandoned_socket(path: &str) -> io::Result<()> {
    let is_socket = std::fs::metadata(path).is_ok_and(|found| found.file_type().is_socket());
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err() {
        std::fs::remove_file(path)?;
    }
    Ok(())
}

enum Listening {
    Tcp(TcpListener, Option<UnixListener>),
    Unix(UnixListener),
}

impl Listener for Listening {
    fn accept(&self) -> LocalBoxFuture<'_, io::Result<Rc<dyn Stream>>> {
        Box::pin(async move {
            match self {
                Listening::Tcp(listener, None) => Socket::tcp(listener.accept().await?.0),
                Listening::Tcp(listener, Some(shortcut)) => {
                    match select(pin!(listener.accept()), pin!(shortcut.accept())).await {
                        Either::Left((accepted, _)) => Socket::tcp(accepted?.0),
                        Either::Right((accepted, _)) => Socket::unix(accepted?.0),
                    }
                }
                Listening::Unix(listener) => Socket::unix(listener.accept().await?.0),
            }
        })
    }
}

type Sent = Result<usize, Errno>;

struct Socket {
    /// Watched for reading only. A Unix socket announces room each time that its peer takes a buffer, and
    /// waking us for that would cost the peer dearly.
    fd: AsyncFd<Arc<OwnedFd>>,
    /// A duplicate that is watched for room, while there is none.
    full: RefCell<Option<AsyncFd<Arc<OwnedFd>>>>,
    handed_off: RefCell<Option<oneshot::Receiver<Sent>>>,
    reads: Ration,
}

impl Socket {
    fn tcp(stream: TcpStream) -> io::Result<Rc<dyn Stream>> {
        stream.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, KEEPALIVE)?;
        Self::adopt(stream.into_std()?.into())
    }

    fn unix(stream: UnixStream) -> io::Result<Rc<dyn Stream>> {
        // The kernel grants less if it allows less. Unlike TCP's, this buffer does not grow by itself.
        sockopt::set_socket_send_buffer_size(&stream, UNIX_BUFFER_BYTES)?;
        Self::adopt(stream.into_std()?.into())
    }

    fn adopt(fd: OwnedFd) -> io::Result<Rc<dyn Stream>> {
        let (full, handed_off, reads) = Default::default();
        Ok(Rc::new(Self { fd: watch(fd, Interest::READABLE)?, full, handed_off, reads }))
    }

    /// Repeats `attempt` whenever there may be room, until it has found some.
    fn poll_send(
        &self,
        cx: &mut Context<'_>,
        mut attempt: impl FnMut(&mut Context<'_>) -> Poll<Sent>,
    ) -> Poll<io::Result<usize>> {
        let mut full = self.full.borrow_mut();
        loop {
            if let Some(watched) = &*full {
                ready!(watched.poll_write_ready(cx))?.retain_ready();
                *full = None;
            }
            match ready!(attempt(cx)) {
                // Room that has been made since the attempt is reported as soon as the watch begins.
                Err(Errno::AGAIN) => *full = Some(watch(self.fd.get_ref().try_clone()?, Interest::WRITABLE)?),
                Err(Errno::INTR) => {}
                sent => return Poll::Ready(Ok(sent?)),
            }
        }
    }
}

fn watch(fd: OwnedFd, interest: Interest) -> io::Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
    Ok(unsafe { AsyncFd::register_with_interest(Arc::new(fd), interest) }?)
}

/// Appends to `into`. Returns how much it got, and how much it had room for.
fn receive(
    fd: &OwnedFd,
    into: &mut BytesMut,
    wanted_bytes: usize,
    most_bytes: usize,
) -> Result<(usize, usize), Errno> {
    thread_local!(static LANDING: RefCell<Vec<u8>> = RefCell::new(vec![0; LANDING_BYTES]));
    if into.capacity() == 0 {
        // Most of what arrives is small. Copying it from a buffer that is always in the processor's cache costs
        // less than making room for the most that could come.
        return LANDING.with_borrow_mut(|landing| {
            let (received, _) = rustix::net::recv(fd, &mut landing[..], RecvFlags::empty())?;
            *into = BytesMut::from(&landing[..received]);
            Ok((received, LANDING_BYTES))
        });
    }
    into.reserve(wanted_bytes);
    let room = most_bytes.min(into.capacity() - into.len());
    let (_, received) = rustix::net::recv(fd, &mut into.spare_capacity_mut()[..room], RecvFlags::empty())?;
    // SAFETY: the kernel has written `received` bytes to the start of the spare capacity.
    unsafe { into.set_len(into.len() + received) };
    Ok((received, room))
}

fn send(fd: &OwnedFd, parts: &[IoSlice<'_>]) -> Sent {
    rustix::net::sendmsg(fd, parts, &mut SendAncillaryBuffer::default(), SendFlags::NOSIGNAL)
}

impl Stream for Socket {
    fn poll_read(
        &self,
        cx: &mut Context<'_>,
        into: &mut BytesMut,
        wanted_bytes: usize,
    ) -> Poll<io::Result<usize>> {
        loop {
            let mut readable = ready!(self.fd.poll_read_ready(cx))?;
            let allowance = ready!(self.reads.poll_allowance(cx));
            match receive(self.fd.get_ref(), into, wanted_bytes.max(1), allowance) {
                Ok((received, room)) => {
                    if received < room {
                        // The socket is empty. Asking again just to hear so would double the system calls.
                        readable.clear_ready_matching(Ready::READABLE);
                    }
                    idle::note_message();
                    self.reads.spend(received);
                    return Poll::Ready(Ok(received));
                }
                Err(Errno::AGAIN) => readable.clear_ready(),
                Err(Errno::INTR) => {}
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        self.poll_send(cx, |_| Poll::Ready(send(self.fd.get_ref(), parts)))
    }

    fn poll_write_shared(&self, cx: &mut Context<'_>, parts: &[Bytes]) -> Poll<io::Result<usize>> {
        let mut handed_off = self.handed_off.borrow_mut();
        let is_large = parts.iter().map(Bytes::len).sum::<usize>() > MAX_INLINE_SEND_BYTES;
        if handed_off.is_none() && !is_large && !idle::is_stretched() {
            return self.poll_write(cx, &slices_of(parts));
        }
        self.poll_send(cx, |cx| {
            let sending = handed_off.get_or_insert_with(|| {
                let (fd, parts) = (self.fd.get_ref().clone(), parts.to_vec());
                let (done, sent) = oneshot::channel();
                let errand = move || _ = done.send(send(&fd, &slices_of(&parts)));
                if is_large {
                    drop(tokio::task::spawn_blocking(errand))
                } else {
                    courier::run(errand)
                }
                sent
            });
            let sent = ready!(sending.poll_unpin(cx));
            *handed_off = None;
            Poll::Ready(sent.unwrap_or(Err(Errno::CANCELED)))
        })
    }

    fn peer_has_closed(&self) -> bool {
        // What the runtime last heard may be from before this process was paused, so the kernel is asked.
        let mut socket = [PollFd::new(&self.fd, PollFlags::RDHUP)];
        retry_on_intr(|| poll(&mut socket, Some(&Timespec::default()))) != Ok(0)
    }

    fn close(&self) {
        // It fails only if the connection has ended already.
        let _ = rustix::net::shutdown(&self.fd, Shutdown::Both);
    }

    fn origin(&self) -> Option<IpAddr> {
        Some(SocketAddr::try_from(rustix::net::getpeername(&self.fd).ok()??).ok()?.ip())
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsFd;

    use weir_host::{Inbox, Outbox};

    use super::*;

    #[test]
    fn a_hang_up_is_seen_without_a_turn_of_the_event_loop() {
        let story = async |_| {
            let (near, far) = UnixStream::pair().unwrap();
            let near = Socket::unix(near).unwrap();
            send(&far.as_fd().try_clone_to_owned().unwrap(), &[IoSlice::new(b"unread")]).unwrap();
            assert!(!near.peer_has_closed());
            drop(far);
            assert!(near.peer_has_closed());
        };
        crate::run(story).unwrap();
    }

    #[test]
    fn large_and_small_sends_arrive_in_order_through_a_socket_that_keeps_filling() {
        let story = async |host: weir_host::Host| {
            let (near, far) = UnixStream::pair().unwrap();
            let (near, mut inbox) = (Socket::unix(near).unwrap(), Inbox::new(Socket::unix(far).unwrap()));
            let outbox = Rc::new(Outbox::default());
            let pumped = outbox.clone();
            host.spawn(async move { pumped.pump(&*near).await.unwrap() });
            for burst in [&[10, 9 << 20, 1, 300 << 10][..], &[7], &[200 << 10; 60], &[4096; 3000]] {
                let parts = burst.iter().enumerate().map(|(nth, &bytes)| Bytes::from(vec![nth as u8; bytes]));
                parts.clone().for_each(|part| outbox.push(part));
                host.sleep(Duration::from_millis(20)).await;
                for part in parts {
                    assert!(inbox.take(part.len()).await.unwrap() == part);
                }
            }
            outbox.close();
            assert!(inbox.take(1).await.is_err());
        };
        crate::run(story).unwrap();
    }
}
