//! What is said about copying a snapshot into a volume of another cell or cluster. `journal/mirrors.md` has the design.

use std::fmt;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{VolumeId, is_plain_name};
use weir_wire::{AdminError, refusal};

use crate::identities::SnapshotIdentity;

const MAX_NAME_BYTES: usize = 64;
const MAX_REMOTE_BYTES: usize = 64 << 10;

/// A snapshot, as its own cell describes it to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Original {
    pub id: VolumeId,
    pub identity: SnapshotIdentity,
    /// It is anchored, so it leads to this snapshot or to none, whichever gateway of whichever cluster is asked.
    pub export: String,
    pub size_bytes: u64,
    pub unix_seconds: u64,
}

/// Another cluster. Only movers are ever told its credentials.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remote {
    pub name: String,
    /// The addresses of its only cell's controllers, or of its directory.
    pub addresses: Vec<String>,
    /// Where its gateways serve NBD. With none, the addresses that they have given their own controllers are used.
    pub gateways: Vec<String>,
    pub cluster_name: Option<String>,
    pub credentials: Option<RemoteCredentials>,
}

/// These are in PEM format, and come from the other cluster's authority.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteCredentials {
    pub authorities: String,
    pub revocations: Option<String>,
    pub certificate: String,
    pub key: Vec<u8>,
}

impl fmt::Debug for RemoteCredentials {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("RemoteCredentials")
    }
}

impl Remote {
    pub fn check(&self) -> Result<(), AdminError> {
        if !is_plain_name(&self.name, MAX_NAME_BYTES) {
            return Err(refusal!(
                InvalidName,
                "{:?} is not a remote's name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', \
                 starting with a letter or digit",
                self.name
            ));
        }
        if self.addresses.is_empty() {
            return Err(refusal!(InvalidRequest, "a remote needs an address"));
        }
        match weir_core::compat::encode(self).len() {
            ..=MAX_REMOTE_BYTES => Ok(()),
            _ => Err(refusal!(InvalidRequest, "the remote's addresses or credentials are too long")),
        }
    }

    pub fn report(&self) -> RemoteReport {
        let Self { name, addresses, gateways, cluster_name, credentials } = self.clone();
        RemoteReport { name, addresses, gateways, cluster_name, has_credentials: credentials.is_some() }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemoteReport {
    pub name: String,
    pub addresses: Vec<String>,
    pub gateways: Vec<String>,
    pub cluster_name: Option<String>,
    pub has_credentials: bool,
}

/// It replaces one of that name. A mirror knows its other site by more than the name, so a wrong address harms nothing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddRemote {
    pub gate: Gate<11>,
    pub remote: Remote,
}

/// It is refused while a mirror needs the remote.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RemoveRemote {
    pub gate: Gate<11>,
    pub name: String,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListRemotes {
    pub gate: Gate<11>,
}

/// What a mover needs for one copy.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CopyWork {
    /// With none, the snapshot is in the mover's own cluster.
    pub remote: Option<Remote>,
    pub snapshot: Original,
    /// The volume began with the contents of this one.
    pub base: Option<Original>,
    /// In these bytes all that either side stores is compared, whether or not it is listed as changed.
    pub compared: std::ops::Range<u64>,
    pub export: String,
    pub copies: u8,
    pub from_bytes: u64,
}

/// A mover asks this of a snapshot's cell every second, for as long as it reads there on behalf of another cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AskToRead {
    pub gate: Gate<11>,
    /// This is drawn at random for each copy.
    pub reader: u64,
    pub snapshot: VolumeId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// How many of the cell's spindles it may keep busy. With none, there is nobody to hold back for.
    pub spindles: Option<f32>,
    /// Where some gateways serve NBD. The snapshot's owner comes first.
    pub gateways: Vec<String>,
}
