//! `weir snapshot create` takes snapshots.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::snapshots::Take;

use super::{snapshot_name, unix_seconds};
use crate::commands::volume::line_with_uri;
use crate::terminal::Output;
use crate::terminal::phrase::some_of;

#[derive(clap::Args)]
pub struct Create {
    #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
    names: Vec<String>,
    // It gains snapshots that agree with each other, which has not been measured. It is off because each volume's
    // writes then wait for the slowest, and all must be in one cell. Turn it on for the disks of one VM. See
    // journal/snapshots.md.
    /// Take them all at one instant, so that the disks of one VM agree. The volumes must be in one cell
    #[arg(long)]
    together: bool,
}

impl Create {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, together } = self;
        let take = Take { names, volumes: Vec::new(), together, unix_seconds: unix_seconds() };
        let taken = client.take_snapshots(&client.new_request(), take).await?;
        let uri = line_with_uri(client, &taken.created).await;
        output.show(&taken, || format!("Took {}.{uri}", some_of(&taken.created)))
    }
}
