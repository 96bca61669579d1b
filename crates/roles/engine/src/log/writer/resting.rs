//! Tells the copies of a log that has come to rest that its last append was acknowledged, as its next append would.
//!
//! A successor must otherwise give those slots all their copies before it shows them, and may have nowhere to put any.

use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use weir_core::compat::Gate;
use weir_host::Sleep;

use super::Writer;
use crate::extents::Location;

const RESTS_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Rest {
    /// How far the log had been acknowledged when the timer was last set.
    end: Option<Location>,
    timer: Option<Sleep>,
}

impl Writer {
    /// A busy log sets this timer only once in each period.
    pub(super) fn watch_for_rest(&mut self, cx: &mut Context<'_>) {
        let end = Some(self.log.applied.get());
        if self.rest.timer.take_if(|timer| timer.poll_unpin(cx).is_ready()).is_some()
            && self.rest.end == end
            && let Ok(gate) = Gate::open(self.ownership.cell.settings().cluster_version)
        {
            self.state.extents().iter().for_each(|extent| extent.tell_acknowledged(gate));
        }
        if self.rest.timer.is_none() && std::mem::replace(&mut self.rest.end, end) != end {
            let timer = self.rest.timer.insert(self.ownership.host.sleep(RESTS_AFTER));
            let _only_registered = timer.poll_unpin(cx);
        }
    }
}
