//! Keeps volumes that flood the gateway from filling the queues that quiet volumes must pass through.
//!
//! Nodes share their journals and disks fairly. A network card, a switch or a thread serves in order of arrival, so
//! the only way to keep its queue short is to send it a little less than it can carry. Each volume has a [`Meter`].
//! While the quiet ones find their requests delayed on the way, all floods are held to one [rate](limit), which
//! therefore takes from the heaviest first. With no quiet volume, or none that is delayed, nothing is held back.

mod limit;
mod meter;

use std::sync::{Arc, Mutex, MutexGuard};

use limit::{RateLimit, Report};
pub use meter::Meter;
use slab::Slab;
use weir_host::Instant;

/// The gateway's one limit. Its threads share a network, so a flood on one can delay the volumes of another.
#[derive(Clone, Default)]
pub struct FloodControl(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// The latest report from each shard.
    reports: Slab<Report>,
    limit: RateLimit,
}

/// One shard's part in the control, which ends when this is dropped.
pub struct FloodControlShare {
    control: FloodControl,
    key: usize,
}

impl FloodControl {
    pub fn share(&self) -> FloodControlShare {
        FloodControlShare { control: self.clone(), key: self.state().reports.insert(Report::default()) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing that holds the lock panics")
    }
}

impl FloodControlShare {
    /// Reads the meters of the shard's volumes, and gives them the limit that follows. It is called a few times a second.
    pub fn review<'a>(&self, meters: impl Iterator<Item = &'a Meter> + Clone, now: Instant) {
        let heaviest = self.control.state().limit.heaviest_rate();
        let report = meters.clone().map(|meter| meter.take_report(heaviest, now)).sum();
        let mut state = self.control.state();
        state.reports[self.key] = report;
        let of_all = state.reports.iter().map(|(_, &report)| report).sum();
        let bytes_per_second = state.limit.review(of_all, now);
        drop(state);
        meters.for_each(|meter| meter.set_limit(bytes_per_second));
    }
}

impl Drop for FloodControlShare {
    fn drop(&mut self) {
        self.control.state().reports.remove(self.key);
    }
}
