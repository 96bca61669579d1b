//! The calls by which an operator recovers from a loss: of the metadata store, of a part of a log, or of disks.

use serde::{Deserialize, Serialize};
use weir_core::VolumeId;
use weir_core::compat::Gate;
use weir_core::size::Size;

/// Asks how far the active controller has come in recovering its store from the recorders' copy, which it does unasked.
/// The reply comes at once. Repeat the call until it is [`Recovery::Whole`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecoverMetadata {
    pub gate: Gate<10>,
    /// The nodes whose copies are gone for good. Whatever only they had saved is lost.
    pub without: Vec<String>,
}

/// An operator's word that the cell is to go on without these nodes, although they may know of later writes. A gateway's name
/// says that it has stopped. The reply comes at once. Repeat the call until it is [`Recovery::Whole`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GoOn {
    pub gate: Gate<11>,
    pub without: Vec<String>,
}

/// An operator's word that a cell without volumes is new, and not one whose store has been erased.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BeginCell {
    pub gate: Gate<11>,
}

/// How far the recovery of a store has come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recovery {
    /// The recorders have confirmed that the store lacks nothing.
    Whole,
    /// More of these recorders must answer. None is named while no node with a copy has been found.
    WaitingFor(Vec<String>),
    /// The recorders are still called by the leader of another store, so this is probably the wrong one.
    LedElsewhere,
    Fetching {
        from: String,
        done_bytes: u64,
        total_bytes: u64,
    },
    Writing {
        done_bytes: u64,
        total_bytes: u64,
    },
    /// Nothing that the recorders have would help, for this reason.
    Impossible(String),
}

impl std::fmt::Display for Recovery {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Whole => write!(f, "the store lacks nothing"),
            Self::WaitingFor(names) if names.is_empty() => write!(f, "waiting for nodes that have a copy"),
            Self::WaitingFor(names) => write!(f, "waiting for the copies of some of {}", names.join(", ")),
            Self::LedElsewhere => write!(f, "waiting until no controller with another store leads the nodes"),
            Self::Fetching { from, done_bytes, total_bytes } => {
                write!(f, "fetched {} of {} from {from}", Size(*done_bytes), Size(*total_bytes))
            }
            Self::Writing { done_bytes, total_bytes } => {
                write!(f, "wrote {} of {} to the store", Size(*done_bytes), Size(*total_bytes))
            }
            Self::Impossible(why) => f.write_str(why),
        }
    }
}

/// Lets a volume go on with what is left of its log. It is refused unless an owner has just reported a loss, and it
/// covers no extent that is opened afterwards.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcceptLoss {
    pub gate: Gate<9>,
    /// This is drawn at random, so that a late repeat of the call does not accept a second loss.
    pub request: u64,
    pub volume: VolumeId,
}

/// Gives up the disks that a running node lacks, and puts those to use that it has instead. It changes nothing for a
/// node that has all its own and no others. The reply says of each disk that could not be taken why.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RejoinNode {
    pub gate: Gate<10>,
    pub name: String,
    /// Whether to format a disk even if it holds something else.
    pub overwrite: bool,
    /// Without this, the call is refused while some data cannot be read without the disks that the node lacks.
    pub even_with_last_copies: bool,
}

/// Has those lost blocks of a volume or a snapshot signed which have come back without signatures. It is refused if there are none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SignReturned {
    pub gate: Gate<11>,
    pub volume: VolumeId,
}
