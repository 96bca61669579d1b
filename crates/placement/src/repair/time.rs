//! How long a rebuild takes, not counting the time to notice the loss.
//!
//! Each lost byte is read from `k` pieces and written once. The rebuild is as slow as the slowest of: all
//! spindles together, all networks together, and the node with the most traffic that no other can take over.

use std::time::Duration;

use weir_core::Scheme;
use weir_core::size::MIB;

/// The pieces of one scheme that must be rebuilt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lost {
    pub scheme: Scheme,
    pub bytes: u64,
    pub pieces: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Survivor {
    pub spindles: u32,
    /// What this node must read or write itself: it has the only source, or is the planned target.
    pub forced_bytes: u64,
    /// The number of pieces that those bytes are in.
    pub forced_pieces: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RepairModel {
    /// Pieces move in slices of this size, each of which pays a seek.
    pub slice_bytes: u64,
    pub seek: Duration,
    pub spindle_bytes_per_second: u64,
    /// The part of each spindle's time that repair is guaranteed.
    pub share: f64,
    /// Of each node.
    pub network_bytes_per_second: u64,
}

/// The stand-in spindle, and 10 Gbit/s.
impl Default for RepairModel {
    fn default() -> Self {
        Self {
            slice_bytes: MIB,
            seek: Duration::from_millis(8),
            spindle_bytes_per_second: 180_000_000,
            share: 0.3,
            network_bytes_per_second: 1_250_000_000,
        }
    }
}

impl RepairModel {
    /// The least time that the rebuild can take. `Duration::MAX` if there is work and nobody to do it.
    pub fn time(&self, lost: &[Lost], survivors: &[Survivor]) -> Duration {
        let (mut spindle_seconds, mut network_bytes) = (0.0, 0.0);
        for lost in lost {
            let sources = lost.scheme.data_pieces() as f64;
            spindle_seconds += (sources + 1.0) * self.spindle_seconds(lost.bytes, lost.pieces);
            network_bytes += sources * lost.bytes as f64;
        }
        if spindle_seconds == 0.0 {
            return Duration::ZERO;
        }
        let spindles = |node: &Survivor| self.share * f64::from(node.spindles.max(1));
        let disks = spindle_seconds / survivors.iter().map(spindles).fold(0.0, |sum, one| sum + one);
        let network = network_bytes / (survivors.len() as f64 * self.network_bytes_per_second as f64);
        let forced = survivors
            .iter()
            .map(|node| self.spindle_seconds(node.forced_bytes, node.forced_pieces) / spindles(node));
        Duration::try_from_secs_f64(forced.fold(disks.max(network), f64::max)).unwrap_or(Duration::MAX)
    }

    /// The time to promise: twice the formula, since no schedule keeps every spindle busy to the end.
    pub fn promise(&self, lost: &[Lost], survivors: &[Survivor]) -> Duration {
        self.time(lost, survivors).saturating_mul(2)
    }

    /// Every piece may end in a short slice.
    fn spindle_seconds(&self, bytes: u64, pieces: u64) -> f64 {
        let slices = bytes as f64 / self.slice_bytes as f64 + pieces as f64;
        slices * self.seek.as_secs_f64() + bytes as f64 / self.spindle_bytes_per_second as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The fleet without one 48 TB node has 63 nodes and 388 spindles.
    fn fleet_survivors() -> Vec<Survivor> {
        let nodes = [(10, 1), (8, 2), (8, 3), (6, 4), (7, 6), (4, 8), (20, 12)];
        let survivor = |spindles| Survivor { spindles, forced_bytes: 0, forced_pieces: 0 };
        nodes.into_iter().flat_map(|(count, spindles)| vec![survivor(spindles); count]).collect()
    }

    const LOST: Lost = Lost { scheme: Scheme::Copies(3), bytes: 33_600_000_000_000, pieces: 0 };

    #[test]
    fn streaming_rebuilds_a_large_node_within_an_hour_and_seeks_slow_it_down() {
        let streaming = RepairModel { seek: Duration::ZERO, ..RepairModel::default() };
        assert_eq!(streaming.time(&[LOST], &fleet_survivors()).as_secs() / 60, 53);
        assert_eq!(RepairModel::default().time(&[LOST], &fleet_survivors()).as_secs() / 60, 126);
    }

    #[test]
    fn a_node_that_must_do_it_all_sets_the_pace() {
        let mut survivors = fleet_survivors();
        let spread = RepairModel::default().time(&[LOST], &survivors);
        survivors[0].forced_bytes = LOST.bytes;
        assert!(RepairModel::default().time(&[LOST], &survivors) > spread * 100);
    }

    #[test]
    fn nothing_takes_no_time_and_nobody_takes_for_ever() {
        assert_eq!(RepairModel::default().promise(&[], &[]), Duration::ZERO);
        assert_eq!(RepairModel::default().promise(&[LOST], &[]), Duration::MAX);
    }
}
