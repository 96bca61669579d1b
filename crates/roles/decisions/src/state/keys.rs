//! Gives extents their keys, erases a volume's key with the last that needs it, and replaces the root key.

use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_format::protection::{ExtentKey, VolumeKey};
use weir_wire::control::keys::ShowRootKeys;

use super::ControllerState;
use crate::keys::RootKeys;

const MOST_HEIRS_NAMED: usize = 3;

impl ControllerState {
    /// Every extent that the controller opens gets its key here. Nothing may be written to it before it has been saved.
    pub(super) fn key_for_new_extent(&mut self, creator: VolumeId) -> Added<9, ExtentKey> {
        let Some(key) = self.cx.new_extent_key(self.cell.version_of_slots(&self.cx)) else {
            return Added::default();
        };
        Added::always(self.volume_key(creator).map_or(key, |volume_key| key.encrypting(volume_key)))
    }

    /// An owner needs its volume's key for the extents that it opens on credit.
    pub(super) fn key_for_owner(&mut self, id: VolumeId) -> Added<11, VolumeKey> {
        let key = (!self.volumes[id].record.info.is_snapshot).then(|| self.volume_key(id)).flatten();
        key.map(|key| Added::if_switched_on(self.cell.cluster_version(), key)).unwrap_or_default()
    }

    fn volume_key(&mut self, creator: VolumeId) -> Option<VolumeKey> {
        let gate = Gate::open(self.cell.cluster_version()).ok()?;
        self.keys.make_for(&mut self.cx, gate, self.began, creator)
    }

    /// This ends each step, so a key goes in the same batch as the last record that needed it.
    pub(super) fn erase_unneeded_keys(&mut self) {
        for creator in self.cx.take_creators_with_deletions() {
            if self.volumes.get(creator).is_some() || self.keys.of(creator).is_none() {
                continue;
            }
            match self.extents.first_by(creator) {
                Some(_) => _ = self.keys.outliving.insert(creator),
                None => self.keys.erase(&mut self.cx, creator),
            }
        }
    }

    /// Whether a head has inherited extents that need another volume's key. Those of its own earlier heads do not count.
    pub(super) fn keeps_anothers_key(&self, head: VolumeId) -> bool {
        let (version, lasting_id) = (&self.versions.tree()[head], self.volumes[head].record.lasting_id());
        let mut of_others = version.kept_spans().filter(|span| span.creator < lasting_id);
        // A run that has been merged with later births is under their creator's key.
        of_others.any(|span| {
            self.keys.of(span.creator).is_some()
                && (self.extents.log_within(span).next().is_some()
                    || self.extents.cold_within(span).next().is_some())
        })
    }

    /// Returns a few of the volumes and snapshots for whose sake the key of a purged volume remains.
    pub(super) fn heirs_of_keys(&self) -> Vec<String> {
        let tree = self.versions.tree();
        let heir_of = |&creator: &VolumeId| {
            let keeper = tree.keeper_of(self.extents.anchor_of(self.extents.first_by(creator)?))?;
            let mut versions = tree.subtree(keeper).filter_map(|id| Some(&self.volumes.get(id)?.record));
            let first = versions.find(|it| it.is_listed || it.purged_at.is_some() && !it.is_remains())?;
            let volume = first.info.name.split('@').next().and_then(|name| self.volumes.find(name).ok());
            let lasting_id =
                volume.filter(|_| first.is_listed).map_or(first, |id| &self.volumes[id].record).lasting_id();
            (creator < lasting_id).then(|| first.info.name.clone())
        };
        self.keys.outliving.iter().filter_map(heir_of).take(MOST_HEIRS_NAMED).collect()
    }

    pub fn note_own_root_keys(&mut self, roots: &RootKeys) {
        self.keys.set_roots(roots);
    }

    pub fn note_root_keys(&mut self, ShowRootKeys { name, cell, list, .. }: ShowRootKeys) {
        if cell == self.cell.id() {
            self.keys.note_standby(self.cx.now, &name, list);
        }
    }

    /// One batch is saved before the next is made, so that other changes do not wait behind many.
    pub(super) fn replace_root_key(&mut self) {
        let Ok(gate) = Gate::open(self.cell.cluster_version()) else { return };
        if self.takes_commands()
            && self.are_keys_saved()
            && self.keys.wrap_again(&mut self.cx, gate, self.began)
        {
            self.keys_ticket = Some(self.ask_to_save());
        }
    }

    /// Whether the recorders have the keys as the store has them, so that a former root key is not needed if that is lost.
    pub(super) fn are_keys_saved(&self) -> bool {
        self.nodes.is_term_saved() && self.keys_ticket.is_none_or(|ticket| self.nodes.is_saved(ticket))
    }
}
