//! The size of a volume, as it is given on the command line.

use std::str::FromStr;

use anyhow::{Context, Error, Result};
use weir_core::size::Size;
use weir_core::slot::BLOCK_BYTES;

/// A size with a unit, such as 20GB, is rounded up to whole blocks. A number of bytes is taken exactly.
pub fn volume_size(text: &str) -> Result<Size> {
    let Size(bytes) = text.parse()?;
    let step = if text.parse::<u64>().is_ok() { 1 } else { BLOCK_BYTES as u64 };
    bytes.checked_next_multiple_of(step).map(Size).context("that is too large")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Growth {
    To(Size),
    By(Size),
}

impl Growth {
    /// A size that is too large is left for the controller to refuse.
    pub fn applied_to(self, size_bytes: u64) -> Size {
        match self {
            Self::To(size) => size,
            Self::By(more) => Size(size_bytes.saturating_add(more.0)),
        }
    }
}

impl FromStr for Growth {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.trim().strip_prefix('+') {
            Some(more) => volume_size(more).map(Self::By),
            None => volume_size(text).map(Self::To),
        }
    }
}
