//! Gives shipments to movers, and takes in their reports.

use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::hydration::pinned_by;
use weir_commands::shipments::{
    Assignment, BucketWork, ClaimShipments, Orders, Report, Setback, ShipmentId, Work,
};
use weir_commands::snapshots::CreateSnapshots;
use weir_core::{Identity, Role, VolumeId};
use weir_wire::types::writers::export_name_of;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use super::hydration::MAX_HYDRATIONS;
use crate::records::{Job, ShipmentRecord};

/// A mover calls every second. Its shipments go to others once it has been silent for this long.
pub(super) const GONE_AFTER: Duration = Duration::from_secs(10);
const MAX_MOVERS: usize = 256;
/// A mover gets this many shipments from each cell. The second are restores, since somebody waits for those. The third are copies
/// of a difference, which must not wait behind whole volumes. The fourth are hydrations.
const LEASES_PER_MOVER: [usize; 4] = [4, 4, 16, MAX_HYDRATIONS];
/// One call looks at this many of those that are waiting.
const CANDIDATES_PER_CLAIM: usize = 32;
pub(super) const BETWEEN_TRIES: Duration = Duration::from_secs(1);

pub(super) struct Lease {
    pub shipment: ShipmentId,
    pub mover: String,
    work: Work,
    read_bytes: u64,
    /// A volume has been filled, and waits for the fence.
    is_written: bool,
    /// The snapshot that then commits a copy.
    pub cut: Option<CreateSnapshots>,
}

fn class_of(record: &ShipmentRecord) -> usize {
    match &record.job {
        Job::Restore { .. } => 1,
        Job::Copy(job) if job.base.is_some() => 2,
        Job::Hydrate(_) => 3,
        _ => 0,
    }
}

impl ControllerState {
    /// A repeat changes nothing, and neither does a late report, since its lease has ended.
    pub fn claim_shipments(&mut self, call: &ClaimShipments) -> Result<Orders, AdminError> {
        self.gate_of_shipping()?;
        Identity::new(Role::Mover, &call.name).map_err(|why| refusal!(InvalidName, "{why}"))?;
        if self.shipping.movers.len() >= MAX_MOVERS && !self.shipping.movers.contains_key(&call.name) {
            return Err(refusal!(LimitReached, "the cell has {MAX_MOVERS} movers already"));
        }
        self.shipping.movers.insert(call.name.clone(), self.cx.now);
        call.reports.iter().for_each(|report| self.take_report(&call.name, report));
        let inquiries = self.exchange_inquiries(call);
        self.lease_more(call);

        let own = self.shipping.leases.iter().filter(|(_, it)| it.mover == call.name);
        let assignments = Vec::from_iter(own.map(|(&lease, it)| Assignment { lease, work: it.work.clone() }));
        Ok(Orders { spindles: self.spindles_for_shipments(assignments.len()), assignments, inquiries })
    }

    fn take_report(&mut self, mover: &str, report: &Report) {
        let Some(id) =
            self.shipping.leases.get(&report.lease).filter(|it| it.mover == mover).map(|it| it.shipment)
        else {
            return;
        };
        if self.begin_again_after_loss(id) {
            return self.take_back(report.lease, "the volume has lost writes".into());
        }
        let lease = self.shipping.leases.get_mut(&report.lease).expect("it has just been found");
        let read_bytes = report.read_bytes.saturating_sub(lease.read_bytes);
        let record = self.shipping.records.get_mut(&id).expect("a lease ends with its shipment");
        let fills_volume = record.filled_volume().is_some();
        lease.is_written |= fills_volume && report.end == Some(Ok(()));
        lease.read_bytes += read_bytes;
        if let Job::Copy(job) = &mut record.job {
            job.shipped_bytes = job.shipped_bytes.saturating_add(read_bytes);
        }
        let progress = self.shipping.under_way.get_mut(&id).expect("a lease ends with its shipment");
        let earlier_fault = std::mem::replace(&mut progress.fault, report.fault.clone());
        if report.done_bytes > progress.done_bytes {
            (progress.done_bytes, progress.setback) = (report.done_bytes, None);
        }
        if let Some(why) =
            report.fault.as_ref().filter(|it| earlier_fault.is_none_or(|was| was.code != it.code))
        {
            self.note_damage(id, why);
        }
        if report.saved_bytes > self.shipping.records[&id].saved_bytes {
            self.shipping.record_mut(id).saved_bytes = report.saved_bytes;
            self.save_shipment(id);
        }
        if let Some(work) = self.note_findings(id, report.contents.get()) {
            self.shipping.leases.entry(report.lease).and_modify(|it| it.work = Work::Hydrate(work));
        }
        match &report.end {
            None => {}
            Some(Ok(())) if fills_volume => self.end_if_fenced(report.lease),
            Some(Ok(())) => self.end_shipment(id, Ok(())),
            Some(Err(Setback::Final(why))) => self.end_shipment(id, Err(why.clone())),
            Some(Err(Setback::Passing(why))) => self.take_back(report.lease, format!("{mover}: {why}")),
        }
    }

    pub(super) fn check_can_fill(&self, id: ShipmentId, age: Duration) -> Result<(), AdminError> {
        self.check_can_restore(&self.shipping.records[&id], age)?;
        self.check_can_hydrate(id, age).and_then(|()| self.check_can_copy(id))
    }

