//! A node's disks, as its heartbeats report them.
//!
//! The controller places pieces on nodes, not on disks. To it, a failed disk is a node that has become smaller and
//! lacks some pieces, and a draining disk is a smaller node with a list of pieces to move. It also keeps the disks'
//! error counts, which would otherwise start again from zero whenever their node did.

use std::collections::BTreeMap;
use std::time::Duration;

use rustc_hash::FxHashSet;
use weir_core::{DiskId, ExtentId, NodeId, PieceId};
use weir_host::Instant;
use weir_wire::control::NodeProfile;
use weir_wire::types::disk::{DiskReport, DiskState, Disks, Tier};

use super::{Membership, Node, Registration};
use crate::context::Context;
use crate::records::{DiskErrors, ListedDisk, NodeRecord};

/// A disk that fails every request must not cause a write to the metadata store for each.
const ERRORS_SAVED_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct NodeDisks {
    /// The reports in the node's last heartbeat.
    pub reports: Vec<DiskReport>,
    pub(super) reported_at: Option<Instant>,
    /// This is as in the node's record.
    pub(super) listed: Vec<ListedDisk>,
    /// When the drains that it has not reported are next ordered again.
    pub(super) next_order: Instant,
    pub evacuating: FxHashSet<PieceId>,
    pub refuses_new_data: bool,
    /// The paths that no longer lead to the disks in service at them.
    pub astray: Vec<String>,
    /// This is as in [`Disks::strangers`].
    pub(super) strangers: BTreeMap<String, DiskId>,
    /// Whether the node has started without its journal, and so refuses even a piece that replaces one of its own.
    pub lacks_journal: bool,
    /// The highest version that the node has seen switched on.
    pub cluster_version: u8,
    inventory_version: u64,
    errors_are_unsaved: bool,
    next_save: Instant,
}

impl NodeDisks {
    pub(super) fn of(record: &NodeRecord) -> Self {
        let listed = record.disk_list.get().map(|list| list.disks.clone()).unwrap_or_default();
        Self { listed, ..Self::default() }
    }

    pub(super) fn lacks_flash(&self) -> bool {
        let caches = |disk: &DiskReport| disk.tier == Tier::Flash && disk.state == DiskState::Active;
        !self.reports.is_empty() && !self.reports.iter().any(caches)
    }
}

/// What a heartbeat has shown to be new about a node's disks.
#[must_use]
pub struct DiskChange {
    /// The extents that have a piece which has joined or left the list of those to move off a draining disk.
    pub extents: Vec<ExtentId>,
    /// Whether the node may have lost pieces, or has begun or ceased to refuse new data.
    pub affects_node: bool,
}

impl Node {
    /// Returns the reports of the node's disks, with all the errors that are remembered. They leave out the identities,
    /// with which a guest could forge a journal's frames.
    pub fn disk_reports(&self) -> Vec<DiskReport> {
        let with_history = |report: &DiskReport| DiskReport {
            errors: self.errors_of(report).total(),
            identity: 0,
            state: if self.is_ordered_to_drain(report) { DiskState::Draining } else { report.state.clone() },
            ..report.clone()
        };
        self.disks.reports.iter().map(with_history).collect()
    }

    fn errors_of(&self, report: &DiskReport) -> DiskErrors {
        let known = self.record.disk_errors.iter().find(|errors| errors.identity == report.identity);
        known.cloned().unwrap_or_default().after(report)
    }

    pub fn has_lost_a_disk(&self) -> bool {
        self.disks.reports.iter().any(|disk| disk.tier == Tier::Slow && disk.is_lacked())
    }
}

impl Membership {
    pub fn update_disks(&mut self, cx: &mut Context, id: NodeId, disks: Disks) -> DiskChange {
        let node = self.node_mut(id);
        let standing = |node: &Node| {
            (node.takes_pieces(), node.takes_repairs(), node.counts_as_room(), node.usable_bytes())
        };
        let (before, lacked_flash) = (standing(node), node.disks.lacks_flash());
        let errors: Vec<_> = disks
            .each
            .iter()
            .map(|disk| node.errors_of(disk))
            .filter(|errors| errors.total().sum() > 0)
            .collect();
        node.disks.errors_are_unsaved |= errors != node.record.disk_errors;
        (node.record.disk_errors, node.disks.reports) = (errors, disks.each);
        node.disks.cluster_version = disks.cluster_version.get().copied().unwrap_or_default();
        node.disks.reported_at = Some(cx.now);
        node.disks.lacks_journal = disks.lacks_journal.get() == Some(&true);
        node.disks.astray = disks.astray.get().cloned().unwrap_or_default();
        node.disks.strangers = disks.strangers.get().cloned().unwrap_or_default();
        self.version += u64::from(self[id].disks.lacks_flash() != lacked_flash);
        self.update_disk_list(cx, id, disks.list_changes.get().copied());

        let node = self.node_mut(id);
        let evacuating: FxHashSet<PieceId> = disks.evacuating.into_iter().collect();
        let changed = evacuating.symmetric_difference(&node.disks.evacuating);
        let mut extents: Vec<_> = changed.filter_map(|piece| node.pieces.get(piece).copied()).collect();
        extents.sort_unstable();
        node.disks.evacuating = evacuating;
        let refusal_has_changed = std::mem::replace(&mut node.disks.refuses_new_data, disks.refuses_new_data)
            != disks.refuses_new_data
            || before != standing(node);
        let pieces_have_changed =
            std::mem::replace(&mut node.disks.inventory_version, disks.inventory_version)
                != disks.inventory_version;
        if pieces_have_changed {
            node.inventory.retake();
        }

        if node.disks.errors_are_unsaved && cx.now >= node.disks.next_save {
            (node.disks.errors_are_unsaved, node.disks.next_save) = (false, cx.now + ERRORS_SAVED_EVERY);
            self.save_node(cx, id);
        }
        DiskChange { extents, affects_node: refusal_has_changed || pieces_have_changed }
    }

    /// A disk has been added, or has failed or begun to drain. The node stays up.
    pub(super) fn resize_node(
        &mut self,
        cx: &mut Context,
        id: NodeId,
        profile: &NodeProfile,
    ) -> Registration {
        let node = self.node_mut(id);
        tracing::info!(
            node = node.name(),
            from = node.record.profile.capacity_bytes,
            to = profile.capacity_bytes,
            "a node's capacity has changed"
        );
        let has_shrunk = profile.usable_bytes < node.record.profile.usable_bytes;
        node.record.profile = profile.clone();
        self.save_node(cx, id);
        Registration::Resized { has_shrunk }
    }
}
