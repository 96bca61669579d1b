//! Shows which release each process runs, and switches a new version on once all have it.

use std::time::Duration;

use serde::Serialize;
use weir_commands::upgrade::{ProcessReport, SwitchOn, UpgradeReport};
use weir_core::CellId;
use weir_core::compat::{ClusterVersion, VERSION};
use weir_core::size::Size;
use weir_wire::refusal;
use weir_wire::types::{LEASE, ProcessRole};

pub use crate::client::Unanswered;
use crate::phrase::in_counting_order;
use crate::{Client, Result};

const ANSWER_WITHIN: Duration = Duration::from_secs(3);
/// A gateway that has been stopped counts until its lease has run out, which a failover may put off.
const LEASES_END_WITHIN: Duration = LEASE.saturating_mul(2);
/// Status may lack a bound for a moment, as after a failover.
const STUCK_AFTER: Duration = Duration::from_secs(30);
const POLL: Duration = Duration::from_millis(200);

#[derive(Debug, Serialize)]
pub struct UpgradeStatus {
    #[serde(flatten)]
    pub report: UpgradeReport,
    pub unheard: Vec<Unanswered>,
}

#[derive(Debug, Serialize)]
pub struct Finished {
    pub cluster_version: u8,
    pub previous_version: ClusterVersion,
}

impl Client {
    pub async fn upgrade_status(&self) -> Result<UpgradeStatus> {
        let mut report = self.status().await?.upgrade;
        let unheard = self.add_standbys(&mut report, ANSWER_WITHIN).await?;
        report.processes.sort_by_cached_key(|process| (process.role, in_counting_order(&process.name)));
        Ok(UpgradeStatus { report, unheard })
    }

    /// Switches this release's version on, for good. It goes on `without` the controllers and directory processes at these
    /// addresses, if they do not answer.
    pub async fn finish_upgrade(&self, without: &[String]) -> Result<Finished> {
        let deadline = self.host().now() + LEASES_END_WITHIN;
        let mut survey = self.upgrade_status().await?;
        while waits_only_for_leases(&survey.report) && self.host().now() < deadline {
            self.host().sleep(POLL).await;
            survey = self.upgrade_status().await?;
        }
        let UpgradeStatus { report, unheard } = survey;
        let newest = report.newest_version();
        if newest > VERSION {
            return Err(refusal!(
                UpgradeBlocked,
                "this command has version {VERSION}: run the one that has version {newest}"
            ));
        }
        if report.cluster_version.get() < VERSION {
            report.check_all_have(VERSION)?;
            if let Some(Unanswered { address, why }) =
                unheard.iter().find(|it| !without.contains(&it.address))
            {
                return Err(refusal!(
                    UpgradeBlocked,
                    "cannot tell what {address} runs ({why}): start it, or give --without {address}"
                ));
            }
        }
        self.switch_on().await?;
        Ok(Finished { cluster_version: VERSION, previous_version: report.cluster_version })
    }

    /// An upgrade is finished only once the data that earlier releases left fragile has been rewritten. `waiting` is told how
    /// much there is, if there is any. This fails if the work has stopped, and status can promise no time for it.
    pub async fn await_fragile_data(&self, waiting: impl FnOnce(u64)) -> Result<()> {
        let (mut waiting, mut least_bytes, mut advanced_at) = (Some(waiting), u64::MAX, self.host().now());
        loop {
            let status = self.status().await.map_err(weir_wire::AdminError::in_part)?;
            let Some(&bytes @ 1..) = status.upgrade.fragile_bytes.get() else { return Ok(()) };
            waiting.take().into_iter().for_each(|tell| tell(bytes));
            match status.no_bound_reason.filter(|_| bytes >= least_bytes) {
                None => (least_bytes, advanced_at) = (bytes, self.host().now()),
                Some(why) if self.host().now() - advanced_at >= STUCK_AFTER => {
                    return Err(refusal!(
                        UpgradeBlocked,
                        "version {VERSION} is switched on, but {} of fragile data has yet to be rewritten, and {why}: \
                         see `weir status`, and run this again",
                        Size(bytes)
                    )
                    .in_part());
                }
                Some(_) => {}
            }
            self.host().sleep(POLL).await;
        }
    }

    /// Cells share nothing that has a version, so it does no harm if this stops between two of them.
    async fn switch_on(&self) -> Result<()> {
        let cells = self.cells().await?.into_iter().filter(|&cell| !std::ptr::eq(cell, self));
        for (cell, id) in cells.zip(0..) {
            let switched = cell.order(&SwitchOn { version: VERSION, cell: Some(CellId(id)) }).await;
            switched.map_err(|why| {
                why.context(format!("cell {id} has not switched it on, so run this again")).in_part()
            })?;
        }
        self.order(&SwitchOn { version: VERSION, cell: None }).await.map_err(weir_wire::AdminError::in_part)
    }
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
