//! How much garbage the cell keeps, and which volumes keep it. `journal/garbage-allowance.md` has the measurements.
//!
//! More garbage makes cleaning cheaper, but garbage must not take the room that a rebuild would need. So the
//! [`allowance`] is sized for the cell as it would be after the worst loss that its policies survive. It is then
//! divided into [`shares`], of which the hot volumes get the larger part.
//!
//! Nothing here is durable. A new controller starts by treating all volumes alike.

mod allowance;
mod shares;

use std::time::Duration;

use allowance::{CellCondition, GarbageAllowance, SpareRoom};
use shares::{GarbageShares, WriteHistory};
use smallvec::SmallVec;
use weir_host::Instant;
use weir_wire::types::NodeState;

use crate::extents::Extents;
use crate::membership::{Membership, count_domains};
use crate::ownership::{Volume, Volumes};
use crate::space::{Backlog, SpaceAccounts};

/// How often the allowance is divided among the volumes anew.
const DIVIDE_EVERY: Duration = Duration::from_secs(1);
/// A cell's *last room* is this share of what is tight, divided by the number of volumes, since their bursts even out.
const LAST_SHARE: f32 = 1.7;
const LEAST_AND_MOST_LAST_SHARE: (f32, f32) = (0.08, 0.9);
/// A cell that keeps room free for a loss spares the rest as a crowded one does, but slows nobody.
const LEAST_CROWDING: f32 = 0.01;
/// The bursts of more volumes than this even out, so garbage may take up to half of the room that it otherwise leaves for them.
const FEW_VOLUMES: f64 = 16.0;
/// With this much spare room it takes none of that, since merges are cheap anyway.
const AMPLE_SPARE_PER_LIVE_BYTE: f64 = 0.5;
/// Garbage leaves room for this many outputs, unless that is over half of the spare room.
const OUTPUTS_BESIDE_GARBAGE: u64 = 4;

/// Logs may take this share of the room for garbage. Beyond it, merges lose more than longer flushes gain.
const LOGS_SHARE: f64 = 0.13;
/// While garbage wants no room, they may take so many times what is still free. So a fill's flushes begin before it has to wait.
const LOGS_PER_FREE_BYTE: u64 = 2;

#[derive(Default)]
pub struct GarbagePlan {
    allowance: GarbageAllowance,
    shares: GarbageShares,
    divide_at: Instant,
    /// Whether the garbage was within the allowance when that was last divided.
    had_some_to_spare: bool,
    /// The raw bytes that the allowance comes to.
    allowed_bytes: u64,
}

impl SpaceAccounts {
    pub(super) fn watch_garbage(&mut self, now: Instant, volumes: &mut Volumes, writers_are_waiting: bool) {
        let plan = &mut self.garbage;
        plan.allowance.tick(now, writers_are_waiting);
        // While some of the allowance is unused, each volume may have far more than its part. A fast one can take it all in a moment.
        let has_run_out = plan.had_some_to_spare && volumes.garbage_bytes() > plan.allowed_bytes;
        let is_due = now >= plan.divide_at;
        if is_due {
            plan.divide_at = now + DIVIDE_EVERY;
            volumes.age_write_histories();
        }
        if is_due || has_run_out {
            plan.had_some_to_spare = volumes.garbage_bytes() <= plan.allowed_bytes;
            let histories: Vec<_> = volumes.iter().map(|(_, volume)| WriteHistory::of(volume)).collect();
            plan.shares = GarbageShares::among(&histories, self.summary.garbage_allowance.into());
        }
    }

    pub(super) fn note_room_for_writer(&mut self, now: Instant) {
        self.garbage.allowance.note_room_for_writer(now);
    }

    /// Returns how many more raw bytes the logs that wait for a flush may take than their runs will.
    pub fn room_for_waiting_logs(&self, volumes: &Volumes) -> u64 {
        let above_tight = |copies: u8| {
            let level = self.level(copies);
            level.free_bytes.saturating_sub(level.tight_bytes()).saturating_mul(copies.into())
        };
        let allowed_bytes = self.garbage.allowed_bytes;
        let unwanted_bytes = match volumes.garbage_bytes() > allowed_bytes / 2 {
            true => 0,
            false => volumes.copies_in_use().map(above_tight).min().unwrap_or(u64::MAX),
        };
        unwanted_bytes.saturating_mul(LOGS_PER_FREE_BYTE).max((LOGS_SHARE * allowed_bytes as f64) as u64)
    }

    /// Returns the factor by which the volume's owner multiplies the cell's allowance.
    pub fn garbage_weight(&self, volume: &Volume) -> f32 {
        self.garbage.shares.weight_of(WriteHistory::of(volume))
    }

    /// Returns how far the free room has fallen from where it is tight, which is 0, to where writes wait, which is 1. It is
    /// a half where only the last room is left.
    pub(super) fn crowding(&self, volumes: &Volumes) -> f32 {
        let (least, most) = LEAST_AND_MOST_LAST_SHARE;
        let last = (LAST_SHARE / volumes.heads().max(1) as f32).clamp(least, most);
        let of_level = |copies| {
            let level = self.level(copies);
            let room_bytes = level.free_bytes_for_writers().saturating_sub(level.gc_bytes);
            let room = (room_bytes as f32 / (level.tight_bytes() - level.gc_bytes).max(1) as f32).min(1.0);
            if room < last { 1.0 - room / last / 2.0 } else { (1.0 - room) / (1.0 - last) / 2.0 }
        };
        volumes
            .copies_in_use()
            .map(of_level)
            .fold(if self.garbage.allowance.is_cramped { LEAST_CROWDING } else { 0.0 }, f32::max)
    }

