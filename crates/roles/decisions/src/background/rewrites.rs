//! The queues of extents that are to get a whole new layout: by encoding, by squeezing, by a refit, or for a new policy.

use weir_core::{ExtentId, ExtentSpan, NodeId};
use weir_host::Instant;
use weir_placement::Nodes;

use super::conversion::Conversions;
use super::encoding::Encoding;
use super::flushes::Flushes;
use super::optional_pace::OptionalPace;
use super::refits::Refits;
use super::squeezing::Squeezing;
use super::unsorted::Unsorted;
use super::{FailureCause, Job, Jobs, Kind, Repairs, Resources};
use crate::cell_info::CellInfo;
use crate::context::Context;
use crate::extents::Extents;
use crate::membership::Membership;
use crate::ownership::Volumes;
use crate::space::{Backlog, SpaceAccounts};
use crate::versions::Versions;

const JOBS_PER_NODE: (usize, usize) = (2, 8);

/// The four kinds of rewrite share the nodes' time, and an extent that leaves the table leaves their queues.
#[derive(Default)]
pub struct Rewrites {
    pub(super) encoding: Encoding,
    pub(super) squeezing: Squeezing,
    pub(super) conversions: Conversions,
    pub(super) optional_pace: OptionalPace,
    pub flushes: Flushes,
    pub refits: Refits,
    pub unsorted: Unsorted,
}

impl Rewrites {
    pub fn conversions(&self) -> &Conversions {
        &self.conversions
    }

    /// Queues an extent for whichever rewrite its policy calls for.
    pub fn consider_for_rewrite(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        space: &SpaceAccounts,
        id: ExtentId,
    ) {
        self.consider_for_encoding(cx, volumes, versions, extents, id, cx.now);
        self.consider_for_conversion(cx, volumes, versions, extents, space, id);
        self.refits.consider(cx, id, &extents[&id]);
        self.refits.note_layout(versions, id, &extents[&id]);
    }

    /// Moves extents whose policy has changed to the right queues.
    pub fn sort_again(&mut self, env: &Resources, ids: &[ExtentId]) {
        let listed_before = self.conversions.growth_bytes;
        for &id in ids {
            self.withdraw_from_encoding(env.extents, id);
            self.consider_for_rewrite(env.cx, env.volumes, env.versions, env.extents, env.space, id);
        }
        self.unsorted.growth_bytes -= self.conversions.growth_bytes - listed_before;
        if self.unsorted.is_empty() {
            self.unsorted.growth_bytes = 0;
        }
    }

    /// Returns the size of the data that has yet to be converted, in the cell or among the extents of some
    /// spans. It is not zero before all of them have been sorted.
    pub fn converting_bytes(&self, spans: Option<&[ExtentSpan]>) -> u64 {
        match spans.map(|it| it.iter().copied()) {
            Some(it) => self.conversions.data_bytes_in(it.clone()).max(self.unsorted.has_any_in(it).into()),
            None => self.conversions.data_bytes().max((!self.unsorted.is_empty()).into()),
        }
    }

    /// Returns the raw bytes that must be kept free, since conversions will take them.
    pub fn reserved_bytes(&self) -> u64 {
        u64::try_from(self.conversions.growth_bytes + self.unsorted.growth_bytes).unwrap_or(0)
    }

    /// Call this before the extent leaves the table.
    pub fn withdraw(&mut self, extents: &Extents, id: ExtentId) {
        self.withdraw_from_encoding(extents, id);
        self.flushes.withdraw(id);
        self.conversions.withdraw(id);
        self.refits.withdraw(id);
    }

    pub fn start_rewrites(&mut self, env: &mut Resources, repairs: &Repairs) {
        self.start_squeezes(env, repairs);
        if self.unsorted.is_empty() {
            self.start_encodings(env, repairs);
            self.start_conversions(env, repairs);
        }
    }

