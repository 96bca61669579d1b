//! Moves good pieces in the background when that frees stranded space, as after nodes have been added. With nothing
//! to gain, it slowly gives nodes that hold far too little their share, so that their disks serve old data too.
//!
//! It goes in rounds, and only while nothing needs repair. Each round is planned once the pieces that the last one
//! replaced are gone. Nothing of it is durable: a new term sees the same stranded space, and carries on.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_commands::status::RebalanceReport;
use weir_core::{ExtentId, Scheme, slot};
use weir_host::Instant;
use weir_placement::{Movable, PieceMove, ProtectedScheme, RepairModel, bound_bytes};
use weir_wire::types::Extent;

use super::{Jobs, Move, Repairs, Resources};
use crate::extents::{anchor_of, is_open, piece_bytes};
use crate::ownership::Volumes;
use crate::space::SpaceAccounts;
use crate::versions::Versions;

/// Rebalancing starts if it would gain one part in this many of the most that the cell could hold, and goes on until
/// the gain is a quarter of that. Random placement alone strands less.
const WORTHWHILE_ONE_IN: u64 = 100;
const MOVES_PER_ROUND: usize = 64;
/// A node is given old data only if it lacks this many of the largest extents. Random placement alone makes less of a
/// difference.
const UNDERUSED_BY_EXTENTS: u64 = 64;
const EVENING_MOVES_PER_ROUND: usize = 16;
/// Those moves write for about this share of the time of the spindles that they go to.
const EVENING_SHARE: f64 = 0.1;
/// If there are more extents than this, only a sample is looked at.
const MAX_EXTENTS_WEIGHED: usize = 8192;
/// This is longer than replaced pieces are kept.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(1500);
/// A look may walk over all extents, so in a large cell the looks that find nothing are further apart.
const EXTENTS_PER_PAUSE: usize = 50_000;

#[derive(Default)]
pub struct Rebalancing {
    report: RebalanceReport,
    /// Whether the last tick found a move to make for a cell that is stuck.
    pub(super) is_in_emergency: bool,
    not_before: Instant,
    no_evening_before: Instant,
}

impl Rebalancing {
    pub fn report(&self) -> RebalanceReport {
        self.report
    }
    pub fn note_moved(&mut self, bytes: u64) {
        self.report.moved_bytes += bytes;
    }

    /// Returns the moves of the next round, if one is due.
    pub fn next_round(
        &mut self,
        env: &mut Resources,
        repairs: &Repairs,
        may_change_disks: bool,
    ) -> Vec<(ExtentId, Move)> {
        let is_calm = !repairs.has_work()
            && !repairs.has_rechecks_left()
            && env
                .nodes
                .iter()
                .all(|(_, node)| node.is_leaving() || (node.takes_pieces() && node.inventory.is_current()));
        if !is_calm {
            self.not_before = env.cx.now + BETWEEN_ROUNDS;
        }
        if env.cx.now < self.not_before || !may_change_disks {
            return Vec::new();
        }
        let protected = env.space.schemes_in_use(env.volumes, |level| 2 * level.growth_bytes);
        let (gain_bytes, moves) =
            protected.iter().find_map(|kept| self.plan_round(env, kept.scheme, &protected)).unzip();
        env.space.expect_from_rebalancing(gain_bytes.unwrap_or(0));
        let report = &mut self.report;
        match (std::mem::replace(&mut report.gain_bytes, gain_bytes.unwrap_or(0)), gain_bytes) {
            (0, Some(gain_bytes)) => tracing::info!(gain_bytes, "rebalancing, to free stranded space"),
            (1.., None) => tracing::info!(moved_bytes = report.moved_bytes, "rebalancing is over"),
            _ => {}
        }
        let pauses = if gain_bytes.is_some() { 1 } else { 1 + env.extents.len() / EXTENTS_PER_PAUSE };
        self.not_before = env.cx.now + BETWEEN_ROUNDS * pauses as u32;
        moves.unwrap_or_else(|| self.plan_evening(env, &protected))
    }

