//! Lengths of time as people write them, in a flag or a file.

use std::time::Duration;

use anyhow::{Result, ensure};
pub use humantime_serde::serialize;
use serde::de::{Error, IntoDeserializer};
use serde::{Deserialize, Deserializer};

/// Sizes ignore case, so whoever writes `10M` may well mean minutes. The library would take it for months.
fn check_units(text: &str) -> Result<()> {
    let mut units = text.split(|c: char| !c.is_alphabetic());
    ensure!(!units.any(|unit| unit == "M"), "'{text}' could mean minutes or months: write m or months");
    Ok(())
}

pub fn parse(text: &str) -> Result<Duration> {
    check_units(text)?;
    Ok(humantime::parse_duration(text)?)
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Duration>, D::Error> {
    let Some(text) = Option::<String>::deserialize(from)? else { return Ok(None) };
    check_units(&text).map_err(D::Error::custom)?;
    humantime_serde::deserialize(text.into_deserializer()).map(Some)
}
