//! Takes snapshots by their volumes' schedules, and deletes the older ones. `journal/shipping.md` has the design.
//!
//! A schedule calls as a command does, so every rule for taking or deleting a snapshot holds for it. The step that lists a
//! snapshot also marks it as the schedule's and sets the next time, so a failover neither skips nor doubles one.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use weir_commands::guarded::Revisions;
use weir_commands::schedules::{ScheduleReport, SetSchedule, VOLUMES_PER_PAGE};
use weir_commands::scope::Scope;
use weir_commands::seen::Bearer;
use weir_commands::snapshots::{CreateSnapshots, Creation, volume_name_of};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_host::Instant;
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use crate::ownership::Action;
use crate::records::{Schedule, ScheduleId, Schedules};

const MAX_PER_VOLUME: usize = 4;
/// No more snapshots are being taken at once, which spreads those that fall due together.
const MAX_UNDER_WAY: usize = 32;
/// A tick visits this many volumes, or fewer if it has looked at this many snapshots.
const VOLUMES_PER_TICK: usize = 32;
const SNAPSHOTS_PER_TICK: usize = 4096;
const BETWEEN_PASSES: Duration = Duration::from_secs(1);
const RETRY_AFTER: Duration = Duration::from_secs(60);
const OVERDUE_AFTER: Duration = Duration::from_secs(300);
/// A failover can put schedules off by this much.
const SAVE_CLOCK_WITHIN: Duration = Duration::from_secs(10);

/// None of this is durable. A new leader finds the same schedules due.
#[derive(Default)]
pub struct Timetable {
    /// The pass that is under way goes on from this volume.
    next: Option<VolumeId>,
    next_pass_at: Instant,
    under_way: BTreeMap<ScheduleId, (VolumeId, CreateSnapshots)>,
    /// The last try of each schedule that is failing.
    failures: BTreeMap<ScheduleId, (Instant, AdminError)>,
}

impl ControllerState {
    pub fn set_schedule(&mut self, call: &SetSchedule) -> Result<(), AdminError> {
        let gate = Gate::open(self.cell.cluster_version())?;
        call.check()?;
        self.cell.check_store(self.cx.now)?;
        let gone = || refusal!(VolumeChanged, "the volume has been deleted or rolled back");
        let (volume, schedules) = self.schedules_of(call.volume).ok_or_else(gone)?;
        self.check_allows(call.volume, Action::Schedule)?;
        let (volume, mut schedules) = (volume.to_owned(), schedules.cloned().unwrap_or_default());
        match (call.plan, schedules.remove(&call.name)) {
            (None, _) => {}
            (Some(plan), Some(old)) => {
                if call.may_delete.get().is_none() {
                    let is_own = |&id: &VolumeId| self.volumes[id].record.scheduled_by.get() == Some(&old.id);
                    let count = self.volumes.snapshots_of(&volume).filter(is_own).count();
                    let which = format!("the schedule '{}' of volume '{volume}'", call.name);
                    old.plan.loss_if_changed_to(plan, count).check_none(&which, "snapshots")?;
                }
                let due = old.plan.due_if_changed_to(plan, old.due, self.clock.read(self.cx.now));
                schedules.insert(call.name.clone(), Schedule { plan, due, ..old });
            }
            (Some(_), None) if schedules.len() >= MAX_PER_VOLUME => {
                let why = refusal!(LimitReached, "volume '{volume}' has {MAX_PER_VOLUME} schedules already");
                return Err(why.volume(&volume));
            }
            (Some(plan), None) => {
                self.check_can_record(1)?;
                let (id, due) = (ScheduleId(self.cx.rng.random()), self.clock.read(self.cx.now));
                schedules.insert(call.name.clone(), Schedule { id, plan, due, last_number: 0 });
            }
        }
        self.save_schedules(gate, call.volume, schedules);
        Ok(())
    }

    /// Returns the name and the schedules of a volume that has not been deleted.
    fn schedules_of(&self, id: VolumeId) -> Option<(&str, Option<&Schedules>)> {
        let record = &self.volumes.get(id)?.record;
        (record.is_listed && !record.info.is_snapshot).then(|| (&*record.info.name, record.schedules.get()))
    }

