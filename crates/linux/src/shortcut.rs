//! Between two of Weir's processes on one machine, a Unix socket does the work of loopback TCP for less.
//!
//! Whoever listens on a loopback port also listens on an abstract Unix socket that is named after it. Such a
//! name, like the port, belongs to the network namespace and goes with its process.

use std::io;
use std::net::SocketAddr;

use tokio::net::{UnixListener, UnixStream};

fn name(address: SocketAddr) -> Option<String> {
    address.ip().is_loopback().then(|| format!("\0weir/{address}"))
}

pub fn listen(address: SocketAddr) -> io::Result<Option<UnixListener>> {
    name(address).map(UnixListener::bind).transpose()
}

/// None if there is no shortcut to `address`.
pub async fn connect(address: &str) -> Option<UnixStream> {
    UnixStream::connect(name(address.parse().ok()?)?).await.ok()
}
