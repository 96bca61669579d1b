//! How a standby tells the leader which root keys it has. Only their names travel.

use serde::{Deserialize, Serialize};
use weir_core::CellId;
use weir_core::compat::Gate;
use weir_format::protection::KeyId;

/// It is stored nowhere, and is also sent before the upgrade is finished, so that the first root key is one that all have.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShowRootKeys {
    pub gate: Gate<11>,
    pub name: String,
    pub cell: CellId,
    pub list: RootKeyList,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootKeyList {
    /// It is to be the cell's root key. A controller that has lost the operator's file wants none.
    pub wanted: Option<KeyId>,
    /// Those that it would still have after a restart, with the best first.
    pub all: Vec<KeyId>,
}
