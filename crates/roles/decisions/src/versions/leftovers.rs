//! Finds the snapshots that were taken only to clone a volume, by a command that has never finished.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_commands::snapshots::is_passing;
use weir_core::VolumeId;
use weir_host::Instant;

use crate::ownership::{Sessions, Volumes};

/// No command needs its snapshot for this long.
const LOOK_EVERY: Duration = Duration::from_secs(480);

#[derive(Default)]
pub struct Leftovers {
    last_look: Option<Instant>,
    seen: BTreeSet<VolumeId>,
}

impl Leftovers {
    /// Returns those that have had no client at two looks in a row.
    pub fn take_due(&mut self, now: Instant, sessions: &Sessions, volumes: &Volumes) -> Vec<VolumeId> {
        if now - *self.last_look.get_or_insert(now) < LOOK_EVERY {
            return Vec::new();
        }
        self.last_look = Some(now);
        let passing =
            volumes.iter().filter(|(_, it)| it.record.is_listed && is_passing(&it.record.info.name));
        let unused = passing.map(|(id, _)| id).filter(|&id| sessions.users_of(id).next().is_none());
        std::mem::replace(&mut self.seen, unused.collect()).intersection(&self.seen).copied().collect()
    }
}
