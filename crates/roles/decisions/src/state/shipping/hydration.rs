//! Volumes that take clients while a mover supplies the blocks of their source. One hydrates from the step that creates it.
//!
//! Whatever a mover supplies, and however late, changes nothing that a client sees. So nothing is fenced here. Two steps matter:
//! the creation, before which a backup must be pinned, and the last, from which on holes are zeros.

use std::time::Duration;

use weir_commands::shipments::hydration::{
    Contents, FindOwner, Foreign, GiveSourceAgain, HydrationWork, InspectForeign, Location, Owner, Source,
    StartImport,
};
use weir_commands::shipments::{Found, Question, ShipmentId, ShipmentReport};
use weir_core::compat::{Added, Gate};
use weir_wire::control::Notification;
use weir_wire::types::Hydration;
use weir_wire::{AdminError, Warning, refusal, warning};

use super::ControllerState;
use super::reports::NO_MOVER;
use super::restores::CREATED_WITHIN;
use crate::records::{HydrationJob, Job, ShipmentRecord, VolumeRecord};

/// Guests wait for each of them, so one mover must be able to serve them all.
pub(super) const MAX_HYDRATIONS: usize = 256;
/// One gateway is asked to own a volume for this long before the next is.
const ADOPTER_TURN: Duration = Duration::from_secs(2);

impl ControllerState {
    pub fn inspect_foreign(&mut self, call: &InspectForeign) -> Result<Option<Foreign>, AdminError> {
        Location::parse(&call.url)?;
        let (url, is_raw) = (call.url.clone(), call.is_raw.get().is_some());
        let question = match Gate::open(self.cell.cluster_version()) {
            Ok(gate) => Question::Contents { gate, url, is_raw },
            Err(_) => Question::Foreign(url),
        };
        match self.ask_mover(call.number, question)? {
            Some(Found::Foreign(it)) => Ok(Some(it)),
            _ => Ok(None),
        }
    }

    pub fn start_import(
        &mut self,
        StartImport { id, source, volume, .. }: StartImport,
    ) -> Result<ShipmentReport, AdminError> {
        let gate = self.gate_of_shipping()?;
        if !self.is_remembered(id) {
            Location::parse(&source.url)?;
            self.check_can_record(1)?;
            let job = self.new_hydration(Source::Foreign(source), volume)?;
            self.add_shipment(gate, id, String::new(), job);
        }
        Ok(self.report_on_shipment(id))
    }

    pub fn give_source_again(&mut self, call: GiveSourceAgain) -> Result<Option<ShipmentReport>, AdminError> {
        self.gate_of_shipping()?;
        let GiveSourceAgain { number, volume, mut source, target, is_forced, .. } = call;
        let own = self.hydrations().find(|(_, job)| job.id == Some(volume));
        let (id, job) = own.ok_or_else(|| refusal!(NoSuchShipment, "the volume is not hydrating"))?;
        let job = job.clone();
        let wrong = |given: &str, why: &str| Err(refusal!(WrongSource, "{given} {why}"));
        match (&job.source, &mut source) {
            (Source::Backup(old), Source::Backup(new)) if old.place == new.place => {
                let pin = self.pin_of_reader(id).unwrap_or(id);
                let question = Question::Pin(self.shipping.target(&target)?.clone(), new.clone(), pin);
                let found = self.ask_mover(number, question);
                if found.map_err(|why| why.context("the backup cannot be protected there"))?.is_none() {
                    return Ok(None);
                }
            }
            (Source::Foreign(old), Source::Foreign(new)) if old.size_bytes == new.size_bytes => {
                Location::parse(&new.url)?;
                match old.contents.get().zip(new.contents.get()) {
                    _ if is_forced => {}
                    Some((known, found)) if known.agree_with(found) => new.contents = old.contents.clone(),
                    Some(_) => return wrong(&new.url, "is not the disk that the import began with"),
                    None => {
                        let why = "cannot be compared, since the import began before an upgrade: give --force if it \
                                   is the same disk";
                        return wrong(&new.url, why);
                    }
                }
            }
            (old, new) => {
                let why = format!(
                    "is not the volume's source, which is {} of {} bytes",
                    old.name(),
                    old.size_bytes()
                );
                return wrong(new.name(), &why);
            }
        }
        let job = Job::Hydrate(Box::new(HydrationJob { source, ..job }));
        let record = self.shipping.record_mut(id);
        (record.job, record.target) = (job, target);
        self.save_shipment(id);
        self.take_from_mover(id);
        Ok(Some(self.report_on_shipment(id)))
    }

