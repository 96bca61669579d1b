//! Starts backups by their schedules, and has the older ones deleted.
//!
//! A schedule lists its own backups, and keeps them by count. So no clock and no name decides what is deleted, and a schedule
//! that is failing deletes nothing. The schedules that one command has made are a group, which takes its turns and deletes as one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use weir_commands::schedules::{KEEP, Loss, Plan};
use weir_commands::shipments::{Company, CountsOnBackup, SetBackupSchedule, ShipmentId, StartBackups};
use weir_commands::snapshots::Creation;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_host::Instant;
use weir_wire::{AdminError, refusal};

use super::cuts::{check_fit_together, unix_seconds_of};
use super::{ControllerState, VISITS_PER_TICK};
use crate::ownership::Action;
use crate::records::{BackupJob, BackupScheduleRecord, Key, Moment};

const RETRY_AFTER: Duration = Duration::from_secs(300);
/// A snapshot that fails for a passing reason is tried again sooner.
const BETWEEN_CUTS: Duration = Duration::from_secs(5);
/// No further snapshots are begun while this many are being taken.
const MAX_CUTS: usize = 32;
/// The time of day brings a backup forward only if that is this late, so it decides only when the cell's clock has stood still.
const LATE_BY_DAY: Duration = Duration::from_secs(5);

type Which = (VolumeId, String);

/// None of this is durable. A new leader finds the same schedules due.
#[derive(Default)]
pub(super) struct Turns {
    next: Which,
    /// A group is listed under its first schedule.
    cutting: BTreeMap<Which, StartBackups>,
    not_before: BTreeMap<Which, Instant>,
}

impl ControllerState {
    pub(in crate::state) fn has_backup_schedule(&self, lasting_id: VolumeId) -> bool {
        self.backup_schedules_of(lasting_id).next().is_some()
    }

    pub(super) fn backup_schedules_of(
        &self,
        lasting_id: VolumeId,
    ) -> impl Iterator<Item = &BackupScheduleRecord> {
        let later = self.shipping.schedules.range((lasting_id, String::new())..).map(|(_, (_, it))| it);
        later.take_while(move |it| it.volume == lasting_id)
    }

    fn backup_schedule(&self, volume: VolumeId, target: &str) -> Option<&BackupScheduleRecord> {
        self.shipping.schedules.get(&(volume, target.into())).map(|(_, it)| it)
    }

    /// Returns the schedules of its group, with itself. Those of deleted volumes are left out.
    pub(super) fn group_of<'a>(&'a self, own: &'a BackupScheduleRecord) -> Vec<&'a BackupScheduleRecord> {
        let mut group = match own.together.get().filter(|all| all.contains(&own.volume)) {
            Some(all) => Vec::from_iter(all.iter().filter_map(|&it| self.backup_schedule(it, &own.target))),
            None => vec![own],
        };
        group.retain(|it| it.together == own.together && self.volumes.lasting(it.volume).is_some());
        group
    }

    /// Volumes of two cells cannot be taken at one instant.
    pub(super) fn check_is_backed_up_alone(&self, lasting_id: VolumeId) -> Result<(), AdminError> {
        let Some(it) = self.backup_schedules_of(lasting_id).find(|it| self.group_of(it).len() > 1) else {
            return Ok(());
        };
        let name = self.volumes.name_of(lasting_id).unwrap_or_default();
        let why = refusal!(
            VolumeInUse,
            "volume '{name}' is backed up to '{}' together with others of its cell: give `weir backup schedule --apart` first",
            it.target
        );
        Err(why.volume(&name))
    }

