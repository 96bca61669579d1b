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
    /// Take it for a raw disk although it looks like another format. Say so only if the old host has used it as one
    #[arg(long)]
    raw: bool,
    /// The volume is hydrating already, and this is where the same disk is now
    #[arg(long, conflicts_with_all = ["copies", "stripe", "tenant", "cell"])]
    again: bool,
    /// Go on from that disk although its contents differ. The volume may then have parts of both
    #[arg(long, requires = "again")]
    force: bool,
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
        let Self { name, from, raw, again, force, copies, stripe, tenant, cell, wait } = self;
        let (policy, cell) = (policy_of(copies, stripe.as_deref())?, cell.map(CellId));
        let import = Import { url: from.clone(), is_raw: raw, volume: name.clone(), policy, tenant, cell };
        let started = vec![match again {
            true => client.changing(client.import_again(&(&name).into(), &from, force)).await?,
            false => client.changing(client.import_volume(&client.new_request(), import)).await?,
        }];
        let all = if wait { follow(client, "Importing", started).await? } else { started };
        output.show(&all[0], || match wait {
            true => format!("Imported {name}. {from} is no longer needed."),
            false => format!("{name} can be used. Keep {from} as it is until `weir backup shipments` shows that it is done."),
        })
    }
}
