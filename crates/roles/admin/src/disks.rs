//! Adds, drains and removes the single disks of a running node.

use weir_commands::admin::{CommandDisk, CommandDiskIfHarmless};
use weir_commands::status::{NodeReport, Status};
use weir_core::compat::{Added, Gate};
use weir_wire::types::NodeState;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, DiskState, Tier};
use weir_wire::{ErrorCode, Subject, WarningCode, refusal};

use crate::extents::Extent;
use crate::lookup::{find_node, is_led_by_this_release};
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
        let command = DiskCommand { path: self.path.clone(), action };
        let call = CommandDisk { node: self.node.into(), command, even_with_last_copies: Added::default() };
        if !matches!(action, DiskAction::Add { .. } | DiskAction::Remove) {
            return self.cell.order(&call).await;
        } else if !lose_data {
            return self.order_if_harmless(call).await;
        }
        // A controller of release 0.2.0 could not read the flag.
        let even_with_last_copies = match self.cell.is_led_by_this_release().await? {
            true => Added::new(Gate::early(), ()),
            false => Added::default(),
        };
        self.cell.order(&CommandDisk { even_with_last_copies, ..call }).await
    }

    /// Until the upgrade is finished, a controller of release 0.2.0 may take over at any moment, and would not look for last copies.
    async fn order_if_harmless(&self, call: CommandDisk) -> Result<()> {
        let status = self.cell.status().await?;
        let is_finished = Gate::<10>::open(status.upgrade.cluster_version).is_ok();
        if is_finished || is_harmless(find_node(&status, self.node)?, &call.command) {
            return self.cell.order(&call).await;
        }
        if is_led_by_this_release(&status) {
            match self.cell.order(&CommandDiskIfHarmless { gate: Gate::early(), call }).await {
                Err(why) if why.code == ErrorCode::NeedsUpgrade && !why.class.may_have_changed() => {}
                outcome => return outcome,
            }
        }
        let Self { node, path, .. } = self;
        Err(refusal!(
            LastCopy,
            "{path} of {node} may have the last copy of data, and the active controller is too old to be asked: \
             upgrade the controllers, drain the disk if it works, or add --lose-data"
        )
        .disk(node, path))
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

/// Status lags, so it cannot show that other nodes have copies, or that a disk still works. But one that has been drained stays empty.
fn is_harmless(node: &NodeReport, DiskCommand { path, action }: &DiskCommand) -> bool {
    let mut given_up = node.disks.iter().filter(|disk| disk.path == *path && disk.is_member());
    node.state == NodeState::Up
        && !node.disks.is_empty()
        && !matches!(action, DiskAction::Add { overwrite: true, .. })
        && given_up.all(|disk| disk.state == DiskState::Draining && disk.used_bytes == 0)
}

pub(crate) fn check_others_are_whole(status: &Status, node: &str, disks: &str) -> Result<()> {
    let is_whole = |other: &NodeReport| {
        other.state == NodeState::Up
            && !other.disks.is_empty()
            && !other.disks.iter().any(DiskReport::is_lacked)
    };
    let doubt = match status.nodes.iter().find(|other| other.name != node && !is_whole(other)) {
        Some(other) => format!("{} is away or lacks a disk", other.name),
        None if emptied_nodes(status).is_some_and(|names| names != node) => {
            "another node has come back on other disks".into()
        }
        None if status.warnings.iter().any(|it| it.message.contains("too few good pieces")) => {
            "some extents have too few good pieces".into()
        }
        None => return Ok(()),
    };
    Err(refusal!(
        LastCopy,
        "{disks} of {node} may have the last copy of data, since {doubt}, and a controller of release 0.2.0 cannot tell: \
         bring back what is away, upgrade the controllers, or add --lose-data"
    ))
}

/// The warnings of 0.2.0 have no codes, and nothing else shows that it has let a node in on other disks.
fn emptied_nodes(status: &Status) -> Option<&str> {
    status.warnings.iter().find_map(|it| Some(it.message.split_once(" came back on other disks")?.0))
}

/// 0.2.0 does not warn of an open extent that has no copy left. But it gives an emptied node no new piece, so that node's former
/// disks are of no use once no extent names it.
pub(crate) fn check_is_rebuilt(status: &Status, extents: &[Extent], node: &str) -> Result<()> {
    let left = extents.iter().filter(|it| it.nodes.iter().any(|holder| holder == node)).count();
    if left == 0 || emptied_nodes(status) != Some(node) {
        return Ok(());
    }
    Err(refusal!(
        LastCopy,
        "the former disks of {node} may have the last copy of data, since {left} of their pieces have not been rebuilt, \
         and a controller of release 0.2.0 cannot tell: wait for the rebuild, upgrade the controllers, or add --lose-data"
    ))
}

#[cfg(test)]
mod tests {
    use weir_wire::warning;

    use super::*;

    #[test]
    fn the_words_of_the_last_release_keep_a_node_from_giving_up_last_copies() {
        let allows = |text: &str| {
            let status = Status { warnings: vec![warning!(Unknown, "{text}")], ..Status::default() };
            check_others_are_whole(&status, "n2", "the former disks").is_ok()
        };
        let emptied = ["n2", "n2, n4", "n20"].map(|names| {
            allows(&format!("{names} came back on other disks, which are not mounted as before"))
        });
        assert_eq!(emptied, [true, false, false]);
        assert!(!allows("3 extents of disk have too few good pieces left to be rebuilt, so no bound holds"));
    }

    #[test]
    fn an_emptied_node_rejoins_under_the_last_release_only_once_its_pieces_have_been_rebuilt() {
        let warnings =
            vec![warning!(Unknown, "n2 came back on other disks, which are not mounted as before")];
        let status = Status { warnings, ..Status::default() };
        let allows = |nodes: [&str; 2]| {
            let extent = Extent { id: "1.0".into(), piece_bytes: 1, nodes: nodes.map(String::from).into() };
            check_is_rebuilt(&status, &[extent], "n2").is_ok()
        };
        assert_eq!([["n1", "n2"], ["n1", "n3"]].map(allows), [false, true]);
    }
}
