//! What one gateway's clients have been doing lately, from the totals in its renewals.

use std::time::Duration;

use weir_commands::status::ClientLoad;
use weir_host::Instant;
use weir_wire::types::Counters;
use weir_wire::types::latency::Latencies;

const WINDOW: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Traffic {
    /// The highest totals that it has reported.
    latencies: Latencies,
    /// When the window began, and the totals then. It is None before the first renewal in this term, whose totals are
    /// of unknown age.
    window_start: Option<(Instant, Latencies, Counters)>,
    /// The load over the last whole window.
    pub load: ClientLoad,
}

impl Traffic {
    /// Returns what is new in `reported`. An old report that arrives late has nothing new.
    pub fn note_report(&mut self, now: Instant, reported: &Latencies, counters: Counters) -> Latencies {
        let risen = reported.since(&self.latencies);
        self.latencies = self.latencies.plus(&risen);
        if let Some((at, latencies, counted)) = &self.window_start {
            if now - *at < WINDOW {
                return risen;
            }
            self.load =
                ClientLoad::over(now - *at, self.latencies.since(latencies), counters.since(*counted));
        }
        self.window_start = Some((now, self.latencies.clone(), counters));
        risen
    }
}
