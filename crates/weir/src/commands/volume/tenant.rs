//! `weir volume set-tenant`.

use anyhow::Result;
use weir_admin::Client;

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
        let given = client.set_tenant(&self.name.into(), self.tenant).await?;
        output.show(&given, || {
            format!("{} belongs to {} now.", given.name, given.tenant.as_deref().unwrap_or("no tenant"))
        })
    }
}
