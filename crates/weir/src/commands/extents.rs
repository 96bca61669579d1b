//! `weir extents` lists every extent and the nodes that hold it.

use anyhow::Result;
use weir_admin::Client;
use weir_core::size::Size;

use crate::terminal::{Output, Table};

pub async fn run(client: &Client, output: Output) -> Result<()> {
    let rows = client.list_extents().await?;
    output.show(&rows, || {
        let mut table = Table::new(["extent", ">each piece", "nodes"]);
        for row in &rows {
            table.row([row.id.clone(), Size(row.piece_bytes).to_string(), row.nodes.join(" ")]);
        }
        table.to_string()
    })
}
