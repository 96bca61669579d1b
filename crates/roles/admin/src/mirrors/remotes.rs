//! The other clusters that this one knows. Each cell has a record of each.

use weir_commands::copies::{AddRemote, ListRemotes, Remote, RemoteReport, RemoveRemote};
use weir_commands::mirrors::TryRemote;

use crate::{Client, Result};

impl Client {
    /// A mover tries it first. If this fails halfway, a repeat adds it to the other cells.
    pub async fn add_remote(&self, remote: Remote) -> Result<RemoteReport> {
        self.check_may::<AddRemote>()?;
        remote.check()?;
        let (cell, number) = (self.any_cell().await?, self.host().random());
        cell.until_found(&TryRemote {
            gate: cell.gate_of_version_11().await?,
            number,
            remote: remote.clone(),
        })
        .await?;
        for cell in self.own_cells().await? {
            cell.order(&AddRemote { gate: cell.gate_of_version_11().await?, remote: remote.clone() }).await?;
        }
        Ok(remote.report())
    }

    pub async fn remove_remote(&self, name: &str) -> Result<()> {
        self.check_may::<RemoveRemote>()?;
        for cell in self.own_cells().await? {
            cell.order(&RemoveRemote { gate: cell.gate_of_version_11().await?, name: name.into() }).await?;
        }
        Ok(())
    }

    /// It has those that any cell has.
    pub async fn list_remotes(&self) -> Result<Vec<RemoteReport>> {
        let gate = self.any_cell().await?.gate_of_version_11().await?;
        let mut all = self.ask_all(&ListRemotes { gate }).await?.concat();
        all.sort_by(|a, b| a.name.cmp(&b.name));
        all.dedup();
        Ok(all)
    }
}
