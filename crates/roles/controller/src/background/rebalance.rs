//! Moving good pieces in the background when that frees stranded space, as after nodes have been added.
//!
//! It goes in rounds, each planned on a space map in which the last has settled, and only while nothing needs repair.
//! Nothing of it is durable: a new term sees the same stranded space, and carries on.

use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;
use weir_core::{ExtentId, Scheme, slot};
use weir_host::Instant;
use weir_placement::{Guarded, Movable, bound_bytes};
use weir_wire::control::Extent;
use weir_wire::status::RebalanceReport;

use super::pending::Move;
use crate::extents::{is_open, piece_bytes};
use crate::state::ControllerState;

/// It starts for one part in this many of the bound, and goes on for a quarter of that. Chance alone strands less.
const WORTHWHILE_ONE_IN: u64 = 100;
const MOVES_PER_ROUND: usize = 64;
/// Of more extents than this, a sample is looked at.
const MAX_EXTENTS_WEIGHED: usize = 8192;
/// Longer than replaced pieces linger.
const BETWEEN_ROUNDS: Duration = Duration::from_millis(1500);
/// A look may walk over all extents, so in a large cell the looks that find nothing are further apart.
const EXTENTS_PER_PAUSE: usize = 50_000;

#[derive(Default)]
pub struct Rebalancing {
    pub report: RebalanceReport,
    not_before: Instant,
}

impl ControllerState {
    pub fn watch_balance(&mut self) {
        let is_calm = self.repairs.pending.is_empty()
            && self
                .nodes
                .iter()
                .all(|(_, node)| node.is_leaving() || (node.takes_pieces() && node.inventory.is_current()));
        if !is_calm {
            self.rebalancing.not_before = self.now + BETWEEN_ROUNDS;
        }
        if self.now < self.rebalancing.not_before || !self.may_change_disks() {
            return;
        }
        let guarded = self.schemes_in_use(|level| 2 * level.growth_bytes);
        let gain_bytes = guarded.iter().find_map(|kept| self.start_round(kept.scheme, &guarded));
        let report = &mut self.rebalancing.report;
        match (std::mem::replace(&mut report.gain_bytes, gain_bytes.unwrap_or(0)), gain_bytes) {
            (0, Some(gain_bytes)) => tracing::info!(gain_bytes, "rebalancing, to free stranded space"),
            (1.., None) => tracing::info!(moved_bytes = report.moved_bytes, "rebalancing is over"),
            _ => {}
        }
        let pauses = if gain_bytes.is_some() { 1 } else { 1 + self.extents.all.len() / EXTENTS_PER_PAUSE };
        self.rebalancing.not_before = self.now + BETWEEN_ROUNDS * pauses as u32;
    }

    /// Returns what there is to gain for `scheme`, if a round has begun.
    fn start_round(&mut self, scheme: Scheme, guarded: &[Guarded]) -> Option<u64> {
        let least_bytes = self.worthwhile_bytes(scheme);
        if self.space_map.rebalancing_ceiling_bytes(scheme) < least_bytes {
            return None;
        }
        let step = self.extents.all.len().div_ceil(MAX_EXTENTS_WEIGHED).max(1);
        let sample = self.extents.all.iter().skip(self.rng.random_range(0..step)).step_by(step);
        let mut ids: Vec<ExtentId> =
            sample.filter(|&(&id, extent)| self.is_at_rest(id, extent)).map(|(&id, _)| id).collect();
        ids.shuffle(&mut self.rng);
        let describe = |id| {
            let extent = &self.extents.all[id];
            Movable { nodes: extent.layout.nodes().collect(), piece_bytes: piece_bytes(extent) }
        };
        let movable: Vec<Movable> = ids.iter().map(describe).collect();
        let gain_bytes = self.space_map.rebalancing_gain_bytes(scheme, &movable, step as u64);
        if gain_bytes < least_bytes {
            return None;
        }

        let shifts = self.space_map.plan_rebalancing(scheme, guarded, &movable, MOVES_PER_ROUND);
        for shift in &shifts {
            let id = ids[shift.extent];
            let piece = self.extents.all[&id].layout.pieces().iter().find(|piece| piece.node == shift.from);
            self.move_good_piece(
                id,
                Move { piece: *piece.expect("a plan moves what is there"), to: shift.to },
            );
        }
        (!shifts.is_empty()).then_some(gain_bytes)
    }

    fn worthwhile_bytes(&self, scheme: Scheme) -> u64 {
        let extent_bytes = slot::bytes_of(self.room.settings.max_extent_slots);
        let share_bytes = bound_bytes(&self.space_map.domain_capacities(), scheme) / WORTHWHILE_ONE_IN;
        let is_under_way = self.rebalancing.report.gain_bytes > 0;
        share_bytes.max(4 * extent_bytes) / if is_under_way { 4 } else { 1 }
    }

    /// Copies that are yet to become a stripe will be placed afresh anyway, or be cleaned away before that.
    fn is_at_rest(&self, id: ExtentId, extent: &Extent) -> bool {
        let policy = self.policy_of(id);
        let stays_copied = policy.stripe().is_none() || self.encoding.useless_stripes.contains_key(&policy);
        let is_final = stays_copied || matches!(extent.layout.scheme(), Scheme::Stripe(_));
        is_final && !is_open(extent) && !self.jobs.is_busy(id)
    }
}
