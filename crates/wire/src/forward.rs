//! What a volume's owner answers for other gateways.

use serde::{Deserialize, Serialize};
use weir_core::{Epoch, VolumeId};

crate::service! {
    GatewayCall at Gateway {
        200: Forward by Gateway => Result<Vec<Span>, ForwardError>,
        201: NextRound by Gateway => Result<Round, ForwardError>,
    }
}

/// A part of an owner's epoch. A forwarded write enters the log only in the round that it names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round {
    pub epoch: Epoch,
    pub number: u64,
}

/// Answered once no forwarded write of an earlier round can enter the log any more.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NextRound {
    pub volume: VolumeId,
    pub epoch: Epoch,
}

/// Payloads, either way, are plain bytes followed by their CRC-32C.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// The last that the caller had heard of before it saw that its client was still there. Reads ignore it.
    pub round: Round,
    pub operation: Operation,
    pub offset: u64,
    pub bytes: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Read,
    Write,
    /// Afterwards the range reads as zeros and takes no space.
    Trim,
    /// Afterwards the range reads as zeros and takes space.
    Zero,
    /// The only operation whose reply has spans.
    Survey,
}

impl Operation {
    pub fn writes(self) -> bool {
        !matches!(self, Operation::Read | Operation::Survey)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub bytes: u32,
    pub allocated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardError {
    /// Nothing was done. Ask the controller who the owner is.
    NotOwner,
    /// Ownership ended in the middle. A write may or may not have happened.
    Interrupted,
    NoSpace,
    Unreadable,
    Invalid,
    /// Nothing was done, because this round has begun. Send it again if its client is still there.
    Outdated(Round),
}
