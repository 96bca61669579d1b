//! How busy the node has been between two readings of its counters.

use std::time::Duration;

use weir_host::Instant;
use weir_wire::status::{Counters, NodeLoad};

use crate::Node;
use crate::store::Store;

#[derive(Clone, Copy)]
pub struct Reading {
    pub at: Instant,
    pub counters: Counters,
    flash_busy: Duration,
    /// The mean over the spindles.
    spindle_busy: Duration,
}

impl Reading {
    pub fn of(node: &Node, store: &Store) -> Self {
        let spindles = &node.devices.spindles;
        Self {
            at: node.host.now(),
            counters: store.counters(),
            flash_busy: node.devices.flash.busy(),
            spindle_busy: spindles.iter().map(|spindle| spindle.busy()).sum::<Duration>()
                / spindles.len() as u32,
        }
    }

    pub fn rates_since(&self, earlier: &Reading) -> NodeLoad {
        let (window, counted) = (self.at - earlier.at, self.counters.since(earlier.counters));
        let reads = (counted.flash_hits + counted.flash_misses) as f32;
        NodeLoad {
            reads_per_second: reads / window.as_secs_f32(),
            flash_hit_ratio: counted.flash_hits as f32 / reads.max(1.0),
            promoted_bytes_per_second: counted.promoted_bytes as f32 / window.as_secs_f32(),
            flash_busy_share: (self.flash_busy - earlier.flash_busy).div_duration_f32(window).min(1.0),
            spindle_busy_share: (self.spindle_busy - earlier.spindle_busy).div_duration_f32(window).min(1.0),
            ..NodeLoad::default()
        }
    }
}
