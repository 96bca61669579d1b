//! `weir upgrade` shows which release each process runs, and switches a new version on once all have it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Error, Result, bail, ensure};
use serde::Serialize;
use weir_core::CellId;
use weir_core::compat::{Software, VERSION};
use weir_wire::control::LEASE;
use weir_wire::upgrade::{ProcessReport, ProcessRole, SwitchOn, UpgradeReport};

use super::status::in_counting_order;
use crate::client::{Client, Unanswered};
use crate::terminal::phrase::some_of;
use crate::terminal::{Output, Table};

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A gateway that has been stopped counts until its lease has run out, which a failover may put off.
const LEASES_END_WITHIN: Duration = LEASE.saturating_mul(2);
const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the release that each process runs, and the version that is switched on
    Status,
    /// Switch this release's version on, if every process has it. After that there is no going back
    Finish {
        /// Go on without a controller or a directory process that is gone for good. Give it once for each
        #[arg(long, value_name = "ADDRESS")]
        without: Vec<String>,
    },
}

#[derive(Serialize)]
struct UpgradeStatus {
    #[serde(flatten)]
    report: UpgradeReport,
    unheard: Vec<Unanswered>,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Status => {
                let survey = UpgradeStatus::take(client).await?;
                output.show(&survey, || survey.render())
            }
            Self::Finish { without } => finish(client, &without, output).await,
        }
    }
}

async fn finish(client: &Client, without: &[String], output: Output) -> Result<()> {
    let deadline = client.host().now() + LEASES_END_WITHIN;
    let mut survey = UpgradeStatus::take(client).await?;
    while waits_only_for_leases(&survey.report) && client.host().now() < deadline {
        client.host().sleep(POLL).await;
        survey = UpgradeStatus::take(client).await?;
    }
    let UpgradeStatus { report, unheard } = survey;
    let newest = newest_version(&report);
    ensure!(newest <= VERSION, "this command has version {VERSION}: run the one that has version {newest}");
    let before = report.cluster_version;
    if before.get() < VERSION {
        report.check_all_have(VERSION).map_err(Error::msg)?;
        if let Some(Unanswered { address, why }) = unheard.iter().find(|it| !without.contains(&it.address)) {
            bail!("cannot tell what {address} runs ({why}): start it, or give --without {address}");
        }
    }
    switch_on(client).await?;
    let json = serde_json::json!({ "cluster_version": VERSION, "previous_version": before });
    output.show(&json, || match before.get() {
        VERSION => format!("Version {VERSION} is switched on already."),
        _ => format!(
            "Version {VERSION} is switched on. Releases that have version {before} can no longer be used."
        ),
    })
}

/// Cells share nothing that has a version, so it does no harm if this stops between two of them.
async fn switch_on(client: &Client) -> Result<()> {
    let cells = client.cells().await?.into_iter().filter(|&cell| !std::ptr::eq(cell, client));
    for (cell, id) in cells.zip(0..) {
        let switched = cell.order(&SwitchOn { version: VERSION, cell: Some(CellId(id)) }).await;
        switched.with_context(|| format!("cell {id} has not switched it on, so run this again"))?;
    }
    client.order(&SwitchOn { version: VERSION, cell: None }).await
}

/// Whether all that are behind are gateways which have been stopped or replaced.
fn waits_only_for_leases(report: &UpgradeReport) -> bool {
    let has_successor = |old: &ProcessReport| {
        report.processes.iter().any(|new| (new.role, &new.name) == (old.role, &old.name) && new != old)
    };
    let is_ending =
        |old: &ProcessReport| old.role == ProcessRole::Gateway && (old.is_away || has_successor(old));
    report.behind(VERSION).next().is_some() && report.behind(VERSION).all(is_ending)
}

fn newest_version(report: &UpgradeReport) -> u8 {
    report.processes.iter().map(|process| process.software.version).max().unwrap_or_default()
}