    /// What has held it up is forgotten, and it may be in another lane afterwards.
    fn take_from_mover(&mut self, id: ShipmentId) {
        let had_mover = self.shipping.mover_of(id).is_some();
        self.shipping.enqueue(id, self.cx.now);
        if had_mover {
            self.tell_movers();
        }
    }

    /// Keeps what a mover has found out about an import's source. Returns the work for a process that takes its lease over.
    pub(super) fn note_findings(
        &mut self,
        id: ShipmentId,
        found: Option<&Contents>,
    ) -> Option<HydrationWork> {
        let Job::Hydrate(job) = &mut self.shipping.record_mut(id).job else { return None };
        if let Source::Foreign(source) = &mut job.source
            && let Some((known, found)) = source.contents.get_mut().zip(found)
            && known != found
            && known.agree_with(found)
            && found.stretches.len() >= known.stretches.len()
        {
            known.clone_from(found);
            self.note_headway(id);
            self.save_shipment(id);
        }
        self.work_of_hydration(id)
    }

    fn hydrations(&self) -> impl Iterator<Item = (ShipmentId, &HydrationJob)> {
        self.shipping
            .under_way
            .keys()
            .filter_map(|id| Some((*id, self.shipping.records[id].hydration_job()?)))
    }

    pub(super) fn new_hydration(&self, source: Source, volume: String) -> Result<Job, AdminError> {
        self.check_can_name(&volume)?;
        if self.hydrations().count() >= MAX_HYDRATIONS {
            return Err(refusal!(
                LimitReached,
                "{MAX_HYDRATIONS} volumes of the cell are hydrating already, counting deleted ones that have not been purged"
            ));
        }
        Ok(Job::Hydrate(Box::new(HydrationJob {
            source,
            volume,
            is_pinned: false,
            id: None,
            accepted_loss: None,
        })))
    }

    /// A guest can write to a new volume at once, so none is made for a hydration that might never get its source.
    pub(in crate::state) fn check_can_create_for(&self, request: u64) -> Result<(), AdminError> {
        let Some(record) = self.shipping.records.get(&ShipmentId(request)) else { return Ok(()) };
        let Some(job) = record.hydration_job() else { return Ok(()) };
        let why = match &job.source {
            _ if record.end.is_some() => "its shipment has ended",
            _ if job.id.is_some() => "its shipment has had a volume already",
            Source::Backup(_) if !job.is_pinned => "its backup has not been pinned",
            _ => return Ok(()),
        };
        Err(refusal!(VolumeChanged, "volume '{}' is not created, since {why}", job.volume)
            .volume(&job.volume))
    }

    /// Marks a new volume if a hydration has asked for it.
    pub(super) fn note_hydrating_volume(&mut self, volume: &mut VolumeRecord) {
        let shipment = ShipmentId(volume.request);
        let Some(record) = self.shipping.records.get_mut(&shipment) else { return };
        let Job::Hydrate(job) = &mut record.job else { return };
        let is_given_up = *job.id.get_or_insert(volume.info.id) != volume.info.id;
        let source_bytes = job.source.size_bytes().min(volume.info.size_bytes);
        volume.info.hydration = Added::new(record.gate, Hydration { source_bytes, is_given_up });
        self.save_shipment(shipment);
        self.tell_movers();
    }

    fn hydrating_volume(&self, job: &HydrationJob) -> Option<&VolumeRecord> {
        self.volumes.get(job.id?).map(|it| &it.record).filter(|it| it.is_listed)
    }

    /// Its guest may have written to it, so its shipment and its pin stay for as long as it can be brought back.
    fn deleted_volume(&self, id: ShipmentId) -> Option<&VolumeRecord> {
        self.deleted_volume_of(&self.shipping.records[&id])
    }

    pub(super) fn deleted_volume_of(&self, record: &ShipmentRecord) -> Option<&VolumeRecord> {
        let volume = record.hydration_job()?.id?;
        self.volumes.is_kept_as_deleted(volume).then(|| &self.volumes[volume].record)
    }

    pub(super) fn rest_while_deleted(&mut self, id: ShipmentId) {
        if self.deleted_volume(id).is_some() {
            self.take_from_mover(id);
        }
    }

    pub(super) fn why_it_rests(&self, id: ShipmentId) -> Option<AdminError> {
        let name = &self.deleted_volume(id).filter(|_| self.shipping.under_way.contains_key(&id))?.info.name;
        let why = refusal!(
            VolumeChanged,
            "volume '{name}' has been deleted, and needs its source again if it is brought back: undelete or purge it"
        );
        Some(why.volume(name))
    }

