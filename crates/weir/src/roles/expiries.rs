//! Warns in good time, in the log and in status, that a certificate is due for renewal.

use std::time::Duration;

use weir_commands::admin::ListCells;
use weir_commands::health_report::{Monitor, RoleMetrics};
use weir_core::{Expiry, Role};
use weir_host::{Host, Instant};
use weir_wire::Controllers;
use weir_wire::control::ReportExpiries;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A new controller has heard no report, so they are repeated.
const BETWEEN_REPORTS: Duration = Duration::from_secs(60);
/// An idle API server makes no other call, and the controllers must know its version before an upgrade is finished.
const BETWEEN_REPORTS_OF_API: Duration = Duration::from_secs(5);
const BETWEEN_LOG_LINES: Duration = Duration::from_secs(3600);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
const BETWEEN_VISITS: Duration = Duration::from_secs(600);
/// An etcd member that could not be reached, or whose certificate is due, is checked again this soon.
const BETWEEN_EAGER_VISITS: Duration = Duration::from_secs(10);

/// Whose status is to show the warnings.
pub enum WarningTarget {
    Cell(Vec<String>),
    /// The first of the cells that this directory knows.
    Directory(Vec<String>),
    /// The cell of this controller. The string is the controller's own address.
    OwnCell(Monitor, String),
}

impl WarningTarget {
    async fn tell(&self, host: &Host, report: &ReportExpiries) -> Option<()> {
        let addresses = match self {
            Self::Cell(controllers) => controllers.clone(),
            Self::Directory(directory) => {
                let cells = Controllers::new(host, directory).try_each(&ListCells, ANSWER_WITHIN).await;
                cells.ok()?.into_iter().next().filter(|controllers| !controllers.is_empty())?
            }
            Self::OwnCell(monitor, own) => match monitor.read().figures {
                RoleMetrics::Standby(active) => vec![active?],
                _ => vec![own.clone()],
            },
        };
        Controllers::new(host, &addresses).try_each(report, ANSWER_WITHIN).await.ok()
    }
}

/// Returns the certificates that are due, beginning with the one that expires first.
fn due(host: &Host) -> Vec<Expiry> {
    let mut due: Vec<_> = host.tls().iter().flat_map(|tls| tls.expiries()).filter(|it| it.is_due).collect();
    due.sort_by_key(|expiry| expiry.seconds_left);
    due.truncate(ReportExpiries::MAX_DUE);
    due
}

/// It reports once at the start, which withdraws what an earlier run has reported. Then any role but
/// the API is silent until something is due.
pub fn keep_reporting(host: &Host, name: &str, audience: WarningTarget) {
    let (own, name) = (host.clone(), name.to_owned());
    let is_api = host.tls().is_some_and(|tls| tls.identity().role() == Role::Api);
    let reporting = async move {
        let (host, mut reported, mut log_at) = (own, None::<(Instant, Vec<String>)>, Instant::default());
        loop {
            host.sleep(POLL_INTERVAL).await;
            let due = due(&host);
            if !due.is_empty() && host.now() >= log_at {
                due.iter().for_each(|expiry| tracing::warn!("{}", expiry.warning("")));
                log_at = host.now() + BETWEEN_LOG_LINES;
            }
            let holders: Vec<_> = due.iter().map(|expiry| expiry.holder.clone()).collect();
            let is_known = reported.as_ref().is_some_and(|(at, told)| {
                let is_recent = match is_api {
                    true => host.now() - *at < BETWEEN_REPORTS_OF_API,
                    false => holders.is_empty() || host.now() - *at < BETWEEN_REPORTS,
                };
                *told == holders && is_recent
            });
            if !is_known {
                // A report that is not answered may have arrived, and must then be withdrawn too.
                let told = audience.tell(&host, &ReportExpiries { name: name.clone(), due }).await;
                reported = told.map(|()| (host.now(), holders));
            }
        }
    };
    if host.tls().is_some() {
        host.spawn(reporting);
    }
}

/// etcd reports nothing, and its client does not show its certificates. So we shake hands with each member to see them.
pub fn keep_visiting_etcd(host: &Host, members: &[String]) {
    for member in members.iter().filter(|_| host.tls().is_some()) {
        let (own, address) = (host.clone(), member.trim_start_matches("https://").to_owned());
        host.spawn(async move {
            let visit = async || {
                let stream = own.connect(&address).await.ok()?;
                own.tls()?.call(stream, Role::Etcd).await.ok()?.peer().cloned()
            };
            loop {
                let met = own.timeout(ANSWER_WITHIN, visit()).await.ok().flatten();
                let holder = met.map(|met| met.to_string());
                let is_fine =
                    || holder.as_ref().is_some_and(|met| due(&own).iter().all(|it| it.holder != *met));
                // Another connection may meet a certificate that is due meanwhile.
                let next_visit = own.now() + BETWEEN_VISITS;
                own.sleep(BETWEEN_EAGER_VISITS).await;
                while is_fine() && own.now() < next_visit {
                    own.sleep(BETWEEN_EAGER_VISITS).await;
                }
            }
        });
    }
}
