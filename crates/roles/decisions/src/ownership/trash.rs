//! Deleted volumes, for as long as the cell keeps them. `journal/deleted-volumes.md` has the reasons.
//!
//! Such a volume has lost its name, its attachments and its clients. It is still repaired and cleaned, so a gateway may
//! be asked to own it.
//!
//! Only so much is deleted in one tick, since a leader that is silent for over a second is replaced. The sealed extents
//! of a version that is too large for that pass to its *remains*: a deleted volume with a new identifier, whose time has
//! run out from the start. Nobody can own, list or undelete it, and it goes when its last extent has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::time::Duration;

use weir_commands::names::{DeletedVolume, UndeleteVolume};
use weir_commands::status::DeletedReport;
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::control::Notification;

use super::{Sessions, Tenants, Volumes};
use crate::cell_info::CellInfo;
use crate::context::{Context, OWN_PAUSE};
use crate::records::{Key, VolumeRecord};

const SAVE_CLOCK_EVERY: Duration = Duration::from_secs(10);
/// Each takes about 10 µs.
const MAX_EXTENTS_DELETED_PER_TICK: u64 = 4096;
/// Deleting a version's records takes as long as deleting this many extents.
const EXTENTS_PER_VERSION: u64 = 4;

/// A deleted volume has no name, so this number in place of its name's call says that a namesake has outlived it.
const OUTLIVED: u64 = u64::MAX;

pub struct Trash {
    /// For how long leaders have kept any deleted volume. It needs no wall clock, and a failover only sets it back.
    clock: Duration,
    saved_clock: Duration,
    read_at: Instant,
    /// The volumes, by the time on that clock at which each is purged.
    volumes: BTreeSet<(Duration, VolumeId)>,
    remains: BTreeSet<VolumeId>,
    /// How many more extents may be deleted in this tick.
    allowance: u64,
}

impl Trash {
    pub fn new(clock: Duration, volumes: &BTreeMap<VolumeId, VolumeRecord>, now: Instant) -> Self {
        let remains = volumes.iter().filter(|(_, record)| record.is_remains()).map(|(&id, _)| id).collect();
        let kept = volumes.iter().filter(|(_, record)| !record.is_remains());
        let volumes = kept.filter_map(|(&id, record)| Some((record.purged_at?, id))).collect();
        Self {
            clock,
            saved_clock: clock,
            read_at: now,
            volumes,
            remains,
            allowance: MAX_EXTENTS_DELETED_PER_TICK,
        }
    }

    pub fn begin_tick(&mut self) {
        self.allowance = MAX_EXTENTS_DELETED_PER_TICK;
    }

    /// Returns how many more extents may be deleted in this tick.
    pub fn allowance(&self) -> u64 {
        self.allowance
    }

    pub fn note_deleted(&mut self, versions: u64, extents: u64) {
        self.allowance = self.allowance.saturating_sub(versions * EXTENTS_PER_VERSION + extents);
    }

    pub fn add_remains(&mut self, id: VolumeId) {
        self.remains.insert(id);
    }

    pub fn forget_remains(&mut self, id: VolumeId) {
        self.remains.remove(&id);
    }

    pub fn first_remains(&self) -> Option<VolumeId> {
        self.remains.first().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.volumes.is_empty()
    }

