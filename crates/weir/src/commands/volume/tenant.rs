//! `weir volume set-tenant`.

use anyhow::Result;
use serde_json::json;
use weir_wire::tenants::SetTenant;

use super::describe;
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
        let sighting = Sighting::of(cell, &volume.info);
        let call = SetTenant { name: self.name, tenant: self.tenant, seen: sighting.seen() };
        client.order(&call).await?;
        output.show(&json!({ "name": call.name, "tenant": call.tenant }), || {
            format!("{} belongs to {} now.", call.name, call.tenant.as_deref().unwrap_or("no tenant"))
        })
    }
}
