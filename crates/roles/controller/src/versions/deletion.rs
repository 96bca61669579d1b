//! Deleting volumes and snapshots. It only changes records, so it needs no space and no gateway.

use weir_core::{ExtentId, VolumeId};
use weir_wire::control::Garbage;

use super::Inheritance;
use crate::records::{self, Key};
use crate::state::ControllerState;

impl ControllerState {
    /// Deletes those of the volumes that have not been deleted already.
    pub fn delete_remaining(&mut self, volumes: &[VolumeId]) -> Result<(), String> {
        self.stale_store().map_or(Ok(()), Err)?;
        self.check_have_no_snapshots(volumes)?;
        for &id in volumes {
            if self.volumes.all.get(&id).is_some_and(|volume| volume.record.is_listed) {
                self.discard_volume(id);
            }
        }
        self.tidy_after_deletions();
        Ok(())
    }

    pub fn check_have_no_snapshots(&self, volumes: &[VolumeId]) -> Result<(), String> {
        let mut names = volumes
            .iter()
            .filter_map(|id| self.volumes.all.get(id))
            .filter(|volume| volume.record.is_listed)
            .map(|volume| &volume.record.info.name);
        names.try_for_each(|name| match self.volumes.snapshots_of(name).count() {
            0 => Ok(()),
            1 => Err(format!("volume '{name}' has a snapshot: delete that first")),
            count => Err(format!("volume '{name}' has {count} snapshots: delete those first")),
        })
    }

    /// Deletes those of the snapshots that have not been deleted already.
    pub fn delete_snapshots(&mut self, snapshots: &[VolumeId]) -> Result<(), String> {
        self.stale_store().map_or(Ok(()), Err)?;
        for &id in snapshots {
            if self.volumes.listed_snapshot(id).is_some() {
                self.delete_version(id);
            }
        }
        self.tidy_after_deletions();
        Ok(())
    }

    pub(super) fn delete_unwanted_snapshots(&mut self) {
        if !self.versions.unwanted.is_empty() && self.stale_store().is_none() {
            std::mem::take(&mut self.versions.unwanted).into_iter().for_each(|id| self.delete_version(id));
            self.tidy_after_deletions();
        }
    }

    pub fn tidy_after_deletions(&mut self) {
        self.ask_for_reviews();
        self.dispatch();
    }

    pub fn delete_version(&mut self, id: VolumeId) {
        self.cancel_snapshots_of(id);
        // An extent must still have its keeper when it leaves the accounts.
        let freed = self.versions.tree.freed_by_deleting(id);
        let extents: Vec<ExtentId> =
            freed.flat_map(|span| self.extents.within(span)).map(|(&id, _)| id).collect();
        extents.into_iter().for_each(|extent| self.delete_extent(extent));

        self.volumes.set_listed(id, false);
        self.take_from_owner(id);
        let (parent, outcome) = (self.versions.tree[id].parent(), self.versions.tree.delete(id));
        if outcome.freed.is_some() {
            self.remove_version(id);
        } else if self.versions.tree.get(id).is_some() {
            self.save_version(id);
            self.volumes.put_up_for_adoption(id, self.now);
            self.update_keeping_below(id);
        }
        self.follow_departure(parent, outcome.inheritance);
    }

    /// Does what follows when a version has left its `parent`.
    pub(super) fn follow_departure(&mut self, parent: Option<VolumeId>, inheritance: Option<Inheritance>) {
        if let Some(Inheritance { from, heir }) = inheritance {
            let garbage = Garbage(self.volumes[from].record.garbage.0 + self.volumes[heir].record.garbage.0);
            let totals = std::mem::take(&mut self.volumes[from].kept);
            self.volumes[heir].kept.combine(totals, |total, amount| *total += amount);
            self.set_garbage(heir, garbage);
            let has_other_policy = self.policy_of_keeper(from) != self.policy_of_keeper(heir);
            self.remove_version(from);
            if has_other_policy {
                self.apply_policy_of(heir);
            }
            self.update_keeping(heir);
            self.save_version(heir);
            self.update_keeping_below(heir);
            self.volumes.put_up_for_adoption(heir, self.now);
        }
        self.note_departure_for_policies();
        parent.into_iter().for_each(|parent| self.update_keeping_below(parent));
    }

    fn remove_version(&mut self, id: VolumeId) {
        self.remove_volume(id);
        self.changes.push(records::delete(Key::Version(id)));
    }
}
