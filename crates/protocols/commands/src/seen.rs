//! A name is not an identity. A command is repeated when its answer is lost, and may wait at a prompt for hours, and the
//! name may pass to another volume meanwhile. So a call that names a volume also says which one its caller saw.

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, VolumeId};
use weir_wire::{AdminError, refusal};

/// What has a name, as the one who answers the call knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Bearer {
    /// A cell knows the identifier of the volume or the snapshot.
    Volume(VolumeId),
    /// A directory knows which call gave the name, unless it learned the name from the cell. It needs no cell to tell.
    Entry { cell: CellId, request: Option<u64> },
}

/// The bearer of each name that a call acts on, in order. If this is empty, the call acts on whatever has the names.
pub type Seen = Added<9, Vec<Bearer>>;

/// Reports the bearer of each volume's name in turn. It is refused if one of them does not exist.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindBearers {
    pub gate: Gate<9>,
    #[serde(deserialize_with = "crate::bounded::list")]
    pub names: Vec<String>,
}

/// Fails if one of the names has passed to another bearer. One that has none is left for the call itself to refuse.
pub fn check_seen<'a>(
    seen: &Seen,
    names: impl ExactSizeIterator<Item = &'a str>,
    bearer_of: impl Fn(&str) -> Option<Bearer>,
) -> Result<(), AdminError> {
    let Some(seen) = seen.get() else { return Ok(()) };
    if seen.len() != names.len() {
        return Err(refusal!(
            InvalidRequest,
            "the call has {} names, and identifies {}",
            names.len(),
            seen.len()
        ));
    }
    let passed_on = names.zip(seen).find(|&(name, &seen)| bearer_of(name).is_some_and(|now| now != seen));
    passed_on.map_or(Ok(()), |(name, _)| Err(no_longer_the_same(name)))
}

pub fn no_longer_the_same(name: &str) -> AdminError {
    refusal!(VolumeChanged, "'{name}' has been deleted, renamed or rolled back since this command began")
        .volume(name)
}
