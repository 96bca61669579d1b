//! The room that each volume has been promised and has yet to use: by a reservation, for its flattening, and for overwrites.
//!
//! Only the extents that a volume keeps count as its use. So a snapshot, which takes them over, renews the reservation.
//!
//! Compressed data uses it up only as far as it is stored, so room stays for it to be overwritten with any other.
//!
//! What is unused is kept as copies. A trim of stripes frees less than that, so their blocks are written again as striped
//! blocks are overwritten: with the help of the encoder. Whatever would take the stripe away must ask for the difference.

use weir_commands::volumes::{ClosedFor, Compression};
use weir_core::slot::{BLOCK_BYTES, SLOT_BYTES};
use weir_wire::types::VolumeInfo;

use super::Volume;
use crate::extents::share_of;

/// One slot in this many is added, for block maps, pieces' headers and garbage that has not been reported.
const MARGIN_ONE_IN: u64 = 20;
/// Flattening writes long extents without garbage, and needs less.
const FLATTENING_MARGIN_ONE_IN: u64 = 64;

impl Volume {
    pub fn reserved_bytes(&self) -> u64 {
        let info = &self.record.info;
        let bytes = info.reserved_bytes.get().filter(|_| self.record.is_listed && !info.is_snapshot);
        // A rollback under 0.3.0 may have left it larger than the volume.
        bytes.map_or(0, |&bytes| bytes.min(info.size_bytes))
    }

    /// Returns the raw bytes that must be kept free for a reservation of so many `bytes`.
    pub fn lacking_raw_bytes(&self, bytes: u64) -> u64 {
        self.lacking_raw_bytes_with(self.copies(), bytes)
    }

    fn lacking_raw_bytes_with(&self, copies: u8, bytes: u64) -> u64 {
        // The last snapshot of a volume that moves stands for the volume, and gives its extents back when the move ends.
        let lent_slots =
            if self.is_moving() { self.record.holding.parent_bytes / BLOCK_BYTES as u64 } else { 0 };
        self.lacking_raw_bytes_beside(copies, bytes).saturating_sub(as_copies(copies, lent_slots))
    }

    /// Returns the same, if only the extents that it keeps count as used.
    fn lacking_raw_bytes_beside(&self, copies: u8, bytes: u64) -> u64 {
        let used_bytes = as_copies(copies, self.live_slots()).max(self.live_raw_bytes());
        as_copies(copies, slots_for(bytes)).saturating_sub(used_bytes)
    }

    fn is_moving(&self) -> bool {
        self.record.is_closed_for(ClosedFor::Leaving) || self.record.is_closed_for(ClosedFor::Arriving)
    }

    pub fn unused_reserved_bytes(&self) -> u64 {
        self.lacking_raw_bytes(self.reserved_bytes())
    }

    /// Returns how many more raw bytes that will be after a snapshot.
    pub fn raw_bytes_to_renew_reservation(&self) -> u64 {
        let afterwards = match self.is_moving() {
            true => self.lacking_raw_bytes_beside(self.copies(), self.reserved_bytes()),
            false => as_copies(self.copies(), slots_for(self.reserved_bytes())),
        };
        afterwards - self.unused_reserved_bytes()
    }

    /// Returns how many more raw bytes its reservation and its flattening will need with so many `copies`.
    pub fn raw_bytes_to_widen_promises(&self, copies: u8) -> u64 {
        let promised_bytes = |copies| {
            self.lacking_raw_bytes_with(copies, self.reserved_bytes()).max(self.flattening_bytes_with(copies))
        };
        promised_bytes(copies).saturating_sub(promised_bytes(self.copies()))
    }

    /// Returns the raw bytes that its flattening has yet to take. They use up its reservation too.
    pub fn flattening_bytes(&self) -> u64 {
        self.flattening_bytes_with(self.copies())
    }

