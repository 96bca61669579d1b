//! Gives shipments to movers, and takes in their reports.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::hydration::pinned_by;
use weir_commands::shipments::{
    Assignment, BucketWork, ClaimShipments, Orders, Report, Setback, ShipmentId, Work,
};
use weir_commands::snapshots::CreateSnapshots;
use weir_core::VolumeId;
use weir_wire::AdminError;
use weir_wire::types::writers::export_name_of;

use super::ControllerState;
use super::queues::{End, Lane};
use crate::records::Job;

/// One call finds this many of a lane's shipments not ready before it gives up.
const MISSES_PER_CLAIM: usize = 32;
/// It looks at no more than this many.
const CANDIDATES_PER_CLAIM: usize = 512;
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

impl ControllerState {
    /// A repeat changes nothing, and neither does a late report, since its lease has ended.
    pub fn claim_shipments(&mut self, call: &ClaimShipments) -> Result<Orders, AdminError> {
        self.gate_of_shipping()?;
        self.note_call_of_mover(call)?;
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
            return self.tell_movers();
        }
        let lease = self.shipping.leases.get_mut(&report.lease).expect("it has just been found");
        let read_bytes = report.read_bytes.saturating_sub(lease.read_bytes);
        let record = self.shipping.records.get_mut(&id).expect("a lease ends with its shipment");
        let fills_volume = record.filled_volume().is_some();
        let was_written = lease.is_written;
        lease.is_written |= fills_volume && report.end == Some(Ok(()));
        lease.read_bytes += read_bytes;
        if let Job::Copy(job) = &mut record.job {
            job.shipped_bytes = job.shipped_bytes.saturating_add(read_bytes);
        }
        let progress = self.shipping.under_way.get_mut(&id).expect("a lease ends with its shipment");
        let earlier_fault = std::mem::replace(&mut progress.fault, report.fault.clone());
        if read_bytes > 0 {
            progress.changed_at = self.cx.now;
        }
        if report.done_bytes > progress.done_bytes || report.end == Some(Ok(())) && !was_written {
            progress.done_bytes = progress.done_bytes.max(report.done_bytes);
            self.note_headway(id);
        }
        if let Some(why) =
            report.fault.as_ref().filter(|it| earlier_fault.is_none_or(|was| was.code != it.code))
        {
            self.note_damage(id, why);
        }
        if report.saved_bytes > self.shipping.records[&id].saved_bytes {
            self.shipping.record_mut(id).saved_bytes = report.saved_bytes;
            self.save_shipment(id);
            // A process that has been restarted is handed the same lease.
            self.shipping.leases.entry(report.lease).and_modify(|it| it.work.go_on_from(report.saved_bytes));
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

    /// Whatever has held the shipment up is over.
    pub(super) fn note_headway(&mut self, id: ShipmentId) {
        let (now, mover) = (self.cx.now, self.shipping.mover_of(id).cloned());
        let Some((progress, mover)) = self.shipping.under_way.get_mut(&id).zip(mover) else { return };
        (progress.changed_at, progress.setback) = (now, None);
        let lane = progress.lane.clone();
        self.shipping.note_success(&mover, &lane, now);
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

    /// A shipment keeps its turn unless it fails again without any headway.
    fn take_back(&mut self, lease: u64, why: String) {
        let (now, Lease { shipment: id, mover, .. }) = (self.cx.now, &self.shipping.leases[&lease]);
        let (id, mover, movers) = (*id, mover.clone(), &self.shipping.movers);
        tracing::info!(shipment = %id, why, "a shipment will be tried again");
        let progress = self.shipping.under_way.get_mut(&id).expect("a lease ends with its shipment");
        let (lane, end) =
            (progress.lane.clone(), progress.setback.as_ref().map_or(End::Front, |_| End::Back));
        progress.failures.insert(mover.clone(), now);
        progress.failures.retain(|name, _| movers.contains_key(name));
        progress.changed_at = now;
        self.shipping.note_failure(&mover, &lane, now);
        self.shipping.note_setback(id, now, why, BETWEEN_TRIES);
        self.shipping.requeue(id, end);
    }

    pub(super) fn watch_movers(&mut self) {
        self.forget_silent_movers();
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
        let mut taken = BTreeMap::<Lane, BTreeMap<String, usize>>::new();
        taken.extend(self.shipping.queues.lanes().map(|it| (it.clone(), BTreeMap::new())));
        for lease in self.shipping.leases.values() {
            if let Some(counts) = taken.get_mut(&self.shipping.under_way[&lease.shipment].lane) {
                *counts.entry(lease.mover.clone()).or_default() += 1;
            }
        }
        taken.into_iter().for_each(|(lane, counts)| self.lease_from(&lane, &counts, mover));
    }

    /// `taken` says how many of the lane's shipments each mover has.
    fn lease_from(&mut self, lane: &Lane, taken: &BTreeMap<String, usize>, mover: &ClaimShipments) {
        let free_at = |name: &String| lane.places().saturating_sub(taken.get(name).copied().unwrap_or(0));
        let (now, mut free, mut misses) = (self.cx.now, free_at(&mover.name), 0);
        let candidates = self.shipping.queues.waiting_in(lane).take(CANDIDATES_PER_CLAIM * free.min(1));
        for id in Vec::from_iter(candidates) {
            let Some(progress) = self.shipping.under_way.get(&id).filter(|it| now >= it.not_before) else {
                continue;
            };
            if self
                .shipping
                .is_passed_over(&mover.name, (lane, &progress.failures), now, |it| free_at(it) > 0)
            {
                continue;
            }
            match self.work_of(id, mover) {
                Ok(work) => {
                    let mover = mover.name.clone();
                    let lease =
                        Lease { shipment: id, mover, work, read_bytes: 0, is_written: false, cut: None };
                    self.shipping.give_out(self.cx.rng.random(), lease, now);
                    free -= 1;
                }
                Err(what) => {
                    self.shipping.under_way.entry(id).and_modify(|it| it.waits_for = Some((now, what)));
                    self.shipping.requeue(id, End::Back);
                    misses += 1;
                }
            }
            if free == 0 || misses == MISSES_PER_CLAIM.max(lane.places()) {
                return;
            }
        }
    }

    /// Says what the shipment must wait for, if it must.
    fn work_of(&mut self, id: ShipmentId, mover: &ClaimShipments) -> Result<Work, &'static str> {
        const VOLUME: &str = "it waits for its volume";
        if self.shipping.records[&id].backup_job().is_some() && !self.begin_backup(id) {
            return Err("it waits for the backup that it will build on");
        }
        if !self.decide_on_sharing(id) {
            return Err("it waits for the template that it will share");
        }
        let record = &self.shipping.records[&id];
        let (from_bytes, pin) = (record.saved_bytes, record.pin);
        let target = self.shipping.target(&record.target).cloned().map_err(|_| "its target is gone");
        let work = match record.job.clone() {
            Job::Copy(_) => return self.work_of_copy(id, mover).map(Work::Copy).ok_or(VOLUME),
            Job::Hydrate(_) => return self.work_of_hydration(id).map(Work::Hydrate).ok_or(VOLUME),
            Job::BackUp(job) => {
                let base = self.base_for_mover(&job);
                let cut = job.cut.and_then(|it| Some((self.export_of(it.snapshot)?, it.backup)));
                let (export, backup) = cut.ok_or("it waits for its snapshot")?;
                BucketWork::BackUp { export, backup, base }
            }
            Job::Restore { backup, id: volume, sharing, .. } => {
                let is_ready = |_: &_| self.check_can_restore(record, Duration::ZERO).is_ok();
                let volume = volume.filter(is_ready).ok_or(VOLUME)?;
                let copies = self.volumes[volume].record.info.policy.copies();
                let export = self.attach_mover(id, volume, mover).ok_or(VOLUME)?;
                BucketWork::Restore { backup, export, copies, from_bytes, pin, sharing }
            }
            Job::Verify(backup) => BucketWork::Verify { backup, from_bytes, pin },
            Job::Delete { name, place } => {
                // It waits for a pin's release too, so that the room is free when it ends.
                let is_needed = self.shipping.unended_to(&record.target).any(|it| match &it.job {
                    Job::Delete { name: pin, .. } => pinned_by(pin) == Some(&name),
                    _ => it.backup_name() == name && self.deleted_volume_of(it).is_none(),
                });
                if is_needed {
                    return Err("it waits for the other shipments of its backup");
                }
                BucketWork::Delete { name, place, spares_whole: record.may_be_whole }
            }
        };
        Ok(Work::Bucket(target?, work))
    }

    pub(super) fn export_of(&self, snapshot: VolumeId) -> Option<String> {
        let name = &self.volumes.listed_snapshot(snapshot)?.record.info.name;
        Some(export_name_of(name, snapshot, self.cx.metadata_version.store))
    }
}
