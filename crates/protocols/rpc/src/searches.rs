//! Paces a link's searches for another path to its server.
//!
//! A slow server is as silent as a dead path, and all its callers search at once. Each search costs it and the relays
//! connections, and any path may happen to answer first. A dead path needs one search, so the pause grows with each further one.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Backoff, Host, Instant};

const BETWEEN_SEARCHES: Backoff =
    Backoff { first: Duration::from_millis(500), longest: Duration::from_secs(4) };
/// A silence that comes this long after the last search is taken to have a new cause.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10);

/// Holds when the last search has ended, and how many had come before it.
#[derive(Default)]
pub(super) struct Searches(Cell<Option<(Instant, u32)>>);

impl Searches {
    /// Runs a search once it is due.
    pub async fn run<T>(&self, host: &Host, search: impl Future<Output = T>) -> T {
        let last = self.0.get().filter(|&(ended_at, _)| host.now() - ended_at < FORGOTTEN_AFTER);
        if let Some((ended_at, earlier)) = last {
            host.sleep_until(ended_at + BETWEEN_SEARCHES.after(earlier)).await;
        }
        let _running = Running { searches: self, host, earlier: last.map_or(0, |(_, earlier)| earlier + 1) };
        search.await
    }
}

/// Notes the end of a search, also of one that is given up.
struct Running<'a> {
    searches: &'a Searches,
    host: &'a Host,
    earlier: u32,
}

impl Drop for Running<'_> {
    fn drop(&mut self) {
        self.searches.0.set(Some((self.host.now(), self.earlier)));
    }
}
