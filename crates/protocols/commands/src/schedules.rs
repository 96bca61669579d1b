//! The schedules by which a cell takes a volume's snapshots, and deletes its older ones.

use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{VolumeId, is_plain_name};
use weir_wire::{AdminError, refusal};

/// This leaves room in a snapshot's name for its number.
const MAX_NAME_BYTES: usize = 64;
pub const EVERY_SECONDS: RangeInclusive<u64> = 60..=366 * 86_400;
pub const KEEP: RangeInclusive<u32> = 1..=1000;
/// A list has the schedules of at most this many volumes.
pub const VOLUMES_PER_PAGE: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plan {
    pub every_seconds: u64,
    /// How many of its newest snapshots stay.
    pub keep: u32,
}

impl Plan {
    pub fn every(self) -> Duration {
        Duration::from_secs(self.every_seconds)
    }

    pub fn check(self) -> Result<(), AdminError> {
        if !EVERY_SECONDS.contains(&self.every_seconds) {
            return Err(refusal!(InvalidRequest, "a schedule's interval is from a minute to a year"));
        }
        let bad_count =
            || refusal!(InvalidRequest, "a schedule keeps 1 to {} snapshots or backups", KEEP.end());
        KEEP.contains(&self.keep).then_some(()).ok_or_else(bad_count)
    }

    /// Returns the next time, if what was `due` is done `now`. A short delay does not shift the later times. What a long one has
    /// missed is not made up for.
    pub fn due_after(self, due: Duration, now: Duration) -> Duration {
        let from = if now.saturating_sub(due) < self.every() / 2 { due } else { now };
        from.saturating_add(self.every())
    }

    /// Returns the next time under a `new` plan. What is due already stays so.
    pub fn due_if_changed_to(self, new: Plan, due: Duration, now: Duration) -> Duration {
        due.saturating_add(new.every()).saturating_sub(self.every()).max(due.min(now))
    }

    /// Returns what a `new` plan costs a schedule that has `count` snapshots or backups.
    pub fn loss_if_changed_to(self, new: Plan, count: usize) -> Loss {
        let span = |it: Plan| it.every_seconds.saturating_mul(it.keep.into());
        let surplus = if new.keep < self.keep { count.saturating_sub(new.keep as usize) } else { 0 };
        let is_hastened = new.every_seconds < self.every_seconds && span(new) < span(self);
        Loss { surplus, hastened: if is_hastened { count - surplus } else { 0 } }
    }
}

/// How many of the snapshots or backups that it has a schedule would delete because of a new plan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Loss {
    /// These are more than it keeps.
    pub surplus: usize,
    /// These are pushed out sooner, since new ones come more often.
    pub hastened: usize,
}

impl Loss {
    pub fn plus(self, other: Self) -> Self {
        Self { surplus: self.surplus + other.surplus, hastened: self.hastened + other.hastened }
    }

    /// Fails if there is any. `things` is "snapshots" or "backups", and the message goes on from "this will".
    pub fn check_none(self, schedule: &str, things: &str) -> Result<(), AdminError> {
        let deeds = match (self.surplus, self.hastened) {
            (0, 0) => return Ok(()),
            (surplus, 0) => format!("{surplus} of its {things} for good"),
            (0, hastened) => format!("{hastened} of its {things} sooner than it would have"),
            (surplus, hastened) => format!("{surplus} of its {things} for good, and {hastened} more sooner"),
        };
        Err(refusal!(NotConfirmed, "this will replace {schedule}, and delete {deeds}"))
    }
}

/// Makes, changes or removes one of a volume's schedules.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetSchedule {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub name: String,
    /// With none, the schedule is removed if it is there. Its snapshots stay.
    pub plan: Option<Plan>,
    /// Without this, a plan that would delete snapshots is refused.
    pub may_delete: Added<12, ()>,
}

impl SetSchedule {
    /// Checks the rules that do not depend on the state of the cluster.
    pub fn check(&self) -> Result<(), AdminError> {
        match self.plan {
            _ if !is_plain_name(&self.name, MAX_NAME_BYTES) => Err(refusal!(
                InvalidName,
                "{:?} is not a schedule's name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', starting \
                 with a letter or digit",
                self.name
            )),
            plan => plan.map_or(Ok(()), Plan::check),
        }
    }
}

/// Lists a page of schedules, in the order of their volumes' identifiers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListSchedules {
    pub gate: Gate<11>,
    pub from: VolumeId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScheduleReport {
    pub volume_id: VolumeId,
    pub volume: String,
    pub name: String,
    pub plan: Plan,
    /// This is below zero while the next snapshot is late.
    pub due_in_seconds: i64,
    /// Why the last try failed, if it did.
    pub failure: Option<String>,
}
