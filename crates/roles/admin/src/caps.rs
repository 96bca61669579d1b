//! Changes the caps of a volume, or the default ones of a tenant.

use serde::Serialize;
use weir_commands::guarded::VolumeChange;
pub use weir_commands::tenants::CapsChange;
use weir_commands::tenants::QuotaChange;
use weir_commands::volumes::CapVolume;
use weir_wire::types::VolumeInfo;
use weir_wire::types::usage::Caps;

use crate::sighting::seen;
use crate::{Client, Named, Result};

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
        let plan = |info: &mut VolumeInfo| {
            info.caps = change.applied_to(info.caps)?;
            Ok(VolumeChange::Caps(CapVolume {
                name: info.name.clone(),
                caps: info.caps,
                seen: seen([info.id]),
            }))
        };
        let (_, info) = self.change_settings(volume, change.keeps_some(), plan).await?;
        Ok(Capped { caps: info.caps, caps_in_force: info.caps_in_force(), name: info.name })
    }

    /// Changes nothing but the settings' revision, which calls off the late requests that have it.
    pub async fn reaffirm_settings(&self, volume: &Named) -> Result<()> {
        self.cap_volume(volume, CapsChange::default()).await.map(drop)
    }

    /// They hold for each of the tenant's volumes by itself, within a second or two.
    pub async fn set_default_caps(&self, tenant: &str, change: CapsChange) -> Result<DefaultCapsSet> {
        let quota = self.adjust_quota(tenant, QuotaChange::default(), change).await?;
        Ok(DefaultCapsSet {
            tenant: tenant.into(),
            default_caps: quota.default_caps.get().copied().unwrap_or_default(),
        })
    }
}