    fn plan_evening(&mut self, env: &mut Resources, protected: &[ProtectedScheme]) -> Vec<(ExtentId, Move)> {
        let least_bytes = UNDERUSED_BY_EXTENTS * slot::bytes_of(env.space.settings().max_piece_slots());
        if env.cx.now < self.no_evening_before
            || env.space.is_tight()
            || env.space.map().underused_nodes(least_bytes).is_empty()
        {
            return Vec::new();
        }
        let Sample { ids, movable, .. } = Sample::draw(env);
        let planned = env.space.plan_evening(least_bytes, protected, &movable, EVENING_MOVES_PER_ROUND);
        let write =
            |shift: &PieceMove| RepairModel::default().write_seconds(movable[shift.extent].piece_bytes);
        let targets = BTreeSet::from_iter(planned.iter().map(|shift| shift.to));
        let spindles: usize = targets.into_iter().map(|node| env.nodes[node].spindles()).sum();
        let seconds = planned.iter().map(write).fold(0.0, |sum, one| sum + one) / spindles.max(1) as f64;
        self.no_evening_before = env.cx.now + Duration::from_secs_f64(seconds / EVENING_SHARE);
        moves_of(env, &ids, &planned)
    }

    /// Returns what there is to gain for `scheme`, and the first moves towards it, if that is worthwhile.
    fn plan_round(
        &self,
        env: &mut Resources,
        scheme: Scheme,
        protected: &[ProtectedScheme],
    ) -> Option<(u64, Vec<(ExtentId, Move)>)> {
        let least_bytes = self.worthwhile_bytes(env.space, scheme);
        if env.space.map().rebalancing_ceiling_bytes(scheme) < least_bytes {
            return None;
        }
        let Sample { ids, movable, step } = Sample::draw(env);
        let gain_bytes = env.space.map().rebalancing_gain_bytes(scheme, &movable, step as u64);
        if gain_bytes < least_bytes {
            return None;
        }

        let piece_moves = env.space.plan_rebalancing(scheme, protected, &movable, MOVES_PER_ROUND);
        (!piece_moves.is_empty()).then(|| (gain_bytes, moves_of(env, &ids, &piece_moves)))
    }

    fn worthwhile_bytes(&self, space: &SpaceAccounts, scheme: Scheme) -> u64 {
        let extent_bytes = slot::bytes_of(space.settings().max_piece_slots());
        let share_bytes = bound_bytes(&space.map().domain_capacities(), scheme) / WORTHWHILE_ONE_IN;
        let is_under_way = self.report.gain_bytes > 0;
        share_bytes.max(4 * extent_bytes) / if is_under_way { 4 } else { 1 }
    }
}

/// Some of the extents whose pieces may be moved, in random order. Each stands for `step` extents.
struct Sample {
    ids: Vec<ExtentId>,
    movable: Vec<Movable>,
    step: usize,
}

impl Sample {
    fn draw(env: &mut Resources) -> Self {
        let step = env.extents.len().div_ceil(MAX_EXTENTS_WEIGHED).max(1);
        let sample = env.extents.iter().skip(env.cx.rng.random_range(0..step)).step_by(step);
        let mut ids: Vec<ExtentId> = sample
            .filter(|(_, extent)| env.nodes.is_sound(extent))
            .filter(|&(&id, extent)| is_at_rest(env.volumes, env.versions, env.space, env.jobs, id, extent))
            .map(|(&id, _)| id)
            .collect();
        ids.shuffle(&mut env.cx.rng);
        let describe = |id| {
            let extent = &env.extents[id];
            Movable { nodes: extent.layout.nodes().collect(), piece_bytes: piece_bytes(extent) }
        };
        let movable: Vec<Movable> = ids.iter().map(describe).collect();
        Self { ids, movable, step }
    }
}

fn moves_of(env: &Resources, ids: &[ExtentId], piece_moves: &[PieceMove]) -> Vec<(ExtentId, Move)> {
    let moves = piece_moves.iter().map(|shift| {
        let id = ids[shift.extent];
        let piece = env.extents[&id].layout.pieces().iter().find(|piece| piece.node == shift.from);
        (id, Move { piece: *piece.expect("a plan moves what is there"), to: shift.to })
    });
    moves.collect()
}

/// Copies that are yet to become a stripe will be placed afresh anyway, or be cleaned away before that.
fn is_at_rest(
    volumes: &Volumes,
    versions: &Versions,
    space: &SpaceAccounts,
    jobs: &Jobs,
    id: ExtentId,
    extent: &Extent,
) -> bool {
    let policy = versions.policy_of_keeper(volumes, versions.keeper_of_anchor(anchor_of(id, extent)));
    let stays_copied = policy.stripe().is_none() || space.useless_stripes().contains_key(&policy);
    let is_final = stays_copied || matches!(extent.layout.scheme(), Scheme::Stripe(_));
    is_final && !is_open(extent) && !jobs.is_busy(id)
}
