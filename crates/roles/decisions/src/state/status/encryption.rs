//! What operators are told about encryption.

use weir_commands::status::{EncryptionReport, RootKeyReport};
use weir_core::compat::{Added, Gate};
use weir_core::{VolumeId, slot};
use weir_wire::{Subject, Warning, warning};

use super::warnings::list;
use crate::state::ControllerState;

impl ControllerState {
    /// A cell without credentials, or at version 10, has nothing to say of it.
    fn if_encrypting<T>(&self, make: impl FnOnce() -> T) -> Added<11, T> {
        let gate = Gate::open(self.cell.cluster_version()).ok().filter(|_| self.cx.secrets.is_some());
        gate.map(|gate| Added::new(gate, make())).unwrap_or_default()
    }

    pub(super) fn encryption_report(&self) -> Added<11, EncryptionReport> {
        let report = |(id, volumes): (weir_format::protection::KeyId, usize)| RootKeyReport {
            id: id.to_string(),
            volumes: volumes as u64,
        };
        let is_wanted = |(id, _)| Some(id) == self.keys.wanted_by_all(self.cx.now);
        self.if_encrypting(|| EncryptionReport {
            clear_bytes: bytes_of(self.extents.clear_slots()),
            root_keys: self.keys.roots_in_use().map(report).collect(),
            is_root_key_settled: self.keys.roots_in_use().all(is_wanted) && self.are_keys_saved(),
            heirs_of_keys: Added::if_switched_on(self.cell.version_for_commands(), self.heirs_of_keys()),
        })
    }

    /// It counts what the volume and its snapshots keep, and what it shares with its ancestors.
    pub(super) fn clear_bytes_of(&self, id: VolumeId) -> Added<11, u64> {
        self.if_encrypting(|| {
            let (tree, mut keepers) = (self.versions.tree(), std::collections::BTreeSet::new());
            let snapshots = self.volumes.snapshots_of(&self.volumes[id].record.info.name);
            for first in snapshots.chain([id]).filter(|_| self.extents.clear_slots() > 0) {
                let mut ancestors = std::iter::successors(Some(first), |&it| tree[it].parent());
                ancestors.all(|it| keepers.insert(it));
            }
            bytes_of(keepers.into_iter().map(|it| self.volumes[it].kept.clear_slots).sum())
        })
    }

    pub(super) fn root_key_warning(&self) -> Option<Warning> {
        self.if_encrypting(|| ()).get()?;
        let (now, own) = (self.cx.now, self.cx.config.name.as_str());
        let lists = || self.keys.lists(now).map(|(name, list)| (name.unwrap_or(own), list));
        let names = Vec::from_iter(lists().map(|(name, _)| name));
        for (root, _) in self.keys.roots_in_use() {
            let lacking = Vec::from_iter(lists().filter(|it| !it.1.all.contains(&root)).map(|it| it.0));
            if !lacking.is_empty() {
                let warning = warning!(
                    RootKeyMissing,
                    "Root key {root} is in use, and is no longer among the credentials of {}. A controller cannot start \
                     without it, and no data can be read if all have stopped. Put it back in the file root-keys.",
                    list(lacking.iter().copied())
                );
                return Some(warning.naming(Subject::Controller, lacking));
            }
        }
        let warning = if self.keys.root_for_new_keys(now, self.began).is_none() {
            warning!(
                RootKeyMissing,
                "New data is not encrypted, because the controllers ({}) have no root key in common. Credentials from \
                 release 0.2.0 hold none. Renew the credentials of every controller.",
                list(names.iter().copied())
            )
        } else if self.keys.wanted_by_all(now).is_none() {
            let wish = |(name, list): (&str, &weir_wire::control::keys::RootKeyList)| match list.wanted {
                Some(id) => format!("{name} wants {id}"),
                None => format!("{name} cannot read its own"),
            };
            warning!(
                RootKeysDiffer,
                "The root key stays as it is until the controllers agree on one: {}. Give them all the same file \
                 root-keys, and credentials from the same authority, issued since it last revoked a controller.",
                Vec::from_iter(lists().map(wish)).join(", ")
            )
        } else {
            return None;
        };
        Some(warning.naming(Subject::Controller, names))
    }
}

fn bytes_of(slots: u64) -> u64 {
    slots * slot::BLOCK_BYTES as u64
}
