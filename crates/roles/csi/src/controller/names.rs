//! The names in Weir of what Kubernetes makes. Each is also its identifier there, since a move to another cell keeps only names.

use tonic::Status;
use uuid::Uuid;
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

pub fn is_plain(name: &str) -> bool {
    is_plain_name(name, MAX_NAME_BYTES)
}

pub fn is_keeper(volume: &str) -> bool {
    volume.ends_with(KEEPER)
}

/// A probe is named after an attachment's UUID, whose version the usual tools do not make.
pub fn is_probe(own_name: &str) -> bool {
    let is_attachments = |text: &str| {
        Uuid::parse_str(text).is_ok_and(|it| it.get_version_num() == 8 && it.to_string() == text)
    };
    own_name.strip_prefix(PROBE).is_some_and(is_attachments)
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
    Ok(parts.filter(|(volume, own)| is_plain(volume) && is_plain(own)))
}
