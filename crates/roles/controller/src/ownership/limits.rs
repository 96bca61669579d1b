//! Changes a volume's size and caps while it is in use, and takes in reports of how it is used.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_core::size::Size;
use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::admin::{CapVolume, GrowVolume, check_is_served, check_size};
use weir_wire::control::{Activity, Notification, VolumeInfo};
use weir_wire::tenants::Allocation;
use weir_wire::usage::Usage;
use weir_wire::{AdminError, refusal};

use super::{Sessions, Tenants, Volumes};
use crate::cell_info::CellInfo;
use crate::context::Context;

/// Owners say nothing of idle volumes, so a figure this old means idle.
const USAGE_SHOWN_FOR: Duration = Duration::from_millis(2500);

impl Volumes {
    /// Volumes are thin, so this takes no space. NVMe hosts are told at once, and NBD clients when they next connect.
    pub fn grow_volume(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &mut Sessions,
        tenants: &Tenants,
        GrowVolume { name, size_bytes, seen }: GrowVolume,
    ) -> Result<(), AdminError> {
        check_size(size_bytes)?;
        check_is_served(size_bytes, cell.cluster_version())?;
        self.check_keeps_tenant(&name)?;
        self.check_seen(&seen, [&*name])?;
        let info = &self[self.find(&name)?].record.info;
        tenants.check_quota(
            self,
            info.tenant.as_deref(),
            Allocation::of_growth(info.size_bytes, size_bytes),
        )?;
        self.alter_volume(cx, cell, sessions, &name, |info| {
            if size_bytes < info.size_bytes {
                return Err(refusal!(
                    CannotShrink,
                    "volume '{name}' has {}, and cannot shrink",
                    Size(info.size_bytes)
                )
                .volume(&name));
            }
            info.size_bytes = size_bytes;
            Ok(())
        })?;
        self.announce(cx, sessions, self.find(&name)?);
        Ok(())
    }

    pub fn cap_volume(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &mut Sessions,
        CapVolume { name, caps, seen }: CapVolume,
    ) -> Result<(), AdminError> {
        self.check_seen(&seen, [&*name])?;
        self.alter_volume(cx, cell, sessions, &name, |info| {
            info.caps = caps;
            Ok(())
        })?;
        let snapshots =
            Vec::from_iter(self.snapshots_of(&name).filter(|&id| self[id].record.info.caps != caps));
        for &id in &snapshots {
            self.revise(cx, sessions, id, |info| info.caps = caps);
        }
        // A gateway that forwards must keep the requests that wait for a cap from filling the room of other volumes.
        for id in snapshots.into_iter().chain([self.find(&name)?]) {
            let owner = self.owner_of(sessions, id);
            for user in Vec::from_iter(sessions.users_of(id).filter(|&user| Some(user) != owner)) {
                sessions.tell(cx, user, Notification::Altered(self[id].record.info.clone()));
            }
        }
        Ok(())
    }

    /// Tells the volume's owner and all other gateways that have clients of it what it is like now, and returns them.
    pub fn announce(&self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) -> BTreeSet<SessionId> {
        let serving = BTreeSet::from_iter(sessions.users_of(id).chain(self.owner_of(sessions, id)));
        for &session in &serving {
            sessions.tell(cx, session, Notification::Altered(self[id].record.info.clone()));
        }
        serving
    }

    pub fn alter_volume(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &mut Sessions,
        name: &str,
        alter: impl FnOnce(&mut VolumeInfo) -> Result<(), AdminError>,
    ) -> Result<(), AdminError> {
        cell.check_store(cx.now)?;
        let volume = &self[self.find(name)?];
        let mut info = volume.record.info.clone();
        alter(&mut info)?;
        self.revise(cx, sessions, info.id, |old| *old = info);
        Ok(())
    }

    /// Changes a volume's info, saves it and tells its owner.
    pub fn revise(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        change: impl FnOnce(&mut VolumeInfo),
    ) {
        let info = &mut self.volume_mut(id).record.info;
        change(info);
        info.revision += 1;
        let notification = Notification::Altered(info.clone());
        self.save_volume(cx, id);
        sessions.tell_owner(cx, self, id, notification);
    }

    /// Takes in the owner's report of a volume's use. If the owner has missed a change, as it may in a failover, it is
    /// told again.
    pub fn note_activity(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        Activity { volume: id, revision, usage }: Activity,
    ) {
        let volume = self.volume_mut(id);
        volume.usage = Some((cx.now, usage));
        if revision < volume.record.info.revision {
            let info = volume.record.info.clone();
            sessions.tell_owner(cx, self, id, Notification::Altered(info));
        }
    }

    pub fn usage_of(&self, now: Instant, id: VolumeId) -> Option<Usage> {
        self[id].usage.filter(|(at, _)| now - *at < USAGE_SHOWN_FOR).map(|(_, usage)| usage)
    }

    pub fn stop_flattening(
        &mut self,
        cx: &mut Context,
        cell: &CellInfo,
        sessions: &mut Sessions,
        name: &str,
    ) -> Result<(), AdminError> {
        self.alter_volume(cx, cell, sessions, name, |info| {
            info.is_flattening = false;
            Ok(())
        })
    }
}
