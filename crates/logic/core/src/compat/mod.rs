//! Compatibility between each release and the one before it. `docs/design/changing-formats.md` has the recipes.
//!
//! One number, the **version**, covers every message and every stored format. A release has the newest that it knows.
//! A cell has a [`ClusterVersion`], which is the newest that may be used, and which only an operator raises.
//!
//! Whatever a version adds to a message or a record is an [`Added`] field or holds a [`Gate`]. Neither can be filled in
//! without a cluster version that allows it. And [`encode`] writes each value in the oldest format that can hold it. So
//! until the cluster version is raised, a new release writes the very bytes that the old one does.

mod additions;
mod codec;
pub mod widened;

use std::fmt;

pub use additions::{Added, AlwaysOn, Gate, LATER_ADDITION, NotSwitchedOn};
pub use codec::{
    DecodeError, UnknownFormat, append, decode, encode, format_is_at_least, max_encoded_bytes, with_format,
};
use serde::{Deserialize, Serialize, Serializer};

/// This release's version. The first change to a format after a release raises it by one.
pub const VERSION: u8 = 12;
/// The formats from this one on are read for ever, because what is stored is never converted.
pub const FIRST_VERSION: u8 = 8;
/// This release runs a cell of this version or a later one. The last release may never have been switched on in it.
const OLDEST_CELL_VERSION: u8 = 10;

/// Whether a process of that version can talk to one of this release.
pub fn is_neighbour(version: u8) -> bool {
    version >= FIRST_VERSION && version.abs_diff(VERSION) <= 1
}

/// The release and version that a process runs.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Software {
    /// The release, as `weir --version` prints it. Several releases may have one version. It is empty if only that is known.
    pub release: String,
    pub version: u8,
}

impl Default for Software {
    /// Returns the release and version of this build.
    fn default() -> Self {
        Self { release: env!("CARGO_PKG_VERSION").into(), version: VERSION }
    }
}

impl fmt::Display for Software {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.release.as_str() {
            "" => write!(f, "Weir (version {})", self.version),
            release => write!(f, "Weir {release} (version {})", self.version),
        }
    }
}

/// The newest version that a cell has switched on. A process takes it from its controller.
///
/// Whatever holds one is written in that format at least, so an older release cannot mistake it for its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "u8")]
pub struct ClusterVersion(u8);

impl ClusterVersion {
    /// Only a controller uses this, when it begins a new cell or is told to switch its version on.
    pub const OF_THIS_RELEASE: Self = Self(VERSION);
    /// A cell has this during an upgrade from the last release.
    pub const OF_LAST_RELEASE: Self = Self(VERSION - 1);

    pub fn get(self) -> u8 {
        self.0
    }

    /// Checks that a process of that version can run in the cluster.
    pub fn admit(self, version: u8) -> Result<(), Mismatch> {
        match version.checked_sub(self.0) {
            None => Err(Mismatch::TooOld { version, cluster: self.0 }),
            Some(0 | 1) => Ok(()),
            Some(_) if version == VERSION && self.0 >= OLDEST_CELL_VERSION => Ok(()),
            Some(_) => Err(Mismatch::TooNew { version, cluster: self.0 }),
        }
    }
}

impl Default for ClusterVersion {
    /// Returns the version that allows nothing new, which is safe to use until the real one is known.
    fn default() -> Self {
        Self(OLDEST_CELL_VERSION)
    }
}

impl TryFrom<u8> for ClusterVersion {
    type Error = UnknownFormat;

    fn try_from(version: u8) -> Result<Self, UnknownFormat> {
        UnknownFormat::check(version).map(|()| Self(version))
    }
}

impl Serialize for ClusterVersion {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        codec::require(self.0);
        serializer.serialize_u8(self.0)
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Why a process cannot be part of a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "it has version {version}, and the cluster has switched version {cluster} on: install a release that has \
         version {cluster}"
    )]
    TooOld { version: u8, cluster: u8 },
    #[error(
        "it has version {version}, and the cluster is still at version {cluster}: install a release that has version \
         {} everywhere, and run `weir upgrade finish`, before going further",
        cluster + 1
    )]
    TooNew { version: u8, cluster: u8 },
}

#[cfg(test)]
mod tests;
