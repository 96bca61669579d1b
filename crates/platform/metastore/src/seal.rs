//! What keeps a recorder from forging the metadata, or learning its secrets.

use std::borrow::Cow;

use futures::future::LocalBoxFuture;

/// Controllers share a seal, and nodes lack it.
pub trait Seal {
    /// Returns a signature of at most 64 bytes.
    fn sign(&self, bytes: &[u8]) -> Vec<u8>;

    fn verify(&self, bytes: &[u8], signature: &[u8]) -> bool;

    /// Returns a record's value as recorders may see it.
    fn hide<'a>(&self, key: &[u8], value: &'a [u8]) -> Cow<'a, [u8]>;

    /// Undoes [`Self::hide`]. Returns None if that takes a secret which this seal lacks.
    fn reveal<'a>(&self, key: &[u8], hidden: &'a [u8]) -> Option<Cow<'a, [u8]>>;

    /// Names the secret that seals now. A copy that was begun under another is written again.
    fn edition(&self) -> u64 {
        0
    }

    /// Has the secrets of a copy believed soon, if this seal lacks them and can derive them. The copy's label has the `signature`
    /// under the secret of the `last` edition.
    fn look_for_secrets(&self, _first: u64, _last: u64, _label: &[u8], _signature: &[u8]) {}

    /// Says that every recorder's copy is of this edition, so that earlier secrets can be retired.
    fn note_resealed(&self, _edition: u64) {}

    /// Says which version the store has, since the last release must be able to open the copies until that is raised.
    fn note_cell_version(&self, _: weir_core::compat::ClusterVersion) {}

    /// Has copies without a seal believed soon, until all are sealed.
    fn admit_unsealed(&self) {}

    /// Waits until the seal may be used.
    fn until_ready(&self) -> LocalBoxFuture<'_, ()> {
        Box::pin(async {})
    }
}

/// The seal of a cluster without credentials. It is a checksum, and hides nothing.
pub struct Unsealed;

impl Seal for Unsealed {
    fn sign(&self, bytes: &[u8]) -> Vec<u8> {
        weir_core::checksum(bytes).to_le_bytes().into()
    }

    fn verify(&self, bytes: &[u8], signature: &[u8]) -> bool {
        self.sign(bytes) == signature
    }

    fn hide<'a>(&self, _: &[u8], value: &'a [u8]) -> Cow<'a, [u8]> {
        value.into()
    }

    fn reveal<'a>(&self, _: &[u8], hidden: &'a [u8]) -> Option<Cow<'a, [u8]>> {
        Some(hidden.into())
    }
}
