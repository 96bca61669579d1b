//! The catalogue of volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use weir_core::{Epoch, ExtentNumber, Policy, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::admin::{CreateVolumes, VolumeReport};
use weir_wire::control::{Garbage, News, PollId, VolumeInfo};
use weir_wire::usage::{Caps, Usage};

use super::Writers;
use super::client_polls::ClientPoll;
use crate::cell::Cell;
use crate::extents::{WriteHistory, share_of};
use crate::records::{self, Key, VolumeRecord};

pub struct Volume {
    /// Its garbage and next extent run ahead of the store, and are saved along with other changes.
    pub record: VolumeRecord,
    pub raw_bytes: u64,
    pub extents: u64,
    pub open_extents: u64,
    pub striped_extents: u64,
    /// The raw bytes of its sealed log extents, halved now and then by [`Volumes::age_write_histories`].
    pub recently_written_bytes: u64,
    /// Since its last checkpoint, an owner or a node has failed its log, whose tail may have to be written again.
    pub is_mending_log: bool,
    /// The writer that is waiting for a hand-over, and until when it is believed to be.
    pub(super) wanted: Option<(SessionId, Instant)>,
    pub(super) ask_again: Instant,
    pub(super) is_on_offer: bool,
    pub(super) last_offered: Option<Instant>,
    /// What its owner last reported, and when.
    pub(super) usage: Option<(Instant, Usage)>,
}

impl Volume {
    /// An estimate. The owner reports its garbage late, so that may still count extents that have shrunk or gone.
    pub fn live_raw_bytes(&self) -> u64 {
        self.raw_bytes.saturating_sub(self.record.garbage.0)
    }

    pub fn write_history(&self) -> WriteHistory {
        WriteHistory {
            live_bytes: self.live_raw_bytes(),
            garbage_bytes: self.record.garbage.0,
            recently_written_bytes: self.recently_written_bytes,
        }
    }
}

#[derive(Default)]
pub struct Volumes {
    pub all: BTreeMap<VolumeId, Volume>,
    by_name: BTreeMap<String, VolumeId>,
    /// How many volumes have each policy.
    policies: BTreeMap<Policy, usize>,
    /// The sum over all volumes.
    pub garbage_bytes: u64,
    /// Given out in this term.
    pub(super) tickets: u64,
    /// When to look next at each volume that may have no owner.
    pub(super) offers: BTreeSet<(Instant, VolumeId)>,
    pub(super) next_reminder: Instant,
    /// The volumes whose owner may still have to be told that an attachment has ended.
    pub(super) fencing: BTreeSet<VolumeId>,
    pub(super) client_polls: BTreeMap<PollId, ClientPoll>,
}

impl Volumes {
    pub fn named(&self, name: &str) -> Option<&Volume> {
        self.by_name.get(name).map(|&id| &self[id])
    }

    pub fn names(&self) -> Vec<String> {
        self.by_name.keys().cloned().collect()
    }

    pub fn names_of(&self, tenant: &str) -> Vec<String> {
        let is_listed = |id: VolumeId| self[id].record.info.tenant.as_deref() == Some(tenant);
        self.by_name.iter().filter(|&(_, &id)| is_listed(id)).map(|(name, _)| name.clone()).collect()
    }

    /// Halves every volume's recent writes once their sum exceeds the live data. "Recent" thus follows the size and
    /// the speed of the cell: it is about the time that garbage takes to build up.
    pub fn age_write_histories(&mut self) {
        let written_bytes: u64 = self.all.values().map(|volume| volume.recently_written_bytes).sum();
        if written_bytes > self.all.values().map(Volume::live_raw_bytes).sum() {
            self.all.values_mut().for_each(|volume| volume.recently_written_bytes /= 2);
        }
    }

    pub fn policies(&self) -> impl Iterator<Item = Policy> {
        self.policies.keys().copied()
    }

