//! Limits the slots that a node's jobs are reading, so that they never fill a narrow network for seconds.
//!
//! Such a queue moves no more bytes, but heartbeats wait in it too. Their nodes then become suspect, and their jobs begin again.
//! So the window begins small, and its first answers show what the network carries. Time at the source does not count, so busy
//! spindles never narrow it.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Instant, Signal};
use weir_wire::node::MAX_CALL_SLOTS;

/// This is a third of the silence that makes a node suspect.
const LONG: Duration = Duration::from_millis(500);
/// A read that takes longer is waiting at its source, and must not keep others from theirs.
pub const PLACE_KEPT_FOR: Duration = Duration::from_secs(3);
const LEAST: f32 = 128.0;
/// All of a node's jobs together read fewer.
const MOST: f32 = (1 << 20) as f32;
/// A stripe's pieces are read together.
const READS_THAT_FIT: f32 = 4.0;
/// The network may have filled since it was last tried.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(5);

/// Sizes are in slots.
#[derive(Default)]
pub struct Window {
    size: Cell<f32>,
    under_way: Cell<u32>,
    measured_at: Cell<Instant>,
    has_room: Signal,
}

/// A read's place in the window, until this is dropped.
pub struct Place<'a> {
    window: &'a Window,
    slots: u32,
    is_counted: bool,
}

impl Window {
    fn size(&self) -> f32 {
        self.size.get().max(LEAST)
    }

    /// Returns how many slots a job should now ask of each piece.
    pub fn step(&self, now: Instant) -> u32 {
        if self.under_way.get() == 0 && now - self.measured_at.get() > FORGOTTEN_AFTER {
            self.size.set(LEAST);
        }
        MAX_CALL_SLOTS.min((self.size() / READS_THAT_FIT) as u32)
    }

    pub async fn enter(&self, slots: u32) -> Place<'_> {
        self.has_room.until(|| (self.under_way.get() as f32) < self.size()).await;
        self.under_way.update(|all| all + slots);
        Place { window: self, slots, is_counted: true }
    }
}

impl Place<'_> {
    /// Gives up the place, although the read goes on.
    pub fn make_way(&mut self) {
        if std::mem::take(&mut self.is_counted) {
            self.window.under_way.update(|all| all - self.slots);
            self.window.has_room.raise();
        }
    }

    /// Ends a read that has spent so long in the network.
    pub fn leave_after(self, wait: Duration, now: Instant) {
        let (window, slots) = (self.window, self.slots as f32);
        let (size, under_way) = (window.size(), window.under_way.get() as f32);
        let speed = LONG.div_duration_f32(wait);
        let size = if speed < 1.0 {
            size.min(under_way * speed)
        } else if 2.0 * under_way >= size {
            (size + slots * (1.0 - 1.0 / speed) / 2.0).max(slots * speed)
        } else {
            size.max(slots * speed)
        };
        window.size.set(size.min(MOST));
        window.measured_at.set(now);
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.make_way();
    }
}
