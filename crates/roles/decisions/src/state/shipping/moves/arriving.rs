//! The cell that a volume moves to. It copies each snapshot in turn into a closed volume, which gets the name in the last step.
//!
//! A clone begins as this cell's copy of its template. If there is none, one is made in a closed volume of its own.

use std::time::Duration;

use rand::Rng;
use weir_commands::copies::Original;
use weir_commands::holds::SnapshotIdentity;
use weir_commands::moves::{Attempt, MoveId, Stage};
use weir_commands::names::RenameVolume;
use weir_commands::shipments::ShipmentId;
use weir_commands::volumes::{ClosedFor, CreateVolumes, ReserveSpace, SetFlashClass};
use weir_core::VolumeId;
use weir_core::compat::{self, Added, Gate};
use weir_core::size::Size;
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

use super::{ControllerState, MAX_MOVES};
use crate::records::{BackupScheduleRecord, Closed, Contents, Manifest, MoveRecord};
use crate::state::shipping::copies::CopyOrder;

const HOLD: &str = "(move here)";
const SWEEP_EVERY: Duration = Duration::from_secs(30);

impl ControllerState {
    pub(super) fn begin_arrival(
        &mut self,
        gate: Gate<11>,
        id: MoveId,
        manifest: &[u8],
    ) -> Result<(), AdminError> {
        let manifest = compat::decode::<Manifest>(manifest).ok().filter(|it| !it.snapshots.is_empty());
        let manifest = manifest
            .ok_or_else(|| refusal!(InvalidRequest, "the description of the volume cannot be read"))?;
        weir_commands::checks::check_names(std::slice::from_ref(&manifest.info.name))?;
        self.check_takes_volumes()?;
        self.check_is_settled()?;
        if self.shipping.moves.count(false) >= MAX_MOVES {
            return Err(refusal!(Busy, "{MAX_MOVES} volumes are arriving already"));
        }
        manifest.backup_schedules.iter().try_for_each(|it| self.shipping.target(&it.target).map(drop))?;
        self.check_can_record(manifest.snapshots.len() + 2)?;
        self.check_has_room_for(&manifest)?;
        let name = format!("arriving-{:016x}", self.cx.rng.random::<u64>());
        let volume = self.create_like(name.clone(), &manifest.info)?;
        let promised = self.set_flash_class(SetFlashClass {
            gate,
            name: name.clone(),
            class: manifest.info.flash_class(),
        });
        let promised = promised.and_then(|()| match manifest.info.reserved_bytes.get() {
            Some(&bytes) => {
                self.reserve_space(ReserveSpace { gate: Gate::ALWAYS, name, bytes, seen: Added::default() })
            }
            None => Ok(()),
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

    /// The other arrivals count in full, although a part of them is here already.
    fn check_has_room_for(&mut self, new: &Manifest) -> Result<(), AdminError> {
        let others = self.shipping.moves.records.values().filter(|it| it.stage == Stage::Copying);
        let promised_bytes: u64 = others.filter_map(|it| it.manifest.as_ref()).map(|it| it.own_bytes).sum();
        let has_template = new.ancestors.iter().any(|it| self.snapshot_with(it.0).is_some());
        let needed_bytes = new.own_bytes.saturating_add(if has_template { 0 } else { new.inherited_bytes });
        self.space.read_levels();
        self.update_admission();
        let (name, free_bytes) = (&new.info.name, self.writable_bytes(new.info.policy.copies()));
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

    /// No directory has given the name, so it must be one that no other cell chooses.
    fn create_like(&mut self, name: String, like: &VolumeInfo) -> Result<VolumeId, AdminError> {
        let &VolumeInfo { size_bytes, policy, shared, stays_uncompressed, .. } = like;
        let (request, names) = (self.cx.rng.random(), vec![name.clone()]);
        self.cell.outdate_volume_list(&mut self.cx)?;
        self.create_volumes(CreateVolumes {
            request,
            names,
            size_bytes,
            policy,
            shared,
            tenant: None,
            cell: None,
            stays_uncompressed,
            flash: Default::default(),
        })?;
        self.volumes.find(&name)
    }

    fn close_empty(&mut self, gate: Gate<11>, id: VolumeId, purpose: ClosedFor) {
        self.volumes.set_closed(
            &mut self.cx,
            id,
            Added::new(gate, Closed { purpose, contents: Contents::Nothing }),
        );
    }

    /// It looks at every snapshot, which is done only for a clone, and at most a few times.
    fn snapshot_with(&self, identity: SnapshotIdentity) -> Option<VolumeId> {
        let mut all = self.volumes.iter().filter(|(_, it)| it.record.is_listed);
        all.find(|(_, it)| it.record.identity.get() == Some(&identity)).map(|(id, _)| id)
    }

    pub(super) fn follow_copying(&mut self, id: MoveId) {
        match self.go_on_copying(id) {
            Err(why) if !why.class.is_worth_retrying() => {
                self.change_move(id, |it| (it.stage, it.failure) = (Stage::Failed, Some(why)))
            }
            _ => {}
        }
    }

    fn go_on_copying(&mut self, id: MoveId) -> Result<(), AdminError> {
        if let Some(shipment) = self.shipping.moves.records[&id].shipment {
            let gone = || refusal!(Failed, "its shipment has been forgotten");
            let record = self.shipping.records.get(&shipment);
            let Some(outcome) = record.map_or(Some(Err(gone())), |it| it.end.clone()) else { return Ok(()) };
            let made =
                record.and_then(|it| it.copy_job()).filter(|it| it.hold.is_some()).and_then(|it| it.made);
            let is_template = record.and_then(|it| it.copy_job()).is_some_and(|it| it.hold.is_none());
            self.change_move(id, |it| (it.shipment, _) = (None, it.made.extend(made)));
            if !is_template {
                self.forget_shipment(shipment);
            }
            outcome?;
        }
        let record = self.shipping.moves.records[&id].clone();
        let (manifest, nth) = (record.manifest.expect("an arrival has its manifest"), record.made.len());
        let Some(next) = manifest.snapshots.get(nth) else {
            let attempt = Attempt(self.cx.rng.random());
            self.change_move(id, |it| it.stage = Stage::Whole(attempt));
            return Ok(());
        };
        let (begin_with, base) = match record.made.last() {
            Some(&last) => (Some(last), Some(manifest.snapshots[nth - 1].original.clone())),
            None => match self.template_for(record.gate, &manifest)? {
                Ok(found) => found,
                Err(shipment) => {
                    self.change_move(id, |it| it.shipment = Some(shipment));
                    return Ok(());
                }
            },
        };
        // Reading back cannot show a change that was never listed.
        let is_last = nth + 1 == manifest.snapshots.len();
        let compared = 0..if is_last && begin_with.is_some() { next.original.size_bytes } else { 0 };
        let (snapshot, own_name, shipment) =
            (next.original.clone(), next.own_name.clone(), ShipmentId(self.cx.rng.random()));
        let (volume, hold) = (record.volume, Some(HOLD));
        self.start_copy(
            shipment,
            CopyOrder { volume, remote: None, snapshot, begin_with, base, compared, own_name, hold },
        )?;
        self.change_move(id, |it| it.shipment = Some(shipment));
        Ok(())
    }

    /// Returns the snapshot to begin with and its original, or else the shipment that is making it.
    #[expect(clippy::type_complexity, reason = "it has one caller")]
    fn template_for(
        &mut self,
        gate: Gate<11>,
        manifest: &Manifest,
    ) -> Result<Result<(Option<VolumeId>, Option<Original>), ShipmentId>, AdminError> {
        for (identity, original) in &manifest.ancestors {
            if let Some(found) = self.snapshot_with(*identity) {
                return Ok(Ok((Some(found), original.clone())));
            }
            let Some(original) = original else { continue };
            let name = format!("template-{}-{identity}", self.cell.id());
            let holder = match self.volumes.named(&name).map(|it| &it.record) {
                None => self
                    .create_like(name, &manifest.info)
                    .inspect(|&it| self.close_empty(gate, it, ClosedFor::Template))?,
                Some(it) => {
                    match it.closed.get().filter(|it| it.purpose == ClosedFor::Template).map(|it| it.contents)
                    {
                        Some(Contents::PartOf(other)) if self.shipping.under_way.contains_key(&other) => {
                            return Ok(Err(other));
                        }
                        Some(_) => it.lasting_id(),
                        None => continue,
                    }
                }
            };
            let order = CopyOrder {
                volume: holder,
                remote: None,
                snapshot: original.clone(),
                begin_with: None,
                base: None,
                compared: 0..0,
                own_name: "template".into(),
                hold: None,
            };
            let shipment = ShipmentId(self.cx.rng.random());
            return self.start_copy(shipment, order).map(|()| Err(shipment));
        }
        // The volume may be a template itself, or be coming back to its clones.
        let first = &manifest.snapshots[0].original;
        Ok(Ok((self.snapshot_with(first.identity), Some(first.clone()))))
    }

    /// This is the one step in which the volume changes its cell.
    pub(super) fn arrive(&mut self, id: MoveId) {
        let MoveRecord { gate, volume, manifest, made, .. } = self.shipping.moves.records[&id].clone();
        let Manifest {
            info, named_by, origin, former_ids, mut schedules, backup_schedules, snapshots, ..
        } = manifest.expect("an arrival has its manifest");
        let last = *made.last().expect("the volume itself is carried");
        let reset = self.present_head(volume).and_then(|head| {
            self.volumes.were_made_by(self.cx.rng.random(), std::slice::from_ref(&info.name))?;
            self.reset_closed(head, Some(last))
        });
        let head = match reset {
            Ok(head) => head,
            Err(why) => {
                return self.change_move(id, |it| (it.stage, it.failure) = (Stage::Failed, Some(why)));
            }
        };
        self.open_volume(head);
        self.volumes.set_former_ids(&mut self.cx, head, Added::new(gate, former_ids));
        let from = self.volumes[head].record.info.name.clone();
        let rename = RenameVolume { request: named_by, from, to: info.name.clone(), seen: Added::default() };
        self.volumes.rename(&mut self.cx, &mut self.sessions, head, &rename);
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
        self.delete_snapshots(&[last]).expect("it is not held, and the store is trusted");

        // Their times are by the other cell's clock.
        let now = self.clock.read(self.cx.now);
        self.clock.save(&mut self.cx, Duration::ZERO);
        schedules.values_mut().for_each(|it| it.due = now);
        self.volumes.set_schedules(&mut self.cx, gate, head, schedules);
        for schedule in backup_schedules {
            self.add_backup_schedule(BackupScheduleRecord {
                volume,
                due: now,
                fresh_at: now,
                last: None,
                ..schedule
            });
        }
        self.hide_until_saved(made);
        self.change_move(id, |it| it.stage = Stage::Arrived);
    }

    pub(super) fn discard_arrival(&mut self, id: MoveId) -> Result<(), AdminError> {
        let MoveRecord { volume, shipment, .. } = self.shipping.moves.records[&id];
        let is_awaited = |it| {
            self.shipping
                .moves
                .records
                .iter()
                .any(|(&other, record)| other != id && record.shipment == Some(it))
        };
        shipment.filter(|&it| !is_awaited(it)).into_iter().for_each(|it| self.forget_shipment(it));
        if let Ok(head) = self.present_head(volume) {
            self.delete_with_snapshots(head, false)?;
        }
        self.remove_move(id);
        Ok(())
    }

    /// Deletes the copies of templates from which no volume comes any more.
    pub(super) fn sweep_templates(&mut self) {
        let (now, moves) = (self.cx.now, &mut self.shipping.moves);
        if now < moves.next_sweep_at || !moves.records.is_empty() || !self.cx.config.has_directory {
            return;
        }
        moves.next_sweep_at = now + SWEEP_EVERY;
        moves.failures.retain(|_, (at, _)| now - *at < 10 * SWEEP_EVERY);
        let is_needless = |&head: &VolumeId| {
            let (all, tree) = (self.renamed_with(head), self.versions.tree());
            let has_clones = all.iter().any(|&it| tree.children(it).any(|child| !all.contains(&child)));
            !has_clones && self.volumes.check_unheld(&all).and(self.check_unused(&all, "")).is_ok()
        };
        let holders = self
            .volumes
            .listed_heads()
            .map(|it| &it.record)
            .filter(|it| it.is_closed_for(ClosedFor::Template));
        for head in Vec::from_iter(holders.map(|it| it.info.id).filter(is_needless)) {
            let _until_the_next_sweep = self
                .cell
                .outdate_volume_list(&mut self.cx)
                .and_then(|()| self.delete_with_snapshots(head, false));
        }
    }

    pub(in crate::state::shipping) fn is_arriving(&self, volume: VolumeId) -> bool {
        self.shipping.moves.records.values().any(|it| it.volume == volume)
    }
}
