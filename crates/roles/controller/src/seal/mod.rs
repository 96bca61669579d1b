//! Seals the nodes' copy of the metadata, so that a node can neither forge it nor learn a key or a token from it.
//!
//! A record without secrets is copied as it is. Any other is a zero byte, which begins no record, and then the record
//! with zeros for its secrets, and those encrypted.

#[cfg(test)]
mod tests;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::LocalBoxFuture;
use weir_core::compat::{self, ClusterVersion};
use weir_decisions::records::secrets::{put_secrets, take_secrets};
use weir_host::{Host, Signal};
use weir_metastore::{Keyring, ReadError, Seal, Store, Unsealed};

const HIDDEN: u8 = 0;

/// It uses only secrets that are in the store, so that whichever controller leads next has them too.
pub struct CellSeal {
    /// Without credentials everybody is trusted, and no secret would outlive the store.
    has_credentials: bool,
    pooled: RefCell<Keyring>,
    resealed: Cell<Option<u64>>,
    cell_version: Cell<ClusterVersion>,
    is_to_admit_unsealed: Cell<bool>,
    refreshed: Signal,
    derive: Box<Derive>,
    /// The secrets that copies have been found under, and that have yet to be pooled.
    found: RefCell<Keyring>,
}

/// Returns the secrets that a controller's credentials yield for an edition, each with its rank. Some may be of other editions.
type Derive = dyn Fn(u64) -> Vec<(u64, Vec<u8>)>;

impl CellSeal {
    pub fn new(has_credentials: bool, derive: impl Fn(u64) -> Vec<(u64, Vec<u8>)> + 'static) -> Self {
        let (pooled, resealed, is_to_admit_unsealed, refreshed, found) = Default::default();
        Self {
            has_credentials,
            pooled,
            resealed,
            cell_version: Cell::default(),
            is_to_admit_unsealed,
            refreshed,
            derive: Box::new(derive),
            found,
        }
    }

    /// Returns the oldest version until the store has been read.
    pub fn cell_version(&self) -> ClusterVersion {
        self.cell_version.get()
    }

    /// Each of the results has one secret. There can be one for each authority that the cell has had.
    fn secrets_of(&self, edition: u64) -> impl Iterator<Item = Keyring> {
        let alone = |(rank, material): (u64, Vec<u8>)| {
            let mut keyring = Keyring::default();
            keyring.add(rank, &material);
            keyring
        };
        (self.derive)(edition).into_iter().map(alone).filter(move |it| it.has_edition(edition))
    }

    /// Pools this controller's `own` secrets with those of the others, and returns them all. Call it every second or so.
    pub async fn refresh(
        &self,
        host: &Host,
        store: Rc<dyn Store>,
        own: &Keyring,
    ) -> Result<Keyring, ReadError> {
        let is_to_admit_unsealed = self.is_to_admit_unsealed.take();
        let mut own = own.clone();
        own.take_in(&self.found.take());
        let change = |all: &mut Keyring| match self.has_credentials {
            true if self.resealed.get().is_some_and(|it| Some(it) == all.edition()) => all.retire_earlier(),
            true => all.admits_unsealed |= is_to_admit_unsealed,
            false => all.admits_unsealed = true,
        };
        let all = own.pool(host, store, change).await?;
        self.pooled.replace(all.clone());
        self.refreshed.raise();
        Ok(all)
    }
}

impl Seal for CellSeal {
    fn sign(&self, bytes: &[u8]) -> Vec<u8> {
        if self.has_credentials { self.pooled.borrow().sign(bytes) } else { Unsealed.sign(bytes) }
    }

    fn verify(&self, bytes: &[u8], signature: &[u8]) -> bool {
        let pooled = self.pooled.borrow();
        pooled.verify(bytes, signature) || pooled.admits_unsealed && Unsealed.verify(bytes, signature)
    }

    fn hide<'a>(&self, key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
        let Some((blanked, secrets)) = self.has_credentials.then(|| take_secrets(key, value)).flatten()
        else {
            return value.into();
        };
        [vec![HIDDEN], compat::encode(&(blanked, self.pooled.borrow().hide(&secrets)))].concat().into()
    }

    fn reveal<'a>(&self, key: &[u8], hidden: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        let [HIDDEN, parts @ ..] = hidden else { return Some(hidden.into()) };
        let (blanked, secrets): (&[u8], &[u8]) = compat::decode(parts).ok()?;
        put_secrets(key, blanked, &self.pooled.borrow().reveal(secrets)?).map(Cow::Owned)
    }

    fn edition(&self) -> u64 {
        self.pooled.borrow().edition().filter(|_| self.has_credentials).unwrap_or(Unsealed.edition())
    }

    /// Only the holder of a secret can sign a label, so no node can bring in one that has never been used.
    fn look_for_secrets(&self, first: u64, last: u64, label: &[u8], signature: &[u8]) {
        let (pooled, mut found) = (self.pooled.borrow(), self.found.borrow_mut());
        if !pooled.verify(label, signature) {
            let Some(signer) = self.secrets_of(last).find(|it| it.verify(label, signature)) else { return };
            found.take_in(&signer);
        }
        if first != last && !pooled.has_edition(first) {
            self.secrets_of(first).for_each(|it| found.take_in(&it));
        }
    }

    fn note_resealed(&self, edition: u64) {
        self.resealed.set(Some(edition));
    }

    fn note_cell_version(&self, version: ClusterVersion) {
        self.cell_version.set(version);
    }

    fn admit_unsealed(&self) {
        self.is_to_admit_unsealed.set(true);
    }

    fn until_ready(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(self.refreshed.until(|| *self.pooled.borrow() != Keyring::default()))
    }
}
