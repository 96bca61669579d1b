//! `weir volume`.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use anyhow::{Context, Error, Result, bail};
use serde::Serialize;
use serde_json::json;
use weir_core::size::Size;
use weir_core::{CellId, Policy, PolicyError};
use weir_wire::admin::{CapVolume, CreateVolumes, DeleteVolumes, GrowVolume, ListVolumes, VolumeReport};
use weir_wire::control::ListNames;
use weir_wire::usage::Caps;

use crate::client::Client;
use crate::terminal::phrase::{count, some_of};
use crate::terminal::{BOLD, Consent, DIM, Output, Table, paint};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create thin volumes: all of them, or none
    Create(Create),
    /// List the volumes
    List,
    /// Show one volume
    Show { name: String },
    /// Make a volume larger. Clients see the new size when they next connect
    Grow {
        name: String,
        /// The new size, like 20GiB
        #[arg(long)]
        size: Size,
    },
    /// Limit what a volume's clients may ask of it, from now on. A cap that is left out is lifted
    Cap(Cap),
    /// Delete volumes and their data: all of them, or none
    Delete {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        consent: Consent,
    },
}

#[derive(clap::Args)]
pub struct Create {
    #[arg(required = true, value_name = "NAME")]
    names: Vec<String>,
    /// Plain bytes, or like 64MiB or 4TB
    #[arg(long)]
    size: Size,
    /// How many copies new data gets
    #[arg(long, default_value_t = 3, value_name = "2|3")]
    copies: u8,
    /// What write-cold data becomes [default: 4+2 after 3 copies, 4+1 after 2]
    #[arg(long, value_name = "4+2|4+1|none")]
    stripe: Option<String>,
    /// Let clients write through several gateways at once
    #[arg(long)]
    shared: bool,
    /// Who may list and open them over TLS, besides operators
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// Where they will live, for good [default: the cell with the most room]
    #[arg(long, value_name = "NUMBER")]
    cell: Option<u16>,
}

#[derive(clap::Args)]
pub struct Cap {
    name: String,
    /// Requests a second
    #[arg(long, value_name = "COUNT")]
    ops: Option<NonZeroU64>,
    /// Bytes a second, read and written together, like 100MB
    #[arg(long, value_name = "SIZE", value_parser = more_than_nothing)]
    bandwidth: Option<NonZeroU64>,
    /// Lift both caps
    #[arg(long, conflicts_with_all = ["ops", "bandwidth"], required_unless_present_any = ["ops", "bandwidth"])]
    none: bool,
}

fn more_than_nothing(text: &str) -> Result<NonZeroU64> {
    NonZeroU64::new(text.parse::<Size>()?.0).context("a cap cannot be zero")
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Create(create) => create.run(client, output).await,
            Self::List => {
                let (volumes, silence) = list_all(client).await?;
                let has_cells = client.cells().await?.len() > 1;
                output.show(&volumes, || table(&volumes, has_cells))?;
                silence.map_or(Ok(()), Err)
            }
            Self::Show { name } => {
                let listed = client.cell_of_volume(&name).await?.ask(&ListVolumes).await?;
                let found = listed.into_iter().find(|volume| volume.info.name == name).map(Volume::from);
                let volume = found.with_context(|| format!("there is no volume '{name}'"))?;
                output.show(&volume, || details(&volume, client.nbd_uris(&volume.name)))
            }
            Self::Grow { name, size } => {
                let cell = client.cell_of_volume(&name).await?;
                cell.order(&GrowVolume { name: name.clone(), size_bytes: size.0 }).await?;
                output.show(&json!({ "name": name, "size_bytes": size.0 }), || {
                    format!("{name} has {size} now. Clients see that when they next connect.")
                })
            }
            Self::Cap(Cap { name, ops, bandwidth, .. }) => {
                let call =
                    CapVolume { name, caps: Caps { ops_per_second: ops, bytes_per_second: bandwidth } };
                client.cell_of_volume(&call.name).await?.order(&call).await?;
                output.show(&call, || format!("Caps of {}: {}.", call.name, limits(call.caps)))
            }
            Self::Delete { names, consent } => {
                delete(client, &names, &consent).await?;
                output.show(&json!({ "deleted": names }), || format!("Deleted {}.", some_of(&names)))
            }
        }
    }
}

impl Create {
    fn policy(&self) -> Result<Policy, PolicyError> {
        match self.stripe.as_deref() {
            None => Policy::with_usual_stripe(self.copies),
            Some("none") => Policy::new(self.copies, None),
            Some(stripe) => Policy::new(self.copies, Some(stripe.parse()?)),
        }
    }

    async fn run(self, client: &Client, output: Output) -> Result<()> {
        let call = CreateVolumes {
            request: client.host().random(),
            policy: self.policy()?,
            names: self.names,
            size_bytes: self.size.0,
            shared: self.shared,
            tenant: self.tenant,
            cell: self.cell.map(CellId),
        };
        client.order(&call).await?;
        output.show(&json!({ "created": call.names }), || {
            let created = format!("Created {}: {}, {}.", some_of(&call.names), self.size, call.policy);
            match (&call.names[..], client.nbd_uris(&call.names[0]).first()) {
                ([_], Some(uri)) => format!("{created}\n{uri}"),
                _ => created,
            }
        })
    }
}

