//! Starts backups by their schedules, and has the older ones deleted.
//!
//! A schedule lists its own backups, and keeps them by count. So no clock and no name decides what is deleted, and a schedule
//! that is failing deletes nothing.

use std::time::Duration;

use rand::Rng;
use weir_commands::schedules::Plan;
use weir_commands::shipments::{SetBackupSchedule, ShipmentId};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use super::{ControllerState, VISITS_PER_TICK};
use crate::ownership::Action;
use crate::records::{BackupJob, BackupScheduleRecord, Key};

const RETRY_AFTER: Duration = Duration::from_secs(300);

type Which = (VolumeId, String);

impl ControllerState {
    pub(in crate::state) fn has_backup_schedule(&self, lasting_id: VolumeId) -> bool {
        let mut later = self.shipping.schedules.range((lasting_id, String::new())..);
        later.next().is_some_and(|((volume, _), _)| *volume == lasting_id)
    }

    pub fn set_backup_schedule(&mut self, call: SetBackupSchedule) -> Result<(), AdminError> {
        let (gate, SetBackupSchedule { volume, target, plan, .. }) = (self.gate_of_shipping()?, call);
        self.shipping.target(&target)?;
        self.present_head(volume).map_or(Ok(()), |head| self.check_allows(head, Action::Schedule))?;
        let (now, which) = (self.clock.read(self.cx.now), (volume, target.clone()));
        let Some(plan) = plan else {
            self.remove_backup_schedule(&which);
            return Ok(());
        };
        plan.check()?;
        let name = self
            .volumes
            .name_of(volume)
            .ok_or_else(|| refusal!(VolumeChanged, "the volume has been deleted"))?;
        self.volumes.find(&name)?;
        if !self.shipping.schedules.contains_key(&which) {
            self.check_can_record(1)?;
            let (last, kept, failure) = Default::default();
            let new = BackupScheduleRecord {
                gate,
                volume,
                target,
                plan,
                due: now,
                fresh_at: now,
                last,
                kept,
                failure,
            };
            self.add_backup_schedule(new);
        }
        self.clock.save(&mut self.cx, Duration::ZERO);
        self.change_backup_schedule(&which, |it| {
            it.due = it.plan.due_if_changed_to(plan, it.due, now);
            it.plan = plan;
        });
        Ok(())
    }

    fn change_backup_schedule<T>(
        &mut self,
        which: &Which,
        change: impl FnOnce(&mut BackupScheduleRecord) -> T,
    ) -> Option<T> {
        let (key, record) = self.shipping.schedules.get_mut(which)?;
        let outcome = change(record);
        self.cx.put(Key::BackupSchedule(*key), record);
        Some(outcome)
    }

    pub(super) fn add_backup_schedule(&mut self, record: BackupScheduleRecord) {
        let which = (record.volume, record.target.clone());
        self.shipping.schedules.insert(which.clone(), (self.cx.rng.random(), record));
        self.change_backup_schedule(&which, |_| ());
    }

    pub(super) fn remove_backup_schedule(&mut self, which: &Which) {
        if let Some((key, _)) = self.shipping.schedules.remove(which) {
            self.cx.delete(Key::BackupSchedule(key));
        }
    }

    pub(super) fn follow_backup_schedules(&mut self, gate: Gate<11>, unix_seconds: u64) {
        let (now, from) = (self.clock.read(self.cx.now), std::mem::take(&mut self.shipping.next_schedule));
        let mut next = self.shipping.schedules.range(from..);
        let is_running =
            |it: &BackupScheduleRecord| it.last.is_some_and(|id| self.shipping.under_way.contains_key(&id));
        let due = next.by_ref().take(VISITS_PER_TICK).filter(|(_, (_, it))| now >= it.due && !is_running(it));
        let due = Vec::from_iter(due.map(|(which, _)| which.clone()));
        self.shipping.next_schedule = next.next().map(|(which, _)| which.clone()).unwrap_or_default();
        for which in due {
            let id = ShipmentId(self.cx.rng.random());
            match self.check_can_record(1).and_then(|()| self.new_backup(which.0, unix_seconds, true)) {
                Ok(job) => {
                    self.add_shipment(gate, id, which.1.clone(), job);
                    self.change_backup_schedule(&which, |it| {
                        (it.due, it.last) = (it.plan.due_after(it.due, now), Some(id))
                    });
                }
                // A deleted volume keeps its schedule for as long as it can be brought back.
                Err(_)
                    if !self.volumes.listed_or_kept_heads().any(|it| it.record.lasting_id() == which.0) =>
                {
                    self.remove_backup_schedule(&which)
                }
                Err(why) => {
                    _ = self.change_backup_schedule(&which, |it| {
                        (it.due, it.failure) = (now + RETRY_AFTER, Some(why.message))
                    })
                }
            }
        }
    }

    pub(super) fn note_scheduled_backup(
        &mut self,
        id: ShipmentId,
        job: &BackupJob,
        began: Duration,
        outcome: Result<(), AdminError>,
    ) {
        let (now, record) = (self.clock.read(self.cx.now), &self.shipping.records[&id]);
        let (gate, which) = (record.gate, (job.volume, record.target.clone()));
        let surplus = self.change_backup_schedule(&which, |it| {
            it.failure = outcome.err().map(|why| why.message);
            let Some(cut) = job.cut.as_ref().filter(|_| it.failure.is_none()) else {
                it.due = it.due.min(now + RETRY_AFTER);
                return Vec::new();
            };
            let Plan { keep, .. } = it.plan;
            it.fresh_at = began;
            it.kept.push((job.name.clone(), cut.backup.place));
            it.kept.drain(..it.kept.len().saturating_sub(keep as usize)).collect()
        });
        surplus
            .into_iter()
            .flatten()
            .for_each(|(name, place)| self.delete_backup(gate, &which.1, name, place));
    }

    /// A backup that an operator deletes is no base any more, and does not count among those that are kept.
    pub(super) fn forget_backup(&mut self, target: &str, name: &str) {
        self.give_up_bases(target, |job| job.name == name);
        let mut all = self.shipping.schedules.iter();
        let own =
            all.find(|(which, (_, it))| which.1 == target && it.kept.iter().any(|(kept, _)| kept == name));
        if let Some(which) = own.map(|(which, _)| which.clone()) {
            self.change_backup_schedule(&which, |it| it.kept.retain(|(kept, _)| kept != name));
        }
    }
}
