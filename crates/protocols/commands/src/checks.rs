//! The limits on the names and sizes that a command may give.

use std::collections::BTreeSet;

use weir_core::size::{Size, TIB};
use weir_core::{Identity, Role, is_plain_name};
use weir_wire::{AdminError, refusal};

const MAX_VOLUME_BYTES: u64 = 64 * TIB;

pub(crate) const MAX_NAME_BYTES: usize = 128;

pub(crate) const MAX_NAMES_PER_CALL: usize = 100_000;

/// QEMU mirrors a disk only into one of exactly its size, which is any number of these.
const SECTOR_BYTES: u64 = 512;

pub fn check_size(size_bytes: u64) -> Result<(), AdminError> {
    if (1..=MAX_VOLUME_BYTES).contains(&size_bytes) && size_bytes.is_multiple_of(SECTOR_BYTES) {
        return Ok(());
    }
    let largest = Size(MAX_VOLUME_BYTES);
    Err(refusal!(
        InvalidSize,
        "a volume's size is a multiple of 512 bytes up to {largest}, not {size_bytes} bytes"
    ))
}

pub fn check_tenant(tenant: Option<&str>) -> Result<(), AdminError> {
    let identity = tenant.map(|tenant| Identity::new(Role::Tenant, tenant));
    identity.transpose().map(drop).map_err(|why| refusal!(InvalidName, "{why}"))
}

pub fn check_names(names: &[String]) -> Result<(), AdminError> {
    if !(1..=MAX_NAMES_PER_CALL).contains(&names.len()) {
        return Err(refusal!(InvalidRequest, "one call creates 1 to {MAX_NAMES_PER_CALL} volumes"));
    }
    let mut seen = BTreeSet::new();
    for name in names {
        if !is_plain_name(name, MAX_NAME_BYTES) {
            return Err(refusal!(
                InvalidName,
                "{name:?} is not a volume name: use up to {MAX_NAME_BYTES} letters, digits, '-', '_' and '.', \
                 starting with a letter or digit"
            ));
        }
        if !seen.insert(name) {
            return Err(refusal!(InvalidRequest, "volume '{name}' is named twice").volume(name));
        }
    }
    Ok(())
}
