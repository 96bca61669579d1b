//! `weir volume delete` deletes volumes.

use anyhow::{Context, Result};
use serde_json::json;
use weir_wire::admin::DeleteVolumes;
use weir_wire::names::ListDeleted;

use super::deleted;
use super::volume_name;
use crate::client::{Client, Sighting};
use crate::terminal::phrase::{count, some_of, within};
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Delete {
    #[arg(required = true, value_name = "NAME", value_parser = volume_name)]
    names: Vec<String>,
    // It saves detaching first, or waiting for a silent gateway, a gain that has not been measured. It is off because
    // a running VM would lose its disk. Turn it on once the clients are known to be gone. See
    // journal/bug-in-use-at-a-silent-gateway.md.
    /// Delete them even if they are attached or have clients
    #[arg(long)]
    force: bool,
    // It gains the volumes' room at once, which has not been measured. It is off because the deletion then cannot be
    // taken back. Turn it on when the cell is short of room and the names are sure. See journal/deleted-volumes.md.
    /// Free their space now, even if the cell keeps deleted volumes
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Delete {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, force, purge, consent } = self;
        let sighting = Sighting::in_cluster(client, &names).await?;
        let purged = if purge {
            sighting.ids().context("--purge needs the volumes' cells to answer")?
        } else {
            Vec::new()
        };
        let cells = client.by_cell(&names).await?;
        let what = format!("{} ({})", count(names.len(), "volume"), some_of(&names));
        consent.obtain(&format!("delete {what} with all the data"))?;
        sighting.check_unchanged().await?;
        let call = DeleteVolumes { names: names.clone(), force, seen: sighting.seen() };
        if let Err(refusal) = client.order(&call).await {
            // A call that was repeated finds its own work done.
            if !sighting.are_deleted().await {
                return Err(refusal);
            }
        }
        deleted::purge(client, purged).await?;
        let kept_for = if purge { None } else { kept_for(&cells).await };
        output.show(&json!({ "deleted": names, "kept_for_seconds": kept_for.unwrap_or(0) }), || {
            let note = kept_for.map(|seconds| {
                format!(
                    " For {}, `weir volume undelete` undoes that, and `weir volume purge` frees the space.",
                    within(seconds)
                )
            });
            format!("Deleted {}.{}", some_of(&names), note.unwrap_or_default())
        })
    }
}

/// Returns for how many seconds the volumes that have just been deleted are all kept, if they are known to be.
async fn kept_for(cells: &[(&Client, Vec<String>)]) -> Option<u64> {
    let mut times = Vec::new();
    for (cell, names) in cells {
        let kept =
            cell.ask(&ListDeleted).await.ok()?.into_iter().filter(|volume| volume.info.name == names[0]);
        times.push(kept.map(|volume| volume.kept_for.as_secs_f64().round() as u64).max()?);
    }
    times.into_iter().min()
}
