//! The cell as an operator sees it.

mod dead_links;
mod disks;
mod encryption;
mod expiries;
mod failure_domains;
mod filling;
mod late_nodes;
mod lost_blocks;
mod missing_gateways;
mod narrowing;
mod node_space;
mod node_states;
mod recorders;
mod shut_outs;
mod slow_disks;
mod slow_volumes;
mod spares;
mod usage;
mod volumes;
mod warnings;

use std::collections::BTreeMap;

pub use expiries::Expiries;
pub use slow_disks::SlowDisks;
pub use slow_volumes::SlowVolumes;
pub use spares::Spares;
pub use usage::Ledger;
use weir_commands::status::{ClientLoad, NO_BOUND_SECONDS, NodeReport, NodeSpace, SpaceReport, Status};
use weir_commands::volumes::Compression;
use weir_core::compat::Added;
use weir_core::{Expiry, NodeId, Policy, Scheme};
use weir_wire::types::NodeLoad;

use crate::extents::share_of;
use crate::membership::Node;
use crate::space::Sum;
use crate::state::ControllerState;

impl ControllerState {
    pub fn status(&mut self) -> Status {
        self.space.read_levels();
        self.update_admission();
        self.settle_node_states(self.best_panel().as_ref());
        let forecast = self.repair_forecast();
        let live = self.sessions.values().filter(|session| session.steady_for(self.cx.now).is_some());
        let load = live.fold(ClientLoad::default(), |sum, session| sum.plus(&session.traffic.load));
        let listed = self.nodes.iter().filter(|(_, node)| !node.record.forgotten || !node.pieces.is_empty());
        let free = |copies: u8| (copies.to_string(), self.offered_bytes(copies));
        let space = Policy::COPIES.map(|copies| (copies, self.space_report(copies)));
        let node_spaces = space.map(|(copies, whole)| (copies, self.node_spaces(copies, &whole)));
        let space_of = |id| node_spaces.iter().map(|(copies, all)| (copies.to_string(), all[&id])).collect();
        let (version, sums) = (self.cell.cluster_version(), self.space.sums(&self.volumes));
        Status {
            active_controller: self.cx.config.name.clone(),
            term: self.cx.term,
            upgrade: self.upgrade_report(),
            free_bytes: Policy::COPIES.map(free).into(),
            free_once_striped_bytes: Policy::COPIES
                .map(|copies| {
                    (
                        copies.to_string(),
                        self.space.writable_once_striped_bytes(self.backlog(), &self.volumes, copies),
                    )
                })
                .into(),
            encryption: self.encryption_report(),
            credit_bytes: Added::always(self.credit_bytes()),
            converting_bytes: self.rewrites.converting_bytes(None),
            unsorted_bytes: Added::if_switched_on(version, self.rewrites.flushes.old_bytes),
            compression: Added::if_switched_on(
                version,
                Compression {
                    plain_bytes: sums.get(Sum::PlainBytes),
                    saved_bytes: sums.get(Sum::SavedBytes),
                },
            ),
            space: space.map(|(copies, whole)| (copies.to_string(), whole)).into(),
            degraded_bytes: forecast.degraded_bytes,
            unrepairable_bytes: self.unrepairable_bytes(),
            redundancy_bound_seconds: forecast
                .bound
                .as_ref()
                .map_or(NO_BOUND_SECONDS, |bound| bound.as_secs_f64().ceil() as u64),
            redundancy_estimate_seconds: forecast.estimate.map(|time| time.as_secs_f64().ceil() as u64),
            no_bound_reason: forecast.bound.err(),
            repaired_bytes: self.repairs.repaired_bytes(),
            rebalance: self.rebalancing.report(),
            scrub: self.scrubbing.report(),
            counters: self.counters,
            latencies: self.latencies.clone(),
            load,
            volumes: self.volumes.heads() as u64,
            snapshots: self.versions.snapshots_report(&self.volumes),
            deleted: self.trash.deleted_report(&self.volumes),
            backups: weir_core::compat::Added::if_switched_on(
                self.cell.cluster_version(),
                self.backups_report(),
            ),
            mirrors: weir_core::compat::Added::if_switched_on(
                self.cell.cluster_version(),
                self.mirrors_report(),
            ),
            moves: weir_core::compat::Added::if_switched_on(
                self.cell.cluster_version(),
                self.moves_report(
                    self.space.is_about_to_refuse(&self.volumes) || self.filling_warning().is_some(),
                ),
            ),
            extents: self.extents.len() as u64,
            gateways: self.sessions.renewing_gateways(self.cx.now),
            nodes: listed.map(|(id, node)| self.node_report(id, node, space_of(id))).collect(),
            warnings: self.warnings(),
        }
    }

    pub fn due_certificates(&self) -> Vec<Expiry> {
        self.expiries.due(self.cx.now).collect()
    }

    pub fn running_gateways(&self) -> Option<Vec<String>> {
        self.sessions.running_gateways(self.cx.now)
    }

    fn node_report(&self, id: NodeId, node: &Node, space: BTreeMap<String, NodeSpace>) -> NodeReport {
        NodeReport {
            name: node.name().into(),
            domain: node.domain.clone(),
            state: node_states::shown_state(node),
            draining: node.record.draining,
            maintenance_seconds: node.record.maintenance.map(|left| left.as_secs() + 1),
            incarnation: node.record.incarnation,
            spindles: node.record.profile.spindles,
            capacity_bytes: node.record.profile.capacity_bytes,
            // A drain cannot move what this store has no record of, so it must not wait for that.
            // But it must wait for credit, which may have been used.
            used_bytes: self.space.map().used_bytes(id)
                + if node.record.draining { self.credits.bytes_on(id) } else { 0 }
                - if node.record.draining { self.space.foreign_bytes_on(id) } else { 0 },
            striped_bytes: node.striped_bytes,
            flash_bytes: node.record.profile.flash_bytes,
            load: if node.answers(self.cx.now) { node.load } else { NodeLoad::default() },
            disks: node.disk_reports(),
            space,
        }
    }

    fn space_report(&self, copies: u8) -> SpaceReport {
        let (mut used_bytes, mut pending_free_bytes, mut metadata_bytes) = (0, 0, 0);
        for (id, node) in self.nodes.iter().filter(|(_, node)| node.counts_as_room()) {
            let profile = &node.record.profile;
            used_bytes += self.space.map().used_bytes(id).min(profile.usable_bytes);
            pending_free_bytes += self.space.pending_free_bytes_on(id);
            metadata_bytes += profile.capacity_bytes - profile.usable_bytes;
        }
        let free = self.space.map().breakdown(Scheme::Copies(copies));
        let writable_bytes = self.offered_bytes(copies).min(free.usable_bytes);
        // Owners count garbage on all of an extent's pieces, and some of those may be on nodes that have left.
        let held_bytes = used_bytes.saturating_sub(pending_free_bytes).min(self.extents.raw_bytes());
        let dead_bytes = share_of(self.volumes.garbage_bytes(), held_bytes, self.extents.raw_bytes());
        let garbage_bytes = (dead_bytes + pending_free_bytes).min(used_bytes);
        SpaceReport {
            stored_bytes: used_bytes - garbage_bytes,
            garbage_bytes,
            writable_bytes,
            redundancy_bytes: free.redundancy_bytes,
            headroom_bytes: free.headroom_bytes,
            stranded_bytes: free.stranded_bytes,
            reserve_bytes: free.reserve_bytes + metadata_bytes + (free.usable_bytes - writable_bytes),
        }
    }
}
