//! A volume's schedules of snapshots, as its record has them.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_commands::schedules::Plan;

/// This is random, so a schedule does not take the snapshots of an earlier one of its name for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ScheduleId(pub u64);

/// They are listed by their names.
pub type Schedules = BTreeMap<String, Schedule>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    pub id: ScheduleId,
    pub plan: Plan,
    /// When the next snapshot is to be taken, by the cell's clock.
    pub due: Duration,
    /// The number in its last snapshot's name. These only rise, whatever the time of day does.
    pub last_number: u64,
}

impl Schedule {
    /// A short delay does not shift the later times. What a long one has missed is not made up for.
    pub fn note_taken(&mut self, now: Duration, number: u64) {
        let every = self.plan.every();
        let from = if now.saturating_sub(self.due) < every / 2 { self.due } else { now };
        (self.due, self.last_number) = (from.saturating_add(every), number);
    }
}
