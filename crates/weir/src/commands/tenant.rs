//! `weir tenant` lists tenants and sets their quotas and default caps.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::tenants::{QuotaChange, Tenant};
use weir_core::size::Size;

use super::caps::{self, CapFlags, Limit};
use crate::terminal::{Output, Table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the tenants that have volumes or a quota
    List,
    /// Limit a tenant's volumes in all cells together. A limit that is left out stays
    ///
    /// It is checked when a volume is created, cloned, grown, brought back or given to the tenant. No write ever fails
    /// for it, and snapshots do not count.
    Quota(Quota),
    /// Set the caps that each of a tenant's volumes has, as far as it has none of its own. One that is left out stays
    Cap {
        tenant: String,
        #[command(flatten)]
        flags: CapFlags,
    },
}

#[derive(clap::Args)]
pub struct Quota {
    tenant: String,
    /// The sum of the volumes' sizes, like 2TiB, or none
    #[arg(long, value_parser = |text: &str| Limit::parse(text, |size| Ok(size.parse::<Size>()?.0)))]
    size: Option<Limit<u64>>,
    /// The number of volumes, or none
    #[arg(long, value_name = "COUNT", value_parser = |text: &str| Limit::parse(text, |count| Ok(count.parse::<u64>()?)))]
    volumes: Option<Limit<u64>>,
    /// Lift both limits
    #[arg(long, conflicts_with_all = ["size", "volumes"], required_unless_present_any = ["size", "volumes"])]
    none: bool,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::List => list(client, output).await,
            Self::Cap { tenant, flags } => {
                let set = client.set_default_caps(&tenant, flags.change()).await?;
                output
                    .show(&set, || format!("Default caps of {tenant}: {}.", caps::in_words(set.default_caps)))
            }
            Self::Quota(Quota { tenant, size, volumes, none }) => {
                let change = |limit: Option<Limit<u64>>| limit.map(|limit| limit.0).or(none.then_some(None));
                let change = QuotaChange { volumes: change(volumes), size_bytes: change(size) };
                let set = client.set_quota(&tenant, change).await?;
                let limits = [
                    set.quota.size_bytes.map(|most| Size(most).to_string()),
                    set.quota.volumes.map(|most| format!("{most} volumes")),
                ];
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
        let mut table =
            Table::new(["tenant", ">volumes", ">quota", ">size", ">quota", ">stored", "default caps"]);
        for Tenant { name, held, quota, default_caps } in tenants {
            table.row([
                name.clone(),
                held.volumes.to_string(),
                quota.volumes.map_or("-".into(), |most| most.to_string()),
                Size(held.size_bytes).to_string(),
                quota.size_bytes.map_or("-".into(), |most| Size(most).to_string()),
                held.stored.get().map_or("-".into(), |stored| Size(stored.bytes).to_string()),
                default_caps.map_or("-".into(), caps::in_words),
            ]);
        }
        table.to_string()
    })
}
