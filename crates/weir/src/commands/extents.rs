//! `weir extents`.

use anyhow::Result;
use serde::Serialize;
use weir_core::size::Size;
use weir_wire::admin::ListExtents;

use crate::client::Client;
use crate::terminal::{Output, Table};

#[derive(Serialize)]
struct Row {
    id: String,
    piece_bytes: u64,
    nodes: Vec<String>,
}

pub async fn run(client: &Client, output: Output) -> Result<()> {
    let mut rows = Vec::new();
    let mut after = None;
    loop {
        let page = client.ask(&ListExtents { after }).await?;
        let Some(last) = page.last() else { break };
        after = Some(last.id);
        rows.extend(page.into_iter().map(|extent| Row {
            id: extent.id.to_string(),
            piece_bytes: extent.piece_bytes,
            nodes: extent.nodes,
        }));
    }
    output.show(&rows, || {
        let mut table = Table::new(["extent", ">each piece", "nodes"]);
        for row in &rows {
            table.row([row.id.clone(), Size(row.piece_bytes).to_string(), row.nodes.join(" ")]);
        }
        table.to_string()
    })
}
