//! `weir volume list --deleted`, `weir volume undelete` and `weir volume purge`.

use anyhow::Result;
use weir_admin::{Client, Listing, volumes};
use weir_core::size::Size;

use crate::terminal::phrase::{age, count, some_of};
use crate::terminal::{Consent, Output, Table};

pub async fn list(client: &Client, output: Output) -> Result<()> {
    output.list(client.list_deleted(&[]).await?, |volumes| {
        if volumes.is_empty() {
            return "No deleted volume is kept.".into();
        }
        let mut table =
            Table::new(["deleted volume", "id", ">size", ">stored", ">raw", "tenant", ">kept for"]);
        for volume in volumes {
            table.row([
                volume.name.clone(),
                volume.id.to_string(),
                Size(volume.size_bytes).to_string(),
                Size(volume.stored_bytes).to_string(),
                Size(volume.raw_bytes).to_string(),
                volume.tenant.clone().unwrap_or_else(|| "-".into()),
                age(volume.kept_for_seconds),
            ]);
        }
        table.to_string()
    })
}

#[derive(clap::Args)]
pub struct Undelete {
    name: String,
    /// Which one, if several had that name. `weir volume list --deleted` shows them
    #[arg(long)]
    id: Option<String>,
    /// Bring it back under another name
    #[arg(long = "as", value_name = "NEW")]
    new_name: Option<String>,
}

impl Undelete {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { name, id, new_name } = self;
        let back =
            client.undelete_volume(&client.new_request(), volumes::Undelete { name, id, new_name }).await?;
        let but = if back.has_lost_reservation {
            ", but without its reservation, for which the cell has no room"
        } else {
            ""
        };
        output.show(&back, || format!("{} is back{but}.", back.name))
    }
}

#[derive(clap::Args)]
pub struct Purge {
    /// Every deleted volume that had one of these names is purged
    #[arg(required_unless_present = "all", value_name = "NAME")]
    names: Vec<String>,
    /// Purge all deleted volumes
    #[arg(long, conflicts_with = "names")]
    all: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Purge {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Listing { items: volumes, left_out } = client.list_deleted(&self.names).await?;
        let names = Vec::from_iter(volumes.iter().map(|volume| &volume.name));
        let what = count(names.len(), "deleted volume");
        if !volumes.is_empty() {
            self.consent.obtain(&format!("purge {what} ({}) for good", some_of(&names)))?;
        }
        let purged = client.purge_volumes(&volumes).await?;
        output.show(&purged, || format!("Purged {what}, with {} of raw space.", Size(purged.raw_bytes)))?;
        left_out.map_or(Ok(()), |silence| {
            Err(silence.context("nothing was purged in a cell that does not answer").in_part().into())
        })
    }
}
