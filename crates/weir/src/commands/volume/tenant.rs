//! `weir volume set-tenant`.

use anyhow::{Context, Result};
use weir_wire::snapshots::ListSnapshots;
use weir_wire::tenants::SetTenant;
use weir_wire::writers::Whom;

use super::clients::evict;
use super::describe;
use crate::client::Client;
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
        let call = SetTenant { name: self.name, tenant: self.tenant };
        client.order(&call).await?;
        disconnect_others(client, &call).await.with_context(|| {
            format!(
                "'{}' has its new tenant, but the old one may still be connected, so repeat this command",
                call.name
            )
        })?;
        output.show(&call, || {
            format!("{} belongs to {} now.", call.name, call.tenant.as_deref().unwrap_or("no tenant"))
        })
    }
}

async fn disconnect_others(client: &Client, SetTenant { name, tenant }: &SetTenant) -> Result<()> {
    let (cell, volume) = describe(client, name).await?;
    let snapshots = cell.order(&ListSnapshots { volumes: vec![name.clone()] }).await?;
    let versions = snapshots.iter().map(|snapshot| snapshot.info.id).chain([volume.info.id]).collect();
    evict(cell, versions, Whom::OtherTenants(tenant.clone()), |_| true).await
}
