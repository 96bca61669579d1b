//! `weir volume list` and `weir volume show`.

use anyhow::{Error, Result};
use serde::Serialize;
use weir_core::size::Size;
use weir_core::{CellId, Policy};
use weir_wire::admin::{ListClients, ListVolumes, VolumeReport};
use weir_wire::usage::Caps;
use weir_wire::writers::{self, ClientList};

use super::{describe, limits};
use crate::client::Client;
use crate::terminal::phrase::some_of;
use crate::terminal::{BOLD, DIM, Output, Table, paint};

pub async fn list(client: &Client, output: Output) -> Result<()> {
    let (volumes, silence) = list_all(client).await?;
    let has_cells = client.cells().await?.len() > 1;
    output.show(&volumes, || table(&volumes, has_cells))?;
    silence.map_or(Ok(()), Err)
}

pub async fn show(client: &Client, name: &str, output: Output) -> Result<()> {
    #[derive(Serialize)]
    struct Shown {
        #[serde(flatten)]
        volume: Volume,
        clients: Vec<String>,
    }
    let (cell, report) = describe(client, name).await?;
    let clients = clients_in_words(&cell.ask(&ListClients { volumes: vec![report.info.id] }).await?);
    let shown = Shown { volume: Volume::new(client, report), clients };
    output.show(&shown, || details(&shown.volume, &shown.clients, client.nbd_uris(name)))
}

fn clients_in_words(list: &ClientList) -> Vec<String> {
    list.in_words().map(|(_, words)| words).collect()
}

#[derive(Serialize)]
struct Attachment {
    gateway: String,
    uri: String,
    accepts_late_writes: bool,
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
    attachment: Option<Attachment>,
    /// The attachments that will take over at their first write.
    migrations: Vec<Attachment>,
    /// The attachments of a shared volume, which all write.
    sharers: Vec<Attachment>,
    stored_bytes: u64,
    raw_bytes: u64,
    garbage_bytes: u64,
    extents: u64,
    striped_extents: u64,
    /// The snapshot that it was cloned from, until it is flattened.
    origin: Option<String>,
    inherited_bytes: u64,
    flattening: bool,
    converting_bytes: u64,
    snapshots: u64,
    snapshot_raw_bytes: u64,
}

impl Volume {
    fn new(client: &Client, report: VolumeReport) -> Self {
        let with_uri = |attachment: &writers::Attachment| Attachment {
            gateway: attachment.gateway.clone(),
            accepts_late_writes: attachment.accepts_late_writes(),
            uri: client.nbd_uri(&attachment.address, &attachment.export_name(&report.info.name)),
        };
        Self {
            attachment: report.attachments.holder.as_ref().map(with_uri),
            migrations: report.attachments.successors.iter().map(with_uri).collect(),
            sharers: report.attachments.sharers().iter().map(with_uri).collect(),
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
            origin: report.origin,
            inherited_bytes: report.inherited_bytes,
            flattening: report.info.is_flattening,
            converting_bytes: report.converting_bytes,
            snapshots: report.snapshots,
            snapshot_raw_bytes: report.snapshot_raw_bytes,
        }
    }
}

/// Returns the volumes of the cells that answer, and the error of a cell that did not.
async fn list_all(client: &Client) -> Result<(Vec<Volume>, Option<Error>)> {
    let (listed, silence) = client.ask_those_up(&ListVolumes).await?;
    let mut volumes = Vec::from_iter(listed.into_iter().flatten().map(|report| Volume::new(client, report)));
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    match silence {
        Some(error) if volumes.is_empty() => Err(error),
        _ => Ok((volumes, silence)),
    }
}

