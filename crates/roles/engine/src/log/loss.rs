//! Asks whether an operator has accepted the loss of a part of the log, and until then tells them how to.

use std::cell::Cell;
use std::time::Duration;

use futures::lock::Mutex;
use weir_core::ExtentNumber;
use weir_core::compat::Gate;
use weir_host::Instant;
use weir_wire::control::loss::ReportLoss;
use weir_wire::warning;

use crate::fetch::PassedOver;
use crate::ownership::Ownership;

/// What one recovery has learnt of the operator's will.
pub struct Loss {
    /// The volume's next extent number when it was granted.
    next_extent: ExtentNumber,
    accepted_below: Cell<ExtentNumber>,
    /// Many slices may be waiting at once, and one question does for all.
    next_asking: Mutex<Instant>,
    occurred: Cell<bool>,
    /// The pages of the map that the recovery has gone on without.
    pub pages: PassedOver,
}

impl Loss {
    pub const ASK_EVERY: Duration = Duration::from_millis(500);
    /// A controller that is away must not keep the recovery from noticing that a disk has returned.
    pub const ANSWERED_WITHIN: Duration = Duration::from_secs(3);

    pub fn new(next_extent: ExtentNumber) -> Self {
        Self {
            next_extent,
            accepted_below: Cell::default(),
            next_asking: Mutex::default(),
            occurred: Cell::new(false),
            pages: PassedOver::default(),
        }
    }

    /// Whether a restore has brought the extent's record back. Its pieces may then have been deleted, so that there are
    /// no disks to wait for.
    pub fn is_from_backup(&self, extent: ExtentNumber) -> bool {
        extent.precedes_restore(self.next_extent)
    }

    /// Returns whether the recovery may go on without what `extent` has lost. If not, status shows `why` it waits.
    pub async fn is_accepted(&self, ownership: &Ownership, extent: ExtentNumber, why: &str) -> bool {
        let mut next_asking = self.next_asking.lock().await;
        if extent >= self.accepted_below.get() && ownership.host.now() >= *next_asking {
            let report =
                ReportLoss { gate: Gate::ALWAYS, volume: ownership.info.id, epoch: ownership.epoch, extent };
            if let Ok(Ok(below)) =
                ownership.host.timeout(Self::ANSWERED_WITHIN, ownership.change(&report)).await
            {
                self.accepted_below.set(below);
            }
            *next_asking = ownership.host.now() + Self::ASK_EVERY;
        }
        drop(next_asking);
        let (is_accepted, volume) = (extent < self.accepted_below.get(), &ownership.info.name);
        if is_accepted {
            tracing::warn!(volume, %extent, "going on with what is left of the log, as the operator has allowed");
            self.occurred.set(true);
        } else {
            let next =
                if ownership.info.is_deleted { "undelete it if it is still deleted, and " } else { "" };
            let hope = match self.is_from_backup(extent) {
                true => "The restored backup names pieces that have gone since. To go on without them",
                false => "It goes on if the disks that had them return. If they never will",
            };
            ownership.report_wait(warning!(
                LossAwaitsAcceptance,
                "{why}. {hope}, {next}run `weir volume accept-loss {volume}`"
            ));
        }
        ownership.fail_early_requests(!is_accepted && self.is_from_backup(extent));
        is_accepted
    }

    /// Whether the recovery has gone on without a part of the log.
    pub fn has_occurred(&self) -> bool {
        self.occurred.get()
    }
}
