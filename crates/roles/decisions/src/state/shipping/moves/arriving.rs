//! The cell that a volume moves to. It copies each snapshot in turn into a closed volume, which gets the name in the last step.
//!
//! The original is given up only for a copy that [is sound](super::super::soundness). All that could refuse the last step is
//! checked before the copy, after it, and again just before the volume departs.

use rand::Rng;
use weir_commands::moves::{Attempt, MoveId, Stage};
use weir_commands::names::RenameVolume;
use weir_commands::settings::Settings;
use weir_commands::shipments::ShipmentId;
use weir_commands::volumes::{ClosedFor, CreateVolumes, ReserveSpace};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_wire::{AdminError, ErrorCode, refusal};

use super::templates::Start;
use super::{ControllerState, MAX_MOVES};
use crate::membership::Node;
use crate::ownership::Action;
use crate::records::{Closed, Contents, Manifest, MoveRecord};
use crate::state::shipping::CANCELLED;
use crate::state::shipping::copies::CopyOrder;

pub(super) const HOLD: &str = "(move here)";

/// Whether a volume may yet be copied by itself, after the copy of its template has failed so.
fn is_the_template_s_fault(why: &AdminError) -> bool {
    !why.class.is_worth_retrying() && why.code != ErrorCode::NoSpace && why.message != CANCELLED
}

impl ControllerState {
    pub(super) fn begin_arrival(
        &mut self,
        gate: Gate<11>,
        id: MoveId,
        manifest: &[u8],
    ) -> Result<(), AdminError> {
        let manifest: Manifest = self.read_description(manifest)?;
        manifest.check()?;
        self.check_takes_volumes()?;
        self.check_is_settled()?;
        if self.shipping.moves.count(false) >= MAX_MOVES {
            return Err(refusal!(Busy, "{MAX_MOVES} volumes are arriving already"));
        }
        self.check_has_place_for(&manifest)?;
        self.check_can_record(manifest.snapshots.len() + 2)?;
        self.check_has_room_for(&manifest)?;
        let name = format!("arriving-{:016x}", self.cx.rng.random::<u64>());
        let volume =
            self.create_with(gate, name.clone(), manifest.info.size_bytes, Settings::of(&manifest.info))?;
        let promised = manifest.info.reserved_bytes.get().map_or(Ok(()), |&bytes| {
            self.reserve_space(ReserveSpace { gate: Gate::ALWAYS, name, bytes, seen: Added::default() })
        });
        if let Err(why) = promised {
            return self.delete_with_snapshots(volume, false).and(Err(why));
        }
        self.close_empty(gate, volume, ClosedFor::Arriving);
        let (other_cell, (made, shipment, failure)) = (manifest.info.id.cell, Default::default());
        let manifest = Some(manifest);
        self.put_move(
            id,
            MoveRecord { gate, stage: Stage::Copying, other_cell, volume, manifest, made, shipment, failure },
        );
        Ok(())
    }

    /// A held name is no obstacle, since the volume has its names already. It stays held.
    fn check_has_place_for(&self, new: &Manifest) -> Result<(), AdminError> {
        new.backup_schedules.iter().try_for_each(|it| self.shipping.target(&it.target).map(drop))?;
        let name = &new.info.name;
        match self.volumes.named(name).map(|it| it.record.is_closed_for(ClosedFor::Leaving)) {
            None => Ok(()),
            Some(true) => Err(refusal!(Busy, "the cell has yet to delete its old copy of volume '{name}'")),
            Some(false) => Err(refusal!(NameTaken, "the cell has another volume '{name}'").volume(name)),
        }
    }

    /// The other arrivals count in full, although a part of them is here already.
    fn check_has_room_for(&mut self, new: &Manifest) -> Result<(), AdminError> {
        let others = self.shipping.moves.records.values().filter(|it| it.stage == Stage::Copying);
        let promised_bytes =
            others.filter_map(|it| it.manifest.as_ref()).map(|it| it.own_bytes).fold(0, u64::saturating_add);
        let template = new.ancestors.iter().find_map(|it| self.snapshot_with(it.0).ok()?);
        let copies = new.info.policy.copies();
        // A template that has fewer copies is given one more.
        let template_bytes = match template.map(|it| self.versions.policy_of_keeper(&self.volumes, it)) {
            None => new.inherited_bytes,
            Some(policy) if policy.copies() < copies => new.inherited_bytes / u64::from(copies),
            Some(_) => 0,
        };
        let needed_bytes = new.own_bytes.saturating_add(template_bytes);
        self.space.read_levels();
        self.update_admission();
        let (name, free_bytes) = (&new.info.name, self.writable_bytes(copies));
        match needed_bytes {
            it if it > free_bytes => Err(refusal!(
                NoSpace,
                "'{name}' needs {}, and the cell has {} free",
                Size(it),
                Size(free_bytes)
            )),
            it if it.saturating_add(promised_bytes) > free_bytes => {
                Err(refusal!(Busy, "other arrivals may need the room"))
            }
            _ => Ok(()),
        }
    }

