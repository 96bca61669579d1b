//! Notices which volumes get full backups, so that their owners can keep what is written in order.
//!
//! It goes by the traffic that snapshots' owners report. None of it is stored, so a new leader learns of a volume at its
//! next backup.

use std::time::Duration;

use weir_commands::snapshots::volume_name_of;
use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::types::usage::Traffic;

use super::Volumes;

/// This outlasts a weekly backup that is missed once.
const REMEMBERED_FOR: Duration = Duration::from_secs(15 * 24 * 3600);
/// A backup's reads are at least this long on average.
const LONG_READ_BYTES: f32 = 32768.0;

impl Volumes {
    /// Takes in about a second of reads. A backup has happened once long ones have added up to half of a snapshot.
    pub(super) fn watch_for_backup(&mut self, now: Instant, id: VolumeId, reads: Traffic) {
        if !self[id].record.info.is_snapshot
            || reads.bytes_per_second < LONG_READ_BYTES * reads.ops_per_second
        {
            return;
        }
        let snapshot = self.volume_mut(id);
        snapshot.scanned_bytes = snapshot.scanned_bytes.saturating_add(reads.bytes_per_second as u64);
        if snapshot.scanned_bytes > snapshot.record.stored_bytes / 2
            && let Ok(head) = self.find(volume_name_of(&self[id].record.info.name))
        {
            self.volume_mut(head).backed_up_at = Some(now);
        }
    }

    pub fn is_backed_up(&self, now: Instant, id: VolumeId) -> bool {
        self[id].backed_up_at.is_some_and(|at| now - at < REMEMBERED_FOR)
    }
}
