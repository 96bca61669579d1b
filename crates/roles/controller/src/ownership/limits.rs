//! Changing a volume while it is in use, and hearing how it is used.

use std::time::Duration;

use weir_core::VolumeId;
use weir_core::size::Size;
use weir_wire::admin::{CapVolume, GrowVolume, check_size};
use weir_wire::control::{Activity, Notification, VolumeInfo};
use weir_wire::tenants::Allocation;
use weir_wire::usage::Usage;

use crate::state::ControllerState;

/// Owners say nothing of idle volumes, so a figure this old means idle.
const USAGE_SHOWN_FOR: Duration = Duration::from_millis(2500);

impl ControllerState {
    /// Volumes are thin, so this takes no space. Clients hear of it when they next connect.
    pub fn grow_volume(&mut self, GrowVolume { name, size_bytes }: GrowVolume) -> Result<(), String> {
        check_size(size_bytes)?;
        let info = &self.volumes[self.volumes.find(&name)?].record.info;
        self.check_quota(info.tenant.as_deref(), Allocation::of_growth(info.size_bytes, size_bytes))?;
        self.alter_volume(&name, |info| {
            if size_bytes < info.size_bytes {
                return Err(format!("volume '{name}' has {}, and cannot shrink", Size(info.size_bytes)));
            }
            info.size_bytes = size_bytes;
            Ok(())
        })
    }

    pub fn cap_volume(&mut self, CapVolume { name, caps }: CapVolume) -> Result<(), String> {
        self.alter_volume(&name, |info| {
            info.caps = caps;
            Ok(())
        })
    }

    pub fn alter_volume(
        &mut self,
        name: &str,
        alter: impl FnOnce(&mut VolumeInfo) -> Result<(), String>,
    ) -> Result<(), String> {
        self.stale_store().map_or(Ok(()), Err)?;
        let volume = &self.volumes[self.volumes.find(name)?];
        let mut info = volume.record.info.clone();
        alter(&mut info)?;
        self.revise(info.id, |old| *old = info);
        Ok(())
    }

    /// Changes a volume's info, saves it and tells its owner.
    pub fn revise(&mut self, id: VolumeId, change: impl FnOnce(&mut VolumeInfo)) {
        let info = &mut self.volumes[id].record.info;
        change(info);
        info.revision += 1;
        let notification = Notification::Altered(info.clone());
        self.save_volume(id);
        self.tell_owner(id, notification);
    }

    /// From the volume's owner. If that has missed a change, as it may in a failover, it is told again.
    pub(super) fn note_activity(&mut self, Activity { volume: id, revision, usage }: Activity) {
        let volume = &mut self.volumes[id];
        volume.usage = Some((self.now, usage));
        if revision < volume.record.info.revision {
            let info = volume.record.info.clone();
            self.tell_owner(id, Notification::Altered(info));
        }
    }

    pub(super) fn usage_of(&self, id: VolumeId) -> Option<Usage> {
        self.volumes[id].usage.filter(|(at, _)| self.now - *at < USAGE_SHOWN_FOR).map(|(_, usage)| usage)
    }
}
