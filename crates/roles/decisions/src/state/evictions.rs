//! The changes that wait until a volume's old clients are gone: a new tenant, a forced deletion, an undeletion, and an attachment's end.

use weir_commands::tenants::{Allocation, SetTenant};
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_wire::types::writers::{Attachment, Attachments, Whom};
use weir_wire::{AdminError, refusal};

use super::ControllerState;
use crate::ownership::Action;
use crate::records::NextTenant;

impl ControllerState {
    /// Begins the change, which then finishes by itself. Until it has, lookups find the volume for no tenant.
    pub fn set_tenant(&mut self, call: &SetTenant) -> Result<(), AdminError> {
        call.check()?;
        self.cell.check_store(self.cx.now)?;
        self.volumes.check_seen(&call.seen, [&*call.name])?;
        let (id, next) = (self.volumes.find(&call.name)?, NextTenant { tenant: call.tenant.clone() });
        if self.volumes.next_tenant_of(id) == Some(&next) {
            return Ok(());
        }
        let record = &self.volumes[id].record;
        let info = &record.info;
        if info.tenant == call.tenant && self.volumes.next_tenant_of(id).is_none() {
            return self.reaffirm_settings(&call.name);
        }
        self.check_allows(id, Action::SetTenant)?;
        let is_a_right = |it: &Attachment| it.is_right_by_itself(self.cx.config.checks_jobs);
        if info.tenant.is_some() && record.writers.attachments.all().any(is_a_right) {
            let why = refusal!(
                VolumeInUse,
                "volume '{}' has an attachment through which its present tenant could go on using it: detach it first",
                info.name
            );
            return Err(why.volume(&info.name));
        }
        self.tenants.check_quota(
            &self.volumes,
            call.tenant.as_deref(),
            Allocation::of(1, info.size_bytes),
        )?;
        let recorded = Added::always(next.clone());
        self.volumes.record_next_tenant(&mut self.cx, id, recorded);
        self.volumes.evict_for_tenant(&mut self.cx, &mut self.sessions, id, next);
        self.watch_evictions();
        Ok(())
    }

    pub(super) fn watch_evictions(&mut self) {
        let vacated = self.volumes.pursue_evictions(&mut self.cx, &mut self.sessions);
        // A store that has been rolled back may have forgotten sessions, whose leases must be waited out too.
        if !vacated.is_empty()
            && self.cell.stale_store(self.cx.now).is_none()
            && !self.wait_for_grace_period()
        {
            vacated.into_iter().for_each(|(id, next)| self.give_to_tenant(id, next));
        }
    }

    fn give_to_tenant(&mut self, id: VolumeId, NextTenant { tenant }: NextTenant) {
        // A snapshot that has been taken and is not listed yet would keep the old tenant.
        self.versions.cancel_snapshots_of(&mut self.cx, id);
        self.volumes.forget_eviction(id);
        let snapshots = self.volumes.snapshots_of(&self.volumes[id].record.info.name);
        for id in Vec::from_iter(snapshots.chain([id])) {
            self.note_former_tenant(id);
            self.volumes.revise(&mut self.cx, &mut self.sessions, id, |info| info.tenant = tenant.clone());
            let others = Whom::OtherTenants(tenant.clone());
            self.sessions.give_up_clients(&mut self.cx, id, &others, |_, _| false);
        }
        self.cx.wake();
    }

    pub(super) fn note_former_hosts(&mut self, id: VolumeId, before: &Attachments) {
        let record = &self.volumes[id].record;
        let is_left =
            |gateway: &&String| record.writers.attachments.all().all(|it| it.rank_of(gateway).is_none());
        let left = Vec::from_iter(before.all().flat_map(Attachment::gateways).filter(is_left));
        // Only a holder has kept clients of the plain URI from writing.
        if before.holder.is_some() {
            self.sessions
                .end_unreported_uses(&mut self.cx, id, |gateway| left.iter().any(|it| *it == gateway));
        }
        self.sessions.review_uses_of(&self.volumes, id);
        self.volumes.note_former_hosts(&mut self.cx, &mut self.sessions, Gate::ALWAYS, id, before);
    }

    /// Has the clients of these volumes and snapshots disconnected, and returns whether they may be deleted in this step.
    pub fn vacate(&mut self, ids: &[VolumeId]) -> Result<bool, AdminError> {
        if ids.is_empty() {
            return Ok(true);
        }
        self.cell.check_store(self.cx.now)?;
        self.volumes.check_unheld(ids)?;
        ids.iter().for_each(|&id| self.versions.cancel_snapshots_of(&mut self.cx, id));
        self.volumes.vacate(&mut self.cx, &mut self.sessions, ids);
        ids.iter().try_for_each(|&id| self.volumes.check_vacating(self.cx.now, &self.sessions, id))?;
        Ok(self.are_vacated(ids))
    }

    /// Gives the volumes back to their clients, whom this try or an earlier one may have disconnected.
    pub fn refuse_forced_deletion(&mut self, ids: &[VolumeId], why: AdminError) -> AdminError {
        if self.volumes.call_off_vacating(ids) { why.in_part() } else { why }
    }

    pub fn are_vacated(&self, ids: &[VolumeId]) -> bool {
        ids.iter().all(|&id| self.volumes.is_vacated(id))
    }

    pub fn evict_for_undeletion(&mut self, id: VolumeId) {
        self.volumes.evict_for_undeletion(&mut self.cx, &mut self.sessions, id);
    }

    /// Whether the volume is a deleted one that some gateway may still have a client of.
    pub fn must_wait_to_undelete(&self, id: VolumeId) -> bool {
        self.volumes.is_kept_as_deleted(id)
            && !(self.volumes.are_evicted(id) && self.volumes.owner_to_stop(&self.sessions, id).is_none())
    }

    pub fn overdue_eviction(&self, id: VolumeId) -> Option<String> {
        self.volumes.overdue_eviction(self.cx.now, &self.sessions, id)
    }
}
