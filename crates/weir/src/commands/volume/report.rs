//! `weir volume list` and `weir volume show`.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::volumes::{Attachment, Volume};
use weir_commands::volumes::{ClosedFor, Compression};
use weir_core::size::Size;
use weir_wire::types::nvme_hosts::NvmeHost;

use crate::commands::caps::with_defaults_in_words;
use crate::terminal::phrase::some_of;
use crate::terminal::{BOLD, DIM, Output, Table, paint};

pub async fn list(client: &Client, output: Output) -> Result<()> {
    let volumes = client.list_volumes().await?;
    let has_cells = client.cells().await?.len() > 1;
    output.list(volumes, |volumes| table(volumes, has_cells))
}

pub async fn show(client: &Client, name: &str, output: Output) -> Result<()> {
    let shown = client.volume_in_use(&name.into()).await?;
    let absent = shown.absent.iter().map(|client| format!("{client} (absent, without a goodbye)"));
    let clients = Vec::from_iter(shown.clients.iter().cloned().chain(absent));
    output.show(&shown, || details(&shown.volume, &clients, client.nbd_uris(&shown.volume.export)))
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
    let place = |Attachment { gateway, standbys, uri, nvme, .. }: &Attachment| {
        let standbys = String::from_iter(standbys.iter().map(|standby| format!(" or {standby}")));
        let nvme = nvme.as_ref().map(|nvme| {
            let tls = if nvme.tls_key.is_some() { ", with the key that --json shows" } else { "" };
            let (nqn, id, addresses) =
                (nvme.host_nqn.clone(), nvme.host_id.clone(), nvme.host_addresses.clone());
            let host = NvmeHost { nqn, id, addresses, ..NvmeHost::default() };
            format!(
                ", and as {} at {}{tls}, for {host}",
                nvme.secret_nqn.as_ref().unwrap_or(&nvme.nqn),
                nvme.portals.join(" or ")
            )
        });
        format!("at {gateway}{standbys}, as {uri}{}", nvme.unwrap_or_default())
    };
    let facts = [
        ("size", Size(volume.size_bytes).to_string()),
        ("policy", protection(volume)),
        ("caps", with_defaults_in_words(volume.caps, volume.caps_in_force)),
        (
            "reserved",
            if volume.reserved_bytes == 0 {
                "nothing".into()
            } else {
                Size(volume.reserved_bytes).to_string()
            },
        ),
        ("tenant", volume.tenant.clone().unwrap_or_else(|| "none".into())),
        ("owner", volume.owner.clone().unwrap_or_else(|| "none".into())),
        (
            "attached",
            volume.attachment.as_ref().map(place).or(attached_at(volume)).unwrap_or_else(|| "no".into()),
        ),
        ("clients", if clients.is_empty() { "none".into() } else { some_of(clients) }),
        ("stored", format!("{}, as of the last checkpoint", Size(volume.stored_bytes))),
        ("compressed", compression(volume)),
        ("flash", flash(volume)),
        ("raw space", raw),
        ("extents", format!("{}, of which {} in stripes", volume.extents, volume.striped_extents)),
        (
            "layout",
            match volume.runs_per_mib {
                None => "not measured yet".into(),
                Some(0 | 1) => "in order".into(),
                Some(runs) => format!("scattered, in about {runs} runs for each MiB"),
            },
        ),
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
        volume.clear_bytes.map(|bytes| match bytes {
            0 => ("encrypted", "all of it".into()),
            _ => ("encrypted", format!("all but {} of older data, which is still in the clear", Size(bytes))),
        }),
        match volume.flattening {
            true => Some(("flattening", format!("{inherited} is left to copy"))),
            false => (inherited.0 > 0).then(|| ("shares", format!("{inherited} with snapshots"))),
        },
    ];
    facts.into_iter().flatten()
}

fn flash(volume: &Volume) -> String {
    let (class, cached, left) = (volume.flash, Size(volume.flash_bytes), Size(volume.flash_left_bytes));
    match class {
        weir_core::FlashClass::Always if left.0 > 0 => {
            format!("{class}, with {cached} on it and up to {left} yet to come")
        }
        _ => format!("{class}, with {cached} on it"),
    }
}

fn compression(volume: &Volume) -> String {
    let Compression { plain_bytes, saved_bytes } = volume.compression;
    let saving = format!("saves {} of {}", Size(saved_bytes), Size(plain_bytes));
    match (volume.compress, saved_bytes) {
        (true, 0) => "yes, which saves nothing so far".into(),
        (true, _) => format!("yes, which {saving}"),
        (false, 0) => "no".into(),
        (false, _) => format!("no, but older data {saving}"),
    }
}

fn protection(volume: &Volume) -> String {
    let converting = match volume.converting_bytes {
        0 => String::new(),
        bytes => format!(" ({} is left to convert)", Size(bytes)),
    };
    let closed = match volume.closed_for {
        None if volume.hydrating => ", HYDRATING",
        None => "",
        Some(ClosedFor::Restore) => ", NOT RESTORED YET",
        Some(ClosedFor::Mirror) => ", STANDBY",
        Some(ClosedFor::Leaving) => ", MOVING",
        Some(ClosedFor::Arriving) => ", ARRIVING",
        Some(ClosedFor::Template) => ", TEMPLATE OF MOVED CLONES",
    };
    let degraded = if volume.degraded == Some(true) { ", DEGRADED" } else { "" };
    format!("{}{converting}{}{closed}{degraded}", volume.policy, if volume.shared { ", shared" } else { "" })
}
