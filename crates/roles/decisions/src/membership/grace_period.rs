//! The **grace period** at the start of a term, in which it grants no volume and revives no lease.
//!
//! A leader that has [run ahead](crate::recording) may have given a lease that the store lacks, to a gateway that is cut
//! off and still serves. So the period lasts as long as such a lease can, unless enough recorders say that no leader has.

use std::time::Duration;

use weir_core::PieceId;
use weir_host::Instant;

use super::Membership;
use crate::cell_info::CellInfo;
use crate::context::{Context, LONGEST_LEASE};

pub(super) struct GracePeriod {
    ends: Instant,
    /// Whether it has kept anyone waiting.
    is_awaited: bool,
}

impl Membership {
    pub fn begin_grace_period(&mut self, now: Instant) {
        self.grace_period = Some(GracePeriod { ends: now + LONGEST_LEASE, is_awaited: false });
    }

    pub fn review_grace_period(&mut self, cx: &mut Context, cell: &CellInfo) {
        let Some(GracePeriod { ends, .. }) = self.grace_period else { return };
        // A restore forgets sessions that were saved, and the recorders may extend their leases until all have been recalled.
        let is_restored = cell.kept_below() > PieceId(0);
        let is_over = match is_restored {
            true => cx.now > ends && self.recording.has_recalled_since(cx.now, 0),
            false => cx.now > ends || self.recording.rules_out_unsaved_leases(),
        };
        if is_over {
            self.grace_period = None;
            cx.wake();
        }
    }

    /// Whether a leader that ran ahead may have given a volume to a gateway that still reads it, and that the store lacks.
    pub fn may_lack_a_lease(&self) -> bool {
        self.grace_period.is_some()
    }

    /// Returns when every such lease is over.
    pub fn end_of_grace_period(&self) -> Option<Instant> {
        self.grace_period.as_ref().map(|period| period.ends)
    }

    /// Whether a grant must wait for the end of the grace period.
    pub fn wait_for_grace_period(&mut self) -> bool {
        self.grace_period.as_mut().map(|period| period.is_awaited = true).is_some()
    }

    /// Returns the most that is left of the grace period, if anyone is waiting for its end.
    pub fn grace_period_left(&self, now: Instant) -> Option<Duration> {
        self.grace_period.as_ref().filter(|period| period.is_awaited).map(|period| period.ends - now)
    }

    #[cfg(test)]
    pub fn skip_grace_period(&mut self) {
        self.grace_period = None;
    }
}
