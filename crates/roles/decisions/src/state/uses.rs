//! The calls that keep and read the record of uses, and the names that are held.

use std::time::Duration;

use weir_commands::names::ReleaseNames;
use weir_commands::seen::no_longer_the_same;
use weir_core::compat::Added;
use weir_core::{FencingToken, StoreId, VolumeId};
use weir_wire::AdminError;
use weir_wire::control::{NoName, ReportUses};
use weir_wire::types::VolumeInfo;
use weir_wire::types::writers::OpenClient;

use super::ControllerState;
use crate::ownership::Action;

impl ControllerState {
    /// There is none until every gateway serves anchors.
    pub fn store_of_anchors(&self) -> Added<11, StoreId> {
        Added::if_switched_on(self.cell.cluster_version(), self.cx.metadata_version.store)
    }

    pub fn name_at_anchor(&self, lasting_id: VolumeId, store: StoreId) -> Result<String, NoName> {
        match store == self.cx.metadata_version.store {
            true => self.volumes.name_of(lasting_id).ok_or(NoName::Gone),
            false => Err(NoName::OtherStore),
        }
    }

    pub fn note_uses(&mut self, mut call: ReportUses) -> Vec<FencingToken> {
        // The other cell has been given the uses of a volume that has departed, and would not learn of another.
        let late = call.arrivals.extract_if(.., |it| !it.is_served && self.belongs_to_departed(it.volume));
        let late = Vec::from_iter(late.map(|it| it.user.id.fencing_token));
        [late, self.sessions.note_uses(&mut self.cx, &mut self.volumes, call)].concat()
    }

    /// Returns for how long to wait before one of these volumes is refused, if a client may be just leaving it.
    pub fn patience_for(&self, ids: &[VolumeId]) -> Option<Duration> {
        ids.iter().filter_map(|&id| self.sessions.patience_for(id)).max()
    }

    pub(super) fn absent_clients(&self, ids: &[VolumeId]) -> Added<11, Vec<(String, OpenClient)>> {
        let mut absent =
            Vec::from_iter(ids.iter().flat_map(|&id| self.sessions.absent_clients(self.cx.now, id)));
        self.volumes.hide_tokens_of_movers(&mut absent);
        if absent.is_empty() {
            Added::default()
        } else {
            Added::if_switched_on(self.cell.cluster_version(), absent)
        }
    }

    pub fn infos_of(&self, ids: &[VolumeId]) -> Vec<VolumeInfo> {
        ids.iter().filter_map(|&id| Some(self.volumes.get(id)?.record.info.clone())).collect()
    }

    /// Fails if one of the volumes has got another tenant while a command waited. Its caller's scope was checked before that.
    pub fn check_same_tenants(&self, before: &[VolumeInfo]) -> Result<(), AdminError> {
        let is_given_away =
            |it: &&VolumeInfo| self.volumes.get(it.id).is_some_and(|now| now.record.info.tenant != it.tenant);
        before.iter().find(is_given_away).map_or(Ok(()), |it| Err(no_longer_the_same(&it.name)))
    }

    /// Whoever acts on a success must do so in the same step.
    pub fn check_unused(&self, ids: &[VolumeId], advice: &str) -> Result<(), AdminError> {
        self.volumes.check_unused(self.cx.now, &self.sessions, ids, None, advice)
    }

    /// Foresees that check for the time when the attachment with this `key` has ended.
    pub fn check_unused_after_detach(&self, id: VolumeId, key: Option<&str>) -> Result<(), AdminError> {
        let mut all = self.volumes.get(id).into_iter().flat_map(|it| it.record.writers.attachments.all());
        let leaving = key.and_then(|key| all.find(|it| it.key() == Some(key))).map(|it| it.id);
        self.volumes.check_unused(self.cx.now, &self.sessions, &[id], leaving, "")
    }

    /// Returns the volume and its snapshots, which a rename gives new names.
    pub fn renamed_with(&self, id: VolumeId) -> Vec<VolumeId> {
        let snapshots =
            self.volumes.get(id).into_iter().flat_map(|it| self.volumes.snapshots_of(&it.record.info.name));
        self.volumes.get(id).map(|_| id).into_iter().chain(snapshots).collect()
    }

    pub fn check_name_unused(&self, id: VolumeId) -> Result<(), AdminError> {
        self.check_allows(id, Action::Rename)?;
        self.volumes.check_names_unused(self.cx.now, &self.sessions, &self.renamed_with(id))
    }

    pub(super) fn hold_name_if_used(&mut self, id: VolumeId) {
        self.volumes.hold_name_if_used(&mut self.cx, &self.sessions, self.cell.cluster_version(), id);
    }

    pub fn release_names(&mut self, call: &ReleaseNames) -> Result<(), AdminError> {
        self.cell.check_store(self.cx.now)?;
        if self.volumes.release_names(&mut self.cx, call) && self.cx.config.has_directory {
            self.cell.outdate_volume_list(&mut self.cx)?;
        }
        Ok(())
    }
}
