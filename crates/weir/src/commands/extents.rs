//! `weir extents` lists every extent and the nodes that hold it.

use anyhow::Result;
use futures::future::try_join_all;
use serde::Serialize;
use weir_core::size::Size;
use weir_wire::admin::ListExtents;

use crate::client::Client;
use crate::terminal::{Output, Table};

#[derive(Serialize)]
pub struct Row {
    id: String,
    pub piece_bytes: u64,
    pub nodes: Vec<String>,
}

pub async fn list(cell: &Client) -> Result<Vec<Row>> {
    let mut rows = Vec::new();
    let mut after = None;
    loop {
        let page = cell.ask(&ListExtents { after }).await?;
        let Some(last) = page.last() else { return Ok(rows) };
        after = Some(last.id);
        rows.extend(page.into_iter().map(|extent| Row {
            id: extent.id.to_string(),
            piece_bytes: extent.piece_bytes,
            nodes: extent.nodes,
        }));
    }
}

pub async fn run(client: &Client, output: Output) -> Result<()> {
    let cells = try_join_all(client.cells().await?.into_iter().map(list)).await?;
    let rows: Vec<_> = cells.into_iter().flatten().collect();
    output.show(&rows, || {
        let mut table = Table::new(["extent", ">each piece", "nodes"]);
        for row in &rows {
            table.row([row.id.clone(), Size(row.piece_bytes).to_string(), row.nodes.join(" ")]);
        }
        table.to_string()
    })
}
