//! Lists tenants, and sets their quotas.

use std::collections::BTreeMap;

use serde::Serialize;
use weir_wire::tenants::{Allocation, ListAllocations, ListQuotas, SetQuota, TenantQuota};

use crate::{Client, Listing, Result};

#[derive(Debug, Default, Serialize)]
pub struct Tenant {
    pub name: String,
    #[serde(flatten)]
    pub held: Allocation,
    pub quota: TenantQuota,
}

#[derive(Debug, Serialize)]
pub struct QuotaSet {
    pub tenant: String,
    pub quota: TenantQuota,
}

impl Client {
    /// Lists the tenants that have volumes or a quota.
    pub async fn list_tenants(&self) -> Result<Listing<Tenant>> {
        let mut by_name = BTreeMap::<String, Tenant>::new();
        for (name, quota) in self.ask(&ListQuotas).await? {
            by_name.entry(name).or_default().quota = quota;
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

    /// Replaces both limits of a tenant.
    pub async fn set_quota(&self, tenant: &str, quota: TenantQuota) -> Result<QuotaSet> {
        self.order(&SetQuota { tenant: tenant.into(), quota }).await?;
        Ok(QuotaSet { tenant: tenant.into(), quota })
    }
}
