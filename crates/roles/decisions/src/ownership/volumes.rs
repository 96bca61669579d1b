//! The table of volumes and snapshots.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::{Bound, Index, RangeBounds};

use weir_commands::pages::Window;
use weir_commands::seen::{Bearer, Seen, check_seen};
use weir_commands::snapshots::{RollbackTarget, volume_name_of};
use weir_commands::spent::SpentRequests;
use weir_core::compat::{Added, ClusterVersion, Gate};
use weir_core::{ExtentNumber, Policy, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Garbage, Notification};
use weir_wire::types::uses::HeldNames;
use weir_wire::{AdminError, refusal};

use super::begun_deletions::BegunDeletions;
use super::canvass::Canvass;
use super::client_polls::ClientPolls;
use super::evictions::Eviction;
use super::fences::FencedCopies;
use super::listing::NameChanges;
use super::vacating::Vacating;
use super::{Action, Sessions, Volume};
use crate::context::Context;
use crate::extents::{ExtentTotals, share_of};
use crate::records::{Key, ScheduleId, Schedules, VolumeRecord};

/// Volumes and snapshots. Others can read a [`Volume`], but only these methods change one, so the indexes and the sums
/// stay in step with the records.
#[derive(Default)]
pub struct Volumes {
    pub spent: SpentRequests,
    /// This has snapshots too, whether or not they are listed.
    pub(super) all: BTreeMap<VolumeId, Volume>,
    changed: BTreeSet<VolumeId>,
    /// Those that were [unusual](Volume::is_unusual) when the changes were last forgotten.
    unusual: BTreeSet<VolumeId>,
    by_name: BTreeMap<String, VolumeId>,
    snapshots_by_name: BTreeMap<String, VolumeId>,
    /// The listed volumes that have been rolled back.
    by_first_id: BTreeMap<VolumeId, VolumeId>,
    /// The names of the volumes whose largest snapshot may have changed.
    with_unmeasured_snapshots: BTreeSet<String>,
    /// The volumes that have schedules, deleted ones too.
    scheduled: BTreeSet<VolumeId>,
    /// How many volumes have each policy.
    policies: BTreeMap<Policy, usize>,
    /// The sum of all volumes' garbage.
    pub(super) garbage_bytes: u64,
    /// The part of it that snapshots keep, or are about to.
    frozen_garbage_bytes: u64,
    /// There may be so much more garbage than is certain.
    doubtful_garbage_bytes: u64,
    /// The volumes of which snapshots have been ordered.
    being_cut: BTreeSet<VolumeId>,
    /// How many fencing tokens have been given out in this term.
    pub(super) fencing_tokens: u64,
    /// When to look next at each volume that may have no owner.
    pub(super) offers: BTreeSet<(Instant, VolumeId)>,
    pub(super) next_reminder: Instant,
    /// The volumes whose [fence](super::fences) may not be complete.
    pub(super) fencing: BTreeSet<VolumeId>,
    pub(super) fenced_copies: FencedCopies,
    /// The volumes whose summary may have come to need a refit since it was last looked at.
    pub with_unexamined_summary: BTreeSet<VolumeId>,
    pub(super) client_polls: ClientPolls,
    pub(super) held_names: HeldNames,
    pub(super) evictions: BTreeMap<VolumeId, Eviction>,
    pub(super) former_hosts: BTreeMap<VolumeId, Canvass>,
    pub(super) vacatings: Vec<Vacating>,
    pub(super) begun_deletions: BegunDeletions,
    pub(super) name_changes: NameChanges,
    /// The latest reports of requests that are no mover's, oldest first.
    pub(super) guests_seen: VecDeque<(Instant, VolumeId)>,
}

impl Volumes {
    /// Returns the volume or the snapshot.
    pub fn named(&self, name: &str) -> Option<&Volume> {
        self.by_name.get(name).or_else(|| self.snapshots_by_name.get(name)).map(|&id| &self[id])
    }

