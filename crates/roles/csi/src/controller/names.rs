//! The names in Weir of what Kubernetes makes. Each is also its identifier there, since a move to another cell keeps only names.

use tonic::Status;
use weir_core::is_plain_name;

use crate::handover::hash_of;
use crate::server::{Result, required};

const MAX_NAME_BYTES: usize = 128;
/// This ends the name of each [keeper](super::snapshots).
const KEEPER: &str = ".csi-snapshot";
/// The own name of a keeper's snapshot.
pub const KEPT: &str = "kept";
/// This begins the own name of a snapshot that shows whether a volume is blank.
pub const PROBE: &str = "csi-probe-";
/// The API clones a volume by way of a snapshot whose own name begins with this.
const CLONING: &str = "cloning-";

pub fn is_plain(name: &str) -> bool {
    is_plain_name(name, MAX_NAME_BYTES)
}

pub fn is_keeper(volume: &str) -> bool {
    volume.ends_with(KEEPER)
}

/// Whether a snapshot is only a step of some call, and nobody's to keep.
pub fn is_passing(own_name: &str) -> bool {
    own_name.starts_with(PROBE) || own_name.starts_with(CLONING)
}

pub fn of_volume(name: &str) -> String {
    if is_plain(name) && !is_keeper(name) { name.into() } else { hash_of(name) }
}

pub fn of_keeper(snapshot: &str) -> String {
    let plain = format!("{snapshot}{KEEPER}");
    if is_plain(&plain) { plain } else { format!("{}{KEEPER}", hash_of(snapshot)) }
}

/// Returns `None` if no volume can have that identifier.
pub fn possible_volume(id: &str) -> Result<Option<&str>> {
    Ok(Some(required("volume's identifier", id)?).filter(|id| is_plain(id) && !is_keeper(id)))
}

pub fn volume(id: &str) -> Result<&str> {
    possible_volume(id)?.ok_or_else(|| Status::not_found(format!("there is no volume {id:?}")))
}

/// Returns the volume and the own name, or `None` if no snapshot can have that identifier.
pub fn possible_snapshot(id: &str) -> Result<Option<(&str, &str)>> {
    let parts = required("snapshot's identifier", id)?.split_once('@');
    Ok(parts.filter(|(volume, own)| is_plain(volume) && is_plain(own) && !is_passing(own)))
}