    /// No directory has given the name, so it must be one that no other cell chooses. No tenant sees the volume.
    pub(super) fn create_with(
        &mut self,
        gate: Gate<11>,
        name: String,
        size_bytes: u64,
        settings: Settings,
    ) -> Result<VolumeId, AdminError> {
        let creation = settings.creation(gate, self.cx.rng.random(), name.clone(), size_bytes, None);
        self.cell.outdate_volume_list(&mut self.cx)?;
        self.create_volumes(CreateVolumes { tenant: None, ..creation })?;
        self.volumes.find(&name)
    }

    pub(super) fn close_empty(&mut self, gate: Gate<11>, id: VolumeId, purpose: ClosedFor) {
        self.volumes.set_closed(
            &mut self.cx,
            id,
            Added::new(gate, Closed { purpose, contents: Contents::Nothing }),
        );
    }

    pub(super) fn follow_copying(&mut self, id: MoveId) {
        self.shipping.moves.waits.remove(&id);
        match self.go_on_copying(id) {
            Ok(()) => {}
            Err(why) if why.class.is_worth_retrying() => _ = self.shipping.moves.waits.insert(id, why),
            Err(why) => self.fail_move(id, why),
        }
    }

    fn go_on_copying(&mut self, id: MoveId) -> Result<(), AdminError> {
        if let Some(shipment) = self.shipping.moves.records[&id].shipment {
            let record = self.shipping.records.get(&shipment);
            let Some(outcome) = record.map_or(Some(Ok(())), |it| it.end.clone()) else { return Ok(()) };
            // A template is found by its identity, and its shipment may have other moves waiting.
            let own = record.and_then(|it| it.copy_job()).filter(|it| it.hold.is_some()).map(|it| it.made);
            self.change_move(id, |it| (it.shipment, _) = (None, it.made.extend(own.flatten())));
            if own.is_some() {
                self.forget_shipment(shipment);
            }
            match outcome {
                Err(why) if own.is_none() && is_the_template_s_fault(&why) => self.change_move(id, |it| {
                    let ancestors = it.manifest.iter_mut().flat_map(|it| &mut it.ancestors);
                    ancestors.for_each(|(_, original)| *original = None);
                }),
                outcome => outcome?,
            }
        }
        let record = &self.shipping.moves.records[&id];
        let (manifest, nth) = (record.manifest()?, record.made.len());
        let Some(next) = manifest.snapshots.get(nth).cloned() else {
            self.check_can_take_over(record)?;
            let attempt = Attempt(self.cx.rng.random());
            self.change_move(id, |it| it.stage = Stage::Whole(attempt));
            return Ok(());
        };
        let (volume, is_last) = (record.volume, nth + 1 == manifest.snapshots.len());
        let mut earlier = record.made.iter().zip(&manifest.snapshots);
        let parent = next.parent.get().and_then(|&it| earlier.clone().nth(it as usize));
        let start = match parent.or(earlier.next_back()) {
            Some((&copy, carried)) => Start::With(Some(copy), Some(carried.original.clone())),
            None => self.template_for(record.gate, &manifest.clone(), &next.original)?,
        };
        let (begin_with, base) = match start {
            Start::With(begin_with, base) => (begin_with, base),
            Start::After(shipment) => {
                self.change_move(id, |it| it.shipment = Some(shipment));
                return Ok(());
            }
        };
        // Reading back cannot show a change that was never listed.
        let compared = 0..if is_last && begin_with.is_some() { next.original.size_bytes } else { 0 };
        let (snapshot, own_name, hold) = (next.original, next.own_name, Some(HOLD));
        let shipment = ShipmentId(self.cx.rng.random());
        self.start_copy(
            shipment,
            CopyOrder { volume, remote: None, snapshot, begin_with, base, compared, own_name, hold },
        )?;
        self.change_move(id, |it| it.shipment = Some(shipment));
        Ok(())
    }

    /// Fails unless the other cell may give the volume up now.
    pub(super) fn check_can_take_over(&self, record: &MoveRecord) -> Result<(), AdminError> {
        record.made.iter().rev().try_for_each(|&it| self.check_is_sound(it))?;
        self.check_can_arrive(record).map(drop)
    }

