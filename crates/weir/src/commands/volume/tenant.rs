//! `weir volume set-tenant`.

use anyhow::{Context, Result};
use serde_json::json;
use weir_wire::control::VolumeInfo;
use weir_wire::snapshots::ListSnapshots;
use weir_wire::tenants::SetTenant;
use weir_wire::writers::Whom;

use super::clients::evict;
use super::{describe, describe_again};
use crate::client::{Client, Sighting};
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct ChangeTenant {
    name: String,
    #[arg(required_unless_present = "none")]
    tenant: Option<String>,
    /// Leave it to operators alone
    #[arg(long, conflicts_with = "tenant")]
    none: bool,
}

impl ChangeTenant {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (cell, volume) = describe(client, &self.name).await?;
        let sighting = Sighting::of(cell, &volume.info).await?;
        let call = SetTenant { name: self.name, tenant: self.tenant, seen: sighting.seen() };
        sighting.order(client, &call).await?;
        disconnect_others(cell, &volume.info, &call.tenant).await.with_context(|| {
            format!(
                "'{}' has its new tenant, but the old one may still be connected, so repeat this command",
                call.name
            )
        })?;
        output.show(&json!({ "name": call.name, "tenant": call.tenant }), || {
            format!("{} belongs to {} now.", call.name, call.tenant.as_deref().unwrap_or("no tenant"))
        })
    }
}

/// A controller of version 8 leaves this to the command, and may have left the clients of an earlier change connected.
async fn disconnect_others(cell: &Client, info: &VolumeInfo, tenant: &Option<String>) -> Result<()> {
    let snapshots = cell.order(&ListSnapshots { volumes: vec![info.name.clone()] }).await?;
    let volume = describe_again(cell, info).await?;
    let versions = snapshots.iter().map(|snapshot| snapshot.info.id).chain([volume.info.id]).collect();
    evict(cell, versions, Whom::OtherTenants(tenant.clone()), |_| true).await
}
