//! Sizes as people write them.

use std::fmt;
use std::str::FromStr;

use crate::slot::SLOT_BYTES;

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;
pub const TIB: u64 = 1 << 40;

/// A slow tier has one spindle for each 4 TB, unless the operator says otherwise.
pub fn usual_spindles(capacity_bytes: u64) -> u32 {
    (capacity_bytes / 4_000_000_000_000).max(1) as u32
}

/// The part of a slow tier that pieces may fill: a whole number of slots. The rest is for the spindles'
/// labels and the file system's own blocks.
pub fn usable_bytes(capacity_bytes: u64) -> u64 {
    let usable = capacity_bytes.saturating_sub(capacity_bytes / 1024 + (64 << 10));
    usable - usable % SLOT_BYTES as u64
}

const BINARY: [(&str, u64); 5] = [("PiB", 1 << 50), ("TiB", TIB), ("GiB", GIB), ("MiB", MIB), ("KiB", KIB)];
const DECIMAL: [&str; 6] = ["B", "kB", "MB", "GB", "TB", "PB"];

/// A number of bytes that parses from `4096`, `64MiB`, `10G` or `1.5TB`, and prints in binary units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Size(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("'{0}' is not a size: write plain bytes, or like 64MiB, 10G or 4TB")]
pub struct BadSize(String);

impl FromStr for Size {
    type Err = BadSize;

    fn from_str(text: &str) -> Result<Self, BadSize> {
        let parse = || {
            let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
            let unit = bytes_per(unit.trim_end())?;
            // Where a sign makes sense, as in growing a volume, the caller takes it off first.
            let number = Some(number).filter(|number| !number.trim().starts_with(['+', '-']))?;
            match number.trim().parse::<u64>() {
                Ok(whole) => whole.checked_mul(unit),
                Err(_) => {
                    let bytes = number.trim().parse::<f64>().ok()? * unit as f64;
                    (unit > 1 && (0.0..u64::MAX as f64).contains(&bytes)).then_some(bytes.round() as u64)
                }
            }
        };
        parse().map(Size).ok_or_else(|| BadSize(text.into()))
    }
}

/// A bare prefix, as in `10G` or `10Gi`, is binary. That is what it means to QEMU and LVM.
fn bytes_per(unit: &str) -> Option<u64> {
    let binary =
        BINARY.into_iter().flat_map(|(name, bytes)| [name, &name[..2], &name[..1]].map(|name| (name, bytes)));
    let decimal = DECIMAL.into_iter().zip((0..).map(|power| 1000u64.pow(power)));
    let mut units = binary.chain(decimal).chain([("", 1)]);
    units.find(|(name, _)| name.eq_ignore_ascii_case(unit)).map(|(_, bytes)| bytes)
}

impl fmt::Display for Size {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&match BINARY.into_iter().find(|&(_, unit)| self.0 >= unit) {
            Some((name, unit)) => format!("{:.1} {name}", self.0 as f64 / unit as f64),
            None => format!("{} B", self.0),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_parse_in_both_kinds_of_unit_and_nonsense_does_not() {
        assert_eq!("64MiB".parse(), Ok(Size(64 << 20)));
        assert_eq!("1.5TB".parse(), Ok(Size(1_500_000_000_000)));
        assert_eq!("4096".parse(), Ok(Size(4096)));
        assert_eq!("10G".parse(), Ok(Size(10 << 30)));
        assert_eq!("20gb".parse(), Ok(Size(20_000_000_000)));
        for bad in ["", "+3GiB", "MiB", "-1GB", "1.5", "3 parsecs", "99999999PiB"] {
            assert!(bad.parse::<Size>().is_err(), "{bad}");
        }
    }
}
