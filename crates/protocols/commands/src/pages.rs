//! Lists of volumes and snapshots, a page at a time and in the order of their names.

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;

/// A whole list is fetched in parts, in the order of identifiers, so that no rename or rollback can hide an item. Each but the last
/// has this many. A leader of 0.3.0 gives the whole list instead.
pub const PART_ITEMS: usize = 4096;

/// Which part of a list is wanted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Window {
    /// Only names that come after this one are listed.
    pub after: Option<String>,
    pub limit: u32,
    /// If this is set, only what that tenant has is listed.
    pub tenant: Option<String>,
}

impl Window {
    /// A larger limit counts as this one.
    pub const MAX_LIMIT: u32 = 4096;

    pub fn most(&self) -> usize {
        self.limit.min(Self::MAX_LIMIT) as usize
    }

    pub fn has_tenant(&self, tenant: &Option<String>) -> bool {
        self.tenant.is_none() || self.tenant == *tenant
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVolumePage {
    pub gate: Gate<10>,
    pub window: Window,
}

/// The names are those of the form `VOLUME@NAME`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListSnapshotPage {
    pub gate: Gate<10>,
    pub window: Window,
    /// Only names that begin with this are listed.
    pub prefix: String,
}