    pub(super) fn decide_garbage_allowance(
        &mut self,
        backlog: Backlog,
        now: Instant,
        nodes: &Membership,
        volumes: &Volumes,
        extents: &Extents,
        is_short_of_room: bool,
    ) -> f64 {
        // An owner reports its garbage late, so the figure may still count extents that have shrunk or gone.
        // The allowance admits no write, and falls at once if room is short. By the certain garbage alone it would be too low.
        let guessed_bytes = volumes.doubtful_garbage_bytes() / 2;
        let live_bytes = extents.raw_bytes().saturating_sub(volumes.garbage_bytes() + guessed_bytes);
        let log_bytes = extents.open_raw_bytes();
        let suspect_bytes = at_risk_bytes(nodes);
        let mut is_tight = volumes.copies_in_use().any(|copies| self.level(copies).is_tight());
        let mut rooms = SmallVec::<[_; 2]>::new();
        for copies in volumes.copies_in_use() {
            let level = self.level(copies);
            let raw = |bytes: u64| bytes.saturating_mul(copies.into());
            let mut kept_bytes = raw(level.gc_bytes);
            // If losing the suspects would make writes wait for the cleaners, the cleaners begin now.
            if suspect_bytes > 0 && raw(level.free_bytes) < raw(level.tight_bytes()) + suspect_bytes {
                is_tight = true;
                kept_bytes += suspect_bytes;
            }
            let reachable_bytes =
                raw(level.free_bytes).saturating_add(self.returning_bytes(volumes) + guessed_bytes);
            let tolerated_losses = usize::from(copies) - 1;
            let mut capacities = level.capacity_after_losses[..tolerated_losses].iter().rev();
            let spare_bytes = reachable_bytes.saturating_sub(kept_bytes);
            let beside_bytes = raw(OUTPUTS_BESIDE_GARBAGE * level.victim_bytes).min(spare_bytes / 2);
            let share_for_bursts = share_for_bursts(volumes.heads(), spare_bytes, live_bytes);
            let leaving = |share: f64, least_bytes: u64| {
                let bytes = ((share * spare_bytes as f64) as u64).max(least_bytes);
                ((spare_bytes - bytes) as f64 / allowance::GARBAGE_SHARE) as u64
            };
            let usual_bytes = leaving(share_for_bursts, beside_bytes);
            // Merges are dearest beside a repair. So garbage may then grow into half of the room that it usually leaves.
            let lent_bytes = leaving(share_for_bursts / 2.0, 2 * beside_bytes);
            let is_repairing = backlog.degraded_bytes > 0 && suspect_bytes == 0;
            rooms.push(SpareRoom {
                now_bytes: if is_repairing { usual_bytes.max(lent_bytes) } else { usual_bytes },
                after_loss_bytes: capacities.find_map(|&bytes| raw(bytes).checked_sub(live_bytes)),
                after_one_loss_bytes: raw(level.capacity_after_losses[0])
                    .checked_sub(live_bytes.saturating_sub(log_bytes))
                    .map_or(0, |bytes| bytes + raw(level.growth_bytes - level.gc_bytes)),
                log_bytes,
            });
        }
        let condition = match (is_short_of_room, backlog.degraded_bytes) {
            (true, _) => CellCondition::ShortOfRoom,
            _ if is_tight => CellCondition::Tight,
            (false, 1..) => CellCondition::Repairing,
            (false, 0) => CellCondition::Healthy,
        };
        // Owners apply the allowance to what is live in their sealed extents.
        let sealed_live_bytes = live_bytes.saturating_sub(extents.open_raw_bytes());
        let allowance = self.garbage.allowance.decide(now, &rooms, sealed_live_bytes, condition);
        self.garbage.allowed_bytes = (allowance * sealed_live_bytes as f64) as u64;
        allowance
    }
}

/// Returns the share of the spare room that garbage leaves free.
fn share_for_bursts(volumes: usize, spare_bytes: u64, live_bytes: u64) -> f64 {
    let ampleness = spare_bytes as f64 / live_bytes.max(1) as f64 / AMPLE_SPARE_PER_LIVE_BYTE;
    (1.0 - allowance::GARBAGE_SHARE) * (FEW_VOLUMES / volumes as f64).max(ampleness).clamp(0.5, 1.0)
}

/// Returns the capacity of the suspect nodes. None of them counts if they are in many failure domains, since that is probably the network.
fn at_risk_bytes(nodes: &Membership) -> u64 {
    let all = || nodes.iter().map(|(_, node)| node);
    let suspects = || all().filter(|node| node.state == NodeState::Suspect);
    let bytes = suspects().map(|node| node.record.profile.usable_bytes).sum();
    if bytes > 0 && 3 * count_domains(suspects()) > count_domains(all()) { 0 } else { bytes }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn garbage_takes_room_from_bursts_only_among_many_volumes_and_where_it_has_little() {
        let percent = |(volumes, spare_bytes)| (100.0 * share_for_bursts(volumes, spare_bytes, 100)).round();
        assert_eq!([(57, 20), (16, 20), (57, 50), (0, 0)].map(percent), [10.0, 20.0, 20.0, 20.0]);
    }
}
