//! `weir upgrade` shows which release each process runs, and switches a new version on once all have it.

use std::collections::BTreeMap;

use anyhow::Result;
use weir_admin::Client;
use weir_admin::phrase::in_counting_order;
use weir_admin::upgrade::UpgradeStatus;
use weir_commands::upgrade::{ProcessReport, UpgradeReport};
use weir_core::compat::{Software, VERSION};
use weir_core::size::Size;
use weir_wire::types::ProcessRole;

use crate::terminal::phrase::some_of;
use crate::terminal::{Output, Table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the release that each process runs, and the version that is switched on
    Status,
    /// Switch this release's version on, if every process has it. After that there is no going back
    ///
    /// It then waits until any data that an earlier release has left fragile has been rewritten.
    Finish {
        /// Go on without one that is gone for good: the address of a controller, a directory process or a member of etcd, or
        /// the name of a mover or an API server. Give it once for each
        #[arg(long, value_name = "ADDRESS|NAME")]
        without: Vec<String>,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Status => {
                let survey = client.upgrade_status().await?;
                output.show(&survey, || render(&survey))
            }
            Self::Finish { without } => {
                let finished = client.finish_upgrade(&without).await?;
                let waiting =
                    |bytes| eprintln!("Waiting until {} of fragile data has been rewritten.", Size(bytes));
                client.await_fragile_data(waiting).await?;
                output.show(&finished, || match finished.previous_version.get() {
                    VERSION => format!("Version {VERSION} is switched on already."),
                    before => format!(
                        "Version {VERSION} is switched on. Releases that have version {before} can no \
                         longer be used."
                    ),
                })
            }
        }
    }
}

/// Returns a line for each release and one for the version, unless all run one release and its version is switched on.
pub fn under_way(report: &UpgradeReport) -> Option<Vec<String>> {
    let mut by_release = BTreeMap::<&Software, Vec<&str>>::new();
    for process in &report.processes {
        // One of which only the version is known goes with a release that has it.
        let mut all = report.processes.iter().map(|it| &it.software);
        let alike = all.find(|it| it.version == process.software.version && !it.release.is_empty());
        let software = alike.filter(|_| process.software.release.is_empty()).unwrap_or(&process.software);
        by_release.entry(software).or_default().push(&process.name);
    }
    if by_release.len() <= 1 && report.newest_version() <= report.cluster_version.get() {
        return None;
    }
    let line = |(software, mut names): (&Software, Vec<&str>)| {
        names.sort_by_cached_key(|name| in_counting_order(name));
        format!("{software} runs on {}.", some_of(&names))
    };
    Some(by_release.into_iter().map(line).chain([what_is_next(report)]).collect())
}

fn what_is_next(report: &UpgradeReport) -> String {
    let (cluster, newest) = (report.cluster_version, report.newest_version());
    let nodes = || report.processes.iter().filter(|process| process.role == ProcessRole::Node);
    if let Some(highest) = report.partly_switched_to.get() {
        format!(
            "Version {highest} has been switched on, but not in every cell or not in a backup that was restored, \
             so there is no going back. Run `weir upgrade finish` again."
        )
    } else if report.behind(cluster.get()).next().is_some() {
        format!("Version {cluster} is switched on. Upgrade those that lack it.")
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

fn render(survey: &UpgradeStatus) -> String {
    let mut table = Table::new(["NAME", "ROLE", "RELEASE", ">VERSION", ""]);
    for ProcessReport { role, name, software, is_away } in &survey.report.processes {
        let away = if *is_away { "away" } else { "" };
        let version = software.version.to_string();
        table.row([name, role.name(), &software.release, &version, away].map(String::from));
    }
    let unheard =
        survey.unheard.iter().map(|it| format!("Cannot tell what {} runs: {}.\n", it.address, it.why));
    let next = match &survey.doubt {
        Some(why) => format!("It is not known which version is in use, or who else runs what. {why}"),
        None => what_is_next(&survey.report),
    };
    format!("{table}\n{}{next}", unheard.collect::<String>())
}

#[cfg(test)]
mod tests {
    use weir_core::compat::{ClusterVersion, VERSION};
    use weir_wire::types::ProcessRole;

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
