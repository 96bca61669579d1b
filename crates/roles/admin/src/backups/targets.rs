//! The places for backups. Each cell has a record of each.

use std::time::Duration;

use weir_commands::admin::GetClusterVersion;
use weir_commands::shipments::hydration::PinBackup;
use weir_commands::shipments::{
    AddTarget, ListTargets, RemoveTarget, ShipmentId, Target, TargetReport, TryTarget,
};
use weir_core::compat::{Added, Gate};
use weir_rpc::Call;
use weir_wire::types::Outcome;
use weir_wire::{ErrorCode, refusal};

use crate::{Client, Result};

/// This outlasts a mover's own tries of a bucket that gives no answer.
const FOUND_WITHIN: Duration = Duration::from_secs(600);
/// A command waits this long for a pin to come or go.
const PATIENCE: Duration = Duration::from_secs(10);
const BETWEEN_TRIALS: Duration = Duration::from_millis(200);

/// The leader holds each call for a moment.
pub(super) async fn until_answered<T>(cell: &Client, ask: impl AsyncFn() -> Result<Option<T>>) -> Result<T> {
    let deadline = cell.host().now() + FOUND_WITHIN;
    while cell.host().now() < deadline && cell.is_wanted() {
        if let Some(finding) = ask().await? {
            return Ok(finding);
        }
    }
    Err(refusal!(BucketUnavailable, "the bucket or the remote has given no answer in time"))
}

impl Client {
    pub(crate) async fn until_found<T>(&self, call: &impl Call<Reply = Outcome<Option<T>>>) -> Result<T> {
        until_answered(self, async || self.ask(call).await?).await
    }

    /// Does its best to pin the backup of a plain restore or a verification. Its mover goes on trying.
    pub(super) async fn pin_if_possible(&self, id: ShipmentId) {
        let pin = async {
            let (gate, number) = (self.gate_of_version_11().await?, self.host().random());
            self.until_found(&PinBackup { gate, number, id }).await
        };
        let _it_reads_without = self.host().timeout(PATIENCE, pin).await;
    }

    /// A mover tries it first. If this fails halfway, a repeat adds it to the other cells.
    pub async fn add_target(&self, target: Target) -> Result<TargetReport> {
        self.check_may::<AddTarget>()?;
        target.check()?;
        let (mut trying, number) = (self.any_cell().await?, self.host().random());
        let report = TargetReport { name: target.name.clone(), url: target.address.to_string() };
        let gate = trying.gate_of_version_11().await?;
        // A refusal for the name must come before the bucket is labelled, and a cell that knows the place labels nothing.
        for cell in self.own_cells().await?.into_iter().rev() {
            let known = cell.ask(&ListTargets { gate }).await?;
            if known.iter().any(|it| it.name == report.name && it.url != report.url) {
                return Err(refusal!(NameTaken, "target '{}' exists, with another URL", report.name));
            }
            if known.iter().any(|it| it.url == report.url) {
                trying = cell;
            }
        }
        trying.until_found(&TryTarget { gate, number, target: target.clone() }).await?;
        for cell in self.own_cells().await? {
            cell.order(&AddTarget { gate: cell.gate_of_version_11().await?, target: target.clone() }).await?;
        }
        Ok(report)
    }

    /// Every cell is asked first whether it would remove it.
    pub async fn remove_target(&self, name: &str) -> Result<()> {
        self.check_may::<RemoveTarget>()?;
        let (mut trials, mut removals) = (Vec::new(), Vec::new());
        for cell in self.own_cells().await? {
            let version = cell.ask(&GetClusterVersion { gate: Gate::ALWAYS }).await?;
            let removal =
                RemoveTarget { gate: Gate::open(version)?, name: name.into(), is_trial: Added::default() };
            let trial = Gate::open(version)
                .map(|it| RemoveTarget { is_trial: Added::new(it, ()), ..removal.clone() });
            trials.extend(trial.map(|it| (cell, it)));
            removals.push((cell, removal));
        }
        let deadline = self.host().now() + PATIENCE;
        for (cell, call) in trials {
            // The pin of a restore that has just ended goes in a moment.
            while let Err(why) = cell.ask(&call).await? {
                if why.code != ErrorCode::Busy || self.host().now() > deadline {
                    return Err(why);
                }
                self.host().sleep(BETWEEN_TRIALS).await;
            }
        }
        for (cell, call) in removals {
            cell.order(&call).await?;
        }
        Ok(())
    }

    /// It has those that any cell has.
    pub async fn list_targets(&self) -> Result<Vec<TargetReport>> {
        let gate = self.any_cell().await?.gate_of_version_11().await?;
        let mut all = self.ask_all(&ListTargets { gate }).await?.concat();
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all.dedup();
        Ok(all)
    }
}
