//! Shows which release each process runs, and switches a new version on once all have it.

use std::time::Duration;

use serde::Serialize;
use weir_commands::upgrade::{ProcessReport, SwitchOn, UpgradeReport};
use weir_core::CellId;
use weir_core::compat::{ClusterVersion, FIRST_VERSION, VERSION};
use weir_core::size::Size;
use weir_wire::types::{LEASE, ProcessRole};
use weir_wire::{Warning, WarningCode, refusal};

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
    /// Why a cell's store is not trusted. The report may then lack that cell's processes, and its version says nothing.
    pub doubt: Option<String>,
    #[serde(skip)]
    may_lack_movers: bool,
}

/// Returns the warning of a store that cannot speak for its cell, if there is one.
pub fn doubt_in(warnings: &[Warning]) -> Option<&Warning> {
    use WarningCode::{StoreRecovering, StoreRolledBack, WrongStore};
    warnings.iter().find(|it| matches!(it.code, StoreRecovering | StoreRolledBack | WrongStore))
}

impl UpgradeStatus {
    fn check_is_known(&self) -> Result<()> {
        let refusal =
            |why| refusal!(StoreRefused, "cannot tell which version is in use, or who runs what. {why}");
        self.doubt.as_ref().map_or(Ok(()), |why| Err(refusal(why)))
    }
}

#[derive(Debug, Serialize)]
pub struct Finished {
    pub cluster_version: u8,
    pub previous_version: ClusterVersion,
}

impl Client {
    pub async fn upgrade_status(&self) -> Result<UpgradeStatus> {
        let status = self.status().await?;
        let (doubt, mut report) = (doubt_in(&status.warnings).map(|it| it.message.clone()), status.upgrade);
        let gaps = self.add_unrecorded(&mut report, ANSWER_WITHIN, true).await?;
        report.processes.sort_by_cached_key(|process| (process.role, in_counting_order(&process.name)));
        Ok(UpgradeStatus { report, unheard: gaps.unheard, doubt, may_lack_movers: gaps.may_lack_movers })
    }

    /// Switches this release's version on, for good. It goes on `without` the controllers, directory processes and members of etcd
    /// at these addresses, and the movers and API servers of these names, if they do not answer.
    pub async fn finish_upgrade(&self, without: &[String]) -> Result<Finished> {
        let take_survey = async || {
            let mut survey = self.upgrade_status().await?;
            survey.report.processes.retain(|it| !(it.is_silent_caller() && without.contains(&it.name)));
            survey.check_is_known().map(|()| survey)
        };
        let mut survey = take_survey().await?;
        if survey.report.cluster_version.get() < VERSION {
            self.confirm_stores().await?;
            let deadline = self.host().now() + LEASES_END_WITHIN;
            survey = take_survey().await?;
            while (survey.may_lack_movers || waits_only_for_leases(&survey.report))
                && self.host().now() < deadline
            {
                self.host().sleep(POLL).await;
                survey = take_survey().await?;
            }
        }
        let UpgradeStatus { report, unheard, .. } = survey;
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

    /// An erased store lists no node, and doubts itself only once one has called. But it confirms no command meanwhile, not even
    /// this one, which changes nothing.
    async fn confirm_stores(&self) -> Result<()> {
        let cells = self.cells().await?.into_iter().filter(|&cell| !std::ptr::eq(cell, self));
        for (cell, id) in cells.zip(0..) {
            cell.order(&SwitchOn { version: FIRST_VERSION, cell: Some(CellId(id)) }).await?;
        }
        Ok(())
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
