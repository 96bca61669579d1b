//! The cell that a volume leaves. The volume is closed from the first step on, so nothing of it changes any more.

use weir_commands::holds::HoldOwner;
use weir_commands::moves::{Attempt, CancelMove, MoveId, Stage, StartMove, suffix_of_old_copy};
use weir_commands::snapshots::{is_passing, volume_name_of};
use weir_commands::volumes::ClosedFor;
use weir_core::VolumeId;
use weir_core::compat::{self, Added};
use weir_wire::{AdminError, refusal};

use super::{ControllerState, ENDS_REMEMBERED, MAX_MOVES};
use crate::ownership::Action;
use crate::records::{Carried, Cut, DepartureRecord, Key, Manifest, MoveRecord, VolumeRecord};

/// They are all in one record.
const MAX_SNAPSHOTS: usize = 1000;
const MAX_ANCESTORS: usize = 16;
/// A volume's record has an identifier for each of its moves.
const MAX_FORMER_IDS: usize = 4096;
/// This much of a name leaves room for a suffix.
const MAX_STEM_CHARS: usize = 100;

/// Several moves may hold one template. No command takes this as a hold's name.
pub(super) fn hold_of(id: MoveId) -> String {
    format!("(move {:016x})", id.0)
}

fn last_name_of(id: MoveId) -> String {
    format!("moving-{:016x}", id.0)
}

impl ControllerState {
    fn move_of(&self, volume: VolumeId) -> Option<(MoveId, &MoveRecord)> {
        let mut all = self.shipping.moves.records.iter().filter(|(_, it)| it.stage.is_leaving());
        all.find(|(_, it)| it.volume == volume).map(|(&id, it)| (id, it))
    }

    /// Returns the volume and its snapshots, unless it is leaving already and has a mover as their client.
    pub fn to_be_vacated_for(&self, call: &StartMove) -> Vec<VolumeId> {
        let head = self.present_head(call.volume).ok().filter(|_| self.move_of(call.volume).is_none());
        head.map(|it| self.renamed_with(it)).unwrap_or_default()
    }

    pub fn check_has_no_client_to_move(&self, ids: &[VolumeId]) -> Result<(), AdminError> {
        self.check_unused(ids, ", since only a volume without clients is moved")
    }

    /// A client of such a volume or of its snapshots waits, since the other cell may be showing it as its own already.
    pub(in crate::state) fn has_departed(&self, name: &str) -> bool {
        let head = self.volumes.named(name).filter(|it| it.record.is_closed_for(ClosedFor::Leaving));
        head.and_then(|it| self.move_of(it.record.lasting_id()))
            .is_some_and(|(_, it)| matches!(it.stage, Stage::Departed(_)))
    }

    pub(in crate::state) fn belongs_to_departed(&self, id: VolumeId) -> bool {
        self.volumes.get(id).is_some_and(|it| self.has_departed(volume_name_of(&it.record.info.name)))
    }

    pub fn start_move(
        &mut self,
        StartMove { id, volume, to, is_for_drain, .. }: StartMove,
    ) -> Result<MoveId, AdminError> {
        let gate = self.gate_of_moves()?;
        if let Some((begun, _)) = self.move_of(volume).filter(|(_, it)| it.other_cell == to) {
            return Ok(begun);
        }
        if self.shipping.moves.ended.iter().any(|it| it.0 == id) {
            return Ok(id);
        }
        if to == self.cell.id()
            || self.shipping.moves.records.contains_key(&id)
            || is_for_drain && !self.cell.is_draining()
        {
            return Err(refusal!(InvalidRequest, "that move is not wanted here"));
        }
        let head = self.present_head(volume)?;
        self.check_can_leave(head)?;
        self.check_has_mover_with_gateway()?;
        self.check_is_settled()?;
        if self.shipping.moves.count(true) >= MAX_MOVES {
            return Err(refusal!(Busy, "{MAX_MOVES} volumes are leaving the cell already"));
        }
        self.cell.outdate_volume_list(&mut self.cx)?;
        tracing::info!(volume = self.volumes[head].record.info.name, %to, "a volume begins to move");
        self.close_volume(gate, head, ClosedFor::Leaving);
        let (manifest, made, shipment, failure) = Default::default();
        let volume = self.volumes[head].record.lasting_id();
        self.put_move(
            id,
            MoveRecord {
                gate,
                stage: Stage::Closing,
                other_cell: to,
                volume,
                manifest,
                made,
                shipment,
                failure,
            },
        );
        Ok(id)
    }

