//! What the directory of a cluster of several cells answers, and what it asks of each cell's controller.

use serde::{Deserialize, Serialize};
use weir_core::CellId;

use crate::admin::{CreateVolumes, DeleteVolumes, ListCells, Outcome};
use crate::control::{Answer, ListNames, Ping};

crate::service! {
    DirectoryCall at Controller {
        500: FindCell by Gateway | Operator => Answer<Option<CellId>>,
    }
    and as a controller does { Ping, ListCells, ListNames, CreateVolumes, DeleteVolumes, }
}

crate::service! {
    CellCall at Controller {
        510: GetRoom by Controller | Operator => Outcome<Room>,
        511: TakeCensus by Controller => Outcome<Census>,
        512: Amend by Controller => Outcome<()>,
        513: MarkForDeletion by Controller => Outcome<Marking>,
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindCell {
    pub name: String,
}

/// Refused if the cell could not take a volume with that many copies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetRoom {
    pub cell: CellId,
    pub copies: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// New user data that will really be accepted.
    pub free_bytes: u64,
    /// What the cell's volumes may yet take of that: their sizes, less what they hold.
    pub promised_bytes: u64,
}

/// Lists the cell's volumes, and makes sure that no [`Amend`] which is still on its way can change the list.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TakeCensus {
    pub cell: CellId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    pub permit: Permit,
    pub names: Vec<String>,
    /// Those of them that are [marked for deletion](MarkForDeletion).
    pub marked: Vec<String>,
}

/// Good for one [`Amend`] or [`MarkForDeletion`], until the next census.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit(pub u32);

/// If it is refused, a part of it may have been done all the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Amend {
    pub permit: Permit,
    pub create: Vec<CreateVolumes>,
    pub delete: Vec<String>,
    /// These were marked for a deletion that has been called off.
    pub unmark: Vec<String>,
}

/// Prepares a deletion that is not forced. It is refused if one of the volumes is attached or has a client. Otherwise
/// none of them can be opened or attached any more, until an [`Amend`] deletes or unmarks it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkForDeletion {
    pub permit: Permit,
    pub names: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Marking {
    Done,
    /// Nothing was marked, because the permit is no longer good.
    TryAgain,
}
