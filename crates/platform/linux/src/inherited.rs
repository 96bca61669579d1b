//! Listening sockets that the service manager has passed to this process, by systemd's protocol.
//!
//! The manager keeps them open while the process is restarted. A client that connects meanwhile is not refused, and
//! waits only until the next process accepts it.

use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::os::fd::{FromRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixListener;
use std::sync::{LazyLock, Mutex};

use rustix::net::{SocketAddrAny, SocketAddrUnix, getsockname};

const FIRST: RawFd = 3;

/// These are the sockets that nobody has asked for yet.
static SOCKETS: LazyLock<Mutex<Vec<OwnedFd>>> = LazyLock::new(|| {
    let number = |name| std::env::var(name).ok()?.parse::<u32>().ok();
    let count = number("LISTEN_FDS").filter(|_| number("LISTEN_PID") == Some(std::process::id()));
    // SAFETY: the manager has opened these descriptors for this very process, and they are taken only this once.
    let own = |fd| unsafe { OwnedFd::from_raw_fd(fd) };
    Mutex::new((FIRST..).take(count.unwrap_or(0) as usize).map(own).collect())
});

fn take(is_wanted: impl Fn(SocketAddrAny) -> bool) -> Option<OwnedFd> {
    let mut sockets = SOCKETS.lock().expect("nothing panics while it is locked");
    let index = sockets.iter().position(|socket| getsockname(socket).is_ok_and(&is_wanted))?;
    Some(sockets.swap_remove(index))
}

pub fn tcp_listener(address: &str) -> Option<TcpListener> {
    let is_address = |bound| address.to_socket_addrs().is_ok_and(|mut all| all.any(|one| one == bound));
    take(|bound| SocketAddr::try_from(bound).is_ok_and(is_address)).map(TcpListener::from)
}

pub fn unix_listener(path: &str) -> Option<UnixListener> {
    let wanted = SocketAddrUnix::new(path).ok()?;
    take(|bound| SocketAddrUnix::try_from(bound).is_ok_and(|bound| bound == wanted)).map(UnixListener::from)
}
