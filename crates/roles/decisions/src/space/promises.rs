//! Adds up the room that volumes have been promised, from their records alone. It raises the [floors](super::level) of
//! everything else that takes room or capacity.

use weir_core::{NodeId, Policy};

use super::SpaceAccounts;
use super::level::Level;
use super::sums::{Sum, Sums};
use crate::ownership::{Volume, Volumes};

impl SpaceAccounts {
    /// It is done once a tick and for commands. Writes meanwhile count twice.
    pub fn count_promises(&mut self, volumes: &Volumes) {
        self.keep_room_for_promises(&self.sums(volumes));
    }

    pub(super) fn keep_room_for_promises(&mut self, sums: &Sums) {
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES.map(u64::from)) {
            level.reserved_bytes = sums.get(Sum::ReservedBytes) / copies;
            level.flattening_bytes = sums.get(Sum::FlatteningBytes) / copies;
            level.unstriping_bytes = sums.get(Sum::UnstripingBytes) / copies;
            level.index_bytes = sums.get(Sum::IndexBytes) / copies;
            level.keep_room_for_checkpoints(sums.get(Sum::CheckpointBytes));
        }
    }

    /// Returns a level with the promises that it would have on failure domains of these `capacities`.
    pub(super) fn level_on(&self, volumes: &Volumes, copies: u8, capacities: &[u64]) -> Level {
        let (mut level, sums) = (*self.level(copies), self.sums_on(volumes, capacities));
        level.unstriping_bytes = sums.get(Sum::UnstripingBytes) / u64::from(copies);
        level.index_bytes = sums.get(Sum::IndexBytes) / u64::from(copies);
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
            level.flattening_bytes > 0 && self.sure_room_bytes(volumes, copies) <= floor_bytes
        })
    }

    /// Returns the room for copies of blocks that a volume shares, or for putting its own in order. Unless it is being
    /// flattened, nobody is waiting for that, so it does not count on garbage that has yet to come back.
    pub(super) fn room_to_copy_out(&self, volumes: &Volumes, volume: &Volume) -> u64 {
        let copies = volume.record.info.policy.copies();
        let sure_room_bytes = self.sure_room_bytes(volumes, copies);
        let (level, copies) = (self.level(copies), u64::from(copies));
        if !volume.record.info.is_flattening {
            return level.free_bytes.saturating_sub(level.new_data_floor_bytes());
        }
        let own_bytes =
            level.flattening_bytes + volume.flattening_bytes().min(volume.unused_reserved_bytes()) / copies;
        let floor_bytes =
            level.promised_floor_bytes().saturating_sub(own_bytes).max(level.overwrite_floor_bytes());
        let room_bytes = sure_room_bytes.saturating_sub(floor_bytes);
        room_bytes.min(level.free_bytes.saturating_sub(level.gc_bytes))
    }
}
