//! Rids a volume of the clients that may not use it any more, before it gets another tenant or comes back from deletion.
//!
//! The clients go first, and nobody like them can look the volume up meanwhile. The change is committed only when every
//! session has confirmed that, or has ended. So a failover can lose nothing but time: the next leader finds the volume
//! unchanged, and begins again.

use std::time::Duration;

use weir_commands::snapshots::volume_name_of;
use weir_core::compat::Added;
use weir_core::{SessionId, VolumeId};
use weir_host::Instant;
use weir_wire::control::PollId;
use weir_wire::types::writers::Whom;
use weir_wire::{Warning, warning};

use super::canvass::Canvass;
use super::{Sessions, Volumes};
use crate::context::Context;
use crate::records::NextTenant;

/// This outlasts the lease of a gateway that has died.
pub(super) const OVERDUE_AFTER: Duration = Duration::from_secs(10);

pub struct Eviction {
    /// If there is none, the volume is a deleted one, and loses all its clients.
    next_tenant: Option<NextTenant>,
    /// It is about the volume and its snapshots.
    canvass: Canvass,
    /// A write that a gateway forwarded before it confirmed, or lost its lease, may arrive at any time. It names the
    /// owner's epoch, so that has to end once the last gateway is done. That also keeps the new tenant's writes out of
    /// the open extents of an older backup, whose restore would give them to the old tenant.
    must_end_epoch: bool,
    began: Instant,
}

impl Volumes {
    /// Notes a change of tenant for the next leader.
    pub fn record_next_tenant(&mut self, cx: &mut Context, id: VolumeId, next: Added<9, NextTenant>) {
        self.volume_mut(id).record.next_tenant = next;
        self.save_volume(cx, id);
    }

    /// Begins to evict every other tenant from the volume and its snapshots.
    pub fn evict_for_tenant(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        next: NextTenant,
    ) {
        self.add_eviction(cx, sessions, id, Some(next));
    }

    /// Begins to evict every client of a deleted volume, unless that has been done in this term.
    pub fn evict_for_undeletion(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        if self.is_kept_as_deleted(id) && !self.evictions.contains_key(&id) {
            self.add_eviction(cx, sessions, id, None);
        }
    }

    fn add_eviction(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        id: VolumeId,
        next_tenant: Option<NextTenant>,
    ) {
        let (poll, info) = (PollId(self.issue_fencing_token(cx).0), &self[id].record.info);
        // A deleted volume has no snapshots, though another volume may have its name by now.
        let snapshots = self.snapshots_of(&info.name).filter(|_| next_tenant.is_some());
        let versions = snapshots.chain([id]).map(|id| self[id].record.info.clone()).collect();
        let whom = next_tenant.as_ref().map(|next| Whom::OtherTenants(next.tenant.clone()));
        let eviction = Eviction {
            canvass: Canvass::new(poll, versions, whom, sessions.keys().copied()),
            // A deletion has ended the epoch already.
            must_end_epoch: next_tenant.is_some(),
            next_tenant,
            began: cx.now,
        };
        self.evictions.insert(id, eviction);
        self.note_change_of_name(id);
        self.pursue_eviction(cx, sessions, id);
    }

    /// Takes up the changes of tenant that the last leader had begun.
    pub fn resume_evictions(&mut self, cx: &mut Context, sessions: &mut Sessions) {
        let begun =
            self.iter().filter_map(|(id, volume)| Some((id, volume.record.next_tenant.get()?.clone())));
        for (id, next) in Vec::from_iter(begun) {
            match self[id].record.has_begun_deletion() {
                true => self.inherit_begun_deletion(id),
                false => self.evict_for_tenant(cx, sessions, id, next),
            }
        }
    }

    /// Call this when the volume has changed hands, has been deleted or has come back. The caller saves the record.
    pub fn forget_eviction(&mut self, id: VolumeId) {
        self.evictions.remove(&id);
        self.note_change_of_name(id);
        self.volume_mut(id).record.next_tenant = Added::default();
    }

    pub(super) fn confirm_eviction(&mut self, cx: &mut Context, session: SessionId, poll: PollId) {
        let of_evictions = self.evictions.values_mut().map(|eviction| &mut eviction.canvass);
        let of_deletions = self.vacatings.iter_mut().map(|vacating| &mut vacating.canvass);
        of_evictions
            .chain(of_deletions)
            .chain(self.former_hosts.values_mut())
            .for_each(|it| it.confirm(cx, session, poll));
    }

    /// Returns the volumes that can be given to their next tenants now.
    pub fn pursue_evictions(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
    ) -> Vec<(VolumeId, NextTenant)> {
        let ids = Vec::from_iter(self.evictions.keys().copied());
        ids.iter().for_each(|&id| self.pursue_eviction(cx, sessions, id));
        let complete = ids.into_iter().filter(|&id| self.are_evicted(id) && self.is_fenced(id));
        complete.filter_map(|id| Some((id, self.next_tenant_of(id)?.clone()))).collect()
    }

    fn pursue_eviction(&mut self, cx: &mut Context, sessions: &mut Sessions, id: VolumeId) {
        sessions.end_if_lapsed(cx, self, &self.evictions[&id].canvass.unconfirmed().collect());
        let eviction = self.evictions.get_mut(&id).expect("the eviction exists");
        eviction.canvass.pursue(cx, sessions);
        if eviction.canvass.is_complete() && std::mem::take(&mut eviction.must_end_epoch) {
            self.demand_release(cx, sessions, id);
        }
    }

    /// Whether every gateway has disconnected the volume's old clients. Their writes may yet have to be fenced.
    pub fn are_evicted(&self, id: VolumeId) -> bool {
        self.evictions.get(&id).is_some_and(|it| it.canvass.is_complete() && !it.must_end_epoch)
    }

    /// Returns the tenant that a volume is being given to.
    pub fn next_tenant_of(&self, id: VolumeId) -> Option<&NextTenant> {
        self.evictions.get(&id)?.next_tenant.as_ref()
    }

    /// Whether the volume of that name, or of the snapshot of that name, is being given to another tenant.
    pub(super) fn is_changing_tenant(&self, name: &str) -> bool {
        self.named(volume_name_of(name)).is_some_and(|it| self.next_tenant_of(it.record.info.id).is_some())
    }

    /// Says what the volume's eviction is waiting for, if it has taken longer than a dead gateway would explain.
    pub fn overdue_eviction(&self, now: Instant, sessions: &Sessions, id: VolumeId) -> Option<String> {
        let eviction = self.evictions.get(&id).filter(|eviction| now - eviction.began > OVERDUE_AFTER)?;
        let mut awaited = eviction.canvass.unconfirmed().chain(self.owner_to_stop(sessions, id));
        let condition = match awaited.find_map(|session| sessions.get(&session)) {
            Some(gateway) => format!(
                "{} has confirmed that it has disconnected the old clients, or has been stopped",
                gateway.record.name
            ),
            None if self.is_fenced(id) || eviction.next_tenant.is_none() => return None,
            None => "the nodes that have the end of its log answer".into(),
        };
        let change = if eviction.next_tenant.is_some() { "get its new tenant" } else { "be brought back" };
        Some(format!("{} can {change} only when {condition}", self[id].record.info.title()))
    }

    pub fn eviction_warnings(&self, now: Instant, sessions: &Sessions) -> Vec<Warning> {
        let warn = |&id| {
            let what = self.overdue_eviction(now, sessions, id)?;
            Some(warning!(EvictionOverdue, "The {what}.").volume(&self[id].record.info.name))
        };
        self.evictions.keys().filter_map(warn).collect()
    }
}
