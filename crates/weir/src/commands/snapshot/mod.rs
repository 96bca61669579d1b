//! `weir snapshot` takes, lists and deletes snapshots, and rolls volumes back to them.

mod create;
mod list;

use std::time::SystemTime;

use anyhow::{Error, Result};
use create::Create;
use futures::future::try_join_all;
use serde_json::json;
use weir_wire::snapshots::{
    DeleteSnapshots, FindSnapshots, RollBack, RollbackTarget, SnapshotReport, parse_snapshot_name,
};

use super::volume::volume_name;
use crate::client::Client;
use crate::terminal::phrase::{count, some_of};
use crate::terminal::{Consent, Output};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take snapshots, which every gateway then exports read-only: all of them, or none
    ///
    /// A snapshot holds every write that was acknowledged before it was asked for, and is a state that a power cut
    /// could have left. It copies nothing, and its volume may be in use.
    Create(Create),
    /// List snapshots, with their age and what deleting each would free
    List {
        /// Only those of these volumes
        #[arg(value_name = "VOLUME", value_parser = volume_name)]
        volumes: Vec<String>,
    },
    /// Delete snapshots that nobody is reading. Their clones stay as they are
    Delete {
        #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
        names: Vec<String>,
        // It saves waiting for the snapshots' clients, a gain that has not been measured. It is off because a backup
        // that reads one would be cut off. Turn it on once they are known not to matter. See
        // journal/bug-in-use-at-a-silent-gateway.md.
        /// Delete them even if they have clients
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        consent: Consent,
    },
    /// Make volumes that are not in use as they were at a snapshot. All their snapshots stay, later ones too
    Rollback {
        #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
        names: Vec<String>,
        #[command(flatten)]
        consent: Consent,
    },
}

pub fn snapshot_name(text: &str) -> Result<String> {
    parse_snapshot_name(text).map(|_| text.into()).map_err(Error::msg)
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        match self {
            Self::Create(create) => create.run(client, output).await,
            Self::List { volumes } => list::run(client, &volumes, output).await,
            Self::Delete { names, force, consent } => {
                let found = find(client, &names).await?;
                consent.obtain(&format!(
                    "delete {} ({})",
                    count(names.len(), "snapshot"),
                    some_of(&names)
                ))?;
                delete(&found, force).await?;
                output.show(&json!({ "deleted": names }), || format!("Deleted {}.", some_of(&names)))
            }
            Self::Rollback { names, consent } => {
                let found = find(client, &names).await?;
                consent.obtain(&format!("discard all that was written after {}", some_of(&names)))?;
                roll_back(&found).await?;
                output
                    .show(&json!({ "rolled_back": names }), || format!("Rolled back to {}.", some_of(&names)))
            }
        }
    }
}

/// Snapshots that exist, by cell.
type Found<'a> = Vec<(&'a Client, Vec<SnapshotReport>)>;

async fn find<'a>(client: &'a Client, names: &[String]) -> Result<Found<'a>> {
    let cells = client.by_cell(names).await?.into_iter();
    try_join_all(cells.map(async |(cell, names)| Ok((cell, cell.order(&FindSnapshots { names }).await?))))
        .await
}

async fn delete(found: &Found<'_>, force: bool) -> Result<()> {
    in_each_cell(found, async |cell, snapshots| {
        let snapshots = snapshots.iter().map(|snapshot| snapshot.info.id).collect();
        cell.order(&DeleteSnapshots { snapshots, force }).await
    })
    .await
}

async fn roll_back(found: &Found<'_>) -> Result<()> {
    let target =
        |snapshot: &SnapshotReport| RollbackTarget { volume: snapshot.volume, snapshot: snapshot.info.id };
    in_each_cell(found, async |cell, snapshots| {
        let targets = snapshots.iter().map(target).collect();
        cell.order(&RollBack { request: cell.host().random(), targets }).await
    })
    .await
}

/// Each cell does all of its part or none. If one refuses, the error says what the others have done.
async fn in_each_cell(
    found: &Found<'_>,
    act: impl AsyncFn(&Client, &[SnapshotReport]) -> Result<()>,
) -> Result<()> {
    let mut done = Vec::new();
    for (cell, snapshots) in found {
        match act(cell, snapshots).await {
            Ok(()) => done.extend(snapshots.iter().map(|snapshot| &snapshot.info.name)),
            Err(error) if done.is_empty() => return Err(error),
            Err(error) => return Err(error.context(format!("this was done only for {}", some_of(&done)))),
        }
    }
    Ok(())
}

fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
