//! Quotas, which hold for all cells together. Whatever gives a tenant more is therefore asked of the directory.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use futures::lock::MutexGuard;
use weir_commands::admin::DescribeVolume;
use weir_commands::directory::{Checked, NoteStoredElsewhere};
use weir_commands::guarded::{IfUnchanged, Revisions, VolumeChange};
use weir_commands::tenants::{
    Allocation, Allocations, ListAllocations, Quotas, SetQuota, SetTenant, Stored, TenantQuota,
};
use weir_commands::turns::Turn;
use weir_commands::volumes::{GrowVolume, VolumeReport};
use weir_core::compat::Gate;
use weir_wire::types::{Answer, NotActive, Outcome, VolumeInfo};
use weir_wire::{AdminError, ErrorCode, refusal};

use super::{CELL_TIMEOUT, Leader};
use crate::leader::reconciler::Reconciler;
use crate::volume_index::VolumeIndex;

/// A change of tenant may wait out the lease of a gateway. This outlasts that, and is within a command's time-out.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(12);

/// Until this is dropped, nothing else is admitted against a quota.
pub struct Admission<'a> {
    _guard: Option<MutexGuard<'a, ()>>,
}

impl Leader {
    /// Has the caller ask again until the cells have borne out the store, since any of them may have newer ones.
    pub async fn list_quotas(&self) -> Answer<Quotas> {
        let quotas =
            |index: &VolumeIndex| self.check_knows_all_names(index).ok().map(|()| index.quotas().clone());
        self.read(quotas).await?.ok_or(NotActive)
    }

    /// `merge` says what becomes of the tenant's quota, given all of them.
    pub async fn set_quota(
        &self,
        turn: &Turn,
        merge: impl Fn(&Quotas) -> Result<SetQuota, AdminError>,
    ) -> Outcome<TenantQuota> {
        let _checked_again_below = self.learn_names_until(|_| false).await;
        let set = |index: &mut VolumeIndex| {
            self.check_has_heard_all(index)?;
            let call = merge(index.quotas())?;
            call.check().map(|()| (index.set_quota(&call.tenant, call.limits()), call))
        };
        turn.check()?;
        let (revision, call) = match self.change(set).await? {
            Ok(set) => set,
            Err(refusal) => return Ok(Err(refusal)),
        };
        self.reconcilers.iter().for_each(Reconciler::wake);
        let has_it =
            |quotas: &Quotas| merge(quotas).is_ok_and(|it| it.limits().as_ref() == quotas.get(&it.tenant));
        let is_kept = self.changed.until(|| self.look(|index| index.is_quota_kept(revision, has_it)));
        let kept = self.host.timeout(CELL_TIMEOUT, is_kept).await;
        self.confirmed(kept.map(|()| call.quota).map_err(|_| {
            refusal!(ChangePending, "the quota may not last, since no cell has taken a copy: repeat this")
                .tenant(&call.tenant)
        }))
        .await
    }

    /// Keeps telling each cell what the tenants store in the others. A cell that is silent counts for nothing meanwhile, since
    /// nobody could delete anything there.
    pub(super) async fn share_what_tenants_store(&self) {
        const EVERY: Duration = NoteStoredElsewhere::EVERY;
        let is_needed = |index: &VolumeIndex| self.reconcilers.len() > 1 && !index.quotas().is_empty();
        loop {
            self.changed.until(|| self.look(is_needed)).await;
            if let Some(gate) = self.cluster_version().and_then(|it| Gate::open(it).ok()) {
                let ask = async |cell: &Reconciler| cell.call(&self.host, &ListAllocations, EVERY).await.ok();
                let cells = join_all(self.reconcilers.iter().map(ask)).await;
                let tell = async |(nth, cell): (usize, &Reconciler)| {
                    let others = cells.iter().enumerate().filter(|&(other, _)| other != nth);
                    let by_tenant = stored_in(others.filter_map(|(_, it)| it.as_ref()));
                    cell.call(&self.host, &NoteStoredElsewhere { gate, by_tenant }, EVERY).await
                };
                let answering = self.reconcilers.iter().enumerate().filter(|&(nth, _)| cells[nth].is_some());
                join_all(answering.map(tell)).await;
            }
            self.host.sleep(EVERY).await;
        }
    }

