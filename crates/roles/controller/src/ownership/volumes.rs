//! The catalogue of volumes.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut};

use weir_core::{Policy, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::admin::{CreateVolumes, VolumeReport};
use weir_wire::control::{Garbage, Notification, PollId, VolumeInfo};
use weir_wire::tenants::Allocation;
use weir_wire::usage::{Caps, Usage};
use weir_wire::versions::Keeping;

use super::client_polls::ClientPoll;
use crate::extents::{ExtentTotals, WriteHistory, share_of};
use crate::records::{self, Key, VolumeRecord};
use crate::state::ControllerState;

pub struct Volume {
    /// Its garbage and next extent run ahead of the store, and are saved along with other changes.
    pub record: VolumeRecord,
    pub kept: ExtentTotals,
    /// The raw bytes of its sealed log extents, halved now and then by [`Volumes::age_write_histories`].
    pub recently_written_bytes: u64,
    /// Since its last checkpoint, an owner or a node has failed its log, whose tail may have to be written again.
    pub is_recovering_log: bool,
    /// The writer that is waiting for a hand-over, and until when it is believed to be.
    pub(super) wanted: Option<(SessionId, Instant)>,
    pub(super) ask_again: Instant,
    pub(super) is_on_offer: bool,
    pub(super) last_offered: Option<Instant>,
    /// The session that was last asked to adopt it.
    pub(super) adopter: Option<SessionId>,
    /// What its owner last reported, and when.
    pub(super) usage: Option<(Instant, Usage)>,
}

impl Volume {
    /// An estimate. The owner reports its garbage late, so that may still count extents that have shrunk or gone.
    pub fn live_raw_bytes(&self) -> u64 {
        self.kept.raw_bytes.saturating_sub(self.record.garbage.0)
    }

    pub fn check_is_staying(&self) -> Result<(), String> {
        match self.record.is_marked_for_deletion {
            true => Err(format!("volume '{}' is being deleted", self.record.info.name)),
            false => Ok(()),
        }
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
    /// Snapshots too, whether or not they are listed.
    pub all: BTreeMap<VolumeId, Volume>,
    by_name: BTreeMap<String, VolumeId>,
    snapshots_by_name: BTreeMap<String, VolumeId>,
    /// How many volumes have each policy.
    policies: BTreeMap<Policy, usize>,
    /// The sum over all volumes.
    pub garbage_bytes: u64,
    /// Given out in this term.
    pub(super) fencing_tokens: u64,
    /// When to look next at each volume that may have no owner.
    pub(super) offers: BTreeSet<(Instant, VolumeId)>,
    pub(super) next_reminder: Instant,
    /// The volumes whose owner may still have to be told that an attachment has ended.
    pub(super) fencing: BTreeSet<VolumeId>,
    pub(super) client_polls: BTreeMap<PollId, ClientPoll>,
}

impl Volumes {
    /// Returns the volume or the snapshot.
    pub fn named(&self, name: &str) -> Option<&Volume> {
        self.by_name.get(name).or_else(|| self.snapshots_by_name.get(name)).map(|&id| &self[id])
    }

    pub fn find(&self, name: &str) -> Result<VolumeId, String> {
        self.by_name.get(name).copied().ok_or_else(|| format!("there is no volume '{name}'"))
    }

    pub fn find_snapshot(&self, name: &str) -> Result<VolumeId, String> {
        self.snapshots_by_name.get(name).copied().ok_or_else(|| format!("there is no snapshot '{name}'"))
    }

    pub fn listed_snapshot(&self, id: VolumeId) -> Option<&Volume> {
        self.all.get(&id).filter(|volume| volume.record.info.is_snapshot && volume.record.is_listed)
    }

    /// Returns those of the volumes that exist.
    pub fn existing(&self, names: &[String]) -> Vec<VolumeId> {
        names.iter().filter_map(|name| self.by_name.get(name)).copied().collect()
    }

    /// Returns the snapshots that are listed under a volume's name.
    pub fn snapshots_of(&self, volume: &str) -> impl Iterator<Item = VolumeId> + use<'_> {
        let prefix = format!("{volume}@");
        let from_prefix = self.snapshots_by_name.range(prefix.clone()..);
        from_prefix.take_while(move |(name, _)| name.starts_with(&prefix)).map(|(_, &id)| id)
    }

    /// Whether a call that creates these names has been carried out already. It is refused if one is another call's.
    pub fn were_made_by(&self, request: u64, names: &[String]) -> Result<bool, String> {
        match names.iter().find_map(|name| self.named(name)).map(|taken| &taken.record) {
            Some(taken) if taken.request != request => Err(format!("{} exists", taken.info.title())),
            taken => Ok(taken.is_some()),
        }
    }

    /// Gives a version its name, or takes it away. The caller saves the record.
    pub fn set_listed(&mut self, id: VolumeId, is_listed: bool) {
        let record = &mut self.all.get_mut(&id).expect("the volume exists").record;
        record.is_listed = is_listed;
        let names = if record.info.is_snapshot { &mut self.snapshots_by_name } else { &mut self.by_name };
        if is_listed {
            names.insert(record.info.name.clone(), id);
        } else if names.get(&record.info.name) == Some(&id) {
            names.remove(&record.info.name);
        }
    }

    /// Returns the number of volumes that can be written.
    pub fn heads(&self) -> usize {
        self.by_name.len()
    }

    /// Returns the volumes that can be written, in no order of their names.
    pub fn listed_heads(&self) -> impl Iterator<Item = &Volume> {
        self.all.values().filter(|volume| volume.record.is_listed && !volume.record.info.is_snapshot)
    }

    /// Returns the sum of what each volume shares with snapshots.
    pub fn inherited_bytes(&self) -> u64 {
        self.listed_heads().map(|volume| volume.record.holding.inherited_bytes).fold(0, u64::saturating_add)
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

    /// The caller saves the record.
    pub fn set_policy(&mut self, id: VolumeId, policy: Policy) {
        let record = &mut self[id].record;
        record.info.revision += 1;
        record.has_new_policy = true;
        let old = std::mem::replace(&mut record.info.policy, policy);
        *self.policies.entry(policy).or_default() += 1;
        self.uncount_policy(old);
    }

    fn uncount_policy(&mut self, policy: Policy) {
        self.policies.entry(policy).and_modify(|count| *count -= 1);
        self.policies.retain(|_, count| *count > 0);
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

impl ControllerState {
    pub fn create_volumes(&mut self, call: CreateVolumes) -> Result<(), String> {
        call.check()?;
        let CreateVolumes { request, names, size_bytes, policy, shared, tenant, cell } = call;
        if let Some(other) = cell.filter(|&cell| cell != self.record.id) {
            return Err(format!("there is no cell {other}: this cluster is only cell {}", self.record.id));
        }
        if self.volumes.were_made_by(request, &names)? {
            return Ok(());
        }
        if let Some(why) = self.stale_store() {
            return Err(why);
        }
        self.check_has_domains_for(policy)?;
        self.check_quota(tenant.as_deref(), Allocation::of(names.len(), size_bytes))?;
        for (id, name) in self.take_volume_ids(names.len())?.zip(names) {
            let info = VolumeInfo {
                id,
                name,
                size_bytes,
                policy,
                shared,
                caps: Caps::default(),
                revision: 0,
                tenant: tenant.clone(),
                is_snapshot: false,
                keeping: Keeping::default(),
                is_flattening: false,
                is_deleted: false,
            };
            self.add_empty_volume(VolumeRecord::new(info, request));
        }
        self.measure_members();
        self.dispatch();
        Ok(())
    }

    pub fn check_has_domains_for(&self, policy: Policy) -> Result<(), String> {
        let (copies, domains) = (policy.copies(), self.room.domains);
        if domains <= copies.into() {
            return Err(format!(
                "{copies} copies need {} failure domains, one of them to rebuild on, and there are {domains}",
                copies + 1
            ));
        }
        Ok(())
    }

    pub fn take_volume_ids(
        &mut self,
        count: usize,
    ) -> Result<impl Iterator<Item = VolumeId> + use<>, String> {
        let (cell, first) = (self.record.id, self.record.next_volume);
        let end = u32::try_from(count).ok().and_then(|count| first.checked_add(count));
        self.record.next_volume = end.ok_or("the cell has run out of volume numbers")?;
        self.save_cell();
        Ok((first..self.record.next_volume).map(move |serial| VolumeId { cell, serial }))
    }

    pub fn find_volumes(&self, names: &[String]) -> Result<Vec<VolumeId>, String> {
        names.iter().map(|name| self.volumes.find(name)).collect()
    }

    pub fn delete_volumes(&mut self, names: &[String]) -> Result<(), String> {
        self.delete_remaining(&self.find_volumes(names)?)
    }

    /// Tells the owner that the volume has been deleted, which ends its clients' connections.
    pub fn take_from_owner(&mut self, id: VolumeId) {
        if let Some(owner) = self.owner_of(id) {
            self.sessions.entry(owner).and_modify(|session| _ = session.volumes.remove(&id));
            self.tell(owner, Notification::Deleted(id));
        }
        self.volumes[id].record.owner = None;
    }

    /// The volume must not be listed, and must keep nothing.
    pub fn remove_volume(&mut self, id: VolumeId) {
        self.set_garbage(id, Garbage(0));
        self.take_from_owner(id);
        let Volume { record, kept, .. } = self.volumes.all.remove(&id).expect("the volume exists");
        assert!(
            !record.is_listed && kept == ExtentTotals::default(),
            "volume {id} is removed while it is needed"
        );
        self.volumes.uncount_policy(record.info.policy);
        self.changes.push(records::delete(Key::Volume(id)));
    }

    pub fn list_volumes(&self) -> Vec<VolumeReport> {
        self.volumes.by_name.values().map(|&id| self.report_on(id)).collect()
    }

    pub fn describe_volume(&self, name: &str) -> Option<VolumeReport> {
        self.volumes.by_name.get(name).map(|&id| self.report_on(id))
    }

    fn report_on(&self, id: VolumeId) -> VolumeReport {
        let volume = &self.volumes[id];
        let snapshots = || self.volumes.snapshots_of(&volume.record.info.name);
        VolumeReport {
            info: volume.record.info.clone(),
            owner: self.owner_of(id).map(|owner| self.sessions[&owner].record.name.clone()),
            attachments: volume.record.writers.attachments.clone(),
            stored_bytes: volume.record.stored_bytes,
            raw_bytes: volume.kept.raw_bytes,
            garbage_bytes: volume.record.garbage.0,
            extents: volume.kept.extents,
            striped_extents: volume.kept.striped_extents,
            inherited_bytes: volume.record.holding.inherited_bytes,
            origin: self.versions.tree()[id].parent().and(volume.record.origin.clone()),
            snapshots: snapshots().count() as u64,
            snapshot_raw_bytes: snapshots().map(|id| self.volumes[id].kept.raw_bytes).sum(),
            converting_bytes: self.conversions.data_bytes_in(self.versions.tree()[id].lineage()),
            usage: self.usage_of(id),
        }
    }

    pub fn add_volume(&mut self, record: VolumeRecord) {
        let (id, owner, is_listed) = (record.info.id, record.owner, record.is_listed);
        let volumes = &mut self.volumes;
        *volumes.policies.entry(record.info.policy).or_default() += 1;
        volumes.garbage_bytes += record.garbage.0;
        volumes.fencing.extend(record.must_release.map(|_| id));
        let volume = Volume {
            // If it has had an owner, that was under an earlier controller.
            is_recovering_log: owner.is_some(),
            record,
            kept: ExtentTotals::default(),
            recently_written_bytes: 0,
            wanted: None,
            ask_again: self.now,
            is_on_offer: false,
            last_offered: None,
            adopter: None,
            usage: None,
        };
        volumes.all.insert(id, volume);
        volumes.set_listed(id, is_listed);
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
        let (Garbage(bytes), raw_bytes) = (self.volumes[id].record.garbage, self.volumes[id].kept.raw_bytes);
        if bytes > 0 && raw_bytes < raw_bytes_before && self.live_owner_of(id).is_none() {
            self.set_garbage(id, Garbage(share_of(bytes, raw_bytes, raw_bytes_before)));
            self.save_volume(id);
        }
    }

    pub fn set_garbage(&mut self, id: VolumeId, garbage: Garbage) {
        let volume = &mut self.volumes[id];
        // The owner's figure may be from before extents were encoded or deleted. It only steers cleaning.
        let garbage = Garbage(garbage.0.min(volume.kept.raw_bytes));
        let before = std::mem::replace(&mut volume.record.garbage, garbage);
        self.volumes.garbage_bytes = self.volumes.garbage_bytes - before.0 + garbage.0;
    }
}
