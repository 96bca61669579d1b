//! Holds a name that is freed under a client which knows nothing else of its volume.
//!
//! That client would take the name's next bearer for its own, and Weir cannot tell it from a new one. So the name is given out
//! again only at an operator's word. The directory learns of it in the list that frees the name.

use std::collections::{BTreeMap, BTreeSet};

use weir_commands::names::ReleaseNames;
use weir_core::VolumeId;
use weir_core::compat::{ClusterVersion, Gate};
use weir_wire::types::uses::HeldNames;

use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::{HeldNamesRecord, Key};

impl Volumes {
    pub fn inherit_held_names(&mut self, records: BTreeMap<VolumeId, HeldNamesRecord>) {
        let each =
            records.into_iter().flat_map(|(id, record)| record.names.into_iter().map(move |name| (name, id)));
        self.held_names = HeldNames(each.collect());
    }

    pub fn held_names(&self) -> &HeldNames {
        &self.held_names
    }

    /// Call this before a volume or a snapshot loses its name.
    pub fn hold_name_if_used(
        &mut self,
        cx: &mut Context,
        sessions: &Sessions,
        version: ClusterVersion,
        id: VolumeId,
    ) {
        if let Ok(gate) = Gate::open(version)
            && self[id].record.is_listed
            && self.is_known_by_name(cx.now, sessions, id)
        {
            let name = self[id].record.info.name.clone();
            tracing::warn!(name, "holding a name that is freed under a client");
            self.hold_names(cx, gate, id, vec![name]);
        }
    }

    pub fn hold_names(&mut self, cx: &mut Context, gate: Gate<11>, bearer: VolumeId, names: Vec<String>) {
        let each = names.into_iter().flat_map(|name| [self.held_names.0.insert(name, bearer), Some(bearer)]);
        BTreeSet::from_iter(each.flatten()).into_iter().for_each(|id| self.save_held_names(cx, gate, id));
    }

    /// Releases the names of a volume's snapshots.
    pub fn release_names_of(&mut self, cx: &mut Context, gate: Gate<11>, volume: &str) {
        let names = HeldNames(self.held_names.barring(volume).map(|(name, id)| (name.clone(), id)).collect());
        self.release_names(cx, &ReleaseNames { gate, names });
    }

    /// Returns whether any of them was held.
    pub fn release_names(&mut self, cx: &mut Context, ReleaseNames { gate, names }: &ReleaseNames) -> bool {
        let released = self.held_names.0.extract_if(.., |name, id| names.0.get(name) == Some(id));
        let bearers = BTreeSet::from_iter(released.map(|(_, id)| id));
        bearers.iter().for_each(|&id| self.save_held_names(cx, *gate, id));
        !bearers.is_empty()
    }

    /// A volume that has been brought back under its name is what its clients ask for.
    pub fn take_name_back(&mut self, cx: &mut Context, version: ClusterVersion, id: VolumeId) {
        let names = HeldNames([(self[id].record.info.name.clone(), id)].into());
        Gate::open(version)
            .into_iter()
            .for_each(|gate| _ = self.release_names(cx, &ReleaseNames { gate, names: names.clone() }));
    }

    fn save_held_names(&self, cx: &mut Context, gate: Gate<11>, id: VolumeId) {
        let names = Vec::from_iter(self.held_names.0.iter().filter(|it| *it.1 == id).map(|it| it.0.clone()));
        match names.is_empty() {
            true => cx.delete(Key::HeldNames(id)),
            false => cx.put(Key::HeldNames(id), &HeldNamesRecord { gate, names }),
        }
    }
}
