//! How a version's owner makes cold extents, which replace the log and each other. [`weir_format::runs`] has the rules.
//!
//! A version has at most one open *output* for each [`Worker`]. The controller deletes an open output when its
//! epoch ends, when its version stops keeping it, and when it objects to it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{Epoch, ExtentId, ExtentNumber, NodeId, VolumeId};
use weir_format::runs::{Objection, Rectangle, Replacement};

use super::Garbage;
use crate::types::{Contents, Extent, Worker};

/// Places an output. The reply is [`Opened::Extent`](super::Opened::Extent), [`Opened::Wait`](super::Opened::Wait) or
/// [`Opened::NotItsTurn`](super::Opened::NotItsTurn).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenOutput {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub worker: Worker,
    /// This rises within an epoch and a worker. The same one gets the same extent, a higher one deletes that, and a lower one must wait.
    pub serial: u64,
    /// The order's rectangle. The output's identifier has the creator of its anchor.
    pub rectangle: Rectangle,
    /// The size that the caller would like, which also decides the scheme. The extent may be smaller when room is short.
    pub slots: u32,
    /// What the first key needs.
    pub least_slots: u32,
    /// The garbage that the job frees, for each byte's worth of the spindles' time. Merges that must take turns go by this.
    pub worth: f32,
    /// Nodes that have failed or stalled for the caller. They are used only if there is no other way.
    pub avoid: Vec<NodeId>,
    pub garbage: Garbage,
}

impl OpenOutput {
    /// A merge that waits for its turn keeps its place by asking so often.
    pub const ASK_AGAIN_AFTER: Duration = Duration::from_millis(40);
}

/// Deletes an output, if it is still open.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DropOutput {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub output: ExtentId,
}

/// Seals an output, and cuts each source down to the keys after it or deletes it, in one step.
///
/// A repeat is known by its sealed output. One without an output meets [`Objection::OtherSources`], and so does an output
/// that has been deleted. After that objection the owner asks for the rectangle again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Replace {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub replacement: Replacement,
    /// There is none if nothing was live.
    pub output: Option<(ExtentId, Contents)>,
    /// The garbage that is left afterwards.
    pub garbage: Garbage,
}

/// The reply to [`Replace`], which has the output's record.
pub type Replaced = Result<Option<Extent>, Objection>;

/// Asks for the extents that the version sees in a rectangle, whether cold or not. Open outputs are not among them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DescribeRectangle {
    pub gate: Gate<11>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub rectangle: Rectangle,
    /// The last number of the page before.
    pub after: Option<ExtentNumber>,
}

impl DescribeRectangle {
    /// The reply is in order of number. One that has fewer extents than this is the last.
    pub const PER_PAGE: usize = 1024;
}