    pub fn rewrite_failed(
        &mut self,
        cx: &Context,
        volumes: &Volumes,
        versions: &Versions,
        extents: &Extents,
        job: &Job,
        cause: FailureCause,
    ) {
        match job.kind {
            Kind::Encode => self.encoding_failed(cx.now, job.extent, cause != FailureCause::Sources),
            Kind::Convert => self.conversions.note_failure(cx.now),
            // The snapshot's owner will ask again.
            Kind::Squeeze => self.consider_for_encoding(cx, volumes, versions, extents, job.extent, cx.now),
            Kind::Refit => {
                self.refits.note_failure(cx.now);
                self.consider_for_encoding(cx, volumes, versions, extents, job.extent, cx.now);
            }
            Kind::Repair | Kind::Move | Kind::MoveFormer => {
                unreachable!("no queue of rewrites has such a job")
            }
        }
    }

    /// Sums up the outstanding rewrites and repairs, for the admission of writes.
    pub fn backlog(
        &self,
        now: Instant,
        cell: &CellInfo,
        nodes: &Membership,
        space: &SpaceAccounts,
        jobs: &Jobs,
        repairs: &Repairs,
    ) -> Backlog {
        Backlog {
            is_halted: cell.stale_store(now).is_some(),
            degraded_bytes: repairs.degraded_bytes,
            awaits_nodes: repairs.repairs_await_nodes(nodes),
            is_listing_wide_extents: repairs.has_rechecks_left() && space.map().widest() >= space.domains(),
            is_mass_failure: repairs.held_off_until().is_some(),
            encoding_gain_bytes: self.encoding.gain_bytes(space) + self.flushes.gain_bytes(space),
            is_encoding_likely: self.is_encoding_likely(nodes, jobs) || self.flushes.are_under_way(now),
            conversion_bytes: self.reserved_bytes(),
        }
    }

    /// A rewrite that has just started has taken room, which the next one must not count on.
    pub(super) fn recheck_room(&self, env: &mut Resources, repairs: &Repairs) {
        let backlog = self.backlog(env.cx.now, env.cell, env.nodes, env.space, env.jobs, repairs);
        env.space.update_admission(backlog, env.cx, env.nodes, env.volumes, env.extents);
    }
}

impl Jobs {
    /// Whether another rewrite may run. Each takes room before it gives any, so the lower the level, the
    /// fewer at once.
    pub(super) fn may_start_rewrite(&self, nodes: &Membership, space: &SpaceAccounts, copies: u8) -> bool {
        let level = space.level(copies);
        let has_room = self.running_rewrites() == 0
            || level.free_bytes > level.last_bytes()
            || space.deficit_bytes() > 0;
        has_room && self.has_workers_for_rewrite(nodes)
    }

    pub(super) fn has_workers_for_rewrite(&self, nodes: &Membership) -> bool {
        let concurrency =
            nodes.iter().filter(|(_, node)| node.is_up()).map(|(id, _)| encode_concurrency(nodes, id));
        2 * self.running_rewrites() < concurrency.sum()
    }

    fn running_rewrites(&self) -> usize {
        Kind::REWRITES.map(|kind| self.running(kind)).iter().sum()
    }

    /// Chooses the node that runs a rewrite. One with an old piece reads it locally. Failing that, one of the `targets`
    /// at least writes a piece locally. A node that has had a part in failed checks comes last.
    pub(super) fn worker_for_rewrite(
        &self,
        nodes: &Membership,
        extents: &Extents,
        id: ExtentId,
        targets: &[NodeId],
    ) -> Option<NodeId> {
        let load = |node| {
            let running: usize = Kind::REWRITES.map(|kind| self.running_on(node, kind)).iter().sum();
            running * 100 / encode_concurrency(nodes, node)
        };
        let idlest = |nodes: &[NodeId]| {
            let free = nodes.iter().copied().filter(|&node| load(node) < 100);
            free.min_by_key(|&node| (self.failed_checks.count_of(node), load(node)))
        };
        let old_nodes: Nodes = extents[&id].layout.nodes().filter(|&node| nodes[node].is_up()).collect();
        idlest(&old_nodes).or_else(|| idlest(targets))
    }
}

/// Returns how many rewrites a node runs at once.
fn encode_concurrency(nodes: &Membership, node: NodeId) -> usize {
    nodes[node].spindles().clamp(JOBS_PER_NODE.0, JOBS_PER_NODE.1)
}
