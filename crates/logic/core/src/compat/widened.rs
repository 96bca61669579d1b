//! A number that has 32 bits before version 12, and 64 from then on. Give it `#[serde(with = "compat::widened")]`.
//!
//! Postcard writes a small number alike in either width, so only a larger one needs the new format.

use serde::{Deserialize, Deserializer, Serializer};

use super::codec;

const SINCE: u8 = 12;

#[inline]
pub fn serialize<S: Serializer>(number: &u64, serializer: S) -> Result<S::Ok, S::Error> {
    if *number > u32::MAX.into() {
        codec::require(SINCE);
    }
    serializer.serialize_u64(*number)
}

#[inline]
pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match codec::current() {
        Some(..SINCE) => u32::deserialize(deserializer).map(u64::from),
        _ => u64::deserialize(deserializer),
    }
}
