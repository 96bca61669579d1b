//! Measures how busy the node has been between two samples of its counters.

use std::ops::Add;
use std::time::Duration;

use weir_core::compat::{Added, ClusterVersion};
use weir_device::{Device, Tier};
use weir_host::Instant;
use weir_wire::types::{ByCause, Counters, NodeLoad};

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
    /// These are sums over the `spindles`.
    busy_by_cause: ByCause<Duration>,
    spindles: u32,
    flash_bytes: u64,
    cluster_version: ClusterVersion,
}

pub fn counters(node: &Node, store: &Store) -> Counters {
    let (cache, (slow_written_bytes, flash_written_bytes)) = (&node.cache, store.written_bytes());
    Counters {
        slow_written_bytes,
        flash_written_bytes,
        flash_hits: cache.hits.get(),
        flash_misses: cache.misses.get(),
        promoted_bytes: cache.promoted_bytes.get(),
        ..node.traffic.counters()
    }
}

impl CounterSample {
    pub fn of(node: &Node, store: &Store) -> Self {
        let devices: Vec<_> = store.disk_infos().into_iter().filter_map(|disk| disk.device).collect();
        let spindles = devices.iter().filter(|device| device.config().tier == Tier::Slow);
        let add =
            |sum: ByCause<_>, device: &Device| sum.combined(device.stats().busy_by_cause, Duration::add);
        Self {
            busy_by_cause: spindles.clone().fold(ByCause::default(), add),
            spindles: spindles.count() as u32,
            cluster_version: store.metadata_versions().cluster_version,
            at: node.host.now(),
            counters: counters(node, store),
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
        let of_each = |now: Duration, before: Duration| {
            share(now / self.spindles.max(1), before / self.spindles.max(1))
        };
        let spindle_shares = self.busy_by_cause.combined(earlier.busy_by_cause, of_each);
        NodeLoad {
            spindle_shares: Added::if_switched_on(self.cluster_version, spindle_shares),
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
