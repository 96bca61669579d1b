//! Tells a recorder that its own process has been frozen, which to its leader looked like its death.

use std::cell::Cell;
use std::time::Duration;

use weir_host::{Host, Instant};

const BEAT_EVERY: Duration = Duration::from_secs(1);

pub struct Pulse {
    host: Host,
    last_beat: Cell<Instant>,
    longest_pause: Cell<Duration>,
}

impl Pulse {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), last_beat: host.now().into(), longest_pause: Cell::default() }
    }

    pub async fn keep_beating(&self) {
        loop {
            self.host.sleep(BEAT_EVERY).await;
            self.beat();
        }
    }

    fn beat(&self) {
        let now = self.host.now();
        self.longest_pause.set(self.longest_pause.get().max(now - self.last_beat.replace(now)));
    }

    /// It is up to a beat too long.
    pub fn take_longest_pause(&self) -> Duration {
        self.beat();
        self.longest_pause.take()
    }
}
