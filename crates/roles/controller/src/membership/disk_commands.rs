//! Checks an operator's command about one disk, before it is passed on to the disk's node.

use std::time::Duration;

use weir_core::NodeId;
use weir_core::size::usable_bytes;
use weir_host::Instant;
use weir_wire::admin::CommandDisk;
use weir_wire::disk::{DiskAction, DiskCommand, DiskReport, Tier};
use weir_wire::{AdminError, refusal};

use super::disk_list::Service;
use super::{GivenUp, Membership, Node};
use crate::context::Context;
use crate::extents::Extents;
use crate::ownership::Volumes;
use crate::space::SpaceAccounts;

/// A command waits this long for the facts that its check needs, which outlasts the silence that makes a node suspect
/// after a failover. Then it is checked against the worst that they could be.
const FACTS_AWAITED_FOR: Duration = Duration::from_secs(6);

impl Node {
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
        volumes: &Volumes,
        space: &SpaceAccounts,
        extents: &Extents,
        call: &CommandDisk,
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
                self.check_can_drain_disk(volumes, space, id, path).map_err(|it| {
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
                {
                    self.check_no_other_node_lacks(cx.now, id, path)?;
                }
                if lacked == Some(Tier::Flash) && self[id].disks.lacks_journal {
                    self.expect_loss_of_journal(id);
                }
                if *action != DiskAction::Remove && self.node_mut(id).record.expect_other_file_at(path) {
                    self.save_node(cx, id);
                }
            }
            DiskAction::InjectFailure => {}
        }
        Ok(id)
    }

    /// Fails if the cell could not do without the disk.
    fn check_can_drain_disk(
        &self,
        volumes: &Volumes,
        space: &SpaceAccounts,
        id: NodeId,
        path: &str,
    ) -> Result<(), AdminError> {
        let node = &self[id];
        let active =
            node.disks.listed.iter().find(|disk| disk.path == path && disk.service == Service::Active);
        let Some(disk) = active else { return Ok(()) };
        let is_last = node.listed(disk.tier, Service::Active).count() == 1;
        match disk.tier {
            Tier::Slow if is_last && !node.is_leaving() => self.check_can_do_without(volumes, space, id),
            Tier::Slow => space.check_can_shrink(volumes, id, usable_bytes(disk.size_bytes)),
            Tier::Flash if is_last => self.can_spare_a_journal(volumes, space, id),
            Tier::Flash => Ok(()),
        }
    }

    /// A node without flash takes no appends. After the losses that a policy survives, a takeover must still find
    /// enough other nodes to bring a log's tail to its full count, or the volume could not even be read.
    fn can_spare_a_journal(
        &self,
        volumes: &Volumes,
        space: &SpaceAccounts,
        id: NodeId,
    ) -> Result<(), AdminError> {
        let Some(copies) = volumes.copies_in_use().map(usize::from).max() else { return Ok(()) };
        let paused = self
            .iter()
            .filter(|&(other, node)| {
                other != id && node.counts_as_room() && (!node.takes_pieces() || node.is_unchecked())
            })
            .count();
        let (needed, others) = (2 * copies - 1, space.domains().saturating_sub(paused + 1));
        if others >= needed {
            return Ok(());
        }
        Err(refusal!(
            TooFewFailureDomains,
            "it is the node's only flash, and volumes with {copies} copies need {needed} other failure domains \
             that take writes, where there are {others}. Add the new flash device first"
        ))
    }
}