    fn flattening_bytes_with(&self, copies: u8) -> u64 {
        let is_due = self.record.info.is_flattening && self.record.is_listed && !self.record.info.is_snapshot;
        let blocks =
            if is_due { self.record.holding.inherited_bytes.div_ceil(BLOCK_BYTES as u64) } else { 0 };
        as_copies(copies, blocks + blocks.div_ceil(FLATTENING_MARGIN_ONE_IN))
    }

    /// Returns the most that its stripes can grow by if overwrites turn them into so many `copies`.
    pub fn unstriping_bytes(&self, copies: u8) -> u64 {
        let slots = if self.kept.striped_extents > 0 { self.kept.slots } else { 0 };
        let grown_bytes = self.record.garbage.1.get().map_or(0, |it| it.unstriped_bytes);
        as_copies(copies, slots).saturating_sub(self.kept.raw_bytes).saturating_sub(grown_bytes)
    }

    /// Whether it may write new blocks while others may not. Its open extents may be empty still.
    pub fn is_within_reservation(&self) -> bool {
        let bytes = self.reserved_bytes();
        bytes >= self.record.info.size_bytes
            || (self.live_slots() + self.saved_slots()).saturating_sub(self.kept.open_slots)
                < slots_for(bytes)
    }

    /// Whether its reservation covers its data however badly that comes to compress.
    pub fn has_reserved_all_it_stores(&self) -> bool {
        let bytes = self.reserved_bytes();
        bytes >= self.record.info.size_bytes
            || (bytes > 0 && self.live_slots().saturating_sub(self.kept.open_slots) < slots_for(bytes))
    }

    /// Returns about how many more slots its live data would take if nothing were compressed.
    pub fn saved_slots(&self) -> u64 {
        let slots = self.kept.plain_slots() - self.kept.slots;
        match self.record.garbage.1.get() {
            Some(dead) => slots.saturating_sub(dead.saved_bytes / BLOCK_BYTES as u64),
            None => share_of(slots, self.live_raw_bytes(), self.kept.raw_bytes),
        }
    }

    pub fn compression(&self) -> Compression {
        let [stored_bytes, saved_bytes] =
            [self.live_slots(), self.saved_slots()].map(|slots| slots * BLOCK_BYTES as u64);
        Compression { plain_bytes: stored_bytes + saved_bytes, saved_bytes }
    }

    pub fn live_slots(&self) -> u64 {
        share_of(self.kept.slots, self.live_raw_bytes(), self.kept.raw_bytes)
    }

    /// Returns the part of those that is live whatever garbage has yet to be counted.
    pub fn surely_live_slots(&self) -> u64 {
        let raw_bytes = self.kept.raw_bytes;
        share_of(self.kept.slots, raw_bytes.saturating_sub(self.record.garbage.most_bytes()), raw_bytes)
    }

    /// Returns about how many pages its live blocks take in indexes, besides the first of each and the twins.
    pub fn live_index_slots(&self) -> u64 {
        share_of(
            self.kept.further_index_slots,
            self.live_slots() + self.saved_slots(),
            self.kept.plain_slots(),
        )
    }

    fn copies(&self) -> u8 {
        self.record.info.policy.copies()
    }
}

/// Gives a volume another size. Its reservation shrinks with it, but grows only where room is asked for.
pub fn resize(info: &mut VolumeInfo, size_bytes: u64) {
    if let Some(bytes) = info.reserved_bytes.get_mut() {
        *bytes = (*bytes).min(info.size_bytes).min(size_bytes);
    }
    info.size_bytes = size_bytes;
}

fn as_copies(copies: u8, slots: u64) -> u64 {
    slots.saturating_mul(SLOT_BYTES as u64 * u64::from(copies))
}

fn slots_for(bytes: u64) -> u64 {
    let blocks = bytes.div_ceil(BLOCK_BYTES as u64);
    blocks + blocks.div_ceil(MARGIN_ONE_IN)
}
