//! Decides whether a volume is quiet or stalled, which gives its reads priority at a busy spindle.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Instant;

/// The count decays by a factor of e in this long. It is short, so that volumes which start up together are soon told apart.
const MEMORY: Duration = Duration::from_millis(500);
/// A volume with more requests than this has some answered every few tens of milliseconds, even while one is held up.
const FEW_PER_SECOND: f32 = 50.0;
/// A large request counts once more for each of these.
const BYTES_PER_REQUEST: u32 = 64 << 10;

#[derive(Default)]
pub struct RecentRequests {
    count: Cell<f32>,
    decayed_at: Cell<Instant>,
    answered_at: Cell<Instant>,
}

impl RecentRequests {
    pub fn note(&self, bytes: u32) {
        self.count.update(|count| count + (1 + bytes / BYTES_PER_REQUEST) as f32);
    }

    /// This must be called a few times a second.
    pub fn decay(&self, now: Instant) {
        let elapsed = now - self.decayed_at.replace(now);
        self.count.update(|count| count * (-elapsed.div_duration_f32(MEMORY)).exp());
    }

    pub fn note_answer(&self, now: Instant) {
        self.answered_at.set(now);
    }

    pub fn unanswered_for(&self, now: Instant) -> Duration {
        now - self.answered_at.get()
    }

    pub fn are_few(&self) -> bool {
        self.count.get() < FEW_PER_SECOND * MEMORY.as_secs_f32()
    }
}
