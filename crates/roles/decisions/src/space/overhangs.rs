//! Keeps clients out of the room that the flushes and merges which have begun are counting on.
//!
//! A source is freed only once its last key has been passed, and until then what has been copied is stored twice. If clients
//! took the rest of the room meanwhile, nothing could end, and so nothing could be freed.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_core::slot::SLOT_BYTES;
use weir_core::{Policy, VolumeId};
use weir_host::Instant;
use weir_wire::control::runs::OpenOutput;

use super::SpaceAccounts;
use crate::ownership::Volumes;

/// This outlasts a takeover, after which the new owner goes on.
const KEPT_FOR: Duration = Duration::from_secs(15);

/// For each version's merge and its flush: the slots that it may yet write before it frees any, and when it last wrote.
#[derive(Default)]
pub(super) struct Overhangs(BTreeMap<(VolumeId, bool), (Policy, u64, Instant)>);

impl SpaceAccounts {
    /// Notes that an output of so many slots has been placed, while a new merge could count on `room_slots`.
    pub(super) fn note_overhang(
        &mut self,
        now: Instant,
        policy: Policy,
        call: &OpenOutput,
        placed_slots: u32,
        room_slots: u64,
    ) {
        let key = (call.volume, call.is_flush);
        let counted_on = self.overhangs.0.get(&key).map_or(0, |&(_, slots, _)| slots).max(room_slots);
        let slots = counted_on.min(call.slots.into()).saturating_sub(placed_slots.into());
        self.overhangs.0.insert(key, (policy, slots, now));
    }

    /// Call this when an output has freed all its sources.
    pub fn end_overhang(&mut self, volume: VolumeId, is_flush: bool) {
        self.overhangs.0.remove(&(volume, is_flush));
    }

    pub(super) fn watch_overhangs(&mut self, now: Instant, volumes: &Volumes) {
        self.overhangs.0.retain(|&(id, _), (_, _, at)| {
            volumes.get(id).inspect(|it| *at = if it.kept.outputs > 0 { now } else { *at }).is_some()
                && now - *at < KEPT_FOR
        });
    }

    /// Returns the free bytes that they need beyond the last reserve, which each can have in its turn.
    pub(super) fn overhang_bytes(&self, copies: u8) -> u64 {
        let beyond_reserve = |&(policy, slots, _): &(Policy, u64, _)| {
            let bytes = (slots as f64 / self.stripe_factor(policy)) as u64 * SLOT_BYTES as u64;
            let level = self.level(policy.copies());
            bytes.saturating_sub(level.last_bytes().saturating_sub(level.checkpoint_bytes()))
                * u64::from(policy.copies())
        };
        self.overhangs.0.values().map(beyond_reserve).sum::<u64>() / u64::from(copies)
    }
}