#[derive(Serialize)]
struct Volume {
    name: String,
    id: String,
    cell: CellId,
    size_bytes: u64,
    #[serde(skip)]
    policy: Policy,
    copies: u8,
    stripe: Option<String>,
    shared: bool,
    caps: Caps,
    tenant: Option<String>,
    owner: Option<String>,
    stored_bytes: u64,
    raw_bytes: u64,
    garbage_bytes: u64,
    extents: u64,
    striped_extents: u64,
}

impl From<VolumeReport> for Volume {
    fn from(report: VolumeReport) -> Self {
        Self {
            name: report.info.name,
            id: report.info.id.to_string(),
            cell: report.info.id.cell,
            size_bytes: report.info.size_bytes,
            policy: report.info.policy,
            copies: report.info.policy.copies(),
            stripe: report.info.policy.stripe().map(|stripe| stripe.to_string()),
            shared: report.info.shared,
            caps: report.info.caps,
            tenant: report.info.tenant,
            owner: report.owner,
            stored_bytes: report.stored_bytes,
            raw_bytes: report.raw_bytes,
            garbage_bytes: report.garbage_bytes,
            extents: report.extents,
            striped_extents: report.striped_extents,
        }
    }
}

/// Those of the cells that answer, and why another did not.
async fn list_all(client: &Client) -> Result<(Vec<Volume>, Option<Error>)> {
    let (mut volumes, mut silence) = (Vec::new(), None);
    for answer in client.ask_each(&ListVolumes).await? {
        match answer {
            Ok(listed) => volumes.extend(listed.into_iter().map(Volume::from)),
            Err(error) => silence = silence.or(Some(error)),
        }
    }
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    match silence {
        Some(error) if volumes.is_empty() => Err(error),
        _ => Ok((volumes, silence)),
    }
}

async fn delete(client: &Client, names: &[String], consent: &Consent) -> Result<()> {
    let existing = async || anyhow::Ok(BTreeSet::from_iter(client.ask(&ListNames).await?));
    let before = existing().await?;
    if let Some(name) = names.iter().find(|&name| !before.contains(name)) {
        bail!("there is no volume '{name}'");
    }
    let what = format!("{} ({})", count(names.len(), "volume"), some_of(names));
    consent.obtain(&format!("delete {what} with all the data"))?;
    if let Err(refusal) = client.ask(&DeleteVolumes { names: names.to_vec() }).await? {
        // A call that was repeated across a failover finds its own work done.
        let after = existing().await?;
        if names.iter().any(|name| after.contains(name)) {
            bail!(refusal);
        }
    }
    Ok(())
}

fn table(volumes: &[Volume], has_cells: bool) -> String {
    if volumes.is_empty() {
        return "There are no volumes. Make one with `weir volume create NAME --size 10GiB`.".into();
    }
    let headings = ["volume", ">size", ">stored", ">raw", "policy", "tenant", "owner"];
    let mut table = Table::new(headings.into_iter().chain(has_cells.then_some("cell")));
    for volume in volumes {
        let row = [
            volume.name.clone(),
            Size(volume.size_bytes).to_string(),
            Size(volume.stored_bytes).to_string(),
            Size(volume.raw_bytes).to_string(),
            protection(volume),
            volume.tenant.clone().unwrap_or_else(|| "-".into()),
            volume.owner.clone().unwrap_or_else(|| "-".into()),
        ];
        table.row(row.into_iter().chain(has_cells.then(|| volume.cell.to_string())));
    }
    table.to_string()
}

fn details(volume: &Volume, uris: Vec<String>) -> String {
    let raw = format!("{}, of which {} is garbage", Size(volume.raw_bytes), Size(volume.garbage_bytes));
    let facts = [
        ("size", Size(volume.size_bytes).to_string()),
        ("policy", protection(volume)),
        ("caps", limits(volume.caps)),
        ("tenant", volume.tenant.clone().unwrap_or_else(|| "none".into())),
        ("owner", volume.owner.clone().unwrap_or_else(|| "none".into())),
        ("stored", format!("{}, as of the last checkpoint", Size(volume.stored_bytes))),
        ("raw space", raw),
        ("extents", format!("{}, of which {} in stripes", volume.extents, volume.striped_extents)),
    ];
    let exports = uris.into_iter().map(|uri| ("export", uri));
    let lines = facts
        .into_iter()
        .chain(exports)
        .map(|(fact, value)| format!("\n  {}{value}", paint(DIM, format_args!("{fact:11}"))));
    format!("{} ({}){}", paint(BOLD, &volume.name), volume.id, lines.collect::<String>())
}

pub fn limits(caps: Caps) -> String {
    let ops = caps.ops_per_second.map(|ops| format!("{ops} op/s"));
    let bandwidth = caps.bytes_per_second.map(|bytes| format!("{}/s", Size(bytes.get())));
    ops.into_iter()
        .chain(bandwidth)
        .reduce(|ops, bandwidth| format!("{ops}, {bandwidth}"))
        .unwrap_or("none".into())
}

fn protection(volume: &Volume) -> String {
    format!("{}{}", volume.policy, if volume.shared { ", shared" } else { "" })
}