    /// Returns the volume's head, and the copy that it is to hold. A copy that is only degraded does not hold it up.
    fn check_can_arrive(&self, record: &MoveRecord) -> Result<(VolumeId, VolumeId), AdminError> {
        let (manifest, head) = (record.manifest()?, self.present_head(record.volume)?);
        self.check_has_place_for(manifest)?;
        self.check_allows(head, Action::Reset)?;
        record.made.iter().try_for_each(|&it| self.check_is_whole(it))?;
        let last = record.made.last().filter(|_| record.made.len() == manifest.snapshots.len());
        Ok((head, *last.ok_or_else(|| refusal!(Failed, "the copy lacks a snapshot"))?))
    }

    /// A node that died before the departure may still count as up, and its pieces as whole.
    fn check_nodes_have_been_heard_since_departure(&mut self, id: MoveId) -> Result<(), AdminError> {
        let departed_by = *self.shipping.moves.departed_by.entry(id).or_insert(self.cx.now);
        let is_unheard = |node: &Node| node.is_up() && node.last_heartbeat_at <= Some(departed_by);
        match self.nodes.iter().any(|(_, node)| is_unheard(node)) || self.repairs.has_rechecks_left() {
            true => Err(refusal!(Busy, "the nodes have yet to show that the copy is still there")),
            false => Ok(()),
        }
    }

    /// This is the one step in which the volume changes its cell.
    pub(super) fn arrive(&mut self, id: MoveId, handover: &[u8]) -> Result<(), AdminError> {
        let (record, handover) = (self.shipping.moves.records[&id].clone(), self.read_handover(handover)?);
        self.check_nodes_have_been_heard_since_departure(id)?;
        let ready = self.check_can_arrive(&record);
        let (head, last) =
            match ready.and_then(|(head, last)| Ok((self.reset_closed(head, Some(last))?, last))) {
                Ok(ready) => ready,
                Err(why) if why.class.is_worth_retrying() => return Err(why),
                Err(why) => {
                    self.fail_move(id, why);
                    return Ok(());
                }
            };
        let manifest = record.manifest()?;
        let Manifest { info, named_by, origin, cloned_from, former_ids, snapshots, .. } = manifest.clone();
        let (gate, made) = (record.gate, record.made.clone());
        self.open_volume(head);
        self.volumes.set_former_ids(&mut self.cx, head, Added::new(gate, former_ids));
        let from = self.volumes[head].record.info.name.clone();
        let rename = RenameVolume {
            request: named_by,
            from,
            to: info.name.clone(),
            seen: Added::default(),
            force: Added::default(),
        };
        // A rename disowns the clones of whatever had the name before, but these are the volume's own.
        let identity = self.volumes[head].record.volume_identity();
        let own = self
            .volumes
            .iter()
            .filter(|(_, it)| it.record.cloned_from.get().is_some_and(|it| it.volume == identity));
        let own = Vec::from_iter(own.map(|(id, it)| (id, it.record.origin.clone())));
        self.volumes.rename(&mut self.cx, &mut self.sessions, head, &rename);
        own.into_iter().for_each(|(id, origin)| self.volumes.set_origin(&mut self.cx, id, origin));
        self.volumes.set_cloned_from(&mut self.cx, head, cloned_from);
        for version in made.iter().copied().chain([head]) {
            self.volumes.set_origin(&mut self.cx, version, origin.clone());
            self.volumes.revise(&mut self.cx, &mut self.sessions, version, |it| {
                (it.tenant, it.caps, it.default_caps) = (info.tenant.clone(), info.caps, info.default_caps);
            });
        }
        self.volumes
            .revise(&mut self.cx, &mut self.sessions, head, |it| it.reserved_bytes = info.reserved_bytes);
        for (&copy, carried) in made.iter().zip(snapshots) {
            self.volumes.set_holds(&mut self.cx, copy, Added::new(gate, carried.holds));
            carried
                .scheduled_by
                .into_iter()
                .for_each(|by| self.volumes.mark_scheduled(&mut self.cx, gate, copy, by));
        }
        self.drop_last_snapshot(last);
        self.take_over(gate, (head, last), manifest, handover);
        self.hide_until_saved(made);
        self.change_move(id, |it| it.stage = Stage::Arrived);
        Ok(())
    }

    pub(super) fn discard_arrival(&mut self, id: MoveId) -> Result<(), AdminError> {
        let record = self.shipping.moves.records[&id].clone();
        // Another clone that waits for this template begins it again, since only this move has kept its original.
        record.shipment.into_iter().for_each(|it| self.forget_shipment(it));
        if let Some(head) = self.head_of_move(&record) {
            self.delete_with_snapshots(head, false)?;
        }
        for copy in record.made {
            self.volumes.hold_for_shipment(&mut self.cx, record.gate, copy, HOLD, false);
        }
        self.remove_move(id);
        Ok(())
    }

    pub(in crate::state::shipping) fn is_arriving(&self, volume: VolumeId) -> bool {
        self.shipping.moves.records.values().any(|it| it.volume == volume)
    }
}
