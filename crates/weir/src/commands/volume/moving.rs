//! `weir volume move`.

use anyhow::Result;
use weir_admin::Client;
use weir_core::CellId;

use super::volume_name;
use crate::terminal::{Output, progress_with_trouble};

#[derive(clap::Args)]
pub struct Move {
    #[arg(value_parser = volume_name)]
    name: String,
    #[arg(long, value_name = "NUMBER", required_unless_present = "cancel")]
    cell: Option<u16>,
    /// Return only when it can be used there. The move goes on if this command is interrupted
    #[arg(long)]
    wait: bool,
    /// Call its move off, and let it take clients again
    #[arg(long, conflicts_with_all = ["wait", "cell"])]
    cancel: bool,
}

impl Move {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (name, mut volume) = (&self.name, self.name.as_str().into());
        let started = match self.cell {
            Some(cell) => client.changing(client.move_volume(&volume, CellId(cell))).await?,
            None => client.changing(client.cancel_move(&volume)).await.map(|()| None)?,
        };
        if let Some(started) = started.as_ref().filter(|_| self.wait) {
            client.await_move(started, &progress_with_trouble(format!("Moving {name}"))).await?;
            let renamed = client.name_after(started).await.map_err(weir_wire::AdminError::in_part)?;
            volume = renamed.map_or(volume, |it| it.as_str().into());
        }
        let now = client.volume(&volume).await.map_err(weir_wire::AdminError::in_part)?;
        output.show(&now, || match self.cell.filter(|_| started.is_some() && !self.wait) {
            Some(cell) => format!("Moving {name} to cell {cell}. It takes no clients until it is there."),
            None => format!("{name} is in cell {}.", now.cell),
        })
    }
}