    pub fn set_backup_schedule(&mut self, call: SetBackupSchedule) -> Result<(), AdminError> {
        let (gate, volumes, target) = (self.gate_of_shipping()?, call.volumes(), &call.target);
        self.shipping.target(target)?;
        check_fit_together(volumes.len())?;
        for head in volumes.iter().filter_map(|&it| self.present_head(it).ok()) {
            self.check_allows(head, Action::Schedule)?;
        }
        let all = Vec::from_iter(volumes.iter().map(|&it| (it, target.clone())));
        let Some(plan) = call.plan else {
            all.iter().for_each(|it| self.remove_backup_schedule(it));
            return Ok(());
        };
        plan.check()?;
        let names = volumes.iter().map(|&it| Ok(&*self.volumes[self.present_head(it)?].record.info.name));
        let names = names.collect::<Result<Vec<_>, AdminError>>()?;
        let old = Vec::from_iter(volumes.iter().map(|&it| self.backup_schedule(it, target)));
        if call.may_delete.get().is_none() {
            let losses = old.iter().flatten().map(|it| it.plan.loss_if_changed_to(plan, it.kept.len()));
            let which = format!("the schedule of '{}' at '{target}'", names.join("', '"));
            losses.fold(Loss::default(), Loss::plus).check_none(&which, "backups")?;
        }
        if old.contains(&None) {
            self.check_can_record(old.len())?;
        }
        let now = self.clock.read(self.cx.now);
        let dues = old.iter().map(|it| it.map_or(now, |it| it.plan.due_if_changed_to(plan, it.due, now)));
        let (due, together) = (dues.min().unwrap_or(now), self.group_after(&call, plan, &old)?);
        self.clock.save(&mut self.cx, Duration::ZERO);
        for which in all {
            if !self.shipping.schedules.contains_key(&which) {
                self.add_backup_schedule(BackupScheduleRecord {
                    gate,
                    volume: which.0,
                    target: target.clone(),
                    plan,
                    together: Added::default(),
                    made_unix_seconds: Added::if_switched_on(
                        self.cluster_version(),
                        self.shipping.unix_seconds,
                    ),
                    due,
                    fresh_at: now,
                    last: None,
                    kept: Vec::new(),
                    failure: None,
                });
            }
            self.change_backup_schedule(&which, |it| {
                (it.plan, it.due, it.together) = (plan, due, together.clone())
            });
            self.shipping.turns.not_before.remove(&which);
        }
        Ok(())
    }

    /// A command that names a part of a group, and leaves its interval alone, does not split it.
    fn group_after(
        &self,
        call: &SetBackupSchedule,
        plan: Plan,
        old: &[Option<&BackupScheduleRecord>],
    ) -> Result<Added<12, Vec<VolumeId>>, AdminError> {
        let first = old[0].map(|it| it.together.clone()).unwrap_or_default();
        let stays = |it: &BackupScheduleRecord| it.together == first && it.plan.every() == plan.every();
        Ok(match call.company.get() {
            Some(Company::Nobody) => Added::default(),
            _ if first.get().is_some() && old.iter().all(|it| it.is_some_and(stays)) => first,
            _ if old.len() == 1 => Added::default(),
            _ => {
                let gate = Gate::open(self.cluster_version()).map_err(|why| {
                    AdminError::from(why).context("several volumes get one schedule only with --apart")
                })?;
                Added::new(gate, call.volumes())
            }
        })
    }

    fn change_backup_schedule<T>(
        &mut self,
        which: &Which,
        change: impl FnOnce(&mut BackupScheduleRecord) -> T,
    ) -> Option<T> {
        let (key, record) = self.shipping.schedules.get_mut(which)?;
        let before = record.clone();
        let outcome = change(record);
        if *record != before {
            self.cx.put(Key::BackupSchedule(*key), record);
        }
        Some(outcome)
    }

    pub(super) fn add_backup_schedule(&mut self, record: BackupScheduleRecord) {
        let (which, key) = ((record.volume, record.target.clone()), self.cx.rng.random());
        self.cx.put(Key::BackupSchedule(key), &record);
        self.shipping.schedules.insert(which, (key, record));
    }

    pub(super) fn remove_backup_schedule(&mut self, which: &Which) {
        self.shipping.turns.not_before.remove(which);
        if let Some((key, _)) = self.shipping.schedules.remove(which) {
            self.cx.delete(Key::BackupSchedule(key));
        }
    }

