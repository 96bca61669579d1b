//! `weir volume import`.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::backups::Import;
use weir_admin::volumes::policy_of;
use weir_core::CellId;

use super::volume_name;
use crate::commands::backup::follow;
use crate::terminal::Output;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = volume_name)]
    name: String,
    /// nbd://HOST:PORT/EXPORT, https://HOST/disk.raw, or file:///srv/disk.raw on every mover. It must not change meanwhile
    #[arg(long, value_name = "URL")]
    from: String,
    /// How many copies new data gets
    #[arg(long, value_name = "2|3", default_value_t = 3)]
    copies: u8,
    /// What write-cold data becomes [default: 4+2 after 3 copies, 4+1 after 2]
    #[arg(long, value_name = "4+2|4+1|10+2|none")]
    stripe: Option<String>,
    /// Whose volume it is
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Where it will live [default: the cell with the most room]
    #[arg(long, value_name = "NUMBER")]
    cell: Option<u16>,
    /// Return only when the source is no longer needed. The import goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
}

impl Args {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, from, copies, stripe, tenant, cell, wait } = self;
        let (policy, cell) = (policy_of(copies, stripe.as_deref())?, cell.map(CellId));
        let import = Import { url: from.clone(), volume: name.clone(), policy, tenant, cell };
        client.begin_cells_if_all_are_new().await?;
        let started = vec![client.changing(client.import_volume(&client.new_request(), import)).await?];
        let all = if wait { follow(client, "Importing", started).await? } else { started };
        output.show(&all[0], || match wait {
            true => format!("Imported {name}. {from} is no longer needed."),
            false => format!("{name} can be used. Keep {from} as it is until `weir backup shipments` shows that it is done."),
        })
    }
}
