//! The room that a volume may take besides its blocks, however few those are: its map, the headers and indexes of its shortest
//! extents, and garbage that is too little to free.
//!
//! Each volume that has been written is promised what it does not hold yet, so that its overwrites take nobody's room.

use weir_core::compat::Gate;
use weir_core::slot::{self, BLOCK_BYTES, SLOT_BYTES};
use weir_core::{Scheme, VolumeId};
use weir_format::extent::Packer;
use weir_placement::OWN_MAP_BYTES;

use super::SpaceAccounts;
use super::sums::{Sum, Sums};
use crate::ownership::{Volume, Volumes};

/// A volume that is written a block at a time has this much in headers and indexes, besides its slight garbage.
const FIXED_BYTES: u64 = slot::bytes_of(12);

/// Sums over the listed volumes, in bytes of one copy.
#[derive(Clone, Copy)]
pub(super) enum Overheads {
    /// What those that are written have yet to take beyond their room for trims, and what all have.
    Reported { written_bytes: u64, all_bytes: u64 },
    /// Owners say nothing of slight garbage until the upgrade is finished, so each volume may have all of it still to take.
    /// These are the numbers of those that share no blocks with a snapshot.
    Unknown { written: u64, all: u64 },
}

impl SpaceAccounts {
    pub(super) fn keep_room_for_overheads(&mut self, sums: &Sums, volumes: &Volumes) {
        let overheads = match Gate::<12>::open(self.settings.cluster_version) {
            Ok(_) => Overheads::Reported {
                written_bytes: sums.get(Sum::OverheadOfWrittenBytes),
                all_bytes: sums.get(Sum::OverheadBytes),
            },
            Err(_) => Overheads::Unknown {
                written: sums.get(Sum::UnsharedAndWritten),
                all: sums.get(Sum::Unshared),
            },
        };
        self.levels.iter_mut().for_each(|level| level.keep_room_for_uncleaned(volumes.heads(), overheads));
    }

    /// Call this when a volume has got an extent. Very many may get their first within one tick, and take the last room.
    pub fn note_first_extent(&mut self, volumes: &Volumes, id: VolumeId) {
        if volumes[id].kept.extents == 1 && self.is_about_to_refuse(volumes) {
            self.keep_room_for_overheads(&self.sums(volumes), volumes);
        }
    }
}

/// Returns the part of [`OWN_MAP_BYTES`] that a head has taken, in one copy.
pub(super) fn slight_garbage_bytes(Volume { record, .. }: &Volume) -> u64 {
    let raw_bytes = record.garbage.1.get().map_or(0, |it| it.slight_bytes);
    let slots = raw_bytes / u64::from(record.info.policy.copies()) / BLOCK_BYTES as u64;
    slots.saturating_mul(SLOT_BYTES as u64).min(OWN_MAP_BYTES)
}

/// Returns what a head may yet take. One that shares blocks has most of that among its [room for trims](super::shared_trims).
pub(super) fn lacking_overhead_bytes(head: &Volume) -> u64 {
    let index_slots = head.kept.cold_extents * u64::from(Packer::usual_overhead_slots(Scheme::Copies(2)));
    let fixed_bytes = (head.kept.extents - head.kept.open_extents + index_slots) * SLOT_BYTES as u64;
    let for_garbage =
        if head.most_shared_bytes() > 0 { 0 } else { OWN_MAP_BYTES - slight_garbage_bytes(head) };
    FIXED_BYTES.saturating_sub(fixed_bytes) + for_garbage
}
