//! Lets restored clones share a template again. `journal/bugs/restored-clones-do-not-fit.md` has the design.
//!
//! The first restore of a family is a plain one. When another volume's backup of that family follows, a template is made of the
//! blocks that the two have in common. Each further volume begins as that, and is compared with its backup wherever that reaches.
//! So no volume's contents depend on what the template holds, and one that cannot be made only costs the sharing.

use std::collections::BTreeMap;

use rand::Rng;
use weir_commands::settings::Settings;
use weir_commands::shipments::{Backup, Sharing, ShipmentId};
use weir_commands::snapshots::{CreateSnapshots, volume_name_of};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use super::moves::templates::settings_of_template;
use super::soundness::Wholeness;
use crate::ownership::resize;
use crate::records::{Contents, Job, ShipmentRecord};

/// The snapshots that are being taken of the templates which these shipments have filled.
pub(super) type Cuts = BTreeMap<ShipmentId, CreateSnapshots>;

/// A snapshot's identity stands for its contents in every cell, so a template is found by its name.
fn own_name_of_template(backup: &Backup) -> String {
    format!("family-{}", backup.place.family)
}

fn restore_of(record: &ShipmentRecord) -> Option<(&Backup, Option<VolumeId>, Option<&Sharing>)> {
    let Job::Restore { backup, id, sharing, .. } = &record.job else { return None };
    Some((backup, *id, sharing.get()))
}

impl ControllerState {
    /// Returns false while a restore waits for its template.
    pub(super) fn decide_on_sharing(&mut self, id: ShipmentId) -> bool {
        let record = &self.shipping.records[&id];
        let (Some((backup, Some(head), None)), Ok(gate)) =
            (restore_of(record), Gate::open(self.cluster_version()))
        else {
            return true;
        };
        let (backup, is_fresh) = (backup.clone(), record.saved_bytes == 0);
        let begun = match is_fresh && self.check_can_restore(record, Default::default()).is_ok() {
            true => self.begin_as_template(id, &backup, head),
            false => Ok(Some((head, Sharing::Nothing))),
        };
        let begun =
            begun.inspect_err(|why| tracing::info!(shipment = %id, %why, "a restore shares no template"));
        let Some((head, decision)) = begun.unwrap_or(Some((head, Sharing::Nothing))) else { return false };
        if let Job::Restore { id, sharing, .. } = &mut self.shipping.record_mut(id).job {
            (*id, *sharing) = (Some(head), Added::new(gate, decision));
        }
        self.save_shipment(id);
        true
    }

    /// Returns the volume's head, which may be a new one. Nothing has changed for the volume if this fails.
    fn begin_as_template(
        &mut self,
        id: ShipmentId,
        backup: &Backup,
        head: VolumeId,
    ) -> Result<Option<(VolumeId, Sharing)>, AdminError> {
        let info = self.volumes[head].record.info.clone();
        let (settings, own_name) = (settings_of_template(&info), own_name_of_template(backup));
        let fits = |holder: VolumeId| {
            let holder = self.volumes.get(holder).map(|it| &it.record.info);
            holder.is_some_and(|it| Settings::of(it) == settings && it.size_bytes <= backup.size_bytes)
        };
        let holders = self.holders().filter(|it| fits(it.info.id));
        let whole = holders
            .filter_map(|it| self.volumes.find_snapshot(&format!("{}@{own_name}", it.info.name)).ok())
            .find(|&it| self.wholeness_of(it) == Wholeness::Whole);
        if let Some(template) = whole {
            let head = self.reset_closed(head, Some(template))?;
            self.volumes.revise(&mut self.cx, &mut self.sessions, head, |it| resize(it, info.size_bytes));
            self.hide_growth_until_saved(head);
            self.note_contents(head, Contents::PartOf(id));
            return Ok(Some((
                head,
                Sharing::BeginsAsTemplate(self.volumes[template].record.info.size_bytes),
            )));
        }
        let own = &self.shipping.records[&id];
        let (mut making, mut siblings, mut in_vain, mut has_tried) = (None, Vec::new(), Vec::new(), false);
        for (&other, record) in self.shipping.records.iter().filter(|(_, it)| it.target == own.target) {
            match restore_of(record).filter(|it| it.0.place.family == backup.place.family) {
                Some((it, _, Some(Sharing::MakesTemplate(with)))) if self.has_come_to_nothing(other) => {
                    has_tried |= it.name == backup.name;
                    in_vain.push(&with.name);
                }
                Some(_) if self.has_come_to_nothing(other) => {}
                Some((_, Some(holder), Some(Sharing::MakesTemplate(_)))) if fits(holder) => {
                    making = Some((other, holder))
                }
                Some((it, _, Some(_))) if volume_name_of(&it.name) != volume_name_of(&backup.name) => {
                    siblings.push(it)
                }
                _ => {}
            }
        }
        // Either backup may have spoilt a template. So neither takes the same part in another, and later restores try others.
        let sibling = siblings.into_iter().rfind(|it| !has_tried && !in_vain.contains(&&it.name));
        match (making, sibling.cloned()) {
            (Some((making, holder)), _) => self.go_on_making(making, holder, &own_name).map(|()| None),
            (None, Some(sibling)) => self.begin_template(id, backup, sibling, settings).map(|()| None),
            (None, None) => Ok(Some((head, Sharing::Nothing))),
        }
    }

