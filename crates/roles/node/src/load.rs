//! Measures how busy the node has been between two samples of its counters.

use std::time::Duration;

use weir_core::compat::Added;
use weir_device::{Device, Tier};
use weir_host::Instant;
use weir_wire::types::{Counters, NodeLoad};

use crate::cache::FlashCache;
use crate::node::Node;
use crate::store::Store;

const DAY: Duration = Duration::from_secs(24 * 3600);

#[derive(Clone, Copy)]
pub struct CounterSample {
    pub at: Instant,
    pub counters: Counters,
    /// The busy times are means over the devices of each tier.
    flash_busy: Duration,
    spindle_busy: Duration,
    flash_bytes: u64,
}

pub fn counters(store: &Store, cache: &FlashCache) -> Counters {
    let (slow_written_bytes, flash_written_bytes) = store.written_bytes();
    Counters {
        slow_written_bytes,
        flash_written_bytes,
        flash_hits: cache.hits.get(),
        flash_misses: cache.misses.get(),
        promoted_bytes: cache.promoted_bytes.get(),
        ..Counters::default()
    }
}

impl CounterSample {
    pub fn of(node: &Node, store: &Store) -> Self {
        let devices: Vec<_> = store.disk_infos().into_iter().filter_map(|disk| disk.device).collect();
        Self {
            at: node.host.now(),
            counters: counters(store, &node.cache),
            flash_busy: store.mean_busy_time(Tier::Flash),
            flash_bytes: devices
                .iter()
                .filter(|device| device.config().tier == Tier::Flash)
                .map(Device::size_bytes)
                .sum(),

            spindle_busy: store.mean_busy_time(Tier::Slow),
        }
    }

    pub fn rates_since(&self, earlier: &CounterSample) -> NodeLoad {
        let (window, counted) = (self.at - earlier.at, self.counters.since(earlier.counters));
        let reads = (counted.flash_hits + counted.flash_misses) as f32;
        // The subtraction saturates because a mean falls when a disk is added.
        let share = |now: Duration, before| now.saturating_sub(before).div_duration_f32(window).min(1.0);
        let flash_writes = counted.flash_written_bytes as f32 / self.flash_bytes.max(1) as f32;
        NodeLoad {
            flash_writes_per_day: Added::always(flash_writes * DAY.div_duration_f32(window)),
            reads_per_second: reads / window.as_secs_f32(),
            flash_hit_ratio: counted.flash_hits as f32 / reads.max(1.0),
            promoted_bytes_per_second: counted.promoted_bytes as f32 / window.as_secs_f32(),
            flash_busy_share: share(self.flash_busy, earlier.flash_busy),
            spindle_busy_share: share(self.spindle_busy, earlier.spindle_busy),
            ..NodeLoad::default()
        }
    }
}
