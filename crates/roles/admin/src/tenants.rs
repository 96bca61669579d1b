//! Lists tenants, and sets their quotas.

use std::collections::BTreeMap;

use serde::Serialize;
pub use weir_commands::tenants::QuotaChange;
use weir_commands::tenants::{AdjustQuota, Allocation, CapsChange, ListAllocations, ListQuotas, TenantQuota};
use weir_core::compat::Gate;
use weir_wire::types::usage::Caps;

use crate::{Client, Listing, Result};

#[derive(Debug, Default, Serialize)]
pub struct Tenant {
    pub name: String,
    #[serde(flatten)]
    pub held: Allocation,
    pub quota: Quota,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub default_caps: Option<Caps>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Quota {
    pub volumes: Option<u64>,
    pub size_bytes: Option<u64>,
}

#[derive(Debug, Serialize)]
pub struct QuotaSet {
    pub tenant: String,
    pub quota: Quota,
}

impl Client {
    /// Lists the tenants that have volumes or a quota.
    pub async fn list_tenants(&self) -> Result<Listing<Tenant>> {
        let mut by_name = BTreeMap::<String, Tenant>::new();
        for (name, TenantQuota { volumes, size_bytes, default_caps }) in self.ask(&ListQuotas).await? {
            let tenant = by_name.entry(name).or_default();
            (tenant.quota, tenant.default_caps) =
                (Quota { volumes, size_bytes }, default_caps.get().copied());
        }
        let (allocations, silence) = self.ask_those_up(&ListAllocations).await?;
        for (name, in_one_cell) in allocations.into_iter().flatten() {
            let held = &mut by_name.entry(name).or_default().held;
            *held = held.plus(in_one_cell);
        }
        Listing::new(
            by_name.into_iter().map(|(name, tenant)| Tenant { name, ..tenant }).collect(),
            silence.map(|why| why.context("the volumes of a cell that does not answer are not counted")),
        )
    }

    /// Fails if the tenant cannot have `more` now. It sets nothing aside.
    pub(crate) async fn check_quota(&self, tenant: &str, more: Allocation) -> Result<()> {
        let Some(quota) = self.ask(&ListQuotas).await?.remove(tenant) else { return Ok(()) };
        let cells = self.ask_all(&ListAllocations).await?;
        let held = cells.iter().filter_map(|cell| cell.get(tenant)).copied();
        quota.admit(tenant, held.fold(Allocation::default(), Allocation::plus), more)
    }

    pub async fn set_quota(&self, tenant: &str, change: QuotaChange) -> Result<QuotaSet> {
        let TenantQuota { volumes, size_bytes, .. } =
            self.adjust_quota(tenant, change, CapsChange::default()).await?;
        Ok(QuotaSet { tenant: tenant.into(), quota: Quota { volumes, size_bytes } })
    }

    pub(crate) async fn adjust_quota(
        &self,
        tenant: &str,
        quota: QuotaChange,
        default_caps: CapsChange,
    ) -> Result<TenantQuota> {
        self.order(&AdjustQuota { gate: Gate::early(), tenant: tenant.into(), quota, default_caps }).await
    }
}
