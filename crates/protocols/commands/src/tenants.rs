//! The calls about which tenant a volume belongs to, and how much each tenant may have.
//!
//! A quota bounds the sizes of a tenant's volumes, not what has been written to them. So it is checked when an
//! operator asks for more, and never fails a guest's write. Snapshots and deleted volumes are bounded in the same way: a
//! tenant that keeps too much gets nothing new, and its volumes can then add at most their sizes.

use std::collections::BTreeMap;
use std::num::{NonZeroU32, NonZeroU64};

use serde::{Deserialize, Serialize};
use weir_core::compat::{Added, Gate};
use weir_core::size::Size;
use weir_wire::types::usage::Caps;
use weir_wire::{AdminError, refusal};

use crate::checks::check_tenant;
use crate::seen::Seen;

/// A tenant gets nothing new while it stores more than this many times its quota's size. That leaves room for the
/// snapshots of full volumes, and for a successor to each volume that is deleted.
const MAX_STORED_PER_SIZE: u64 = 2;
/// Empty snapshots take room in the metadata too.
const MAX_KEPT_PER_VOLUME: u64 = 256;

/// All that a tenant keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    /// The data of its volumes, snapshots and deleted volumes.
    pub bytes: u64,
    pub snapshots_and_deleted: u64,
}

impl Stored {
    pub fn plus(self, other: Self) -> Self {
        Self {
            bytes: self.bytes.saturating_add(other.bytes),
            snapshots_and_deleted: self.snapshots_and_deleted.saturating_add(other.snapshots_and_deleted),
        }
    }
}

/// What some volumes count against a quota.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allocation {
    pub volumes: u64,
    /// The sum of their sizes.
    pub size_bytes: u64,
    /// A cell lists this for the tenants that have a quota.
    pub stored: Added<11, Stored>,
}

impl Allocation {
    pub fn of(volumes: usize, size_bytes_each: u64) -> Self {
        Self {
            volumes: volumes as u64,
            size_bytes: size_bytes_each.saturating_mul(volumes as u64),
            ..Self::default()
        }
    }

    /// Returns what it takes to grow one volume.
    pub fn of_growth(from_bytes: u64, to_bytes: u64) -> Self {
        Self { size_bytes: to_bytes.saturating_sub(from_bytes), ..Self::default() }
    }

    pub fn plus(self, other: Self) -> Self {
        let mut stored = self.stored;
        match (stored.get_mut(), other.stored.get()) {
            (Some(sum), Some(&more)) => *sum = sum.plus(more),
            (Some(_), None) => {}
            (None, _) => stored = other.stored,
        }
        Self {
            stored,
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

    /// Checks that the tenant may take more room for new volumes, growth or snapshots. It is `stored` with those.
    pub fn check_stored(self, tenant: &str, stored: Stored) -> Result<(), AdminError> {
        let most_bytes = self.size_bytes.map_or(u64::MAX, |size| size.saturating_mul(MAX_STORED_PER_SIZE));
        let most_kept = self.volumes.map_or(u64::MAX, |volumes| volumes.saturating_mul(MAX_KEPT_PER_VOLUME));
        let excess = if stored.bytes > most_bytes {
            format!(
                "stores {} with its snapshots and deleted volumes, and its quota allows {}",
                Size(stored.bytes),
                Size(most_bytes)
            )
        } else if stored.snapshots_and_deleted > most_kept {
            format!(
                "would have {} snapshots and deleted volumes, and its quota allows {most_kept}",
                stored.snapshots_and_deleted
            )
        } else {
            return Ok(());
        };
        let why = refusal!(
            QuotaExceeded,
            "tenant '{tenant}' {excess}: delete snapshots, or have deleted volumes purged"
        );
        Err(why.tenant(tenant))
    }

    /// Checks that the tenant may have `more`.
    pub fn admit(self, tenant: &str, held: Allocation, more: Allocation) -> Result<(), AdminError> {
        self.admit_back(tenant, held, more)?;
        match held.stored.get() {
            Some(&stored) if more.volumes > 0 => self.check_stored(tenant, stored),
            Some(&stored) if more.size_bytes > 0 => {
                Self { volumes: None, ..self }.check_stored(tenant, stored)
            }
            _ => Ok(()),
        }
    }

    /// Does the same for a deleted volume, whose data the tenant stores already.
    /// One that is over a limit is refused only what adds to that limit.
    pub fn admit_back(self, tenant: &str, held: Allocation, more: Allocation) -> Result<(), AdminError> {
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
