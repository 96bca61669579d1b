//! The calls that other gateways make to a volume's owner, to forward their clients' requests, and those that movers make.

pub mod hydration;
pub mod outline;

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::{Epoch, FencingToken, VolumeId};

use crate::forward::hydration::{AskWhatIsWanted, Supply, SupplyError};
use crate::forward::outline::{Level, Source};
use crate::types::writers::AttachmentId;

weir_rpc::service! {
    GatewayCall at Gateway {
        200: Forward by Gateway => Result<Forwarded, ForwardError>,
        201: Cancel by Gateway => (),
        1621: WithdrawOpening by Gateway => (),
        1841: HoldVolume by Gateway => bool,
        1790: OfferToGiveWay by Gateway => Rivalry,
        2463: AskWhatIsWanted by Mover => Result<Vec<u64>, SupplyError>,
        2464: Supply by Mover => Result<(), SupplyError>,
    }
}

/// How many writes a shared volume's owner had received.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WriteSequence {
    pub epoch: Epoch,
    pub writes: u64,
}

/// The connection that a request came from.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Writer {
    pub fencing_token: FencingToken,
    /// The owner's write sequence at some moment before the connection's handshake ended.
    pub sequence: WriteSequence,
    /// The attachment for which the controller has made the connection the writer, in this epoch.
    pub attachment: Added<9, AttachmentId>,
    /// That attachment accepts late writes, so the write sequence is ignored.
    pub may_be_late: Added<9, ()>,
    /// The write has been sent to the owner of an earlier epoch, which may have applied it, though not before this
    /// [position](Forwarded::log_position). It is refused unless applying it again could undo nothing.
    pub repeats_from: Added<9, u64>,
    /// This is higher for each write of a connection, and is never 0. A repeat has the number of the first attempt.
    pub number: Added<9, u64>,
    /// The write has been sent before, perhaps to this owner, and after this write sequence. It is refused if any other has
    /// written its bytes since. Otherwise the first attempt is refused from now on.
    pub repeats_since: Added<9, WriteSequence>,
}

impl Writer {
    /// Describes a connection for a request that changes nothing.
    pub fn reading(fencing_token: FencingToken) -> Self {
        Self {
            fencing_token,
            sequence: WriteSequence::default(),
            attachment: Added::default(),
            may_be_late: Added::default(),
            repeats_from: Added::default(),
            number: Added::default(),
            repeats_since: Added::default(),
        }
    }
}

/// Another connection has, or may have, written some of the same bytes since the write sequence that a write
/// carries. Nobody looks at the fields, but a gateway of version 9 expects their bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Conflict {
    sequence: WriteSequence,
    age: Option<Duration>,
}

/// Forwards one client request. A payload, in either direction, is plain bytes followed by their CRC-32C.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub volume: VolumeId,
    pub epoch: Epoch,
    /// Reads ignore the write sequence in this.
    pub writer: Writer,
    pub operation: Operation,
    pub offset: u64,
    pub bytes: u32,
    /// Without it, payment is due.
    pub payment: Added<11, Payment>,
    /// No guest is waiting for this read.
    pub is_background: Added<12, ()>,
}

/// What a request owes its volume's caps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Payment {
    #[default]
    Due,
    /// It only pays, for one later request of this size. It has the form of a request for block status.
    Only {
        bytes: u32,
    },
    Made,
}

/// A connection's client has gone, so those of its requests that are still waiting may be interrupted.
///
/// This only saves work. It is the write sequence that keeps them from landing late.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cancel {
    pub volume: VolumeId,
    pub fencing_token: FencingToken,
}

/// A connection that was [opened](Operation::Open) under that epoch has ended without a write.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WithdrawOpening {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub fencing_token: FencingToken,
}

/// Asks whether the writer is waiting for a controller because of a connection that was [opened](Operation::Open) under that epoch.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OfferToGiveWay {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub fencing_token: FencingToken,
    /// It has sent no write and never will, so its opening is [withdrawn](WithdrawOpening).
    pub has_given_way: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rivalry {
    /// No write will ever wait because of that opening.
    Over,
    WriterRests,
    WriterWaits,
}

/// Has all other writers of a shared volume wait for a moment, or ends that. The answer is whether others are still ahead.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HoldVolume {
    pub gate: Gate<10>,
    pub volume: VolumeId,
    pub attachment: AttachmentId,
    pub is_over: bool,
}

/// The reply to [`Forward`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forwarded {
    pub sequence: WriteSequence,
    /// Whatever is sent to a shared volume after this answer enters its log here or later.
    pub log_position: Added<9, u64>,
    pub spans: Vec<Span>,
    pub outline: Vec<Source>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    Read,
    Write,
    /// Afterwards the range reads as zeros and takes no space.
    Trim,
    /// Afterwards the range reads as zeros and takes space.
    Zero,
    /// Reports which parts of the range are allocated. This is the only operation whose reply has spans.
    BlockStatus,
    /// The reply has the source of each part of a snapshot that the range touches.
    Outline(Level),
    /// A connection that may write is about to end its handshake. It learns a shared volume's write sequence, and the
    /// writer of any other volume must ask the controller again. The range is ignored.
    Open(Gate<9>),
}

impl Operation {
    pub fn writes(self) -> bool {
        matches!(self, Operation::Write | Operation::Trim | Operation::Zero)
    }
}

/// A run of bytes that are all allocated, or are all in holes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub bytes: u32,
    pub allocated: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ForwardError {
    /// Nothing was done. The caller should ask the controller who the owner is. An owner that has no room for the request
    /// says this too.
    NotOwner,
    /// Ownership ended in the middle, or the request was cancelled. A write may or may not have happened.
    Interrupted,
    NoSpace,
    Unreadable,
    Invalid,
    /// Nothing was done. The caller should close the connection.
    Conflict(Conflict),
}
