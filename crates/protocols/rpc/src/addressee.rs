//! Says whom a connection is meant for. An address is not an identity: after a restart, another node may listen there,
//! or a process of another cluster, and its answers would pass for those of the server that was meant.
//!
//! The addressee goes ahead of the calls, as the message of a ping. A release that knows no addressees ignores that
//! message, so this needs no version to be switched on.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_core::StoreId;

/// The server that a caller means.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Addressee {
    /// The metadata store of the server's cell. Other cells and clusters have the same names and numbers.
    pub store: StoreId,
    /// The name of a node. Under TLS, its certificate must have that name too.
    pub node: Option<String>,
}

impl Addressee {
    pub fn node(store: StoreId, name: &str) -> Self {
        Self { store, node: Some(name.into()) }
    }

    /// Means the node of that name, whichever store it knows and whether or not a controller has accepted it. A
    /// controller that has lost its store asks for the node's copy of the metadata in this way.
    pub fn node_of_any_cell(name: &str) -> Self {
        Self::node(StoreId(0), name)
    }

    /// Any server of the cell will do, because the calls themselves say the rest.
    pub fn in_cell_of(store: StoreId) -> Self {
        Self { store, node: None }
    }
}

impl fmt::Display for Addressee {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.node {
            Some(name) => write!(f, "node {name:?} of the cell with store {}", self.store),
            None => write!(f, "a member of the cell with store {}", self.store),
        }
    }
}
