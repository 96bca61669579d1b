//! The encoding of the store's values, and of the changes inside them.
//!
//! A value is `| checksum, little-endian | format version | postcard |`. The checksum is the CRC-32C of the
//! rest, XOR that of the key: values of different kinds look alike, and must not pass under another key.
//!
//! A change is the postcard form of a key and an optional value. Batches and snapshots are changes laid end
//! to end.

use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use weir_core::checksum;

use super::Damage;

const VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = 4;

/// A key, and its new value unless it was deleted.
pub type Change<'a> = (&'a [u8], Option<&'a [u8]>);

/// Bytes that are copied in one go. Serde would take a plain slice one byte at a time.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Blob<'a>(pub &'a [u8]);

impl Serialize for Blob<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

pub fn seal(key: &str, value: &impl Serialize) -> Bytes {
    let mut bytes = vec![0, 0, 0, 0, VERSION];
    append(&mut bytes, value);
    let (sum, rest) = bytes.split_at_mut(CHECKSUM_BYTES);
    sum.copy_from_slice(&keyed_checksum(key, rest).to_le_bytes());
    bytes.into()
}

pub fn open<'a, T: Deserialize<'a>>(key: &str, bytes: &'a [u8]) -> Result<T, Damage> {
    let corrupt = || Damage::Corrupt(key.into());
    let (sum, rest) = bytes.split_first_chunk::<CHECKSUM_BYTES>().ok_or_else(corrupt)?;
    match rest
        .split_first()
        .filter(|_| u32::from_le_bytes(*sum) == keyed_checksum(key, rest))
        .ok_or_else(corrupt)?
    {
        (&VERSION, body) => postcard::from_bytes(body).map_err(|_| corrupt()),
        (&version, _) => Err(Damage::UnknownFormat { key: key.into(), version }),
    }
}

fn keyed_checksum(key: &str, bytes: &[u8]) -> u32 {
    checksum(key.as_bytes()) ^ checksum(bytes)
}

pub fn push_change(changes: &mut Vec<u8>, (key, value): Change) {
    append(changes, &(Blob(key), value.map(Blob)));
}

/// Takes the first change off `changes`, if the whole of one is there.
pub fn pop_change<'a>(changes: &mut &'a [u8]) -> Option<Change<'a>> {
    let (change, rest) = postcard::take_from_bytes(changes).ok()?;
    *changes = rest;
    Some(change)
}

fn append(bytes: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, bytes).expect("a vector takes whatever it is given");
}
