//! `weir snapshot create` takes snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::join_all;
use serde_json::json;
use weir_core::VolumeId;
use weir_host::Backoff;
use weir_wire::snapshots::{CreateSnapshots, Creation, volume_name_of};

use super::{delete, find, snapshot_name, unix_seconds};
use crate::client::{Client, Sighting};
use crate::terminal::Output;
use crate::terminal::phrase::some_of;

const BETWEEN_ASKS: Backoff = Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(50) };

#[derive(clap::Args)]
pub struct Create {
    #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
    names: Vec<String>,
    // It gains snapshots that agree with each other, which has not been measured. It is off because each volume's
    // writes then wait for the slowest, and all must be in one cell. Turn it on for the disks of one VM. See
    // journal/snapshots.md.
    /// Take them all at one instant, so that the disks of one VM agree. The volumes must be in one cell
    #[arg(long)]
    together: bool,
}

impl Create {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self { names, together } = self;
        let cells = client.by_cell(&names).await?;
        if let (true, [(_, one), (_, other), ..]) = (together, &cells[..]) {
            bail!(
                "--together needs volumes of one cell, and {} and {} are in different cells",
                one[0],
                other[0]
            );
        }
        let outcomes = join_all(cells.iter().map(|(cell, names)| take(cell, names, together))).await;
        let succeeded = cells.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
        let taken: Vec<String> = succeeded.flat_map(|((_, names), _)| names.clone()).collect();
        let volumes = BTreeSet::from_iter(outcomes.iter().flatten().flatten().copied());
        if let Some(refusal) = outcomes.into_iter().find_map(Result::err) {
            // Each cell takes all of its own or none, so the other cells' are taken back.
            let take_back = async {
                let found = find(client, &taken).await?;
                let mut snapshots = found.iter().flat_map(|(_, snapshots)| snapshots);
                ensure!(
                    snapshots.all(|it| volumes.contains(&it.volume)),
                    "a name has passed to another volume"
                );
                delete(&found, false).await
            };
            return Err(match take_back.await {
                Ok(()) => refusal,
                Err(_) => refusal.context(format!("only {} could be taken", some_of(&taken))),
            });
        }
        output.show(&json!({ "created": names }), || {
            let created = format!("Took {}.", some_of(&names));
            match (&names[..], client.nbd_uris(&names[0]).first()) {
                ([_], Some(uri)) => format!("{created}\n{uri}"),
                _ => created,
            }
        })
    }
}

/// Returns the volumes whose snapshots it has taken.
async fn take(cell: &Client, names: &[String], together: bool) -> Result<Vec<VolumeId>> {
    let volumes = Vec::from_iter(names.iter().map(|name| volume_name_of(name).to_owned()));
    let sighting = Sighting::in_cell(cell, &volumes).await?;
    let (request, names, seen) = (cell.host().random(), names.to_vec(), sighting.seen());
    let call = CreateSnapshots { request, names, together, unix_seconds: unix_seconds(), seen };
    let mut asks = 0;
    while cell.order(&call).await? == Creation::Pending {
        cell.host().sleep(BETWEEN_ASKS.after(asks)).await;
        asks += 1;
    }
    Ok(sighting.ids().unwrap_or_default())
}