    pub(super) fn check_can_hydrate(&self, id: ShipmentId, age: Duration) -> Result<(), AdminError> {
        let Some(job) = self.shipping.records[&id].hydration_job() else { return Ok(()) };
        let why = match job.id {
            None if age > CREATED_WITHIN => "has not been created",
            Some(_) if self.hydrating_volume(job).or(self.deleted_volume(id)).is_none() => "has been deleted",
            _ => return Ok(()),
        };
        Err(refusal!(VolumeChanged, "volume '{}' {why}", job.volume).volume(&job.volume))
    }

    /// Its guest may have written to it, and would have errors for good wherever it has not.
    pub(super) fn check_can_cancel(&self, id: ShipmentId) -> Result<(), AdminError> {
        let volume = self.shipping.records[&id].hydration_job().and_then(|job| self.hydrating_volume(job));
        volume.or(self.deleted_volume(id)).map(|it| &it.info.name).map_or(Ok(()), |name| {
            Err(refusal!(VolumeInUse, "volume '{name}' needs this shipment: delete and purge that instead")
                .volume(name))
        })
    }

    /// Writes that are lost leave holes behind the cursor, so that goes back to the start. Returns whether it has.
    pub(super) fn begin_again_after_loss(&mut self, id: ShipmentId) -> bool {
        let Some(job) = self.shipping.records[&id].hydration_job() else { return false };
        let Some(volume) = self.hydrating_volume(job) else { return false };
        let accepted_loss = volume.accepted_loss.get().map(|it| it.request);
        if accepted_loss == job.accepted_loss {
            return false;
        }
        let job = Job::Hydrate(Box::new(HydrationJob { accepted_loss, ..job.clone() }));
        let record = self.shipping.record_mut(id);
        (record.job, record.saved_bytes) = (job, 0);
        self.shipping.enqueue(id, self.cx.now);
        self.save_shipment(id);
        true
    }

    pub(super) fn work_of_hydration(&mut self, id: ShipmentId) -> Option<HydrationWork> {
        self.begin_again_after_loss(id);
        let record = &self.shipping.records[&id];
        let job = record.hydration_job()?;
        let info = &self.hydrating_volume(job)?.info;
        Some(HydrationWork {
            id: self.pin_of_reader(id)?,
            source: job.source.clone(),
            target: self.shipping.target(&record.target).ok().cloned(),
            volume: info.id,
            copies: info.policy.copies(),
            from_bytes: record.saved_bytes,
        })
    }

    pub fn find_owner(&mut self, FindOwner { volume, .. }: FindOwner) -> Option<Owner> {
        let info =
            self.volumes.get(volume).map(|it| &it.record.info).filter(|it| it.hydration.get().is_some())?;
        // An owner may not have heard that it is one.
        let (offer, turn) =
            (Notification::Adopt(info.clone()), self.cx.now.0 / ADOPTER_TURN.as_nanos() as u64);
        self.volumes.tell_owner_or_adopter(&mut self.cx, &mut self.sessions, volume, turn, offer);
        let owner = self.volumes.live_owner_of(self.cx.now, &self.sessions, volume)?;
        Some(Owner {
            address: self.sessions[&owner].record.address.clone(),
            store: self.cx.metadata_version.store,
        })
    }

    pub(super) fn end_hydration(&mut self, id: ShipmentId, is_whole: bool) {
        let record = &self.shipping.records[&id];
        let Some(&HydrationJob { id: volume, .. }) = record.hydration_job() else { return };
        let is_hydrating =
            |&id: &_| self.volumes.get(id).is_some_and(|it| it.record.info.hydration.get().is_some());
        let Some(volume) = volume.filter(is_hydrating) else { return };
        self.volumes.revise(&mut self.cx, &mut self.sessions, volume, |info| {
            let given_up = info.hydration.map(|it| Hydration { is_given_up: true, ..it });
            info.hydration = if is_whole { Added::default() } else { given_up };
        });
        if is_whole {
            // Trims make holes from now on, which a store that lacked this would have filled again.
            self.hide_growth_until_saved(volume);
        }
    }

    pub(super) fn hydration_warning(&self) -> Option<Warning> {
        let held_up = self.hydrations().find_map(|(id, job)| {
            let fault = self.shipping.under_way[&id].fault.as_ref().map(|why| why.message.clone());
            let why = self
                .check_has_mover()
                .err()
                .map(|_| NO_MOVER.into())
                .or(fault)
                .or_else(|| self.stall_of(id))?;
            Some((&self.hydrating_volume(job)?.info.name, why))
        });
        let (name, why) = held_up?;
        let warning = warning!(
            HydrationHeldUp,
            "Volume '{name}' cannot get all of its source, so some of its reads may wait or fail: {why}."
        );
        Some(warning.volume(name))
    }
}