    fn end_if_fenced(&mut self, lease: u64) {
        let id = self.shipping.leases[&lease].shipment;
        let record = &self.shipping.records[&id];
        let (volume, is_copy) =
            (record.filled_volume().expect("it has been written"), record.copy_job().is_some());
        match self.check_can_fill(id, Duration::ZERO) {
            Ok(()) if !self.detach_mover(volume) => {}
            Ok(()) if is_copy => self.commit_copy(lease),
            outcome => self.end_shipment(id, outcome),
        }
    }

    fn take_back(&mut self, lease: u64, why: String) {
        let id = self.shipping.leases.remove(&lease).expect("the lease has not ended").shipment;
        tracing::info!(shipment = %id, why, "a shipment will be tried again");
        self.shipping.note_setback(id, self.cx.now, why, BETWEEN_TRIES);
        match self.shipping.records[&id].hydration_job() {
            Some(_) => self.shipping.to_lease.push_front(id),
            None => self.shipping.to_lease.push_back(id),
        }
    }

    pub(super) fn watch_movers(&mut self) {
        let now = self.cx.now;
        self.shipping.movers.retain(|_, &mut heard_at| now - heard_at < GONE_AFTER);
        for lease in Vec::from_iter(self.shipping.leases.keys().copied()) {
            let Lease { mover, is_written, .. } = &self.shipping.leases[&lease];
            if *is_written {
                self.end_if_fenced(lease);
            } else if !self.shipping.movers.contains_key(mover) {
                self.take_back(lease, format!("mover {mover} has fallen silent"));
            }
        }
        self.watch_readers();
        self.review_pace();
    }

    fn lease_more(&mut self, mover: &ClaimShipments) {
        let own = self.shipping.leases.values().filter(|it| it.mover == mover.name);
        let mut counts = own.fold([0; 4], |mut counts, it| {
            counts[class_of(&self.shipping.records[&it.shipment])] += 1;
            counts
        });
        // Guests are waiting for hydrations, so those stay at the head of the queue.
        let is_hydration = |id: &&ShipmentId| self.shipping.records[*id].hydration_job().is_some();
        let (most, mut urgent) = (
            CANDIDATES_PER_CLAIM + self.shipping.to_lease.iter().take_while(is_hydration).count(),
            Vec::new(),
        );
        for _ in 0..self.shipping.to_lease.len().min(most) {
            let id = self.shipping.to_lease.pop_front().expect("they have been counted");
            let class = class_of(&self.shipping.records[&id]);
            let is_due = counts[class] < LEASES_PER_MOVER[class]
                && self.cx.now >= self.shipping.under_way[&id].not_before;
            match is_due.then(|| self.work_of(id, mover)).flatten() {
                Some(work) => {
                    let lease = Lease {
                        shipment: id,
                        mover: mover.name.clone(),
                        work,
                        read_bytes: 0,
                        is_written: false,
                        cut: None,
                    };
                    self.shipping.leases.insert(self.cx.rng.random(), lease);
                    counts[class] += 1;
                }
                None if self.shipping.records[&id].hydration_job().is_some() => urgent.push(id),
                None => self.shipping.to_lease.push_back(id),
            }
        }
        urgent.into_iter().for_each(|id| self.shipping.to_lease.push_front(id));
    }

    /// Returns `None` while the shipment must wait.
    fn work_of(&mut self, id: ShipmentId, mover: &ClaimShipments) -> Option<Work> {
        if self.shipping.records[&id].backup_job().is_some() && !self.begin_backup(id) {
            return None;
        }
        let record = &self.shipping.records[&id];
        if record.copy_job().is_some() {
            return self.work_of_copy(id, mover).map(Work::Copy);
        }
        if record.hydration_job().is_some() {
            return self.work_of_hydration(id).map(Work::Hydrate);
        }
        let (from_bytes, pin, target) =
            (record.saved_bytes, record.pin, self.shipping.target(&record.target).ok()?.clone());
        let work = match record.job.clone() {
            Job::BackUp(job) => {
                let base = self.base_for_mover(&job);
                let cut = job.cut?;
                BucketWork::BackUp { export: self.export_of(cut.snapshot)?, backup: cut.backup, base }
            }
            Job::Restore { backup, id: volume, .. } => {
                self.check_can_restore(record, Duration::ZERO).ok()?;
                let copies = self.volumes[volume?].record.info.policy.copies();
                BucketWork::Restore {
                    backup,
                    export: self.attach_mover(id, volume?, mover)?,
                    copies,
                    from_bytes,
                    pin,
                }
            }
            Job::Verify(backup) => BucketWork::Verify { backup, from_bytes, pin },
            Job::Delete { name, place } => {
                let mut others = self.shipping.unended_to(&record.target);
                // It waits for a pin's release too, so that the room is free when it ends.
                let is_needed = others.any(|it| match &it.job {
                    Job::Delete { name: pin, .. } => pinned_by(pin) == Some(&name),
                    _ => it.backup_name() == name && self.deleted_volume_of(it).is_none(),
                });
                (!is_needed).then_some(BucketWork::Delete {
                    name,
                    place,
                    spares_whole: record.may_be_whole,
                })?
            }
            Job::Copy(_) | Job::Hydrate(_) => return None,
        };
        Some(Work::Bucket(target, work))
    }

    pub(super) fn export_of(&self, snapshot: VolumeId) -> Option<String> {
        let name = &self.volumes.listed_snapshot(snapshot)?.record.info.name;
        Some(export_name_of(name, snapshot, self.cx.metadata_version.store))
    }
}
