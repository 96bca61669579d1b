//! Caps and other limits, as they are given on the command line and shown.

use std::num::{NonZeroU32, NonZeroU64};
use std::time::Duration;

use anyhow::{Context, Result};
use weir_admin::caps::CapsChange;
use weir_core::size::Size;
use weir_wire::types::usage::Caps;

/// A limit that is `None` has been given as `none`, and is to be lifted.
#[derive(Clone, Copy)]
pub struct Limit<T>(pub Option<T>);

impl<T> Limit<T> {
    pub fn parse(text: &str, parse: impl FnOnce(&str) -> Result<T>) -> Result<Self> {
        (text != "none").then(|| parse(text)).transpose().map(Self)
    }
}

#[derive(clap::Args)]
pub struct CapFlags {
    /// Requests a second, or none
    #[arg(long, value_name = "COUNT", value_parser = |text: &str| Limit::parse(text, ops))]
    ops: Option<Limit<NonZeroU64>>,
    /// Bytes a second, read and written together, like 100MB, or none
    #[arg(long, value_name = "SIZE", value_parser = |text: &str| Limit::parse(text, bandwidth))]
    bandwidth: Option<Limit<NonZeroU64>>,
    /// Save up to this much of what goes unused, to be spent at any speed, like 60s, or none
    #[arg(long, value_name = "DURATION", value_parser = |text: &str| Limit::parse(text, burst))]
    burst: Option<Limit<NonZeroU32>>,
    /// Lift them all
    #[arg(long, conflicts_with_all = SETTINGS, required_unless_present_any = SETTINGS)]
    none: bool,
}

const SETTINGS: [&str; 3] = ["ops", "bandwidth", "burst"];

fn ops(text: &str) -> Result<NonZeroU64> {
    NonZeroU64::new(text.parse()?).context("a cap cannot be zero")
}

fn bandwidth(text: &str) -> Result<NonZeroU64> {
    let is_like_bits = text.strip_suffix('b').is_some_and(|rest| rest.ends_with(char::is_uppercase));
    anyhow::ensure!(!is_like_bits, "'{text}' could mean bits: give bytes a second, like 125MB");
    NonZeroU64::new(text.parse::<Size>()?.0).context("a cap cannot be zero")
}

fn burst(text: &str) -> Result<NonZeroU32> {
    let seconds = crate::duration::parse(text)?.as_secs();
    NonZeroU32::new(seconds.try_into().unwrap_or(u32::MAX)).context("a burst is at least a second's worth")
}

impl CapFlags {
    pub fn change(&self) -> CapsChange {
        if self.none {
            return CapsChange::LIFT_ALL;
        }
        CapsChange {
            ops_per_second: self.ops.map(|limit| limit.0),
            bytes_per_second: self.bandwidth.map(|limit| limit.0),
            burst_seconds: self.burst.map(|limit| limit.0),
        }
    }
}

pub fn in_words(caps: Caps) -> String {
    let burst = caps.burst_seconds.get().map(|seconds| Duration::from_secs(seconds.get().into()));
    let parts = [
        caps.ops_per_second.map(|ops| format!("{ops} op/s")),
        caps.bytes_per_second.map(|bytes| format!("{}/s", Size(bytes.get()))),
        burst.map(|time| format!("bursts of {}", humantime::format_duration(time))),
    ];
    parts.into_iter().flatten().reduce(|some, last| format!("{some}, {last}")).unwrap_or("none".into())
}

pub fn with_defaults_in_words(own: Caps, in_force: Caps) -> String {
    let whose = if own == in_force { "" } else { ", with its tenant's defaults" };
    format!("{}{whose}", in_words(in_force))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_bits_are_taken_for_bytes_and_no_minutes_for_months() {
        assert!(["100Mb", "1 Gb", "100Mbit", "100Mbps"].iter().all(|text| bandwidth(text).is_err()));
        assert!(["100MB", "100mb"].iter().all(|text| bandwidth(text).unwrap().get() == 100_000_000));
        assert!(burst("1h 5M").is_err() && burst("5m").unwrap().get() == 300);
    }
}
