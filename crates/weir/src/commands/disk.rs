//! `weir disk`: the single disks of nodes, which are added, drained and removed while their node runs.

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use weir_admin::Client;
use weir_core::size::Size;
use weir_wire::admin::CommandDisk;
use weir_wire::disk::{DiskAction, DiskCommand, DiskReport, DiskState, Tier};
use weir_wire::status::Status;
use weir_wire::{Subject, Warning, WarningCode};

use super::node::find;
use crate::terminal::phrase::{percent, share};
use crate::terminal::{BAD, GOOD, Output, Progress, ProgressUpdate, Table, Unit, WARNING, paint};

/// Status is asked this often for what a node should report with its next heartbeat.
const MAX_POLLS: u32 = 50;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each disk, with its state and the errors that it has had
    List {
        /// Only this node's
        node: Option<String>,
    },
    /// Give a running node another disk, or a new one in the place of one that has failed
    Add {
        node: String,
        /// A block device, a file or a mount point, on the node's machine
        path: String,
        /// It is flash, for the journal and the cache
        #[arg(long)]
        flash: bool,
        /// Create a file of this size
        #[arg(long, value_name = "SIZE")]
        size: Option<Size>,
        // It saves erasing a used disk by hand, a gain that has not been measured. It is off because a wrong path
        // would then destroy somebody's data. Turn it on once the refusal has named the disk that is meant. See
        // journal/bug-two-paths.md.
        /// Erase it even if it holds something else
        #[arg(long)]
        overwrite: bool,
    },
    /// Move everything off a disk, with no dip in redundancy
    Drain {
        #[command(flatten)]
        which: Which,
        /// Return only when the disk is empty. The move goes on if this command is interrupted
        #[arg(long)]
        wait: bool,
    },
    /// End the drain of a disk
    Resume(Which),
    /// Let go of a disk that has been drained, has failed or is missing
    Remove(Which),
}

#[derive(clap::Args)]
pub struct Which {
    node: String,
    /// Its path, the number of a slow disk from 0, or `flash`
    disk: String,
}

/// One disk of one node, with the client of the node's cell.
pub struct NodeDisk<'a> {
    cell: &'a Client,
    node: &'a str,
    path: String,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (disk, outcome, advice) = match &self {
            Self::List { node } => return list(&client.status().await?, node.as_deref(), output),
            Self::Add { node, path, flash, size, overwrite } => {
                ensure!(path.starts_with('/'), "the node opens the path itself, so it must be absolute");
                let disk = NodeDisk { cell: client.cell_of_node(node).await?, node, path: path.clone() };
                let tier = if *flash { Tier::Flash } else { Tier::Slow };
                disk.add(tier, size.map(|size| size.0), *overwrite).await?;
                match disk.stays_draining().await? {
                    true => (disk, "draining", " `weir disk resume` puts it back in service."),
                    false => (disk, "in service", ""),
                }
            }
            Self::Drain { which, wait } => {
                let (disk, _) = NodeDisk::find(client, &which.node, &which.disk).await?;
                disk.order(DiskAction::Drain).await?;
                if *wait {
                    disk.until_empty().await?;
                    (disk, "empty", " `weir disk remove` lets go of it.")
                } else {
                    (disk, "draining", " `weir disk list` shows how far.")
                }
            }
            Self::Resume(which) => {
                let (disk, _) = NodeDisk::find(client, &which.node, &which.disk).await?;
                disk.order(DiskAction::Resume).await?;
                (disk, "in service", "")
            }
            Self::Remove(which) => {
                let (disk, _) = NodeDisk::find(client, &which.node, &which.disk).await?;
                disk.order(DiskAction::Remove).await?;
                (disk, "removed", " If the node's flags name it, take it out of them too.")
            }
        };
        let NodeDisk { node, path, .. } = disk;
        let result = json!({ "node": node, "path": path, "outcome": outcome });
        output.show(&result, || format!("Disk {path} of {node} is {outcome}.{advice}"))
    }
}

