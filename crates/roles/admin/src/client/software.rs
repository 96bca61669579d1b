//! Asks every controller and directory process which release it runs, and which its movers, API servers and members of etcd do.
//! No store has a record of those.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use serde::Serialize;
use weir_commands::upgrade::{Companions, GetSoftware, ListCompanions, ProcessReport, UpgradeReport};
use weir_core::compat::{Gate, VERSION};
use weir_rpc::{Call, Link};

use crate::{Client, Result};

/// A controller, a directory process or a member of etcd that has not said what it runs.
#[derive(Debug, Serialize)]
pub struct Unanswered {
    pub address: String,
    pub why: String,
}

/// What a report may lack.
#[derive(Default)]
pub(crate) struct Gaps {
    pub unheard: Vec<Unanswered>,
    /// A controller has only just started, and movers may have yet to call it.
    pub may_lack_movers: bool,
}

impl Client {
    /// Adds to the report all that is learnt with calls that are answered within the `limit`.
    pub(crate) async fn add_unrecorded(
        &self,
        report: &mut UpgradeReport,
        limit: Duration,
        asks_etcd: bool,
    ) -> Result<Gaps> {
        let cells = self.cells().await?.into_iter().filter(|&cell| !std::ptr::eq(cell, self));
        let ask = async |link: &Link| {
            let process = self.ask_within(limit, link, &GetSoftware).await?;
            let call = ListCompanions { gate: Gate::early(), asks_etcd };
            // An earlier release does not know the call, and holds the finish up itself.
            Ok(match process.software.version >= 12 {
                true => (process, self.ask_within(limit, link, &call).await),
                false => (process, Ok(Companions::default())),
            })
        };
        let (mut gaps, mut heard, mut silent_members) = (Gaps::default(), Vec::new(), BTreeMap::new());
        for answer in join_all(cells.chain([self]).flat_map(|client| &client.controllers).map(ask)).await {
            let companions = answer.and_then(|(process, companions)| {
                report.processes.push(process);
                companions
            });
            match companions {
                Ok(companions) => {
                    heard.extend(companions.heard);
                    silent_members.extend(companions.unheard);
                    gaps.may_lack_movers |= companions.has_just_started;
                }
                Err(silent) => gaps.unheard.push(silent),
            }
        }
        gaps.unheard.extend(silent_members.into_iter().map(|(address, why)| Unanswered { address, why }));
        // One that is away matters only while it holds the finish up.
        let blocking = report.cluster_version.get()..VERSION;
        report
            .processes
            .extend(latest(heard).filter(|it| !it.is_away || blocking.contains(&it.software.version)));
        *report = std::mem::take(report).tidied();
        Ok(gaps)
    }

    async fn ask_within<C: Call>(
        &self,
        limit: Duration,
        link: &Link,
        call: &C,
    ) -> std::result::Result<C::Reply, Unanswered> {
        let answer = match self.host.timeout(limit, link.call(call)).await {
            Ok(answer) => answer.map_err(|broken| broken.to_string()),
            Err(_) => Err("no answer".into()),
        };
        answer.map_err(|why| Unanswered { address: link.address().into(), why })
    }
}

/// A controller that no longer leads may remember a mover from before its upgrade, so the last word of each counts.
fn latest(mut heard: Vec<(ProcessReport, Duration)>) -> impl Iterator<Item = ProcessReport> {
    heard.sort_by_cached_key(|(it, silence)| (it.role, it.name.clone(), *silence, it.software.version));
    heard.dedup_by(|(later, _), (first, _)| (later.role, &later.name) == (first.role, &first.name));
    heard.into_iter().map(|(process, _)| process)
}
