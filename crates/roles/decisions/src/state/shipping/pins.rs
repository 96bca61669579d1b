//! Every shipment that reads a backup pins it in its bucket, since any cell of any cluster may delete it meanwhile.

use rand::Rng;
use weir_commands::shipments::hydration::{PinBackup, pin_of, pinned_by};
use weir_commands::shipments::{Found, Question, ShipmentId};
use weir_core::compat::Added;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Job, ShipmentRecord};

impl ControllerState {
    pub(super) fn draw_pin(&mut self, record: &mut ShipmentRecord) {
        if record.backup_read().is_some() {
            record.pin = Added::if_switched_on(self.cell.cluster_version(), ShipmentId(self.cx.rng.random()));
        }
    }

    /// Before version 12 only an instant restore has a pin, under its own identifier.
    pub(super) fn pin_of_reader(&self, id: ShipmentId) -> Option<ShipmentId> {
        let record = &self.shipping.records[&id];
        record.pin.get().copied().or(record.hydration_job().map(|_| id))
    }

    /// Whether a shipment that has not ended makes the backup, or has the pin, with that name. Two targets may be one bucket.
    pub(super) fn is_at_work_on(&self, name: &str) -> bool {
        self.shipping.records.iter().filter(|(_, it)| it.end.is_none()).any(|(&id, it)| {
            match self.pin_of_reader(id).zip(it.backup_read()) {
                Some((pin, backup)) => pin_of(pin, backup).0 == name,
                None => it.backup_read().is_none() && it.backup_name() == name,
            }
        })
    }

    /// Returns `None` until a mover has answered. An instant restore whose backup cannot be pinned ends.
    pub fn pin_backup(&mut self, PinBackup { number, id, .. }: PinBackup) -> Result<Option<()>, AdminError> {
        self.gate_of_shipping()?;
        let unknown = || refusal!(NoSuchShipment, "there is no shipment {id} that reads a backup");
        let record = self.shipping.records.get(&id).ok_or_else(unknown)?;
        let (backup, is_instant) =
            (record.backup_read().ok_or_else(unknown)?, record.hydration_job().is_some());
        let has_ended = record.end.clone().transpose()?.is_some();
        let is_needless = has_ended || record.hydration_job().is_some_and(|job| job.is_pinned);
        let Some(pin) = self.pin_of_reader(id).filter(|_| !is_needless) else { return Ok(Some(())) };
        let question = Question::Pin(self.shipping.target(&record.target)?.clone(), backup.clone(), pin);
        match self.ask_mover(number, question) {
            Ok(Some(Found::Pinned)) => {
                if let Job::Hydrate(job) = &mut self.shipping.record_mut(id).job {
                    job.is_pinned = true;
                    self.save_shipment(id);
                }
                Ok(Some(()))
            }
            Err(why) if is_instant && !why.class.is_worth_retrying() => {
                self.end_shipment(id, Err(why.clone()));
                Err(why)
            }
            unanswered => unanswered.map(|_| None),
        }
    }

    /// Every reader ends with a release, of which an operator need hear only if it has stalled or failed.
    pub(super) fn is_quiet_release(&self, id: ShipmentId) -> bool {
        let record = &self.shipping.records[&id];
        pinned_by(record.backup_name()).is_some()
            && record.end.as_ref().map_or_else(|| self.stall_of(id).is_none(), Result::is_ok)
    }

    pub(super) fn release_pin(&mut self, id: ShipmentId) {
        let record = &self.shipping.records[&id];
        if let Some((pin, backup)) = self.pin_of_reader(id).zip(record.backup_read()) {
            let (gate, target, (name, place)) = (record.gate, record.target.clone(), pin_of(pin, backup));
            self.delete_backup(gate, &target, name, place);
        }
    }
}
