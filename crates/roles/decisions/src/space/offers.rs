//! The free space that status reports.

use weir_core::slot::{self, BLOCK_BYTES};
use weir_core::{NodeId, Policy, Scheme, Stripe};
use weir_placement::{less_block_maps, less_copied_leaves};

use super::{Backlog, SpaceAccounts, Sum};
use crate::extents::Extents;
use crate::ownership::Volumes;

impl SpaceAccounts {
    /// Returns how many bytes of new user data will be accepted, even if the `suspects` are lost.
    pub fn writable_bytes(
        &self,
        backlog: Backlog,
        volumes: &Volumes,
        copies: u8,
        suspects: Option<(&[NodeId], &Extents)>,
    ) -> u64 {
        self.writable_bytes_after(0, backlog, volumes, copies, suspects)
    }

    /// A flattening can wait for garbage to be freed, which takes most of the spare room in a busy cell.
    pub fn flattenable_bytes(&self, backlog: Backlog, volumes: &Volumes, copies: u8) -> u64 {
        let freed_bytes = if self.level(copies).is_open() { volumes.garbage_bytes() } else { 0 };
        self.writable_bytes_after(freed_bytes.min(self.sure_bytes(volumes)), backlog, volumes, copies, None)
    }

    fn writable_bytes_after(
        &self,
        freed_raw_bytes: u64,
        backlog: Backlog,
        volumes: &Volumes,
        copies: u8,
        suspects: Option<(&[NodeId], &Extents)>,
    ) -> u64 {
        let shared_bytes = self.sums(volumes).get(Sum::InheritedBytes);
        let writable = |copies: u8| {
            let mut level = *self.level(copies);
            level.conversion_bytes = backlog.conversion_bytes / u64::from(copies);
            // The room that is kept for narrowing includes what its jobs have taken. Their long pieces may not fit evenly.
            let (twice_counted_bytes, uneven_bytes) =
                if self.keeps_room_to_narrow() { (self.building_bytes, level.victim_bytes) } else { (0, 0) };
            level.reachable_bytes += freed_raw_bytes.max(twice_counted_bytes) / u64::from(copies);
            level.reachable_bytes = level.reachable_bytes.saturating_sub(uneven_bytes);
            if let Some((suspects @ [_, ..], extents)) = suspects {
                let after = self.level_without(volumes, copies, suspects);
                level.unstriping_bytes = level.unstriping_bytes.max(after.unstriping_bytes);
                level.index_bytes = level.index_bytes.max(after.index_bytes);
                let left_bytes =
                    self.free_bytes_after_losing(volumes, extents, suspects, Scheme::Copies(copies));
                level.reachable_bytes = level.reachable_bytes.min(left_bytes);
            }
            let bytes = level.writable_bytes(volumes.heads(), self.settings.max_extent_slots);
            less_copied_leaves(self.less_indexes(copies, bytes), shared_bytes)
        };
        let level = self.level(copies);
        let Some(wider) = self.wider_level(volumes, copies) else { return writable(copies) };
        // While the same raw bytes set both levels, three for two, they fall in step. Otherwise all that is sure
        // is that a new extent lowers the wider level by no more than its two pieces.
        let are_in_step = level.free_bytes / 16 * 10 <= wider.free_bytes;
        writable(copies).min(writable(copies + 1) / 2 * if are_in_step { 3 } else { 1 })
    }

    /// Whether new data would have room once the domain of these members had been rebuilt. The free bytes without them
    /// assume the worst target for every piece, and so are gone when a small cell of stripes is half full.
    pub fn has_room_after_rebuilding(&self, volumes: &Volumes, lost: &[NodeId], copies: u8) -> bool {
        let (scheme, level) = (Scheme::Copies(copies), self.level_without(volumes, copies, lost));
        // An overwritten block of a useless stripe counts twice, until that stripe has been cleaned.
        let floor_bytes = level.new_data_floor_bytes().saturating_add(level.unstriping_bytes);
        !self.map.is_short_of_entries(scheme)
            && self.map.after_spreading(lost).is_some_and(|after| after.free_bytes(scheme) > floor_bytes)
    }

    /// An estimate of the new user data that will fit, if it and all that is stored already is striped as it goes cold.
    /// It is for the most compact stripe that a volume with these copies has, or else for the usual one.
    pub fn writable_once_striped_bytes(&self, backlog: Backlog, volumes: &Volumes, copies: u8) -> u64 {
        let in_use = volumes.policies().filter(|policy| policy.copies() == copies).filter_map(Policy::stripe);
        let usual = || Policy::with_usual_stripe(copies).ok()?.stripe();
        let stripe = in_use.min_by_key(|stripe| 1000 * stripe.width() / stripe.data()).or_else(usual);
        let (level, promised_bytes) =
            (self.level(copies), self.writable_bytes(backlog, volumes, copies, None));
        let is_useful = |&stripe: &Stripe| self.map.stripe_gain(stripe, copies).is_ok() && !level.is_short();
        let Some(scheme) = stripe.filter(is_useful).map(Scheme::Stripe) else { return promised_bytes };
        // New data arrives as copies, so it is their reserve that stays free.
        let kept_bytes = level.new_data_floor_bytes().saturating_mul(copies.into());
        let gained_bytes =
            (backlog.encoding_gain_bytes + self.sure_bytes(volumes)) as f64 - kept_bytes as f64;
        let room_bytes = self.map.free_bytes(scheme) as f64 + gained_bytes / scheme.expansion();
        let piece_slots = scheme.piece_slots(self.settings.max_extent_slots);
        let block_bytes = slot::slots_in(room_bytes as u64, piece_slots) * BLOCK_BYTES as u64;
        let policy = Policy::new(copies, stripe).expect("the stripe is that of a policy");
        less_block_maps(self.less_indexes_in(policy, scheme, block_bytes)).max(promised_bytes)
    }
}
