//! Checks an operator's command about one disk, before it is passed on to the disk's node.

use std::time::Duration;

use weir_commands::admin::CommandDisk;
use weir_core::NodeId;
use weir_core::size::usable_bytes;
use weir_host::Instant;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, Tier};
use weir_wire::{AdminError, refusal};

use super::{GivenUp, Membership, Node, Withdrawal};
use crate::context::Context;
use crate::extents::Extents;
use crate::records::Service;

/// A command waits this long for the facts that its check needs, which outlasts the silence that makes a node suspect
/// after a failover. Then it is checked against the worst that they could be.
const FACTS_AWAITED_FOR: Duration = Duration::from_secs(6);

impl Node {
    pub fn has_reported_disks_since(&self, then: Instant) -> bool {
        self.disks.reported_at > Some(then)
    }

    /// Returns the failed or missing disk that a command gives up. An addition gives up the one that had its path.
    pub fn disk_given_up_by(&self, DiskCommand { path, action }: &DiskCommand) -> Option<&DiskReport> {
        let gives_up = matches!(action, DiskAction::Add { .. } | DiskAction::Remove);
        self.disks.reports.iter().find(|disk| gives_up && disk.path == *path && disk.is_lacked())
    }
}

impl Membership {
    /// Whether a command that takes a node or a disk out of use should be asked again in a moment, when more is known.
    pub fn awaits_facts(&self, now: Instant) -> bool {
        // An unchecked node has been up since the term began.
        self.iter().any(|(_, node)| node.is_unchecked() && now - node.absent_since < FACTS_AWAITED_FOR)
    }

    /// Returns the node to pass the command to.
    pub fn admit_disk_command(
        &mut self,
        cx: &mut Context,
        extents: &Extents,
        call: &CommandDisk,
        check: impl FnOnce(&Self, Withdrawal) -> Result<(), AdminError>,
    ) -> Result<NodeId, AdminError> {
        let CommandDisk { node, command: DiskCommand { path, action }, even_with_last_copies } = call;
        let id = self.named(node)?;
        let reports = &self[id].disks.reports;
        let unreported = || {
            refusal!(NoSuchDisk, "{node} has not reported a disk {path}: see `weir disk list {node}`")
                .disk(node, path)
        };
        match action {
            DiskAction::Drain if reports.iter().all(|disk| disk.path != *path) => return Err(unreported()),
            DiskAction::Drain => {
                self.withdrawal_of(id, path).map_or(Ok(()), |it| check(self, it)).map_err(|it| {
                    it.reworded(|why| format!("{path} of {node} cannot be drained: {why}")).disk(node, path)
                })?;
                self.order_drain(cx, id, path, true);
            }
            DiskAction::Resume => self.order_drain(cx, id, path, false),
            DiskAction::Add { .. } | DiskAction::Remove if !self[id].heard => {
                return Err(refusal!(
                    NodeDown,
                    "{node} has not reported its disks to this controller: is it running?"
                )
                .node(node));
            }
            DiskAction::Add { .. } | DiskAction::Remove => {
                let lacked = self[id].disk_given_up_by(&call.command).map(|disk| disk.tier);
                if lacked.is_some() && even_with_last_copies.get().is_none() {
                    let what = format!("the disk that {node} had at {path}");
                    self.check_can_give_up(cx.now, extents, id, GivenUp::LackedDisks, &what)?;
                }
                if matches!(action, DiskAction::Add { overwrite: true, .. })
                    && even_with_last_copies.get().is_none()
                    && self[id].disks.strangers.contains_key(path)
                {
                    self.check_no_other_node_lacks(cx.now, id, path)?;
                }
                if lacked == Some(Tier::Flash) && self[id].disks.lacks_journal {
                    self.expect_loss_of_journal(id);
                }
            }
            DiskAction::InjectFailure => {}
        }
        Ok(id)
    }

    /// Returns what a drain of the disk would take out of use, if that could matter.
    fn withdrawal_of(&self, id: NodeId, path: &str) -> Option<Withdrawal> {
        let node = &self[id];
        let disk =
            node.disks.listed.iter().find(|disk| disk.path == path && disk.service == Service::Active)?;
        let is_last = node.listed(disk.tier, Service::Active).count() == 1;
        match disk.tier {
            Tier::Slow if is_last && !node.is_leaving() => Some(Withdrawal::Node(id)),
            Tier::Slow => Some(Withdrawal::Spindle(id, usable_bytes(disk.size_bytes))),
            Tier::Flash => is_last.then_some(Withdrawal::LastFlash(id)),
        }
    }
}
