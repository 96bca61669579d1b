//! What commands and status are told of backups.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use weir_commands::shipments::hydration::Source;
use weir_commands::shipments::{
    BackupScheduleReport, BackupsReport, Kind, ListShipments, PER_PAGE, ShipmentId, ShipmentReport,
    TargetReport,
};
use weir_commands::snapshots::volume_name_of;
use weir_commands::volumes::ClosedFor;
use weir_core::VolumeId;
use weir_wire::{Warning, warning};

use super::ControllerState;
use crate::records::{BackupScheduleRecord, Closed, Contents, Job, ShipmentRecord, VolumeRecord};

/// A backup may take half of its interval, and at least this long.
const LEAST_GRACE: Duration = Duration::from_secs(300);
pub(super) const NO_MOVER: &str = "no mover is running";

impl ShipmentRecord {
    /// Whether it is a backup that has succeeded, or one whose failure no schedule and no operator knows of.
    pub(super) fn tells_of_backups(&self) -> bool {
        match (self.backup_job(), &self.end) {
            (Some(job), Some(Err(why))) => !job.is_scheduled && why.message != super::CANCELLED,
            (job, end) => job.is_some() && end.is_some(),
        }
    }
}

impl ControllerState {
    pub fn list_targets(&self) -> Vec<TargetReport> {
        let all = self.shipping.targets.values();
        all.map(|(_, it)| TargetReport { name: it.name.clone(), url: it.address.to_string() }).collect()
    }

    /// A release is shown to whoever asks for it alone, as a command that deletes a pin does.
    pub fn list_shipments(&self, ListShipments { from, most, .. }: ListShipments) -> Vec<ShipmentReport> {
        let known =
            self.shipping.records.range(from..).map(|(&id, _)| id).filter(|&id| {
                self.is_remembered(id) && (id == from && most == 1 || !self.is_quiet_release(id))
            });
        known.take(PER_PAGE.min(most as usize)).map(|id| self.report_on_shipment(id)).collect()
    }

    pub(super) fn report_on_shipment(&self, id: ShipmentId) -> ShipmentReport {
        let (record, progress) = (&self.shipping.records[&id], self.shipping.under_way.get(&id));
        let (kind, volume) = match &record.job {
            Job::BackUp(job) => (Kind::Backup, Some(volume_name_of(&job.name).into())),
            Job::Restore { volume, .. } => (Kind::Restore, Some(volume.clone())),
            Job::Verify(_) => (Kind::Verification, None),
            Job::Delete { .. } => (Kind::Deletion, None),
            Job::Copy(job) => (Kind::Copy, Some(volume_name_of(&job.name).into())),
            Job::Hydrate(job) => {
                let kind = if let Source::Backup(_) = job.source { Kind::Restore } else { Kind::Import };
                (kind, Some(job.volume.clone()))
            }
        };
        let total_bytes = record.total_bytes();
        let done_bytes = match record.end {
            Some(Ok(())) => total_bytes,
            _ => progress.map_or(record.saved_bytes, |it| it.done_bytes).min(total_bytes),
        };
        ShipmentReport {
            id,
            kind,
            backup: record.backup_name().into(),
            target: record.copy_job().and_then(|job| job.remote.as_ref()).unwrap_or(&record.target).clone(),
            volume,
            mover: self.shipping.mover_of(id).cloned(),
            done_bytes,
            total_bytes,
            setback: self.wait_of(id).filter(|_| self.deleted_volume_of(record).is_none()),
            fault: self.why_it_rests(id).or_else(|| progress?.fault.clone()),
            end: record.end.clone(),
        }
    }

    fn is_overdue(&self, schedule: &BackupScheduleRecord) -> bool {
        let every = schedule.plan.every();
        self.age_of(schedule) > every + LEAST_GRACE.max(every / 2)
    }

    /// A deleted volume's is left out.
    fn report_on_backup_schedule(&self, it: &BackupScheduleRecord) -> Option<BackupScheduleReport> {
        let is_overdue = self.is_overdue(it);
        let setback = match it.last.filter(|id| self.shipping.under_way.contains_key(id)) {
            Some(id) if is_overdue => self.wait_of(id),
            Some(id) => self.stall_of(id),
            None => (is_overdue && !self.takes_scheduled_backups(&it.target))
                .then(|| "too many other backups are waiting".into()),
        };
        Some(BackupScheduleReport {
            volume_id: it.volume,
            volume: self.volumes.name_of(it.volume)?,
            target: it.target.clone(),
            plan: it.plan,
            newest: it.kept.last().map(|(name, _)| name.clone()),
            together_with: match self.group_of(it).len() as u32 {
                count @ 2.. => it.together.clone().map(|_| count - 1),
                _ => Default::default(),
            },
            age_seconds: self.age_of(it).as_secs(),
            is_overdue,
            failure: setback.or(it.failure.clone()),
        })
    }

    pub fn list_backup_schedules(&self, after: (VolumeId, String)) -> Vec<BackupScheduleReport> {
        let later = self.shipping.schedules.range((Bound::Excluded(after), Bound::Unbounded));
        later.filter_map(|(_, (_, it))| self.report_on_backup_schedule(it)).take(PER_PAGE).collect()
    }

