//! Giving up writes that are gone. A volume whose log cannot be shown to be whole is not served, until the missing
//! disks return or an operator accepts the loss.

use serde::{Deserialize, Serialize};
use weir_core::compat::Gate;
use weir_core::{Epoch, ExtentNumber, VolumeId};

/// An owner repeats this while its recovery is held up by a part of the log that no node can supply. The reply is the
/// extent number below which the loss of any part of the log has been accepted.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReportLoss {
    pub gate: Gate<9>,
    pub volume: VolumeId,
    pub epoch: Epoch,
    pub extent: ExtentNumber,
}