/// Returns a line for each release and one for the version, unless all run one release and its version is switched on.
pub fn under_way(report: &UpgradeReport) -> Option<Vec<String>> {
    let mut by_release = BTreeMap::<&Software, Vec<&str>>::new();
    for process in &report.processes {
        by_release.entry(&process.software).or_default().push(&process.name);
    }
    if by_release.len() <= 1 && newest_version(report) <= report.cluster_version.get() {
        return None;
    }
    let line = |(software, mut names): (&Software, Vec<&str>)| {
        names.sort_by_cached_key(|name| in_counting_order(name));
        format!("{software} runs on {}.", some_of(&names))
    };
    Some(by_release.into_iter().map(line).chain([what_is_next(report)]).collect())
}

fn what_is_next(report: &UpgradeReport) -> String {
    let (cluster, newest) = (report.cluster_version, newest_version(report));
    let nodes = || report.processes.iter().filter(|process| process.role == ProcessRole::Node);
    if let Some(highest) = report.partly_switched_to.get() {
        format!(
            "Version {highest} has been switched on, but not in every cell or not in a backup that was restored, \
             so there is no going back. Run `weir upgrade finish` again."
        )
    } else if newest <= cluster.get() {
        format!("Version {cluster} is switched on.")
    } else if nodes().count() > 0 && nodes().all(|node| node.is_away) {
        format!(
            "Version {cluster} is in use. No node answers, so it is not known whether the last release can use their disks."
        )
    } else if report.behind(newest).next().is_some() {
        format!("Version {cluster} stays in use until all have version {newest}, and going back is safe.")
    } else {
        format!(
            "Version {cluster} is in use, and going back is safe. `weir upgrade finish` switches version {newest} on."
        )
    }
}

impl UpgradeStatus {
    async fn take(client: &Client) -> Result<Self> {
        let mut report = client.status().await?.upgrade;
        let unheard = client.add_standbys(&mut report, ANSWER_WITHIN).await?;
        report.processes.sort_by_cached_key(|process| (process.role, in_counting_order(&process.name)));
        Ok(Self { report, unheard })
    }

    fn render(&self) -> String {
        let mut table = Table::new(["NAME", "ROLE", "RELEASE", ">VERSION", ""]);
        for ProcessReport { role, name, software, is_away } in &self.report.processes {
            let away = if *is_away { "away" } else { "" };
            let version = software.version.to_string();
            table.row([name, role.name(), &software.release, &version, away].map(String::from));
        }
        let unheard =
            self.unheard.iter().map(|it| format!("Cannot tell what {} runs: {}.\n", it.address, it.why));
        format!("{table}\n{}{}", unheard.collect::<String>(), what_is_next(&self.report))
    }
}

#[cfg(test)]
mod tests {
    use weir_core::compat::{ClusterVersion, VERSION};
    use weir_wire::upgrade::ProcessRole;

    use super::*;

    #[test]
    fn going_back_is_not_called_safe_once_one_cell_has_switched() {
        let cell = |name, version| UpgradeReport {
            cluster_version: ClusterVersion::try_from(version).unwrap(),
            processes: vec![ProcessReport::of_this_process(ProcessRole::Controller, name)],
            ..UpgradeReport::default()
        };
        let said = what_is_next(&cell("c0", VERSION).plus(cell("c1", VERSION - 1)));
        assert!(!said.contains("going back is safe"), "one cell has switched, and status says: {said}");
    }

    #[test]
    fn going_back_is_not_called_safe_while_no_node_has_said_what_its_disks_have() {
        let node = ProcessReport { is_away: true, ..ProcessReport::of_this_process(ProcessRole::Node, "n0") };
        let cluster_version = ClusterVersion::try_from(VERSION - 1).unwrap();
        let report = UpgradeReport { cluster_version, processes: vec![node], ..UpgradeReport::default() };
        assert!(!what_is_next(&report).contains("going back is safe"));
    }
}
