//! The list of what may leave a leader before the recorders have saved it. `docs/design/recorders.md` explains it, and
//! `weir-model` checks it.

/// A kind of answer, news or order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    /// Status, the list of extents, and the progress of a recovery.
    Status,
    /// The answer to a command by which an operator ends a wait for nodes.
    EndOfWait,
    /// The answer to a command that nodes carry out, or that the leader's memory holds.
    Errand,
    /// Where to send a command, which the cell then checks.
    Route,
    /// Leases, grants, seals and layouts, and lookups of a volume whose identifier and size are saved.
    NeedOfReads,
    /// An order for a node that cuts and deletes nothing.
    Repair,
    /// Any other answer to an operator or the directory, even a refusal or a list.
    Confirmation,
    NewIdentifier,
    Growth,
    NewExtent,
    DeletionOfPieces,
}

impl Output {
    pub fn may_run_ahead(self) -> bool {
        use Output::*;
        match self {
            Status | EndOfWait | Errand | Route | NeedOfReads | Repair => true,
            Confirmation | NewIdentifier | Growth | NewExtent | DeletionOfPieces => false,
        }
    }
}
