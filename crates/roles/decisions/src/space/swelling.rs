//! Keeps overwrites that compress worse from taking the room of those that do not.
//!
//! In a full cell, an overwrite gives back what it takes, unless it replaces data that compressed better. A volume has then
//! *swollen*. That is tolerated until the cell is down to what it has promised. From then on the swollen volumes wait for
//! their flushes, which may shrink them again, and if those do not, their owners take only the overwrites that are no larger.

use std::collections::{BTreeMap, BTreeSet};

use weir_core::compat::Added;
use weir_core::{Scheme, VolumeId};
use weir_format::extent::Packer;
use weir_host::Instant;

use super::SpaceAccounts;
use super::admission::{TIMEOUT, TIMEOUT_WHILE_RECOVERING};
use crate::ownership::{Volume, Volumes};

/// Live bytes are estimates, so a volume may swell by one part in this many without being held to it.
const TOLERATED_ONE_IN: u64 = 128;

/// What each volume that holds compressed data had when the cell became full, or when this term began.
#[derive(Default)]
pub(super) struct Swellings {
    all: BTreeMap<VolumeId, Swelling>,
    /// Those that have something else by now.
    moved: BTreeSet<VolumeId>,
}

struct Swelling {
    stored_slots: u64,
    saved_slots: u64,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Tolerated,
    HeldUp { since: Instant, had_log_at: Instant },
    Swollen,
}

impl Stage {
    /// Returns the stage of a volume that is beyond what is tolerated.
    fn later(self, now: Instant, has_log: bool) -> Self {
        match self {
            Self::Tolerated => Self::HeldUp { since: now, had_log_at: now },
            Self::HeldUp { since, had_log_at }
                if now - had_log_at < TIMEOUT && now - since < TIMEOUT_WHILE_RECOVERING =>
            {
                Self::HeldUp { since, had_log_at: if has_log { now } else { had_log_at } }
            }
            Self::HeldUp { .. } | Self::Swollen => Self::Swollen,
        }
    }
}

impl Swelling {
    /// A trim saves less but stores less too, and a new block stores more but saves no less.
    fn is_beyond_tolerance(&self, volume: &Volume, live_slots: u64) -> bool {
        let grown_slots = live_slots.saturating_sub(self.stored_slots);
        // Its owner's figures lag, so each slot of its log may have replaced a block that took next to nothing.
        let unreported_slots = (volume.kept.slots - volume.kept.cold_slots).min(volume.saved_slots());
        let unsaved_slots = self.saved_slots.saturating_sub(saved_in_blocks(volume)).max(unreported_slots);
        grown_slots.min(unsaved_slots) > self.stored_slots / TOLERATED_ONE_IN
    }
}

/// Indexes have [room of their own](super::indexes), and more or longer ones are no sign that blocks compress worse.
fn saved_in_blocks(volume: &Volume) -> u64 {
    let first_slots = volume.kept.cold_extents * u64::from(Packer::usual_overhead_slots(Scheme::Copies(2)));
    volume.saved_slots() + first_slots + 2 * volume.live_index_slots()
}

impl SpaceAccounts {
    /// Call this once a tick, before the table forgets which volumes have changed. The levels must be current.
    pub(super) fn watch_swellings(&mut self, now: Instant, volumes: &Volumes) {
        for &id in std::mem::take(&mut self.swellings.moved).union(volumes.changed()) {
            self.watch_swelling(now, volumes, id);
        }
    }

    /// Call this before each opening too, since a deep queue can take all the room for overwrites within one tick.
    pub fn watch_swelling(&mut self, now: Instant, volumes: &Volumes, id: VolumeId) {
        let earlier = self.swellings.all.remove(&id);
        self.swellings.moved.remove(&id);
        let Some(head) = volumes.get(id).filter(|it| it.is_listed_head()) else { return };
        let level = self.level(head.record.info.policy.copies());
        let new = || Swelling {
            stored_slots: head.live_slots(),
            saved_slots: saved_in_blocks(head),
            stage: Stage::Tolerated,
        };
        let known = earlier.filter(|_| !level.is_open());
        let Some(mut swelling) = known.or_else(|| (head.saved_slots() > 0).then(new)) else { return };
        // A new owner has much garbage in doubt, which must not lift the verdict.
        let is_too_large = match swelling.stage {
            Stage::Swollen => swelling.is_beyond_tolerance(head, head.live_slots()),
            _ => level.is_down_to_promises && swelling.is_beyond_tolerance(head, head.surely_live_slots()),
        };
        let must_wait = is_too_large && !head.has_reserved_all_it_stores();
        let has_log = head.kept.sealed_log_slots() > 0;
        swelling.stage = if must_wait { swelling.stage.later(now, has_log) } else { Stage::Tolerated };
        if (swelling.stored_slots, swelling.saved_slots) != (head.live_slots(), saved_in_blocks(head)) {
            self.swellings.moved.insert(id);
        }
        self.swellings.all.insert(id, swelling);
    }

    /// Whether the volume gets no extent for writes.
    pub fn is_held_up_by_swelling(&self, id: VolumeId) -> bool {
        self.swellings.all.get(&id).is_some_and(|it| matches!(it.stage, Stage::HeldUp { .. }))
    }

    /// Returns what tells its owner to weigh overwrites.
    pub fn mark_if_swollen(&self, id: VolumeId) -> Added<11, ()> {
        match self.swellings.all.get(&id).map(|it| it.stage) {
            Some(Stage::Swollen) => Added::if_switched_on(self.settings.cluster_version, ()),
            _ => Added::default(),
        }
    }

    pub fn swollen_volumes(&self) -> impl Iterator<Item = VolumeId> {
        self.swellings.moved.iter().copied().filter(|id| self.swellings.all[id].stage == Stage::Swollen)
    }
}
