//! The maintenance in which `weir restart` puts a node. It is noted in a file, so that the next restart can tell it from
//! an operator's if this one is cut short.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use weir_admin::Client;
use weir_commands::admin::{MaintainNode, ResumeNode};

/// If the job is killed while a node is down, the node is rebuilt after this long.
const PERIOD: Duration = Duration::from_secs(300);

pub struct Maintenance {
    note: PathBuf,
}

impl Maintenance {
    pub fn of(root: &Path) -> Self {
        Self { note: root.join("run/node-in-restart") }
    }

    /// The inner error is the controller's refusal.
    pub async fn begin(&self, client: &Client, name: &str) -> Result<weir_admin::Result<()>> {
        fs::write(&self.note, name).with_context(|| format!("cannot write {}", self.note.display()))?;
        let call = MaintainNode { name: name.into(), period: PERIOD };
        let outcome = client.cell_of_node(name).await?.ask(&call).await?;
        if outcome.is_err() {
            self.forget()?;
        }
        Ok(outcome)
    }

    pub async fn end(&self, client: &Client, name: &str) -> Result<()> {
        client.cell_of_node(name).await?.order(&ResumeNode { name: name.into() }).await?;
        self.forget()
    }

    /// Leaves the node alone if an operator has since drained it, or given it longer.
    pub async fn end_if_left_over(&self, client: &Client) -> Result<()> {
        let Ok(name) = fs::read_to_string(&self.note) else { return Ok(()) };
        let node = client.status().await?.nodes.into_iter().find(|it| it.name == name && !it.draining);
        match node.and_then(|it| it.maintenance_seconds) {
            // Status shows a second more than the whole ones that are left.
            Some(left) if left <= PERIOD.as_secs() + 1 => self.end(client, &name).await,
            _ => self.forget(),
        }
    }

    fn forget(&self) -> Result<()> {
        fs::remove_file(&self.note).with_context(|| format!("cannot remove {}", self.note.display()))
    }
}
