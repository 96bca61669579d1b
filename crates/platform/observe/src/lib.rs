//! What a process shows over HTTP: its health, its metrics and, on a controller or directory, the dashboard.
//!
//! It may touch sockets and the figures that a role reports, but no role itself.
//!
//! HTTP has a thread of its own, which sleeps until somebody connects. The role's thread is only asked to copy
//! out its figures, and however many clients there are, only twice a second. A process with a
//! dashboard also notes the status every few seconds, for its history. Nothing here changes anything.

mod cached_state;
mod dashboard;
mod history;
mod metrics;
mod routes;
mod server;
mod subject;
mod volumes;

use std::io;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use weir_commands::health_report::Monitor;
use weir_core::Expiry;
use weir_host::Host;

use crate::cached_state::StateCache;
pub use crate::dashboard::Dashboard;
use crate::dashboard::Source;
use crate::history::History;
use crate::routes::{AppState, DashboardState};
pub use crate::subject::Subject;

const FRESH_FOR: Duration = Duration::from_millis(500);
/// A list of all volumes costs a controller more than a status does.
const VOLUMES_FRESH_FOR: Duration = Duration::from_millis(1900);

/// Serves until the process ends. Returns the address that it listens on.
pub fn start(host: &Host, address: &str, subject: Subject, monitor: &Monitor) -> io::Result<SocketAddr> {
    let listener = weir_linux::listen_by_tcp(address)?;
    let bound = listener.local_addr()?;
    let (own, told, secured) = (monitor.clone(), monitor.clone(), host.clone());
    let expiries = async move || expiries(&secured, &told);
    let metered = monitor.clone();
    let app = AppState {
        usage: StateCache::of(host, VOLUMES_FRESH_FOR, async move || metered.read_usage()),
        health_report: StateCache::of(host, FRESH_FOR, async move || own.read()),
        expiries: StateCache::of(host, FRESH_FOR, expiries),
        dashboard: Source::new(host, &subject.dashboard, monitor)
            .map(|source| follow(host, source.into()).into()),
        subject,
    };
    server::spawn(listener, routes::router(app))?;
    Ok(bound)
}

/// Returns the first to expire of each holder. Those that others have reported are included, since not every process is scraped.
fn expiries(host: &Host, monitor: &Monitor) -> Vec<Expiry> {
    let mut all = monitor.read_expiries();
    all.extend(host.tls().iter().flat_map(|tls| tls.expiries()));
    all.sort_by_cached_key(|it| (it.holder.clone(), !it.is_due, it.seconds_left));
    all.dedup_by(|later, first| later.holder == first.holder);
    all
}

fn follow(host: &Host, source: Rc<Source>) -> DashboardState {
    let (history, of_status) = (History::record(host, source.clone()), source.clone());
    let of_cells = source.clone();
    DashboardState {
        unusable_cells: StateCache::of(host, FRESH_FOR, async move || of_cells.unusable_cells().await),
        status: StateCache::of(host, FRESH_FOR, async move || of_status.status().await),
        volumes: StateCache::of(host, VOLUMES_FRESH_FOR, async move || source.volumes().await),
        history: StateCache::of(host, FRESH_FOR, async move || history.borrow().points()),
    }
}
