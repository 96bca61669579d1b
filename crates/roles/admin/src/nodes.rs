//! Lets nodes rejoin, and follows their drains. The client must be that of the node's cell.

use serde::Serialize;
use weir_commands::admin::{DrainNode, GetSavedStatus, SavedStatus};
use weir_commands::recovery::RejoinNode;
use weir_commands::status::NodeReport;
use weir_core::compat::Gate;
use weir_wire::types::NodeState;
use weir_wire::{AdminError, ErrorCode, Subject, WarningCode, refusal};

use crate::client::STATUS_POLL_INTERVAL;
use crate::disks::Permissions;
use crate::lookup::find_node;
use crate::{Client, Progress, Result};

#[derive(Debug, Serialize)]
pub struct Rejoined {
    pub name: String,
    /// Why some of the disks that it has are not used.
    pub left_out: Vec<AdminError>,
    /// This is set if too few nodes have saved the rejoin. The recovery of an old store would then undo it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unconfirmed: Option<AdminError>,
}

impl Client {
    /// Has a running node give up the disks that it lacks, and use those that it has.
    pub async fn rejoin_node(&self, name: &str, may: Permissions) -> Result<Rejoined> {
        let Permissions { overwrite, lose_data: even_with_last_copies } = may;
        let call = RejoinNode { gate: Gate::early(), name: name.into(), overwrite, even_with_last_copies };
        let (left_out, unconfirmed) = match self.order(&call).await {
            Err(unsaved) if unsaved.code == ErrorCode::Unconfirmed => (Vec::new(), Some(unsaved)),
            outcome => (outcome?, None),
        };
        Ok(Rejoined { name: name.into(), left_out, unconfirmed })
    }

    async fn saved_status(&self) -> Result<SavedStatus> {
        self.ask(&GetSavedStatus { gate: Gate::early() }).await
    }

    /// Drains a node, and waits until it is empty. A leader that could not say so is not told to begin.
    pub async fn drain_node(&self, name: &str, tell: &dyn Fn(Progress)) -> Result<NodeReport> {
        self.saved_status().await?;
        self.order(&DrainNode { name: name.into() }).await?;
        self.until_node_is_empty(name, tell).await
    }

    /// Waits until a draining node is empty, and returns its last report. The node may be erased on that word.
    pub async fn until_node_is_empty(&self, name: &str, tell: &dyn Fn(Progress)) -> Result<NodeReport> {
        let (mut progress, mut left_bytes) = (Progress::default(), 0);
        loop {
            self.host().sleep(STATUS_POLL_INTERVAL).await;
            let SavedStatus { status, nodes_on_credit } = self.saved_status().await?;
            let node = find_node(&status, name)?;
            if !node.draining {
                return Err(refusal!(Overtaken, "{name} is no longer being drained").node(name));
            } else if node.used_bytes == 0 && !nodes_on_credit.contains(&node.name) {
                return Ok(node.clone());
            } else if node.state == NodeState::Lost {
                let lost = refusal!(NodeLost, "{name} was lost while draining: its pieces are being rebuilt");
                return Err(lost.node(name));
            } else if let Some(why) = status.warning_about(WarningCode::NodeDrainStuck, Subject::Node, name) {
                let why = why.message.trim_end_matches('.');
                return Err(refusal!(NoSpace, "{name} is not empty. {why}").node(name));
            } else if std::mem::replace(&mut left_bytes, node.used_bytes) != node.used_bytes {
                tell(progress.note_left(left_bytes));
            }
        }
    }
}
