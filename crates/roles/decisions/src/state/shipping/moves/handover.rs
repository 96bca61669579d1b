//! What goes with a volume besides its manifest: all that can still change while it is being copied.
//!
//! The directory fetches it after the departure, and gives it to the other cell in the step of the arrival. Nobody stores it.

use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use weir_commands::shipments::ShipmentId;
use weir_commands::snapshots::volume_name_of;
use weir_core::VolumeId;
use weir_core::compat::{self, Gate};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{BackupScheduleRecord, Job, Manifest, Schedules, ShipmentRecord, Use};

#[derive(Serialize, Deserialize)]
pub(super) struct Handover {
    /// The reading of the clock by which the times in here and in the manifest are given.
    clock: Duration,
    /// A request that is guarded by an earlier revision must not fit again.
    settings_revision: u64,
    attachments_revision: u64,
    backup_schedules: Vec<BackupScheduleRecord>,
    /// The backups that a request may yet be repeated for.
    ended_backups: Vec<(ShipmentId, ShipmentRecord)>,
    /// The readers that may come back, and know the volume or a snapshot only by its name.
    absent: Vec<Use>,
    /// The names of its deleted snapshots that are held.
    held_names: Vec<String>,
}

impl ControllerState {
    pub(super) fn handover_of(&self, volume: VolumeId) -> Result<Handover, AdminError> {
        let head = self.present_head(volume)?;
        let ended = self.ended_backups_of(volume).map(|id| (id, self.shipping.records[&id].clone()));
        let absent = self.renamed_with(head).into_iter().flat_map(|it| self.sessions.uses_of(it));
        let record = &self.volumes[head].record;
        let held = self.volumes.held_names().barring(&record.info.name);
        Ok(Handover {
            clock: self.clock.read(self.cx.now),
            settings_revision: record.info.revision,
            attachments_revision: record.writers.attachments.revision,
            backup_schedules: self.backup_schedules_of(volume).cloned().collect(),
            ended_backups: ended.collect(),
            absent: absent.filter(|it| it.user.bare_name.is_some()).cloned().collect(),
            held_names: held.map(|(name, _)| name.clone()).collect(),
        })
    }

    fn ended_backups_of(&self, volume: VolumeId) -> impl Iterator<Item = ShipmentId> {
        let is_own = move |it: &ShipmentRecord| it.backup_job().is_some_and(|job| job.volume == volume);
        self.shipping.records.iter().filter(move |(_, it)| it.end.is_some() && is_own(it)).map(|(&id, _)| id)
    }

    /// Reads what another cell has sent, unless that holds something which this one may not store yet.
    pub(super) fn read_description<T: DeserializeOwned>(&self, bytes: &[u8]) -> Result<T, AdminError> {
        if bytes.first().is_some_and(|&version| version > self.cell.cluster_version().get()) {
            return Err(refusal!(Busy, "the cell's upgrade is not finished: see `weir upgrade status`"));
        }
        compat::decode(bytes)
            .map_err(|_| refusal!(InvalidRequest, "the description of the volume cannot be read"))
    }

    /// There is none only if the directory or the other cell has release 0.4.0.
    pub(super) fn read_handover(&self, bytes: &[u8]) -> Result<Option<Handover>, AdminError> {
        match bytes {
            [] if Gate::<12>::open(self.cell.cluster_version()).is_err() => Ok(None),
            [] => Err(refusal!(Busy, "the other cell has not handed the volume over")),
            bytes => self.read_description(bytes).map(Some),
        }
    }

    /// Call this once the volume has its name. A name that it leaves behind is held for the `deleted` snapshot.
    pub(super) fn take_over(
        &mut self,
        gate: Gate<11>,
        (head, deleted): (VolumeId, VolumeId),
        manifest: &Manifest,
        handover: Option<Handover>,
    ) {
        let (now, volume) = (self.clock.read(self.cx.now), self.volumes[head].record.lasting_id());
        self.clock.save(&mut self.cx, Duration::ZERO);
        let then = handover.as_ref().map(|it| it.clock);
        let by_own_clock = |time: Duration| then.map(|then| now.saturating_add(time).saturating_sub(then));
        // A schedule deletes its oldest whenever it is due, so it is better late than early.
        let due = |time, every| by_own_clock(time).unwrap_or(Duration::MAX).min(now.saturating_add(every));

        let mut schedules: Schedules = manifest.schedules.clone();
        schedules.values_mut().for_each(|it| it.due = due(it.due, it.plan.every()));
        self.volumes.set_schedules(&mut self.cx, gate, head, schedules);
        for it in handover.as_ref().map_or(&manifest.backup_schedules, |it| &it.backup_schedules) {
            self.add_backup_schedule(BackupScheduleRecord {
                volume,
                due: due(it.due, it.plan.every()),
                fresh_at: by_own_clock(it.fresh_at).unwrap_or(now),
                last: None,
                together: Default::default(),
                ..it.clone()
            });
        }
        let Some(handover) = handover else { return };
        let Handover {
            settings_revision, attachments_revision, ended_backups, absent, mut held_names, ..
        } = handover;
        self.volumes.go_on_from_revisions(
            &mut self.cx,
            &mut self.sessions,
            head,
            settings_revision,
            attachments_revision,
        );
        for (id, mut record) in ended_backups {
            let is_new = record.end.is_some() && !self.shipping.records.contains_key(&id);
            let (Job::BackUp(job), true) = (&mut record.job, is_new) else { continue };
            (job.volume, job.is_base, job.base) = (volume, false, None);
            record.since = by_own_clock(record.since).unwrap_or(now);
            self.shipping.insert(id, record, self.cx.now);
            self.save_shipment(id);
        }
        for it in absent {
            let Some(name) = it.user.bare_name.clone() else { continue };
            match self.volumes.named(&name).map(|it| it.record.info.id) {
                Some(id) => self.sessions.add_absent_use(&mut self.cx, &mut self.volumes, id, it),
                None => held_names.push(name),
            }
        }
        held_names.retain(|it| volume_name_of(it) == manifest.info.name);
        self.volumes.hold_names(&mut self.cx, gate, deleted, held_names);
    }

    /// Forgets what the other cell has taken over, so that the deletion here holds no name. Until the upgrade is finished,
    /// that cell may have been given none of it.
    pub(super) fn forget_handed_over(&mut self, gate: Gate<11>, head: VolumeId) {
        if Gate::<12>::open(self.cell.cluster_version()).is_err() {
            return;
        }
        for id in self.renamed_with(head) {
            self.sessions.take_uses(id);
        }
        let record = &self.volumes[head].record;
        let (name, volume) = (record.info.name.clone(), record.lasting_id());
        self.volumes.release_names_of(&mut self.cx, gate, &name);
        Vec::from_iter(self.ended_backups_of(volume)).into_iter().for_each(|id| self.forget_shipment(id));
    }
}
