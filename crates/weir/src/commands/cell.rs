//! `weir cell drain` empties a cell.

use anyhow::Result;
use serde_json::json;
use weir_admin::Client;
use weir_core::CellId;

use crate::terminal::phrase::count;
use crate::terminal::{Output, progress_with_trouble};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Give a cell no new volume, and move its own to the others as soon as they have no client
    Drain {
        #[arg(value_name = "NUMBER")]
        cell: u16,
        /// Return only when the cell is empty. The drain goes on if this command is interrupted
        #[arg(long)]
        wait: bool,
        /// Let the cell take volumes again. The moves that have begun go on
        #[arg(long, conflicts_with = "wait")]
        cancel: bool,
    },
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let Self::Drain { cell, wait, cancel } = self;
        let drain = client.changing(client.drain_cell(CellId(cell), !cancel)).await?;
        if wait {
            client.await_drain(CellId(cell), &progress_with_trouble(format!("Draining cell {cell}"))).await?;
        }
        let left = drain.as_ref().map(|it| if wait { 0 } else { it.volumes });
        output.show(&json!({ "cell": cell, "draining": left.is_some(), "volumes_left": left }), || match left
        {
            None => format!("Cell {cell} takes volumes again."),
            Some(0) => format!("Cell {cell} is empty, and takes no new volume."),
            Some(left) => {
                format!("Draining cell {cell}, which has {}. Add --wait to follow it.", count(left, "volume"))
            }
        })
    }
}
