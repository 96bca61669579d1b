//! Warns in good time, in the log and in status, that a certificate is due for renewal.

use std::time::Duration;

use weir_commands::admin::ListCells;
use weir_commands::health_report::{Monitor, RoleMetrics};
use weir_core::{Expiry, Role};
use weir_host::{Backoff, Host, Instant};
use weir_wire::Controllers;
use weir_wire::control::ReportExpiries;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// A new controller has heard no report, so they are repeated.
const BETWEEN_REPORTS: Duration = Duration::from_secs(60);
/// An idle API server makes no other call, and the controllers must know its version before an upgrade is finished.
const BETWEEN_REPORTS_OF_API: Duration = Duration::from_secs(5);
const BETWEEN_LOG_LINES: Duration = Duration::from_secs(3600);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A cell gets the reports of every gateway of the cluster, each on connections of its own. Short tries would keep it too busy
/// to answer any in time.
const TOLD_WITHIN: Backoff = Backoff { first: Duration::from_secs(4), longest: BETWEEN_REPORTS };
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
                let cells = Controllers::new(host, directory).call(&ListCells).await;
                cells.into_iter().next().filter(|controllers| !controllers.is_empty())?
            }
            Self::OwnCell(monitor, own) => match monitor.read().figures {
                RoleMetrics::Standby(active) => vec![active?],
                _ => vec![own.clone()],
            },
        };
        Controllers::new(host, &addresses).call(report).await;
        Some(())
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
    if host.tls().is_some() {
        host.spawn(report_for_ever(host.clone(), name.into(), audience));
    }
}

async fn report_for_ever(host: Host, name: String, audience: WarningTarget) {
    let role = host.tls().map(|tls| tls.identity().role());
    let (mut reported, mut log_at, mut failures) = (None::<(Instant, Vec<String>)>, Instant::default(), 0);
    // After a blackout, all of a cluster's gateways start together, and its first cell has more urgent work.
    let is_one_of_many = role == Some(Role::Gateway) && matches!(audience, WarningTarget::Directory(_));
    let spread = if is_one_of_many { BETWEEN_REPORTS } else { Duration::ZERO };
    let mut first_at = host.now() + spread.mul_f64(host.random() as f64 / u64::MAX as f64);
    loop {
        host.sleep(POLL_INTERVAL).await;
        let due = due(&host);
        if !due.is_empty() && host.now() >= log_at {
            due.iter().for_each(|expiry| tracing::warn!("{}", expiry.warning("")));
            (log_at, first_at) = (host.now() + BETWEEN_LOG_LINES, host.now());
        }
        let holders: Vec<_> = due.iter().map(|expiry| expiry.holder.clone()).collect();
        let is_known = reported.as_ref().is_some_and(|(at, told)| {
            let is_recent = match role {
                Some(Role::Api) => host.now() - *at < BETWEEN_REPORTS_OF_API,
                _ => holders.is_empty() || host.now() - *at < BETWEEN_REPORTS,
            };
            *told == holders && is_recent
        });
        if !is_known && host.now() >= first_at {
            // A report that is not answered may have arrived, and must then be withdrawn too.
            let report = ReportExpiries { name: name.clone(), due };
            let told = host.timeout(TOLD_WITHIN.after(failures), audience.tell(&host, &report)).await;
            reported = told.ok().flatten().map(|()| (host.now(), holders));
            failures = if reported.is_some() { 0 } else { failures + 1 };
        }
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

#[cfg(test)]
mod tests {
    use weir_wire::control::ControlCall;
    use weir_wire::types::NotActive;
    use weir_world::World;

    use super::*;

    #[test]
    fn a_cell_that_takes_no_report_gets_few_connections_for_it() {
        let world = World::new(1);
        let (server, gateway) = (world.start("controller"), world.start("gateway"));
        let listener = server.host().listen("controller:1").unwrap();
        server.spawn(weir_rpc::serve(server.host(), listener, |call, _| {
            let ControlCall::ReportExpiries(_, to) = call else { panic!("nothing else is asked") };
            to.reply(Err(NotActive));
        }));
        let audience = WarningTarget::Cell(vec!["controller:1".into()]);
        gateway.spawn(report_for_ever(gateway.host(), "g".into(), audience));
        world.run_for(2 * BETWEEN_REPORTS);
        assert!((1..10).contains(&world.connections_made_to("controller")));
    }
}
