//! Limits the reads that a node's jobs have under way, so that they never fill a narrow network for seconds.
//!
//! Such a queue moves no more bytes, but heartbeats wait in it too. Their nodes then become suspect, and their jobs begin again.
//! Time at the source does not count, so busy spindles never narrow the window.

use std::cell::Cell;
use std::time::Duration;

use weir_host::Signal;

/// This is a third of the silence that makes a node suspect.
const LONG: Duration = Duration::from_millis(500);
const LEAST: f32 = 1.0;
/// All of a node's jobs together have fewer.
const MOST: f32 = 1024.0;

pub struct Window {
    size: Cell<f32>,
    under_way: Cell<f32>,
    has_room: Signal,
}

/// A read's place in the window, until this is dropped.
pub struct Place<'a>(&'a Window);

impl Default for Window {
    fn default() -> Self {
        Self { size: Cell::new(MOST), under_way: Cell::new(0.0), has_room: Signal::default() }
    }
}

impl Window {
    pub async fn enter(&self) -> Place<'_> {
        self.has_room.until(|| self.under_way.get() < self.size.get()).await;
        self.under_way.update(|count| count + 1.0);
        Place(self)
    }
}

impl Place<'_> {
    /// Ends a read that has spent so long in the network.
    pub fn leave_after(self, wait: Duration) {
        let Window { size, under_way, .. } = self.0;
        let change = (1.0 - wait.div_duration_f32(LONG)).max(-2.0) / 2.0;
        let used = if change < 0.0 { size.get().min(under_way.get()) } else { size.get() };
        size.set((used + change).clamp(LEAST, MOST));
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.0.under_way.update(|count| count - 1.0);
        self.0.has_room.raise();
    }
}
