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
    /// Opens one tenant's volumes, and makes no call.
    Tenant,
    /// A server of the HTTP API. It has no rights of its own, and passes on the calls of others.
    Api,
    /// Opens the attachments that have been made for it, and makes no call.
    Hypervisor,
    /// Manages every volume and tenant, and nothing of the cluster itself.
    Platform,
    /// Manages the volumes of the tenant whose name it has.
    TenantAdmin,
    /// Reads every snapshot, and takes and deletes its own.
    Backup,
    /// Looks at everything but data, and changes nothing.
    Reader,
    /// Carries out backups, restores and copies. It reads every snapshot, and writes only to volumes that it is filling.
    Mover,
    /// Another site, which mirrors volumes of this one. It reads every snapshot, and changes only its mirrors' snapshots.
    Mirror,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IdentityError {
    #[error("the roles are {}", Role::ALL.map(Role::name).join(", "))]
    Role,
    #[error(
        "{0:?} is not a name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', starting with a \
         letter or digit"
    )]
    Name(String),
}

impl Role {
    pub const ALL: [Role; 14] = [
        Role::Controller,
        Role::Node,
        Role::Gateway,
        Role::Etcd,
        Role::Operator,
        Role::Tenant,
        Role::Api,
        Role::Hypervisor,
        Role::Platform,
        Role::TenantAdmin,
        Role::Backup,
        Role::Reader,
        Role::Mover,
        Role::Mirror,
    ];

    /// Whether its holders give commands, on the command line or through the API.
    pub fn gives_commands(self) -> bool {
        matches!(self, Role::Operator | Role::Platform | Role::TenantAdmin | Role::Backup | Role::Reader)
    }

    pub fn name(self) -> &'static str {
        match self {
            Role::Controller => "controller",
            Role::Node => "node",
            Role::Gateway => "gateway",
            Role::Etcd => "etcd",
            Role::Operator => "operator",
            Role::Tenant => "tenant",
            Role::Api => "api",
            Role::Hypervisor => "hypervisor",
            Role::Platform => "platform",
            Role::TenantAdmin => "tenant-admin",
            Role::Backup => "backup",
            Role::Reader => "reader",
            Role::Mover => "mover",
            Role::Mirror => "mirror",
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
