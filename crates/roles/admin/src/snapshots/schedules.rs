//! Sets and lists the schedules by which cells take snapshots.

use serde::Serialize;
use weir_commands::admin::GetClusterVersion;
use weir_commands::schedules::{ListSchedules, Plan, ScheduleReport, SetSchedule};
use weir_core::VolumeId;
use weir_core::compat::{ClusterVersion, Gate};

use crate::request::consent;
use crate::{Client, Named, Result};

#[derive(Clone, Debug, Serialize)]
pub struct Schedule {
    pub volume: String,
    pub name: String,
    pub every_seconds: u64,
    pub keep: u32,
    /// This is below zero while the next snapshot is late.
    pub due_in_seconds: i64,
    pub failure: Option<String>,
}

impl From<ScheduleReport> for Schedule {
    fn from(ScheduleReport { volume, name, plan, due_in_seconds, failure, .. }: ScheduleReport) -> Self {
        Self { volume, name, every_seconds: plan.every_seconds, keep: plan.keep, due_in_seconds, failure }
    }
}

impl Client {
    /// Fails until this cell has switched version 11 on.
    pub(crate) async fn gate_of_version_11(&self) -> Result<Gate<11>> {
        Ok(Gate::open(self.cluster_version().await?)?)
    }

    /// Each role may make one of the two calls that tell a cell's version.
    pub(crate) async fn cluster_version(&self) -> Result<ClusterVersion> {
        match self.check_may::<GetClusterVersion>() {
            Ok(()) => self.ask(&GetClusterVersion { gate: Gate::ALWAYS }).await,
            Err(_) => Ok(self.status().await?.upgrade.cluster_version),
        }
    }

    /// Makes or changes a schedule, unless that would delete snapshots. With no plan it removes it, and leaves its snapshots.
    pub async fn set_schedule(&self, volume: &Named, name: &str, plan: Option<Plan>) -> Result<()> {
        self.replace_schedule(volume, name, plan, false).await
    }

    pub async fn replace_schedule(
        &self,
        volume: &Named,
        name: &str,
        plan: Option<Plan>,
        may_delete: bool,
    ) -> Result<()> {
        self.check_may::<SetSchedule>()?;
        let (cell, report) = self.describe(volume).await?;
        let gate = cell.gate_of_version_11().await?;
        cell.order(&SetSchedule {
            gate,
            volume: report.info.id,
            name: name.into(),
            plan,
            may_delete: consent(may_delete),
        })
        .await
    }

    pub async fn schedules_of(&self, volume: &Named) -> Result<Vec<Schedule>> {
        let (cell, report) = self.describe(volume).await?;
        let page =
            cell.ask(&ListSchedules { gate: cell.gate_of_version_11().await?, from: report.info.id }).await?;
        // A rollback meanwhile would have moved them to another identifier.
        if self.describe(volume).await?.1.info.id != report.info.id {
            return Err(weir_commands::seen::no_longer_the_same(&volume.name));
        }
        Ok(page.into_iter().filter(|it| it.volume_id == report.info.id).map(Into::into).collect())
    }

    pub async fn list_schedules(&self) -> Result<Vec<Schedule>> {
        let mut all = Vec::<Schedule>::new();
        for cell in self.cells().await? {
            let (gate, mut from) = (cell.gate_of_version_11().await?, Some(VolumeId::default()));
            while let Some(first) = from {
                let page = cell.ask(&ListSchedules { gate, from: first }).await?;
                let last = page.last().map(|it| it.volume_id);
                from = last.and_then(|id| Some(VolumeId { serial: id.serial.checked_add(1)?, ..id }));
                all.extend(page.into_iter().map(Into::into));
            }
        }
        all.sort_by(|a, b| (&a.volume, &a.name).cmp(&(&b.volume, &b.name)));
        all.dedup_by(|a, b| (&a.volume, &a.name) == (&b.volume, &b.name));
        Ok(all)
    }
}
