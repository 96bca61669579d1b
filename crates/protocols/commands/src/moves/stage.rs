//! The stages of a move at its two cells, and the step that follows from them. `weir_model::moves` checks these rules.
//!
//! Only the cells store anything. The directory looks at one cell and **then** at the other, and asks for the step that follows.
//! A cell takes a step only from the stage that the step names, so one that is late or repeated does nothing.

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;

/// The receiving cell draws this when its copy is whole. Once it has dropped that, it never has the same again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attempt(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// The volume is closed, and its last snapshot is being taken.
    Closing,
    Offered,
    /// The other cell may have taken the name, so the move can no longer be called off here.
    Departed(Attempt),
    /// The metadata has been restored, so the volume may have departed since.
    Unsure,

    /// These are the receiving cell's. Its volume is closed, and has a name of its own, until it has arrived.
    Copying,
    Whole(Attempt),
    Failed,
    Arrived,
    /// That whole copy has been refused its last step, so it has served nobody and never will.
    Refused(Gate<12>, Attempt),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Step {
    /// These three are taken by the cell that the volume leaves.
    Depart(Attempt),
    Reopen,
    /// The directory must have found the name in the other cell first, or the name would be free for a moment.
    Delete,

    /// These four are taken by the other.
    Begin,
    Arrive,
    Discard,
    Forget,

    /// The cell that the volume leaves opens it again, and has proof that the other has not served it.
    TakeBack(Gate<12>),
}

impl Step {
    /// The other cell may have taken writes and then been restored, so a volume that is reopened after its departure is in doubt.
    pub fn leaves_doubt_after(self, stage: Stage) -> bool {
        matches!((self, stage), (Self::Reopen, Stage::Departed(_)))
    }
}

impl Stage {
    pub fn is_leaving(self) -> bool {
        matches!(self, Self::Closing | Self::Offered | Self::Departed(_) | Self::Unsure)
    }

    /// `other` must have been seen after this stage. The step is this cell's own, unless it is [`Step::Begin`].
    pub fn next(self, other: Option<Stage>) -> Option<Step> {
        use Stage::*;
        Some(match (self, other) {
            (Offered, None) => Step::Begin,
            (Offered, Some(Whole(attempt))) => Step::Depart(attempt),
            (Offered, Some(Failed | Refused(..))) => Step::Reopen,
            (Departed(_) | Unsure, Some(Arrived)) => Step::Delete,
            (Departed(own), Some(Whole(other))) if own == other => return None,
            (Departed(own), Some(Refused(gate, other))) if own == other => Step::TakeBack(gate),
            (Departed(_), _) | (Unsure, None) => Step::Reopen,
            (Whole(own), Some(Departed(other))) if own == other => Step::Arrive,
            (Arrived, None) => Step::Forget,
            (Copying | Whole(_) | Failed | Refused(..), None | Some(Unsure)) => Step::Discard,
            _ => return None,
        })
    }

    /// Returns the stage of a cell whose metadata comes from a backup. A copy that has not arrived then belongs to no move.
    pub fn restored(self) -> Option<Self> {
        if self.is_leaving() { Some(Self::Unsure) } else { Some(self).filter(|&it| it == Self::Arrived) }
    }
}