    /// The clock is saved too, since the schedules' times are its readings.
    fn save_schedules(&mut self, gate: Gate<11>, id: VolumeId, schedules: Schedules) {
        self.clock.save(&mut self.cx, Duration::ZERO);
        self.volumes.set_schedules(&mut self.cx, gate, id, schedules);
    }

    /// Call this after each tick. The time of day only names the snapshots, and shows their age.
    pub fn follow_schedules(&mut self, unix_seconds: u64) {
        let Ok(gate) = Gate::open(self.cell.cluster_version()) else { return };
        let (now, first) = (self.cx.now, self.volumes.scheduled_from(VolumeId::default()).next());
        if first.is_none() || !self.takes_commands() || self.cell.stale_store(now).is_some() {
            return;
        }
        self.clock.save(&mut self.cx, SAVE_CLOCK_WITHIN);
        for (schedule, (volume, call)) in std::mem::take(&mut self.timetable.under_way) {
            self.ask_for_scheduled(gate, volume, schedule, call);
        }
        if self.timetable.next.is_none() && now >= self.timetable.next_pass_at {
            (self.timetable.next, self.timetable.next_pass_at) = (first, now + BETWEEN_PASSES);
            // A schedule that still exists has tried again by then.
            self.timetable.failures.retain(|_, (at, _)| now - *at < 60 * RETRY_AFTER);
        }
        let Some(from) = self.timetable.next.take() else { return };
        let mut looked_at = 0;
        for (nth, id) in
            Vec::from_iter(self.volumes.scheduled_from(from).take(VOLUMES_PER_TICK + 1).enumerate())
        {
            // The pass waits for a free place, so that each volume gets its turn.
            let is_full = self.timetable.under_way.len() >= MAX_UNDER_WAY;
            if nth == VOLUMES_PER_TICK || looked_at >= SNAPSHOTS_PER_TICK || is_full {
                self.timetable.next = Some(id);
                break;
            }
            let Some((volume, Some(schedules))) = self.schedules_of(id) else { continue };
            let volume = volume.to_owned();
            for (name, schedule) in schedules.clone() {
                looked_at += self.delete_surplus(&volume, &schedule);
                if let Some(call) = self.call_if_due(id, &format!("{volume}@{name}"), &schedule, unix_seconds)
                {
                    self.ask_for_scheduled(gate, id, schedule.id, call);
                }
            }
        }
    }

    /// Deletes the oldest of its snapshots that the schedule no longer keeps, and that nobody holds or uses. Returns how many it looked at.
    fn delete_surplus(&mut self, volume: &str, schedule: &Schedule) -> usize {
        let mut own = self.volumes.snapshots_by_age(volume);
        let looked_at = own.len();
        own.retain(|&id| self.volumes[id].record.scheduled_by.get() == Some(&schedule.id));
        own.truncate(own.len().saturating_sub(schedule.plan.keep as usize));
        own.into_iter().any(|id| self.delete_if_free(id));
        looked_at
    }

    /// Fails if the leader may not delete this snapshot unasked, since somebody holds or uses it, or its volume is moving.
    pub(super) fn check_may_go(&self, id: VolumeId) -> Result<(), AdminError> {
        self.check_allows(id, Action::Expire)?;
        self.check_unused(&[id], "")
    }

    /// The leader deletes a snapshot that nobody has asked it to delete only through this. Returns whether it has.
    pub(super) fn delete_if_free(&mut self, id: VolumeId) -> bool {
        let Some(snapshot) = self.volumes.listed_snapshot(id).map(|it| it.record.info.name.clone()) else {
            return false;
        };
        let deletion = self.check_may_go(id).and_then(|()| self.delete_snapshots(&[id]));
        deletion.inspect(|()| tracing::info!(snapshot, "deleting a snapshot that is no longer kept")).is_ok()
    }

