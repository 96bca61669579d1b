//! Tenants' volumes and their quotas. A cell that has a directory only keeps a copy of the quotas, which the directory checks.

use std::collections::BTreeMap;
use std::time::Duration;

use weir_commands::directory::NoteStoredElsewhere;
use weir_commands::snapshots::volume_name_of;
use weir_commands::tenants::{Allocation, Allocations, Quotas, SetQuota, Stored, TenantQuota};
use weir_commands::volumes::ClosedFor;
use weir_core::VolumeId;
use weir_core::compat::{Added, Gate};
use weir_host::Instant;
use weir_wire::AdminError;
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::Caps;

use super::{Volume, Volumes};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::records::Key;

/// Snapshots go on without the directory, and a tenant may have deleted what it had elsewhere.
const ELSEWHERE_BELIEVED_FOR: Duration = NoteStoredElsewhere::EVERY.saturating_mul(12);

pub struct Tenants {
    quotas: Quotas,
    /// What the directory has last said that they store in other cells, and when.
    elsewhere: (BTreeMap<String, Stored>, Instant),
    has_directory: bool,
    pub(super) next_look_at_caps: Instant,
}

impl Tenants {
    pub fn new(quotas: Quotas, has_directory: bool) -> Self {
        Self { quotas, elsewhere: Default::default(), has_directory, next_look_at_caps: Instant::default() }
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
        let Some((tenant, quota)) = self.quota_to_check(tenant) else { return Ok(()) };
        // This is never sent, so it need not wait for the switch.
        quota.admit(
            tenant,
            self.allocations(volumes, Some(Gate::early())).remove(tenant).unwrap_or_default(),
            more,
        )
    }

    pub fn check_quota_for_undeletion(&self, volumes: &Volumes, info: &VolumeInfo) -> Result<(), AdminError> {
        let Some((tenant, quota)) = self.quota_to_check(info.tenant.as_deref()) else { return Ok(()) };
        let held = volumes.allocations().remove(tenant).unwrap_or_default();
        quota.admit_back(tenant, held, Allocation::of(1, info.size_bytes))
    }

    fn quota_to_check<'a>(&self, tenant: Option<&'a str>) -> Option<(&'a str, TenantQuota)> {
        let tenant = tenant.filter(|_| !self.has_directory)?;
        Some((tenant, *self.quotas.get(tenant)?))
    }

    /// No directory hears beforehand that standbys grow to these sizes, so each cell checks what the tenants have in it.
    pub fn check_quota_for_standbys(
        &self,
        volumes: &Volumes,
        sizes: impl Iterator<Item = (VolumeId, u64)>,
    ) -> Result<(), AdminError> {
        let mut growth = BTreeMap::<&str, u64>::new();
        for (info, size_bytes) in sizes.map(|(id, size_bytes)| (&volumes[id].record.info, size_bytes)) {
            if let Some(tenant) = info.tenant.as_deref().filter(|_| size_bytes > info.size_bytes) {
                let sum = growth.entry(tenant).or_default();
                *sum = sum.saturating_add(size_bytes - info.size_bytes);
            }
        }
        growth.into_iter().try_for_each(|(tenant, more_bytes)| {
            let Some(quota) = self.quotas.get(tenant) else { return Ok(()) };
            let held = self.allocations(volumes, Some(Gate::early())).remove(tenant).unwrap_or_default();
            quota.admit(tenant, held, Allocation::of_growth(0, more_bytes))
        })
    }

    pub fn note_stored_elsewhere(&mut self, now: Instant, call: NoteStoredElsewhere) {
        self.elsewhere = (call.by_tenant, now);
    }

    /// `here` is what the tenant would store in this cell.
    fn check_stored_in_all_cells(&self, now: Instant, tenant: &str, here: Stored) -> Result<(), AdminError> {
        let (by_tenant, told_at) = &self.elsewhere;
        let elsewhere = by_tenant.get(tenant).filter(|_| now - *told_at < ELSEWHERE_BELIEVED_FOR);
        self.quotas[tenant].check_stored(tenant, here.plus(elsewhere.copied().unwrap_or_default()))
    }

    /// Returns the tenants that have something in this cell and would be refused a snapshot, each with the reason.
    pub fn barred_from_snapshots<'a>(
        &self,
        now: Instant,
        volumes: &'a Volumes,
    ) -> Vec<(&'a str, AdminError)> {
        let stored = if self.quotas.is_empty() { BTreeMap::new() } else { self.stored(volumes) };
        let refusal = |(tenant, stored): (&'a str, Stored)| {
            let with_one = stored.plus(Stored { bytes: 0, snapshots_and_deleted: 1 });
            Some((tenant, self.check_stored_in_all_cells(now, tenant, with_one).err()?))
        };
        stored.into_iter().filter_map(refusal).collect()
    }

    pub fn check_quota_for_snapshots(
        &self,
        now: Instant,
        volumes: &Volumes,
        names: &[String],
    ) -> Result<(), AdminError> {
        let owner = |name: &String| volumes.named(volume_name_of(name))?.record.info.tenant.as_deref();
        let mut wanted = BTreeMap::<&str, u64>::new();
        for tenant in names.iter().filter_map(owner).filter(|&tenant| self.quotas.contains_key(tenant)) {
            *wanted.entry(tenant).or_default() += 1;
        }
        let stored = if wanted.is_empty() { BTreeMap::new() } else { self.stored(volumes) };
        wanted.into_iter().try_for_each(|(tenant, snapshots_and_deleted)| {
            let with_them = stored
                .get(tenant)
                .copied()
                .unwrap_or_default()
                .plus(Stored { bytes: 0, snapshots_and_deleted });
            self.check_stored_in_all_cells(now, tenant, with_them)
        })
    }

    /// With the `gate`, it also says what each tenant that has a quota stores.
    pub fn allocations(&self, volumes: &Volumes, gate: Option<Gate<11>>) -> Allocations {
        let mut allocations = volumes.allocations();
        if let Some(gate) = gate {
            for (tenant, stored) in self.stored(volumes) {
                allocations.entry(tenant.into()).or_default().stored = Added::new(gate, stored);
            }
        }
        allocations
    }

    /// Data counts by the room that its extents take, since a count of live blocks lags by a checkpoint. No version counts
    /// for more than its size, so the garbage of a volume that is being overwritten stops nothing.
    fn stored<'a>(&self, volumes: &'a Volumes) -> BTreeMap<&'a str, Stored> {
        let mut by_tenant = BTreeMap::<&str, Stored>::new();
        for (_, Volume { record, kept, .. }) in
            volumes.iter().filter(|(_, volume)| !volume.record.is_remains())
        {
            let info = &record.info;
            let Some(tenant) = info.tenant.as_deref().filter(|&it| self.quotas.contains_key(it)) else {
                continue;
            };
            // A volume that moves counts in one cell only.
            let head = if info.is_snapshot {
                volumes.named(volume_name_of(&info.name)).map(|it| &it.record)
            } else {
                Some(record)
            };
            let has_left = !record.is_listed && record.is_closed_for(ClosedFor::Leaving);
            if has_left || head.is_some_and(|it| it.is_closed_for(ClosedFor::Arriving)) {
                continue;
            }
            let bytes = info.size_bytes.min(kept.raw_bytes / u64::from(info.policy.copies()));
            let snapshots_and_deleted = (info.is_snapshot || !record.is_listed).into();
            let sum = by_tenant.entry(tenant).or_default();
            *sum = sum.plus(Stored { bytes, snapshots_and_deleted });
        }
        by_tenant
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
