//! Changes a volume's size and caps while it is in use, and takes in reports of how it is used.

use std::collections::BTreeSet;
use std::time::Duration;

use weir_commands::checks::check_size;
use weir_commands::tenants::Allocation;
use weir_commands::volumes::{CapVolume, GrowVolume};
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_core::{Epoch, SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::{Activity, Notification};
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::{Caps, Usage};
use weir_wire::{AdminError, refusal};

use super::{Action, Sessions, Tenants, Volumes};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::records::VolumeRecord;

/// No leader changes a volume so often while it runs ahead, so a gateway that says more is not believed.
const MOST_LOST_REVISIONS: u64 = 1 << 16;

/// Owners say nothing of idle volumes, so a figure this old means idle.
const USAGE_SHOWN_FOR: Duration = Duration::from_millis(2500);
const LOOK_AT_CAPS_EVERY: Duration = Duration::from_secs(1);
/// If all of these guests leave together, any others are overlooked until their next report.
const GUEST_REPORTS_KEPT: usize = 256;
const MAX_RECAPPED_AT_ONCE: usize = 256;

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
        self.check_seen(&seen, [&*name])?;
        let info = &self[self.find(&name)?].record.info;
        self.check_allows(info.id, Action::Grow)?;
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
            super::resize(info, size_bytes);
            Ok(())
        })?;
        self.announce(cx, sessions, self.find(&name)?);
        Ok(())
    }

    pub fn note_unsaved_growth(&mut self, cx: &mut Context, gate: Gate<10>, id: VolumeId) {
        self.volume_mut(id).record.unsaved_growth = Added::new(gate, gate);
        self.save_volume(cx, id);
    }

    pub fn has_unsaved_growth(&self, id: VolumeId) -> bool {
        self.get(id).is_some_and(|it| it.record.unsaved_growth.get().is_some())
    }

    /// Call this when a volume's changes have been saved. The news of a growth may have been held back until now.
    pub fn reveal_growth(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        if !self.has_unsaved_growth(id) {
            return;
        }
        self.volume_mut(id).record.unsaved_growth = Added::default();
        self.save_volume(cx, id);
        if self[id].record.is_listed {
            self.announce(cx, sessions, id);
        }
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
        for id in snapshots.into_iter().chain([self.find(&name)?]) {
            self.announce(cx, sessions, id);
        }
        Ok(())
    }

    pub(super) fn sessions_serving(&self, sessions: &Sessions, id: VolumeId) -> BTreeSet<SessionId> {
        sessions.users_of(id).chain(self.owner_of(sessions, id)).collect()
    }

    /// Tells the volume's owner and all other gateways that have clients of it what it is like now, and returns them.
    pub fn announce(&self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) -> BTreeSet<SessionId> {
        let serving = self.sessions_serving(sessions, id);
        for &session in &serving {
            sessions.tell(cx, session, Notification::Altered(self[id].record.info.clone()));
        }
        serving
    }

    /// Gives a volume or a snapshot its tenant's default caps, unless it has them.
    pub fn update_default_caps(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        tenants: &Tenants,
        id: VolumeId,
    ) {
        let record = &self[id].record;
        let caps = tenants.default_caps_of(&record.info);
        if record.is_listed && record.info.default_caps != caps {
            self.revise(cx, sessions, id, |info| info.default_caps = caps);
            self.announce(cx, sessions, id);
        }
    }

    /// Looks now and then for volumes whose tenant has new default caps, or that have got a new tenant in any way.
    pub fn watch_default_caps(&mut self, cx: &mut Context, sessions: &mut Sessions, tenants: &mut Tenants) {
        if cx.now < tenants.next_look_at_caps {
            return;
        }
        let is_outdated = |record: &VolumeRecord| {
            record.is_listed && record.info.default_caps != tenants.default_caps_of(&record.info)
        };
        let outdated = self.iter().filter(|(_, volume)| is_outdated(&volume.record)).map(|(id, _)| id);
        let outdated = Vec::from_iter(outdated.take(MAX_RECAPPED_AT_ONCE));
        if outdated.len() < MAX_RECAPPED_AT_ONCE {
            tenants.next_look_at_caps = cx.now + LOOK_AT_CAPS_EVERY;
        }
        outdated.into_iter().for_each(|id| self.update_default_caps(cx, sessions, tenants, id));
    }

    /// Returns for how long, at least, nobody has used the volume. Nothing is known from before the term `began`.
    pub fn rest_of(&self, now: Instant, began: Instant, id: VolumeId) -> Duration {
        let volume = &self[id];
        if volume.record.epoch == Epoch(0) {
            return Duration::from_secs(Caps::MAX_BURST_SECONDS.into());
        }
        let used_at = volume.usage.map(|(at, _)| at).max(volume.granted_at).unwrap_or(began);
        (now - used_at).saturating_sub(USAGE_SHOWN_FOR)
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
        self.check_allows(info.id, Action::Alter)?;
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
        self.note_change_of_name(id);
        self.save_volume(cx, id);
        sessions.tell_owner(cx, self, id, notification);
    }

    /// An owner with a higher revision has it from a change that was lost with the store, and would keep to that.
    pub fn pass_lost_revision(&mut self, cx: &mut Context, id: VolumeId, owners_revision: u64) {
        let revision = &mut self.volume_mut(id).record.info.revision;
        if (1..=MOST_LOST_REVISIONS).contains(&owners_revision.saturating_sub(*revision)) {
            *revision = owners_revision + 1;
            self.save_volume(cx, id);
        }
    }

    /// Whether a guest has made requests within the last `period`, and is still connected.
    pub fn has_busy_guests(&self, now: Instant, sessions: &Sessions, period: Duration) -> bool {
        let mut recent = self.guests_seen.iter().rev().take_while(|&&(at, _)| now - at < period);
        recent.any(|&(_, id)| sessions.users_of(id).next().is_some())
    }

    /// Takes in the owner's report of a volume's use. If the owner has missed a change, as it may in a failover, it is
    /// told again.
    pub fn note_activity(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        Activity { volume: id, revision, usage }: Activity,
    ) {
        if self[id].record.is_for_guests() && usage.reads.ops_per_second + usage.writes.ops_per_second > 0.0 {
            if self.guests_seen.len() == GUEST_REPORTS_KEPT {
                self.guests_seen.pop_front();
            }
            self.guests_seen.push_back((cx.now, id));
        }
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
