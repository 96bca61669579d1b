//! The room for trims of blocks that snapshots hold.
//!
//! Such a trim frees nothing, and makes its volume store its own copy of a leaf of the map, and of its summary. So room for all those
//! is kept from new blocks, and a snapshot or a clone is made only if there is room for its own. No drain may take that
//! room away, and it is enough for any rollback. A loss can take it. Admission then stops these trims before they take the
//! room of overwrites.

use weir_core::size::Size;
use weir_core::slot::SLOT_BYTES;
use weir_core::{Policy, Root, VolumeId};
use weir_placement::Refusal;
use weir_placement::{OWN_MAP_BYTES, shared_trim_bytes};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::SpaceAccounts;
use super::overhead::slight_garbage_bytes;
use super::sums::{Sum, Sums};
use crate::extents::Extents;
use crate::ownership::{Volume, Volumes};

/// [`OWN_MAP_BYTES`] allows for a summary of this length. One with fragments of partial blocks can have megabytes.
const USUAL_SUMMARY_SLOTS: u64 = 2;

impl SpaceAccounts {
    pub fn keep_room_for_shared_trims(&mut self, volumes: &Volumes) {
        self.keep_room_for_trims(&self.sums(volumes));
    }

    pub(super) fn keep_room_for_trims(&mut self, sums: &Sums) {
        self.begun_trim_bytes = sums.get(Sum::BegunTrimBytes);
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES) {
            level.shared_trim_bytes = sums.get(Sum::SharedTrimBytes) / u64::from(copies);
        }
    }

    /// Very many volumes may begin to trim within one tick.
    pub(super) fn note_opening(&mut self, volume: &Volume) {
        self.begun_trim_bytes += if volume.kept.open_extents == 0 { begun_bytes_of(volume) } else { 0 };
    }

    /// What a snapshot shares is known only at its cut. The room is kept at once, since other cuts may follow.
    pub fn keep_room_for_trims_after_cut(
        &mut self,
        volumes: &Volumes,
        extents: &Extents,
        head: VolumeId,
    ) -> Result<(), AdminError> {
        let (holding, policy) = (volumes[head].record.holding, volumes[head].record.info.policy);
        let shared_bytes = holding.inherited_bytes.saturating_add(holding.kept_bytes);
        let raw_bytes = raw_bytes_for(shared_bytes, volumes[head].summary_slots(), policy)
            - raw_bytes_for(holding.inherited_bytes, volumes[head].shared_summary_slots(), policy);
        let under_way_bytes = self.returning_bytes(volumes) + extents.open_raw_bytes();
        let lacks_room =
            |copies| !self.level(copies).is_short() && !self.can_keep(raw_bytes, under_way_bytes, copies);
        if raw_bytes > 0 && volumes.copies_in_use().any(lacks_room) {
            return Err(refusal!(
                NoSpace,
                "the cell is too full to keep room for the block maps that volumes need after a snapshot: \
                        take fewer, delete something, or add a node"
            ));
        }
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES) {
            level.shared_trim_bytes = level.shared_trim_bytes.saturating_add(raw_bytes / u64::from(copies));
        }
        Ok(())
    }

    /// Like a snapshot, clones may take a part of the growth reserve, so that one can be made while new blocks can.
    pub fn check_has_room_for_clones(
        &self,
        volumes: &Volumes,
        snapshot: VolumeId,
        count: usize,
    ) -> Result<(), AdminError> {
        let record = &volumes[snapshot].record;
        let shared_bytes = record.holding.inherited_bytes.saturating_add(record.holding.kept_bytes);
        let raw_bytes = raw_bytes_for(shared_bytes, volumes[snapshot].summary_slots(), record.info.policy)
            .saturating_mul(count as u64);
        let is_short = |copies| {
            self.level(copies).is_open() && !self.can_keep(raw_bytes, self.returning_bytes(volumes), copies)
        };
        if volumes.copies_in_use().any(is_short) {
            return Err(refusal!(
                NoSpace,
                "the cell is too full to keep {} for the block maps of the clones: make fewer, delete something, or add a node",
                Size(raw_bytes)
            ));
        }
        Ok(())
    }

    /// Whether every promise would have its room if `raw_bytes` more were kept, once what is under way has come back.
    fn can_keep(&self, raw_bytes: u64, under_way_bytes: u64, copies: u8) -> bool {
        let (level, copies) = (self.level(copies), u64::from(copies));
        level.free_bytes + under_way_bytes / copies
            >= level.promised_floor_bytes().saturating_add(raw_bytes / copies)
    }
}

pub(super) fn trim_bytes_of(head: &Volume) -> u64 {
    let policy = head.record.info.policy;
    raw_bytes_for(head.most_shared_bytes(), head.most_shared_summary_slots(), policy)
        .saturating_sub(slight_garbage_bytes(head) * u64::from(policy.copies()))
}

/// Returns how much of a volume's open extents may stay with it for good, although it has only trimmed.
pub(super) fn begun_bytes_of(Volume { record, .. }: &Volume) -> u64 {
    let copies = u64::from(record.info.policy.copies());
    if record.holding.inherited_bytes > 0 { OWN_MAP_BYTES * copies } else { 0 }
}

fn raw_bytes_for(shared_bytes: u64, summary_slots: u64, policy: Policy) -> u64 {
    let stored_slots = summary_slots.saturating_sub(USUAL_SUMMARY_SLOTS)
        * u64::from(Root::repeats_for(summary_slots as usize));
    (shared_trim_bytes(shared_bytes) + stored_slots * SLOT_BYTES as u64) * u64::from(policy.copies())
}

pub(super) fn with_code(why: Refusal) -> AdminError {
    let code = match why {
        Refusal::TooFewDomains { .. } => ErrorCode::TooFewFailureDomains,
        Refusal::TooFewAvailable { .. } => ErrorCode::NodeDown,
        _ => ErrorCode::NoSpace,
    };
    AdminError::new(code, why)
}
