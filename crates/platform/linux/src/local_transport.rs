//! Uses a Unix socket in place of loopback TCP between two of Weir's processes on one machine, since it costs less.
//!
//! Whoever listens on a loopback port also listens on an abstract Unix socket that is named after it. Such a
//! name, like the port, belongs to the network namespace and goes with its process.

use std::io;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::net::{UnixListener, UnixStream};

static IS_DISABLED: AtomicBool = AtomicBool::new(false);

/// From now on this process uses TCP on loopback too, as it would between machines. That is for measurements.
pub fn use_tcp_only() {
    IS_DISABLED.store(true, Ordering::Relaxed);
}

fn name(address: SocketAddr) -> Option<String> {
    (address.ip().is_loopback() && !IS_DISABLED.load(Ordering::Relaxed)).then(|| format!("\0weir/{address}"))
}

pub fn listen(address: SocketAddr) -> io::Result<Option<UnixListener>> {
    name(address).map(UnixListener::bind).transpose()
}

/// Returns None if `address` has no Unix socket beside it.
pub async fn connect(address: &str) -> Option<UnixStream> {
    UnixStream::connect(name(address.parse().ok()?)?).await.ok()
}