    pub fn copies_in_use(&self) -> impl Iterator<Item = u8> {
        Policy::COPIES.into_iter().filter(|&copies| self.policies().any(|policy| policy.copies() == copies))
    }
}

impl Index<VolumeId> for Volumes {
    type Output = Volume;

    fn index(&self, id: VolumeId) -> &Volume {
        &self.all[&id]
    }
}

impl IndexMut<VolumeId> for Volumes {
    fn index_mut(&mut self, id: VolumeId) -> &mut Volume {
        self.all.get_mut(&id).expect("the volume exists")
    }
}

impl Cell {
    pub fn create_volumes(&mut self, call: CreateVolumes) -> Result<(), String> {
        call.check()?;
        let CreateVolumes { request, names, size_bytes, policy, shared, tenant, cell } = call;
        if let Some(other) = cell.filter(|&cell| cell != self.record.id) {
            return Err(format!("there is no cell {other}: this cluster is only cell {}", self.record.id));
        }
        if let Some(taken) = names.iter().find_map(|name| self.volumes.named(name)) {
            let is_repeat = taken.record.request == request;
            return is_repeat
                .then_some(())
                .ok_or_else(|| format!("volume '{}' exists", taken.record.info.name));
        }
        if let Some(why) = self.stale_store() {
            return Err(why);
        }
        self.check_has_domains_for(policy)?;
        let first = self.take_volume_numbers(names.len() as u32)?;
        for (name, serial) in names.into_iter().zip(first..) {
            let id = VolumeId { cell: self.record.id, serial };
            self.add_volume(VolumeRecord {
                info: VolumeInfo {
                    id,
                    name,
                    size_bytes,
                    policy,
                    shared,
                    caps: Caps::default(),
                    revision: 0,
                    tenant: tenant.clone(),
                    is_snapshot: false,
                    keeping: Default::default(),
                    is_flattening: false,
                },
                request,
                epoch: Epoch(0),
                owner: None,
                writers: Writers::default(),
                must_release: None,
                is_marked_for_deletion: false,
                next_extent: ExtentNumber(1),
                committed: None,
                checkpoint: Vec::new(),
                garbage: Garbage(0),
                stored_bytes: 0,
            });
            self.save_volume(id);
        }
        self.measure_members();
        self.dispatch();
        Ok(())
    }

    pub(super) fn check_has_domains_for(&self, policy: Policy) -> Result<(), String> {
        let (copies, domains) = (policy.copies(), self.room.domains);
        if domains <= copies.into() {
            return Err(format!(
                "{copies} copies need {} failure domains, one of them to rebuild on, and there are {domains}",
                copies + 1
            ));
        }
        Ok(())
    }

    /// Returns the first.
    pub(super) fn take_volume_numbers(&mut self, count: u32) -> Result<u32, String> {
        let first = self.record.next_volume;
        self.record.next_volume = first.checked_add(count).ok_or("the cell has run out of volume numbers")?;
        self.save_cell();
        Ok(first)
    }

    pub fn find_volumes(&self, names: &[String]) -> Result<Vec<VolumeId>, String> {
        let find = |name: &String| {
            self.volumes.by_name.get(name).copied().ok_or_else(|| format!("there is no volume '{name}'"))
        };
        names.iter().map(find).collect()
    }

    pub fn delete_volumes(&mut self, names: &[String]) -> Result<(), String> {
        self.delete_remaining(&self.find_volumes(names)?)
    }