    pub fn find(&self, name: &str) -> Result<VolumeId, AdminError> {
        self.by_name
            .get(name)
            .copied()
            .ok_or_else(|| refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name))
    }

    /// Fails if one of the names of volumes or snapshots has passed to another since the caller saw it.
    pub fn check_seen<'a>(
        &self,
        seen: &Seen,
        names: impl IntoIterator<Item = &'a str, IntoIter: ExactSizeIterator>,
    ) -> Result<(), AdminError> {
        check_seen(seen, names.into_iter(), |name| Some(Bearer::Volume(self.named(name)?.record.info.id)))
    }

    /// Returns the listed volume or snapshot with that lasting identifier.
    pub fn lasting(&self, id: VolumeId) -> Option<&VolumeRecord> {
        Some(&self.get(*self.by_first_id.get(&id).unwrap_or(&id))?.record).filter(|it| it.is_listed)
    }

    pub fn name_of(&self, lasting_id: VolumeId) -> Option<String> {
        self.lasting(lasting_id).map(|it| it.info.name.clone())
    }

    pub fn find_snapshot(&self, name: &str) -> Result<VolumeId, AdminError> {
        self.snapshots_by_name
            .get(name)
            .copied()
            .ok_or_else(|| refusal!(NoSuchSnapshot, "there is no snapshot '{name}'").volume(name))
    }

    pub fn listed_snapshot(&self, id: VolumeId) -> Option<&Volume> {
        self.all.get(&id).filter(|volume| volume.record.info.is_snapshot && volume.record.is_listed)
    }

    /// Returns those of the volumes that exist.
    pub fn existing(&self, names: &[String]) -> Vec<VolumeId> {
        names.iter().filter_map(|name| self.by_name.get(name)).copied().collect()
    }

    /// Returns a page of the volumes.
    pub fn heads_in(&self, window: &Window) -> Vec<VolumeId> {
        self.page_of(&self.by_name, window, "")
    }

    /// Returns a page of the snapshots whose names begin with `prefix`.
    pub fn snapshots_in(&self, window: &Window, prefix: &str) -> Vec<VolumeId> {
        self.page_of(&self.snapshots_by_name, window, prefix)
    }

    fn page_of(&self, names: &BTreeMap<String, VolumeId>, window: &Window, prefix: &str) -> Vec<VolumeId> {
        let start = window.after.as_deref().filter(|&after| after >= prefix);
        let start = start.map_or(Bound::Included(prefix), Bound::Excluded);
        let listed = names.range::<str, _>((start, Bound::Unbounded));
        let ids = listed.take_while(|(name, _)| name.starts_with(prefix)).map(|(_, &id)| id);
        ids.filter(|&id| window.has_tenant(&self[id].record.info.tenant)).take(window.most()).collect()
    }

    /// Returns the snapshots that are listed under a volume's name.
    pub fn snapshots_of(&self, volume: &str) -> impl Iterator<Item = VolumeId> + use<'_> {
        let prefix = format!("{volume}@");
        let from_prefix = self.snapshots_by_name.range(prefix.clone()..);
        from_prefix.take_while(move |(name, _)| name.starts_with(&prefix)).map(|(_, &id)| id)
    }

    /// Whether a call that creates these names has been carried out already. It is refused if one is another call's, or is held.
    pub fn were_made_by(&self, request: u64, names: &[String]) -> Result<bool, AdminError> {
        self.were_given_by(request, names, None)
    }

    /// Does the same for a call that may give a `returning` volume the name that is held for it.
    pub fn were_given_by(
        &self,
        request: u64,
        names: &[String],
        returning: Option<VolumeId>,
    ) -> Result<bool, AdminError> {
        match names.iter().find_map(|name| self.named(name)).map(|taken| &taken.record) {
            Some(taken) if taken.request != request => {
                Err(refusal!(NameTaken, "{} exists", taken.info.title()).volume(&taken.info.name))
            }
            Some(_) => Ok(true),
            None => self.held_names.check_free(names, returning).map(|()| false),
        }
    }

    /// Call this before a volume loses its name. A directory keeps track by itself.
    pub fn spend_naming_request(&mut self, cx: &mut Context, version: ClusterVersion, id: VolumeId) {
        let Some(gate) = Gate::open(version).ok().filter(|_| !cx.config.has_directory) else { return };
        for (request, record) in self.spent.spend(gate, self[id].record.naming_request()) {
            match record {
                Some(record) => cx.put(Key::Spent(request), &record),
                None => cx.delete(Key::Spent(request)),
            }
        }
    }

    /// Gives a version its name, or takes it away. The caller saves the record.
    pub fn set_listed(&mut self, id: VolumeId, is_listed: bool) {
        self.changed.insert(id);
        let record = &mut self.all.get_mut(&id).expect("the volume exists").record;
        record.is_listed = is_listed;
        let names = if record.info.is_snapshot { &mut self.snapshots_by_name } else { &mut self.by_name };
        if is_listed {
            names.insert(record.info.name.clone(), id);
            self.by_first_id.extend(record.first_id.get().map(|&first| (first, id)));
        } else if names.get(&record.info.name) == Some(&id) {
            names.remove(&record.info.name);
            self.by_first_id.remove(&record.lasting_id());
        }
        self.with_unmeasured_snapshots.insert(volume_name_of(&record.info.name).into());
        self.note_change_of_name(id);
    }

    pub fn measure_snapshots(&mut self) {
        for name in std::mem::take(&mut self.with_unmeasured_snapshots) {
            let Some(&head) = self.by_name.get(&name) else { continue };
            let holdings = self.snapshots_of(&name).map(|id| self[id].record.holding);
            let largest = holdings.map(|it| it.inherited_bytes.saturating_add(it.kept_bytes)).max();
            self.volume_mut(head).largest_snapshot_bytes = largest.unwrap_or(0);
            let longest = self.snapshots_of(&name).map(|id| self[id].summary_slots()).max();
            self.volume_mut(head).longest_snapshot_summary_slots = longest.unwrap_or(0);
        }
    }

    /// Returns the volumes that may have changed, come or gone since [`Self::forget_changes`].
    pub fn changed(&self) -> &BTreeSet<VolumeId> {
        &self.changed
    }

    pub fn forget_changes(&mut self) {
        for id in std::mem::take(&mut self.changed) {
            match self.all.get(&id).is_some_and(Volume::is_unusual) {
                true => self.unusual.insert(id),
                false => self.unusual.remove(&id),
            };
        }
    }

    /// Returns the [unusual](Volume::is_unusual) volumes in order, without a look at the others.
    pub fn unusual(&self) -> impl Iterator<Item = (VolumeId, &Volume)> {
        let candidates = self.unusual.union(&self.changed).filter_map(|&id| Some((id, self.get(id)?)));
        candidates.filter(|(_, volume)| volume.is_unusual())
    }

    /// Counts volumes and snapshots, whether or not they are listed.
    pub fn count(&self) -> usize {
        self.all.len()
    }

    /// Returns the number of volumes that can be written.
    pub fn heads(&self) -> usize {
        self.by_name.len()
    }

    /// Returns the number of snapshots that are listed.
    pub fn snapshot_count(&self) -> usize {
        self.snapshots_by_name.len()
    }

    /// Returns the volumes that can be written, in no order of their names.
    pub fn listed_heads(&self) -> impl Iterator<Item = &Volume> {
        self.all.values().filter(|volume| volume.is_listed_head())
    }

    /// Returns those, and the deleted ones that can be brought back.
    pub fn listed_or_kept_heads(&self) -> impl Iterator<Item = &Volume> {
        self.all.values().filter(|volume| volume.is_listed_or_kept_head())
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

    /// Gives a volume another policy. The caller saves the record.
    pub fn set_policy(&mut self, id: VolumeId, policy: Policy) {
        let record = &mut self.volume_mut(id).record;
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

    pub fn garbage_bytes(&self) -> u64 {
        self.garbage_bytes
    }

    pub fn doubtful_garbage_bytes(&self) -> u64 {
        self.doubtful_garbage_bytes
    }

    pub fn frozen_garbage_bytes(&self) -> u64 {
        self.frozen_garbage_bytes
    }

    /// Returns the garbage that a volume's cleaner is sure to be able to free.
    pub fn sure_garbage_of(&self, id: VolumeId) -> u64 {
        if self.is_garbage_frozen(id) { 0 } else { self[id].record.garbage.0 }
    }

    fn is_garbage_frozen(&self, id: VolumeId) -> bool {
        self[id].record.info.is_snapshot || self.being_cut.contains(&id)
    }

    pub fn set_being_cut(&mut self, heads: BTreeSet<VolumeId>) {
        let garbage_of = |heads: &BTreeSet<VolumeId>| -> u64 {
            heads.iter().filter_map(|&id| self.get(id)).map(|volume| volume.record.garbage.0).sum()
        };
        self.frozen_garbage_bytes =
            self.frozen_garbage_bytes - garbage_of(&self.being_cut) + garbage_of(&heads);
        self.being_cut = heads;
    }

    pub fn get(&self, id: VolumeId) -> Option<&Volume> {
        self.all.get(&id)
    }

    /// Returns all volumes and snapshots, whether or not they are listed.
    pub fn iter(&self) -> impl Iterator<Item = (VolumeId, &Volume)> {
        self.all.iter().map(|(&id, volume)| (id, volume))
    }

    pub fn within(&self, ids: impl RangeBounds<VolumeId>) -> impl Iterator<Item = (VolumeId, &Volume)> {
        self.all.range(ids).map(|(&id, volume)| (id, volume))
    }

    pub fn records_after(&self, after: Option<VolumeId>) -> impl Iterator<Item = &VolumeRecord> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.all.range((start, Bound::Unbounded)).map(|(_, volume)| &volume.record)
    }

    pub(super) fn volume_mut(&mut self, id: VolumeId) -> &mut Volume {
        self.changed.insert(id);
        self.all.get_mut(&id).expect("the volume exists")
    }
    /// Returns the volumes that can be written, in the order of their names.
    pub fn heads_by_name(&self) -> impl Iterator<Item = VolumeId> {
        self.by_name.values().copied()
    }

    /// What a squeeze has freed must not count as garbage too, for the moment until the owner reports again.
    pub fn discount_squeezed_garbage(&mut self, keeper: VolumeId, raw_bytes_before: u64) {
        let volume = &self[keeper];
        let freed_bytes = raw_bytes_before - volume.kept.raw_bytes;
        // Some is left, so that the snapshot is adopted again if its owner dies before it has finished.
        let left_bytes = volume.record.garbage.0.saturating_sub(freed_bytes).max(1);
        self.set_garbage(keeper, Garbage(left_bytes.min(volume.record.garbage.0), volume.record.garbage.1));
    }

    pub fn find_volumes(&self, names: &[String]) -> Result<Vec<VolumeId>, AdminError> {
        names.iter().map(|name| self.find(name)).collect()
    }

    /// Tells the owner that the volume has been deleted, which ends its clients' connections.
    pub fn take_from_owner(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        // A renewal could revive a lease that has run out, and a failover could lose the notification before then.
        sessions.end_if_lapsed(cx, self, &BTreeSet::from_iter(self.owner_of(sessions, id)));
        if let Some(owner) = self.owner_of(sessions, id) {
            sessions.all.entry(owner).and_modify(|session| _ = session.volumes.remove(&id));
            sessions.tell(cx, owner, Notification::Deleted(id));
        }
        self.volume_mut(id).record.owner = None;
    }

    /// Keeps a snapshot that has been deleted, and that clones still need, from being served to a client that has it open.
    pub fn bar_clients(&mut self, cx: &mut Context, id: VolumeId) {
        let info = &mut self.volume_mut(id).record.info;
        (info.is_deleted, info.revision) = (true, info.revision + 1);
        self.save_volume(cx, id);
    }

    /// The volume must not be listed, and must keep nothing.
    pub fn remove_volume(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        self.set_garbage(id, Garbage::exactly(0));
        self.take_from_owner(cx, sessions, id);
        self.forget_eviction(id);
        self.scheduled.remove(&id);
        sessions.end_sightings_of_volume(cx, id);
        sessions.take_uses(id);
        let Volume { record, kept, .. } = self.all.remove(&id).expect("the volume exists");
        assert!(
            !record.is_listed && kept == ExtentTotals::default(),
            "volume {id} is removed while it is needed"
        );
        self.uncount_policy(record.info.policy);
        cx.delete(Key::Volume(id));
    }

    pub fn add_volume(&mut self, now: Instant, sessions: &mut Sessions, record: VolumeRecord) {
        let (id, owner, is_listed) = (record.info.id, record.owner, record.is_listed);

        *self.policies.entry(record.info.policy).or_default() += 1;
        self.garbage_bytes += record.garbage.0;
        self.doubtful_garbage_bytes += record.garbage.doubtful_bytes();
        self.frozen_garbage_bytes += if record.info.is_snapshot { record.garbage.0 } else { 0 };
        self.with_unexamined_summary.insert(id);
        self.scheduled.extend(record.schedules.get().map(|_| id));
        self.fencing.extend(record.must_release.map(|_| id));
        let volume = Volume {
            // If it has had an owner, that was under an earlier controller.
            is_recovering_log: owner.is_some(),
            may_have_been_released: false,
            may_have_lost_epochs: false,
            record,
            kept: ExtentTotals::default(),
            recently_written_bytes: 0,
            least_output_serials: Default::default(),
            loss_reported_at: None,
            wanted: None,
            ask_again: now,
            is_on_offer: false,
            last_offered: None,
            adopter: None,
            usage: None,
            granted_at: None,
            looked_up_at: None,
            path_added_at: None,
            unused_since: None,
            target_refused_at: None,
            refused_host: None,
            inherited_below: ExtentNumber(0),
            largest_snapshot_bytes: 0,
            longest_snapshot_summary_slots: 0,
        };
        self.all.insert(id, volume);
        self.set_listed(id, is_listed);
        match owner.and_then(|owner| sessions.all.get_mut(&owner)) {
            Some(session) => _ = session.volumes.insert(id),
            None => self.put_up_for_adoption(id, now),
        }
    }

    pub fn save_volume(&self, cx: &mut Context, id: VolumeId) {
        cx.put(Key::Volume(id), &self[id].record);
    }

    /// Encoding shrinks dead slots like live ones. Without an owner to say by how much, it is taken to be evenly.
    pub fn shrink_unreported_garbage(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        id: VolumeId,
        raw_bytes_before: u64,
    ) {
        let (Garbage(bytes, compressed), raw_bytes) = (self[id].record.garbage, self[id].kept.raw_bytes);
        if bytes > 0 && raw_bytes < raw_bytes_before && self.live_owner_of(cx.now, sessions, id).is_none() {
            self.set_garbage(id, Garbage(share_of(bytes, raw_bytes, raw_bytes_before), compressed));
            self.save_volume(cx, id);
        }
    }

    pub fn set_garbage(&mut self, id: VolumeId, garbage: Garbage) {
        let volume = self.volume_mut(id);
        // The owner's figure may be from before extents were encoded or deleted.
        let garbage = garbage.within(volume.kept.raw_bytes);
        let before = std::mem::replace(&mut volume.record.garbage, garbage);
        // Garbage comes to a snapshot when its parent goes, and costs as much to free as if it had been written over.
        if volume.record.info.is_snapshot {
            volume.recently_written_bytes += garbage.0.saturating_sub(before.0);
        }
        self.garbage_bytes = self.garbage_bytes - before.0 + garbage.0;
        self.doubtful_garbage_bytes =
            self.doubtful_garbage_bytes - before.doubtful_bytes() + garbage.doubtful_bytes();
        if self.is_garbage_frozen(id) {
            self.frozen_garbage_bytes = self.frozen_garbage_bytes - before.0 + garbage.0;
        }
    }

    pub fn snapshot_names_of(&self, volume: &str) -> Vec<String> {
        self.snapshots_by_age(volume).into_iter().map(|id| self[id].record.info.name.clone()).collect()
    }

    pub fn snapshots_by_age(&self, volume: &str) -> Vec<VolumeId> {
        let mut snapshots: Vec<VolumeId> = self.snapshots_of(volume).collect();
        snapshots.sort_unstable();
        snapshots
    }

    pub fn check_have_no_snapshots(&self, ids: &[VolumeId]) -> Result<(), AdminError> {
        let mut names = ids
            .iter()
            .filter_map(|id| self.all.get(id))
            .filter(|volume| volume.record.is_listed)
            .map(|volume| &volume.record.info.name);
        names.try_for_each(|name| match self.snapshots_of(name).count() {
            0 => Ok(()),
            1 => Err(refusal!(VolumeHasSnapshots, "volume '{name}' has a snapshot: delete that first")
                .volume(name)),
            count => {
                Err(refusal!(VolumeHasSnapshots, "volume '{name}' has {count} snapshots: delete those first")
                    .volume(name))
            }
        })
    }

    /// Checks the targets of a rollback, and returns whether it has been carried out already.
    pub fn is_repeated_rollback(&self, request: u64, targets: &[RollbackTarget]) -> Result<bool, AdminError> {
        let mut seen = BTreeSet::new();
        for &RollbackTarget { volume, snapshot } in targets {
            let snapshot = self
                .listed_snapshot(snapshot)
                .ok_or(refusal!(VolumeChanged, "a snapshot has just been deleted"))?;
            let name = volume_name_of(&snapshot.record.info.name);
            let head = &self[self.find(name)?];
            if head.record.info.id != volume {
                let is_repeat = head.record.request == request;
                return is_repeat.then_some(true).ok_or_else(|| {
                    refusal!(VolumeChanged, "volume '{name}' has just been rolled back by somebody else")
                        .volume(name)
                });
            }
            self.check_allows(volume, Action::RollBack)?;
            if !seen.insert(volume) {
                return Err(refusal!(
                    InvalidRequest,
                    "volume '{name}' can be rolled back to only one snapshot"
                )
                .volume(name));
            }
        }
        Ok(false)
    }

    pub fn scheduled_from(&self, first: VolumeId) -> impl Iterator<Item = VolumeId> {
        self.scheduled.range(first..).copied()
    }

    pub fn set_schedules(&mut self, cx: &mut Context, gate: Gate<11>, id: VolumeId, schedules: Schedules) {
        self.volume_mut(id).record.schedules = if schedules.is_empty() {
            self.scheduled.remove(&id);
            Added::default()
        } else {
            self.scheduled.insert(id);
            Added::new(gate, schedules)
        };
        self.save_volume(cx, id);
    }

    pub fn mark_scheduled(&mut self, cx: &mut Context, gate: Gate<11>, snapshot: VolumeId, by: ScheduleId) {
        self.volume_mut(snapshot).record.scheduled_by = Added::new(gate, by);
        self.save_volume(cx, snapshot);
    }

    pub fn set_marked(&mut self, cx: &mut Context, id: VolumeId, is_marked: bool) {
        self.volume_mut(id).record.is_marked_for_deletion = is_marked;
        self.save_volume(cx, id);
    }
}

impl Index<VolumeId> for Volumes {
    type Output = Volume;

    fn index(&self, id: VolumeId) -> &Volume {
        &self.all[&id]
    }
}
