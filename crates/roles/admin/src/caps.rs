//! Changes the caps of a volume, or the default ones of a tenant.

use std::num::{NonZeroU32, NonZeroU64};

use serde::Serialize;
use weir_core::compat::Added;
use weir_wire::admin::CapVolume;
use weir_wire::refusal;
use weir_wire::tenants::{SetQuota, TenantQuota};
use weir_wire::usage::Caps;

use crate::sighting::seen;
use crate::{Client, Named, Result};

/// What is `None` here stays as it is, and `Some(None)` is lifted.
#[derive(Clone, Copy, Debug, Default)]
pub struct CapsChange {
    pub ops_per_second: Option<Option<NonZeroU64>>,
    pub bytes_per_second: Option<Option<NonZeroU64>>,
    pub burst_seconds: Option<Option<NonZeroU32>>,
}

impl CapsChange {
    pub const LIFT_ALL: Self =
        Self { ops_per_second: Some(None), bytes_per_second: Some(None), burst_seconds: Some(None) };
}

#[derive(Debug, Serialize)]
pub struct Capped {
    pub name: String,
    pub caps: Caps,
    /// Its own caps, and its tenant's default for each that it lacks.
    pub caps_in_force: Caps,
}

#[derive(Debug, Serialize)]
pub struct DefaultCapsSet {
    pub tenant: String,
    pub default_caps: Caps,
}

impl Client {
    pub async fn cap_volume(&self, volume: &Named, change: CapsChange) -> Result<Capped> {
        let (cell, mut report) = self.describe(volume).await?;
        let caps = cell.changed(report.info.caps, change).await?;
        cell.order(&CapVolume { name: volume.name.clone(), caps, seen: seen([report.info.id]) }).await?;
        report.info.caps = caps;
        Ok(Capped { caps, caps_in_force: report.info.caps_in_force(), name: report.info.name })
    }

    /// They hold for each of the tenant's volumes by itself, within a second or two.
    pub async fn set_default_caps(&self, tenant: &str, change: CapsChange) -> Result<DefaultCapsSet> {
        let quota = self.quota_of(tenant).await?;
        let caps = self.changed(quota.default_caps.get().copied().unwrap_or_default(), change).await?;
        let default_caps =
            if caps == Caps::default() { Added::default() } else { Added::new(self.gate().await?, caps) };
        self.order(&SetQuota { tenant: tenant.into(), quota: TenantQuota { default_caps, ..quota } }).await?;
        Ok(DefaultCapsSet { tenant: tenant.into(), default_caps: caps })
    }

    async fn changed(&self, caps: Caps, change: CapsChange) -> Result<Caps> {
        let burst_seconds = match change.burst_seconds {
            None => caps.burst_seconds,
            Some(None) => Added::default(),
            Some(Some(seconds)) if seconds.get() > Caps::MAX_BURST_SECONDS => {
                return Err(refusal!(InvalidRequest, "a burst is at most a day's worth"));
            }
            Some(Some(seconds)) => Added::new(self.gate().await?, seconds),
        };
        Ok(Caps {
            ops_per_second: change.ops_per_second.unwrap_or(caps.ops_per_second),
            bytes_per_second: change.bytes_per_second.unwrap_or(caps.bytes_per_second),
            burst_seconds,
        })
    }
}
