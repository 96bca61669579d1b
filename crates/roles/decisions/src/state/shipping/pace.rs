//! How much of the cell's spindles shipments may use.
//!
//! With no guest and no repair they are not paced at all. Otherwise they start slowly, speed up for as long as guests feel
//! nothing, and fall back when they do. They never stop, since a backup that is put off for ever is none. Nor is a mirror that
//! falls ever further behind, so one whose RPO is in danger gets what its volumes' writes need, unless data is being repaired.

use std::time::Duration;

use rand::seq::IteratorRandom;
use weir_commands::copies::{AskToRead, Reading};
use weir_host::Instant;

use super::ControllerState;

/// Gateways report each volume's use this often.
const WINDOW: Duration = Duration::from_secs(1);
const GUESTS_LINGER: Duration = Duration::from_secs(2);
/// A reader asks every second.
const READERS_LINGER: Duration = Duration::from_secs(2);
const MAX_READERS: usize = 1024;
const GATEWAYS_PER_READER: usize = 3;
const LEAST_SHARE: f32 = 0.02;
const FIRST_SHARE: f32 = 0.1;
const MOST_SHARE: f32 = 0.5;
/// A changed block may take a seek to read, and a late mirror must gain on its guests.
const SPINDLE_SECONDS_PER_LATE_WRITE: f32 = 0.016;
const STEP_UP: f32 = 0.05;
const STEP_DOWN: f32 = 0.5;
/// This share of slow requests is half of what the goal for the 99th percentile allows.
const HARMLESS_SLOW_SHARE: f32 = 0.005;

#[derive(Clone, Copy, Default)]
pub(super) struct Pace {
    share: Option<f32>,
    next_review: Instant,
}

impl ControllerState {
    pub(super) fn review_pace(&mut self) {
        let (now, Pace { share, next_review }) = (self.cx.now, self.shipping.pace);
        let has_guests = self.volumes.has_busy_guests(now, &self.sessions, GUESTS_LINGER);
        let new = match share {
            _ if self.shipping.under_way.is_empty() && self.shipping.readers.is_empty() => None,
            _ if self.repairs.is_repairing() => Some(LEAST_SHARE),
            _ if !has_guests => None,
            None => Some(FIRST_SHARE),
            Some(_) if now < next_review => return,
            Some(share) => {
                let wanted = if self.are_guests_slow() { share * STEP_DOWN } else { share + STEP_UP };
                let needed = self.late_mirrored_writes() * SPINDLE_SECONDS_PER_LATE_WRITE / self.spindles();
                Some(wanted.max(needed).clamp(LEAST_SHARE, MOST_SHARE))
            }
        };
        self.shipping.pace = Pace { share: new, next_review: now + WINDOW };
        if new != share {
            self.tell_movers();
        }
    }

    fn are_guests_slow(&self) -> bool {
        let guests = self.volumes.listed_heads().filter(|it| it.record.is_for_guests());
        // One that waits for its source would hold back the very shipment that ends its waits.
        let guests = guests.filter(|it| it.record.info.hydration.get().is_none());
        let usages = guests.filter_map(|it| self.volumes.usage_of(self.cx.now, it.record.info.id));
        // What a cap holds back is no fault of a shipment's.
        let traffic = usages.filter(|it| it.capped_share == 0.0).flat_map(|it| [it.reads, it.writes]);
        traffic.map(|it| it.ops_per_second * (it.slow_share - HARMLESS_SLOW_SHARE)).sum::<f32>() > 0.0
    }

    /// Nothing of this is stored.
    pub fn ask_to_read(&mut self, AskToRead { reader, snapshot, .. }: AskToRead) -> Reading {
        if self.shipping.readers.len() < MAX_READERS {
            self.shipping.readers.insert(reader, self.cx.now);
        }
        let owner = self.volumes.live_owner_of(self.cx.now, &self.sessions, snapshot);
        let others = self.sessions.iter().map(|(&id, _)| id).filter(|&id| Some(id) != owner);
        let others = others.choose_multiple(&mut self.cx.rng, GATEWAYS_PER_READER);
        let gateways =
            owner.into_iter().chain(others).map(|id| self.sessions[&id].record.client_address.clone());
        Reading { gateways: gateways.collect(), spindles: self.spindles_for_shipments(1) }
    }

    pub(super) fn watch_readers(&mut self) {
        self.shipping.readers.retain(|_, &mut asked_at| self.cx.now - asked_at < READERS_LINGER);
    }

    /// Returns the share of that many of the shipments that are running.
    pub(super) fn spindles_for_shipments(&mut self, count: usize) -> Option<f32> {
        self.review_pace();
        let share = count as f32 / (self.shipping.leases.len() + self.shipping.readers.len()).max(1) as f32;
        Some(self.shipping.pace.share? * share * self.spindles())
    }

    fn spindles(&self) -> f32 {
        self.nodes.survivors(self.cx.now).map(|(_, node)| node.spindles()).sum::<usize>().max(1) as f32
    }
}
