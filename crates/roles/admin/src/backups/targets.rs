//! The places for backups. Each cell has a record of each.

use std::time::Duration;

use weir_commands::shipments::{AddTarget, ListTargets, RemoveTarget, Target, TargetReport, TryTarget};
use weir_rpc::Call;
use weir_wire::refusal;
use weir_wire::types::Outcome;

use crate::{Client, Result};

/// This outlasts a mover's own tries of a bucket that gives no answer.
const FOUND_WITHIN: Duration = Duration::from_secs(600);

impl Client {
    /// The leader holds each call for a moment.
    pub(crate) async fn until_found<T>(&self, call: &impl Call<Reply = Outcome<Option<T>>>) -> Result<T> {
        let deadline = self.host().now() + FOUND_WITHIN;
        while self.host().now() < deadline && self.is_wanted() {
            if let Some(finding) = self.ask(call).await?? {
                return Ok(finding);
            }
        }
        Err(refusal!(BucketUnavailable, "the bucket or the remote has given no answer in time"))
    }

    /// A mover tries it first. If this fails halfway, a repeat adds it to the other cells.
    pub async fn add_target(&self, target: Target) -> Result<TargetReport> {
        self.check_may::<AddTarget>()?;
        target.check()?;
        let (cell, number) = (self.any_cell().await?, self.host().random());
        let report = TargetReport { name: target.name.clone(), url: target.address.to_string() };
        let gate = cell.gate_of_version_11().await?;
        // A refusal for the name must come before the bucket is labelled.
        if cell
            .ask(&ListTargets { gate })
            .await?
            .iter()
            .any(|it| it.name == report.name && it.url != report.url)
        {
            return Err(refusal!(NameTaken, "target '{}' exists, with another URL", report.name));
        }
        cell.until_found(&TryTarget { gate, number, target: target.clone() }).await?;
        for cell in self.own_cells().await? {
            cell.order(&AddTarget { gate: cell.gate_of_version_11().await?, target: target.clone() }).await?;
        }
        Ok(report)
    }

    pub async fn remove_target(&self, name: &str) -> Result<()> {
        self.check_may::<RemoveTarget>()?;
        for cell in self.own_cells().await? {
            cell.order(&RemoveTarget { gate: cell.gate_of_version_11().await?, name: name.into() }).await?;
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
