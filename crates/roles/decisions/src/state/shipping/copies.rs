//! Copies a snapshot of another cell or cluster into a [closed](super::closed) volume of this one.
//!
//! A copy begins with the volume as exactly one snapshot, or empty, so nothing of an earlier copy can land in it. It is committed
//! after its mover's fence, by a snapshot that gets the original's identity in the step that lists it. The volume stays closed.
//! Whoever starts a copy must keep the original and its base from being deleted, or give the copy up.

use std::ops::Range;

use weir_commands::copies::{CopyWork, Original};
use weir_commands::shipments::{ClaimShipments, ShipmentId};
use weir_commands::snapshots::parse_snapshot_name;
use weir_core::VolumeId;
use weir_core::compat::Added;
use weir_wire::{AdminError, ErrorClass, refusal};

use super::leases::BETWEEN_TRIES;
use super::soundness::{ROOM_FOUND_WITHIN, Wholeness};
use super::{ControllerState, MAX_UNDER_WAY};
use crate::ownership::Action;
use crate::records::{Contents, CopyJob, Job};

pub struct CopyOrder {
    /// The lasting identifier of the volume.
    pub volume: VolumeId,
    /// With none, the original is in this cluster.
    pub remote: Option<String>,
    pub snapshot: Original,
    /// The snapshot here, of any volume, that is most like the original. If it has lost blocks, it is used only
    /// for a standby that has no room to begin again.
    pub begin_with: Option<VolumeId>,
    /// If this has the same identity as that, only the difference is read. Otherwise all is read, and only what differs is written.
    pub base: Option<Original>,
    /// These bytes are compared in any case, which finds a change that is not listed.
    pub compared: Range<u64>,
    /// The new snapshot's name, without the volume's.
    pub own_name: String,
    pub hold: Option<&'static str>,
}

impl ControllerState {
    /// Describes a snapshot of this cell for a copy that another cell makes.
    pub fn original(&self, id: VolumeId) -> Option<Original> {
        let record = &self.volumes.listed_snapshot(id)?.record;
        let (identity, size_bytes) = (*record.identity.get()?, record.info.size_bytes);
        Some(Original {
            id,
            identity,
            export: self.export_of(id)?,
            size_bytes,
            unix_seconds: record.unix_seconds,
        })
    }

    /// A repeat changes nothing. The shipment's record says how it ends, and which snapshot it has made.
    pub fn start_copy(&mut self, id: ShipmentId, order: CopyOrder) -> Result<(), AdminError> {
        let gate = self.gate_of_shipping()?;
        if self.shipping.records.contains_key(&id) {
            return Ok(());
        }
        let CopyOrder { volume, remote, snapshot, begin_with, base, compared, own_name, hold } = order;
        let head = self.present_head(volume)?;
        let name = format!("{}@{own_name}", self.volumes[head].record.info.name);
        parse_snapshot_name(&name)?;
        weir_commands::checks::check_size(snapshot.size_bytes)?;
        self.check_takes_copy(head)?;

        // A volume cannot shrink, and a difference would not bring lost blocks back. So it begins empty then.
        let damaged = begin_with.filter(|&it| self.wholeness_of(it) == Wholeness::Damaged);
        let is_mended = damaged.is_some_and(|it| remote.is_some() && self.must_be_mended_in_place(it));
        let mends =
            if is_mended { Added::if_switched_on(self.cluster_version(), ()) } else { Added::default() };
        let begin_with = begin_with.filter(|_| damaged.is_none() || mends.get().is_some());
        let base = base.filter(|_| damaged.is_none());
        let start =
            begin_with.and_then(|it| self.original(it)).filter(|it| it.size_bytes <= snapshot.size_bytes);
        let base = base.filter(|base| start.as_ref().is_some_and(|it| it.identity == base.identity));
        let compared = if start.is_some() && base.is_none() { 0..snapshot.size_bytes } else { compared };
        let head = self.reset_closed(head, start.map(|it| it.id))?;
        if self.volumes[head].record.info.size_bytes != snapshot.size_bytes {
            let resize = |info: &mut _| crate::ownership::resize(info, snapshot.size_bytes);
            self.volumes.revise(&mut self.cx, &mut self.sessions, head, resize);
            self.hide_growth_until_saved(head);
        }
        self.note_contents(head, Contents::PartOf(id));
        let hold = hold.map(Into::into);
        let job = CopyJob {
            head,
            remote,
            snapshot,
            base,
            compared,
            mends,
            name,
            hold,
            made: None,
            shipped_bytes: 0,
        };
        self.add_shipment(gate, id, String::new(), Job::Copy(Box::new(job)));
        Ok(())
    }

