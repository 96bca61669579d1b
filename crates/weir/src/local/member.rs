//! The names of a local cluster's processes.

use std::fmt;

use serde::Serialize;

/// The roles are listed in the order in which they are started. Each needs only those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Etcd,
    Controller,
    Directory,
    Node,
    Gateway,
    Api,
    Mover,
}

impl Role {
    pub const ALL: [Role; 7] =
        [Role::Etcd, Role::Controller, Role::Directory, Role::Node, Role::Gateway, Role::Api, Role::Mover];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Member {
    pub role: Role,
    pub index: usize,
}

impl fmt::Display for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let initial = match self.role {
            Role::Etcd => 'e',
            Role::Controller => 'c',
            Role::Directory => 'd',
            Role::Node => 'n',
            Role::Gateway => 'g',
            Role::Api => 'a',
            Role::Mover => 'm',
        };
        write!(f, "{initial}{}", self.index)
    }
}
