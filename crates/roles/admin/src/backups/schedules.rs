//! Sets and lists the schedules of backups.

use serde::Serialize;
use weir_commands::schedules::Plan;
use weir_commands::shipments::{BackupScheduleReport, ListBackupSchedules, PER_PAGE, SetBackupSchedule};
use weir_core::VolumeId;

use crate::{Client, Named, Result};

#[derive(Clone, Debug, Serialize)]
pub struct BackupSchedule {
    pub volume: String,
    pub target: String,
    pub every_seconds: u64,
    pub keep: u32,
    /// The name of its newest whole backup.
    pub newest: Option<String>,
    /// The time since that was begun, or since the schedule was made.
    pub age_seconds: u64,
    pub overdue: bool,
    pub failure: Option<String>,
}

impl From<BackupScheduleReport> for BackupSchedule {
    fn from(report: BackupScheduleReport) -> Self {
        let BackupScheduleReport { volume, target, plan, newest, age_seconds, is_overdue, failure, .. } =
            report;
        let Plan { every_seconds, keep } = plan;
        Self { volume, target, every_seconds, keep, newest, age_seconds, overdue: is_overdue, failure }
    }
}

impl Client {
    /// Makes or changes a schedule. With no plan it removes it, and leaves its backups.
    pub async fn set_backup_schedule(&self, volume: &Named, target: &str, plan: Option<Plan>) -> Result<()> {
        self.check_may::<SetBackupSchedule>()?;
        let (cell, report) = self.describe(volume).await?;
        let gate = cell.gate_of_version_11().await?;
        cell.order(&SetBackupSchedule { gate, volume: report.lasting_id(), target: target.into(), plan })
            .await
    }

    pub async fn backup_schedules_of(&self, volume: &Named) -> Result<Vec<BackupSchedule>> {
        let (cell, report) = self.describe(volume).await?;
        let (gate, id) = (cell.gate_of_version_11().await?, report.lasting_id());
        let page = cell.ask(&ListBackupSchedules { gate, after: (id, String::new()) }).await?;
        Ok(page.into_iter().filter(|it| it.volume_id == id).map(Into::into).collect())
    }

    pub async fn list_backup_schedules(&self) -> Result<Vec<BackupSchedule>> {
        let mut all = Vec::<BackupSchedule>::new();
        for cell in self.cells().await? {
            let (gate, mut next) =
                (cell.gate_of_version_11().await?, Some((VolumeId::default(), String::new())));
            while let Some(after) = next {
                let page = cell.ask(&ListBackupSchedules { gate, after }).await?;
                next = page.get(PER_PAGE - 1).map(|last| (last.volume_id, last.target.clone()));
                all.extend(page.into_iter().map(Into::into));
            }
        }
        all.sort_by(|a, b| (&a.volume, &a.target).cmp(&(&b.volume, &b.target)));
        Ok(all)
    }
}
