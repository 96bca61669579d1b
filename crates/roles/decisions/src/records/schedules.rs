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
    pub fn note_taken(&mut self, now: Duration, number: u64) {
        (self.due, self.last_number) = (self.plan.due_after(self.due, now), number);
    }
}
