//! The calls that move a volume to another cell. `journal/moves.md` has the design.

mod stage;

use serde::{Deserialize, Serialize};
pub use stage::{Attempt, Stage, Step};
use weir_core::compat::{Added, Gate};
use weir_core::{CellId, FlashClass, VolumeId};
use weir_wire::AdminError;

use crate::spread::{Need, Room, spread};

/// It is drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MoveId(pub u64);

/// It goes to the volume's cell. The reply names the move, which is an earlier one if that goes to the same cell.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StartMove {
    pub gate: Gate<11>,
    pub id: MoveId,
    /// Its lasting identifier.
    pub volume: VolumeId,
    pub to: CellId,
    /// It is then refused unless the cell is still being drained.
    pub is_for_drain: bool,
}

/// It is refused once the volume has departed.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CancelMove {
    pub gate: Gate<11>,
    pub volume: VolumeId,
}

/// A cell that is being drained takes no new volume, and its own are moved as soon as they have no client.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DrainCell {
    pub gate: Gate<11>,
    pub cell: CellId,
    pub is_on: bool,
}

/// Asks whether a volume or a snapshot has left the cell by a move. The reply is the lasting identifier that its volume had here.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct FindDeparture {
    pub gate: Gate<11>,
    pub id: VolumeId,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListMoves {
    pub gate: Gate<11>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Moves {
    /// Those from and to this cell.
    pub under_way: Vec<MoveReport>,
    /// The latest of those from this cell that have ended.
    pub ended: Vec<(MoveId, Result<(), AdminError>)>,
    pub drain: Option<Drain>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveReport {
    pub id: MoveId,
    pub name: String,
    pub other_cell: CellId,
    pub stage: Stage,
    /// Only the receiving cell knows these two.
    pub done_bytes: u64,
    pub total_bytes: u64,
    /// What holds it up, or has made it fail.
    pub trouble: Option<AdminError>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Drain {
    pub volumes: u64,
    pub stored_bytes: u64,
    /// These could leave now.
    pub next: Vec<Candidate>,
    /// Why one of the others cannot.
    pub obstacle: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidate {
    pub volume: VolumeId,
    pub name: String,
    pub size_bytes: u64,
    /// About what it and its snapshots hold.
    pub stored_bytes: u64,
    pub copies: u8,
    pub flash: Added<12, FlashClass>,
}

impl Candidate {
    /// Chooses among other cells than its own.
    pub fn choose_cell(&self, mut rooms: Vec<(CellId, Room)>) -> Result<CellId, AdminError> {
        let Self { size_bytes, stored_bytes, flash, .. } = *self;
        rooms.retain(|(_, room)| room.free_bytes >= stored_bytes);
        let need = Need { size_bytes, stored_bytes, flash: flash.get().copied().unwrap_or_default() };
        let chosen = spread(rooms, 1, need).map(|all| all[0]);
        chosen.map_err(|why| {
            why.reworded(|why| format!("no other cell has room for volume '{}' ({why})", self.name))
        })
    }
}

/// A cell's part of status.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovesReport {
    pub leaving: u64,
    pub draining_cells: u64,
    /// In a cell that is filling up, the largest volume that could leave now.
    pub candidate: Option<Candidate>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    pub from: CellId,
    pub name: String,
    /// Once the volume has arrived, it has the name. The other cell may not have given that up yet.
    pub stage: Stage,
}

/// Asks the cell that a volume leaves for all that the other needs to know. The directory only carries that.
/// Once the volume has departed, the answer is what could still change until then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct GetManifest {
    pub gate: Gate<11>,
    pub id: MoveId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TakeStep {
    pub gate: Gate<11>,
    pub id: MoveId,
    pub step: Step,
    /// The stage that it follows from.
    pub from: Stage,
    /// Only a beginning and an arrival have this. It is the other cell's answer to [`GetManifest`].
    pub manifest: Vec<u8>,
    /// Why a volume is opened again.
    pub reason: Option<AdminError>,
}

/// The copy that a volume leaves behind is kept as a deleted volume whose name ends with this. `id` is the copy's.
pub fn suffix_of_old_copy(id: VolumeId) -> String {
    format!(".moved-{id}")
}