    /// Nobody can undelete a volume while the leader is paused, so a long gap counts as a short one.
    fn advance(&mut self, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.read_at, now)).min(OWN_PAUSE);
        if !self.volumes.is_empty() {
            self.clock = self.clock.saturating_add(elapsed);
        }
    }

    /// Returns the time, by this clock, at which the volume will be purged.
    pub fn keep(&mut self, cx: &mut Context, id: VolumeId) -> Duration {
        self.advance(cx.now);
        // The time is fixed now, so that a controller with another setting cannot shorten it.
        let purged_at = self.clock.saturating_add(cx.config.keep_deleted);
        self.volumes.insert((purged_at, id));
        self.save_trash_clock(cx);
        purged_at
    }

    /// The volume's [eviction](super::evictions) must be complete.
    pub fn undelete_volume(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &mut Sessions,
        volumes: &mut Volumes,
        tenants: &Tenants,
        call: &UndeleteVolume,
    ) -> Result<(), AdminError> {
        call.check()?;
        if volumes.were_given_by(call.request, slice::from_ref(&call.name), Some(call.volume))? {
            return Ok(());
        }
        cell.check_store(cx.now)?;
        volumes.spent.check_is_new(call.request, slice::from_ref(&call.name))?;
        let id =
            Some(call.volume).filter(|&id| volumes.is_kept_as_deleted(id)).ok_or_else(|| call.too_late())?;
        let info = &volumes[id].record.info;
        tenants.check_quota_for_undeletion(volumes, info)?;
        self.take_out_of_trash(volumes, id);
        volumes.forget_eviction(id);
        let record = &mut volumes.volume_mut(id).record;
        (record.request, record.info.name) = (call.request, call.name.clone());
        record.named_by = Default::default();
        volumes.set_listed(id, true);
        volumes.take_name_back(cx, cell.cluster_version(), id);
        volumes.revise(cx, sessions, id, |info| info.is_deleted = false);
        Ok(())
    }

    pub fn take_out_of_trash(&mut self, volumes: &mut Volumes, id: VolumeId) {
        let purged_at =
            volumes.volume_mut(id).record.purged_at.take().expect("the volume is kept as deleted");
        self.volumes.remove(&(purged_at, id));
    }

    /// Leaves the time since the clock was last read uncounted.
    pub fn stand_still(&mut self, now: Instant) {
        self.read_at = now;
    }

    /// Advances the clock, and returns the volumes that are due to be purged.
    pub fn expired(&mut self, cx: &mut Context) -> Vec<VolumeId> {
        self.advance(cx.now);
        if self.clock - self.saved_clock >= SAVE_CLOCK_EVERY {
            self.save_trash_clock(cx);
        }
        let expired = self.volumes.iter().take_while(|&&(purged_at, _)| purged_at <= self.clock);
        expired.map(|&(_, id)| id).collect()
    }

    fn save_trash_clock(&mut self, cx: &mut Context) {
        self.saved_clock = self.clock;
        cx.put(Key::TrashClock, &self.clock);
    }

    pub fn ids(&self) -> impl Iterator<Item = VolumeId> {
        self.volumes.iter().map(|&(_, id)| id)
    }

    pub fn report_on(&self, volumes: &Volumes, id: VolumeId) -> Option<DeletedVolume> {
        let volume = volumes.get(id).filter(|_| volumes.is_kept_as_deleted(id))?;
        let first_id = volume.record.first_id.get().map(|&id| Added::always(id));
        Some(DeletedVolume {
            first_id: first_id.unwrap_or_default(),
            former_ids: volume.record.former_ids.clone(),
            info: volume.record.info.clone(),
            stored_bytes: volume.record.stored_bytes,
            raw_bytes: volume.kept.raw_bytes,
            kept_for: volume.record.purged_at?.saturating_sub(self.clock),
        })
    }

    pub fn deleted_report(&self, volumes: &Volumes) -> DeletedReport {
        let raw_bytes = self.volumes.iter().map(|&(_, id)| volumes[id].kept.raw_bytes).sum();
        DeletedReport { volumes: self.volumes.len() as u64, raw_bytes }
    }
}

impl Volumes {
    /// Ends the attachments and the clients of a volume that has lost its name, and is kept until `purged_at`.
    pub fn mark_deleted(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        purged_at: Duration,
    ) {
        self.forget_eviction(id);
        self.forget_vacating(id);
        self.volume_mut(id).unused_since = None;
        let next_fencing_token = self.issue_fencing_token(cx);
        let record = &mut self.volume_mut(id).record;
        record.purged_at = Some(purged_at);
        record.is_marked_for_deletion = false;
        record.writers = record.writers.all_ended(next_fencing_token);
        record.info.is_flattening = false;
        record.info.is_deleted = true;
        record.info.revision += 1;
        // The volume may come back, so its owner must not just be forgotten while it could still be serving reads.
        self.demand_release(cx, sessions, id);
        self.save_volume(cx, id);
        sessions.review_uses_of(self, id);
        sessions.tell_owner(cx, self, id, Notification::Deleted(id));
    }

    pub fn note_outlived(&mut self, cx: &mut Context, id: VolumeId) {
        if self.is_kept_as_deleted(id) {
            self.volume_mut(id).record.named_by = Added::always(OUTLIVED);
            self.save_volume(cx, id);
        }
    }

    pub fn is_outlived(&self, id: VolumeId) -> bool {
        self[id].record.naming_request() == OUTLIVED
    }

    pub fn is_kept_as_deleted(&self, id: VolumeId) -> bool {
        self.all
            .get(&id)
            .is_some_and(|volume| volume.record.purged_at.is_some() && !volume.record.is_remains())
    }
}