    /// Checks that a tenant may have `more`. If it has a quota, that takes an answer from every cell.
    pub(super) async fn admit(
        &self,
        tenant: Option<&str>,
        more: Allocation,
    ) -> Result<Admission<'_>, AdminError> {
        self.admit_by(TenantQuota::admit, tenant, more).await
    }

    pub(super) async fn admit_by(
        &self,
        rule: fn(TenantQuota, &str, Allocation, Allocation) -> Result<(), AdminError>,
        tenant: Option<&str>,
        more: Allocation,
    ) -> Result<Admission<'_>, AdminError> {
        if tenant.is_some() {
            self.learn_all_names().await?;
        }
        let with_quota =
            tenant.and_then(|tenant| Some((tenant, *self.volume_index.borrow().quotas().get(tenant)?)));
        let Some((tenant, quota)) = with_quota else { return Ok(Admission { _guard: None }) };
        let guard = self.admitting.lock().await;
        // This comes first, so a volume that its cell makes meanwhile is counted twice rather than not at all.
        let coming = self.volume_index.borrow().pending_allocation(tenant);
        let answers = self.reconcilers.iter().map(|reconciler| reconciler.allocations(self, CELL_TIMEOUT));
        let answers = try_join_all(answers).await;
        let cells = answers.map_err(|why| {
            why.reworded(|why| format!("cannot check the quota of tenant '{tenant}': {why}")).tenant(tenant)
        })?;
        let held = cells.iter().filter_map(|cell| cell.get(tenant)).copied().fold(coming, Allocation::plus);
        rule(quota, tenant, held, more).map(|()| Admission { _guard: Some(guard) })
    }

    pub async fn grow(&self, turn: &Turn, call: &GrowVolume, revisions: Option<Revisions>) -> Outcome<()> {
        let wanted =
            |info: VolumeInfo| (info.tenant, Allocation::of_growth(info.size_bytes, call.size_bytes));
        self.confirmed(()).await?;
        let pass_on = async |cell: &Reconciler, checked| {
            cell.grow(self, call, revisions, checked, CHANGE_TIMEOUT).await
        };
        self.pass_on_if_admitted(turn, &call.name, wanted, pass_on).await
    }

    /// `guarded` is the same call with its revisions, if it has any.
    pub async fn set_tenant(
        &self,
        turn: &Turn,
        call: &SetTenant,
        guarded: Option<&IfUnchanged>,
    ) -> Outcome<()> {
        let wanted = |info: VolumeInfo| {
            (call.tenant.clone(), Allocation::of(usize::from(info.tenant != call.tenant), info.size_bytes))
        };
        self.confirmed(()).await?;
        let pass_on = async |cell: &Reconciler, checked| {
            cell.change_tenant(self, call, guarded, checked, CHANGE_TIMEOUT).await
        };
        self.pass_on_if_admitted(turn, &call.name, wanted, pass_on).await
    }

    pub async fn change_if_unchanged(
        &self,
        turn: &Turn,
        call: &IfUnchanged,
    ) -> Result<Outcome<()>, AdminError> {
        match &call.change {
            VolumeChange::Tenant(change) => Ok(self.set_tenant(turn, change, Some(call)).await),
            VolumeChange::Name(change) => self.rename_if_unchanged(turn, change, Some(call)).await,
            _ => Err(refusal!(InvalidRequest, "that change is for the volume's cell")),
        }
    }

    pub(super) async fn describe(&self, name: &str) -> Result<(&Reconciler, VolumeReport), AdminError> {
        let missing = || refusal!(NoSuchVolume, "there is no volume '{name}'").volume(name);
        self.learn_names_until(|index| index.cell_of(name).is_some()).await?;
        let reconciler = self.reconciler(self.volume_index.borrow().cell_of(name).ok_or_else(missing)?);
        let report = reconciler.call(&self.host, &DescribeVolume { name: name.into() }, CELL_TIMEOUT).await?;
        Ok((reconciler, report.ok_or_else(missing)?))
    }

    /// Forwards a call to the volume's cell if the quota allows it. `wanted` says which tenant the call gives more, and
    /// how much.
    async fn pass_on_if_admitted(
        &self,
        turn: &Turn,
        name: &str,
        wanted: impl Fn(VolumeInfo) -> (Option<String>, Allocation),
        pass_on: impl AsyncFnOnce(&Reconciler, Checked) -> Result<(), AdminError>,
    ) -> Outcome<()> {
        let admitted = async {
            let (mut reconciler, mut report) = self.describe(name).await?;
            loop {
                let checked = Checked::from(&report.info);
                let (tenant, more) = wanted(report.info);
                let refusal = match self.admit(tenant.as_deref(), more).await {
                    Err(why) if why.code == ErrorCode::QuotaExceeded => why,
                    admission => return Ok((reconciler, checked, admission?)),
                };
                // Another try of this change may have come first, and been counted too.
                (reconciler, report) = self.describe(name).await?;
                if wanted(report.info.clone()) == (tenant, more) {
                    return Err(refusal);
                }
            }
        };
        match admitted.await {
            Ok((reconciler, checked, _admission)) => {
                turn.check()?;
                Ok(pass_on(reconciler, checked).await)
            }
            Err(refusal) => Ok(Err(refusal)),
        }
    }
}

fn stored_in<'a>(cells: impl Iterator<Item = &'a Allocations>) -> BTreeMap<String, Stored> {
    let mut by_tenant = BTreeMap::<String, Stored>::new();
    for (tenant, &stored) in cells.flatten().filter_map(|(tenant, it)| Some((tenant, it.stored.get()?))) {
        let sum = by_tenant.entry(tenant.clone()).or_default();
        *sum = sum.plus(stored);
    }
    by_tenant
}
