//! How long a shipment that has ended is known. For an hour a repeat of its request finds it. After that the request starts
//! another, although the record may stay for whatever still needs it.

use std::time::Duration;

use rand::Rng;
use weir_commands::shipments::ShipmentId;

use super::ControllerState;
use crate::records::{Contents, Key, Moment, ShipmentRecord, VolumeRecord};

const REMEMBERED_FOR: Duration = Duration::from_secs(3600);

impl ControllerState {
    /// Whether it is listed, and stands for its request. One that has left an unusable volume does, since it says why.
    pub(super) fn is_remembered(&self, id: ShipmentId) -> bool {
        self.shipping.records.get(&id).is_some_and(|record| {
            !self.is_past_its_hour(record)
                || self.unfinished_volume_of(id).is_some_and(|it| it.is_listed && it.naming_request() == id.0)
        })
    }

    pub(super) fn may_forget(&self, id: ShipmentId) -> bool {
        let record = &self.shipping.records[&id];
        let is_awaited =
            || record.copy_job().is_some() && (self.is_in_round(id) || self.shipping.moves.awaits(id));
        self.is_past_its_hour(record)
            && self.unfinished_volume_of(id).is_none()
            && !is_awaited()
            && !self.is_last_failure(record)
    }

    /// Status warns of it until a later backup of its volume has ended.
    fn is_last_failure(&self, record: &ShipmentRecord) -> bool {
        let volume_of = |it: &ShipmentRecord| it.backup_job().map(|job| job.volume);
        let is_later = |it: &ShipmentRecord| {
            it.since > record.since
                && volume_of(it) == volume_of(record)
                && it.target == record.target
                && it.tells_of_backups()
        };
        self.failure_to_tell(record).is_some() && !self.shipping.records.values().any(is_later)
    }

    fn is_past_its_hour(&self, record: &ShipmentRecord) -> bool {
        let unix_seconds = record.ended_unix_seconds.get().copied().unwrap_or_default();
        record.end.is_some()
            && self.moment().since(Moment { clock: record.since, unix_seconds }) >= REMEMBERED_FOR
    }

    /// A deleted volume counts for as long as it can be brought back.
    fn unfinished_volume_of(&self, id: ShipmentId) -> Option<&VolumeRecord> {
        let record = &self.shipping.records[&id];
        let volume =
            &self.volumes.get(record.filled_volume().or_else(|| record.hydration_job()?.id)?)?.record;
        let is_part = volume.closed.get().is_some_and(|it| it.contents == Contents::PartOf(id));
        (is_part || volume.info.hydration.get().is_some()).then_some(volume)
    }

    /// An earlier shipment that had the identifier gets another, since it may be the base of the next backup.
    pub(super) fn free_identifier(&mut self, id: ShipmentId) {
        if let Some(earlier) = self.shipping.records.remove(&id) {
            let other = ShipmentId(self.cx.rng.random());
            self.cx.put(Key::Shipment(other), &earlier);
            self.shipping.records.insert(other, earlier);
        }
    }
}
