//! `weir volume delete`.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail};
use serde_json::json;
use weir_core::VolumeId;
use weir_wire::admin::{DeleteVolumes, ListClients, ListVolumes, VolumeReport};
use weir_wire::control::ListNames;
use weir_wire::writers::ClientList;

use super::report::clients_in_words;
use crate::client::Client;
use crate::terminal::phrase::{count, some_of};
use crate::terminal::{Consent, Output};

#[derive(clap::Args)]
pub struct Delete {
    #[arg(required = true, value_name = "NAME")]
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
        // This comes last, since a person may take any time to answer.
        if !force {
            check_unused(client, &names).await?;
        }
        if let Err(refusal) = client.ask(&DeleteVolumes { names: names.clone() }).await? {
            // A call that was repeated across a failover finds its own work done.
            let after = existing().await?;
            if names.iter().any(|name| after.contains(name)) {
                bail!(refusal);
            }
        }
        output.show(&json!({ "deleted": names }), || format!("Deleted {}.", some_of(&names)))
    }
}

async fn check_unused(client: &Client, names: &[String]) -> Result<()> {
    let mut unchecked: BTreeSet<&String> = names.iter().collect();
    let mut in_use = Vec::new();
    // One cell is asked about all its volumes at once, and a cell that has none of them may be down.
    while let Some(first) = unchecked.pop_first() {
        let cell = client.cell_of_volume(first).await?;
        let unknown = || format!("cannot tell whether '{first}' is in use (--force deletes it regardless)");
        let mut volumes = cell.ask(&ListVolumes).await.with_context(unknown)?;
        volumes.retain(|volume| volume.info.name == *first || unchecked.remove(&volume.info.name));
        let list = ListClients { volumes: volumes.iter().map(|volume| volume.info.id).collect() };
        let mut clients = by_volume(cell.ask(&list).await.with_context(unknown)?);
        in_use.extend(volumes.iter().filter_map(|volume| use_of(volume, clients.remove(&volume.info.id))));
    }
    match &in_use[..] {
        [] => Ok(()),
        [only] => bail!("{only}. Nothing was deleted: end that use, or give --force"),
        [first, others @ ..] => {
            bail!(
                "{first}, and {} more are in use. Nothing was deleted: end those uses, or give --force",
                others.len()
            )
        }
    }
}

fn by_volume(list: ClientList) -> BTreeMap<VolumeId, ClientList> {
    let mut lists = BTreeMap::<VolumeId, ClientList>::new();
    list.clients
        .into_iter()
        .for_each(|client| lists.entry(client.1.volume).or_default().clients.push(client));
    list.silent_owners
        .into_iter()
        .for_each(|owner| lists.entry(owner.1).or_default().silent_owners.push(owner));
    lists
}

fn use_of(volume: &VolumeReport, clients: Option<ClientList>) -> Option<String> {
    let attached =
        volume.attachments.all().next().map(|attachment| format!("attached at {}", attachment.gateway));
    let open = clients.map(|clients| format!("used by {}", some_of(&clients_in_words(&clients))));
    let uses = attached.into_iter().chain(open).reduce(|attached, open| format!("{attached} and {open}"))?;
    Some(format!("volume '{}' is {uses}", volume.info.name))
}
