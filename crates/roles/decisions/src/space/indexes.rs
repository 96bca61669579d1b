//! Keeps room for the indexes of cold extents, and for block maps. Overwrites can make both larger.
//!
//! Each index takes a few slots however short its extent is, which counts only in a cell of very small nodes. And each block takes
//! some bytes in the map and an index however well it compresses, which counts only where most blocks shrink to next to nothing.

use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_core::{Policy, Scheme};
use weir_format::extent::Packer;
use weir_placement::{LEAF_ENTRY_BYTES, OWN_MAP_BYTES};
use weir_wire::control::Settings;
use weir_wire::control::versions::Holding;

use super::SpaceAccounts;
use super::settings::blank_settings;
use crate::extents::share_of;
use crate::ownership::Volume;

/// Extents shrink as their garbage is freed, and are put together again once two fit in one. The room for overwrites can
/// bear this share of the data in further indexes.
const BORNE_BY_RESERVE: f64 = 0.013;

/// A block that was written by itself takes about this much in an index, and as much in its twin.
const INDEX_ENTRY_BYTES: u64 = 10;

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

/// Returns the size of the pages of its map that a version keeps.
fn page_bytes(Volume { record, .. }: &Volume) -> u64 {
    let Holding { kept_bytes, inherited_bytes, .. } = record.holding;
    let all_bytes = kept_bytes.saturating_add(inherited_bytes);
    share_of(all_bytes.saturating_sub(record.stored_bytes), kept_bytes, all_bytes)
}

/// Returns how much longer a checkpoint of the whole map can be than those for which the reserves are sized. They are a share of
/// what is stored, so they allow for neither very small blocks nor very sparse volumes.
pub(super) fn unusual_checkpoint_bytes(volume: &Volume) -> u64 {
    let (usual_bytes, page_bytes) = (volume.live_slots() * LEAF_ENTRY_BYTES, page_bytes(volume));
    // Beyond that a summary has fragments of partial blocks, which do not stay in a full cell.
    let summary_bytes = (volume.summary_slots() * BLOCK_BYTES as u64).min(page_bytes);
    let bytes = page_bytes.max(usual_bytes + volume.saved_slots() * LEAF_ENTRY_BYTES) + 2 * summary_bytes;
    bytes.saturating_sub(usual_bytes + OWN_MAP_BYTES)
}

/// Returns the raw bytes that a volume's map and indexes may yet take, if all its blocks are overwritten one by one. The reserves
/// bear as many blocks as it stores slots. A checkpoint lies in the log before the pages that it replaces can go.
pub(super) fn lacking_map_bytes(volume: &Volume, scheme: Scheme) -> u64 {
    let (saved_blocks, index_bytes) = (volume.saved_slots(), volume.live_index_slots() * BLOCK_BYTES as u64);
    let cold_bytes = 2 * (saved_blocks * INDEX_ENTRY_BYTES).saturating_sub(index_bytes)
        + (saved_blocks * LEAF_ENTRY_BYTES).saturating_sub(page_bytes(volume));
    let copies = u64::from(volume.record.info.policy.copies());
    (cold_bytes as f64 * scheme.expansion()) as u64 + unusual_checkpoint_bytes(volume) * copies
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