    fn call_if_due(
        &mut self,
        volume: VolumeId,
        prefix: &str,
        schedule: &Schedule,
        unix_seconds: u64,
    ) -> Option<CreateSnapshots> {
        let (now, Timetable { under_way, failures, .. }) = (self.cx.now, &self.timetable);
        let has_just_failed = failures.get(&schedule.id).is_some_and(|&(at, _)| now - at < RETRY_AFTER);
        if self.clock.read(now) < schedule.due || has_just_failed || under_way.contains_key(&schedule.id) {
            return None;
        }
        let numbers = unix_seconds.max(schedule.last_number.saturating_add(1))..u64::MAX;
        let is_free = |name: &String| {
            self.volumes.named(name).is_none() && !self.volumes.held_names().0.contains_key(name)
        };
        let names = vec![numbers.map(|number| format!("{prefix}-{number}")).find(is_free)?];
        Some(CreateSnapshots {
            request: self.cx.rng.random(),
            names,
            together: false,
            unix_seconds,
            seen: Added::always(vec![Bearer::Volume(volume)]),
        })
    }

    /// A call that is not repeated, because its volume or its schedule has changed, is called off like any other.
    fn ask_for_scheduled(
        &mut self,
        gate: Gate<11>,
        id: VolumeId,
        schedule: ScheduleId,
        call: CreateSnapshots,
    ) {
        let Some((volume, Some(schedules))) = self.schedules_of(id) else { return };
        let (snapshot, mut schedules) = (&call.names[0], schedules.clone());
        let is_same_volume = volume == volume_name_of(snapshot);
        let Some(it) = schedules.values_mut().find(|it| it.id == schedule && is_same_volume) else { return };
        match self.create_snapshots_if(&call, Revisions::default(), self.cx.now) {
            Ok(Creation::Pending) => _ = self.timetable.under_way.insert(schedule, (id, call)),
            Ok(Creation::Done) => {
                let taken = self.volumes.find_snapshot(snapshot).expect("it has been listed in this step");
                self.volumes.mark_scheduled(&mut self.cx, gate, taken, schedule);
                let number = snapshot.rsplit('-').next().and_then(|number| number.parse().ok());
                it.note_taken(self.clock.read(self.cx.now), number.expect("the name ends with its number"));
                self.save_schedules(gate, id, schedules);
                self.timetable.failures.remove(&schedule);
            }
            Err(why) => {
                tracing::info!(snapshot, %why, "a scheduled snapshot is put off");
                self.timetable.failures.insert(schedule, (self.cx.now, why));
            }
        }
    }

    fn reports_on_schedules(&self, id: VolumeId) -> impl Iterator<Item = ScheduleReport> {
        let (volume, schedules) = self.schedules_of(id).unwrap_or_default();
        schedules.into_iter().flatten().map(move |(name, it)| ScheduleReport {
            volume_id: id,
            volume: volume.into(),
            name: name.clone(),
            plan: it.plan,
            due_in_seconds: it.due.as_secs() as i64 - self.clock.read(self.cx.now).as_secs() as i64,
            failure: self.timetable.failures.get(&it.id).map(|(_, why)| why.message.clone()),
        })
    }

    pub fn list_schedules(&self, scope: &Scope, from: VolumeId) -> Vec<ScheduleReport> {
        let is_shown =
            |&id: &VolumeId| self.volumes[id].record.is_listed && scope.sees(&self.volumes[id].record.info);
        let volumes = self.volumes.scheduled_from(from).filter(is_shown).take(VOLUMES_PER_PAGE);
        volumes.flat_map(|id| self.reports_on_schedules(id)).collect()
    }

    pub(super) fn overdue_schedules_warning(&self) -> Option<Warning> {
        let all =
            self.volumes.scheduled_from(VolumeId::default()).flat_map(|id| self.reports_on_schedules(id));
        let mut overdue = all.filter(|it| it.due_in_seconds < -(OVERDUE_AFTER.as_secs() as i64));
        let ScheduleReport { volume, name, due_in_seconds, failure, .. } = overdue.next()?;
        let (minutes, why) = (-due_in_seconds / 60, failure.unwrap_or_else(|| "it awaits its turn".into()));
        let warning = warning!(
            ScheduleOverdue,
            "Schedule '{name}' of volume '{volume}' is {minutes} minutes late: {why}. `weir snapshot schedules` lists those that are late, {} in all.",
            overdue.count() + 1
        );
        Some(warning.volume(&volume))
    }
}
