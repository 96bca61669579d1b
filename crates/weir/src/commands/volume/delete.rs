//! `weir volume delete` deletes volumes.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde_json::json;
use weir_wire::admin::{DeleteVolumes, ListVolumes};
use weir_wire::control::ListNames;
use weir_wire::names::ListDeleted;

use super::deleted;
use super::volume_name;
use crate::client::Client;
use crate::terminal::phrase::{count, some_of, within};
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Delete {
    #[arg(required = true, value_name = "NAME", value_parser = volume_name)]
    names: Vec<String>,
    /// Delete them even if they are attached or have clients
    #[arg(long)]
    force: bool,
    /// Free their space now, even if the cell keeps deleted volumes
    #[arg(long)]
    purge: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Delete {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, force, purge, consent } = self;
        let existing = async || anyhow::Ok(BTreeSet::from_iter(client.ask(&ListNames).await?));
        let before = existing().await?;
        if let Some(name) = names.iter().find(|&name| !before.contains(name)) {
            bail!("there is no volume '{name}'");
        }
        let what = format!("{} ({})", count(names.len(), "volume"), some_of(&names));
        consent.obtain(&format!("delete {what} with all the data"))?;
        let (cells, mut purged) = (client.by_cell(&names).await?, Vec::new());
        for (cell, names) in cells.iter().filter(|_| purge) {
            let infos = cell.ask(&ListVolumes).await?.into_iter().map(|volume| volume.info);
            purged.extend(infos.filter(|info| names.contains(&info.name)).map(|info| info.id));
        }
        if let Err(refusal) = client.ask(&DeleteVolumes { names: names.clone(), force }).await? {
            // A call that was repeated across a failover finds its own work done.
            let after = existing().await?;
            if names.iter().any(|name| after.contains(name)) {
                bail!(refusal);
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
