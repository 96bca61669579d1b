//! Keeps overwrites that compress worse from taking the room of those that do not.
//!
//! In a full cell, an overwrite gives back what it takes, unless it replaces data that compressed better. A volume has then
//! *swollen*. That is tolerated until the cell is down to what it has promised. From then on the swollen volumes wait for
//! their flushes, which may shrink them again, and are refused if those do not.

use std::collections::BTreeMap;

use weir_core::VolumeId;
use weir_host::Instant;

use super::SpaceAccounts;
use super::admission::{TIMEOUT, TIMEOUT_WHILE_RECOVERING};
use crate::ownership::{Volume, Volumes};

/// Live bytes are estimates, so a volume may swell by one part in this many without being held to it.
const TOLERATED_ONE_IN: u64 = 128;

/// What each volume that holds compressed data had when the cell became full, or when this term began.
#[derive(Default)]
pub(super) struct Swellings(BTreeMap<VolumeId, Swelling>);

struct Swelling {
    stored_slots: u64,
    saved_slots: u64,
    /// When it was first held up, and when it last had a log to flush.
    held_up: Option<(Instant, Instant)>,
}

impl Swelling {
    /// A trim saves less but stores less too, and a new block stores more but saves no less.
    fn is_beyond_tolerance(&self, volume: &Volume) -> bool {
        let grown_slots = volume.live_slots().saturating_sub(self.stored_slots);
        let unsaved_slots = self.saved_slots.saturating_sub(volume.saved_slots());
        grown_slots.min(unsaved_slots) > self.stored_slots / TOLERATED_ONE_IN
    }
}

impl SpaceAccounts {
    /// It looks at every volume, so it is done once a tick. The levels must be current.
    pub(super) fn watch_swellings(&mut self, now: Instant, volumes: &Volumes) {
        let mut earlier = std::mem::take(&mut self.swellings.0);
        for head in volumes.listed_heads() {
            let (id, level) = (head.record.info.id, self.level(head.record.info.policy.copies()));
            let new = || Swelling {
                stored_slots: head.live_slots(),
                saved_slots: head.saved_slots(),
                held_up: None,
            };
            let known = earlier.remove(&id).filter(|_| !level.is_open());
            let Some(mut swelling) = known.or_else(|| Some(new()).filter(|it| it.saved_slots > 0)) else {
                continue;
            };
            let must_wait = level.is_down_to_promises
                && swelling.is_beyond_tolerance(head)
                && !head.has_reserved_all_it_stores();
            let (since, had_log_at) = swelling.held_up.unwrap_or((now, now));
            swelling.held_up =
                must_wait.then_some((since, if head.kept.sealed_log_slots() > 0 { now } else { had_log_at }));
            self.swellings.0.insert(id, swelling);
        }
    }

    /// Whether the volume gets no extent for writes.
    pub fn is_held_up_by_swelling(&self, id: VolumeId) -> bool {
        self.swellings.0.get(&id).is_some_and(|it| it.held_up.is_some())
    }

    /// Whether its clients are to be refused.
    pub fn has_swollen_for_good(&self, now: Instant, id: VolumeId) -> bool {
        let held_up = self.swellings.0.get(&id).and_then(|it| it.held_up);
        held_up.is_some_and(|(since, had_log_at)| {
            now - had_log_at >= TIMEOUT || now - since >= TIMEOUT_WHILE_RECOVERING
        })
    }

    pub fn swollen_volumes(&self, now: Instant) -> impl Iterator<Item = VolumeId> {
        self.swellings.0.keys().copied().filter(move |&id| self.has_swollen_for_good(now, id))
    }
}