    pub(super) fn check_can_leave(&self, head: VolumeId) -> Result<(), AdminError> {
        let record @ VolumeRecord { info, .. } = &self.volumes[head].record;
        let (name, all) = (&info.name, self.renamed_with(head));
        all.iter().try_for_each(|&it| self.check_allows(it, Action::Move))?;
        self.check_has_no_client_to_move(&all)?;
        self.check_is_backed_up_alone(record.lasting_id())?;
        let mut holds =
            all.iter().filter_map(|&it| self.volumes[it].record.holds.get()).flat_map(|it| it.0.values());
        let why = if holds.any(|it| matches!(it, HoldOwner::Shipment(_))) {
            refusal!(Busy, "a backup or a clone's move needs a snapshot of volume '{name}' just now")
        } else if all.len() > MAX_SNAPSHOTS {
            refusal!(
                LimitReached,
                "a volume that moves has fewer than {MAX_SNAPSHOTS} snapshots, and '{name}' has more"
            )
        } else if record.former_ids.get().is_some_and(|all| all.len() >= MAX_FORMER_IDS) {
            refusal!(LimitReached, "volume '{name}' has moved {MAX_FORMER_IDS} times: move a clone of it")
        } else {
            return Ok(());
        };
        Err(why.volume(name))
    }

    pub fn cancel_move(&mut self, CancelMove { volume, .. }: CancelMove) -> Result<(), AdminError> {
        self.gate_of_moves()?;
        match self.move_of(volume).map(|(id, it)| (id, it.stage, it.other_cell)) {
            None => Ok(()),
            Some((id, Stage::Closing | Stage::Offered, _)) => {
                self.reopen(id, refusal!(Failed, "it has been called off"));
                Ok(())
            }
            Some((.., to)) => {
                Err(refusal!(VolumeClosed, "it is too late, since cell {to} may have the volume already"))
            }
        }
    }

    /// The directory has recorded the rename, and nothing could refuse it any more.
    pub(in crate::state) fn make_way_for_rename(&mut self, name: &str) {
        let found = self.volumes.named(name).and_then(|it| self.move_of(it.record.lasting_id()));
        if let Some((id, _)) = found.filter(|(_, it)| matches!(it.stage, Stage::Closing | Stage::Offered)) {
            self.reopen(id, refusal!(VolumeChanged, "the volume has been renamed"));
        }
    }

    pub(super) fn follow_closing(&mut self, id: MoveId) {
        if let Err(why) = self.try_to_offer(id) {
            self.shipping.moves.cuts.remove(&id);
            self.reopen(id, why);
        }
    }

