//! `weir snapshot create` takes snapshots.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use serde_json::json;
use weir_host::Backoff;
use weir_wire::snapshots::{CreateSnapshots, Creation};

use super::{delete, find, snapshot_name, unix_seconds};
use crate::client::Client;
use crate::terminal::Output;
use crate::terminal::phrase::some_of;

const BETWEEN_ASKS: Backoff = Backoff { first: Duration::from_millis(5), longest: Duration::from_millis(50) };

#[derive(clap::Args)]
pub struct Create {
    #[arg(required = true, value_name = "VOLUME@NAME", value_parser = snapshot_name)]
    names: Vec<String>,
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
        if let Some(refusal) = outcomes.into_iter().find_map(Result::err) {
            // Each cell takes all of its own or none, so the other cells' are taken back.
            return Err(match async { delete(&find(client, &taken).await?, false).await }.await {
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

async fn take(cell: &Client, names: &[String], together: bool) -> Result<()> {
    let (request, names) = (cell.host().random(), names.to_vec());
    let call = CreateSnapshots { request, names, together, unix_seconds: unix_seconds() };
    let mut asks = 0;
    while cell.order(&call).await? == Creation::Pending {
        cell.host().sleep(BETWEEN_ASKS.after(asks)).await;
        asks += 1;
    }
    Ok(())
}
