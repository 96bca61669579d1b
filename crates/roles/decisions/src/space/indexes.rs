//! Keeps room for the indexes of cold extents, which make data that does not compress a little larger than its log.
//!
//! Each takes a few slots however short its extent is. So this counts only in a cell of very small nodes.

use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_core::{Policy, Scheme};
use weir_format::extent::Packer;
use weir_wire::control::Settings;

use super::SpaceAccounts;
use super::settings::blank_settings;
use crate::ownership::Volume;

/// Extents shrink as their garbage is freed, and are put together again once two fit in one. The room for overwrites can
/// bear this share of the data in further indexes.
const BORNE_BY_RESERVE: f64 = 0.013;

/// Returns the slots that the index of a full extent takes for each slot of data in this scheme.
fn share_when_full(settings: &Settings, policy: Policy, scheme: Scheme) -> f64 {
    let capacity_slots = match scheme {
        Scheme::Copies(_) => settings.max_piece_slots(),
        Scheme::Stripe(_) => settings.max_output_slots(policy),
    };
    let data_slots = u64::from(capacity_slots).saturating_sub(Packer::capacity_for(scheme, 0, 0)).max(1);
    f64::from(Packer::usual_overhead_slots(scheme)) / data_slots as f64
}

/// Returns the share that room is kept for.
fn kept_share(when_full: f64) -> f64 {
    when_full.max(2.0 * when_full - BORNE_BY_RESERVE)
}

fn less_share(bytes: u64, share: f64) -> u64 {
    ((bytes / BLOCK_BYTES as u64) as f64 / (1.0 + share)) as u64 * BLOCK_BYTES as u64
}

pub(super) fn with_share(bytes: u64, share: f64) -> u64 {
    bytes.saturating_add((bytes as f64 * share) as u64)
}

/// Returns the raw bytes that indexes may yet take for a volume's data, which ends in `scheme`.
pub(super) fn lacking_index_bytes(volume: &Volume, scheme: Scheme, share: f64) -> u64 {
    let taken_slots = volume.kept.cold_extents * u64::from(Packer::usual_overhead_slots(scheme));
    let data_slots = volume.live_slots().saturating_sub(taken_slots);
    let slots = data_slots as f64 * share - taken_slots as f64;
    (slots * scheme.expansion()) as u64 * SLOT_BYTES as u64
}

/// Returns how much of some room a cell with such extents would offer for data that ends in `scheme`.
pub fn planned_less_indexes(max_extent_slots: u32, policy: Policy, scheme: Scheme, bytes: u64) -> u64 {
    let when_full = share_when_full(&blank_settings(max_extent_slots), policy, scheme);
    less_share(bytes, if matches!(scheme, Scheme::Copies(_)) { kept_share(when_full) } else { when_full })
}

impl SpaceAccounts {
    fn least_index_share(&self, policy: Policy, scheme: Scheme) -> f64 {
        if self.has_runs() { share_when_full(&self.settings, policy, scheme) } else { 0.0 }
    }

    pub(super) fn index_share(&self, policy: Policy, scheme: Scheme) -> f64 {
        kept_share(self.least_index_share(policy, scheme))
    }

    /// Returns how much of some room for new data is left once its indexes have had theirs.
    pub(super) fn less_indexes(&self, copies: u8, bytes: u64) -> u64 {
        less_share(bytes, self.index_share_of_copies(copies))
    }

    /// Returns the same for data that ends in `scheme`, as an estimate.
    pub(super) fn less_indexes_in(&self, policy: Policy, scheme: Scheme, bytes: u64) -> u64 {
        (bytes as f64 / (1.0 + self.least_index_share(policy, scheme))) as u64
    }

    /// Returns the room that some new data takes together with its indexes.
    pub(super) fn with_indexes(&self, copies: u8, bytes: u64) -> u64 {
        with_share(bytes, self.index_share_of_copies(copies))
    }

    /// New data may never be striped.
    pub(super) fn index_share_of_copies(&self, copies: u8) -> f64 {
        self.index_share(Policy::new(copies, None).expect("each level has a policy"), Scheme::Copies(copies))
    }
}
