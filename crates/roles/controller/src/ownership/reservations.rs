//! The space that is reserved for each volume, and how much of that it has yet to use.
//!
//! Only the extents that a volume keeps count as its use. So a snapshot, which takes them over, renews the reservation.
//!
//! The account is in raw bytes, and a reservation is worth its size as copies. What a volume uses and what is kept for it
//! then always add up to the same, whatever is striped, trimmed, rewritten or rolled back.

use weir_core::VolumeId;
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_wire::control::VolumeInfo;

use super::Volumes;
use super::volumes::Volume;
use crate::extents::share_of;

/// One slot in this many is added, for block maps, pieces' headers and garbage that has not been reported.
const MARGIN_ONE_IN: u64 = 20;

impl Volume {
    pub fn reserved_bytes(&self) -> u64 {
        let info = &self.record.info;
        let bytes = info.reserved_bytes.get().filter(|_| self.record.is_listed && !info.is_snapshot);
        // A rollback under 0.3.0 may have left it larger than the volume.
        bytes.map_or(0, |&bytes| bytes.min(info.size_bytes))
    }

    /// Returns the raw bytes that must be kept free for a reservation of so many `bytes`.
    pub fn lacking_raw_bytes(&self, bytes: u64) -> u64 {
        self.raw_bytes_of(bytes).saturating_sub(self.live_raw_bytes())
    }

    /// Returns how many more raw bytes that will be after a snapshot.
    pub fn raw_bytes_to_renew_reservation(&self) -> u64 {
        self.raw_bytes_of(self.reserved_bytes()).min(self.live_raw_bytes())
    }

    /// Returns how many more raw bytes that will be with so many `copies`, once conversions have added `growth_bytes`.
    pub fn raw_bytes_to_widen_reservation(&self, copies: u8, growth_bytes: u64) -> u64 {
        let bytes = self.reserved_bytes();
        let covered_bytes = self.live_raw_bytes() + growth_bytes + self.lacking_raw_bytes(bytes);
        raw_bytes_with(copies, bytes).saturating_sub(covered_bytes)
    }

    /// Whether it may write new blocks while others may not. Its open extents may be empty still.
    pub fn is_within_reservation(&self) -> bool {
        let bytes = self.reserved_bytes();
        bytes >= self.record.info.size_bytes
            || self.live_slots().saturating_sub(self.kept.open_slots) < slots_for(bytes)
    }

    fn live_slots(&self) -> u64 {
        share_of(self.kept.slots, self.live_raw_bytes(), self.kept.raw_bytes)
    }

    fn raw_bytes_of(&self, bytes: u64) -> u64 {
        raw_bytes_with(self.record.info.policy.copies(), bytes)
    }
}

/// Gives a volume another size. Its reservation shrinks with it, but grows only where room is asked for.
pub fn resize(info: &mut VolumeInfo, size_bytes: u64) {
    if let Some(bytes) = info.reserved_bytes.get_mut() {
        *bytes = (*bytes).min(info.size_bytes).min(size_bytes);
    }
    info.size_bytes = size_bytes;
}

fn raw_bytes_with(copies: u8, bytes: u64) -> u64 {
    slots_for(bytes) * SLOT_BYTES as u64 * u64::from(copies)
}

fn slots_for(bytes: u64) -> u64 {
    let blocks = bytes.div_ceil(BLOCK_BYTES as u64);
    blocks + blocks.div_ceil(MARGIN_ONE_IN)
}

impl Volumes {
    /// Call this when a volume's reservation has changed, or whether it is listed.
    pub fn index_reservation(&mut self, id: VolumeId) {
        match self[id].reserved_bytes() {
            0 => self.reserving.remove(&id),
            _ => self.reserving.insert(id),
        };
    }

    /// Returns the raw bytes that must be kept free for all reservations.
    pub fn unused_reserved_bytes(&self) -> u64 {
        let each = self.reserving.iter().map(|&id| self[id].lacking_raw_bytes(self[id].reserved_bytes()));
        each.fold(0, u64::saturating_add)
    }
}
