//! Tries what this process would need after a failover, and tells each cell's active controller what it finds.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join, join_all};
use weir_commands::health_report::{Monitor, RoleMetrics};
use weir_core::compat::{Gate, VERSION};
use weir_host::{Host, Instant, Outage};
use weir_rpc::Link;
use weir_stores::EtcdStore;
use weir_wire::control::spares::{Duty, Finding, GetReadiness, Probe, REPORT_EVERY, ReportSpares};
use weir_wire::types::ProcessRole;

/// This is longer than a link takes to give up connecting, so that the error is the link's.
const ANSWER_WITHIN: Duration = Duration::from_millis(2500);
/// An older release does not know the call, and logs each one.
const OLDER_RELEASE_ASKED_EVERY: Duration = Duration::from_secs(60);

/// Whose controllers a process depends on.
pub enum Cells {
    Given(Vec<Vec<String>>),
    /// Those that a gateway is in at the time.
    Joined(Monitor),
    /// The cell of the controller at this address, which is this process.
    Own(String),
}

pub struct Watch {
    pub role: ProcessRole,
    pub name: String,
    pub cells: Cells,
    pub directory: Vec<String>,
    pub etcd: Option<EtcdStore>,
}

struct Contact {
    link: Link,
    name: Option<String>,
    /// What it has answered in this round.
    duty: Option<Duty>,
    outage: Outage,
    not_before: Instant,
}

type Contacts = BTreeMap<String, Contact>;

impl Watch {
    pub fn start(self, host: &Host) {
        host.spawn(self.run(host.clone()));
    }

    async fn run(self, host: Host) {
        let (mut contacts, mut next_round) = (Contacts::new(), host.now());
        loop {
            // A process that has been paused does not make up for the rounds that it has missed.
            next_round = host.now().max(next_round + REPORT_EVERY);
            host.sleep_until(next_round).await;
            let cells = self.cells(&contacts);
            let wanted = || cells.iter().flatten().chain(&self.directory);
            contacts.retain(|address, _| wanted().any(|it| it == address));
            for address in wanted() {
                contacts.entry(address.clone()).or_insert_with(|| Contact::new(&host, address));
            }
            let asked = join_all(contacts.values_mut().map(|contact| contact.ask(&host)));
            let (_, etcd) = join(asked, async { Some(self.etcd.as_ref()?.examine().await) }).await;
            let probes = |addresses: &[String]| addresses.iter().map(|it| contacts[it].probe()).collect();
            let tell = |cell: &Vec<String>| {
                let active = cell.iter().map(|it| &contacts[it]).find(|it| it.duty == Some(Duty::Active))?;
                let report = ReportSpares {
                    gate: Gate::early(),
                    role: self.role,
                    name: self.name.clone(),
                    controllers: if matches!(self.cells, Cells::Own(_)) { Vec::new() } else { probes(cell) },
                    directories: probes(&self.directory),
                    etcd: etcd.clone(),
                };
                Some(host.timeout(ANSWER_WITHIN, active.link.call(&report)))
            };
            join_all(cells.iter().filter_map(tell)).await;
        }
    }

    fn cells(&self, contacts: &Contacts) -> Vec<Vec<String>> {
        match &self.cells {
            Cells::Given(cells) => cells.clone(),
            Cells::Joined(monitor) => match monitor.read().figures {
                RoleMetrics::Gateway { cells, .. } => cells,
                _ => Vec::new(),
            },
            Cells::Own(own) => match contacts.get(own).and_then(|it| it.duty.clone()) {
                Some(Duty::StandingBy(leader)) => vec![vec![own.clone(), leader]],
                _ => vec![vec![own.clone()]],
            },
        }
    }
}

impl Contact {
    fn new(host: &Host, address: &str) -> Self {
        let (name, duty, outage, not_before) = Default::default();
        Self { link: Link::new(host, address), name, duty, outage, not_before }
    }

    async fn ask(&mut self, host: &Host) {
        self.duty = None;
        if host.now() < self.not_before {
            return;
        }
        let answer = host.timeout(ANSWER_WITHIN, self.link.call(&GetReadiness { gate: Gate::early() })).await;
        let error = match answer {
            Ok(Ok(readiness)) => {
                (self.name, self.duty) = (Some(readiness.name), Some(readiness.duty.clone()));
                if let Duty::Unfit(why) = readiness.duty { Some(why) } else { None }
            }
            Ok(Err(_)) if self.link.peer_version().is_some_and(|version| version < VERSION) => {
                self.not_before = host.now() + OLDER_RELEASE_ASKED_EVERY;
                None
            }
            Ok(Err(broken)) => Some(broken.to_string()),
            Err(silent) => Some(silent.to_string()),
        };
        let problem = format_args!("cannot count on the controller at {}", self.link.address());
        match error {
            Some(error) => self.outage.note_failure(host.now(), problem, error),
            None => self.outage.note_success(host.now()),
        };
    }

    /// One failure is not reported, since a restart causes that.
    fn probe(&self) -> Probe {
        let finding = match (&self.duty, self.outage.last_error().filter(|_| self.outage.has_lasted())) {
            (Some(_), Some(why)) => Finding::Unfit(why),
            (None, Some(why)) => Finding::Unreached(why),
            (Some(_), None) => Finding::Ready,
            (None, None) => Finding::Unknown,
        };
        Probe { address: self.link.address().into(), name: self.name.clone(), finding }
    }
}
