//! The records of who uses a volume, and of the names that it has lost under a client.

use serde::{Deserialize, Serialize};
use weir_core::SessionId;
use weir_core::compat::Gate;
use weir_wire::types::uses::User;

/// A volume that nobody uses has none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UsesRecord {
    pub gate: Gate<11>,
    pub uses: Vec<Use>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Use {
    pub gateway: String,
    /// This is `None` once the connection is known to have ended.
    pub session: Option<SessionId>,
    pub user: User,
}

/// It outlives its volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldNamesRecord {
    pub gate: Gate<11>,
    pub names: Vec<String>,
}
