//! The three ciphers that every byte passes through: the AEAD of TLS, XTS for blocks, and the tag of AES-GCM-SIV.
//!
//! It may touch only the bytes and keys that it is given, and has no threads or state.
//!
//! AWS-LC computes all three. But it uses the wide instructions for AES only with AVX-512, never for GCM-SIV, and encrypts a record
//! only after its parts have been copied together. So where a processor has VAES, the loops in `wide` do the work instead. They
//! give the same bytes, which the tests check. `journal/wide-ciphers.md` has the figures.

mod aead;
mod library_xts;
mod siv;
#[cfg(test)]
mod tests;
#[cfg_attr(not(target_arch = "x86_64"), path = "wide/absent.rs")]
mod wide;
mod xts;

pub use aead::{AeadKey, Forged, TAG_BYTES};
pub use siv::{SivKey, SivNonceKey};
pub use wide::Width;
pub use xts::{XtsKey, XtsSecret};

pub type Nonce = [u8; 12];
