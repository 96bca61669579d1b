//! `weir volume create` makes empty volumes.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::volumes::{self, policy_of};
use weir_core::size::Size;
use weir_core::{CellId, FlashClass};

use super::line_with_uri;
use super::policy::{Switch, in_words};
use super::size::volume_size;
use crate::terminal::Output;
use crate::terminal::phrase::some_of;

#[derive(clap::Args)]
pub struct Create {
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Plain bytes, or like 64MiB, 10G (which is GiB) or 20GB
    #[arg(long, value_parser = volume_size)]
    size: Size,
    /// How many copies new data gets
    #[arg(long, default_value_t = 3, value_name = "2|3")]
    copies: u8,
    /// What write-cold data becomes [default: 4+2 after 3 copies, 4+1 after 2]
    ///
    /// 10+2 holds a quarter more than 4+2, and needs 13 failure domains. It rebuilds half as fast, and a read of a lost
    /// piece takes ten seeks instead of four, so it pays for data that is seldom read.
    #[arg(long, value_name = "4+2|4+1|10+2|none")]
    stripe: Option<String>,
    /// Whether data is compressed as it goes cold. Turn it off if sizes must not show how well it compresses
    #[arg(long, value_enum, default_value_t = Switch::On)]
    compress: Switch,
    /// Whether all of each is kept on flash, only what is read most, or nothing
    #[arg(long, value_name = "always|auto|never", default_value_t)]
    flash: FlashClass,
    // It lets several clients write at once, a gain that has not been measured. It is off because two VMs on one
    // ordinary file system destroy it. Turn it on for a cluster file system, or for a tool that writes over several
    // connections. See journal/one-writer.md.
    /// Let clients write over several connections at once, through any gateways
    #[arg(long)]
    shared: bool,
    /// Who may list and open them over TLS, besides operators
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Where they will live, for good [default: the cell with the most room]
    #[arg(long, value_name = "NUMBER")]
    cell: Option<u16>,
}

impl Create {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, size, copies, stripe, compress, flash, shared, tenant, cell } = self;
        let policy = policy_of(copies, stripe.as_deref())?;
        let create = volumes::Create {
            names,
            size_bytes: size.0,
            policy,
            compresses: compress == Switch::On,
            flash,
            shared,
            tenant,
            cell: cell.map(CellId),
        };
        let made = client.create_volumes(&client.new_request(), create).await?;
        let said = format!("Created {}: {size}, {policy}{}.", some_of(&made.created), in_words(flash));
        let uri = line_with_uri(client, &made.created).await;
        output.show(&made, || format!("{said}{uri}"))
    }
}
