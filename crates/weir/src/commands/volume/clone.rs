//! `weir volume clone` makes volumes from a snapshot, and `weir volume flatten` ends their sharing.

use std::slice;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::json;
use weir_core::size::Size;
use weir_wire::snapshots::{CloneSnapshot, FlattenVolume};

use super::{describe, volume_name};
use crate::client::{Client, Sighting};
use crate::commands::snapshot::snapshot_name;
use crate::terminal::phrase::some_of;
use crate::terminal::{Output, Progress, ProgressUpdate, Unit};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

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
        let cell = client.cell_of_volume(&snapshot).await?;
        let sighting = Sighting::in_cell(cell, slice::from_ref(&snapshot)).await?;
        let (request, seen) = (client.host().random(), sighting.seen());
        let call = CloneSnapshot { request, snapshot, names, shared, tenant, seen };
        client.order(&call).await?;
        output.show(&json!({ "created": call.names, "origin": call.snapshot }), || {
            let created = format!("Cloned {} as {}.", call.snapshot, some_of(&call.names));
            match (&call.names[..], client.nbd_uris(&call.names[0]).first()) {
                ([_], Some(uri)) => format!("{created}\n{uri}"),
                _ => created,
            }
        })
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
        let Self { name, wait, cancel } = self;
        let (cell, before) = describe(client, &name).await?;
        let sighting = Sighting::of(cell, &before.info);
        cell.order(&FlattenVolume { name: name.clone(), cancel, seen: sighting.seen() }).await?;
        if cancel {
            let state = json!({ "name": name, "flattening": false, "left_bytes": before.inherited_bytes });
            return output.show(&state, || format!("{name} is not being flattened any more."));
        }
        let (progress, mut total) = (Progress::default(), before.inherited_bytes);
        let left = loop {
            let (_, volume) = describe(cell, &name).await?;
            ensure!(
                volume.info.is_flattening
                    || volume.inherited_bytes == 0
                    || volume.snapshots > before.snapshots,
                "flattening '{name}' has been cancelled"
            );
            ensure!(volume.info.id == before.info.id, "'{name}' has been rolled back or replaced meanwhile");
            let left = volume.info.is_flattening.then_some(volume.inherited_bytes);
            let Some(left) = left.filter(|_| wait) else { break left };
            // A snapshot that is taken meanwhile adds to what is shared.
            total = total.max(left);
            let doing = format!("Flattening {name}");
            progress.show(ProgressUpdate { doing, done: total - left, total, unit: Unit::Bytes });
            client.host().sleep(POLL_INTERVAL).await;
        };
        drop(progress);
        let state = json!({ "name": name, "flattening": left.is_some(), "left_bytes": left.unwrap_or(0) });
        output.show(&state, || match left {
            Some(left) => {
                format!("Flattening {name}: {} to copy. `weir volume show {name}` shows how far.", Size(left))
            }
            None => format!("{name} shares nothing with any snapshot now."),
        })
    }
}
