//! `weir tenant` lists tenants and sets their quotas.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::tenants::Tenant;
use weir_core::size::Size;
use weir_wire::tenants::TenantQuota;

use crate::terminal::{Output, Table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the tenants that have volumes or a quota
    List,
    /// Limit a tenant's volumes in all cells together. A limit that is left out is lifted
    ///
    /// It is checked when a volume is created, cloned, grown, brought back or given to the tenant. No write ever fails
    /// for it, and snapshots do not count.
    Quota(Quota),
}

#[derive(clap::Args)]
pub struct Quota {
    tenant: String,
    /// The sum of the volumes' sizes, like 2TiB
    #[arg(long)]
    size: Option<Size>,
    /// The number of volumes
    #[arg(long, value_name = "COUNT")]
    volumes: Option<u64>,
    /// Lift both limits
    #[arg(long, conflicts_with_all = ["size", "volumes"], required_unless_present_any = ["size", "volumes"])]
    none: bool,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::List => list(client, output).await,
            Self::Quota(Quota { tenant, size, volumes, .. }) => {
                let set = client
                    .set_quota(&tenant, TenantQuota { volumes, size_bytes: size.map(|size| size.0) })
                    .await?;
                let limits =
                    [size.map(|size| size.to_string()), volumes.map(|most| format!("{most} volumes"))];
                let limits =
                    limits.into_iter().flatten().reduce(|size, volumes| format!("{size}, {volumes}"));
                output.show(&set, || {
                    format!("Quota of {}: {}.", set.tenant, limits.as_deref().unwrap_or("none"))
                })
            }
        }
    }
}

async fn list(client: &Client, output: Output) -> Result<()> {
    output.list(client.list_tenants().await?, |tenants| {
        if tenants.is_empty() {
            return "No tenant has a volume or a quota.".into();
        }
        let mut table = Table::new(["tenant", ">volumes", ">quota", ">size", ">quota"]);
        for Tenant { name, held, quota } in tenants {
            table.row([
                name.clone(),
                held.volumes.to_string(),
                quota.volumes.map_or("-".into(), |most| most.to_string()),
                Size(held.size_bytes).to_string(),
                quota.size_bytes.map_or("-".into(), |most| Size(most).to_string()),
            ]);
        }
        table.to_string()
    })
}
