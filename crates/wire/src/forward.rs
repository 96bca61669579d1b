//! What a volume's owner answers for other gateways.

use serde::{Deserialize, Serialize};
use weir_core::{Epoch, VolumeId};

crate::service! {
    GatewayCall at Gateway {
        200: Forward by Gateway => Result<Vec<Span>, ForwardError>,
    }
}

/// Payloads, either way, are plain bytes followed by their CRC-32C.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub volume: VolumeId,
    pub epoch: Epoch,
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
}
