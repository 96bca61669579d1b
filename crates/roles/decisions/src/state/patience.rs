//! For how long work that no client waits for may gather, so that its fixed costs are paid once.
//!
//! The time grows with the number of logs. A few call too seldom to be worth gathering, and each may be a stream that would notice.

use std::time::Duration;

use super::ControllerState;

const MANY_OPEN_EXTENTS: usize = 32;
const PER_FURTHER_OPEN_EXTENT: Duration = Duration::from_micros(40);
/// Even a log that must spare room asks for its next extent five times as long ahead.
const LONGEST: Duration = Duration::from_millis(20);

impl ControllerState {
    pub fn patience(&self) -> Duration {
        self.cx.patience
    }

    pub(super) fn review_patience(&mut self) {
        let further = self.extents.open().len().saturating_sub(MANY_OPEN_EXTENTS);
        self.cx.patience = match self.feigns_crowd {
            true => LONGEST,
            false => PER_FURTHER_OPEN_EXTENT.saturating_mul(further as u32).min(LONGEST),
        };
    }

    /// The simulator's cells have few logs, so it uses this.
    pub fn begin_or_stop_feigning_a_crowd(&mut self) {
        self.feigns_crowd = !self.feigns_crowd;
    }
}