    fn check_takes_copy(&self, head: VolumeId) -> Result<(), AdminError> {
        let (record, under_way) = (&self.volumes[head].record, &self.shipping.under_way);
        let name = &record.info.name;
        let why = match record.closed.get().map(|it| it.contents) {
            None => refusal!(VolumeInUse, "volume '{name}' takes clients, so nothing is copied into it"),
            Some(Contents::PartOf(other)) if under_way.contains_key(&other) => {
                refusal!(Busy, "shipment {other} is writing to volume '{name}'")
            }
            _ if under_way.len() >= MAX_UNDER_WAY => {
                refusal!(Busy, "{MAX_UNDER_WAY} shipments are under way already")
            }
            _ => return self.check_allows(head, Action::Fill).and_then(|()| self.check_can_record(2)),
        };
        Err(why.volume(name))
    }

    pub(super) fn check_can_copy(&self, id: ShipmentId) -> Result<(), AdminError> {
        let Some(job) = self.shipping.records[&id].copy_job() else { return Ok(()) };
        let why = match self.volumes.get(job.head).map(|it| &it.record).filter(|it| it.is_listed) {
            None => "has been deleted",
            Some(it) if it.accepted_loss.get().is_some() => "may have lost some of what was written to it",
            Some(it) if it.closed.get().is_none_or(|it| it.contents != Contents::PartOf(id)) => {
                "is used otherwise now"
            }
            Some(_)
                if self.has_lost_footing(job.head)
                    && (job.mends.get().is_none() || self.can_no_longer_be_mended(job.head)) =>
            {
                "has lost data: see `weir status`"
            }
            Some(_) => return Ok(()),
        };
        Err(refusal!(VolumeChanged, "the volume of {} {why}", job.name))
    }

    pub(super) fn work_of_copy(&mut self, id: ShipmentId, mover: &ClaimShipments) -> Option<CopyWork> {
        self.check_can_copy(id).ok()?;
        let record = &self.shipping.records[&id];
        let (from_bytes, CopyJob { head, remote, snapshot, base, compared, .. }) =
            (record.saved_bytes, record.copy_job()?.clone());
        let remote = remote.map(|name| self.shipping.remote(&name).cloned()).transpose().ok()?;
        let copies = self.volumes[head].record.info.policy.copies();
        Some(CopyWork {
            remote,
            snapshot,
            base,
            compared,
            export: self.attach_mover(id, head, mover)?,
            copies,
            from_bytes,
        })
    }

    /// Call this again and again, once the volume has been written and its mover fenced.
    pub(super) fn commit_copy(&mut self, lease: u64) {
        let (id, cut) = (self.shipping.leases[&lease].shipment, self.shipping.leases[&lease].cut.clone());
        if self.cx.now < self.shipping.under_way[&id].not_before {
            return;
        }
        let record = &self.shipping.records[&id];
        let (gate, Some(job)) = (record.gate, record.copy_job().cloned()) else { return };
        let own_name = job.name.split_once('@').map_or("", |it| it.1);
        let call = cut.unwrap_or_else(|| self.call_to_cut(&[job.head], own_name, job.snapshot.unix_seconds));
        let outcome = self.go_on_cutting(&call);
        self.shipping.leases.entry(lease).and_modify(|it| it.cut = outcome.is_ok().then_some(call));
        match outcome {
            Ok(None) => {}
            Ok(Some(made)) => {
                self.volumes.mark_as_copy(&mut self.cx, gate, made[0], job.snapshot.identity);
                job.hold
                    .iter()
                    .for_each(|hold| self.volumes.hold_for_shipment(&mut self.cx, gate, made[0], hold, true));
                self.note_contents(job.head, Contents::Snapshot(made[0]));
                self.shipping.record_mut(id).job =
                    Job::Copy(Box::new(CopyJob { made: Some(made[0]), ..job }));
                self.end_shipment(id, Ok(()));
            }
            Err(why) if why.code == weir_wire::ErrorCode::NameTaken => self.end_shipment(id, Err(why)),
            // A volume that moves is closed meanwhile, and its copy may have taken the very room that it waits for.
            Err(why)
                if job.remote.is_none()
                    && why.class == ErrorClass::NoRoom
                    && self.has_waited_for_room(id) =>
            {
                self.end_shipment(id, Err(why))
            }
            // All has been copied, so it is worth waiting even for room.
            Err(why) => self.shipping.note_setback(id, self.cx.now, why.message, BETWEEN_TRIES),
        }
    }

    fn has_waited_for_room(&self, id: ShipmentId) -> bool {
        let setback = self.shipping.under_way.get(&id).and_then(|it| it.setback.as_ref());
        setback.is_some_and(|&(since, _)| self.cx.now - since > ROOM_FOUND_WITHIN)
    }

    pub(super) fn end_copy(&mut self, id: ShipmentId) {
        let Some(head) = self.shipping.records[&id].filled_volume() else { return };
        let Some(record) = self.volumes.get(head).map(|it| &it.record).filter(|it| it.closed.get().is_some())
        else {
            return;
        };
        let lasting_id = record.lasting_id();
        self.versions.cancel_snapshots_of(&mut self.cx, head);
        self.detach_mover(head);
        self.hurry_mirror_of(lasting_id);
    }
}
