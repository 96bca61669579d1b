//! Which of the volumes that are being deleted are to be purged too.
//!
//! That is recorded as a second entry, which is `Going` under a name that no volume can have, and lasts as long as the
//! deletion does. A release that knows no purges finds no such volume and drops the entry, so the volume is only deleted.

use weir_core::compat;

use super::{Entry, Stage, VolumeIndex};

const SUFFIX: &str = " and purge";

impl VolumeIndex {
    /// Call this in the step that has recorded the volumes' deletion.
    pub fn purge_too(&mut self, names: &[String]) {
        for name in names {
            self.purges.insert(name.clone());
            self.changes.push((format!("n/{name}{SUFFIX}"), Some(compat::encode(&self.entries[name]))));
        }
    }

    pub fn to_purge_among(&self, names: &[String]) -> Vec<String> {
        names.iter().filter(|&name| self.purges.contains(name)).cloned().collect()
    }

    /// Call this when the name's entry changes, since its deletion has then been carried out or called off.
    pub(super) fn forget_purge(&mut self, name: &str) {
        if self.purges.remove(name) {
            self.changes.push((format!("n/{name}{SUFFIX}"), None));
        }
    }

    /// Takes in a name's record as it is read from the store.
    pub(super) fn apply_entry(&mut self, name: &str, mut entry: Option<Entry>) {
        if let Some(volume) = name.strip_suffix(SUFFIX) {
            match entry.take_if(|entry| entry.stage == Stage::Going) {
                Some(_) => self.purges.insert(volume.into()),
                None => self.purges.remove(volume),
            };
        }
        match entry {
            Some(entry) => self.entries.insert(name.into(), entry),
            None => self.entries.remove(name),
        };
    }
}
