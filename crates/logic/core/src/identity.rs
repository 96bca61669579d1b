//! The identity of a process or a person, as a certificate states it.

use std::fmt;
use std::str::FromStr;

/// A name is a certificate's common name, which cannot be longer than this.
const MAX_NAME_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    Controller,
    Node,
    Gateway,
    Etcd,
    Operator,
    Tenant,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    #[error("the roles are controller, node, gateway, etcd, operator and tenant")]
    Role,
    #[error(
        "{0:?} is not a name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', starting with a \
         letter or digit"
    )]
    Name(String),
}

impl Role {
    pub const ALL: [Role; 6] =
        [Role::Controller, Role::Node, Role::Gateway, Role::Etcd, Role::Operator, Role::Tenant];

    pub fn name(self) -> &'static str {
        match self {
            Role::Controller => "controller",
            Role::Node => "node",
            Role::Gateway => "gateway",
            Role::Etcd => "etcd",
            Role::Operator => "operator",
            Role::Tenant => "tenant",
        }
    }
}

impl FromStr for Role {
    type Err = IdentityError;

    fn from_str(text: &str) -> Result<Self, IdentityError> {
        Self::ALL.into_iter().find(|role| role.name() == text).ok_or(IdentityError::Role)
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Identity {
    role: Role,
    name: String,
}

impl Identity {
    pub fn new(role: Role, name: &str) -> Result<Self, IdentityError> {
        if is_plain_name(name, MAX_NAME_BYTES) {
            Ok(Self { role, name: name.into() })
        } else {
            Err(IdentityError::Name(name.into()))
        }
    }

    pub fn role(&self) -> Role {
        self.role
    }

    pub fn name(&self) -> &str {
        &self.name
    }
}

/// Whether a name needs no quoting in an address, on a command line or as a file name.
pub fn is_plain_name(name: &str, most_bytes: usize) -> bool {
    name.len() <= most_bytes
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} '{}'", self.role, self.name)
    }
}