    /// Returns the age of its newest backup, or its own if it has none.
    pub(super) fn age_of(&self, it: &BackupScheduleRecord) -> Duration {
        let newest = it.kept.last().and_then(|(name, _)| unix_seconds_of(name));
        let unix_seconds = newest.or(it.made_unix_seconds.get().copied()).unwrap_or_default();
        self.moment().since(Moment { clock: it.fresh_at, unix_seconds })
    }

    fn is_running(&self, it: &BackupScheduleRecord) -> bool {
        it.last.is_some_and(|id| self.shipping.under_way.contains_key(&id))
    }

    fn is_due(&self, it: &BackupScheduleRecord) -> bool {
        let is_late_by_day = || it.failure.is_none() && self.age_of(it) > it.plan.every() + LATE_BY_DAY;
        self.clock.read(self.cx.now) >= it.due || is_late_by_day()
    }

    /// Returns the volumes of a group whose turn has come, if this is its first schedule.
    fn volumes_due_with(&self, which: &Which) -> Option<Vec<VolumeId>> {
        let own = self.backup_schedule(which.0, &which.1)?;
        let (group, not_before) = (self.group_of(own), self.shipping.turns.not_before.get(which));
        let is_due = group.first()?.volume == own.volume
            && self.takes_scheduled_backups(&own.target)
            && not_before.is_none_or(|&time| self.cx.now >= time)
            && !group.iter().any(|it| self.is_running(it))
            && group.iter().any(|it| self.is_due(it));
        is_due.then(|| group.iter().map(|it| it.volume).collect())
    }

    pub(super) fn follow_backup_schedules(&mut self) {
        // A call that is not repeated, because its group has changed, is called off like any other.
        for (which, call) in std::mem::take(&mut self.shipping.turns.cutting) {
            if self
                .volumes_due_with(&which)
                .is_some_and(|all| all.iter().eq(call.backups.iter().map(|it| &it.1)))
            {
                self.ask_for_scheduled_backups(which, call);
            }
        }
        let next = self.shipping.schedules.range(std::mem::take(&mut self.shipping.turns.next)..);
        let next = Vec::from_iter(next.take(VISITS_PER_TICK + 1).map(|(which, _)| which.clone()));
        self.remove_those_of_purged(&next);
        for (nth, which) in next.into_iter().enumerate() {
            // The pass waits for a free place, so that each schedule gets its turn.
            let cutting = &self.shipping.turns.cutting;
            if nth == VISITS_PER_TICK
                || cutting.values().map(|it| it.backups.len()).sum::<usize>() >= MAX_CUTS
            {
                self.shipping.turns.next = which;
                break;
            }
            if let Some(volumes) = self.volumes_due_with(&which).filter(|_| !cutting.contains_key(&which)) {
                let backups = volumes.into_iter().map(|it| (ShipmentId(self.cx.rng.random()), it)).collect();
                let (attempt, target) = (self.cx.rng.random(), which.1.clone());
                self.ask_for_scheduled_backups(
                    which,
                    StartBackups { gate: Gate::early(), attempt, target, backups },
                );
            }
        }
    }

    /// A deleted volume keeps its schedule for as long as it can be brought back.
    fn remove_those_of_purged(&mut self, some: &[Which]) {
        let is_unlisted = |&volume: &VolumeId| self.volumes.lasting(volume).is_none();
        let mut purged = BTreeSet::from_iter(some.iter().map(|it| it.0).filter(is_unlisted));
        purged.retain(|&volume| !self.volumes.is_kept_as_deleted(volume));
        if !purged.is_empty() {
            // One that has been rolled back is kept under another identifier.
            self.volumes.listed_or_kept_heads().for_each(|it| _ = purged.remove(&it.record.lasting_id()));
            some.iter().filter(|it| purged.contains(&it.0)).for_each(|it| self.remove_backup_schedule(it));
        }
    }

