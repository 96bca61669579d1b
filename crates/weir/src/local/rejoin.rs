//! Gives `weir node rejoin` for the nodes that `weir up` has started again, unless they have had [mounts](super::mounts).
//!
//! A controller may come only much later, so a [worker](super::job) does this. It never gives up last copies: such a
//! node waits for the other nodes that have them, or for an operator.

use std::path::Path;
use std::pin::pin;
use std::time::Duration;

use anyhow::Result;
use futures::future::{join_all, select};
use weir_admin::Client;
use weir_admin::disks::Permissions;
use weir_host::Host;

use super::Manifest;
use super::job::Job;
use super::process::{Liveness, Process};

const PAUSE: Duration = Duration::from_millis(500);
/// Each command asks for a status first, which is large in a large cluster.
const MOST_AT_ONCE: usize = 32;

/// Returns at once. `nodes` has the names and the processes of those that have just been started.
pub fn start_worker(host: &Host, root: &Path, nodes: &[(String, &Process)]) -> Result<()> {
    match nodes {
        [] => Ok(()),
        _ => Job { root, name: format!("rejoin-{:x}", host.random()) }.start(&nodes),
    }
}

pub async fn work(host: &Host, root: &Path) -> Result<()> {
    let (job, nodes) = Job::of_this_worker::<Vec<(String, Process)>>(root)?;
    let client = Manifest::load(root)?.client(host)?;
    let turns = tokio::sync::Semaphore::new(MOST_AT_ONCE);
    let ask = async |name: &str| {
        let _turn = turns.acquire().await?;
        anyhow::Ok(command(client.cell_of_node(name).await?, name).await?)
    };
    let see_to = async |(name, process): &(String, Process)| {
        let rejoined = async {
            while !ask(name).await.unwrap_or(false) {
                host.sleep(PAUSE).await;
            }
        };
        let ended = async {
            while process.life() == Liveness::Alive {
                host.sleep(PAUSE).await;
            }
        };
        select(pin!(rejoined), pin!(ended)).await;
    };
    join_all(nodes.iter().map(see_to)).await;
    job.leave_no_trace()
}

/// Returns whether the rejoin has been saved. The cluster's directory belongs to Weir, so whatever else lies at a disk's path
/// may be overwritten.
pub async fn command(cell: &Client, name: &str) -> weir_admin::Result<bool> {
    let rejoined = cell.rejoin_node(name, Permissions { overwrite: true, lose_data: false }).await?;
    Ok(rejoined.unconfirmed.is_none())
}
