//! How much garbage the cell keeps in all. It is pure.

use std::time::Duration;

use weir_host::Instant;

/// The share of the spare room that garbage may fill. The rest absorbs bursts of writes.
pub(super) const GARBAGE_SHARE: f64 = 0.8;
/// Losses that have not happened bring the allowance no lower than this, since cleaning would cost too much.
const LEAST_PLANNED_ALLOWANCE: f64 = 0.25;
/// A single loss is routine, so it may bring the allowance down to this, if that is enough to keep writes going through it.
const LEAST_ALLOWANCE_FOR_ONE_LOSS: f64 = 0.1;
/// No volume has a use for more. The limit keeps a nearly empty cell's allowance from taking long to fall.
const MAX_ALLOWANCE: f64 = 4.0;
/// While there is room, the allowance falls by no more than a factor of e in this long, so that volumes do not all
/// begin to clean at the same moment.
const DECAY_TIME: Duration = Duration::from_secs(20);
/// Within this factor of its target, the allowance follows only the target's average over that time. The room swings with the
/// logs, and merges that followed it would come in waves.
const SWING: f64 = 1.15;
/// Writers count as being served for this long after one of them has got an extent.
const SERVED_FOR: Duration = Duration::from_secs(1);

/// The room that garbage could have, for one number of copies. All sizes are raw bytes.
#[derive(Clone, Copy, Debug)]
pub struct SpareRoom {
    /// The room with the present members, less any suspects whose loss would leave the cell nearly full.
    pub now_bytes: u64,
    /// The room after the worst loss that both the policy and the live data would survive. It is None if there is no
    /// such loss.
    pub after_loss_bytes: Option<u64>,
    /// The room for garbage and logs above the GC reserve, after the loss of the largest failure domain.
    pub after_one_loss_bytes: u64,
    /// What the open extents take now.
    pub log_bytes: u64,
}

/// The condition of the cell, which decides how fast the allowance may fall.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CellCondition {
    /// Writers are about to wait. The allowance falls at once.
    ShortOfRoom,
    /// The cell is nearly full, or will be once its suspects are lost. The allowance is never far above its target.
    Tight,
    /// Cleaning for a further loss would slow the repair of this one, so it waits until the repair is over.
    Repairing,
    Healthy,
}

/// The raw garbage that the cell keeps for each raw byte that is live.
pub struct GarbageAllowance {
    ratio: f64,
    /// Whether the allowance is low in order to keep writes going through one loss.
    pub is_cramped: bool,
    decided_at: Instant,
    /// A factor that falls quickly while writers wait for room in vain, and recovers slowly.
    backoff: f64,
    writers_served_until: Instant,
}

impl Default for GarbageAllowance {
    fn default() -> Self {
        Self {
            ratio: 0.0,
            is_cramped: false,
            decided_at: Instant::default(),
            backoff: 1.0,
            writers_served_until: Instant::default(),
        }
    }
}

impl GarbageAllowance {
    pub fn note_room_for_writer(&mut self, now: Instant) {
        self.writers_served_until = now + SERVED_FOR;
    }

    /// Writers that get no room at all may be waiting for garbage that cannot be freed, so every volume must then give up
    /// its own. In a mere overload that would have cleaners move thin garbage, and take the spindles from those that free more.
    pub fn tick(&mut self, now: Instant, writers_are_waiting: bool) {
        let is_in_vain = writers_are_waiting && now >= self.writers_served_until;
        self.backoff = if is_in_vain { self.backoff * 0.8 } else { (self.backoff + 0.01).min(1.0) };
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
        // Logs take less room once the cell is cramped, so what they take now does not decide whether it is.
        let is_cramped = |room: &SpareRoom| {
            (LEAST_ALLOWANCE_FOR_ONE_LOSS..LEAST_PLANNED_ALLOWANCE)
                .contains(&ratio_for(room.after_one_loss_bytes))
        };
        let least_for = |room: &SpareRoom| match is_cramped(room) {
            true => ratio_for(room.after_one_loss_bytes.saturating_sub(room.log_bytes))
                .max(LEAST_ALLOWANCE_FOR_ONE_LOSS),
            false => LEAST_PLANNED_ALLOWANCE,
        };
        self.is_cramped = rooms.iter().any(is_cramped);
        let fits_after_loss = rooms
            .iter()
            .filter_map(|room| Some(ratio_for(room.after_loss_bytes?).max(least_for(room))))
            .fold(MAX_ALLOWANCE, f64::min);
        let target = fits_now.min(fits_after_loss) * self.backoff;

        let elapsed = now - std::mem::replace(&mut self.decided_at, now);
        let decay = (-elapsed.div_duration_f64(DECAY_TIME)).exp();
        let decayed = self.ratio * decay;
        let is_near = (target / SWING..=target * SWING).contains(&self.ratio);
        let usual = if is_near { target * (1.0 - decay) + decayed } else { target };
        self.ratio = match condition {
            CellCondition::ShortOfRoom => target,
            CellCondition::Tight => usual,
            CellCondition::Repairing => usual.max(decayed).max(self.ratio.min(fits_now)),
            CellCondition::Healthy => usual.max(decayed),
        };
        self.ratio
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
        let room = SpareRoom {
            now_bytes: room.0,
            after_loss_bytes: room.1,
            after_one_loss_bytes: room.1.map_or(0, |bytes| bytes + 50),
            log_bytes: 20,
        };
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
    fn a_single_loss_is_planned_for_even_if_that_leaves_little_room_for_garbage() {
        assert_eq!(first_decision((250, Some(120))), 0.15);
    }

    #[test]
    fn waiting_writers_lower_the_allowance_only_if_none_of_them_gets_room() {
        let after_waiting = |gets_room: bool| {
            let allowance = &mut GarbageAllowance::default();
            for now in (0..50).map(|tick| Instant::default() + Duration::from_millis(100) * tick) {
                if gets_room {
                    allowance.note_room_for_writer(now);
                }
                allowance.tick(now, true);
            }
            decide(allowance, 5, (125, None), CellCondition::ShortOfRoom)
        };
        assert!(after_waiting(true) == 0.125 && after_waiting(false) < 0.001);
    }

    #[test]
    fn the_allowance_does_not_follow_small_swings_of_the_room_unless_writers_are_about_to_wait() {
        let allowance = &mut GarbageAllowance::default();
        assert_eq!(decide(allowance, 0, (200, None), CellCondition::Tight), 0.2);
        for second in 1..50 {
            let ratio = decide(
                allowance,
                second,
                (if second % 10 < 5 { 220 } else { 180 }, None),
                CellCondition::Tight,
            );
            assert!((0.195..0.205).contains(&ratio), "{ratio}");
        }
        assert_eq!(decide(allowance, 50, (180, None), CellCondition::ShortOfRoom), 0.18);
        assert_eq!(decide(allowance, 51, (100, None), CellCondition::Tight), 0.1);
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
}
