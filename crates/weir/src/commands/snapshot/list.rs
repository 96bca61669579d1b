//! `weir snapshot list` shows snapshots, with their age and what deleting each would free.

use anyhow::{Error, Result};
use futures::future::join_all;
use serde::Serialize;
use weir_core::CellId;
use weir_core::size::Size;
use weir_wire::snapshots::{ListSnapshots, SnapshotReport, volume_name_of};

use super::unix_seconds;
use crate::client::Client;
use crate::terminal::phrase::age;
use crate::terminal::{DIM, Output, Table, paint};

#[derive(Serialize)]
struct Snapshot {
    name: String,
    volume: String,
    cell: CellId,
    tenant: Option<String>,
    /// When it was taken, in seconds since 1970.
    created: u64,
    age_seconds: u64,
    size_bytes: u64,
    stored_bytes: u64,
    frees_bytes: u64,
    frees_raw_bytes: u64,
    is_being_measured: bool,
    clones: u64,
}

impl Snapshot {
    fn new(report: SnapshotReport, now: u64) -> Self {
        Self {
            volume: volume_name_of(&report.info.name).into(),
            name: report.info.name,
            cell: report.info.id.cell,
            tenant: report.info.tenant,
            created: report.unix_seconds,
            // It may have been taken from a machine whose clock is ahead.
            age_seconds: now.saturating_sub(report.unix_seconds),
            size_bytes: report.info.size_bytes,
            stored_bytes: report.stored_bytes,
            frees_bytes: report.frees_bytes,
            frees_raw_bytes: report.frees_raw_bytes,
            is_being_measured: report.is_being_measured,
            clones: report.clones,
        }
    }
}

/// Lists the snapshots of the cells that answer, and then fails if another cell did not.
pub async fn run(client: &Client, volumes: &[String], output: Output) -> Result<()> {
    let cells = match volumes {
        [] => client.cells().await?.into_iter().map(|cell| (cell, Vec::new())).collect(),
        _ => client.by_cell(volumes).await?,
    };
    let answers =
        join_all(cells.into_iter().map(async |(cell, volumes)| cell.order(&ListSnapshots { volumes }).await));
    let (mut snapshots, mut failure, now) = (Vec::new(), None::<Error>, unix_seconds());
    for answer in answers.await {
        match answer {
            Ok(listed) => snapshots.extend(listed.into_iter().map(|report| Snapshot::new(report, now))),
            Err(error) => failure = failure.or(Some(error)),
        }
    }
    // The sort is stable, so each volume's stay in order of age.
    snapshots.sort_by(|a, b| a.volume.cmp(&b.volume));
    if failure.is_none() || !snapshots.is_empty() {
        output.show(&snapshots, || table(&snapshots))?;
    }
    failure.map_or(Ok(()), Err)
}

fn table(snapshots: &[Snapshot]) -> String {
    if snapshots.is_empty() {
        return "There are no snapshots. Take one with `weir snapshot create VOLUME@NAME`.".into();
    }
    let mut table =
        Table::new(["snapshot", ">age", ">size", ">stored", ">deleting frees", ">raw", ">clones"]);
    for snapshot in snapshots {
        let roughly = if snapshot.is_being_measured { "~" } else { "" };
        table.row([
            snapshot.name.clone(),
            age(snapshot.age_seconds),
            Size(snapshot.size_bytes).to_string(),
            Size(snapshot.stored_bytes).to_string(),
            format!("{roughly}{}", Size(snapshot.frees_bytes)),
            format!("{roughly}{}", Size(snapshot.frees_raw_bytes)),
            if snapshot.clones == 0 { "-".into() } else { snapshot.clones.to_string() },
        ]);
    }
    let mut notes = String::from("Data that several snapshots share is freed with the last of them.");
    if snapshots.iter().any(|snapshot| snapshot.is_being_measured) {
        notes += " Figures with ~ are being measured.";
    }
    format!("{table}{}", paint(DIM, notes))
}
