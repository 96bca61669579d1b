//! What a process shows over HTTP: its health, its metrics and, on a controller or directory, the dashboard.
//!
//! HTTP has a thread of its own, which sleeps until somebody connects. The role's thread is only asked to copy
//! out its figures, and however many clients there are, only twice a second. Nothing here changes anything.

mod cached_state;
mod dashboard;
mod metrics;
mod routes;
mod server;

use std::io;
use std::net::{SocketAddr, TcpListener};

use weir_host::Host;
use weir_wire::vitals::Monitor;

use crate::cached_state::StateCache;
pub use crate::dashboard::Dashboard;
use crate::dashboard::Source;
use crate::routes::AppState;

/// Which process this is.
#[derive(Clone, Debug)]
pub struct Subject {
    pub role: &'static str,
    pub name: String,
    pub dashboard: Dashboard,
}

/// Serves until the process ends. Returns the address that it listens on.
pub fn start(host: &Host, address: &str, subject: Subject, monitor: &Monitor) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address)?;
    let bound = listener.local_addr()?;
    let (own, source) = (monitor.clone(), Source::new(host, &subject.dashboard, monitor));
    let secured = host.clone();
    let vitals = StateCache::of(host, async move || own.read());
    let expiries =
        StateCache::of(host, async move || secured.tls().map(|tls| tls.expiries()).unwrap_or_default());
    let status = StateCache::of(host, async move || source.status().await);
    server::spawn(listener, routes::router(AppState { subject, vitals, expiries, status }))?;
    Ok(bound)
}
