//! `weir disk`: the single disks of nodes, which are added, drained and removed while their node runs.

use anyhow::Result;
use serde_json::json;
use weir_admin::Client;
use weir_admin::disks::{NodeDisk, Permissions};
use weir_admin::lookup::find_node;
use weir_commands::status::Status;
use weir_core::size::Size;
use weir_wire::types::disk::{DiskAction, DiskState, Tier};

use crate::terminal::phrase::{percent, share};
use crate::terminal::{BAD, GOOD, Output, Table, WARNING, paint, progress_bar};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each disk, with its state and the errors that it has had
    List {
        /// Only this node's
        node: Option<String>,
    },
    /// Give a running node another disk, a new one in the place of one that it lacks, or a former one with its data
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
        // journal/bugs/two-paths.md.
        /// Erase it even if it holds something else
        #[arg(long)]
        overwrite: bool,
        /// Give up a disk that had this path even if some data cannot be read without it
        #[arg(long)]
        lose_data: bool,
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
    Remove {
        #[command(flatten)]
        which: Which,
        /// Go ahead even if some data cannot be read without the disk
        #[arg(long)]
        lose_data: bool,
    },
}

#[derive(clap::Args)]
pub struct Which {
    node: String,
    /// Its path, the number of a slow disk from 0, or `flash`
    disk: String,
}

impl Command {
    pub async fn run(self, client: &Client, output: Output) -> Result<()> {
        let (disk, outcome, advice) = match &self {
            Self::List { node } => return list(&client.status().await?, node.as_deref(), output),
            Self::Add { node, path, flash, size, overwrite, lose_data } => {
                let disk = NodeDisk::at(client, node, path).await?;
                let tier = if *flash { Tier::Flash } else { Tier::Slow };
                disk.add(
                    tier,
                    size.map(|size| size.0),
                    Permissions { overwrite: *overwrite, lose_data: *lose_data },
                )
                .await?;
                match disk.stays_draining().await? {
                    true => (disk, "draining", " `weir disk resume` puts it back in service."),
                    false => (disk, "in service", ""),
                }
            }
            Self::Drain { which, wait } => {
                let (disk, _) = NodeDisk::find(client, &which.node, &which.disk).await?;
                disk.order(DiskAction::Drain).await?;
                if *wait {
                    disk.until_empty(&progress_bar(format!("Draining {}", disk.path))).await?;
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
            Self::Remove { which, lose_data } => {
                let (disk, _) = NodeDisk::find(client, &which.node, &which.disk).await?;
                disk.remove(*lose_data).await?;
                (disk, "removed", " If the node's flags name it, take it out of them too.")
            }
        };
        let NodeDisk { node, path, .. } = disk;
        let result = json!({ "node": node, "path": path, "outcome": outcome });
        output.show(&result, || format!("Disk {path} of {node} is {outcome}.{advice}"))
    }
}

fn list(status: &Status, only: Option<&str>, output: Output) -> Result<()> {
    let nodes = match only {
        Some(name) => std::slice::from_ref(find_node(status, name)?),
        None => &status.nodes,
    };
    let all = || nodes.iter().flat_map(|node| node.disks.iter().map(move |disk| (&node.name, disk)));
    let listed: Vec<_> = nodes.iter().map(|node| json!({ "node": node.name, "disks": node.disks })).collect();
    output.show(&listed, || {
        let mut table =
            Table::new(["node", "path", "tier", "state", ">size", ">used", ">busy", ">latency", "errors"]);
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
                disk.latency_seconds.get().map_or("-".into(), |seconds| format!("{:.2} ms", seconds * 1e3)),
                disk.errors.to_string(),
            ]);
        }
        table.to_string()
    })
}
