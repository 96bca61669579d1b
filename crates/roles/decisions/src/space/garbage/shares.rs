//! Divides the cell's garbage allowance among its volumes, so that all together clean the least. It is pure.

use crate::ownership::Volume;

/// Every volume is treated as if it had rewritten this share of its data lately, so that none is allowed nothing.
const LEAST_REWRITTEN_SHARE: f64 = 1.0 / 16.0;
/// Room is kept for a volume's garbage to grow by this share of its recent writes. The division is made anew long
/// before it has written that much.
const EXPECTED_GROWTH: f64 = 1.0 / 16.0;
/// A volume gets no more than this many times its due, so that little has to be cleaned when others want theirs back.
const MAX_BOOST: f64 = 4.0;
const SEARCH_STEPS: u32 = 8;

/// What one volume holds and has written lately, in raw bytes.
#[derive(Clone, Copy, Debug)]
pub struct WriteHistory {
    pub live_bytes: u64,
    pub garbage_bytes: u64,
    pub recently_written_bytes: u64,
}

impl WriteHistory {
    pub fn of(volume: &Volume) -> Self {
        Self {
            live_bytes: volume.live_raw_bytes(),
            garbage_bytes: volume.record.garbage.0,
            recently_written_bytes: volume.recently_written_bytes,
        }
    }

    /// Cleaning a volume costs about its write rate times its live bytes over its garbage. For a given total of
    /// garbage, the sum of those costs is least when each volume's allowance follows this root.
    fn need(self) -> f64 {
        (self.recently_written_bytes as f64 / self.live_bytes.max(1) as f64 + LEAST_REWRITTEN_SHARE).sqrt()
    }

    /// Returns the garbage that the volume will soon have, if it may keep `allowance` bytes for each live one.
    fn expected_garbage(self, allowance: f64) -> f64 {
        let uncleaned = self.garbage_bytes as f64 + self.recently_written_bytes as f64 * EXPECTED_GROWTH;
        uncleaned.min(allowance * self.live_bytes as f64)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct GarbageShares {
    /// The weight of a volume whose need is one. It is None while the cell has no live bytes.
    weight_per_need: Option<f64>,
}

impl GarbageShares {
    /// Volumes that are seldom written take long to fill their part of the `allowance`, so the others may use it
    /// meanwhile.
    pub fn among(volumes: &[WriteHistory], allowance: f64) -> Self {
        let sum = |of: &dyn Fn(WriteHistory) -> f64| volumes.iter().copied().map(of).sum::<f64>();
        let live_bytes = sum(&|volume| volume.live_bytes as f64);
        if live_bytes == 0.0 {
            return Self::default();
        }
        let due = live_bytes / sum(&|volume| volume.live_bytes as f64 * volume.need());
        let fits = |per_need: f64| {
            sum(&|volume| volume.expected_garbage(allowance * per_need * volume.need()))
                < allowance * live_bytes
        };
        let (mut fitting, mut too_much) = (due, due * MAX_BOOST);
        for _ in 0..SEARCH_STEPS {
            let between = (fitting * too_much).sqrt();
            *if fits(between) { &mut fitting } else { &mut too_much } = between;
        }
        Self { weight_per_need: Some(fitting) }
    }

    /// Returns the factor by which this volume multiplies the cell's allowance.
    pub fn weight_of(self, volume: WriteHistory) -> f32 {
        self.weight_per_need.filter(|_| volume.live_bytes > 0).map_or(1.0, |weight| weight * volume.need())
            as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes each volume's live bytes, garbage and recent writes, and returns how much garbage each may keep.
    fn allowed<const N: usize>(volumes: [(u64, u64, u64); N]) -> [f32; N] {
        let volumes = volumes.map(|(live_bytes, garbage_bytes, recently_written_bytes)| WriteHistory {
            live_bytes,
            garbage_bytes,
            recently_written_bytes,
        });
        let shares = GarbageShares::among(&volumes, 1.0);
        volumes.map(|volume| volume.live_bytes as f32 * shares.weight_of(volume))
    }

    #[test]
    fn hot_volumes_get_the_larger_part_and_the_parts_add_up_to_the_whole() {
        let [cold, warm, hot] = allowed([(1000, 2000, 0), (1000, 2000, 4000), (50, 2000, 4000)]);
        assert!(0.0 < cold && cold < 1000.0 && 1000.0 < warm && warm / 1000.0 < hot / 50.0);
        assert!((cold + warm + hot - 2050.0).abs() < 0.1, "{cold} + {warm} + {hot}");
    }

    #[test]
    fn what_a_cold_volume_does_not_use_goes_to_a_hot_one_but_the_whole_is_not_exceeded() {
        let [_, while_unused] = allowed([(9000, 100, 0), (1000, 20_000, 4000)]);
        let [_, once_used] = allowed([(9000, 9000, 0), (1000, 20_000, 4000)]);
        assert!(
            (9800.0..=9900.0).contains(&while_unused) && once_used < 5000.0,
            "{while_unused}, {once_used}"
        );
    }
}
