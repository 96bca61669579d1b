//! A clone that arrives begins as this cell's copy of its template. If there is none, one is made in a closed volume of its own.

use std::time::Duration;

use rand::Rng;
use weir_commands::copies::Original;
use weir_commands::holds::SnapshotIdentity;
use weir_commands::settings::Settings;
use weir_commands::shipments::ShipmentId;
use weir_commands::volumes::ClosedFor;
use weir_core::compat::Gate;
use weir_core::{FlashClass, VolumeId};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Contents, Manifest};
use crate::state::shipping::copies::CopyOrder;
use crate::state::shipping::soundness::Wholeness;

const SWEEP_EVERY: Duration = Duration::from_secs(30);

pub(super) enum Start {
    /// The snapshot here that a copy begins with, and the one over there that it is compared with.
    With(Option<VolumeId>, Option<Original>),
    /// That shipment is making the template.
    After(ShipmentId),
}

impl ControllerState {
    /// Returns a snapshot with that identity, unless all of those have lost blocks. It looks at every snapshot, which is done
    /// only a few times for each move.
    pub(super) fn snapshot_with(&self, identity: SnapshotIdentity) -> Result<Option<VolumeId>, AdminError> {
        let all = self.volumes.iter().filter(|(_, it)| it.record.identity.get() == Some(&identity));
        let mut outcome = Ok(None);
        for (id, _) in all {
            match self.wholeness_of(id) {
                Wholeness::Whole => return Ok(Some(id)),
                Wholeness::Unknown => {
                    outcome = Err(refusal!(Busy, "the cell's copy of its template may have lost blocks"))
                }
                Wholeness::Damaged => {}
            }
        }
        outcome
    }

    /// Returns what the copy of the volume's `first` snapshot begins with.
    pub(super) fn template_for(
        &mut self,
        gate: Gate<11>,
        manifest: &Manifest,
        first: &Original,
    ) -> Result<Start, AdminError> {
        for (identity, original) in &manifest.ancestors {
            if let Some(found) = self.snapshot_with(*identity)? {
                return Ok(Start::With(Some(found), original.clone()));
            }
            let Some(original) = original else { continue };
            let name = format!("template-{}-{identity}", self.cell.id());
            // Its clones may want different things of flash.
            let settings = Settings { flash: FlashClass::Auto, ..Settings::of(&manifest.info) };
            let holder = match self.volumes.named(&name).map(|it| &it.record) {
                None => self
                    .create_with(gate, name.clone(), manifest.info.size_bytes, settings)
                    .inspect(|&it| self.close_empty(gate, it, ClosedFor::Template))?,
                Some(it) if !it.is_closed_for(ClosedFor::Template) => continue,
                Some(it) => match it.closed.get().map(|it| it.contents) {
                    Some(Contents::PartOf(other)) if self.shipping.under_way.contains_key(&other) => {
                        return Ok(Start::After(other));
                    }
                    _ => it.lasting_id(),
                },
            };
            let shipment = ShipmentId(self.cx.rng.random());
            // A copy that has lost blocks stays for as long as its clones do.
            let own_name = match self.volumes.snapshots_of(&name).next() {
                None => "template".into(),
                Some(_) => format!("template-{shipment}"),
            };
            let order = CopyOrder {
                volume: holder,
                remote: None,
                snapshot: original.clone(),
                begin_with: None,
                base: None,
                compared: 0..0,
                own_name,
                hold: None,
            };
            return self.start_copy(shipment, order).map(|()| Start::After(shipment));
        }
        // The volume may be a template itself, or be coming back to its clones.
        Ok(Start::With(self.snapshot_with(first.identity)?, Some(first.clone())))
    }

    /// Deletes the copies of templates from which no volume comes any more.
    pub(super) fn sweep_templates(&mut self) {
        let (now, moves) = (self.cx.now, &mut self.shipping.moves);
        if now < moves.next_sweep_at || !moves.records.is_empty() || !self.cx.config.has_directory {
            return;
        }
        moves.next_sweep_at = now + SWEEP_EVERY;
        moves.failures.retain(|_, (at, _)| now - *at < 10 * SWEEP_EVERY);
        let is_needless = |&head: &VolumeId| {
            let (all, tree) = (self.renamed_with(head), self.versions.tree());
            let has_clones = all.iter().any(|&it| tree.children(it).any(|child| !all.contains(&child)));
            !has_clones && all.iter().all(|&it| self.check_may_go(it).is_ok())
        };
        let holders = self
            .volumes
            .listed_heads()
            .map(|it| &it.record)
            .filter(|it| it.is_closed_for(ClosedFor::Template));
        for head in Vec::from_iter(holders.map(|it| it.info.id).filter(is_needless)) {
            let _until_the_next_sweep = self
                .cell
                .outdate_volume_list(&mut self.cx)
                .and_then(|()| self.delete_with_snapshots(head, false));
        }
    }
}
