//! Adds up the room that volumes have been promised, from their records alone. It raises the [floors](super::level) of
//! everything else that takes room or capacity.

use weir_core::{NodeId, Policy, Scheme};
use weir_placement::{NoGain, stripe_gain};

use super::SpaceAccounts;
use super::level::Level;
use crate::ownership::{Volume, Volumes};

impl SpaceAccounts {
    /// It looks at every volume, so it is done once a tick and for commands. Writes meanwhile count twice.
    pub fn count_promises(&mut self, volumes: &Volumes) {
        let (mut reserved_bytes, mut flattening_bytes) = (0u64, 0u64);
        for head in volumes.listed_heads() {
            let with_indexes = |bytes| self.with_indexes(head.record.info.policy.copies(), bytes);
            let unused_bytes = with_indexes(head.unused_reserved_bytes());
            reserved_bytes = reserved_bytes.saturating_add(unused_bytes);
            flattening_bytes = flattening_bytes
                .saturating_add(with_indexes(head.flattening_bytes()).saturating_sub(unused_bytes));
        }
        let unstriping_bytes = unstriping_bytes(volumes, &self.map.domain_capacities());
        let index_bytes = self.index_bytes(volumes, |policy| self.cold_scheme(policy));
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES.map(u64::from)) {
            level.reserved_bytes = reserved_bytes / copies;
            level.flattening_bytes = flattening_bytes / copies;
            level.unstriping_bytes = unstriping_bytes / copies;
            level.index_bytes = index_bytes / copies;
        }
    }

    /// Returns a level with the promises that it would have on failure domains of these `capacities`.
    pub(super) fn level_on(&self, volumes: &Volumes, copies: u8, capacities: &[u64]) -> Level {
        let mut level = *self.level(copies);
        level.unstriping_bytes = unstriping_bytes(volumes, capacities) / u64::from(copies);
        let cold_scheme = |policy: Policy| {
            let stripe = policy.stripe().filter(|&it| stripe_gain(capacities, it, policy.copies()).is_ok());
            stripe.map_or(Scheme::Copies(policy.copies()), Scheme::Stripe)
        };
        level.index_bytes = self.index_bytes(volumes, cold_scheme) / u64::from(copies);
        level
    }

    pub(super) fn level_without(&self, volumes: &Volumes, copies: u8, lost: &[NodeId]) -> Level {
        self.level_on(volumes, copies, &self.map.domain_capacities_without(lost))
    }

    /// Flattenings go on as overwrites do, so they must be told when to stop.
    pub(super) fn lacks_room_to_flatten(&self, volumes: &Volumes) -> bool {
        volumes.copies_in_use().any(|copies| {
            let level = self.level(copies);
            let floor_bytes = level.promised_floor_bytes() - level.flattening_bytes;
            level.flattening_bytes > 0
                && level.free_bytes + self.sure_bytes(volumes) / u64::from(copies) <= floor_bytes
        })
    }

    /// Returns the room for copies of blocks that a volume shares, or for putting its own in order. Unless it is being
    /// flattened, nobody is waiting for that, so it does not count on garbage that has yet to come back.
    pub(super) fn room_to_copy_out(&self, volumes: &Volumes, volume: &Volume) -> u64 {
        let copies = volume.record.info.policy.copies();
        let (level, copies) = (self.level(copies), u64::from(copies));
        if !volume.record.info.is_flattening {
            return level.free_bytes.saturating_sub(level.new_data_floor_bytes());
        }
        let own_bytes =
            level.flattening_bytes + volume.flattening_bytes().min(volume.unused_reserved_bytes()) / copies;
        let floor_bytes =
            level.promised_floor_bytes().saturating_sub(own_bytes).max(level.overwrite_floor_bytes());
        let room_bytes = (level.free_bytes + self.sure_bytes(volumes) / copies).saturating_sub(floor_bytes);
        room_bytes.min(level.free_bytes.saturating_sub(level.gc_bytes))
    }
}

/// Returns the raw bytes that overwrites can add where stripes have become useless, so that nothing encodes them again.
/// Those of a snapshot count too, since they pass to a volume when it is deleted. Stripes that have too few failure domains
/// are left to [narrowing](super::narrowing).
fn unstriping_bytes(volumes: &Volumes, capacities: &[u64]) -> u64 {
    let gain = |policy: &Policy| Some(stripe_gain(capacities, policy.stripe()?, policy.copies()));
    let useless = Vec::from_iter(
        volumes.policies().filter(|it| matches!(gain(it), Some(Err(NoGain::TooSkewed { .. })))),
    );
    if useless.is_empty() {
        return 0;
    }
    let concerned = volumes.iter().filter(|(_, it)| useless.contains(&it.record.info.policy));
    concerned.map(|(_, it)| it.unstriping_bytes(it.record.info.policy.copies())).sum()
}
