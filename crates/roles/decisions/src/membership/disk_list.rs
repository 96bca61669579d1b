//! The list of a node's disks as the controller records it, and the drains that it has ordered.
//!
//! A drain counts from when it is ordered, and the order is repeated until a heartbeat shows it. So no other decision
//! has to wait for a node that may or may not have heard it.

use std::time::Duration;

use weir_core::NodeId;
use weir_core::compat::Added;
use weir_core::size::usable_bytes;
use weir_wire::types::disk::{DiskAction, DiskCommand, DiskReport, DiskState, Tier};

use super::{Membership, Node};
use crate::context::{Context, NodeCommand};
use crate::records::{DiskList, ListedDisk, Service};

const ORDER_REPEATED_EVERY: Duration = Duration::from_secs(2);

impl Node {
    pub(super) fn listed(&self, tier: Tier, service: Service) -> impl Iterator<Item = &ListedDisk> {
        self.disks.listed.iter().filter(move |disk| (disk.tier, disk.service) == (tier, service))
    }

    fn has(&self, tier: Tier, service: Service) -> bool {
        self.listed(tier, service).next().is_some()
    }

    pub fn has_active_spindle(&self) -> bool {
        self.has(Tier::Slow, Service::Active)
    }

    pub(super) fn has_spindle_for_new_pieces(&self) -> bool {
        self.listed(Tier::Slow, Service::Active).any(|disk| !self.disks.astray.contains(&disk.path))
    }

    /// Whether it would take new pieces if the paths of its spindles led to them again.
    pub fn awaits_paths(&self) -> bool {
        self.is_up() && !self.is_cordoned() && self.has_active_spindle() && !self.has_spindle_for_new_pieces()
    }

    pub(super) fn drains_its_last_spindles(&self) -> bool {
        !self.has_active_spindle()
            && (self.has(Tier::Slow, Service::Draining) || self.has(Tier::Slow, Service::DrainOrdered))
    }

    /// Whether it will refuse new data as soon as it has carried out its orders.
    pub(super) fn is_about_to_refuse_data(&self) -> bool {
        [Tier::Slow, Tier::Flash]
            .into_iter()
            .any(|tier| self.has(tier, Service::DrainOrdered) && !self.has(tier, Service::Active))
    }

    /// Returns what pieces may fill once it has carried out its orders.
    pub(super) fn usable_bytes(&self) -> u64 {
        let leaving = self.listed(Tier::Slow, Service::DrainOrdered).filter(|_| self.has_active_spindle());
        self.record
            .profile
            .usable_bytes
            .saturating_sub(leaving.map(|disk| usable_bytes(disk.size_bytes)).sum())
    }

    pub(super) fn is_ordered_to_drain(&self, disk: &DiskReport) -> bool {
        disk.state == DiskState::Active
            && self.listed(disk.tier, Service::DrainOrdered).any(|it| it.identity == disk.identity)
    }
}

impl Membership {
    /// Follows the reports of a heartbeat. A list that the node has not made durable is not recorded.
    pub(super) fn update_disk_list(&mut self, cx: &mut Context, id: NodeId, changes: Option<u64>) {
        let node = self.node_mut(id);
        let list = |disk: &DiskReport| ListedDisk {
            identity: disk.identity,
            path: disk.path.clone(),
            tier: disk.tier,
            size_bytes: disk.size_bytes,
            service: match disk.state {
                DiskState::Active if node.is_ordered_to_drain(disk) => Service::DrainOrdered,
                DiskState::Active => Service::Active,
                DiskState::Draining => Service::Draining,
                DiskState::Failed(_) | DiskState::Missing => Service::Lost,
            },
        };
        node.disks.listed = node.disks.reports.iter().filter(|disk| disk.is_member()).map(list).collect();
        if cx.now >= node.disks.next_order {
            for disk in node.disks.listed.iter().filter(|disk| disk.service == Service::DrainOrdered) {
                cx.send(
                    id,
                    NodeCommand::Disk(DiskCommand { path: disk.path.clone(), action: DiskAction::Drain }),
                );
                node.disks.next_order = cx.now + ORDER_REPEATED_EVERY;
            }
        }

        let list =
            changes.map(|changes| Added::always(DiskList { changes, disks: node.disks.listed.clone() }));
        if let Some(list) = list.filter(|list| *list != node.record.disk_list) {
            node.record.disk_list = list;
            node.record.forget_doubts();
            self.save_node(cx, id);
        }
    }

    /// Records that the disk at a path is to be drained, or calls that off.
    pub fn order_drain(&mut self, cx: &mut Context, id: NodeId, path: &str, is_ordered: bool) {
        let (from, to) = if is_ordered {
            (Service::Active, Service::DrainOrdered)
        } else {
            (Service::DrainOrdered, Service::Active)
        };
        let change = |disks: &mut [ListedDisk]| {
            disks
                .iter_mut()
                .find(|disk| disk.path == path && disk.service == from)
                .map(|disk| disk.service = to)
                .is_some()
        };
        let node = self.node_mut(id);
        if change(&mut node.disks.listed) {
            node.record.disk_list = std::mem::take(&mut node.record.disk_list).map(|mut list| {
                change(&mut list.disks);
                list
            });
            node.disks.next_order = cx.now + ORDER_REPEATED_EVERY;
            self.save_node(cx, id);
        }
    }
}
