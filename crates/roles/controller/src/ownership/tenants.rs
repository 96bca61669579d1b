//! Tenants' volumes and their quotas. A cell that has a directory has no quotas, because the directory checks them.

use weir_core::VolumeId;
use weir_wire::tenants::{Allocation, Allocations, Quotas, SetQuota, SetTenant};

use crate::records::{self, Key};
use crate::state::ControllerState;

pub struct Tenants {
    quotas: Quotas,
}

impl Tenants {
    pub fn new(quotas: Quotas) -> Self {
        Self { quotas }
    }

    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }
}

impl ControllerState {
    pub fn set_quota(&mut self, call: SetQuota) -> Result<(), String> {
        call.check()?;
        self.stale_store().map_or(Ok(()), Err)?;
        match call.limits() {
            Some(quota) => self.tenants.quotas.insert(call.tenant, quota),
            None => self.tenants.quotas.remove(&call.tenant),
        };
        self.changes.push(records::put(Key::Quotas, &self.tenants.quotas));
        Ok(())
    }

    /// Snapshots and deleted volumes do not count.
    pub fn allocations(&self) -> Allocations {
        let mut allocations = Allocations::new();
        for info in self.volumes.listed_heads().map(|volume| &volume.record.info) {
            if let Some(tenant) = &info.tenant {
                let held = allocations.entry(tenant.clone()).or_default();
                *held = held.plus(Allocation::of(1, info.size_bytes));
            }
        }
        allocations
    }

    pub fn check_quota(&self, tenant: Option<&str>, more: Allocation) -> Result<(), String> {
        let Some((tenant, quota)) = tenant.and_then(|tenant| self.tenants.quotas.get_key_value(tenant))
        else {
            return Ok(());
        };
        quota.admit(tenant, self.allocations().remove(tenant).unwrap_or_default(), more)
    }

    /// From now on, lookups find the volume only for its new tenant.
    pub fn set_tenant(&mut self, call: &SetTenant) -> Result<(), String> {
        call.check()?;
        self.stale_store().map_or(Ok(()), Err)?;
        let id = self.volumes.find(&call.name)?;
        let info = &self.volumes[id].record.info;
        if info.tenant == call.tenant {
            return Ok(());
        }
        self.check_quota(call.tenant.as_deref(), Allocation::of(1, info.size_bytes))?;
        // A snapshot that has been taken and is not listed yet would keep the old tenant.
        self.cancel_snapshots_of(id);
        let versions: Vec<VolumeId> = self.volumes.snapshots_of(&call.name).chain([id]).collect();
        versions.into_iter().for_each(|id| self.revise(id, |info| info.tenant = call.tenant.clone()));
        Ok(())
    }
}
