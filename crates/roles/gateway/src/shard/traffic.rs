//! Measures how a shard's recent requests are spread over its volumes, and decides what follows from that. Nothing
//! here does I/O.

use weir_host::Streams;

/// Above this share of its time, a thread paces the work that can wait.
const BUSY_ABOVE: f32 = 0.4;
/// With fewer volumes in use, one of them may be writing far more than a paced cleaner could follow.
const LEAST_VOLUMES_TO_PACE: usize = 4;
/// Fewer requests than this in one review are not worth slowing anything for.
const LEAST_REQUESTS_TO_GIVE_WAY: u64 = 25;

pub struct Traffic {
    requests: u64,
    /// Each volume that is in use is a stream.
    pub streams: Streams,
}

impl Traffic {
    pub fn of(requests_by_volume: impl Iterator<Item = u64>) -> Self {
        let (mut used_volumes, mut sum, mut sum_of_squares) = (0, 0.0, 0.0);
        for requests in requests_by_volume.filter(|&requests| requests > 0).map(|requests| requests as f64) {
            used_volumes += 1;
            sum += requests;
            sum_of_squares += requests * requests;
        }
        let effective = (sum * sum / f64::max(sum_of_squares, 1.0)).round() as usize;
        Self { requests: sum as u64, streams: Streams { active: used_volumes, effective } }
    }

    pub fn has_clients(&self) -> bool {
        self.requests >= LEAST_REQUESTS_TO_GIVE_WAY
    }

    /// Whether background work should be paced. `working` is the share of its time in which the thread had work.
    pub fn keeps_thread_busy(&self, working: f32) -> bool {
        working > BUSY_ABOVE && self.streams.active >= LEAST_VOLUMES_TO_PACE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_hot_volume_among_many_quiet_ones_counts_as_few_streams() {
        let streams = |hot, quiet| Traffic::of([hot].into_iter().chain([quiet; 29])).streams.effective;
        assert_eq!([streams(50, 50), streams(3000, 50), streams(9, 0), streams(0, 0)], [30, 2, 1, 0]);
    }

    #[test]
    fn background_work_is_paced_only_on_a_busy_thread_with_several_volumes() {
        let is_busy =
            |requests: &[u64], working| Traffic::of(requests.iter().copied()).keeps_thread_busy(working);
        assert!(is_busy(&[3000, 9, 9, 9], 0.6));
        assert!(!is_busy(&[3000, 9, 9, 9], 0.2) && !is_busy(&[3000, 0, 0, 0], 1.0));
    }
}
