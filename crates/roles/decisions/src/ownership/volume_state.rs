//! What a leader knows of one volume or snapshot: its record, and what only this term has seen.

use weir_core::{Epoch, ExtentNumber, Root, SessionId};
use weir_host::Instant;
use weir_wire::types::Worker;
use weir_wire::types::usage::Usage;

use super::nvme_hosts::RefusedHost;
use crate::extents::ExtentTotals;
use crate::records::VolumeRecord;

pub struct Volume {
    /// Its garbage and next extent run ahead of the store, and are saved along with other changes.
    pub record: VolumeRecord,
    pub kept: ExtentTotals,
    /// The raw bytes of its sealed log extents, halved now and then by [`age_write_histories`](super::Volumes::age_write_histories).
    pub recently_written_bytes: u64,
    /// What the next call for an output must have at least, for merges and for flushes.
    pub(super) least_output_serials: [(Epoch, u64); Worker::COUNT],
    /// Since its last checkpoint, an owner or a node has failed its log, whose tail may have to be written again.
    pub is_recovering_log: bool,
    /// When its owner last said that it cannot go on unless a loss is accepted.
    pub(super) loss_reported_at: Option<Instant>,
    /// The writer that is waiting for a hand-over, and until when it is believed to be.
    pub(super) wanted: Option<(SessionId, Instant)>,
    pub(super) ask_again: Instant,
    pub(super) is_on_offer: bool,
    /// Its owner has not named it in this term, and may have released it to a store that was lost.
    pub(super) may_have_been_released: bool,
    /// It is from an earlier term, and has not been granted in this one.
    pub(super) may_have_lost_epochs: bool,
    pub(super) last_offered: Option<Instant>,
    /// The session that was last asked to adopt it.
    pub(super) adopter: Option<SessionId>,
    /// What its owner last reported, and when.
    pub(super) usage: Option<(Instant, Usage)>,
    /// When it was last granted in this term.
    pub(super) granted_at: Option<Instant>,
    pub(super) looked_up_at: Option<Instant>,
    /// When this leader last heard of a new path of an NVMe host.
    pub path_added_at: Option<Instant>,
    /// When a deletion found it without clients and demanded a fence, unless it has been looked up since.
    pub(super) unused_since: Option<Instant>,
    /// When the NVMe host of a migration's target last had to connect again for its first write.
    pub(super) target_refused_at: Option<Instant>,
    pub refused_host: Option<Box<RefusedHost>>,
    /// Its extents below this number may have been opened by others than its present owner.
    pub(super) inherited_below: ExtentNumber,
    /// The most that any of a head's snapshots refers to.
    pub(super) largest_snapshot_bytes: u64,
    /// The longest summary among them.
    pub(super) longest_snapshot_summary_slots: u64,
}

impl Volume {
    /// Whether it has anything that few volumes have, and that the leader looks for regularly.
    pub(super) fn is_unusual(&self) -> bool {
        let (record, info) = (&self.record, &self.record.info);
        record.has_new_policy
            || record.is_in_doubt()
            || record.holding.has_lost_blocks.get().is_some()
            || !record.writers.attachments.successors.is_empty()
            || record.owner.is_some() && (info.is_snapshot || info.is_deleted)
            || info.flash.get().is_some()
            || self.refused_host.is_some()
    }

    pub fn is_listed_head(&self) -> bool {
        self.record.is_listed && !self.record.info.is_snapshot
    }

    pub fn is_listed_or_kept_head(&self) -> bool {
        let record = &self.record;
        !record.info.is_snapshot && (record.is_listed || record.purged_at.is_some() && !record.is_remains())
    }

    /// Returns an estimate, since the owner reports its garbage late and may still count extents that have shrunk or
    /// gone.
    pub fn live_raw_bytes(&self) -> u64 {
        self.kept.raw_bytes.saturating_sub(self.record.garbage.0)
    }

    /// Returns how much it shares with snapshots, or would after a rollback.
    pub fn most_shared_bytes(&self) -> u64 {
        self.record.holding.inherited_bytes.max(self.largest_snapshot_bytes)
    }

    pub fn summary_slots(&self) -> u64 {
        Root::summary_slots_below(&self.record.checkpoint, ExtentNumber(u64::MAX))
    }

    /// Returns how much of its summary a snapshot keeps. Its next checkpoint stores that again, and frees nothing.
    pub fn shared_summary_slots(&self) -> u64 {
        Root::summary_slots_below(&self.record.checkpoint, self.record.info.keeping.from)
    }

    /// Returns the same, or what it would be after a rollback.
    pub fn most_shared_summary_slots(&self) -> u64 {
        self.shared_summary_slots().max(self.longest_snapshot_summary_slots)
    }
}
