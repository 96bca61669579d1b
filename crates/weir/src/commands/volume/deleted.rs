//! `weir volume list --deleted`, `weir volume undelete` and `weir volume purge`.

use anyhow::{Context, Error, Result, anyhow, bail};
use serde::Serialize;
use serde_json::json;
use weir_core::size::Size;
use weir_core::{CellId, VolumeId};
use weir_wire::names::{DeletedVolume, ListDeleted, PurgeVolumes, UndeleteVolume};

use crate::client::Client;
use crate::terminal::phrase::{age, count, some_of};
use crate::terminal::{Consent, Output, Table};

#[derive(Serialize)]
struct Deleted {
    name: String,
    id: String,
    cell: CellId,
    tenant: Option<String>,
    size_bytes: u64,
    stored_bytes: u64,
    raw_bytes: u64,
    kept_for_seconds: u64,
}

impl From<DeletedVolume> for Deleted {
    fn from(DeletedVolume { info, stored_bytes, raw_bytes, kept_for }: DeletedVolume) -> Self {
        Self {
            name: info.name,
            id: info.id.to_string(),
            cell: info.id.cell,
            tenant: info.tenant,
            size_bytes: info.size_bytes,
            stored_bytes,
            raw_bytes,
            kept_for_seconds: kept_for.as_secs(),
        }
    }
}

/// Returns the deleted volumes of the cells that answer, and an error if some cell does not.
async fn list_all(client: &Client) -> Result<(Vec<DeletedVolume>, Option<Error>)> {
    client.own_cells().await?;
    let (listed, silence) = client.ask_those_up(&ListDeleted).await?;
    Ok((listed.concat(), silence))
}

/// A silent cell may have the volume.
fn not_found(name: &str, silence: Option<Error>) -> Error {
    silence.unwrap_or_else(|| anyhow!("no deleted volume '{name}' is kept"))
}

pub async fn list(client: &Client, output: Output) -> Result<()> {
    let (volumes, silence) = list_all(client).await?;
    let mut volumes = Vec::from_iter(volumes.into_iter().map(Deleted::from));
    if volumes.is_empty()
        && let Some(silence) = silence
    {
        return Err(silence);
    }
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    output.show(&volumes, || {
        if volumes.is_empty() {
            return "No deleted volume is kept.".into();
        }
        let mut table =
            Table::new(["deleted volume", "id", ">size", ">stored", ">raw", "tenant", ">kept for"]);
        for volume in &volumes {
            table.row([
                volume.name.clone(),
                volume.id.clone(),
                Size(volume.size_bytes).to_string(),
                Size(volume.stored_bytes).to_string(),
                Size(volume.raw_bytes).to_string(),
                volume.tenant.clone().unwrap_or_else(|| "-".into()),
                age(volume.kept_for_seconds),
            ]);
        }
        table.to_string()
    })?;
    silence.map_or(Ok(()), Err)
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
        let (kept, silence) = list_all(client).await?;
        let kept = kept.into_iter().filter(|volume| volume.info.name == name);
        let mut ids = Vec::from_iter(kept.map(|volume| volume.info.id));
        if ids.is_empty() {
            return Err(not_found(&name, silence));
        }
        let choice = some_of(&Vec::from_iter(ids.iter().map(VolumeId::to_string)));
        ids.retain(|kept| id.as_ref().is_none_or(|id| *id == kept.to_string()));
        if let Some(silence) = silence.filter(|_| id.is_none() || ids.is_empty()) {
            let advice = format!(
                "a cell that does not answer may keep a deleted volume '{name}' too, so wait for it or give --id with one of {choice}"
            );
            return Err(silence.context(advice));
        }
        let [volume] = ids[..] else {
            bail!("say which deleted volume '{name}' is meant, with --id and one of {choice}")
        };
        let call = UndeleteVolume { request: client.host().random(), volume, name: new_name.unwrap_or(name) };
        client.order(&call).await?;
        output.show(&json!({ "name": call.name, "id": volume.to_string() }), || {
            format!("{} is back.", call.name)
        })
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
        let (mut volumes, silence) = list_all(client).await?;
        volumes.retain(|volume| self.all || self.names.contains(&volume.info.name));
        let names = Vec::from_iter(volumes.iter().map(|volume| &volume.info.name));
        if let Some(name) = self.names.iter().find(|name| !names.contains(name)) {
            return Err(not_found(name, silence));
        }
        let (what, raw_bytes) =
            (count(names.len(), "deleted volume"), volumes.iter().map(|volume| volume.raw_bytes).sum());
        if !volumes.is_empty() {
            self.consent.obtain(&format!("purge {what} ({}) for good", some_of(&names)))?;
        }
        purge(client, Vec::from_iter(volumes.iter().map(|volume| volume.info.id))).await?;
        output.show(&json!({ "purged": names, "raw_bytes": raw_bytes }), || {
            format!("Purged {what}, with {} of raw space.", Size(raw_bytes))
        })?;
        silence.map_or(Ok(()), |silence| {
            Err(silence.context("nothing was purged in a cell that does not answer"))
        })
    }
}

pub async fn purge(client: &Client, mut volumes: Vec<VolumeId>) -> Result<()> {
    volumes.sort_unstable();
    let cells = client.own_cells().await?;
    for volumes in volumes.chunk_by(|one, other| one.cell == other.cell) {
        // A client of one cell has that cell alone, whatever its number.
        let place = if cells.len() == 1 { 0 } else { volumes[0].cell.0.into() };
        let cell = cells.get(place).with_context(|| format!("there is no cell {}", volumes[0].cell))?;
        cell.order(&PurgeVolumes { volumes: volumes.to_vec() }).await?;
    }
    Ok(())
}
