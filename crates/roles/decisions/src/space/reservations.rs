//! Keeps room for the volumes that have reservations. `journal/watching.md` has the reasons.
//!
//! What they have yet to use raises the floor of new data, so the cell is full that much sooner for all others. A volume
//! that is within its reservation then still gets extents for new blocks.

use std::collections::BTreeSet;

use weir_core::size::Size;
use weir_core::{Policy, Scheme, VolumeId};
use weir_wire::control::{Open, WriteAdmission};
use weir_wire::{AdminError, Warning, refusal, warning};

use super::SpaceAccounts;
use super::sums::Sum;
use crate::ownership::Volumes;

/// A log has its present extent and its next, and may be sealing one and keeping one for a cut.
const USUAL_OPEN_EXTENTS: u64 = 4;

impl SpaceAccounts {
    /// Whether the volume may write new blocks although the cell takes only overwrites.
    pub fn may_draw_on_reservation(&self, volumes: &Volumes, id: VolumeId) -> bool {
        let level = self.level(volumes[id].record.info.policy.copies());
        level.write_admission == WriteAdmission::Overwrites
            && level.has_room_to_overwrite
            && volumes[id].is_within_reservation()
    }

    /// Whether a log asks for more in advance than it may while room is reserved. It asks for many extents at once if
    /// openings are slow and it has not heard yet that the cell is full.
    pub(super) fn would_hoard_reserved_room(&self, volumes: &Volumes, open: &Open) -> bool {
        let volume = &volumes[open.volume];
        open.waiting_slots == 0
            && volume.kept.open_extents >= USUAL_OPEN_EXTENTS
            && self.level(volume.record.info.policy.copies()).reserved_bytes > 0
    }

    /// Whether so many raw bytes could still be written as new data.
    pub fn has_room_to_reserve(&self, volumes: &Volumes, raw_bytes: u64) -> bool {
        let has_room = |copies: u8| {
            let level = self.level(copies);
            let room_bytes = self.sure_room_bytes(volumes, copies);
            !level.is_short()
                && room_bytes.saturating_sub(level.new_data_floor_bytes())
                    >= self.with_indexes(copies, raw_bytes) / u64::from(copies)
        };
        raw_bytes == 0 || volumes.copies_in_use().filter(|&copies| self.domains > copies.into()).all(has_room)
    }

    pub fn check_can_renew_reservations(
        &self,
        volumes: &Volumes,
        heads: &BTreeSet<VolumeId>,
    ) -> Result<(), AdminError> {
        let raw_bytes =
            heads.iter().map(|&id| volumes[id].raw_bytes_to_renew_reservation()).fold(0, u64::saturating_add);
        self.has_room_to_reserve(volumes, raw_bytes).then_some(()).ok_or_else(|| {
            refusal!(
                NoSpace,
                "a snapshot takes over what its volume has written, and the cell lacks the {} of raw space to reserve \
                 that again: delete something, add a node, or reserve less",
                Size(raw_bytes)
            )
        })
    }

    /// Returns the raw bytes that a byte takes once it is cold.
    pub fn cold_expansion(&self, policy: Policy) -> f64 {
        self.cold_scheme(policy).expansion()
    }

    pub fn cold_scheme(&self, policy: Policy) -> Scheme {
        let stripe = policy.stripe().filter(|_| !self.useless_stripes.contains_key(&policy));
        stripe.map_or(Scheme::Copies(policy.copies()), Scheme::Stripe)
    }

    pub fn reservations_warning(&self, volumes: &Volumes) -> Option<Warning> {
        let needed_bytes = self.sums(volumes).get(Sum::ColdReservedBytes);
        let lacking_bytes = |copies: u8| {
            let level = self.level(copies);
            let room_bytes = level.free_bytes + self.returning_bytes(volumes) / u64::from(copies);
            (needed_bytes / u64::from(copies))
                .saturating_sub(room_bytes.saturating_sub(level.overwrite_floor_bytes()))
        };
        let bytes = volumes.copies_in_use().map(lacking_bytes).max().filter(|&bytes| bytes > 0)?;
        Some(warning!(
            ReservationsUnmet,
            "The cell has room for {} less than is reserved for volumes. Bring back a node, add one, or delete data.",
            Size(bytes)
        ))
    }
}
