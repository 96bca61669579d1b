//! Gives shipments to movers, and takes in their reports.

use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::{Assignment, Base, ClaimShipments, Orders, Report, Setback, ShipmentId, Work};
use weir_core::{Identity, Role, VolumeId};
use weir_wire::types::writers::export_name_of;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::Job;

/// A mover calls every second. Its shipments go to others once it has been silent for this long.
pub(super) const GONE_AFTER: Duration = Duration::from_secs(10);
const MAX_MOVERS: usize = 256;
/// A mover gets this many shipments from each cell, and as many restores besides, since somebody waits for those.
const LEASES_PER_MOVER: usize = 4;
/// One call looks at this many of those that are waiting.
const CANDIDATES_PER_CLAIM: usize = 16;
const BETWEEN_TRIES: Duration = Duration::from_secs(1);

pub(super) struct Lease {
    pub shipment: ShipmentId,
    pub mover: String,
    work: Work,
    /// A restore has been written, and waits for the fence.
    is_written: bool,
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
        self.lease_more(call);

        let own = self.shipping.leases.iter().filter(|(_, it)| it.mover == call.name);
        let assignments = own.filter_map(|(&lease, it)| {
            let target = self.shipping.target(&self.shipping.records[&it.shipment].target).ok()?.clone();
            Some(Assignment { lease, target, work: it.work.clone() })
        });
        let assignments = Vec::from_iter(assignments);
        let share = assignments.len() as f32 / self.shipping.leases.len().max(1) as f32;
        let spindles = self.spindles_for_shipments().map(|all| all * share);
        Ok(Orders { assignments, inquiries: self.exchange_inquiries(call), spindles })
    }

    fn take_report(&mut self, mover: &str, report: &Report) {
        let Some(lease) = self.shipping.leases.get_mut(&report.lease).filter(|it| it.mover == mover) else {
            return;
        };
        let (id, is_restore) = (lease.shipment, matches!(lease.work, Work::Restore { .. }));
        lease.is_written |= is_restore && report.end == Some(Ok(()));
        let progress = self.shipping.under_way.get_mut(&id).expect("a lease ends with its shipment");
        if report.done_bytes > progress.done_bytes {
            (progress.done_bytes, progress.setback) = (report.done_bytes, None);
        }
        if report.saved_bytes > self.shipping.records[&id].saved_bytes {
            self.shipping.record_mut(id).saved_bytes = report.saved_bytes;
            self.save_shipment(id);
        }
        match &report.end {
            None => {}
            Some(Ok(())) if is_restore => self.end_if_fenced(id),
            Some(Ok(())) => self.end_shipment(id, Ok(())),
            Some(Err(Setback::Final(why))) => self.end_shipment(id, Err(why.clone())),
            Some(Err(Setback::Passing(why))) => self.take_back(report.lease, format!("{mover}: {why}")),
        }
    }

    fn end_if_fenced(&mut self, id: ShipmentId) {
        let record = &self.shipping.records[&id];
        let Job::Restore { id: Some(volume), .. } = record.job else { return };
        let outcome = self.check_can_restore(record, Duration::ZERO);
        if outcome.is_err() || self.detach_mover(volume) {
            self.end_shipment(id, outcome);
        }
    }

    fn take_back(&mut self, lease: u64, why: String) {
        let id = self.shipping.leases.remove(&lease).expect("the lease has not ended").shipment;
        tracing::info!(shipment = %id, why, "a shipment will be tried again");
        self.shipping.note_setback(id, self.cx.now, why, BETWEEN_TRIES);
        self.shipping.to_lease.push_back(id);
    }

    pub(super) fn watch_movers(&mut self) {
        let now = self.cx.now;
        self.shipping.movers.retain(|_, &mut heard_at| now - heard_at < GONE_AFTER);
        for lease in Vec::from_iter(self.shipping.leases.keys().copied()) {
            let Lease { shipment, mover, is_written, .. } = &self.shipping.leases[&lease];
            if *is_written {
                self.end_if_fenced(*shipment);
            } else if !self.shipping.movers.contains_key(mover) {
                self.take_back(lease, format!("mover {mover} has fallen silent"));
            }
        }
        self.review_pace();
    }

    fn lease_more(&mut self, mover: &ClaimShipments) {
        let own = self.shipping.leases.values().filter(|it| it.mover == mover.name);
        let mut counts = own.fold([0, 0], |mut counts, it| {
            counts[usize::from(matches!(it.work, Work::Restore { .. }))] += 1;
            counts
        });
        for _ in 0..self.shipping.to_lease.len().min(CANDIDATES_PER_CLAIM) {
            let id = self.shipping.to_lease.pop_front().expect("they have been counted");
            let count =
                &mut counts[usize::from(matches!(self.shipping.records[&id].job, Job::Restore { .. }))];
            let is_due = *count < LEASES_PER_MOVER && self.cx.now >= self.shipping.under_way[&id].not_before;
            match is_due.then(|| self.work_of(id, mover)).flatten() {
                Some(work) => {
                    let lease = Lease { shipment: id, mover: mover.name.clone(), work, is_written: false };
                    self.shipping.leases.insert(self.cx.rng.random(), lease);
                    *count += 1;
                }
                None => self.shipping.to_lease.push_back(id),
            }
        }
    }

    /// Returns `None` while the shipment must wait.
    fn work_of(&mut self, id: ShipmentId, mover: &ClaimShipments) -> Option<Work> {
        if self.shipping.records[&id].backup_job().is_some() && !self.begin_backup(id) {
            return None;
        }
        let record = &self.shipping.records[&id];
        let from_bytes = record.saved_bytes;
        Some(match record.job.clone() {
            Job::BackUp(job) => {
                let base = job
                    .base
                    .and_then(|it| Some(Base { export: self.export_of(it.snapshot)?, backup: it.backup }));
                let cut = job.cut?;
                Work::BackUp { export: self.export_of(cut.snapshot)?, backup: cut.backup, base }
            }
            Job::Restore { backup, id: volume, .. } => {
                self.check_can_restore(record, Duration::ZERO).ok()?;
                let copies = self.volumes[volume?].record.info.policy.copies();
                let attached = self.attach_mover(volume?, mover);
                let note =
                    |why: AdminError| self.shipping.note_setback(id, self.cx.now, why.message, BETWEEN_TRIES);
                Work::Restore { backup, export: attached.map_err(note).ok()?, copies, from_bytes }
            }
            Job::Verify(backup) => Work::Verify { backup, from_bytes },
            Job::Delete { name, place } => {
                let mut others = self.shipping.unended_to(&record.target);
                let is_needed =
                    others.any(|it| !matches!(it.job, Job::Delete { .. }) && it.backup_name() == name);
                (!is_needed).then_some(Work::Delete { name, place })?
            }
        })
    }

    fn export_of(&self, snapshot: VolumeId) -> Option<String> {
        let name = &self.volumes.listed_snapshot(snapshot)?.record.info.name;
        Some(export_name_of(name, snapshot, self.cx.metadata_version.store))
    }
}
