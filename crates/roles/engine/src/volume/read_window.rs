//! Decides how many of a volume's reads may be under way. Nothing here does I/O.
//!
//! A read that a node has been sent is served even if its client has gone, and seconds of them make nodes refuse others. So the
//! window shrinks while reads take long on average, and the rest wait at the gateway. It never gets so small that an ordinary
//! guest would fill it.

use std::cell::Cell;
use std::time::Duration;

/// Spindles that have this much to do never run dry, however unevenly the reads fall.
const LONG: Duration = Duration::from_millis(200);
/// In reads, of which a large one counts once more for each [`BYTES_PER_READ`].
const LEAST: f32 = 160.0;
const MOST: f32 = 8192.0;
const BYTES_PER_READ: u64 = 256 << 10;

pub struct ReadWindow {
    size: Cell<f32>,
    under_way: Cell<f32>,
    has_any_ended: Cell<bool>,
}

impl Default for ReadWindow {
    fn default() -> Self {
        Self { size: Cell::new(2.0 * LEAST), under_way: Cell::new(0.0), has_any_ended: Cell::new(false) }
    }
}

fn weight_of(bytes: u64) -> f32 {
    (1 + bytes / BYTES_PER_READ) as f32
}

impl ReadWindow {
    pub fn is_full(&self) -> bool {
        self.under_way.get() >= self.size.get()
    }

    pub fn begin(&self, bytes: u64) {
        self.under_way.update(|all| all + weight_of(bytes));
    }

    pub fn end(&self, bytes: u64, took: Duration) {
        let (weight, size) = (weight_of(bytes), self.size.get());
        let was_in_use = self.under_way.replace(self.under_way.get() - weight) >= size / 2.0;
        self.has_any_ended.set(true);
        if was_in_use {
            let change = (1.0 - took.div_duration_f32(LONG)).max(-4.0) / 2.0;
            self.size.set((size + weight * change).clamp(LEAST, MOST));
        }
    }

    /// Call this a few times a second. Reads that wait for nodes which are away must not shut out those that could be answered.
    pub fn tick(&self) {
        if !self.has_any_ended.take() && self.is_full() {
            self.size.set(MOST.min(self.under_way.get() + LEAST));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(window: &ReadWindow) -> usize {
        std::iter::from_fn(|| (!window.is_full()).then(|| window.begin(4096))).count()
    }

    /// Returns how many reads an endless backlog comes to have at nodes that answer so many a second.
    fn settled_at(reads_per_second: f32) -> f32 {
        let window = ReadWindow::default();
        for _ in 0..100_000 {
            fill(&window);
            window.end(4096, Duration::from_secs_f32(window.under_way.get() / reads_per_second));
        }
        (window.under_way.get() / 10.0).round() * 10.0
    }

    #[test]
    fn a_backlog_has_at_the_nodes_what_they_answer_in_a_moment_but_no_less_than_a_guest_s_queue() {
        assert_eq!([100.0, 1000.0, 10_000.0].map(settled_at), [160.0, 200.0, 2000.0]);
    }

    #[test]
    fn reads_that_never_end_do_not_shut_out_others() {
        let window = ReadWindow::default();
        fill(&window);
        window.tick();
        assert_eq!(fill(&window), 160);
    }
}
