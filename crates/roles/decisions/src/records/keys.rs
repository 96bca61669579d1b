//! The record of a volume's key.

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_format::protection::{KeyId, WrappedKey};

/// It belongs to the volume that has created the extents, and outlives that volume for as long as one of those does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub gate: Gate<11>,
    /// Extents name the key by this.
    pub id: KeyId,
    pub wrapped: WrappedKey,
}
