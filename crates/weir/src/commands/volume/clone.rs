//! `weir volume clone` makes volumes from a snapshot, and `weir volume flatten` ends their sharing.

use anyhow::Result;
use weir_admin::{Client, volumes};
use weir_core::size::Size;

use super::{line_with_uri, volume_name};
use crate::commands::snapshot::snapshot_name;
use crate::terminal::phrase::some_of;
use crate::terminal::{Output, progress_bar};

#[derive(clap::Args)]
pub struct MakeClones {
    #[arg(value_name = "VOLUME@NAME", value_parser = snapshot_name)]
    snapshot: String,
    #[arg(required = true, value_name = "NEW")]
    names: Vec<String>,
    // This gains what it does in `volume create`, which has not been measured, and is off for the same reason: two
    // VMs on one ordinary file system destroy it. Turn it on for clients that share the disk on purpose. See
    // journal/one-writer.md.
    /// Let clients write over several connections at once, through any gateways
    #[arg(long)]
    shared: bool,
    /// Give them to this tenant, who can then read all that the snapshot holds [default: the snapshot's]
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
}

impl MakeClones {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { snapshot, names, shared, tenant } = self;
        let clones = volumes::MakeClones { snapshot: snapshot.into(), names, shared, tenant };
        let cloned = client.clone_snapshot(&client.new_request(), clones).await?;
        let said = format!("Cloned {} as {}.", cloned.origin, some_of(&cloned.created));
        let uri = line_with_uri(client, &cloned.created).await;
        output.show(&cloned, || format!("{said}{uri}"))
    }
}

#[derive(clap::Args)]
pub struct Flatten {
    #[arg(value_parser = volume_name)]
    name: String,
    /// Return only when it is done. It goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
    /// Stop flattening. What has been copied stays copied
    #[arg(long, conflicts_with = "wait")]
    cancel: bool,
}

impl Flatten {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let name = &self.name;
        if self.cancel {
            let state = client.stop_flattening(&name.into()).await?;
            return output.show(&state, || format!("{name} is not being flattened any more."));
        }
        let state = client
            .flatten_volume(&name.into(), self.wait.then_some(&progress_bar(format!("Flattening {name}"))))
            .await?;
        output.show(&state, || match (state.flattening, Size(state.left_bytes)) {
            (true, left) => {
                format!("Flattening {name}: {left} to copy. `weir volume show {name}` shows how far.")
            }
            (false, _) => format!("{name} shares nothing with any snapshot now."),
        })
    }
}
