//! `weir snapshot list` shows snapshots, with their age and what deleting each would free.

use anyhow::Result;
use weir_admin::Client;
use weir_admin::snapshots::Snapshot;
use weir_core::size::Size;

use super::unix_seconds;
use crate::terminal::phrase::age;
use crate::terminal::{DIM, Output, Table, paint};

/// Lists the snapshots of the cells that answer, and then fails if another cell did not.
pub async fn run(client: &Client, volumes: &[String], output: Output) -> Result<()> {
    output.list(client.list_snapshots(volumes, unix_seconds()).await?, table)
}

fn table(snapshots: &[Snapshot]) -> String {
    if snapshots.is_empty() {
        return "There are no snapshots. Take one with `weir snapshot create VOLUME@NAME`.".into();
    }
    let mut table = Table::new([
        "snapshot",
        ">age",
        ">size",
        ">stored",
        ">deleting frees",
        ">raw",
        ">clones",
        "identity",
        "holds",
    ]);
    for snapshot in snapshots {
        let roughly = if snapshot.is_being_measured { "~" } else { "" };
        let holds = Vec::from_iter(snapshot.holds.keys().map(String::as_str));
        table.row([
            snapshot.name.clone(),
            age(snapshot.age_seconds),
            Size(snapshot.size_bytes).to_string(),
            Size(snapshot.stored_bytes).to_string(),
            format!("{roughly}{}", Size(snapshot.frees_bytes)),
            format!("{roughly}{}", Size(snapshot.frees_raw_bytes)),
            if snapshot.clones == 0 { "-".into() } else { snapshot.clones.to_string() },
            snapshot.identity.as_ref().map_or("-".into(), |whole| whole[..8].into()),
            if holds.is_empty() { "-".into() } else { holds.join(",") },
        ]);
    }
    let mut notes = String::from("Data that several snapshots share is freed with the last of them.");
    if snapshots.iter().any(|snapshot| snapshot.is_being_measured) {
        notes += " Figures with ~ are being measured.";
    }
    format!("{table}{}", paint(DIM, notes))
}
