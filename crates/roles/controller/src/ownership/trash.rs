//! Deleted volumes, for as long as the cell keeps them. `journal/deleted-volumes.md` has the reasons.
//!
//! Such a volume has lost its name, its attachments and its clients. It is still repaired and cleaned, so a gateway may
//! be asked to own it.

use std::collections::{BTreeMap, BTreeSet};
use std::slice;
use std::time::Duration;

use weir_core::VolumeId;
use weir_host::Instant;
use weir_wire::control::Notification;
use weir_wire::names::{DeletedVolume, UndeleteVolume};
use weir_wire::status::DeletedReport;
use weir_wire::tenants::Allocation;

use crate::records::{self, Key, VolumeRecord};
use crate::state::ControllerState;

const SAVE_CLOCK_EVERY: Duration = Duration::from_secs(10);

pub struct Trash {
    /// For how long active controllers have kept anything. It needs no wall clock, and a failover only sets it back.
    clock: Duration,
    saved_clock: Duration,
    read_at: Instant,
    /// The volumes, by the time on that clock at which each is purged.
    volumes: BTreeSet<(Duration, VolumeId)>,
}

impl Trash {
    pub fn new(clock: Duration, volumes: &BTreeMap<VolumeId, VolumeRecord>, now: Instant) -> Self {
        let volumes = volumes.iter().filter_map(|(&id, record)| Some((record.purged_at?, id))).collect();
        Self { clock, saved_clock: clock, read_at: now, volumes }
    }

    fn advance(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.read_at, now);
        if !self.volumes.is_empty() {
            self.clock = self.clock.saturating_add(elapsed);
        }
    }
}

impl ControllerState {
    /// Deletes a volume that has no snapshots, and keeps its data if the cell is set to.
    pub fn discard_volume(&mut self, id: VolumeId) {
        if self.config.keep_deleted.is_zero() {
            return self.delete_version(id);
        }
        self.cancel_snapshots_of(id);
        self.volumes.set_listed(id, false);
        self.trash.advance(self.now);
        // The time is fixed now, so that a controller with another setting cannot shorten it.
        let purged_at = self.trash.clock.saturating_add(self.config.keep_deleted);
        self.trash.volumes.insert((purged_at, id));
        self.save_trash_clock();

        let (owner, next_fencing_token) = (self.owner_of(id), self.issue_fencing_token());
        let record = &mut self.volumes[id].record;
        record.purged_at = Some(purged_at);
        record.is_marked_for_deletion = false;
        record.writers = record.writers.all_ended(next_fencing_token);
        record.info.is_flattening = false;
        record.info.is_deleted = true;
        record.info.revision += 1;
        // The volume may come back, so its owner must not just be forgotten while it could still be serving reads.
        record.must_release = owner;
        self.volumes.fencing.insert(id);
        self.save_volume(id);
        self.tell_owner(id, Notification::Deleted(id));
    }

    pub fn is_kept_as_deleted(&self, id: VolumeId) -> bool {
        self.volumes.all.get(&id).is_some_and(|volume| volume.record.purged_at.is_some())
    }

    pub fn undelete_volume(&mut self, call: &UndeleteVolume) -> Result<(), String> {
        call.check()?;
        if self.volumes.were_made_by(call.request, slice::from_ref(&call.name))? {
            return Ok(());
        }
        self.stale_store().map_or(Ok(()), Err)?;
        let id =
            Some(call.volume).filter(|&id| self.is_kept_as_deleted(id)).ok_or_else(|| call.too_late())?;
        let info = &self.volumes[id].record.info;
        self.check_quota(info.tenant.as_deref(), Allocation::of(1, info.size_bytes))?;
        self.take_out_of_trash(id);
        let record = &mut self.volumes[id].record;
        (record.request, record.info.name) = (call.request, call.name.clone());
        self.volumes.set_listed(id, true);
        self.revise(id, |info| info.is_deleted = false);
        Ok(())
    }

    pub fn purge_volumes(&mut self, volumes: &[VolumeId]) -> Result<(), String> {
        self.stale_store().map_or(Ok(()), Err)?;
        let mut records =
            volumes.iter().filter_map(|id| self.volumes.all.get(id)).map(|volume| &volume.record);
        if let Some(record) = records.find(|record| record.purged_at.is_none()) {
            return Err(format!("{} is not deleted, so nothing was purged", record.info.title()));
        }
        for &id in volumes {
            if self.is_kept_as_deleted(id) {
                self.take_out_of_trash(id);
                self.delete_version(id);
            }
        }
        self.tidy_after_deletions();
        Ok(())
    }

    fn take_out_of_trash(&mut self, id: VolumeId) {
        let purged_at = self.volumes[id].record.purged_at.take().expect("the volume is kept as deleted");
        self.trash.volumes.remove(&(purged_at, id));
    }

    pub fn watch_trash(&mut self) {
        self.trash.advance(self.now);
        if self.trash.clock - self.trash.saved_clock >= SAVE_CLOCK_EVERY {
            self.save_trash_clock();
        }
        let expired = self.trash.volumes.iter().take_while(|&&(purged_at, _)| purged_at <= self.trash.clock);
        let expired: Vec<VolumeId> = expired.map(|&(_, id)| id).collect();
        if !expired.is_empty() && self.stale_store().is_none() {
            self.purge_volumes(&expired).expect("they are all kept as deleted");
        }
    }

    fn save_trash_clock(&mut self) {
        self.trash.saved_clock = self.trash.clock;
        self.changes.push(records::put(Key::TrashClock, &self.trash.clock));
    }

    pub fn list_deleted(&self) -> Vec<DeletedVolume> {
        let describe = |&(purged_at, id): &(Duration, VolumeId)| {
            let volume = &self.volumes[id];
            DeletedVolume {
                info: volume.record.info.clone(),
                stored_bytes: volume.record.stored_bytes,
                raw_bytes: volume.kept.raw_bytes,
                kept_for: purged_at.saturating_sub(self.trash.clock),
            }
        };
        self.trash.volumes.iter().map(describe).collect()
    }

    pub fn deleted_report(&self) -> DeletedReport {
        let raw_bytes = self.trash.volumes.iter().map(|&(_, id)| self.volumes[id].kept.raw_bytes).sum();
        DeletedReport { volumes: self.trash.volumes.len() as u64, raw_bytes }
    }
}
