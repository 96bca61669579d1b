//! The state of a cell that all threads of the gateway share. No request that succeeds waits for these locks.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use tokio::sync::Semaphore;
use weir_core::{CellId, MetadataVersion, StoreId, VolumeId};
use weir_wire::types::Counters;
use weir_wire::types::latency::Latencies;
use weir_wire::types::usage::Tally;

use super::ControllerProxy;
use super::unsaved_grants::UnsavedGrants;
use super::wallet::Wallet;

const UNPOISONED: &str = "nothing that holds the lock panics";

pub struct SharedCell {
    pub id: CellId,
    pub controllers: ControllerProxy,
    pub wallet: Wallet,
    /// Each permit is a mebibyte. A long merge must not hold up the flushes that journals are waiting for.
    pub memory_for_flushes: Semaphore,
    pub memory_for_merges: Semaphore,
    store: Mutex<Option<StoreId>>,
    seen: Mutex<Option<MetadataVersion>>,
    unsaved_grants: Mutex<UnsavedGrants>,
    totals: Mutex<(Counters, Latencies)>,
    /// What has been counted for each volume, and is in no renewal yet.
    tallies: Mutex<BTreeMap<VolumeId, Tally>>,
}

impl SharedCell {
    /// Either has room for the largest of its kind, and for small ones beside it.
    pub const MEBIBYTES_FOR_FLUSHES: u32 = 768;
    pub const MEBIBYTES_FOR_MERGES: u32 = 768;

    pub fn new(id: CellId, controllers: ControllerProxy) -> Self {
        let (wallet, store, seen, unsaved_grants, totals, tallies) = Default::default();
        let memory_for_flushes = Semaphore::new(Self::MEBIBYTES_FOR_FLUSHES as usize);
        let memory_for_merges = Semaphore::new(Self::MEBIBYTES_FOR_MERGES as usize);
        Self {
            id,
            controllers,
            wallet,
            memory_for_flushes,
            memory_for_merges,
            store,
            seen,
            unsaved_grants,
            totals,
            tallies,
        }
    }

    /// Returns the newest metadata version that any thread has seen.
    pub fn seen(&self) -> Option<MetadataVersion> {
        *self.seen.lock().expect(UNPOISONED)
    }

    /// Returns the store that has answered the last renewal.
    pub fn store(&self) -> Option<StoreId> {
        *self.store.lock().expect(UNPOISONED)
    }

    pub fn unsaved_grants(&self) -> MutexGuard<'_, UnsavedGrants> {
        self.unsaved_grants.lock().expect(UNPOISONED)
    }

    pub fn set_store(&self, store: StoreId) {
        *self.store.lock().expect(UNPOISONED) = Some(store);
    }

    /// Records the metadata version of an answer. The version from an earlier answer is kept if it is newer. It is
    /// also kept if it arrived after this call was sent, since the controller's present term has then not been
    /// checked against it.
    pub fn observe_version(&self, metadata_version: MetadataVersion, asked_with: Option<MetadataVersion>) {
        let is_superseded = |seen: MetadataVersion| {
            metadata_version.follows(seen)
                && (metadata_version.term_nonce == seen.term_nonce || Some(seen) == asked_with)
        };
        let mut seen = self.seen.lock().expect(UNPOISONED);
        if seen.is_none_or(is_superseded) {
            *seen = Some(metadata_version);
        }
    }

    /// Returns what the threads have counted and timed since the gateway started, as far as they have added it.
    pub fn totals(&self) -> (Counters, Latencies) {
        self.totals.lock().expect(UNPOISONED).clone()
    }

    pub fn add_tally(&self, volume: VolumeId, tally: &Tally) {
        self.tallies.lock().expect(UNPOISONED).entry(volume).or_default().add(tally);
    }

    pub fn take_tallies(&self) -> Vec<(VolumeId, Tally)> {
        let tallies = std::mem::take(&mut *self.tallies.lock().expect(UNPOISONED));
        Vec::from_iter(tallies)
    }

    pub(super) fn add(&self, counters: Counters, latencies: &Latencies) {
        let (counted, timed) = &mut *self.totals.lock().expect(UNPOISONED);
        (*counted, *timed) = (counted.plus(counters), timed.plus(latencies));
    }
}
