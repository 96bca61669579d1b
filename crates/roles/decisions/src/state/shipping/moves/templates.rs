//! A clone that arrives begins as this cell's copy of its template. If there is none, one is made in a closed volume of its own.
//! A template that has been deleted is lent from such a volume too, for as long as clones are leaving.

use std::time::Duration;

use rand::Rng;
use weir_commands::copies::Original;
use weir_commands::identities::SnapshotIdentity;
use weir_commands::settings::Settings;
use weir_commands::shipments::ShipmentId;
use weir_commands::volumes::ClosedFor;
use weir_core::compat::Gate;
use weir_core::{FlashClass, VolumeId};
use weir_wire::types::VolumeInfo;
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::records::{Closed, Contents, Manifest, VersionKind, VolumeRecord};
use crate::state::shipping::copies::CopyOrder;
use crate::state::shipping::soundness::Wholeness;

const SWEEP_EVERY: Duration = Duration::from_secs(30);
/// The own name of a deleted snapshot while it is lent.
const LENT: &str = "lent";

pub(super) enum Start {
    /// The snapshot here that a copy begins with, and the one over there that it is compared with.
    With(Option<VolumeId>, Option<Original>),
    /// That shipment is making the template.
    After(ShipmentId),
}

/// Its clones may want different things of flash, and may have different tenants.
pub(in crate::state::shipping) fn settings_of_template(clone: &VolumeInfo) -> Settings {
    Settings { flash: FlashClass::Auto, tenant: None, ..Settings::of(clone) }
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
            if let Some(other) = self.shipment_of_template(*identity) {
                return Ok(Start::After(other));
            }
            let (holder, shipment) =
                (self.empty_holder_like(gate, manifest)?, ShipmentId(self.cx.rng.random()));
            let order = CopyOrder {
                volume: holder,
                remote: None,
                snapshot: original.clone(),
                begin_with: None,
                base: None,
                compared: 0..0,
                own_name: "template".into(),
                hold: None,
            };
            return self.start_copy(shipment, order).map(|()| Start::After(shipment));
        }
        // The volume may be a template itself, or be coming back to its clones.
        Ok(Start::With(self.snapshot_with(first.identity)?, Some(first.clone())))
    }

    fn shipment_of_template(&self, identity: SnapshotIdentity) -> Option<ShipmentId> {
        let mut awaited = self.shipping.moves.records.values().filter_map(|it| it.shipment);
        awaited.find(|id| {
            let job =
                self.shipping.records.get(id).filter(|it| it.end.is_none()).and_then(|it| it.copy_job());
            job.is_some_and(|it| it.hold.is_none() && it.snapshot.identity == identity)
        })
    }

    pub(in crate::state::shipping) fn holders(&self) -> impl Iterator<Item = &VolumeRecord> {
        self.volumes.listed_heads().map(|it| &it.record).filter(|it| it.is_closed_for(ClosedFor::Template))
    }

    /// Whether a volume that was to keep a template has got none, and is not getting one.
    fn is_spare(&self, holder: &VolumeRecord) -> bool {
        let is_written = |it: &Closed| matches!(it.contents, Contents::PartOf(id) if self.shipping.under_way.contains_key(&id));
        self.volumes.snapshots_of(&holder.info.name).next().is_none()
            && !holder.closed.get().is_some_and(is_written)
    }

    /// Returns the lasting identifier of a volume that can take the template. Nobody can foresee its name, and take that first.
    fn empty_holder_like(&mut self, gate: Gate<11>, manifest: &Manifest) -> Result<VolumeId, AdminError> {
        let settings = settings_of_template(&manifest.info);
        if let Some(spare) = self.holders().find(|it| self.is_spare(it) && Settings::of(&it.info) == settings)
        {
            return Ok(spare.lasting_id());
        }
        self.new_holder(gate, manifest.info.size_bytes, settings)
    }

    pub(in crate::state::shipping) fn new_holder(
        &mut self,
        gate: Gate<11>,
        size_bytes: u64,
        settings: Settings,
    ) -> Result<VolumeId, AdminError> {
        let name = format!("template-{:016x}", self.cx.rng.random::<u64>());
        let holder = self.create_with(gate, name, size_bytes, settings)?;
        self.close_empty(gate, holder, ClosedFor::Template);
        Ok(holder)
    }

    /// Gives a name to the deleted snapshot that a leaving volume shares with others that stay, so that a mover can read it.
    pub(super) fn lend_deleted_template(&mut self, gate: Gate<11>, head: VolumeId) -> Result<(), AdminError> {
        Gate::<12>::open(self.cluster_version())?;
        let (tree, own) = (self.versions.tree(), self.renamed_with(head));
        let is_shared = |&id: &VolumeId| {
            tree.subtree(id).any(|it| !own.contains(&it) && self.volumes[it].is_listed_head())
        };
        // The first snapshot that is carried has only ancestors that all the others have too.
        let first = self.volumes.snapshots_by_age(&self.volumes[head].record.info.name).first().copied();
        let ancestors = std::iter::successors(tree[first.unwrap_or(head)].parent(), |&it| tree[it].parent());
        let hidden = ancestors.take_while(|&it| tree[it].kind() == VersionKind::Hidden).find(is_shared);
        let Some(id) = hidden.filter(|&it| self.volumes[it].record.identity.get().is_some()) else {
            return Ok(());
        };
        let info = &self.volumes[head].record.info;
        // It keeps its tenant, against whose quota it counts, and a former one is not to see it again.
        if self.volumes[id].record.info.tenant.as_ref().is_some_and(|it| Some(it) != info.tenant.as_ref()) {
            return Ok(());
        }
        let holder =
            self.new_holder(gate, self.volumes[id].record.info.size_bytes, settings_of_template(info))?;
        let name = format!("{}@{LENT}", self.volumes[holder].record.info.name);
        self.versions.reveal(&mut self.cx, &mut self.sessions, &mut self.volumes, id, name);
        Ok(())
    }

    fn is_deleted_template(&self, id: VolumeId) -> bool {
        let record = &self.volumes[id].record;
        record.info.name.split_once('@').is_some_and(|(holder, own_name)| {
            own_name == LENT && self.holders().any(|it| it.info.name == holder)
        })
    }

    /// Returns how much the other cell would get, if the snapshot is one that has been deleted and is lent.
    pub(super) fn bytes_of_deleted_template(&self, id: VolumeId) -> Option<u64> {
        let holding = &self.volumes[id].record.holding;
        self.is_deleted_template(id).then(|| holding.kept_bytes.saturating_add(holding.inherited_bytes))
    }

    /// Whether this is a deleted snapshot without which a volume is better copied: it may have lost blocks, or the volume has
    /// replaced over a quarter of it.
    pub(super) fn is_a_burden(&self, id: VolumeId, inherited_bytes: u64) -> bool {
        self.bytes_of_deleted_template(id)
            .is_some_and(|bytes| inherited_bytes < bytes / 4 * 3 || self.wholeness_of(id) != Wholeness::Whole)
    }

    /// Deletes the copies of templates from which no volume comes any more, and hides those that have been lent.
    pub(super) fn sweep_templates(&mut self) {
        let now = self.cx.now;
        if now < self.shipping.moves.next_sweep_at || self.has_moves() || self.may_restores_need_a_template()
        {
            return;
        }
        let moves = &mut self.shipping.moves;
        moves.next_sweep_at = now + SWEEP_EVERY;
        moves.failures.retain(|_, (at, _)| now - *at < 10 * SWEEP_EVERY);
        let is_needless = |&head: &VolumeId| {
            let (all, tree) = (self.renamed_with(head), self.versions.tree());
            let has_clones = all.iter().any(|&it| tree.children(it).any(|child| !all.contains(&child)));
            let is_lent = all.iter().any(|&it| self.is_deleted_template(it));
            (is_lent || !has_clones) && all.iter().all(|&it| self.check_may_go(it).is_ok())
        };
        for head in Vec::from_iter(self.holders().map(|it| it.info.id).filter(is_needless)) {
            let _until_the_next_sweep = self
                .cell
                .outdate_volume_list(&mut self.cx)
                .and_then(|()| self.delete_with_snapshots(head, false));
        }
    }
}
