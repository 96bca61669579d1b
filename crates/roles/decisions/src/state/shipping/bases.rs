//! Chooses the earlier backup that a new one builds on.
//!
//! A backup keeps its base's packs, also where it covers their blocks. So only a volume's own base is taken whole. Any other gives
//! just what it has in common with a snapshot that the volume may hold, and nobody's data outlives its backups in another's.

use weir_commands::shipments::{Base, ShipmentId};
use weir_commands::snapshots::volume_name_of;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};

use super::ControllerState;
use crate::records::{BackupJob, Cut};

/// The later ones have more of what the volume holds.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Relative {
    Sibling,
    Template,
    Itself,
}

impl ControllerState {
    /// Returns the nearest of a snapshot's ancestors that belongs to another volume.
    pub(super) fn template_of(&self, snapshot: VolumeId) -> Option<VolumeId> {
        let volume_of = |id: VolumeId| volume_name_of(&self.volumes[id].record.info.name);
        let mut ancestors =
            std::iter::successors(Some(snapshot), |&it| self.versions.tree().get(it)?.parent());
        ancestors.find(|&it| volume_of(it) != volume_of(snapshot))
    }

    /// Chooses its base, unless that has been done. Returns false if a better one is on its way.
    pub(super) fn begin_backup(&mut self, id: ShipmentId) -> bool {
        let (job, target) = (self.backup_job(id), &self.shipping.records[&id].target);
        let Some(own) = job.cut.as_ref().filter(|_| !job.is_begun) else { return true };
        let template = job.template.get().copied().flatten();
        let listed_template =
            template.and_then(|it| self.volumes.listed_snapshot(it)).map(|it| &it.record.info);
        let source = listed_template.and_then(|it| self.volumes.named(volume_name_of(&it.name)));
        let source = source.map(|it| it.record.lasting_id());
        let others = self.shipping.records.values().filter(|it| it.target == *target);
        let (mut best, mut is_kin_begun) = (None, false);
        for (record, other) in others.filter_map(|it| Some((it, it.backup_job()?))) {
            let relative = match other.volume {
                volume if volume == job.volume => Relative::Itself,
                volume if Some(volume) == source => Relative::Template,
                _ if template.is_some() && other.template == job.template => Relative::Sibling,
                _ => continue,
            };
            let is_running = other.is_begun && record.end.is_none();
            if is_running && relative == Relative::Itself {
                return false;
            }
            is_kin_begun |= is_running;
            let cut = other.cut.as_ref().filter(|it| self.volumes.listed_snapshot(it.snapshot).is_some());
            if let Some(cut) = cut.filter(|_| other.is_base && best.is_none_or(|(it, _, _)| relative > it)) {
                best = Some((relative, other, cut));
            }
        }
        if best.is_none() && is_kin_begun {
            return false;
        }
        let gate = Gate::open(self.cluster_version()).ok();
        let choice = best.and_then(|(relative, other, cut)| {
            let common = match relative {
                Relative::Itself if cut.backup.tenant != own.backup.tenant => own.snapshot,
                Relative::Itself if gate.is_some() && may_hold_a_sibling(other) => own.snapshot,
                Relative::Itself => return Some((cut.clone(), Added::default())),
                _ => listed_template.map_or(own.snapshot, |it| it.id),
            };
            Some((cut.clone(), Added::new(gate?, common)))
        });
        let job = self.backup_job_mut(id);
        if let Some(((base, common), own)) = choice.zip(job.cut.as_mut()) {
            own.backup.place.family = base.backup.place.family;
            (job.base, job.common) = (Some(base), common);
        }
        job.is_begun = true;
        self.save_shipment(id);
        true
    }

    /// The backup's own snapshot stands in for a template that has been deleted meanwhile.
    pub(super) fn base_for_mover(&self, job: &BackupJob) -> Option<Base> {
        let (Cut { snapshot, backup }, own) =
            (job.base.clone()?, self.export_of(job.cut.as_ref()?.snapshot)?);
        let common = job.common.map(|it| self.export_of(it).unwrap_or(own));
        Some(Base { export: self.export_of(snapshot)?, backup, common })
    }
}

/// Before version 12 a clone's backup took a sibling's whole, and each later one has kept that.
fn may_hold_a_sibling(job: &BackupJob) -> bool {
    job.template.get().is_none() && job.kin != volume_name_of(&job.name)
}
