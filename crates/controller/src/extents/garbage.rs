//! How much garbage the cell keeps, and which volumes keep it. `journal/garbage-allowance.md` has the measurements.
//!
//! More garbage makes cleaning cheaper, but garbage must not take the room that a rebuild would need. So the
//! allowance is sized for the cell as it would be after the worst loss that its policies survive. It is then divided
//! among the volumes so that all together clean the least, which gives the hot ones the larger part.
//!
//! Nothing here is durable. A new controller starts by treating all volumes alike.

use std::time::Duration;

use weir_host::Instant;

/// The share of the spare room that garbage may fill. The rest absorbs bursts of writes.
const GARBAGE_SHARE: f64 = 0.8;
/// A loss that has not happened never brings the allowance below this, since cleaning would cost too much.
const LEAST_PLANNED_ALLOWANCE: f64 = 0.25;
/// No volume has a use for more. The limit keeps a nearly empty cell's allowance from taking long to fall.
const MAX_ALLOWANCE: f64 = 4.0;
/// While there is room, the allowance falls by no more than a factor of e in this long, so that volumes do not all
/// begin to clean at the same moment.
const DECAY_TIME: Duration = Duration::from_secs(20);
/// Every volume is treated as if it had rewritten this share of its data lately, so that none is allowed nothing.
const LEAST_REWRITTEN_SHARE: f64 = 1.0 / 16.0;

/// The room that garbage could have, for one number of copies. All sizes are raw bytes.
#[derive(Clone, Copy, Debug)]
pub struct SpareRoom {
    /// With the present members, less any suspects whose loss would leave the cell nearly full.
    pub now_bytes: u64,
    /// After the worst loss that both the policy and the live data would survive. None if there is no such loss.
    pub after_loss_bytes: Option<u64>,
}

/// The condition of the cell, which decides how fast the allowance may fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellCondition {
    /// The cell is nearly full, or will be once its suspects are lost. The allowance falls at once.
    ShortOfRoom,
    /// Cleaning for a further loss would slow the repair of this one, so it waits until the repair is over.
    Repairing,
    Healthy,
}

/// The raw garbage that the cell keeps for each raw byte that is live.
pub struct GarbageAllowance {
    ratio: f64,
    decided_at: Instant,
    /// A factor that falls quickly while writers wait for room, and recovers slowly.
    backoff: f64,
}

impl Default for GarbageAllowance {
    fn default() -> Self {
        Self { ratio: 0.0, decided_at: Instant::default(), backoff: 1.0 }
    }
}

impl GarbageAllowance {
    pub fn tick(&mut self, writers_are_waiting: bool) {
        self.backoff = if writers_are_waiting { self.backoff * 0.8 } else { (self.backoff + 0.01).min(1.0) };
    }

    /// Returns the new allowance, which suits every one of `rooms`.
    pub fn decide(
        &mut self,
        now: Instant,
        rooms: &[SpareRoom],
        live_bytes: u64,
        condition: CellCondition,
    ) -> f64 {
        let ratio_for = |bytes: u64| GARBAGE_SHARE * bytes as f64 / live_bytes.max(1) as f64;
        let fits_now = rooms.iter().map(|room| ratio_for(room.now_bytes)).fold(MAX_ALLOWANCE, f64::min);
        let fits_after_loss = rooms
            .iter()
            .filter_map(|room| room.after_loss_bytes)
            .map(|bytes| ratio_for(bytes).max(LEAST_PLANNED_ALLOWANCE))
            .fold(MAX_ALLOWANCE, f64::min);
        let target = fits_now.min(fits_after_loss) * self.backoff;

        let elapsed = now - std::mem::replace(&mut self.decided_at, now);
        let decayed = self.ratio * (-elapsed.div_duration_f64(DECAY_TIME)).exp();
        self.ratio = match condition {
            CellCondition::ShortOfRoom => target,
            CellCondition::Repairing => target.max(decayed).max(self.ratio.min(fits_now)),
            CellCondition::Healthy => target.max(decayed),
        };
        self.ratio
    }
}

