//! Keeps the cell's clock and the record of its growth, and warns in good time that it is filling up.

use std::time::Duration;

use weir_core::size::Size;
use weir_wire::{Warning, warning};

use crate::records::Key;
use crate::records::growth::Growth;
use crate::state::ControllerState;

/// A failover adds about this share to the wait for encoding, within these bounds.
const SAVES_PER_WAIT: u32 = 16;
const BETWEEN_SAVES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(60));

impl ControllerState {
    /// An idle cell writes to its store only once an hour for this.
    pub(in crate::state) fn keep_time(&mut self) {
        if !self.takes_commands() {
            return;
        }
        if self.rewrites.awaits_cold_extents(self.cx.now) || self.rewrites.flushes.awaits_rest {
            let within =
                (self.cx.config.encode_after / SAVES_PER_WAIT).clamp(BETWEEN_SAVES.0, BETWEEN_SAVES.1);
            self.clock.save(&mut self.cx, within);
        }
        let seconds = self.clock.read_seconds(self.cx.now);
        let growth = self.growth.get_or_insert_with(Growth::default);
        if growth.wants_sample(seconds) {
            growth.add_sample(seconds, self.extents.raw_bytes().saturating_sub(self.volumes.garbage_bytes()));
            self.cx.put(Key::Growth, growth);
            self.clock.save(&mut self.cx, Duration::ZERO);
        }
    }

    pub(super) fn filling_warning(&self) -> Option<Warning> {
        let copies = self.volumes.copies_in_use().max()?;
        // A cell that is full has graver warnings.
        let room_bytes = Some(self.offered_bytes(copies) * u64::from(copies)).filter(|&bytes| bytes > 0)?;
        let forecast = self.growth.as_ref()?.forecast(room_bytes)?;
        let when = match forecast.full_in.as_secs() / 3600 {
            hours @ ..48 => format!("within {} h", hours + 1),
            hours => format!("in about {} days", hours / 24),
        };
        Some(warning!(
            FillingUp,
            "The data has been growing by {} of raw space a day. At that pace new blocks will be refused {when}. Add \
             nodes, or delete data.",
            Size(forecast.bytes_per_day)
        ))
    }
}
