//! `weir volume delete`.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use serde_json::json;
use weir_wire::admin::DeleteVolumes;
use weir_wire::control::ListNames;

use super::volume_name;
use crate::client::Client;
use crate::terminal::phrase::{count, some_of};
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Delete {
    #[arg(required = true, value_name = "NAME", value_parser = volume_name)]
    names: Vec<String>,
    /// Delete them even if they are attached or have clients
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    consent: Consent,
}

impl Delete {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, force, consent } = self;
        let existing = async || anyhow::Ok(BTreeSet::from_iter(client.ask(&ListNames).await?));
        let before = existing().await?;
        if let Some(name) = names.iter().find(|&name| !before.contains(name)) {
            bail!("there is no volume '{name}'");
        }
        let what = format!("{} ({})", count(names.len(), "volume"), some_of(&names));
        consent.obtain(&format!("delete {what} with all the data"))?;
        if let Err(refusal) = client.ask(&DeleteVolumes { names: names.clone(), force }).await? {
            // A call that was repeated across a failover finds its own work done.
            let after = existing().await?;
            if names.iter().any(|name| after.contains(name)) {
                bail!(refusal);
            }
        }
        output.show(&json!({ "deleted": names }), || format!("Deleted {}.", some_of(&names)))
    }
}