impl<'a> NodeDisk<'a> {
    /// `which` is a path, the number of a slow disk, or `flash`.
    pub async fn find(client: &'a Client, node: &'a str, which: &str) -> Result<(Self, DiskReport)> {
        let cell = client.cell_of_node(node).await?;
        // Every node has a disk, but a new leader knows of none before the node's next heartbeat.
        let mut status = cell.status().await?;
        for _ in 0..MAX_POLLS {
            if !find(&status, node)?.disks.is_empty() {
                break;
            }
            status = cell.next_status().await?;
        }
        let disks = &find(&status, node)?.disks;
        ensure!(!disks.is_empty(), "{node} has not reported its disks to this controller: is it running?");
        let of_tier = |tier| disks.iter().filter(move |disk| disk.tier == tier);
        let found = match (which, which.parse::<usize>()) {
            (_, Ok(number)) => of_tier(Tier::Slow).nth(number),
            ("flash", _) if of_tier(Tier::Flash).count() > 1 => {
                bail!("{node} has several flash disks: give a path")
            }
            ("flash", _) => of_tier(Tier::Flash).next(),
            (path, _) => disks.iter().find(|disk| disk.path == path),
        };
        let report =
            found.with_context(|| format!("{node} has no disk '{which}': see `weir disk list {node}`"))?;
        Ok((Self { cell, node, path: report.path.clone() }, report.clone()))
    }

    pub async fn order(&self, action: DiskAction) -> Result<()> {
        let command = DiskCommand { path: self.path.clone(), action };
        Ok(self.cell.order(&CommandDisk { node: self.node.into(), command }).await?)
    }

    /// Adds the disk, and returns once the controller counts its space.
    pub async fn add(&self, tier: Tier, file_bytes: Option<u64>, overwrite: bool) -> Result<()> {
        self.order(DiskAction::Add { tier, file_bytes, overwrite }).await?;
        self.until_reported(|disk| !disk.state.is_lost()).await.map(drop)
    }

    /// The last report may be of the disk that had this path before, so a few heartbeats are waited for.
    async fn stays_draining(&self) -> Result<bool> {
        for _ in 0..MAX_POLLS / 5 {
            let status = self.cell.next_status().await?;
            let mut disks = find(&status, self.node)?.disks.iter();
            if disks.any(|disk| disk.path == self.path && disk.state == DiskState::Active) {
                return Ok(false);
            }
        }
        Ok(self.until_reported(|disk| !disk.state.is_lost()).await?.0.state == DiskState::Draining)
    }

    pub async fn until_empty(&self) -> Result<()> {
        let (mut disk, mut warnings) = self.until_reported(|disk| disk.state != DiskState::Active).await?;
        let (progress, total) = (Progress::default(), disk.used_bytes);
        loop {
            ensure!(disk.state == DiskState::Draining, "{} is {} now", self.path, disk.state.name());
            if disk.used_bytes == 0 {
                return Ok(());
            }
            if let Some(why) = warnings.iter().find(|warning| {
                warning.code == WarningCode::DiskDrainStuck && warning.is_about(Subject::Node, self.node)
            }) {
                bail!("{} is not empty. {}", self.path, why.message.trim_end_matches('.'));
            }
            let done = total.saturating_sub(disk.used_bytes);
            progress.show(ProgressUpdate {
                doing: format!("Draining {}", self.path),
                done,
                total,
                unit: Unit::Bytes,
            });
            (disk, warnings) = self.until_reported(|_| true).await?;
        }
    }

    /// A node tells the controller of a change with its next heartbeat. Returns the cell's warnings too.
    async fn until_reported(
        &self,
        is_as_ordered: impl Fn(&DiskReport) -> bool,
    ) -> Result<(DiskReport, Vec<Warning>)> {
        for _ in 0..MAX_POLLS {
            let status = self.cell.next_status().await?;
            let mut disks = find(&status, self.node)?.disks.iter();
            if let Some(disk) = disks.find(|disk| disk.path == self.path && is_as_ordered(disk)) {
                return Ok((disk.clone(), status.warnings));
            }
        }
        bail!("{} has not reported the change to {}: see `weir disk list`", self.node, self.path)
    }
}

fn list(status: &Status, only: Option<&str>, output: Output) -> Result<()> {
    let nodes = match only {
        Some(name) => std::slice::from_ref(find(status, name)?),
        None => &status.nodes,
    };
    let all = || nodes.iter().flat_map(|node| node.disks.iter().map(move |disk| (&node.name, disk)));
    let listed: Vec<_> = nodes.iter().map(|node| json!({ "node": node.name, "disks": node.disks })).collect();
    output.show(&listed, || {
        let mut table = Table::new(["node", "path", "tier", "state", ">size", ">used", ">busy", "errors"]);
        for (node, disk) in all() {
            let style = match disk.state {
                DiskState::Active => GOOD,
                DiskState::Draining => WARNING,
                DiskState::Failed(_) | DiskState::Missing => BAD,
            };
            table.row(vec![
                node.clone(),
                disk.path.clone(),
                disk.tier.name().into(),
                paint(style, disk.state.name()),
                Size(disk.size_bytes).to_string(),
                percent(share(disk.used_bytes, disk.size_bytes)),
                percent(disk.busy_share.into()),
                disk.errors.to_string(),
            ]);
        }
        table.to_string()
    })
}