    fn try_to_offer(&mut self, id: MoveId) -> Result<(), AdminError> {
        let MoveRecord { gate, volume, .. } = self.shipping.moves.records[&id];
        let head = self.present_head(volume)?;
        if !self.is_fenced(head) {
            return Ok(());
        }
        let call = self.shipping.moves.cuts.remove(&id);
        let call =
            call.unwrap_or_else(|| self.call_to_cut(&[head], &last_name_of(id), self.shipping.unix_seconds));
        let Some(last) = self.go_on_cutting(&call)? else {
            self.shipping.moves.cuts.insert(id, call);
            return Ok(());
        };
        let _unless_it_is_copied_whole = self.lend_deleted_template(gate, head);
        let manifest = self.manifest_of(head, last[0])?;
        for snapshot in held_for(&manifest) {
            self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, &hold_of(id), true);
        }
        self.change_move(id, |it| (it.stage, it.manifest) = (Stage::Offered, Some(manifest)));
        Ok(())
    }

    fn manifest_of(&self, head: VolumeId, last: VolumeId) -> Result<Manifest, AdminError> {
        let record = &self.volumes[head].record;
        // The base of a backup would never be deleted over there, where no record of that backup is.
        let bases = self.shipping.records.values().filter_map(|it| it.backup_job()?.cut.as_ref());
        let bases = Vec::from_iter(bases.map(|&Cut { snapshot, .. }| snapshot));
        let holds_of = |id: VolumeId| self.volumes[id].record.holds.get().cloned().unwrap_or_default();
        let all = self.volumes.snapshots_by_age(&record.info.name);
        let is_carried = |&&id: &&VolumeId| {
            id != last
                && !is_passing(&self.volumes[id].record.info.name)
                && !(bases.contains(&id) && holds_of(id).0.is_empty())
        };
        let carried = Vec::from_iter(all.iter().filter(is_carried).copied().chain([last]));
        let ancestry = |id| std::iter::successors(Some(id), |&it| self.versions.tree()[it].parent());
        let carry = |(nth, &id): (usize, &VolumeId)| {
            let parent =
                ancestry(id).find_map(|it| carried[..nth].iter().rposition(|&earlier| earlier == it));
            let parent = parent.filter(|it| it + 1 < nth).map(|it| it as u32);
            let (record, mut holds) = (&self.volumes[id].record, holds_of(id));
            holds.0.retain(|_, owner| !matches!(owner, HoldOwner::Shipment(_)));
            let own_name = record.info.name.split_once('@')?.1.into();
            Some(Carried {
                original: self.original(id)?,
                own_name,
                holds,
                scheduled_by: record.scheduled_by.get().copied(),
                parent: parent
                    .map(|it| Added::if_switched_on(self.cell.cluster_version(), it))
                    .unwrap_or_default(),
            })
        };
        let unready = || refusal!(Busy, "the volume's older snapshots have yet to get their identities");
        let inherited_bytes = self.volumes[all[0]].record.holding.inherited_bytes;
        let ancestors = ancestry(carried[0]).filter(|it| !all.contains(it)).filter_map(|it| {
            let is_lent = self.check_allows(it, Action::Lend).is_ok() && !self.belongs_to_departed(it);
            let original = self.original(it).filter(|_| is_lent && !self.is_a_burden(it, inherited_bytes));
            Some((*self.volumes[it].record.identity.get()?, original))
        });
        let template_bytes = ancestry(carried[0])
            .filter(|&it| !self.is_a_burden(it, inherited_bytes))
            .find_map(|it| self.bytes_of_deleted_template(it));
        let former_ids =
            [record.lasting_id()].into_iter().chain(record.former_ids.get().into_iter().flatten().copied());
        Ok(Manifest {
            info: record.info.clone(),
            named_by: record.naming_request(),
            origin: record.origin.clone(),
            cloned_from: record.cloned_from,
            former_ids: former_ids.collect(),
            schedules: record.schedules.get().cloned().unwrap_or_default(),
            backup_schedules: self.backup_schedules_of(record.lasting_id()).cloned().collect(),
            ancestors: ancestors.take(MAX_ANCESTORS).collect(),
            snapshots: carried.iter().enumerate().map(carry).collect::<Option<_>>().ok_or_else(unready)?,
            own_bytes: all.iter().map(|&it| self.volumes[it].record.holding.kept_bytes).sum(),
            inherited_bytes: template_bytes.unwrap_or(0).max(inherited_bytes),
        })
    }

    /// Returns the manifest of a volume that is on offer, and the [handover](super::handover) of one that has departed.
    pub fn manifest_for_directory(&self, id: MoveId) -> Result<Vec<u8>, AdminError> {
        match self.shipping.moves.records.get(&id).map(|it| (it.stage, it)) {
            Some((Stage::Offered, record)) => record.manifest().map(compat::encode),
            Some((Stage::Departed(_), record)) => Ok(compat::encode(&self.handover_of(record.volume)?)),
            _ => Err(refusal!(Busy, "the move is not on offer")),
        }
    }

    /// It waits while a snapshot has a reader, or another move needs one. They are all deleted after this.
    pub(super) fn depart(&mut self, id: MoveId, attempt: Attempt) {
        let head = match self.present_head(self.shipping.moves.records[&id].volume) {
            Ok(head) => head,
            Err(why) => return self.reopen(id, why),
        };
        let all = self.renamed_with(head);
        let mut holds = all.iter().filter_map(|&it| self.volumes[it].record.holds.get()).flat_map(|it| &it.0);
        let is_needed =
            holds.any(|(name, owner)| matches!(owner, HoldOwner::Shipment(_)) && *name != hold_of(id));
        let needed = is_needed.then(|| refusal!(Busy, "a clone's move needs one of its snapshots"));
        let obstacle = self.check_unused(&all, "").err().or(needed);
        let stage = if obstacle.is_none() { Stage::Departed(attempt) } else { Stage::Offered };
        self.change_move(id, |it| (it.stage, it.failure) = (stage, obstacle));
    }

    pub(super) fn reopen(&mut self, id: MoveId, why: AdminError) {
        let record = &self.shipping.moves.records[&id];
        let (volume, head) = (record.volume, self.head_of_move(record));
        self.end_move(id, Err(why.clone()));
        let Some(head) = head else { return };
        let name = self.volumes[head].record.info.name.clone();
        tracing::info!(volume = name, %why, "a volume stays in its cell");
        self.shipping.moves.failures.insert(volume, (self.cx.now, why.message));
        self.versions.cancel_snapshots_of(&mut self.cx, head);
        self.open_volume(head);
        if let Ok(last) = self.volumes.find_snapshot(&format!("{name}@{}", last_name_of(id))) {
            self.drop_last_snapshot(last);
        }
    }

    /// Opens a volume whose move has ended while it was deleted. One without a snapshot has not been offered to another cell.
    pub(in crate::state) fn open_if_left_behind(&mut self, head: VolumeId) {
        let record = &self.volumes[head].record;
        if record.is_closed_for(ClosedFor::Leaving)
            && self.move_of(record.lasting_id()).is_none()
            && self.volumes.snapshots_of(&record.info.name).next().is_none()
        {
            tracing::info!(volume = record.info.name, "a volume is opened, since its move has ended");
            self.open_volume(head);
        }
    }

    /// Call this at the start of a term, since release 0.4.0 has brought such volumes back closed.
    pub(in crate::state) fn open_all_left_behind(&mut self) {
        let closed = self.volumes.listed_heads().filter(|it| it.record.is_closed_for(ClosedFor::Leaving));
        for head in Vec::from_iter(closed.map(|it| it.record.info.id)) {
            self.open_if_left_behind(head);
        }
    }

    /// The volume itself is kept for as long as any deleted one. It gets another name, or whoever undeleted the moved one might get it.
    pub(super) fn delete_departed(&mut self, id: MoveId) -> Result<(), AdminError> {
        let MoveRecord { gate, volume, .. } = self.shipping.moves.records[&id];
        if let Some(head) = self.head_of_move(&self.shipping.moves.records[&id]) {
            tracing::info!(
                volume = self.volumes[head].record.info.name,
                "a volume has moved to another cell"
            );
            let ids = self.renamed_with(head);
            // The old copy may be brought back beside the volume, and then needs an identity of its own.
            let former_ids = self.volumes[head].record.former_ids.get().into_iter().flatten();
            let former_ids = former_ids.chain(ids[1..].last()).copied().collect();
            self.volumes.set_former_ids(&mut self.cx, head, Added::new(gate, former_ids));
            self.forget_handed_over(gate, head);
            self.delete_with_snapshots(head, true)?;
            // An old copy that has been brought back may leave too.
            let record = self
                .shipping
                .moves
                .departures
                .entry(volume)
                .or_insert(DepartureRecord { gate, ids: Vec::new() });
            record.ids.extend(ids);
            self.cx.put(Key::Departure(volume), record);
            if self.volumes.is_kept_as_deleted(head) {
                self.volumes.set_closed(&mut self.cx, head, Default::default());
                self.volumes.revise(&mut self.cx, &mut self.sessions, head, |it| {
                    it.name =
                        String::from_iter(it.name.chars().take(MAX_STEM_CHARS)) + &suffix_of_old_copy(it.id);
                });
            }
        }
        let schedules = self.shipping.schedules.keys().filter(|it| it.0 == volume).cloned();
        Vec::from_iter(schedules).iter().for_each(|it| self.remove_backup_schedule(it));
        self.end_move(id, Ok(()));
        Ok(())
    }

    pub fn find_departure(&self, id: VolumeId) -> Option<VolumeId> {
        let mut all = self.shipping.moves.departures.iter();
        all.find(|(volume, record)| **volume == id || record.ids.contains(&id)).map(|(&volume, _)| volume)
    }

    fn end_move(&mut self, id: MoveId, outcome: Result<(), AdminError>) {
        let MoveRecord { gate, manifest, .. } = self.shipping.moves.records[&id].clone();
        for snapshot in manifest.iter().flat_map(held_for) {
            self.volumes.hold_for_shipment(&mut self.cx, gate, snapshot, &hold_of(id), false);
        }
        self.remove_move(id);
        self.cx.wake();
        self.shipping.moves.ended.push_front((id, outcome));
        self.shipping.moves.ended.truncate(ENDS_REMEMBERED);
    }
}

fn held_for(manifest: &Manifest) -> Vec<VolumeId> {
    let ancestors = manifest.ancestors.iter().filter_map(|(_, it)| it.as_ref());
    ancestors.chain(manifest.snapshots.iter().map(|it| &it.original)).map(|it| it.id).collect()
}
