//! Sets and lists the schedules of backups.

use serde::Serialize;
use weir_commands::schedules::Plan;
use weir_commands::shipments::{
    BackupScheduleReport, Company, ListBackupSchedules, PER_PAGE, SetBackupSchedule,
};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};

use crate::request::consent;
use crate::{Client, Named, Result};

#[derive(Clone, Debug, Serialize)]
pub struct BackupSchedule {
    pub volume: String,
    pub target: String,
    pub every_seconds: u64,
    pub keep: u32,
    /// The name of its newest whole backup.
    pub newest: Option<String>,
    /// How many other volumes are taken at the same instant.
    pub together_with: u32,
    /// The time since the newest was taken, or since the schedule was made.
    pub age_seconds: u64,
    pub overdue: bool,
    pub failure: Option<String>,
}

#[derive(Clone, Copy, Debug)]
pub struct NewBackupSchedule<'a> {
    pub target: &'a str,
    pub plan: Option<Plan>,
    /// A single volume leaves those with which it has been backed up.
    pub is_apart: bool,
    pub may_delete: bool,
}

impl From<BackupScheduleReport> for BackupSchedule {
    fn from(report: BackupScheduleReport) -> Self {
        let together_with = report.together_with.get().copied().unwrap_or_default();
        let BackupScheduleReport { volume, target, plan, newest, age_seconds, is_overdue, failure, .. } =
            report;
        let Plan { every_seconds, keep } = plan;
        Self {
            volume,
            target,
            every_seconds,
            keep,
            newest,
            together_with,
            age_seconds,
            overdue: is_overdue,
            failure,
        }
    }
}

impl Client {
    /// Makes or changes a schedule, unless that would delete backups. With no plan it removes it, and leaves its backups.
    pub async fn set_backup_schedule(&self, volume: &Named, target: &str, plan: Option<Plan>) -> Result<()> {
        let new = NewBackupSchedule { target, plan, is_apart: false, may_delete: false };
        self.set_backup_schedules(std::slice::from_ref(volume), new).await
    }

    /// Does the same for volumes that are then taken at one instant.
    pub async fn set_backup_schedules(&self, volumes: &[Named], new: NewBackupSchedule<'_>) -> Result<()> {
        self.check_may::<SetBackupSchedule>()?;
        let (cell, others) = self.find_together(volumes).await?;
        let mut others = Vec::from_iter(others.into_iter().map(|(id, _)| id));
        let (version, volume) = (cell.cluster_version().await?, others.remove(0));
        let company = match others.is_empty() {
            true if new.is_apart => Added::if_switched_on(version, Company::Nobody),
            true => Added::default(),
            false => Added::new(Gate::early(), Company::With(others)),
        };
        let (gate, may_delete) = (Gate::open(version)?, consent(new.may_delete));
        cell.order(&SetBackupSchedule {
            gate,
            volume,
            target: new.target.into(),
            plan: new.plan,
            company,
            may_delete,
        })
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
