//! Lets nodes rejoin, and follows their drains. The client must be that of the node's cell.

use serde::Serialize;
use weir_commands::admin::{CommandDisk, DrainNode, GetSavedStatus, SavedStatus};
use weir_commands::recovery::RejoinNode;
use weir_commands::status::NodeReport;
use weir_core::compat::Gate;
use weir_wire::types::NodeState;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport};
use weir_wire::{AdminError, ErrorCode, Subject, WarningCode, refusal};

use crate::client::STATUS_POLL_INTERVAL;
use crate::disks::{Permissions, check_is_rebuilt, check_others_are_whole};
use crate::extents::in_cell;
use crate::lookup::{find_node, is_led_by_this_release};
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
        if !self.is_led_by_this_release().await? {
            return self.rejoin_under_last_release(name, may).await;
        }
        let Permissions { overwrite, lose_data: even_with_last_copies } = may;
        let call = RejoinNode { gate: Gate::early(), name: name.into(), overwrite, even_with_last_copies };
        let (left_out, unconfirmed) = match self.order(&call).await {
            Err(unsaved) if unsaved.code == ErrorCode::Unconfirmed => (Vec::new(), Some(unsaved)),
            outcome => (outcome?, None),
        };
        Ok(Rejoined { name: name.into(), left_out, unconfirmed })
    }

    /// A controller of 0.2.0 has let the node in on its new disks, but gives those no data. It takes a removal without a path
    /// for the word that the former ones are gone.
    async fn rejoin_under_last_release(&self, name: &str, may: Permissions) -> Result<Rejoined> {
        let status = self.status().await?;
        let node = find_node(&status, name)?;
        if node.state != NodeState::Up {
            return Err(refusal!(NodeDown, "{name} is not up: start it, and see `weir status`").node(name));
        }
        if node.disks.iter().any(DiskReport::is_lacked) {
            let why = refusal!(
                NeedsUpgrade,
                "the active controller has release 0.2.0, which gives up single disks only by `weir disk remove`"
            );
            return Err(why.node(name));
        }
        if !may.lose_data {
            let extents = in_cell(self).await?;
            check_others_are_whole(&status, name, "the former disks")
                .and_then(|()| check_is_rebuilt(&status, &extents, name))
                .map_err(|why| why.node(name))?;
        }
        let command = DiskCommand { path: String::new(), action: DiskAction::Remove };
        self.order(&CommandDisk { node: name.into(), command, even_with_last_copies: Default::default() })
            .await?;
        Ok(Rejoined { name: name.into(), left_out: Vec::new(), unconfirmed: None })
    }

    pub async fn check_can_rejoin_nodes(&self) -> Result<()> {
        if !self.is_led_by_this_release().await? {
            return Err(refusal!(
                NeedsUpgrade,
                "the active controller has release 0.2.0, which takes a node's new disks by rules of its own: see \
                 `weir status`"
            ));
        }
        Ok(())
    }

    pub(crate) async fn is_led_by_this_release(&self) -> Result<bool> {
        Ok(is_led_by_this_release(&self.status().await?))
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