    fn has_come_to_nothing(&self, id: ShipmentId) -> bool {
        matches!(self.shipping.records[&id].end, Some(Err(_)))
            || self.shipping.under_way.contains_key(&id) && self.long_stall_of(id).is_some()
    }

    fn begin_template(
        &mut self,
        wanted_by: ShipmentId,
        backup: &Backup,
        sibling: Backup,
        settings: Settings,
    ) -> Result<(), AdminError> {
        let ShipmentRecord { gate, target, .. } = self.shipping.records[&wanted_by].clone();
        let sharing = Added::new(Gate::open(self.cluster_version())?, Sharing::MakesTemplate(sibling.into()));
        self.check_can_record(3)?;
        let (holder, id) =
            (self.new_holder(gate, backup.size_bytes, settings)?, ShipmentId(self.cx.rng.random()));
        self.note_contents(holder, Contents::PartOf(id));
        let volume = self.volumes[holder].record.info.name.clone();
        self.add_shipment(
            gate,
            id,
            target,
            Job::Restore { backup: backup.clone(), volume, id: Some(holder), sharing },
        );
        Ok(())
    }

    /// Takes the template's snapshot once it has been filled.
    fn go_on_making(&mut self, id: ShipmentId, holder: VolumeId, own_name: &str) -> Result<(), AdminError> {
        let Some(end) = self.shipping.records[&id].end.clone() else { return Ok(()) };
        end?;
        if self.volumes[holder].record.closed.get().is_none_or(|it| it.contents != Contents::PartOf(id)) {
            return Err(refusal!(Failed, "its template cannot be used"));
        }
        let call = self.shipping.template_cuts.remove(&id);
        let call = call.unwrap_or_else(|| self.call_to_cut(&[holder], own_name, self.shipping.unix_seconds));
        match self.go_on_cutting(&call) {
            Ok(None) => _ = self.shipping.template_cuts.insert(id, call),
            Ok(Some(made)) => {
                self.note_contents(holder, Contents::Snapshot(made[0]));
                self.tell_movers();
            }
            Err(why) => return Err(why),
        }
        Ok(())
    }

    pub(super) fn may_restores_need_a_template(&mut self) -> bool {
        let super::Shipping { records, template_cuts, .. } = &mut self.shipping;
        template_cuts.retain(|id, _| records.contains_key(id));
        let mut restores = records.values().filter(|it| it.end.is_none()).filter_map(restore_of);
        restores.any(|(.., sharing)| matches!(sharing, None | Some(Sharing::MakesTemplate(_))))
    }
}