    /// Deletes those of the volumes that have not been deleted already.
    pub fn delete_remaining(&mut self, volumes: &[VolumeId]) -> Result<(), String> {
        let ids: BTreeSet<VolumeId> =
            volumes.iter().copied().filter(|id| self.volumes.all.contains_key(id)).collect();
        if let Some(why) = self.stale_store() {
            return Err(why);
        }
        for id in ids {
            let extents: Vec<_> = self.extents.of(id).map(|(&extent, _)| extent).collect();
            extents.into_iter().for_each(|extent| self.delete_extent(extent));
            self.set_garbage(id, Garbage(0));
            if let Some(owner) = self.owner_of(id) {
                self.sessions.entry(owner).and_modify(|session| _ = session.volumes.remove(&id));
                self.tell(owner, News::Deleted(id));
            }
            let info = self.volumes.all.remove(&id).expect("found above").record.info;
            self.volumes.by_name.remove(&info.name);
            self.volumes.policies.entry(info.policy).and_modify(|count| *count -= 1);
            self.changes.push(records::delete(Key::Volume(id)));
        }
        self.volumes.policies.retain(|_, count| *count > 0);
        self.dispatch();
        Ok(())
    }

    pub fn list_volumes(&self) -> Vec<VolumeReport> {
        self.volumes.by_name.values().map(|&id| self.report_on(id)).collect()
    }

    pub fn describe_volume(&self, name: &str) -> Option<VolumeReport> {
        self.volumes.by_name.get(name).map(|&id| self.report_on(id))
    }

    fn report_on(&self, id: VolumeId) -> VolumeReport {
        let volume = &self.volumes[id];
        VolumeReport {
            info: volume.record.info.clone(),
            owner: self.owner_of(id).map(|owner| self.sessions[&owner].record.name.clone()),
            attachments: volume.record.writers.attachments.clone(),
            stored_bytes: volume.record.stored_bytes,
            raw_bytes: volume.raw_bytes,
            garbage_bytes: volume.record.garbage.0,
            extents: volume.extents,
            striped_extents: volume.striped_extents,
            inherited_bytes: 0,
            origin: None,
            snapshots: 0,
            snapshot_raw_bytes: 0,
            usage: self.usage_of(id),
        }
    }

    pub fn add_volume(&mut self, record: VolumeRecord) {
        let (id, owner) = (record.info.id, record.owner);
        let volumes = &mut self.volumes;
        volumes.by_name.insert(record.info.name.clone(), id);
        *volumes.policies.entry(record.info.policy).or_default() += 1;
        volumes.garbage_bytes += record.garbage.0;
        volumes.fencing.extend(record.must_release.map(|_| id));
        let volume = Volume {
            // If it has had an owner, that was under an earlier controller.
            is_mending_log: owner.is_some(),
            record,
            raw_bytes: 0,
            extents: 0,
            open_extents: 0,
            striped_extents: 0,
            recently_written_bytes: 0,
            wanted: None,
            ask_again: self.now,
            is_on_offer: false,
            last_offered: None,
            usage: None,
        };
        volumes.all.insert(id, volume);
        match owner.and_then(|owner| self.sessions.get_mut(&owner)) {
            Some(session) => _ = session.volumes.insert(id),
            None => volumes.put_up_for_adoption(id, self.now),
        }
    }

    pub fn save_volume(&mut self, id: VolumeId) {
        self.changes.push(records::put(Key::Volume(id), &self.volumes[id].record));
    }

    /// Encoding shrinks dead slots like live ones. Without an owner to say by how much, it is taken to be evenly.
    pub fn shrink_unreported_garbage(&mut self, id: VolumeId, raw_bytes_before: u64) {
        let (Garbage(bytes), raw_bytes) = (self.volumes[id].record.garbage, self.volumes[id].raw_bytes);
        if bytes > 0 && raw_bytes < raw_bytes_before && self.live_owner_of(id).is_none() {
            self.set_garbage(id, Garbage(share_of(bytes, raw_bytes, raw_bytes_before)));
            self.save_volume(id);
        }
    }

    pub fn set_garbage(&mut self, id: VolumeId, garbage: Garbage) {
        let volume = &mut self.volumes[id];
        // The owner's figure may be from before extents were encoded or deleted. It only steers cleaning.
        let garbage = Garbage(garbage.0.min(volume.raw_bytes));
        let before = std::mem::replace(&mut volume.record.garbage, garbage);
        self.volumes.garbage_bytes = self.volumes.garbage_bytes - before.0 + garbage.0;
    }
}
