//! Whether the cell can afford a snapshot, which keeps garbage and makes overwrites take new room.

use std::collections::BTreeSet;

use weir_core::VolumeId;
use weir_wire::control::{Garbage, WriteAdmission};
use weir_wire::{AdminError, refusal};

use super::SpaceAccounts;
use super::level::Level;
use crate::ownership::Volumes;

impl SpaceAccounts {
    /// Sharing makes the next write to each block need new space. On a full cell, overwrites would begin to fail.
    pub fn check_has_room_to_share(&self, volumes: &Volumes, id: VolumeId) -> Result<(), AdminError> {
        let info = &volumes[id].record.info;
        match self.level(info.policy.copies()).write_admission {
            WriteAdmission::Everything | WriteAdmission::Paused => Ok(()),
            WriteAdmission::Overwrites | WriteAdmission::Nothing => Err(refusal!(NoSpace, "the cell is full, and data shared with '{}' could not be overwritten: delete something, or add a node",
                info.name
            ).volume(&info.name)),
        }
    }

    /// New blocks may have been admitted against the garbage of these `heads`. Before version 11 a snapshot
    /// keeps that, so overwrites must have their room without it.
    pub fn check_can_spare_garbage_of(
        &self,
        volumes: &Volumes,
        heads: &BTreeSet<VolumeId>,
    ) -> Result<(), AdminError> {
        let own_bytes: u64 = heads.iter().map(|&head| volumes.sure_garbage_of(head)).sum();
        self.check_can_spare(volumes, own_bytes, self.sure_bytes(volumes) - own_bytes, Level::is_open)
    }

    /// A volume is overwritten until its log is cut, so its garbage is known only then. It counts as frozen already.
    pub fn check_can_spare_garbage_at_cut(
        &self,
        volumes: &Volumes,
        garbage: Garbage,
    ) -> Result<(), AdminError> {
        self.check_can_spare(volumes, garbage.0, self.sure_bytes(volumes), |level| !level.is_short())
    }

    fn check_can_spare(
        &self,
        volumes: &Volumes,
        own_bytes: u64,
        other_bytes: u64,
        matters: fn(&Level) -> bool,
    ) -> Result<(), AdminError> {
        let is_short = |copies: u8| {
            let level = self.level(copies);
            matters(level) && level.free_bytes + other_bytes / u64::from(copies) <= level.sure_floor_bytes()
        };
        if own_bytes > 0 && !self.has_runs() && volumes.copies_in_use().any(is_short) {
            return Err(refusal!(
                NoSpace,
                "the cell is full but for garbage that a snapshot would keep: try again once that has been \
                        cleaned, or delete something, or add a node"
            ));
        }
        Ok(())
    }
}