    /// Those of deleted volumes are left out.
    fn live_backup_schedules(&self) -> impl Iterator<Item = &BackupScheduleRecord> {
        let all = self.shipping.schedules.values().map(|(_, it)| it);
        all.filter(|it| self.volumes.lasting(it.volume).is_some())
    }

    /// An overdue schedule has its own warning.
    fn failed_backups_warning(&self) -> Option<Warning> {
        let scheduled = self.live_backup_schedules().filter(|it| !self.is_overdue(it));
        let scheduled = scheduled.filter_map(|it| Some((it.volume, &it.target, it.failure.as_ref()?)));
        let mut failed = scheduled.chain(self.failures_that_stand());
        let (volume, target, why) = failed.next()?;
        let name = self.volumes.name_of(volume)?;
        let warning = warning!(
            BackupFailed,
            "The last backup of volume '{name}' to '{target}' has failed: {why}. This lasts until another has been made, and concerns {} in all.",
            failed.count() + 1
        );
        Some(warning.volume(&name))
    }

    /// Returns the backups without a schedule that have failed, and that no later one has made up for.
    fn failures_that_stand(&self) -> impl Iterator<Item = (VolumeId, &String, &String)> {
        let mut last = BTreeMap::<_, &ShipmentRecord>::new();
        for (record, job) in self.shipping.records.values().filter_map(|it| Some((it, it.backup_job()?))) {
            if record.tells_of_backups() {
                let known = last.entry((job.volume, &record.target)).or_insert(record);
                *known = if record.since > known.since { record } else { known };
            }
        }
        last.into_iter()
            .filter_map(|((volume, target), it)| Some((volume, target, self.failure_to_tell(it)?)))
    }

    /// Returns why a backup without a schedule has failed, if its volume and its target are still there.
    pub(super) fn failure_to_tell<'a>(&self, record: &'a ShipmentRecord) -> Option<&'a String> {
        let (job, why) = (record.backup_job()?, record.end.as_ref()?.as_ref().err()?);
        let matters =
            self.volumes.lasting(job.volume).is_some() && self.shipping.target(&record.target).is_ok();
        (matters && record.tells_of_backups()).then_some(&why.message)
    }

    pub(in crate::state) fn backups_report(&self) -> BackupsReport {
        let shipments =
            self.shipping.under_way.keys().filter(|&&id| !self.is_quiet_release(id)).count() as u64;
        let movers = self.shipping.movers.len() as u64;
        self.live_backup_schedules().fold(
            BackupsReport { movers, shipments, ..Default::default() },
            |sum, it| {
                let (overdue_schedules, oldest_seconds) =
                    (self.is_overdue(it).into(), self.age_of(it).as_secs());
                sum.plus(BackupsReport {
                    schedules: 1,
                    overdue_schedules,
                    oldest_seconds,
                    ..Default::default()
                })
            },
        )
    }

    pub(in crate::state) fn backup_warnings(&self) -> Vec<Warning> {
        let mut warnings = Vec::from_iter(self.hydration_warning());
        warnings.extend(self.failed_backups_warning());
        warnings.extend(self.damage_warning());
        let mut overdue = self.live_backup_schedules().filter(|it| self.is_overdue(it));
        if let Some(it) = overdue.find_map(|it| self.report_on_backup_schedule(it)) {
            let (why, minutes) = (it.failure.as_deref().unwrap_or("it is under way"), it.age_seconds / 60);
            let warning = warning!(
                BackupOverdue,
                "Volume '{}' has had no backup to '{}' for {minutes} minutes: {why}. `weir backup schedules` lists those that are overdue, {} in all.",
                it.volume,
                it.target,
                overdue.count() + 1
            );
            warnings.push(warning.volume(&it.volume));
        }
        let mut stalled = self.shipping.under_way.keys().filter_map(|&id| Some((id, self.stall_of(id)?)));
        if let Some((id, why)) = stalled.next() {
            warnings.push(warning!(
                ShipmentStalled,
                "The shipment of {} is getting nowhere: {why}. `weir backup shipments` lists those that are stalled, {} in all.",
                self.shipping.records[&id].backup_name(),
                stalled.count() + 1
            ));
        }
        let is_abandoned = |it: &&VolumeRecord| match it.closed.get() {
            Some(Closed { purpose: ClosedFor::Restore, contents }) => {
                !matches!(contents, Contents::PartOf(id) if self.shipping.under_way.contains_key(id))
            }
            Some(Closed { purpose: ClosedFor::Mirror, .. }) => self.mirror_of(it.lasting_id()).is_none(),
            Some(Closed { purpose: ClosedFor::Arriving, .. }) => !self.is_arriving(it.lasting_id()),
            Some(Closed { purpose: ClosedFor::Leaving | ClosedFor::Template, .. }) => false,
            None => it.info.hydration.get().is_some_and(|it| it.is_given_up),
        };
        let abandoned = self.volumes.listed_heads().map(|it| &it.record).find(is_abandoned);
        if let Some(name) = abandoned.map(|it| &it.info.name) {
            let warning = warning!(
                RestoreFailed,
                "The restore or the first copy of volume '{name}' has failed, so it cannot be used. Delete it."
            );
            warnings.push(warning.volume(name));
        }
        warnings
    }
}
