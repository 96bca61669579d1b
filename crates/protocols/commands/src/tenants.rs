//! The calls about which tenant a volume belongs to, and how much each tenant may have.
//!
//! A quota bounds the sizes of a tenant's volumes, not what has been written to them. So it is checked when an
//! operator asks for more, and never fails a guest's write.

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_wire::types::usage::Caps;
use weir_wire::{AdminError, refusal};

use crate::checks::check_tenant;
use crate::seen::Seen;

/// What some volumes count against a quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub volumes: u64,
    /// The sum of their sizes.
    pub size_bytes: u64,
}

impl Allocation {
    pub fn of(volumes: usize, size_bytes_each: u64) -> Self {
        Self { volumes: volumes as u64, size_bytes: size_bytes_each.saturating_mul(volumes as u64) }
    }

    /// Returns what it takes to grow one volume.
    pub fn of_growth(from_bytes: u64, to_bytes: u64) -> Self {
        Self { volumes: 0, size_bytes: to_bytes.saturating_sub(from_bytes) }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            volumes: self.volumes.saturating_add(other.volumes),
            size_bytes: self.size_bytes.saturating_add(other.size_bytes),
        }
    }
}

/// A tenant's limits. By default there are none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TenantQuota {
    pub volumes: Option<u64>,
    pub size_bytes: Option<u64>,
    /// Each of its volumes has these, as far as it has none of its own.
    pub default_caps: Added<10, Caps>,
}

impl TenantQuota {
    pub fn new(volumes: Option<u64>, size_bytes: Option<u64>) -> Self {
        Self { volumes, size_bytes, default_caps: Added::default() }
    }

    /// Checks that the tenant may have `more`. One that is over a limit is refused only what adds to that limit.
    pub fn admit(self, tenant: &str, held: Allocation, more: Allocation) -> Result<(), AdminError> {
        let total = held.plus(more);
        let refusal = |wanted, most| {
            refusal!(
                QuotaExceeded,
                "tenant '{tenant}' would have {wanted}, and its quota is {most}: see `weir tenant quota`"
            )
            .tenant(tenant)
        };
        match (self.volumes, self.size_bytes) {
            (Some(most), _) if more.volumes > 0 && total.volumes > most => {
                Err(refusal(format!("{} volumes", total.volumes), most.to_string()))
            }
            (_, Some(most)) if more.size_bytes > 0 && total.size_bytes > most => {
                Err(refusal(format!("{} of volumes", Size(total.size_bytes)), Size(most).to_string()))
            }
            _ => Ok(()),
        }
    }
}

/// Replaces a tenant's quota. It may be lower than what the tenant has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetQuota {
    pub tenant: String,
    pub quota: TenantQuota,
}

impl SetQuota {
    pub fn check(&self) -> Result<(), AdminError> {
        check_tenant(Some(&self.tenant))
    }

    /// Returns `None` if the call lifts every limit.
    pub fn limits(&self) -> Option<TenantQuota> {
        Some(self.quota).filter(|&quota| quota != TenantQuota::default())
    }
}

/// What is `None` here stays as it is, and `Some(None)` is lifted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct QuotaChange {
    pub volumes: Option<Option<u64>>,
    pub size_bytes: Option<Option<u64>>,
}

/// This is read like a [`QuotaChange`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct CapsChange {
    pub ops_per_second: Option<Option<NonZeroU64>>,
    pub bytes_per_second: Option<Option<NonZeroU64>>,
    pub burst_seconds: Option<Option<NonZeroU32>>,
}

impl CapsChange {
    pub const LIFT_ALL: Self =
        Self { ops_per_second: Some(None), bytes_per_second: Some(None), burst_seconds: Some(None) };

    pub fn keeps_some(self) -> bool {
        self.ops_per_second.is_none() || self.bytes_per_second.is_none() || self.burst_seconds.is_none()
    }

    pub fn applied_to(self, caps: Caps) -> Result<Caps, AdminError> {
        let burst_seconds = match self.burst_seconds {
            None => caps.burst_seconds,
            Some(None) => Added::default(),
            Some(Some(seconds)) if seconds.get() > Caps::MAX_BURST_SECONDS => {
                return Err(refusal!(InvalidRequest, "a burst is at most a day's worth"));
            }
            Some(Some(seconds)) => Added::always(seconds),
        };
        Ok(Caps {
            ops_per_second: self.ops_per_second.unwrap_or(caps.ops_per_second),
            bytes_per_second: self.bytes_per_second.unwrap_or(caps.bytes_per_second),
            burst_seconds,
        })
    }
}

/// Changes some of a tenant's limits, and leaves the others. The reply has them all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AdjustQuota {
    pub gate: Gate<10>,
    pub tenant: String,
    pub quota: QuotaChange,
    pub default_caps: CapsChange,
}

impl AdjustQuota {
    /// Returns the call that makes this change to these `quotas`.
    pub fn merged(&self, quotas: &Quotas) -> Result<SetQuota, AdminError> {
        let old = quotas.get(&self.tenant).copied().unwrap_or_default();
        let caps = self.default_caps.applied_to(old.default_caps.get().copied().unwrap_or_default())?;
        let quota = TenantQuota {
            volumes: self.quota.volumes.unwrap_or(old.volumes),
            size_bytes: self.quota.size_bytes.unwrap_or(old.size_bytes),
            default_caps: if caps == Caps::default() { Added::default() } else { Added::always(caps) },
        };
        Ok(SetQuota { tenant: self.tenant.clone(), quota })
    }
}

/// Lists the quotas. They apply to the whole cluster, so if it has several cells the directory has them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListQuotas;

pub type Quotas = BTreeMap<String, TenantQuota>;

/// Asks a cell what each tenant has in it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ListAllocations;

pub type Allocations = BTreeMap<String, Allocation>;

/// Gives a volume and its snapshots to another tenant, or to none.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetTenant {
    pub name: String,
    pub tenant: Option<String>,
    pub seen: Seen,
}

impl SetTenant {
    pub fn check(&self) -> Result<(), AdminError> {
        check_tenant(self.tenant.as_deref())
    }
}
