//! TCP and Unix sockets.

use std::io::{self, IoSlice};
use std::net::{IpAddr, SocketAddr};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileTypeExt;
use std::pin::pin;
use std::rc::Rc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::BytesMut;
use futures::FutureExt;
use futures::future::{Either, LocalBoxFuture, select};
use rustix::io::Errno;
use rustix::net::{RecvFlags, SendAncillaryBuffer, SendFlags, Shutdown, sockopt};
use tokio::io::Ready;
use tokio::io::unix::AsyncFd;
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use weir_host::net::{Listener, Network, Stream};

use crate::{Linux, shortcut};

/// Thousands of VMs may connect at once, after a restart.
const BACKLOG: i32 = 4096;
/// Finds peers that vanished without closing.
const KEEPALIVE: Duration = Duration::from_secs(30);

const UNIX_BUFFER_BYTES: usize = 2 << 20;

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

struct Socket {
    fd: AsyncFd<OwnedFd>,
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
        // SAFETY: an `OwnedFd` keeps its one descriptor open until it is dropped.
        Ok(Rc::new(Self { fd: unsafe { AsyncFd::register(fd) }? }))
    }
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
            into.reserve(wanted_bytes.max(1));
            match rustix::net::recv(&self.fd, into.spare_capacity_mut(), RecvFlags::empty()) {
                Ok(((_, unfilled), received)) => {
                    if !unfilled.is_empty() {
                        // The socket is empty. Asking again just to hear so would double the system calls.
                        readable.clear_ready_matching(Ready::READABLE);
                    }
                    crate::idle::note_message();
                    // SAFETY: the kernel has written `received` bytes to the start of the spare capacity.
                    unsafe { into.set_len(into.len() + received) };
                    return Poll::Ready(Ok(received));
                }
                Err(Errno::AGAIN) => readable.clear_ready(),
                Err(Errno::INTR) => {}
                Err(error) => return Poll::Ready(Err(error.into())),
            }
        }
    }

    fn poll_write(&self, cx: &mut Context<'_>, parts: &[IoSlice<'_>]) -> Poll<io::Result<usize>> {
        loop {
            let mut writable = ready!(self.fd.poll_write_ready(cx))?;
            match rustix::net::sendmsg(
                &self.fd,
                parts,
                &mut SendAncillaryBuffer::default(),
                SendFlags::NOSIGNAL,
            ) {
                Err(Errno::AGAIN) => writable.clear_ready(),
                Err(Errno::INTR) => {}
                sent => return Poll::Ready(Ok(sent?)),
            }
        }
    }

    fn peer_has_closed(&self) -> bool {
        let readable = self.fd.readable().now_or_never();
        matches!(readable, Some(Ok(guard)) if guard.ready().is_read_closed())
    }

    fn close(&self) {
        // It fails only if the connection has ended already.
        let _ = rustix::net::shutdown(&self.fd, Shutdown::Both);
    }

    fn origin(&self) -> Option<IpAddr> {
        Some(SocketAddr::try_from(rustix::net::getpeername(&self.fd).ok()??).ok()?.ip())
    }
}