/// What one volume holds and has written lately, in raw bytes.
#[derive(Clone, Copy, Debug)]
pub struct WriteHistory {
    pub live_bytes: u64,
    pub recently_written_bytes: u64,
}

impl WriteHistory {
    /// Cleaning a volume costs about its write rate times its live bytes over its garbage. For a given total of
    /// garbage, the sum of those costs is least when each volume's allowance follows this root.
    fn need(self) -> f64 {
        (self.recently_written_bytes as f64 / self.live_bytes.max(1) as f64 + LEAST_REWRITTEN_SHARE).sqrt()
    }
}

/// Divides the cell's allowance among its volumes.
#[derive(Clone, Copy, Debug, Default)]
pub struct GarbageShares {
    /// The mean need of the cell's live bytes. None while it has none.
    mean_need: Option<f64>,
}

impl GarbageShares {
    pub fn among(volumes: impl Iterator<Item = WriteHistory>) -> Self {
        let (live_bytes, needs) = volumes.fold((0.0, 0.0), |(live_bytes, needs), volume| {
            (live_bytes + volume.live_bytes as f64, needs + volume.live_bytes as f64 * volume.need())
        });
        Self { mean_need: (live_bytes > 0.0).then(|| needs / live_bytes) }
    }

    /// The factor by which this volume multiplies the cell's allowance.
    pub fn weight_of(self, volume: WriteHistory) -> f32 {
        self.mean_need.filter(|_| volume.live_bytes > 0).map_or(1.0, |mean| volume.need() / mean) as f32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LIVE_BYTES: u64 = 800;

    fn decide(
        allowance: &mut GarbageAllowance,
        seconds: u64,
        room: (u64, Option<u64>),
        condition: CellCondition,
    ) -> f64 {
        let room = SpareRoom { now_bytes: room.0, after_loss_bytes: room.1 };
        allowance.decide(Instant::default() + Duration::from_secs(seconds), &[room], LIVE_BYTES, condition)
    }

    fn first_decision(room: (u64, Option<u64>)) -> f64 {
        decide(&mut GarbageAllowance::default(), 0, room, CellCondition::Healthy)
    }

    #[test]
    fn garbage_leaves_the_room_that_a_loss_would_take() {
        assert_eq!([first_decision((2000, Some(500))), first_decision((2000, None))], [0.5, 2.0]);
    }

    #[test]
    fn only_a_real_lack_of_room_makes_cleaning_very_costly() {
        assert_eq!(first_decision((2000, Some(1))), LEAST_PLANNED_ALLOWANCE);
        assert_eq!(first_decision((125, Some(1))), 0.125);
    }

    #[test]
    fn the_allowance_falls_for_a_further_loss_only_after_a_repair_and_then_gradually() {
        let (allowance, room) = (&mut GarbageAllowance::default(), (1000, Some(250)));
        assert_eq!(decide(allowance, 0, (2000, Some(1000)), CellCondition::Healthy), 1.0);
        assert_eq!(decide(allowance, 100, room, CellCondition::Repairing), 1.0);
        assert!(decide(allowance, 101, room, CellCondition::Healthy) > 0.9);
        assert_eq!(decide(allowance, 102, room, CellCondition::ShortOfRoom), 0.25);
    }

    #[test]
    fn hot_volumes_get_the_larger_part_and_the_parts_add_up_to_the_whole() {
        let volumes = [(1000, 0), (1000, 4000), (50, 4000)]
            .map(|(live_bytes, recently_written_bytes)| WriteHistory { live_bytes, recently_written_bytes });
        let shares = GarbageShares::among(volumes.into_iter());
        let weights = volumes.map(|volume| shares.weight_of(volume));
        assert!(0.0 < weights[0] && weights[0] < 1.0 && 1.0 < weights[1] && weights[1] < weights[2]);
        let total: f32 =
            volumes.iter().zip(weights).map(|(volume, weight)| volume.live_bytes as f32 * weight).sum();
        assert!((total - 2050.0).abs() < 0.1, "{total}");
    }
}