fn table(volumes: &[Volume], has_cells: bool) -> String {
    if volumes.is_empty() {
        return "There are no volumes. Make one with `weir volume create NAME --size 10GiB`.".into();
    }
    let headings = ["volume", ">size", ">stored", ">raw", "policy", "tenant", "owner", "attached"];
    let has_snapshots = volumes.iter().any(|volume| volume.snapshots > 0);
    let has_clones = volumes.iter().any(|volume| volume.origin.is_some());
    let optional = [(has_snapshots, ">snapshots"), (has_clones, "cloned from"), (has_cells, "cell")];
    let shown = optional.iter().filter(|(is_shown, _)| *is_shown).map(|&(_, heading)| heading);
    let mut table = Table::new(headings.into_iter().chain(shown));
    for volume in volumes {
        let row = [
            volume.name.clone(),
            Size(volume.size_bytes).to_string(),
            Size(volume.stored_bytes).to_string(),
            Size(volume.raw_bytes).to_string(),
            protection(volume),
            volume.tenant.clone().unwrap_or_else(|| "-".into()),
            volume.owner.clone().unwrap_or_else(|| "-".into()),
            attached_at(volume).unwrap_or_else(|| "-".into()),
        ];
        let more = [
            has_snapshots
                .then(|| if volume.snapshots == 0 { "-".into() } else { volume.snapshots.to_string() }),
            has_clones.then(|| volume.origin.clone().unwrap_or_else(|| "-".into())),
            has_cells.then(|| volume.cell.to_string()),
        ];
        table.row(row.into_iter().chain(more.into_iter().flatten()));
    }
    table.to_string()
}

/// Names the gateways of the attachments that may write now.
fn attached_at(volume: &Volume) -> Option<String> {
    let gateways: Vec<String> =
        volume.attachment.iter().chain(&volume.sharers).map(|one| one.gateway.clone()).collect();
    (!gateways.is_empty()).then(|| some_of(&gateways))
}

fn details(volume: &Volume, clients: &[String], uris: Vec<String>) -> String {
    let raw = format!("{}, of which {} is garbage", Size(volume.raw_bytes), Size(volume.garbage_bytes));
    let place = |attachment: &Attachment| format!("at {}, as {}", attachment.gateway, attachment.uri);
    let facts = [
        ("size", Size(volume.size_bytes).to_string()),
        ("policy", protection(volume)),
        ("caps", limits(volume.caps)),
        ("tenant", volume.tenant.clone().unwrap_or_else(|| "none".into())),
        ("owner", volume.owner.clone().unwrap_or_else(|| "none".into())),
        (
            "attached",
            volume.attachment.as_ref().map(place).or(attached_at(volume)).unwrap_or_else(|| "no".into()),
        ),
        ("clients", if clients.is_empty() { "none".into() } else { some_of(clients) }),
        ("stored", format!("{}, as of the last checkpoint", Size(volume.stored_bytes))),
        ("raw space", raw),
        ("extents", format!("{}, of which {} in stripes", volume.extents, volume.striped_extents)),
    ];
    let migrations = volume.migrations.iter().map(|attachment| ("migration", place(attachment)));
    let sharers = volume.sharers.iter().map(|attachment| ("attachment", place(attachment)));
    let export = if volume.attachment.is_some() { "read-only" } else { "export" };
    let exports = uris.into_iter().map(|uri| (export, uri));
    let lines = facts
        .into_iter()
        .chain(sharing(volume))
        .chain(migrations)
        .chain(sharers)
        .chain(exports)
        .map(|(fact, value)| format!("\n  {}{value}", paint(DIM, format_args!("{fact:11}"))));
    format!("{} ({}){}", paint(BOLD, &volume.name), volume.id, lines.collect::<String>())
}

/// Returns the facts that only a clone or a volume with snapshots has.
fn sharing(volume: &Volume) -> impl Iterator<Item = (&'static str, String)> {
    let (inherited, kept) = (Size(volume.inherited_bytes), Size(volume.snapshot_raw_bytes));
    let snapshots = format!("{}, in {kept} of raw space besides its own", volume.snapshots);
    let facts = [
        (volume.snapshots > 0).then_some(("snapshots", snapshots)),
        volume.origin.clone().map(|origin| ("clone of", origin)),
        match volume.flattening {
            true => Some(("flattening", format!("{inherited} is left to copy"))),
            false => (inherited.0 > 0).then(|| ("shares", format!("{inherited} with snapshots"))),
        },
    ];
    facts.into_iter().flatten()
}

fn protection(volume: &Volume) -> String {
    let converting = match volume.converting_bytes {
        0 => String::new(),
        bytes => format!(" ({} is left to convert)", Size(bytes)),
    };
    format!("{}{converting}{}", volume.policy, if volume.shared { ", shared" } else { "" })
}
