//! `weir volume set-tenant`.

use anyhow::Result;
use weir_wire::tenants::SetTenant;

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
        output.show(&call, || {
            format!("{} belongs to {} now.", call.name, call.tenant.as_deref().unwrap_or("no tenant"))
        })
    }
}
