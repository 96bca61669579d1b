//! Adds, drains and removes the single disks of a running node.

use weir_commands::admin::CommandDisk;
use weir_commands::status::Status;
use weir_core::compat::Added;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, DiskState, Tier};
use weir_wire::{Subject, WarningCode, refusal};

use crate::lookup::find_node;
use crate::{Client, Progress, Result};

/// Status is asked this often for what a node should report with its next heartbeat.
const MAX_POLLS: u32 = 50;

/// What a command may destroy.
#[derive(Clone, Copy, Debug, Default)]
pub struct Permissions {
    /// It may format a disk that holds something else.
    pub overwrite: bool,
    /// It may give up a disk without which some data cannot be read.
    pub lose_data: bool,
}

/// One disk of one node, with the client of the node's cell.
pub struct NodeDisk<'a> {
    cell: &'a Client,
    pub node: &'a str,
    pub path: String,
}

impl<'a> NodeDisk<'a> {
    /// Names a disk that the node need not have yet.
    pub async fn at(client: &'a Client, node: &'a str, path: &str) -> Result<Self> {
        if !path.starts_with('/') {
            return Err(refusal!(InvalidRequest, "the node opens the path itself, so it must be absolute"));
        }
        Ok(Self { cell: client.cell_of_node(node).await?, node, path: path.into() })
    }

    /// `which` is a path, the number of a slow disk, or `flash`.
    pub async fn find(client: &'a Client, node: &'a str, which: &str) -> Result<(Self, DiskReport)> {
        let cell = client.cell_of_node(node).await?;
        // Every node has a disk, but a new leader has no report on any before the node's next heartbeat.
        let mut status = cell.status().await?;
        for _ in 0..MAX_POLLS {
            if !find_node(&status, node)?.disks.is_empty() {
                break;
            }
            status = cell.next_status().await?;
        }
        let disks = &find_node(&status, node)?.disks;
        let of_tier = |tier| disks.iter().filter(move |disk| disk.tier == tier);
        let found = match (which, which.parse::<usize>()) {
            _ if disks.is_empty() => {
                let down = refusal!(
                    NodeDown,
                    "{node} has not reported its disks to this controller: is it running?"
                );
                return Err(down.node(node));
            }
            (_, Ok(number)) => of_tier(Tier::Slow).nth(number),
            ("flash", _) if of_tier(Tier::Flash).count() > 1 => {
                return Err(refusal!(Ambiguous, "{node} has several flash disks: give a path").node(node));
            }
            ("flash", _) => of_tier(Tier::Flash).next(),
            (path, _) => disks.iter().find(|disk| disk.path == path),
        };
        let report = found.ok_or_else(|| {
            refusal!(NoSuchDisk, "{node} has no disk '{which}': see `weir disk list {node}`")
                .disk(node, which)
        })?;
        Ok((Self { cell, node, path: report.path.clone() }, report.clone()))
    }

    pub async fn order(&self, action: DiskAction) -> Result<()> {
        self.order_with(action, false).await
    }

    pub async fn remove(&self, lose_data: bool) -> Result<()> {
        self.order_with(DiskAction::Remove, lose_data).await
    }

    /// Adds the disk, and returns once the controller counts its space.
    pub async fn add(&self, tier: Tier, file_bytes: Option<u64>, may: Permissions) -> Result<()> {
        self.order_with(DiskAction::Add { tier, file_bytes, overwrite: may.overwrite }, may.lose_data)
            .await?;
        self.until_reported(|disk| !disk.state.is_lost()).await.map(drop)
    }

    async fn order_with(&self, action: DiskAction, lose_data: bool) -> Result<()> {
        let may_lose = lose_data && matches!(action, DiskAction::Add { .. } | DiskAction::Remove);
        let even_with_last_copies = if may_lose { Added::always(()) } else { Added::default() };
        let command = DiskCommand { path: self.path.clone(), action };
        self.cell.order(&CommandDisk { node: self.node.into(), command, even_with_last_copies }).await
    }

    /// The last report may be of the disk that had this path before, so a few heartbeats are waited for.
    pub async fn stays_draining(&self) -> Result<bool> {
        for _ in 0..MAX_POLLS / 5 {
            let status = self.cell.next_status().await?;
            let mut disks = find_node(&status, self.node)?.disks.iter();
            if disks.any(|disk| disk.path == self.path && disk.state == DiskState::Active) {
                return Ok(false);
            }
        }
        Ok(self.until_reported(|disk| !disk.state.is_lost()).await?.0.state == DiskState::Draining)
    }

    pub async fn until_empty(&self, tell: &dyn Fn(Progress)) -> Result<()> {
        let (Self { node, path, .. }, mut progress) = (self, Progress::default());
        let (mut disk, mut status) = self.until_reported(|disk| disk.state != DiskState::Active).await?;
        loop {
            if disk.state != DiskState::Draining {
                return Err(refusal!(Overtaken, "{path} is {} now", disk.state.name()).disk(node, path));
            } else if disk.used_bytes == 0 {
                return Ok(());
            } else if let Some(why) = status.warning_about(WarningCode::DiskDrainStuck, Subject::Node, node) {
                let why = why.message.trim_end_matches('.');
                return Err(refusal!(NoSpace, "{path} is not empty. {why}").disk(node, path));
            }
            tell(progress.note_left(disk.used_bytes));
            (disk, status) = self.until_reported(|_| true).await?;
        }
    }

    /// A node tells the controller of a change with its next heartbeat.
    async fn until_reported(
        &self,
        is_as_ordered: impl Fn(&DiskReport) -> bool,
    ) -> Result<(DiskReport, Status)> {
        let Self { cell, node, path } = self;
        for _ in 0..MAX_POLLS {
            let status = cell.next_status().await?;
            let mut disks = find_node(&status, node)?.disks.iter();
            if let Some(disk) = disks.find(|disk| disk.path == *path && is_as_ordered(disk)) {
                return Ok((disk.clone(), status));
            }
        }
        let late = refusal!(NoAnswer, "{node} has not reported the change to {path}: see `weir disk list`");
        Err(late.disk(node, path))
    }
}
