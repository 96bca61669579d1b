//! What a process shows over HTTP: its health, its metrics and, on a controller, the dashboard.
//!
//! HTTP has a thread of its own, which sleeps until somebody connects. The role's thread is only asked to copy
//! out its figures, and however many clients there are, only twice a second. Nothing here changes anything.

mod glimpse;
mod metrics;
mod routes;
mod server;

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

use weir_host::Host;
use weir_wire::admin::GetStatus;
use weir_wire::rpc::Link;
use weir_wire::status::Status;
use weir_wire::vitals::{Figures, Probe};

use crate::glimpse::Glimpses;
use crate::routes::Site;

const ACTIVE_ANSWERS_WITHIN: Duration = Duration::from_millis(1500);

/// Which process this is.
#[derive(Clone, Debug)]
pub struct Subject {
    pub role: &'static str,
    pub name: String,
    pub dashboard: Dashboard,
}

/// What the process's dashboard shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Dashboard {
    None,
    OwnCell,
}

/// Serves until the process ends. Returns the address that it listens on.
pub fn start(host: &Host, address: &str, subject: Subject, probe: &Probe) -> io::Result<SocketAddr> {
    let listener = TcpListener::bind(address)?;
    let bound = listener.local_addr()?;
    let (own, cell) = (probe.clone(), (host.clone(), probe.clone()));
    let vitals = Glimpses::of(host, async move || own.read());
    let status = Glimpses::of(host, async move || cell_status(&cell.0, &cell.1).await);
    server::spawn(listener, routes::router(Site { subject, vitals, status }))?;
    Ok(bound)
}

/// A controller that stands by asks the active one, so that any controller's dashboard will do.
async fn cell_status(host: &Host, probe: &Probe) -> Result<Status, String> {
    match probe.read().figures {
        Figures::Active(status) => Ok(*status),
        Figures::Standby(Some(active)) => {
            let link = Link::new(host, &active);
            let answer = host.timeout(ACTIVE_ANSWERS_WITHIN, link.call(&GetStatus)).await;
            let status = answer.ok().and_then(|answer| answer.ok()?.ok());
            status.ok_or_else(|| format!("the active controller, at {active}, does not answer"))
        }
        _ => Err("no controller is known to be active".into()),
    }
}
