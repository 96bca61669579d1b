//! The room for trims of blocks that snapshots hold.
//!
//! Such a trim frees nothing, and makes its volume store its own copy of a leaf of the map. So room for all those leaves
//! is kept from new blocks, and a clone is made only if there is room for its own. Only a loss can take that room away.

use weir_core::Policy;
use weir_core::VolumeId;
use weir_core::size::Size;
use weir_placement::shared_trim_bytes;

use super::SpaceAccounts;
use crate::ownership::Volumes;

impl SpaceAccounts {
    pub fn keep_room_for_shared_trims(&mut self, volumes: &Volumes) {
        let records = volumes.listed_heads().map(|head| &head.record);
        let each = records.map(|record| raw_bytes_for(record.holding.inherited_bytes, record.info.policy));
        let raw_bytes = each.fold(0, u64::saturating_add);
        for (level, copies) in self.levels.iter_mut().zip(Policy::COPIES) {
            level.shared_trim_bytes = raw_bytes / u64::from(copies);
        }
    }

    /// Like a snapshot, clones may take a part of the growth reserve, so that one can be made while new blocks can.
    pub fn check_has_room_for_clones(
        &self,
        volumes: &Volumes,
        snapshot: VolumeId,
        count: usize,
    ) -> Result<(), String> {
        let record = &volumes[snapshot].record;
        let shared_bytes = record.holding.inherited_bytes.saturating_add(record.holding.kept_bytes);
        let raw_bytes = raw_bytes_for(shared_bytes, record.info.policy).saturating_mul(count as u64);
        let is_short = |copies: u8| {
            let (level, copies) = (self.level(copies), u64::from(copies));
            let room_bytes = level.free_bytes + self.returning_bytes(volumes) / copies;
            let floor_bytes = level.overwrite_floor_bytes().saturating_add(level.shared_trim_bytes);
            level.is_open() && room_bytes < floor_bytes.saturating_add(raw_bytes / copies)
        };
        if volumes.copies_in_use().any(is_short) {
            return Err(format!(
                "the cell is too full to keep {} for the block maps of the clones: make fewer, delete something, or add a node",
                Size(raw_bytes)
            ));
        }
        Ok(())
    }
}

fn raw_bytes_for(shared_bytes: u64, policy: Policy) -> u64 {
    shared_trim_bytes(shared_bytes) * u64::from(policy.copies())
}