    fn ask_for_scheduled_backups(&mut self, first: Which, call: StartBackups) {
        let outcome = self.go_on_cutting_backups(&call, true, self.cx.now);
        if outcome == Ok(Creation::Pending) {
            self.shipping.turns.cutting.insert(first, call);
            return;
        }
        let now = self.clock.read(self.cx.now);
        for &(id, volume) in &call.backups {
            self.change_backup_schedule(&(volume, call.target.clone()), |it| match &outcome {
                Ok(_) => (it.due, it.last) = (it.plan.due_after(it.due.min(now), now), Some(id)),
                Err(why) => (it.due, it.failure) = (it.due.min(now), Some(why.message.clone())),
            });
        }
        if let Err(why) = outcome {
            let pause = if why.class.is_worth_retrying() { BETWEEN_CUTS } else { RETRY_AFTER };
            self.shipping.turns.not_before.insert(first, self.cx.now + pause);
        }
    }

    pub(super) fn note_scheduled_backup(
        &mut self,
        id: ShipmentId,
        job: &BackupJob,
        began: Duration,
        outcome: Result<(), AdminError>,
    ) {
        let (now, target) = (self.clock.read(self.cx.now), self.shipping.records[&id].target.clone());
        let Some(own) = self.backup_schedule(job.volume, &target) else { return };
        let group = Vec::from_iter(self.group_of(own).iter().map(|it| it.volume));
        self.change_backup_schedule(&(job.volume, target.clone()), |it| {
            it.failure = outcome.err().map(|why| why.message);
            match job.cut.as_ref().filter(|_| it.failure.is_none()) {
                Some(cut) => {
                    it.fresh_at = began;
                    it.kept.push((job.name.clone(), cut.backup.place));
                }
                None if group.len() == 1 => it.due = it.due.min(now + RETRY_AFTER),
                // Each further try would push out an older backup of the volumes that are not failing.
                None => {}
            }
        });
        self.delete_surplus_backups(&group, &target);
    }

    /// A group's older backups stay until each of its volumes has a newer one, of the same instant.
    fn delete_surplus_backups(&mut self, group: &[VolumeId], target: &str) {
        let mut all = group.iter().filter_map(|&it| self.backup_schedule(it, target));
        let is_whole = all.all(|it| it.failure.is_none() && !self.is_running(it));
        // This bounds the record while one volume keeps failing.
        let spare = if is_whole { 0 } else { *KEEP.end() };
        for &volume in group {
            let surplus = self.change_backup_schedule(&(volume, target.into()), |it| {
                let count = it.kept.len().saturating_sub((it.plan.keep + spare) as usize);
                Vec::from_iter(it.kept.drain(..count).map(|kept| (it.gate, kept)))
            });
            for (gate, (name, place)) in surplus.into_iter().flatten() {
                self.delete_backup(gate, target, name, place);
            }
        }
    }

    fn keeper_of(&self, target: &str, name: &str) -> Option<Which> {
        let mut all = self.shipping.schedules.iter().filter(|(which, _)| which.1 == target);
        all.find(|(_, (_, it))| it.kept.iter().any(|(kept, _)| kept == name)).map(|(which, _)| which.clone())
    }

    pub fn counts_on_backup(&self, CountsOnBackup { target, name, .. }: &CountsOnBackup) -> bool {
        let mut jobs =
            self.shipping.records.values().filter(|it| it.target == *target).filter_map(|it| it.backup_job());
        self.keeper_of(target, name).is_some()
            || jobs.any(|it| it.is_base && it.name == *name)
            || self.is_at_work_on(name)
    }

    /// A backup that an operator deletes is no base any more, and does not count among those that are kept.
    pub(super) fn forget_backup(&mut self, target: &str, name: &str) {
        self.give_up_bases(target, |job| job.name == name);
        let Some(which) = self.keeper_of(target, name) else { return };
        self.change_backup_schedule(&which, |it| {
            it.kept.retain(|(kept, _)| kept != name);
            if it.kept.is_empty() {
                it.failure = Some("all its backups have been deleted".into());
            }
        });
    }
}
