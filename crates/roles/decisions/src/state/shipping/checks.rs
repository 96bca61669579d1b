//! What the records of shipments, mirrors, moves and holds must agree on.
//!
//! No step may break these rules, which every test with assertions checks. A record that breaks one all the same costs only its
//! own job: a new leader ends that, and deletes no data for it.

use std::collections::BTreeSet;

use weir_commands::holds::{BACKUP_HOLD, HoldOwner, MIRROR_HOLD};
use weir_commands::mirrors::MirrorId;
use weir_commands::moves::MoveId;
use weir_commands::shipments::ShipmentId;
use weir_commands::snapshots::volume_name_of;
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Change, Job, Key, ShipmentRecord};

#[derive(Debug, PartialEq, Eq)]
enum Broken {
    Shipment(ShipmentId),
    Mirror(MirrorId),
    Move(MoveId),
    Hold(Gate<11>, VolumeId, String),
}

impl ControllerState {
    /// Call this at the start of a term.
    pub(in crate::state) fn end_broken_jobs(&mut self) {
        // The end of one job may begin another, such as the deletion of a backup from a target that is gone.
        for _ in 0..2 {
            for (broken, fault) in self.broken_records() {
                tracing::error!(
                    ?broken,
                    fault,
                    "a record does not agree with the others, so its job is ended"
                );
                let why = refusal!(Failed, "its record is damaged: {fault}");
                match broken {
                    Broken::Shipment(id) => self.cancel_for(id, why),
                    Broken::Mirror(id) => self.drop_broken_states(id),
                    Broken::Move(id) => self.fail_move(id, why),
                    Broken::Hold(gate, id, hold) => {
                        self.volumes.hold_for_shipment(&mut self.cx, gate, id, &hold, false)
                    }
                }
            }
        }
    }

    fn cancel_for(&mut self, id: ShipmentId, why: AdminError) {
        if self.shipping.under_way.contains_key(&id) {
            self.end_shipment(id, Err(why));
        }
    }

    /// It looks at every record, so only a build with debug assertions does it after each step.
    pub(in crate::state) fn assert_jobs_are_sound(&self, changes: &[Change]) {
        let may_break = |(key, _): &Change| match Key::parse(key) {
            Some(Key::Shipment(_) | Key::Mirror(_) | Key::Move(_) | Key::Target(_)) => true,
            Some(Key::Volume(id)) => {
                self.volumes.get(id).is_none_or(|it| it.record.info.is_snapshot) && self.has_jobs()
            }
            _ => false,
        };
        if cfg!(debug_assertions) && changes.iter().any(may_break) {
            assert_eq!(self.broken_records(), []);
        }
    }

    fn has_jobs(&self) -> bool {
        !self.shipping.under_way.is_empty() || self.has_mirrors() || self.has_moves()
    }

    fn broken_records(&self) -> Vec<(Broken, &'static str)> {
        let shipments = self.shipping.under_way.keys();
        let shipments = shipments.filter_map(|&id| {
            Some((Broken::Shipment(id), self.fault_of_shipment(&self.shipping.records[&id])?))
        });
        let mirrors = self.faults_of_mirrors().map(|(id, fault)| (Broken::Mirror(id), fault));
        let moves = self.faults_of_moves().map(|(id, fault)| (Broken::Move(id), fault));
        let holds = self.stray_holds().into_iter().map(|it| (it, "no job has that hold"));
        shipments.chain(mirrors).chain(moves).chain(holds).collect()
    }

    fn fault_of_shipment(&self, record: &ShipmentRecord) -> Option<&'static str> {
        let cut = record.backup_job().and_then(|job| job.cut.as_ref());
        match &record.job {
            Job::Copy(job) => (!job.name.contains('@')).then_some("it names no snapshot"),
            Job::Hydrate(_) => None,
            _ if self.shipping.target(&record.target).is_err() => Some("its target is gone"),
            _ => {
                cut.filter(|it| !self.has_hold(it.snapshot, BACKUP_HOLD)).map(|_| "its snapshot is not held")
            }
        }
    }

    pub(super) fn has_hold(&self, snapshot: VolumeId, hold: &str) -> bool {
        let holds = self.volumes.listed_snapshot(snapshot).and_then(|it| it.record.holds.get());
        holds.is_some_and(|it| it.0.contains_key(hold))
    }

    /// Nobody could release these.
    fn stray_holds(&self) -> Vec<Broken> {
        let under_way = self.shipping.under_way.keys().map(|id| &self.shipping.records[id]);
        let backed_up =
            BTreeSet::from_iter(under_way.filter_map(|it| Some(it.backup_job()?.cut.as_ref()?.snapshot)));
        let mirrored = self.volumes_of_all_mirrors();
        let mut strays = Vec::new();
        for (id, volume) in self.volumes.iter() {
            let holds = volume.record.holds.get().into_iter().flat_map(|it| &it.0);
            for (name, &owner) in holds {
                let HoldOwner::Shipment(gate) = owner else { continue };
                let head = self.volumes.named(volume_name_of(&volume.record.info.name));
                let head = head.map(|it| it.record.lasting_id());
                let has_job = match &**name {
                    BACKUP_HOLD => backed_up.contains(&id),
                    MIRROR_HOLD => head.is_some_and(|it| mirrored.contains(&it)),
                    _ => self.is_hold_of_move(name, head),
                };
                strays.extend((!has_job).then(|| Broken::Hold(gate, id, name.clone())));
            }
        }
        strays
    }
}
