//! Tenants' volumes and their quotas. A cell that has a directory only keeps a copy of the quotas, which the directory checks.

use weir_commands::tenants::{Allocation, Allocations, Quotas, SetQuota};
use weir_core::compat::Added;
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::Caps;

use super::Volumes;
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::records::Key;

pub struct Tenants {
    quotas: Quotas,
    has_directory: bool,
    pub(super) next_look_at_caps: Instant,
}

impl Tenants {
    pub fn new(quotas: Quotas, has_directory: bool) -> Self {
        Self { quotas, has_directory, next_look_at_caps: Instant::default() }
    }

    pub(super) fn default_caps_of(&self, volume: &VolumeInfo) -> Added<10, Caps> {
        let quota = volume.tenant.as_ref().and_then(|tenant| self.quotas.get(tenant));
        quota.map(|quota| quota.default_caps).unwrap_or_default()
    }

    pub fn replace_quotas(&mut self, cx: &mut Context, quotas: Quotas) {
        self.quotas = quotas;
        self.next_look_at_caps = cx.now;
        cx.put(Key::Quotas, &self.quotas);
    }

    pub fn quotas(&self) -> &Quotas {
        &self.quotas
    }

    pub fn set_quota(&mut self, cx: &mut Context, cell: &CellInfo, call: SetQuota) -> Result<(), AdminError> {
        call.check()?;
        cell.check_store(cx.now)?;
        match call.limits() {
            Some(quota) => self.quotas.insert(call.tenant, quota),
            None => self.quotas.remove(&call.tenant),
        };
        self.next_look_at_caps = cx.now;
        cx.put(Key::Quotas, &self.quotas);
        Ok(())
    }

    pub fn check_quota(
        &self,
        volumes: &Volumes,
        tenant: Option<&str>,
        more: Allocation,
    ) -> Result<(), AdminError> {
        let tenant = tenant.filter(|_| !self.has_directory);
        let Some((tenant, quota)) = tenant.and_then(|tenant| self.quotas.get_key_value(tenant)) else {
            return Ok(());
        };
        quota.admit(tenant, volumes.allocations().remove(tenant).unwrap_or_default(), more)
    }
}

impl Volumes {
    /// Returns what each tenant's volumes add up to. Snapshots and deleted volumes do not count.
    pub fn allocations(&self) -> Allocations {
        let mut allocations = Allocations::new();
        for info in self.listed_heads().map(|volume| &volume.record.info) {
            // A volume that is changing hands counts for both.
            let next = self.next_tenant_of(info.id).and_then(|next| next.tenant.as_ref());
            for tenant in info.tenant.iter().chain(next) {
                let held = allocations.entry(tenant.clone()).or_default();
                *held = held.plus(Allocation::of(1, info.size_bytes));
            }
        }
        allocations
    }
}
