//! The records of who uses a volume, and of the names that it has lost under a client.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{FencingToken, SessionId};
use weir_wire::types::uses::User;

/// Tells the uses of one volume apart. A token comes up twice only after the store has lost something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct UseId {
    pub token: FencingToken,
    pub nth: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SingleUseRecord {
    pub gate: Gate<12>,
    pub one: Use,
}

/// Until version 12, this has all the uses of a volume that has any.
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
    /// It has replaced another path of its host, which had ended without a goodbye.
    pub stands_for_absent: Added<12, ()>,
}

impl Use {
    /// Returns what is left of it in a cell that goes on from a backup. Attachments end then, and other clients may come back.
    pub fn restored(self) -> Option<Self> {
        self.user.id.attachment.is_none().then_some(Self { session: None, ..self })
    }
}

/// It outlives its volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldNamesRecord {
    pub gate: Gate<11>,
    pub names: Vec<String>,
}
