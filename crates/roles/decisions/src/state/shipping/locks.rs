//! Keeps targets and remotes under the root key. Each has a key that is made for it, and erased when it is replaced or removed.

use rand::Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;
use weir_commands::copies::Remote;
use weir_commands::shipments::Target;
use weir_core::VolumeId;
use weir_core::compat::{self, Gate};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::keys::Keys;
use crate::records::{Key, Locked, RemoteRecord, TargetRecord};

/// Where a target or a remote is stored.
#[derive(Clone, Copy)]
pub(super) struct Shelf {
    /// The number in its record's key.
    number: u64,
    lock: Option<VolumeId>,
}

pub(super) fn unlock<T: Clone + DeserializeOwned>(keys: &Keys, number: u64, it: &Locked<T>) -> (Shelf, T) {
    (Shelf { number, lock: it.key() }, it.open(|key| keys.of(key)).expect("it was opened with the keys"))
}

impl ControllerState {
    pub(super) fn store_target(&mut self, gate: Gate<11>, target: Target) -> Result<(), AdminError> {
        let (shelf, locked) =
            self.lock(gate, self.shipping.targets.get(&target.name).map(|it| it.0), &target)?;
        self.cx.put(Key::Target(shelf.number), &TargetRecord { gate, target: locked });
        self.shipping.targets.insert(target.name.clone(), (shelf, target));
        Ok(())
    }

    pub(super) fn store_remote(&mut self, gate: Gate<11>, remote: Remote) -> Result<(), AdminError> {
        let (shelf, locked) =
            self.lock(gate, self.shipping.remotes.get(&remote.name).map(|it| it.0), &remote)?;
        self.cx.put(Key::Remote(shelf.number), &RemoteRecord { gate, remote: locked });
        self.shipping.remotes.insert(remote.name.clone(), (shelf, remote));
        Ok(())
    }

    fn lock<T: Clone + Serialize>(
        &mut self,
        gate: Gate<11>,
        old: Option<Shelf>,
        it: &T,
    ) -> Result<(Shelf, Locked<T>), AdminError> {
        let number = old.map_or_else(|| self.cx.rng.random(), |it| it.number);
        let (lock, locked) = if self.keys.has_root() {
            let id = self.cell.take_volume_ids(&mut self.cx, 1)?.next().expect("one was asked for");
            let unsettled =
                || refusal!(Busy, "the controllers have no root key in common: see `weir status`");
            let key = self.keys.make_for(&mut self.cx, gate, self.began, id).ok_or_else(unsettled)?;
            (Some(id), Locked::Sealed { key: id, bytes: key.seal_record(compat::encode(it)) })
        } else {
            (None, Locked::Clear(it.clone()))
        };
        old.and_then(|it| it.lock).into_iter().for_each(|it| self.keys.erase(&mut self.cx, it));
        Ok((Shelf { number, lock }, locked))
    }

    pub(super) fn clear_shelf(&mut self, key_of: fn(u64) -> Key, Shelf { number, lock }: Shelf) {
        self.cx.delete(key_of(number));
        lock.into_iter().for_each(|it| self.keys.erase(&mut self.cx, it));
    }

    /// Seals those from before the cell had a root key.
    pub(super) fn lock_clear_ones(&mut self, gate: Gate<11>) {
        if !self.keys.has_root() || self.keys.root_for_new_keys(self.cx.now, self.began).is_none() {
            return;
        }
        let target = self.shipping.targets.values().find(|it| it.0.lock.is_none()).map(|it| it.1.clone());
        let remote = self.shipping.remotes.values().find(|it| it.0.lock.is_none()).map(|it| it.1.clone());
        let _until_the_next_tick =
            (target.map(|it| self.store_target(gate, it)), remote.map(|it| self.store_remote(gate, it)));
    }
}
